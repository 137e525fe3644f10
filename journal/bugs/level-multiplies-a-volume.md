# A reduced level multiplied a section's volume

**Found by** a model as tester. A region of 5.24 mm³ in a single section measured 41.94 mm³ at level 3.

**Cause.** An axis of one voxel is halved at every level, so the level's voxel is eight sections deep. The volume was the count times that voxel's size. Any axis whose length is no multiple of the factor had a smaller error at its end.

**Fix.** A region also counts the full-resolution voxels that it covers, and the volume comes from those. The stored levels are unchanged.

**Test.** `test_every_level_has_the_volume_of_the_scan`. It fails on 0.6.0.

**Cost.** A few multiplications for each run of one label. That was not timed.
