# An exception from `on_draft` or `interrupt` aborted the program

**Found by** a model as tester, who threw from each of the C++ library's callbacks in turn. With `on_draft` the program aborted 10 s into an ingest, and with a sink's `interrupt` as soon as an export failed.

**Cause.** The thread of checkpoints calls `on_draft` and the source's `doubts_from_reads`, and caught nothing. `interrupt` runs in a stop callback, which may not throw.

**Fix.** An exception on that thread fails the ingest as `internal`, and its draft stays. One from `interrupt` is dropped, since the export has its error already. Callbacks on the caller's own thread had [a fault of their own](callbacks-threw-out-of-the-call.md).

**Test.** `Callbacks.AnExceptionAtACheckpointFailsItsIngest` and `Callbacks.AnExceptionFromInterruptLeavesTheExportItsError`. A program that does the same aborted without the fix; the tests themselves were run only with it.

**Cost.** None. One test waits 10 s for the first checkpoint.
