# An edited Zarr export got its old side back

**Found by** a model as tester. Orientations and a negative scale that were added to an export were overruled.

**Cause.** The export's own affine came first.

**Fix.** It is dropped, with a doubt, if an axis states an orientation or runs backwards.

**Test.** `test_a_mirrored_export_does_not_get_its_old_side_back`. Seen to fail without the fix.

**Cost.** None.
