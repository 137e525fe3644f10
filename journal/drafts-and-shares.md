# Drafts and shares

## The problem

Nothing of an ingest was sealed before its end. A client that paused for 36 s lost all 419 MB that it had sent, two nodes that restarted together failed it, and of 100 ingests
at once 35 were refused. A scan of 16 TB takes hours, and one machine had to send all of it.

## One rule

A client finds which extents the draft lacks, and makes them. Those of the full level come from the source, and a coarser one comes from the stored level below, unless the same
pass can make it. A first run, a resumed one, a share, the last share and the recovery from lost copies differ only in what is lacking.

The catalog holds two kinds of progress, which are trusted differently.

| Saved | Trust |
|---|---|
| Runs of sealed extents, with the nodes that were absent then | A hint. Whoever joins has each holder check its disks, and so does whoever commits. So repair need not know drafts, and a catalog that goes back costs only work |
| The CRC, hash and window samples of a set of layers | A fact about the source. A layer is added only if the set lacks it, so a repeated share or a lost reply counts nothing twice |

The window needs 262,144 samples, but only the 1,311 at each end can decide it. Labels need a quartile of their distinct ids, so the 2,622 with the lowest hashes are kept.
A single ingest thins its samples in the same way, so the windows are equal too.

## Coarse layers at a cut

A layer of level 1 needs two layers of level 0 and two planes of a third, so every cut leaves coarse layers that neither side can make. Only the last option was built. The others were turned down by arithmetic.

| Option | Why not |
|---|---|
| Save the rings of planes at a checkpoint | They are 15 GB for planes of 20,000² |
| Read a margin for every level | It doubles with each level, and ends as the whole scan |
| Build all coarse levels from the stored full one | The last share reads the whole scan back |
| Read back only round each cut | About 4 layers for each. With 150 layers and 8 shares that is 28, beside a share of 19 |
| The same, with cuts at multiples of 2^m layers and 2^m − 1 planes of margin | Chosen. The first m levels have no cut, and each quarters what is read back. m is the largest that keeps the shares within 15% of even |

At 20,000³ the longest of 8 shares, with all that is read back, is under a seventh of the scan (`ingest_graph_test.cpp`).
We timed only a small case: 400 × 400 × 4,650 into six local nodes on two cores of a busy machine, with the shares run one after another. The digests and windows were equal.

| Seconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One ingest | 3.56 | 3.36 | 2.78 |
| Shares that do not commit | 0.49 to 0.76 | 0.52 to 0.67 | 0.51 to 0.64 |
| The last share | 0.85 | 0.91 | 0.91 |

That is 3.0 to 4.2 times as fast. About 0.2 s of each command is its start, and the last share seals once for each level. **Whether eight machines reach 6 times the rate, and 2 GB/s, needs separate machines.**

## Other decisions

| Question | Answer | Why |
|---|---|---|
| When to save | After 10 s, then every 30 s | Each checkpoint adds a segment to every disk. An ordinary ingest makes none, and is abandoned after 30 s as before |
| Does sending stop for it? | No. A node swaps in a new writer and seals the old | 240 nodes seal 16 at a time |
| One row, or one for each share? | One, by compare-and-swap | A transaction cannot delete 1,024 keys, and exactly one share must see itself as the last |
| What is a fingerprint? | The files' absolute paths, lengths, modification and status times, and the options | Hashing the content reads 16 TB. Without the path, two channels that were written together could pass for each other. So copies on local disks are different sources |
| When does a change of the name conflict? | For a draft that was resumed, shared, or silent for a while | Two ingests with `--replace` that simply race still become two versions |
| A share that is repeated after the commit | It reports that version | Its row stays as a receipt. Otherwise a retried job would start a draft that never ends |
| A client that sleeps between confirming and committing | The commit is refused, and the client joins and confirms again | A day is long enough to lose a disk |
| A full cluster | An idle draft goes when a node has under 2% free, or less than is about to be written | At the 10% of deleted versions, shares with gaps between them could never finish on a cluster that is 91% full |
| Waiting for a node | In order of arrival. A client that waits at one node frees its places at higher ones | Otherwise wide ingests deadlock, each with some of the nodes |

`--abandon-after-s` by itself also sets `--keep-drafts-s`, so a script that shortens it still gets its space back.

## A run through faults

A phantom of 768 MB went into five nodes with disks of 3 MB/s. Its client was killed at 35 s, with 99 MB saved. In the second run two nodes restarted together, and then all five in turn.
It committed at 172 s with the right digest, and `status` showed no missing copy. The simulator has its own schedules with drafts, which check `draft_has_one_source`, `saved_share_is_kept` and `draft_commits_on_its_base`.
It runs the catalog's side only, and not the uploader.

## Checks that need every plane

No process of a resumed or shared ingest sees every plane, so we went through the state that readers keep between reads.

| Check | Finding |
|---|---|
| Doubts from decoding DICOM | Lost with a killed run, since only `finish` told them. Each save now asks `Source::doubts_from_reads`. Calling `finish` there would race with reads, and stat every file |
| A constant alpha | Neighbouring layers share a plane, which carried the check across a cut, unless that plane was a PNG without alpha. Every process now compares with the first file that has one. We expected missing slices to break it too, but `--resample` repeats a neighbour |
| A stream's checksum and length | Sound. Whoever reads the last plane has decoded from the start |
| The range of wide values, and absent chunks | Sound. Each process judges all of them when it opens the source |

With three copies on four nodes, N5, precomputed, zipped N5 and DICOM, and tiled 1,500² TIFF and JPEG 2000 stacks each gave the digest, window, doubts and levels of a single ingest, both in three shares and after a kill.
The six ran together on disks of 4 MB/s, and were killed at 18 s, just after the checkpoint that began at 10 s. Both runs together sent 929 MB, against 746 MB unbroken. So 182 MB went twice, which is about 12 s of work.

## What is left

- Reading resumes at a layer, which is 25 GB at 20,000². Extents that are sealed are not sent again, but their layer is read again.
- Wide types are read whole by every share, to choose a voxel type. Every share also reads all DICOM headers, and lists all files.
- Planes that outgrow the memory still go through a temporary file for the coarse levels. Making those from stored extents would read the whole scan back, where the file takes an eighth.
