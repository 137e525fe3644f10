# A backup trusted a write that had failed

**Found by** a model as tester. ext4 refused one write. The third run resumed past that chunk, exited with 0 and pruned the sound
copy. `--verify` passed, and after a remount nothing could be restored.

**Cause.** Linux keeps the pages of a failed write in its cache, marked clean. The check read them from there.

**Fix.** Every check syncs each file and drops it from the cache first. A failed write deletes the unfinished copy and its note. A
copy that is being replaced stays until its successor has passed.

**Test.** `test_verify_reads_the_disk_and_not_the_cache`, which fails on 0.6.0. It counts the blocks read, and is skipped on file
systems other than ext4 and XFS. The refused write was run only in the tester's script.

**Cost.** Checks read the disk, which was not timed. A copy starts afresh after a failed write, a full disk included.
