# A level's oblique slab leaned

**Found by** a model as tester. A slab with `thickness_voxels`, cut from a level that halves only x and y, showed a spot 20 mm from where a stored copy of that level showed it.

**Cause.** Only the thickness's length was converted to full-resolution voxels. The normal was then taken in those, and it is another direction.

**Fix.** A request can state its thickness in the level's own voxels, and the normal is taken in them. A slab through the whole of a scan with no spacing does so too.

**Test.** `test_an_oblique_slab_of_a_level_is_that_of_its_copy`. It fails on 0.6.0.

**Cost.** None that was measured.

**A wrong try.** We first scaled the lattice by the level's factors, and not by their inverses. The comparison with a stored copy caught it.
