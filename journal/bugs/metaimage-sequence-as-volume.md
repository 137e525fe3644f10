# A MetaImage sequence was stored as a volume

**Found by** a model as tester. A tracked ultrasound sweep became parallel slices 1 mm apart.

**Cause.** `Kinds` was not read.

**Fix.** A last axis of the kind `list`, or fields for each frame, mean time points.

**Test.** `HeededFields.AMetaImageSequenceIsNoVolume`. Seen to fail without the fix.

**Cost.** None.
