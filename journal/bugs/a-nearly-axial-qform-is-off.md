# A nearly axial export's qform was off

**Found by** a model as tester, as a lead. The qform placed corners away from the sform: by up to 1.02 voxels in our trial of 2,000 voxels
a side, and more in larger scans.

**Cause.** An axial scan is half a turn from RAS, so its quaternion's first number is near 0. Readers take that number as a square root,
which turns a rounding of 1e-7 into an angle of 6e-4.

**Fix.** The writer decodes what it wrote, and tries the neighbouring floats. If a voxel is still off by over a quarter, it writes no
qform. The sform is always right.

**Test.** `HeededFields.TheQformOfANearlyAxialExportIsRightOrAbsent`. Seen to fail without the fix.

**Cost.** A large scan that is turned in its plane by a small fraction of a degree may get only an sform. ITK refuses that if it is also
slightly sheared.
