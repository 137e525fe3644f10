# Channels were stored as depth with a doubt

**Found by** a model as tester. Four TIFF inputs showed signs of channels, and were stacked.

**Cause.** The signs gave only doubts.

**Fix.** They need `--depth files`: axes with C or T that do not fit the shape, an unknown description that counts channels or frames, and a
small number from 0 or 1 that repeats in the names.

**Test.** `HeededFields.ADescriptionThatCountsChannelsNeedsADepth` and `HeededFields.UnlabelledChannelsMayBeUnequalAndOutOfTurn`. Seen to
fail without the fix.

**Cost.** A sound stack with such a description now needs the option.
