# OME planes at uneven positions got an even spacing

**Found by** a model as tester. An OME-TIFF whose planes lay at 0, 4, 8, 40 and 44 microns was stored 4 microns apart with no doubt, and so was one whose planes were out of order.

**Cause.** A `Plane`'s `PositionZ` was not read.

**Fix.** If a gap departs from the median by over 1.25 steps, the spacing is left unknown, with a doubt. `--spacing` gives one.

**Test.** `OtherReaders.OmePlanesAtUnevenPositionsHaveNoSpacing`. Seen to fail without the fix.

**Cost.** None that was measured.

**A regression**, which a model as tester found: an even stack lost its spacing if the readings were coarser than its step, as with whole
microns and a step of 0.2. Now their least move, up to a micron, counts as a step too. The test's new case was seen to fail.

**Not mended.** A first reading that is several steps off, as from a stage that had yet to move, also costs the spacing. One missing plane goes unnoticed, and planes are never sorted by position. A position is the stage's reading, which can be coarse or late, so a tighter rule would take the spacing from sound stacks.
