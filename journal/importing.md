# Importing an archive

## The problem

An archive of 300 series was refused by `ingest`, which reads every header below a folder for each series, and fails them all for one damaged file. An import must also be
safe to repeat, and must never put one patient's scan in place of another's.

## Knowing what is stored

| Option | Why not |
|---|---|
| A state file beside the archive | Archives are often read-only. It goes wrong when the cluster is restored, a scan is renamed, or a commit lands unseen |
| The scan's name | Templates collide, and `t1.nii` of two archives are different scans |
| The Series Instance UID alone | A series may hold several echoes, and the remainder of a half-deleted series would replace the whole |
| **Two attributes of the scan** | Chosen. They commit together with the voxels |

`import_source` holds digests of the place, and of the first and last slices' images. `import_stamp` holds digests of the files' sizes and times, and of the geometry.
For each volume the importer asks the catalog for the scans of its series or place, and then:

1. If the stamp is the same, it skips the volume.
2. If the geometry, the UIDs and the CRC-32 of the voxels are the same, it skips the volume. So a moved archive or a resend is read again, and not stored again.
3. If both end images of exactly one scan are among the files, and there are no fewer slices, it stores a new version.
4. If only one end is there, it refuses.
5. If a name once had a scan with the volume's `import_id`, it skips the volume.
6. Otherwise it stores a new scan, and never under a name that is taken.

A list of all scans, read once at the start, was the first plan. It takes seconds at 60,000 scans, and goes stale under `--watch`. A query for each volume needs no
cache, and it became cheap with [the search](searching.md).

A new version is committed only over the version that was looked at. Otherwise a user's own replacement could be overwritten by a series that grew meanwhile.

## A removal that lasts

The first design stored a removed scan again at the next run, which undoes a withdrawal of consent.

| Option | Why not |
|---|---|
| Ask whether the name was removed | Another project or template gives another name |
| Remember the path | A moved archive comes back, and the next patient's `incoming/scan.nii` is skipped for good |
| **A digest that the catalog keeps when the scan goes** | Chosen. `import_id` is made of the DICOM UIDs, or else of the files' bytes |

The digest is needed before the ingest, so a checksum of the voxels would read every scan twice. Files are read whole up to 64 MiB, and sampled evenly beyond that.

## Deleting files

The first design deleted a series once the catalog listed its scan, and the packaged service did so by default. A listed scan may be damaged, or may have been given
other voxels. Now nothing is deleted by default. On request, the files are read once more and compared with the version's checksum, and the nodes must confirm every copy.
Files go in the order of the slices, so what an interruption leaves falls under case 4.

## Names

Scans that were not DICOM were named by their paths, which hold patients' names as often as DICOM folders do, and names are logged. The default is now the project, the size
and the id. That is less readable, so `--name '{path}'` remains.

## Watching

It polls, since inotify misses changes on NFS and would need the same walk after an overflow. A poll only stats the files, and takes at most a tenth of the time.
A series is quiet by the importer's own clock, as the files' times may come from another machine. The counts in DICOM headers are often wrong, so a series that they call
incomplete waits longer and is then refused or stored with a doubt, as `ingest` would do.

Every time point of a 4-D series could have become a scan. An fMRI run would then make hundreds, each of which reads all the headers, so it is refused as by `ingest`.

## Speed and memory

These are 60 series of 512 x 512 x 100, into four local nodes in memory, on 32 shared cores at a load of 75 to 120.

| Change | CPU s/GB | Peak MB |
|---|---|---|
| First version, with a budget of 1,000 MB | 4.0 to 4.3 | 2,420 to 2,490 |
| Two malloc arenas | 3.9 | 720 |
| Four arenas, and large blocks mapped afresh | 4.5 | 620 |
| Two arenas, the window by selection and not sorting, and cores shared between the readers | 3.1 | 550 |

The buffers were never live at once. Each scan starts new threads, and each of glibc's arenas kept what a scan had freed.

Small scans mostly wait for the catalog. 300 series of 8 slices took 16.6 s with 8 jobs, 12.3 s with 16 and 10.0 s with 32, while the 60 larger ones took 7.8, 6.8 and 7.1 s.
So up to 32 jobs run, and the memory budget holds the larger ones back.
`benchmarks/importing.py` compares an import with one large ingest.

## Ten times the size

These ran on two cores that also ran three nodes in memory, on a machine at a load of about 60. Each is one run.

| Input | Import | Again | `ingest` |
|---|---|---|---|
| A CT of 512 x 512 x 300 | 0.58 s | 0.08 s | 0.86 s |
| The same with 3,000 slices | 3.2 s | 0.38 s | 3.3 s |
| 2,000 small PNG slices | 0.41 s | 0.18 s | 0.28 s |
| 20,000 of them | 2.2 s | 0.93 s | 1.4 s |

The worst case was many series of 32 x 32 x 8 in one flat folder.

| Change | 100 series | 1,000 series | The importer's CPU for 1,000 |
|---|---|---|---|
| Twice as many jobs as cores | 8.1 s | 71 s | 22 s |
| 32 jobs on any machine | 3.9 s | 61 s | 28 s |
| And a folder is listed again only if it has changed | 3.1 s | 34 s | 6.9 s |

The search for half-written slices had listed the whole folder once for each series. What remains is mostly the cluster's work for each commit.
