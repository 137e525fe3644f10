# A log that could not rotate stayed closed

**Found by** a model as tester, from spdlog's source. The nodes' folders had no free inode when their logs reached 32 MB. Long
after there was room again, every change was still refused with "Cannot use size() on closed file". In one of two runs two nodes
also died, probably by writing a shorter line to the closed file; that was not traced.

**Cause.** spdlog's rotating sink closes its file before it opens the next, and never tries again. If a rename fails, it empties
the file, which is the audit log.

**Fix.** `NodeLog` writes to its own descriptor. It opens the next file first, and after any failure goes on in the present one and
tries again with the next line.

**Test.** `NodeLog.GoesOnIfNoNewFileCanBeOpened` and `NodeLog.LosesNoLineIfAnOldFileCannotBeRenamed`, which fail without it.

**Cost.** One `fstat` for each line. A file grows past 32 MB for as long as it cannot rotate.
