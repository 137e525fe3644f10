# Ctrl-C did not end an export to a hung file system

**Found by** a model as tester. The call had not ended after 20 s.

**Cause.** A hung write was left behind only in an outage.

**Fix.** It is also left behind 3 s after a cancellation. A hang while the file is created or finished is not covered.

**Test.** `BlockedExport.CanBeCancelledWhileItsOutputHangs`. It was not run without the fix; the tester's script failed before it and passed after.

**Cost.** None that was measured.
