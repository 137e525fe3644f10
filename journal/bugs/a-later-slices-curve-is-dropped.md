# A later slice's calibration curve was dropped

**Found by** a model as tester. A folder of ImageJ slices was accepted if the first had no curve and later ones had one.

**Cause.** Slices whose description was refused were not compared with the first.

**Fix.** A slice with a curve counts as calibrated differently.

**Test.** `HeededFields.ACalibrationCurveCountsInAnySlice`. Such a folder was seen to be accepted by the command without the fix.

**Cost.** None.
