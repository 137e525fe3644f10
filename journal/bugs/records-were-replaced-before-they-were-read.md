# A returning node's records were replaced before anyone had read them

**Found by** a model as tester, with random edits round `rebuild --force` on eight real nodes with busy cores. Of 60 names, one lost its `undelete` and one its correction for good. The first scan stayed deleted, and would have expired after a day.

**Cause.** Records are the only trace of such a change. When nodes return, scans move to them, and the controller sends every holder a new record. It listed a node's records only once none was left to send, which took 17 s.

**Fix.** It lists the nodes that are due first, and sends nothing to a node until it has listed it since it was last down.

**Test.** `LostEdits.AReturningNodesRecordsAreReadBeforeTheyAreReplaced`, in which 20 of 30 corrections were lost without the fix. The first two stories for it passed without the fix, since a simulated catalog answers at once and the queue was always empty.

**Cost.** A node that was out of reach is listed again, as after a restart. A new controller sends the records of moves to a node only after it has listed that node, which it does for 16 nodes in each step.

**Not covered.** An edit tells the holders itself. One that is made between a node's return and its listing can still replace the record.
