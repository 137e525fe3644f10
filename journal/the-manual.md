# The manual

## The problem

Without the pages on performance and known issues, the manual had grown to 47,500 words. The steps of a task lay among the finer
rules of the code that carries it out.

## The decision

It is now arranged by reader: one who views scans, does research, runs a cluster, or wants to know how it works. An operator's
pages are numbered tasks, and [the index](../docs/README.md) has a glossary. About 7,000 words of finer rules moved to eleven entries
of this journal, beside their reasons (`c5bebdf9`). That left about 26,000 words, by `wc -w`.

## A trial

A shorter manual may have lost a step, so a reader who had not seen the project followed it. The reader was a model, and no person
has tried it. It used the README, `docs/`, the changelog and `--help`, and opened source files only where the manual says to edit them.
There was one run, with nodes as processes on loopback and folders for disks. Packages, systemd, mounts, nginx, the browser, the DICOM
receiver and the recovery page were not tried.

| Task | Result |
|---|---|
| Deploy six nodes of 0.5.0 in three racks, and a gateway with TLS | Worked as written |
| Import real scans | 14 were stored. One with uneven gaps was refused, and then stored with the option that the refusal named |
| Replace a disk | Every copy was restored before the new disk was there |
| Upgrade to 0.6.0, rack by rack | A client of 0.5.0 cut one plane 34 times meanwhile, with no failure and one checksum |
| Back up with 0.5.0, and restore into a new cluster of three nodes of 0.6.0 | All 16 scans had the same voxels in both clusters |
| Read from Python, directly and through the gateway | The slices and statistics agreed with each other, and the statistics with NumPy's |
| Add the example operation | It compiled as pasted, and ran. Nodes without it refused it cleanly |

Every task was finished. Two commands failed when typed as described, and their messages said what to add. The corrections took
about 500 words.

| Page | What was missing or misleading |
|---|---|
| Importing | `ingest` also needs `--name`. Only `--json` lists the ignored files |
| Upgrading | `--for-s 0` also needs `--rack`. Nothing said how to find a node's rack, or to restart without systemd. The last check did not show whether every node was upgraded |
| Disks | `status --check` passes with a failed disk, and the new disk stays empty, which looked like a failure |
| Gateway, security | There was no check that it runs, and nothing said where to get the bare token that a browser asks for |
| Statistics | A CT's padding of −1500 counts towards the mean |
| Stored formats | The format level was not defined |
| Several | *Blob*, *seed*, *rack*, *stripe group*, *phantom*, *digest* and *pseudonym* were used away from any definition |

It also found two faults in the product:

- A repeated `import` exits with 2 for a series that needs `--resample`, even after `ingest` has stored it. Given that option, it
  knows the series and skips it.
- Format level 2 was raised when work on 0.6.0 began, and no format came to depend on it. So a finished upgrade bars the way back
  to 0.5.0, though the level guards nothing. We put the level back to 1, and `status --json` now gives each node's release.
