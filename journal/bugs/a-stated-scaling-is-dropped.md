# A stated scaling was dropped with a doubt

**Found by** a model as tester. `stats` gave 100 where NRRD stated 5, GDAL -600, ImageJ's curve 710 and a retyped export -924.

**Cause.** The readers saw these fields, and only noted them.

**Fix.** NRRD's old range and GDAL's scale and offset are applied. ImageJ's curves are refused, and so is an edited Zarr export whose array
states no scaling.

**Test.** `HeededFields.AStatedScalingIsAppliedOrRefused`. Seen to fail without the fix.

**Cost.** A quantised NRRD has other real values than in ITK, which ignores the old range.
