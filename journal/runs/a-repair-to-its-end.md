# A rack's repair, to its end

**The question** is the second of [the release's](the-release-at-full-size.md): how long does a rack's repair take at the true size of a node, beside viewers?

## A repair to its end

**The answer: between 14.5 and 14.8 minutes from the kill.** Over 1% of slices were late in most 5 s of the first two minutes. After that the repair added little that we could see. None of 1.6 million slices was wrong, and none failed.

Sixty storage machines of four cores held 6,000 scans of 11 TB on **[computed disks](../computed-disks.md)**, with TLS and 100 viewers on 50 client machines. A rack of five died, and one cell had two of its nodes.
The code had [the new order and floor](../the-order-of-a-repair.md), but viewed scans did not yet go ahead of small ones at a taker. It ran once. A fifth of the storage machines lost over 30% of their time in any second, so **the run is void as an absolute figure**.

| Seconds after the kill | 0 to 30 | To 90 | To 150 | To 450 | To 885 | Afterwards |
|---|---|---|---|---|---|---|
| GB/s written | 0.03 | 2.3 | 2.0 | 2.3 | 0.7 | 0.03 |
| The median node's MB/s | 1 | 39 | 32 | 39 | 7 | 1 |
| How busy the median machine was, % | 36 | 46 | 46 | 48 | 39 | 36 |
| Extents with one copy at the end, in millions | 37.4 | 36.5 | 33.9 | 23.4 | 0 | 0 |
| Late on client machines that were not starved in those 5 s, % | 1.1 | 1.2 | 0.35 | 0.05 | 0.02 | 0.01 |
| Its windows of 5 s with 1% or more; the worst | 3 of 6; 2.5 | 8 of 12; 3.0 | None; 0.9 | None; 0.7 | None; 0.2 | None; 0.2 |
| Late without the 17 machines that were starved over the whole run | 1.7 | 1.8 | 1.0 | 0.55 | 1.0 | 0.60 |
| Its windows with 1% or more; the worst | 4 of 6; 2.9 | 9 of 12; 4.8 | 4 of 12; 2.5 | 10 of 60; 3.7 | 34 of 87; 4.4 | 9 of 35; 3.3 |
| Late on all client machines | 2.2 | 3.8 | 2.0 | 1.2 | 2.0 | 2.3 |

The report's usual rule is the second, and by it the target of 1% is missed throughout, as it is after the repair. In 18 minutes the hosts starve other client machines in turn, so we added the first rule after seeing the data.
It leaves a machine out of a window if it lost over 10% of that time, or over 30% of one second. That keeps 56 to 76% of the slices.

### Where the time went

The nodes wrote 23 GB each on average. The 13 of the cell that lost two wrote 31 to 43 GB, which takes 13 minutes at the floor of 56 MB/s. With the 30 s until a node counts as lost, the repair took 1.1 times that limit.
The other cells had ended after about 8 minutes. No taker was passed over. `status` mostly took under a second, and 3 at most, and its count of extents with one copy fell at every look from 57 s on.

Of the first 128 moves, which the viewed scans led, 104 ended in their first turn: half of them 96 s after the kill, and the last at 191 s. Lateness fell in the same stretch.
One node, which lost about 60% of its time then, ended three fifths of the slices that unstarved clients got late. **That is what stands in the way of 1%:** until a viewed scan has moved, a slow machine has its only copies. Three copies would avoid it.

The controller's machine was 77% busy in the time that it had, where others that copied as fast were about 55%. It had been busier than those before the repair too. With 240 nodes it has four times the work, which this run does not test.

## Growth by a tenth

Six nodes then joined, without viewers, and were watched for only 170 s. Five took about 100 MB/s each and one 60, so we calculate 40 minutes. We did not look for the limit.

For 45 s, `status` showed one failing job: a node could not free all of a scan's spare copies. Versions share a node's 256 tickets, so one trim's claim now and then voids another's, which frees nothing and is tried again behind all the others.
That gives this message, though the nodes' logs were not kept to confirm it. A voided trim no longer counts as a failure.

## With real bytes, on 240 machines

**The target of 1% was missed by far, and the repair was not run to its end.** The code was b7842973. There were 1.9 TB of real files, 400 viewers and uneven cells, and it ran once.
Three tenths of the storage machines lost over 30% of their time in any second. The figures leave out the 98 of 200 client machines that were starved. No slice was wrong, and two failed as `unavailable`.

| Seconds after the kill | Before it | 0 to 30, with no copying | To 50 | To 65 | To 105 |
|---|---|---|---|---|---|
| GB/s written | 0.1 | 0.1 | 1.4 to 7.0 | 1.9 to 2.9 | 1.1 to 2.0 |
| Late in each 5 s, % | 0.8 to 1.1 | 9 to 15 | 13 to 19 | 9 to 12 | 3 to 7 |

Four fifths were copied in 67 s, with up to 173 nodes copying at once. But 97 s after the kill, the extents with one copy had fallen only from 6.29 to 5.76 million.

Most of the lateness came with the loss, before any copy. Three holders of last copies, which were losing over a third of their time, then ended over half of the late slices. Copying at full rate added about 6 points. The old floor was not run beside it, so we do not know the new one's part in that.
A few nodes also had reads that stalled, before the copying as well as during it. The controller's machine went from 66% busy to about 75%.

This archive has only the scans that are viewed. So there was little to put first, and a viewed scan's move does not give way, which probably explains the falling rate.
Nearly every wide scan waited for some slow machine. [Switching each cell by itself](../the-order-of-a-repair.md#what-we-did-not-do) would have let most of those copies serve, and is the next thing to build.
