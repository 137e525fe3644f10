# Sound axis names and prose were refused

**Found by** a model as tester. 0.7.0 refused inputs that 0.6.0 had read rightly: Zarr names such as `["depth", null, null]`, a level of
an image with no coordinate system, an N5 ordering in lower case, MetaImage prose that starts with "Position", and a MetaImage volume with
the fields of one frame.

**Cause.** The checks that 0.7.0 added knew one spelling, or took any sign for proof.

**Fix.** Common words for an axis count where that axis usually is. A line that starts with a field's English name states it only if a
number follows. A sequence has the fields of two frames or more.

**Test.** `HeededFields.OtherWordsForTheUsualZarrAxesAddNothing`, `AZarrLevelNeedsNoCoordinateSystem`, `AnN5OrderingHasEitherCase` and
`MetaImageProseAndTheFieldsOfOneFrameLeaveAVolume`. Seen to fail without the fix.

**Cost.** None.

**Kept.** A Zarr array is still refused if its group's attributes are damaged, since those may name its axes.
