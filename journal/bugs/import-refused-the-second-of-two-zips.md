# `import` refused the second of two zip files with the same UIDs

**Found by** a model as tester, before the release. Two zip files each held a whole series, with the same study and series UIDs and their own image UIDs, as some anonymisers write them. Release 0.7.0 stored both. Now the second was reported.

**Cause.** Zip files with further images of a series were always opened together, and these had two images at each position.

**Fix.** If the reader says that, the zip file is opened by itself.

**Test.** `test_zips_with_other_images_for_the_same_places_are_scans_of_their_own`, whose story exited with 2 without the fix.

**Cost.** Such a zip file's headers are read twice.
