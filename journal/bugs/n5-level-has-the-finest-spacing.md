# A renamed N5 level had the finest spacing

**Found by** a model as tester. Level `s2`, copied as `brain.n5`, got voxels four times too small.

**Cause.** A level was known only by the name that was typed.

**Fix.** Its real name and its `downsamplingFactors` count too. The spacing is then unknown, since some writers have multiplied already. An
`offset` gives a doubt and no origin.

**Test.** `HeededFields.ACoarserN5LevelIsKnownByAnyName`. Seen to fail without the fix.

**Cost.** None.
