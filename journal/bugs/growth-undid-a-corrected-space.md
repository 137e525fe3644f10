# Growth undid a corrected space

**Found by** a model as tester. `set --space mni`, with the scan's own affine, was lost when the series grew.

**Cause.** The check for corrections left the space out.

**Fix.** It compares the recorded frame too. Release 0.6.0 recorded none, so its scans are not covered.

**Test.** `test_growth_undoes_no_corrected_space`, which failed before the fix.

**Cost.** None.
