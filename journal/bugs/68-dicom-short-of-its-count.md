# 68. A DICOM series short of its own count got only a doubt

**Found by** a model as tester. It was taken from our own journal.

**Cause.** Counts survive into derived series, so none was trusted.

**Fix.** A `DICOMDIR`, and the standard's counts in an image that is not `DERIVED`, now refuse a shortfall. Of a file's counts of images the smallest is used. Makers' private counts stay doubts. `--resample`, which already accepts missing slices, stores what is there.

**Test.** `agreement_test.cpp`: `ASeriesThatIsShortOfItsOwnCountIsRefused`, `APetSeriesThatIsShortOfItsNumberOfSlicesIsRefused`. They fail on 683bf72.

**Cost.** A deliberate subset, or one series of an acquisition that was split, needs `--resample`.

**Since 0.5.0** what was left to a doubt here is refused, with an option that settles it. See [A doubt never excuses a wrong scan](../never-a-wrong-scan.md).
