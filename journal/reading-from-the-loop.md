# Reading from the event loop

## The problem

A read went from the network thread to the I/O thread and back. In a profile of a node, a fifth of the time was threads waking one another, and a slice that
shares nothing makes 400 reads.

## What was tried

CPU for one read of 28 KB from 100 MB/s disks on ext4, in µs, with the checksum and without decoding. Each cell has two runs of `store_bench`, in turns, on a busy machine.

| | Batches of 75 | Of 15 | Of 3 |
|---|---|---|---|
| The I/O thread, with an eventfd back to the loop | 38.5, 40.0 | 38.2, 31.7 | 64.8, 64.2 |
| A port on the loop's thread, collected by a timer every 0.5 ms | 22.2, 24.8 | 24.2, 21.8 | 34.2, 32.5 |
| With buffers on huge pages | 17.7, 14.8 | 22.2, 20.8 | 29.7, 32.8 |
| With a tick of 1 ms | 14.2, 14.2 | 17.5, 16.6 | 32.7, 27.7 |

- **A timer, and not the ring's descriptor.** With the ring in the loop's poll set, each completion could wake the thread, and the throttle would wake it again. That
  was reasoned, not measured. With `DEFER_TASKRUN` and a timer, a batch costs one wake-up. Polling also needs nothing of a backend but "what has finished?", so
  threads and `io_submit` fit behind the same port. The median wait did not change, at about 2.4 ms for a batch of 75.
- **Huge pages.** Pinning the eight small pages of each buffer was 7% of the profile.
- **`io_submit`** costs the same as io_uring here, and threads cost six times as much. Containers often forbid only io_uring. Reads carry `RWF_NOWAIT`, and
  one that is refused goes to a thread, so that a hung disk cannot stop the loop.
- **One queue for all ports.** A queue for each thread would need no lock, but no thread would see a disk's whole backlog, so priorities, turns and `late` would be wrong.
  A port wakes another only when its completion makes room for the other's read.

Not built then, but [later](flat-and-joined-reads.md): joining adjacent reads. A node deals extents to its disks by hash, so a slice seldom needs two neighbours in one file. What is left is mostly the kernel's:
the switch into the thread, the virtual disk's doorbell and the checksum are about a tenth each. A small batch pays the first two alone, so larger asks gain most.

## What we got wrong

- A polled completion has no time of its own. Taking the time of the poll would count the loop's other work as the disk's slowness, so the port takes half a tick after it last saw the read
  unfinished. With turns of up to 3 ms, no read from healthy disks is then moved.
- That estimate was bad for threads. Handing out a batch takes so long that the last disks looked slow, and 14 to 26% of healthy reads were moved. A thread now times its own call,
  and under 1.2% are.
- The longer tick made a distant disk slower to reach its full depth, and the scheduler's simulation failed. A bound far below the estimate is now followed twice as fast.
