# One I/O thread on io_uring

Viewers' reads have since moved to [the network threads](reading-from-the-loop.md).

A node makes about 11,000 reads a second, and tests put up to 1,000 nodes on a machine. At 450 new extents a
slice, every 10 µs of CPU for a read is 4.5 ms of a slice's budget of 35.

Both ways were built, and both stay, because containers often forbid io_uring. On ext4 with `O_DIRECT`, a pool
of threads calling `pread` cost about four times the CPU of io_uring, and 26 times the sleeps
(`runs/disks.md` has the figures). Their waits were the same, and the pool wrote a quarter faster. The profile
under io_uring is flat: the checksum is 9%, and most of the rest is the kernel and the virtual disk.

Three choices keep the wake-ups at one for seven reads:

- The throttle releases operations once every 0.5 ms, but reports to the scheduler the time at which the
  modelled device finished. The scheduler adds that tick to each device's depth, so no bandwidth is lost.
- Files on tmpfs skip the ring, which would hand each read to a kernel worker. They are copied just before
  the callback that decodes them. This was reasoned, not compared.
- Nothing polls. A disk's label and folder are looked at, by `stat`, when somebody asks for status, audits or
  writes. An idle store has two sleeping threads.

`O_DIRECT` has a price: a read covers whole 4 KiB blocks, which adds a block to the average blob, 15% at 28 KB.
Padding blobs to blocks would halve that, but a constant extent of a few bytes would take 4 KiB. Blobs are packed.
