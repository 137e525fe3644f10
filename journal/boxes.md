# Reading boxes

## The problem

Indexing a scan fetched whole stored extents, as an export does, and decoded them in the client. That had three costs.

- A stride was applied in Python, after a dense read. `scan[::100, ::100, ::100]` moved 663 MB for 847 voxels.
- Fetches pass the nodes' caches by, so the same patch was read from disk each time.
- The reader blocks on threads of its own and needs a whole `Client`, so a gateway could not use it.

## Options

| Option | Outcome |
|---|---|
| Split a strided read into small dense ones, in Python | Not built. It needs a call for each extent, and again for each transport |
| Cache blobs in the client | Not built. A plane would still move 31 times its size, and workers would not share the cache |
| An operation whose leaf crops a cached extent | Chosen. The sparse grid moves under 1 MB, and the client only copies rows |

A box is one more kind of request in `client::Viewer`, so it shares the slices' handling of floors, moved layouts and deadlines.
It runs on a gateway's lanes unchanged.

Cached reads have a viewer's priority, which a whole scan must not have. So any box that is not as thin as a slice, and every Zarr chunk, uses the fetch
leaf. A large dense box in the native client still goes through the export's reader, which decodes on several threads.

## Figures of the first rule

At first every box up to 8 MiB was cropped from the cache.

`benchmarks/patches.py --side 96` reads random 64³ patches on one thread, from 4 local nodes with their disks in memory. These are medians of
five turns, in patches a second, on 32 cores that other work kept at a load of about 90. Only the ratios mean much.

| From | 8 scans | 3,000 scans |
|---|---|---|
| The nodes, with caches that hold every scan | 922 | 944 |
| A gateway, the same | 402 | 436 |
| A local Zarr, with TensorStore | 201 | |
| A local Zarr, with zarr-python | 85 | |

With caches of 128 MB a node, which hold under a tenth of the 3,000 scans, the nodes gave 903 from 8 scans and 406 from 3,000, and TensorStore 144, at a load of 126.
So the number of scans costs nothing, but a miss does: the node decodes the extent, packs it for the cache and unpacks it again.

## Patches leave the cache

That rule let a training loop evict what viewers use, at a viewer's priority, which release 0.4.1 never did. Now a selection uses the cache only if it is under a sixteenth of its extents.
Through C++ on two cores, a random 64³ patch takes 0.8 ms that way, with disks in memory. A plane of 1024² takes 4.5 ms from the cache, and four planes 51 ms from blobs.
The cost is that a patch is read from disk each time.

## What went wrong

At first the native client was slower than the gateway: 178 patches a second against 315, at a load of 104. Each read started a thread so that
Ctrl-C could end it, which is the one cost that the gateway's way lacked. A short read now runs on the caller's thread.

## Patches from 1,000 scans

`benchmarks/patches.py --scans 1000 --turns 3`, with four nodes and the reader on two cores, disks in memory, and the machine at a load of 10.
The nodes gave 676 to 701 patches a second as NumPy arrays, and TensorStore 257 to 273 from eight local Zarrs. That is 2.5 times, and misses the target of 3.
From eight scans the nodes gave 848 to 889, or 3.2 times. Why many scans cost a fifth more was not profiled.

On three nodes, `scan[z]` of a 512² plane takes 1.2 to 1.3 ms, and the same plane by `slice` 0.8 to 0.9 ms.
