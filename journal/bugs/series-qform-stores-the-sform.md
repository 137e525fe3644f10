# `--series qform` stored the sform

**Found by** a model as tester. An export whose qform had been corrected was stored with its old left and right.

**Cause.** The export's own affine was put back whenever the sform was unchanged.

**Fix.** It is put back only if the geometry that was read agrees with the sform.

**Test.** `test_series_qform_follows_the_qform_of_an_edited_export`. Seen to fail without the fix.

**Cost.** None.
