# Labels with another spacing or origin were accepted

**Found by** a model as tester. Labels with three times the slice spacing, or from a tile 100 mm away, were measured as if they lay on the scan.

**Cause.** Grids were compared only if both scans had an affine.

**Fix.** `share_grid` compares all that both state: affines, or else spacings and origins.

**Test.** `test_labels_with_another_spacing_or_origin_are_refused`. It fails on 0.6.0.

**Cost.** Such a pair is now refused. `set --spacing` mends a wrong spacing.
