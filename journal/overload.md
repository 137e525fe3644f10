# Why 80 viewers collapse

## The problem

`tenth` with 80 viewers had a p99 of 32 ms in one run and 11 s in others. We expected a loop of feedback that, once cut, would let the bad runs recover.

## What the profile showed

**Mostly it is too little CPU.** 80 viewers ask for 1,200 slices a second, so 32 cores allow 26.7 ms for each. In a collapsed run on the Zen 5, 31 cores were busy and 25 of them were in user space,
in the same functions as in a good run, only slower. The check's CRC, which never changes, took 0.6 ms in the good run and 0.8 in this one. Later that hour it took 1.4, and 58 viewers collapsed too.
An open loop never sheds its backlog, so the wait grows for as long as the trace lasts.

Two loops did make it worse.

| Loop | Evidence |
|---|---|
| Under overload nearly every slice has a lagging node, so hedges ran at their full ration. Each is a cold read on the other holder, and a second copy in caches that only just hold the scans | 115 repeated extents and 83 reads a slice, where a good run makes 2 reads. The disk threads took 2 cores |
| The window counts tiles that are owed. A node that lags owes a 24th of each slice, so by calculation a client can hold about 25 unfinished images. [Fresh ones are slow](fresh-memory.md), and the thread that waits for them falls further behind | In the second and third seconds, 2 to 5 cores were in images' page faults while up to 14 were idle |

## Options

1a434d0 and three forms of cfab634 took turns on a fresh Zen 3 guest, with `tenth --viewers 42 --seed 1106 --seconds 14`, which overloads it. The rate is all slices over the time to the last.
No slice was wrong or failed. The first run of 1a434d0 had a busy host.

| | Slices a second | p99 | Reads a slice |
|---|---|---|---|
| 1a434d0 | 360, 450, 490 | 11,208, 6,422, 5,243 | 80, 59, 61 |
| cfab634 | 420, 460, 490 | 7,350, 5,318, 5,128 | 56, 65, 62 |
| A slice that queued for 50 ms is not hedged | 470, 460, 490 | 5,480, 5,701, 4,973 | 13, 13, 14 |
| That, and at most three slices running | 500, 520, 510 | 3,870, 3,387, 3,672 | 12, 13, 10 |

We kept the last, as a bound on the bytes of unfinished images, so that small slices still run 64 at a time. A slice that has stalled for 150 ms is not counted, or one hung disk would hold up all behind it.
Those two refinements were not timed in this way. Sparing a weak node goes on during a backlog, since that node may be its cause.

| Not kept | Why |
|---|---|
| One slice at a time | It also ends both loops, but a client could no longer overlap slices on a distant link |
| Two at a time, with hedges as before | The reads stayed at 68 to 86 |
| Touch an image for each client in advance | Its size is not known, and a gateway has a thousand clients |

## What is left

The cost of a slice did not change. We read the profile for a design that avoids some of it, and found none that [bricks.md](bricks.md) had not tried. The largest untried items, sorting a batch
and copying its codes, are about 1% each.

Only one run with 40 viewers and one with 80 were made on c36c56c, both while the host kept 7% of the Zen 5's time and a slice cost 47 ms or more. Both collapsed, to a p99 of 6 and 22 s, with no slice wrong
or failed. The second counted 2,319 moved extents a slice, more the longer a slice had queued, though its bytes and rate stayed flat. We think that waiting slices are screened again whenever a node is wrongly
given up, and counted each time. We have not traced it.
