# A replacement lost its polarity

**Found by** a model as tester. It read the guard on replacing for facts that it leaves out. A scan that is shown inverted became its own negative when a NRRD replaced it. With `--metadata keep`, a MONOCHROME2 series was shown inverted because its predecessor was.

**Cause.** The guard did not count the polarity as a loss, nor as something that DICOM always states.

**Fix.** A file other than DICOM that would lose it needs `--metadata`. DICOM keeps its own.

**Test.** `Replacement.AFileNeitherLosesAPolarityUnaskedNorGainsOneAgainstItsOwn`. Seen to fail without the fix.

**Cost.** None that was measured.
