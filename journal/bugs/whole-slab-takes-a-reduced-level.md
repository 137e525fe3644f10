# A slab through the whole scan took a reduced level unasked

**Found by** a model as tester. A maximum of `scan.levels[0]` with two voxels to a pixel showed 422 for a voxel of 3,000 HU.

**Cause.** With no level named, such a slab took the automatic one, which follows the pixel's size. The manual gives 0 as the default. Python could not tell `levels[0]` from the scan.

**Fix.** The default is level 0, unless the slab would skip layers there. Then it is the first level at which none is skipped, and the reply says `coarse`. `levels[0]` names its level.

**Test.** `test_a_slab_through_the_whole_scan_is_of_the_full_resolution` and `test_the_first_of_the_levels_never_cuts_another`. Both fail on 0.6.0.

**Cost.** A small picture of a whole scan reads up to eight times as much for each level that it used to drop. `level=auto` gives the old speed.

**Not chosen.** A plain default of 0 would skip every other slice of a CT of 2,000, and a speck in one of those would vanish, where a reduced level only dims it.
