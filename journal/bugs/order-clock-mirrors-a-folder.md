# `--order clock` mirrored a folder

**Found by** a model as tester. Slices named by negative positions were stored reversed.

**Cause.** Any order but `trigger` counted as a statement about dashes, and in three places that one did too.

**Fix.** The numbering never sees DICOM's two orders.

**Test.** `HeededFields.DicomsOrdersMeanNothingToNumberedSlices`. Seen to fail without the fix.

**Cost.** None.
