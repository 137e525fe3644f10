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
5. Otherwise it stores a new scan, and never under a name that is taken.

A list of all scans, read once at the start, was the first plan. It takes seconds at 60,000 scans, and goes stale under `--watch`. A query for each volume needs no
cache, and it became cheap with [the search](searching.md).

Deleting is the same job run once more: files go only straight after the catalog has shown their scan. They go in the order of the slices, so what an interruption
leaves falls under case 4.

## Watching

It polls, since inotify misses changes on NFS and would need the same walk after an overflow. A poll only stats the files, and takes at most a tenth of the time.
A series is quiet by the importer's own clock, as the files' times may come from another machine. The counts in DICOM headers are often wrong, so a series that they call
incomplete waits longer and is then stored with its doubt.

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
