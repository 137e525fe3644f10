# 53. An export whose output was blocked failed late

**Found** in the project's own manual, and then shown by a model with a sink that never returns.

**Cause.** The export noticed frozen holders in time, but then waited for its writes. Up to twelve blocks of 8 MiB can be waiting their turn for one file, so a slow disk is enough.

**First fix.** A failed or stopped export calls `Sink::interrupt`. The file formats write 256 KiB at a time, and give up between two pieces. That left one write that never returns, as on a hung file system.

**Second fix.** A sink says whether it is `self_contained`, and every file format is. Each of its writes runs on a thread that shares the sink and is lent the block, so nothing is copied.
In an outage the export waits 100 ms for that thread, and then leaves it. `interrupt` also starts to remove the draft, since a command may exit before the write returns.

| Option | Why not |
|---|---|
| Leave any sink's write behind | A sink written for 0.4.1 may hold a reference to its caller's stream or buffer, as the manual allowed. A late error would become a write to freed memory |
| Interrupt the write with a signal | A hard NFS mount wakes only for a fatal signal, and a library does not own its host's signals |
| Leave writes behind on Ctrl-C and other errors too | They have no time limit to keep, and a large OME-Zarr draft might be left half removed |
| One writer thread with a queue | OME-Zarr compresses in `write`, on up to twelve threads |

**Tests.** `BlockedExport.FailsWithinTwoSecondsWhenBothHoldersFreeze`, with real NIfTI, gzip and OME-Zarr outputs, `BlockedExport.InterruptsItsSinkAndFailsWithinTwoSecondsWhenBothHoldersFreeze` and `ExportTest.AnInterruptedOutputWritesNoMore`.

**What cannot be fixed.** A program's own sink that borrows its caller's memory, blocks, and ignores `interrupt`. C++ cannot end that call, and returning would free what it uses.
`BlockedExport.FailsInTimeThoughItsSinkBorrowsMemoryAndIgnoresInterrupt` is expected to fail.

**Tried for that sink.** We ran its writes on a thread of their own, froze two real nodes, and ended the write in three ways. None was kept.

| The write is | Waiting on an atomic | In `read` | In a C++ stream | What it broke |
|---|---|---|---|---|
| Left behind | In time | In time | In time | In all three, the write went on after the export had returned, when its caller may have freed what it uses |
| Sent a signal | Late | In time | Late | The library takes one of its host's signals |
| Ended with `pthread_cancel` | Late | In time | In time | The whole program aborts if the write is in a `noexcept` function, or has a `catch (...)` |

"Late" means that the export had not returned after 2.5 s, when the test let the write go.
