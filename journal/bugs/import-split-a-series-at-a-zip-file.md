# A series in two zip files became two scans

**Found by** a model as tester. It was a lead from reading the code, and a test then showed it.

**Cause.** Each zip file was an archive of its own.

**Fix.** The importer remembers which images of a series each zip file had. A zip file with further images is opened together with the others, and the scan grows. The failure of a part is dropped if a wider attempt followed.

**Test.** `test_a_series_that_is_split_over_zips_is_one_scan`, which fails on 0.7.0.

**Cost.** The parts are unpacked again for each further part, and must fit in `TMPDIR` together. The first import can make a version for each part. Parts that separate commands import, or that lie outside zip files, are still separate scans.

Looking into every zip file first would avoid the extra versions, but unpack every archive twice.
