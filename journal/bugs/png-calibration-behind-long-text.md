# A PNG's calibration was overlooked behind long text

**Found by** a model as tester. With 20 kB of text before it, `pCAL` was not refused, and the raw values were stored.

**Cause.** The chunks were checked only in the first 16 KiB.

**Fix.** They are checked in the whole header that the decoder read.

**Test.** `OtherReaders.APngsChunksCountAfterLongText`. Seen to fail without the fix.

**Cost.** None that was measured.
