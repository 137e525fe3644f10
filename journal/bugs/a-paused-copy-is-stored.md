# A paused copy was stored as finished

**Found by** a model as tester. A half-written file of its final size, still open for writing, was stored half zeros.

**Cause.** The refused lease that showed the writer was used only to flush its pages.

**Fix.** A file with a writer and a hole is refused. With a writer and no hole it gets a doubt, since a flushed temporary file or a memory
map looks just the same.

**Test.** `OpenForWriting.AFileIsRefusedWithAHoleAndDoubtedWithout`. Seen to fail without the fix.

**Cost.** A sparse file must be closed by its writer first.

**Other users' files.** Only a file's owner or root can ask for a lease, and NFS and SMB refuse leases for other reasons. In 0.7.0 a
paused copy looked finished there. Now a hole in such a file gives a doubt, also in a dry run. It cannot be a refusal, since finished
files have holes too. `test_another_users_paused_copy_does_not_look_finished` was an expected failure.

**Not mended.** If the writer cannot be seen and the file system shows no hole, as NFS before 4.2 never does, nothing tells a paused copy
from a finished file that ends in zeros.
