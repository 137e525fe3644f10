# Statistics at a reduced level invented labels

**Found by** a model as tester. A mask of 0, 1 and 8 that was ingested without `--labels` gave labels 0 to 8 at level 1, and a lesion of 2,103 mm³ measured 10,752.

**Cause.** The levels of such a scan hold averages, and `check_labels` never looked at the flag.

**Fix.** A reduced level needs labels that were ingested as labels. The refusal names both cures.

**Test.** `test_averaged_labels_are_not_measured`. It fails on 0.6.0.

**Cost.** A call that gave figures is now refused.

**Not done.** Reading the labels at level 0 and the image at level 1 would avoid the refusal, but it reads all of the labels, which is what the caller chose a level to avoid. An existing test measured averaged labels without noticing, and now ingests its scan as labels.
