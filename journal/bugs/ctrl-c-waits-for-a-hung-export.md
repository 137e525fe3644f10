# Ctrl-C did not end an export to a hung file system

**Found by** a model as tester. The call had not ended after 20 s.

**Cause.** A hung write was left behind only in an outage.

**Fix.** It is also left behind 3 s after a cancellation.

**Test.** `BlockedExport.CanBeCancelledWhileItsOutputHangs`. It was not run without the fix; the tester's script failed before it and passed after.

**Cost.** None that was measured.

## Every other step

**Found by** a model, from a lead. Ctrl-C still did nothing while the file was created, synced, renamed or removed. A gateway's export and `save_slice` wrote on Python's main thread, so there it did nothing at any step.

**Fix.** A native export now owns all that it uses, and the binding leaves the whole of it behind 5 s after an interruption. So it does with an ingest of a path, after 8 s. Python's own drafts run each step on another thread.

Leaving each step behind inside the library was rejected. The command would then exit before a large Zarr's draft was removed, and a second Ctrl-C already ends it. To interrupt a sink that is finishing was rejected too, since removing a folder would race with its rename.

**Test.** `test_ctrl_c_ends_a_call_that_hangs_on_its_file`, which fails with 0.7.1.

**Cost.** A file that was whole can take its name after the call has raised. A gateway's export starts a thread for each MiB.

## An array whose read hangs

**Found by** a model, while it fixed the steps above. A lazy array on a hung file system held an interrupted ingest for as long as it hung.

**Cause.** The array's source lived on the caller's stack, so the binding had to wait for the ingest's end.

**Fix.** The ingest now shares that source, takes the GIL to drop it, and is left behind after 8 s like that of a path.

**Test.** The `array` call of the same test, which was seen to fail without the fix.

**Cost.** The array's read may still be running when the call has raised. Its result is dropped.
