# Labels in a PNG of few bits were stretched

**Found by** a model as tester, as a lead. With `--labels`, label 1 became 255 from a PNG of one bit, and 85 from one of two.

**Cause.** Greys of under 8 bits were always stretched, since optimisers save some slices of an 8-bit stack so.

**Fix.** With `--labels` the file's numbers are kept if all slices have the same depth. The scan's `source` says so, which also keeps an
older client's shares out of its draft.

**Test.** `HeededFields.LabelsInAPngOfFewBitsKeepTheirNumbers`. Seen to fail without the fix.

**Cost.** A mask of 0 and 255 whose slices were all optimised to one bit gives 0 and 1, as its files say.
