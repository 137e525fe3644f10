# A disk that hangs

## The problem

A disk that fails with an error was handled from the start. One that never answers was not: status looked at every
disk in turn, an index load waited for all of a version's segments, and a stuck sync held the disk's lock. So one
disk of eight took its whole node out, for as long as the kernel kept trying.

There are two ways to hang, and they need different cures.

## Reads and writes

These are asynchronous already. The I/O thread looks once a second, and a disk that has work and has finished none
of it in ten looks is hung. Counting looks, and not time, keeps a paused process from blaming its disks. The kernel
still owns the buffers, so the operations stay where they are and stand-ins carry the errors to the callers.

The fallback without io_uring had 32 threads for all disks, which one hung disk could have taken. It now has 16 each.

## Opens, syncs and folder operations

These block, and nothing cancels them. Marking the disk from a watchdog would leave the first caller stuck with
whatever locks it holds, so that was not built. The call runs on a pool's thread, and the caller gives up after 10 s.

| Design | Loading 6,000 versions' indexes on 8 disks | An idle node's CPU |
|---|---|---|
| Direct calls, which can hang | 1.0 to 1.7 s | 0.15% |
| A hand-over for each call | 19 and 24 s | 0.85% |
| The same, but a look at all disks is one hand-over, and so are a version's opens. Kept | 3.3 and 3.5 s | 0.25% |

These are single runs on tmpfs, on a 32-core AMD EPYC guest with a load of 10 to 30. We had guessed 20 µs for a
hand-over. On a busy machine it was about 100, and an audit made over 30 for each version.

A batch that takes over 250 ms is dropped and made again call by call, which finds the disk at fault. Only calls that
change no file are batched. A rename that was given up may still happen, so the disk refuses every call until it has
returned, and an old note cannot land on a newer one.

A false alarm is cheap by design. A disk with errors waits 30 s before it is tried again; a hung one is taken back about
a second after it answers.

## What it uncovered

A version that was freed while a disk was out of use came back with the disk, and no order named it any more. The disk
now remembers such removals and carries them out before it serves again. The list is in memory, so a restart in
between still leaves the data until `rebuild --discard-unmarked`.

The tests hang a file system in memory, under the thread backend. No real device was made to hang.

## The rules in detail

These are the rules of 0.5.0.

A disk that could not be read or written is tried again after 1 s, and then at least every 10 s. If it recovers and has
another I/O error within the hour, the wait is four times as long each time, up to an hour.

| Event | Result |
|---|---|
| Power is lost | Sealed segments and acknowledged notes stay. Drafts are removed at the next start |
| A blob fails its checksum, or its read fails or comes back short | The read goes to the other replica, and repair writes a new copy. The node remembers the flaw, also through a restart, until a read of that copy succeeds. It tries again by itself, and for any client that asks after 0.5 s |
| A drive takes over 10 s to fail a read | The disk is `failed` meanwhile. The same read then fails at once for ten times as long, up to 10 minutes, so the disk stays in use while repair replaces the copy. Each time that it is as slow again while other reads succeed, that time doubles, up to 30 days. Restarting the node ends it |
| A segment's index is damaged | Its blobs are still served wherever their own checksums hold, and repair writes them all again. One flipped bit costs at most one extent |
| A segment's index cannot be read, or its file is cut short | Its extents count as lost. The node looks again at least every 30 s |
| A backup is unpacked into a disk's folder while the node runs | Each file counts within 30 s of being whole |
| A disk is emptied, replaced or rolled back, even while the node runs | The node notices at its next status or audit, labels the disk if it is blank, and repair refills it |
| A disk is moved to another node of the cluster | Repair finds the copies that it holds. Versions never change, so they cannot be wrong. If the service's user has another id on that machine, repeat `join` with `--user` |
| Two nodes are given one folder | The second fails that disk until the first lets it go. On a network file system whose locks do not reach across machines, the node that started last keeps it |
| A disk's folder holds other files | They stay. A node deletes only files with the names that it gives |
| A failed or read-only disk recovers | What it holds is served. The controller then frees duplicates, and versions that it knows to have ended. The node deletes nothing from memory |
| A disk becomes full during a write | Later extents go to the other disks |
| Another program takes a disk's last byte or inode | The node writes its notes into 32 spare files of 8 KiB, so scans can still be listed and removed. The notes and records that it replaces become spares, and it makes new ones whenever there is room |
| A write or a sync fails | That node's part of the ingest or repair fails. What it wrote never counts, even if the disk recovers |

A scrub reads every blob, index, record, note and label at 4 MB/s a node, or as fast as it must to keep the period that `microtome settings --scrub-period-s` sets: a week by default. A bad
label or note is written again as the node last read it. Otherwise a bad record or note comes from the node's other copy, or else from the controller. The scrub starts 30 s after the node, and then rests for ten
times as long as the pass took, up to a seventh of the period.
