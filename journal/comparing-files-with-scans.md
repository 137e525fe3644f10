# Comparing files with a stored scan

The importer had five predicates, each of which looked at part of the evidence, and whatever looked related was replaced. Now one pure
function, `compare` in `src/import/provenance.cpp`, says what a volume is to a scan. Only `grown` replaces by default, and only `same` lets
files go. `filing.cpp` asks the catalog and acts on the answer.

## Proof of growth

- **A count of slices** passes a source that lost one and gained two, and another patient with the same UIDs.
- **A hash for each slice** does not fit in an attribute, and older scans lack it.
- **A run of planes with the scan's CRC** was chosen. CRCs combine, so one pass tries every offset, and it works for scans of any release.
  Blank planes prove nothing, so they count only for DICOM with the same end slices.
- New slices change the old planes if they fill a resampled gap, or bring another scaling. The stamp is a sum over files, so the sum over
  the oldest files then shows that all of the earlier ones are there unchanged.
- Files that were sent again have other stamps. Then the earlier slices are opened by themselves, and must give the scan's CRC. If they were
  evenly spaced, their ends and their count say which they were. For a resampled series a sum of hashes says so (`slice_sum.h`). Reading the scan back
  and matching planes was the other option. It needs no record, but proves nothing where every plane is interpolated.

## A move or a copy

Paths name patients, so only their hashes are stored, and nothing can look whether an old path is still there.

- **A hash for each folder on the path** would let the importer walk to it. It would also let any reader guess patients' names one level at a time.
- **The scan's name alone**, as in 0.6.0, stores a file twice when it moves under a `{path}` template.
- **The inode and its time of birth** were chosen, of the file and of the imported folder. The same file has moved. So has an equal file that
  the same folder no longer has at its old path. For anything else the name decides, and the scan remembers which place is its own file's.

A scan belongs to its file wherever the survey finds that. Only if the file has gone does its path stand for it, and only if both have gone
may equal bytes. A copy on another disk and another subject's copy of a template have the same bytes, so the scan records what only the first is likely to
keep: the name that it would get. Skipping all equal bytes would leave subjects without their masks. The path within the imported folder and the
file's time were tried as evidence, and so were default names. Both [skipped templates](bugs/import-skipped-another-projects-atlas.md).

## A folder that has grown

Its id is a hash of all its files, so neither its scan nor its removal can be found by that. A scan now also records a sign, which is the least
digest among its slices, and a name that loses it keeps the sign's hash with the depth and CRC. Only the minima of the runs from each end, and the 16
least digests, can well have been the sign of an earlier state, so about 25 are looked up (`signs.h`). A run of planes with the CRC then gives the proof.
For [a folder that has shrunk](bugs/a-purged-folder-returned-once-it-shrank.md) there is a second sign, and no proof.

- **The id of every shorter run** takes two searches for each slice, and misses growth at both ends.
- **The end slices** are shared by all masks with blank ends.
- **A hash of the path** misses a folder that has moved.

## Whose removal it is

A name remembered only the id of a lost scan, so one subject's removal shut out every file with those bytes. Now it also keeps a word with
14 bits each of the path and the file, and 16 of the chunks' names (`catalog::Trace`). A removal is a volume's own on the evidence that
makes a living scan its own: the file, the path or the name. With none of these, the volume is reported.

- **A new kind of id** would need no change to the nodes, but earlier clients would not find such removals, and would undo them.
- **The name alone** would report a purged file that moves under a `{path}` template.
- **Storing what is in doubt** would bring back a purged file that went to another disk and got another name. Only a volume of zeros is stored so.

## The patient

A hash of the Patient ID beside the scan would let any reader check a guess. So the importer searches by `patient_key`, and the catalog
compares pseudonyms. Only whether the files named a patient is recorded. For the same reason a lasting id leaves the patient out. When a name loses a
DICOM scan, the catalog keeps its depth, and 16 bits each of its pseudonym's hash and of its CRC, in one more word of `former_imports`. A series with its UIDs is another's only
if the pseudonym differs and no run of that many planes has the CRC. A second word has 22 bits of the CRC of each end image, and a series that has one of those is reported. A field of its own would have needed a format level, and an id made of the pseudonym would revive a purged series under a corrected Patient ID.

## What it costs

A series that grows is read twice, where it was read once. Voxels are compared by CRC-32, since the 128-bit hash is a sum over extents and
cannot be taken of a run of planes.
