# Joining the 3-D view to the data path

[The kernels](rays-on-the-grid.md) made exact pieces in one thread, and [slices went by the cube](cubes-on-the-wire.md). A view had to get a slice's credits, retries and verdicts with no second scheduler, though it differs in four ways:

- A piece can be megabytes, which is over any frame.
- It has no tiles. A cube that no one node can give comes as several pieces, each for many extents.
- A cube is up to 1,728 extents and tens of milliseconds, and finding its peaks reads 80 MB.
- Folding and resampling take the client 10 to 30 ms.

## What a token is

| Option | Verdict |
|---|---|
| A token is a cube and some cells, as first designed | Not built. Asks would need a field for cells, and a cube could be broken up only once. If each of two holders lacks one extent, only tokens for extents find both |
| A tile for each extent, as a slab has | Not built. One extent's layer can itself be over a frame, and a maximum could not use a cube's peaks |
| Answer one extent with the piece, and the others with nothing | Wrong. A hedge may already have settled that one, so the piece would be dropped and the others marked done |
| **Tokens stay as they are, and pieces travel apart from them** | `src/flow` gained one kind of answer, the *aside*, which is merged whatever has been settled |

So the node gathers an ask's extents by their cubes, sends the pieces as asides, and then ends each name with an empty answer. The same mechanism cuts a long piece into fragments, and an empty aside is the sign of life while peaks are found.
Stripes, layouts without cubes, damaged copies and nodes of 0.7.2 needed no code of their own. Handovers needed none either, since background work goes straight to the new layout.

Two rules that suit slices were wrong for views, and each is now a flag of the job:

- A slow link breaks a cube up, to keep the window's steps small. A view's extents take 6 to 10 times the cube's bytes, so it stays whole.
- An ask that is slower than the others is hedged, and its node is given less. But a view's asks are uneven by nature, and the other holder must first read the whole cube. In one run of three on a disturbed host,
  a warm maximum read 1,845 extents a frame and took 123 ms in place of 50, with a p99 of 717. The simulator shows the same moves with one slow node, and none with the flag. The price is that a slow node slows the frame.

## Where the rays are cast

The plan was short turns on the serving thread, as for slices. But clearing a layer, coding it and coding peaks are single steps of up to tens of milliseconds, and one connection has one thread, so a view would get one core of each node.
So the serving thread only pins batches of up to 32 extents, and threads of a lower priority cast them. The kernel stops those when a serving thread wakes. They never take the cache's lock, so a starved one holds up no slice.
We did not build the turns, so we have no figure for them.

An extent that finds no room in the cache is read past it. Otherwise the pins of later extents could keep out the one that must be cast first.

In the client, the engine only joins fragments. `Client::render` blocks anyway, so its caller's thread folds. The gateway lends a thread of a pool of 16.

## What a node keeps

`Bounds` and `Peaks` are kept by the cube, in memory. The key has the shape that the ask states, so a reader who lies about that spoils only their own picture.
Peaks are found for all of a cube's cells, so that dragging the clip box reads nothing. A maximum is idempotent, so any peaks that cover an ask's cells answer it.

A moving view is a level coarser than one at rest, which at first meant reading the scan twice. Coarser peaks now come from finer ones.

## Measured

`benchmarks/render/cluster.py` ran three times on an otherwise idle guest of 32 AMD EPYC vCPUs without AVX-512, with TLS and one core for each node. The eye turns 6° or 12° a frame, and each frame must have the bytes that it had in the first lap.
These runs came before the flag for uneven asks. Cells are the range of the runs' medians, in ms.

| Scan, pixels | Level | Bone | Skin | Translucent | Maximum | MB |
|---|---|---|---|---|---|---|
| 0.5 GB CT on 4 nodes, 512², half steps, whole | 2 | 6 to 9 | 6 to 9 | 14 to 20 | 7 to 10 | 0.2 to 0.4 |
| The head fills the picture | 1 | 25 to 32 | 31 to 40 | 82 to 100 | 22 to 29 | 0.5 to 1.7 |
| Zoomed in | 0 | 42 to 58 | 48 to 61 | 158 to 179 | 21 to 27 | 0.9 to 3.7 |
| 58 GB phantom on 24 nodes, 1024², whole steps | 2 | 49 to 56 | 28 to 34 | 143 to 167 | 49, 51 and 123 | 5.7 to 8.0 |

The CT is a head enlarged to 640³ with new noise. The phantom's disks were computed. It has no air, so every extent is taken, and its pieces are larger than a head's. Its first maximum took 2.9 to 3.1 s.
On sixty separate machines of four cores, one run with a real 60 GB phantom gave 66, 48, 77 and 51 ms.

The target of 15 frames a second on four nodes is missed by translucent views that fill the picture, at 10 to 12, and by zoomed ones, at 6. A moving view is coarse, which is the first row.

One later run on such a guest had the flag, the new presets and the quicker look-up. Ranges are over three turns of 20 frames, and the other cells are one turn.

| Scan, pixels | Bone | Skin | Translucent | That, with whole steps | Maximum |
|---|---|---|---|---|---|
| The CT, whole | 5 | 5 | 16 to 17 | | 9 |
| The head fills the picture | 25 | 26 | 79 to 86 | 61 to 72 | 23 |
| Zoomed in | 39 | 43 | 126 to 168 | 98 to 114 | 26 |
| Zoomed in, as the pane asks while it moves: 256², at level 1 | | | | 50 to 66 | |
| 58 GB | 50 | 36 | | 141 | 52 to 56, and at most 73 |

So the slow maximum did not recur. The zoomed translucent view stays at 6 to 8 frames a second, and has 15 to 20 while the pane moves. It adds 190 to 250 million samples, which take 180 to 290 ms of a Zen 5 held to AVX2, or 45 to 72 ms on each of four.
The busiest node had 1.2 times the mean over a lap, and more in one frame, since eight cubes hold most of such a view and level 1 has no more. Fifteen a second needs about twice the cores, or cubes that are shared out for each frame among both holders.

In a profile of warm maxima, 43% of the nodes' time went into decoding the peaks' blobs, and 23% into casting. Keeping them unpacked would take about twice the memory, and the target is met.

A view ends as soon as the cubes in front hide the rest. Zoomed into the phantom, by turns three times, that spared 23 to 26% of skin's extents and 4 to 9% of bone's. The times were within the noise of a busy machine.
All cubes are asked for at once, so the nodes run well ahead of the fold. Holding back those that the last frame hid is not built.

## Beside viewers

Sixteen viewers of `tenth` shared those 24 nodes with clients that asked for 1024² views as fast as they came, by turns three times. The clients and viewers shared the other eight cores.

| Beside | The viewers' p99, ms | Its median |
|---|---|---|
| Nothing | 17.3, 16.8, 18.4 | |
| One translucent view | 22.1, 19.1, 20.1 | +16% |
| Four views of bone | 19.6, 20.7, 22.3 | +20% |
| One maximum, which first reads the scan | 23.4, 21.2, 112 with 2 slices dropped or failed | +35% |

The target is 20%. The median wait rose by 1 to 2 ms in all but the last run, in which it doubled. The host kept the guest waiting for 51 vCPU-seconds at some time in these runs, and we do not know whether that was it.

### What the first maximum costs

It keeps the modelled disks of 100 MB/s busy, so we blamed them. On a simulated disk, a flood of bulk reads makes a jump of 12 ms take 32% longer, which is just what was measured. Two changes to the scheduler remove that:

| Scheduler | The jump | Bulk reads done |
|---|---|---|
| As it is | +32% | 8,084 |
| Bulk work that had the idle disk owes its share, so it does not interrupt a burst | +23% | 8,088 |
| A disk that reads ahead for viewers has one bulk read at a time | +16% | 5,990 |
| Both | +3% | 5,980 |

But the match was chance. On the 24 nodes, by turns twice, these are the viewers' waits in ms, with the phases of the last node in the slowest 1%:

| Beside | Median | p99 | On disk | Queued for the serving thread |
|---|---|---|---|---|
| Nothing | 10.1, 10.3 | 19.5, 19.3 | 4.8, 6.0 | 4.9, 5.3 |
| A first maximum | 12.8, 12.6 | 25.5, 25.0 | 7.7, 5.5 | 14.4, 14.3 |
| That, with both changes | 11.9, 11.9 | 26.4, 23.8 | 5.0, 4.3 | 16.3, 13.4 |

The p99 rose by 30% either way, and no slice failed. So the changes were left out: they gain nothing there, and would slow ingests and repair beside viewers.

The wait is for the serving thread. In a node's first pass over 3.6 GB, that thread used 2.0 s of CPU and the threads for rays 1.6 s. It completes each read, checks its CRC and copies the blob, all at a slice's priority, and with computed disks it also makes the bytes, as a real disk would not.
The cure would be to read the pass through a port on a thread of low priority. That is not built, and we have no figure with real disks.
