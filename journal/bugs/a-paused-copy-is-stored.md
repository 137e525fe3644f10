# A paused copy was stored as finished

**Found by** a model as tester. A half-written file of its final size, still open for writing, was stored half zeros.

**Cause.** The refused lease that showed the writer was used only to flush its pages.

**Fix.** A file with a writer and a hole is refused. With a writer and no hole it gets a doubt, since a flushed temporary file or a memory
map looks just the same.

**Test.** `OpenForWriting.AFileIsRefusedWithAHoleAndDoubtedWithout`. Seen to fail without the fix.

**Cost.** A sparse file must be closed by its writer first.

**Not mended.** Only a file's owner or root can ask for a lease, and NFS and SMB refuse leases for other reasons. There a paused copy still
looks finished.
