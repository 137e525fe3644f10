# Sound Zarr metadata was called invalid

**Found by** a model as tester. zarr-python wrote and read an array whose fill value is the largest 64-bit integer, and we refused it. So we did a `dimension_separator` of null, which zarr-python reads as absent.

**Cause.** As a double, that fill value rounds up beyond its type.

**Fix.** It is rounded down. No voxel type holds either number, so an absent chunk still needs `--round`. A null separator counts as absent.

**Test.** `OtherReaders.AZarrMayBeFilledWithItsTypesLargestValue` and `OtherReaders.AZarrsSeparatorMayBeNull`. Seen to fail without the fix.

**Cost.** None that was measured.
