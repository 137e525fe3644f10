# A display window with no width was stored

**Found by** a model as tester. A C++ source's window of width 0 or less became the scan's.

**Cause.** The readers of files and the Python package each checked the width, and the ingest did not.

**Fix.** The ingest takes such a window for none, as the readers do, and finds one from the voxels. A refusal would have stopped programs that give zeros for "none". A restore keeps what was stored.

**Test.** `Mistakes.AWindowWithNoWidthIsNoWindow` failed without the fix.

**Cost.** None. A scan that has such a window keeps it until it is ingested or copied again.
