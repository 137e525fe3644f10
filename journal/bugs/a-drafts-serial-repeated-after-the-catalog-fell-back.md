# A draft's serial repeated after the catalog fell back

**Found by** us, in simulation. Seed 661 of the schedules with drafts lost the note that a share had ended. That share would have exited with 0, and the scan would not appear until it was run again. It was not shown on real nodes.

**Cause.** A save replaces the draft's progress if the client has the row's serial, which counted the saves. After the catalog fell back, another share's save brought the count to the same number, with other contents. The first client's old progress then overwrote it.

**Fix.** The serial is a hash of the progress and the serial before it. Clients only hand it back, and an older node adds one to it, so releases mix. A random number would have done too, but would have changed every seed's schedule.

**Test.** `Drafts.AShareFromBeforeTheCatalogFellBackOverwritesNoLaterOne`, seen to fail without the fix.

**Cost.** One SHA-256 of up to 400 KiB for each save, not timed.

See [how these seeds were found](../runs/seeds-past-the-tests.md).
