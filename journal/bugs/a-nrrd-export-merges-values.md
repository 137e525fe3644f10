# A NRRD export merged values

**Found by** a model as tester. With a slope of 0.00001 and an intercept of 310, 65,536 values became 21,475.

**Cause.** Fractional real values were always written as `float32`.

**Fix.** They are `float64` once the intercept passes 2²² slopes. A scaled `float32` scan with a smaller intercept is still rounded to
`float32`.

**Test.** `test_a_nrrd_export_keeps_stored_values_apart`. Seen to fail without the fix.

**Cost.** Such files are twice as large.
