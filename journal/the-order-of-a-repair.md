# The order of a repair

## The problem

On [240 machines at 45 TB](runs/the-whole-archive.md#the-repair), a third of a rack's copies were made in 7 minutes, and none of them served a read. Half of the windows of 5 s had 1% of slices late or more.

**No move ended.** A taker gave 2 s in turn to each of 128 moves, so all of them were a little done when their minute was up. Each then went behind 4,000 others. A new copy serves reads only once its whole scan has switched layouts.

**Most takers idled.** They ended their parts in 20 to 30 s, and then waited for the moves' turns to end. Their rates show waves of one minute, between 0 and 45 MB/s.

**Viewers waited for last copies.** A slow host ended about 60% of the late slices. Most of the others waited for a few nodes whose network or queue was slow, even in seconds in which those took no copies. With a second copy, a hedge gets round both.

## What we changed

| Change | Why this way |
|---|---|
| Scans that are being viewed go first, keep their turn, and are served first by each taker | They are a twentieth of the bytes. Every last copy is equally at risk, so the order costs no safety. Scans with three copies are not preferred, since another may be down to one |
| While a node is down, each heartbeat's answer names up to 16 versions that viewers have read | It costs an ask one store to memory. It is only a hint, so a node of 0.7.2 may give none |
| A taker serves small fills first, and then the oldest move. It prefers a fill from a source that it is not yet reading | By age alone, the fills that wait for one slow source would come to hold all eight places |
| The oldest quarter of the moves keep their turn until they end | Or they time out just before they are served |
| A younger move gives up its place once most of its takers have ended and lack work | Quick takers then run ahead through the whole archive. Each such turn at least halves a move's takers, which bounds the repeats. Only last copies do it, since a half-made drain holds room and gains nothing |
| A taker is not passed over if its source gives nobody ten times as much | Passing it over changes every move's target, and wastes what it had copied |
| The floor is 14 MB/s for each thread, and was 10 | The busiest taker has about 40 GB to copy, which took 16 minutes at the old floor |

## What each gained

**These are simulated**, by `repair_at_scale --slow-pace 0.25 --slow-spell-s 120`, one run each. A tenth of the machines is slow, in spells of two minutes. Times are minutes from the kill, and the shares' are minutes of copying.

| | Schedule | Viewed scans whole | Half copied | 90% | All whole | Serving after 12 minutes, GB | Takers passed over |
|---|---|---|---|---|---|---|---|
| 240 nodes and 45 TB, at 56 MB/s | Before | With the rest | 8.9 | 17.1 | 25.2 | 366 of 3,107 | 36 |
| | All the changes | 4.5 | 5.8 | 12.3 | **18.1** | 1,079 of 4,095 | 11 |
| 60 nodes and 11 TB, at 40 MB/s | Before | With the rest | 5.7 | 12.4 | 18.0 | 213 of 1,023 | 2 |
| | All but giving way | 5.4 | 6.5 | 13.5 | 22.8 | 301 of 945 | 4 |
| | All the changes | 5.5 | 5.6 | 12.3 | 18.6 | 449 of 1,021 | 2 |

So on 60 nodes, where 128 moves are enough for all takers, the changes only bring the viewed scans forward. Without giving way the run took four minutes longer, perhaps partly by chance. On 240 they save seven.
Of 6,000 switches, 56 still left spare copies, where there were 121.

Each rule was then left out by itself, on 240 nodes with 9 TB and another seed. Differences of half a minute may be chance.

| | Viewed scans whole | 90% copied | All whole | Serving after 2 minutes, GB | Takers passed over |
|---|---|---|---|---|---|
| All the changes | 2.8 | 2.1 | 4.2 | 171 | 2 |
| Without giving way | 2.3 | 3.0 | 4.7 | 199 | 6 |
| With fills in the order in which they came | 2.7 | 2.1 | 4.3 | 112 | 1 |
| Blaming a taker whatever its source gives others | 3.4 | 2.2 | 5.3 | 111 | 5 |

So giving way brings the speed, and costs a quarter more processor time. The order of fills only makes some copies serve sooner.

On 60 real machines [the repair took under 15 minutes](runs/a-repair-to-its-end.md), and viewers noticed only its first two.

## What a copy costs

Eight local nodes with computed disks and TLS repaired the loss of one without viewers. An extent of 31 kB took 160 to 260 µs of CPU on source and taker together, and 15 to 20 page faults.
A batch's buffer was mapped afresh each time, and every batch woke every fill three times. A sixth of the time was the computed disks' own, which read each segment back through fresh buffers of 2 MB.

Three clusters then ran at the same time on the same four cores, twice. The machine was overloaded, so only the order of the rows counts.

| | µs an extent | Page faults |
|---|---|---|
| Before | 535, 777 | 38, 52 |
| The computed disks reuse one small buffer, which helps no real disk | 493, 578 | 6, 9 |
| Batches also reuse theirs, and wake only the fills that wait for their source | 386, 381 | 5, 5 |

Two earlier pairs, run by turns with smaller scans, gave 219 against 219 and 265 against 243. So the faults are gone, but the gain in time is uncertain.
What is left is flat: the kernel's writes take 11%, copies in memory 10%, sockets 8%, and encryption and checksums 9%.

## The slices that failed

Seventeen slices had failed as `unavailable`. Fifteen needed one node within 2 s, while it lost 65 to 80% of its time to its host. Other clients' asks took 1.3 to 1.8 s to reach it and return in those seconds, and mostly waited under 0.1 s inside it.
So it was silent for about the 1.5 s after which a request must fail, to keep the promise of 2 s. We changed nothing.

The other two came from one client machine that lost 70% of its own time just then. They blamed two nodes that held up no other client for a second. We cannot tell from the records whether its packets were held up.

## What we did not do

| Option | Why not |
|---|---|
| Switch each cell's part of a scan when it is done | Copies would serve at once. But it changes what a switch must prove before copies are freed, and the viewed scans have most of the gain |
| Count unswitched copies in `status` as second copies | Clients do not read them while both holders are silent, so the count would promise too much |
| Search a version's copies from where the last search ended | Built, with the same outcome and a tenth less processor time in the simulation. That was too little for a late change to the code that decides what may be freed |
| Choose ids by rack | It would replace the counter that [keeps ids from being given twice](whose-id-is-it.md). Racks that joined at once take 22 to 26 minutes, by calculation |

## Wrong guesses

We expected the order by age to make scans end. It did nothing until the oldest kept their turn, and little then: a wide scan nearly always needs some slow machine, which all of its takers share.

The simulator shared a source in proportion to what each fill still wanted, so a fill's last extents crawled. Real fills take turns, and the model now does too. Its earlier figures have that fault.

## What stands in the way

In the simulation at 240 nodes, the busiest taker alone needs 11.6 minutes. The rest is its slow spells, the first minutes in which the viewed scans hold every place, and the last four, in which 4,000 scans are surveyed again and switched.
That run took 1,300 s of processor time, nodes included. So the controller may need a whole core, on a machine that also serves viewers. No real cluster of 45 TB has run this code.

[With real bytes on 240 very busy hosts](runs/a-repair-to-its-end.md#with-real-bytes-on-240-machines), where the archive had only viewed scans, four fifths were copied in 67 s and under a tenth served reads. Switching whole scans is the limit there.
