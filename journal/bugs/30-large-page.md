# 30. A page of over 4 MiB stopped repair on etcd 3.4.16

**Found by** a model, as tester, on 0.3.0. The controller could not load the catalog.

**Cause.** That release's gateway refuses larger answers, and we limited pages by rows.

**Fix.** An answer that is too large is read 32 rows at a time, all at one revision, so it is still one snapshot.

**Test.** `test_an_etcd_that_sends_little_at_a_time_is_read_in_pieces` runs only where `MICROTOME_OTHER_ETCD` names such a release, as in CI. The etcd that we ship has no such limit.

**It came back with undelete,** which lets an entry hold several versions. Fixed pieces of 32 rows, batches of 64 keys and shared barriers could all pass the limit again: a search of 80 large entries asked for 7.8 MB.
Refusing 3.4.16 was tried first, but that would have stopped clusters which follow 0.4.1's manual. Now any read that is too large is halved until it fits (`OtherEtcd.LargeEntriesAreReadInEveryWay`).

**Cost.** None with that etcd.
