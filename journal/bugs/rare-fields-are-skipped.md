# Rare fields were skipped

**Found by** a model that checked the readers against [their specifications](../fields-of-the-formats.md). A TIFF's page numbers, a PNG's
`pCAL`, JPEG 2000's further luminance and chroma spaces, Zarr's extensions, OME's axes in N5, undefined NIfTI units and a change of
DICOM's frame of reference all passed without a word.

**Cause.** No reader looked at them.

**Fix.** The first five are refused by name. An undefined unit counts as none. A change of the frame of reference gives a doubt, since
some anonymisers give each file a new UID.

**Test.** In `HeededFields`: `TiffPagesOutOfTheirStatedOrderAreRefused`, `APngWithACalibrationIsRefused`,
`AJpeg2000OfInksOrWithAPaletteIsRefusedByName`, `AZarrExtensionIsRefusedUnlessItMayBeIgnored`, `AnN5AxisThatOmeCallsTimeIsNoDepth`,
`ANiftiUnitThatTheStandardLacksIsNoMillimetre` and `SlicesInSeveralFramesOfReferenceGetADoubt`. Each was seen to fail without the fix.

**Cost.** Shuffled TIFF pages need `--depth files`. The other refused files must be converted or edited.
