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

## The patient

A hash of the Patient ID beside the scan would let any reader check a guess. So the importer searches by `patient_key`, and the catalog
compares pseudonyms. Only whether the files named a patient is recorded. For the same reason a lasting id leaves the patient out, so after a
purge another patient's series with the same study and series UIDs is called removed.

## What it costs

A series that grows is read twice, where it was read once. Voxels are compared by CRC-32, since the 128-bit hash is a sum over extents and
cannot be taken of a run of planes.
