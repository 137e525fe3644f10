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

## Plain again, in 0.8.0

Two releases of fixes each added a sentence to the page that they touched. The page on importing grew from 523 words to 1,505, and most of
those were exceptions, in the order of their fixes. Other pages had stayed short by packing several conditions into one sentence.

Cutting to a number of words had [lost limits before](bugs/a-shorter-manual-lost-limits.md), so this time we set no such target. Each page now starts from its
reader's task, defines its terms, and gives an outcome before its conditions. The importer's rules have [a page of their own](../docs/import-rules.md), sorted by situation.
They did not go to this journal, since they say what today's product does. Remarks on old releases went to the changelog.

| Words, by `wc -w` | Before | After |
|---|---|---|
| Importing | 1,505 | 811, and 1,211 for its rules |
| Operations, commands, recovery, guarantees, known issues, file formats, disks, backup, security and the index | 13,331 | 14,296 |
| README | 1,072 | 903 |
| Its known issues | 16 items | 7 |

So the manual became about 1,500 words longer. Plain sentences take more room than packed ones, and only fewer rules can make it shorter. The importer's are the
best place to start: a folder of pictures alone needs three paragraphs.

One rewritten sentence changed its rule. It said that a hole in a file always gives a doubt, and the code looks for one only if the file has or may have a writer.
We compared only the hardest sentences with the code, and the rest with their earlier text. A script checked every relative link and anchor. No fresh reader has tried these pages.
