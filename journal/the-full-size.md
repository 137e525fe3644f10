# The first run at full size

The figures are in [performance-240-machines.md](../docs/performance-240-machines.md). This is what went wrong, what it
showed, and how to do it next time.

## What we had

We asked for 240 storage machines of 4 cores and 134 client machines of 3, which is three viewers each. Of those, 44
did not start. We kept 240 for storage by taking 29 client machines, which left 91 for 400 viewers. The machines could be
held for under 20 minutes, of which loading took four.

## What it showed

| Seen | Cause | Outcome |
|---|---|---|
| One of 32 ingests failed at once, with an address that "has no port" | Its roster and its layout came from different nodes, seconds after 240 had joined | Fixed |
| 274 of 400 clients failed to open scans in the same second. Spread over 18 s, all did | Each hedged open made another node shake hands with etcd | Fixed as far as one machine can show; see [a-rush-of-opens.md](a-rush-of-opens.md) |
| With viewers on storage machines too, every viewer waited a second or more, though the median machine was 70% busy | A few saturated nodes gated all slices | [sparing-a-weak-node.md](sparing-a-weak-node.md) |
| At 126 viewers, p99 was four times the median in every single second | Probably two stalled connections at once | [partners.md](partners.md) |
| With 4 or 5 viewers on a 3-core machine, most such machines fell behind | Each slice is 240 requests and 240 replies through a tunnel on the same cores | More client machines |

None of the first four had shown on 24 machines or on 240 processes of one machine.

## Wrong guesses

- We expected the storage machines to be the limit, at 6,000 requests a second each. A slice cost them 39 ms, against 31
  to 34 ms on 23 machines and 55 to 80 ms as 240 processes on one. So most of that local figure was the crowding of one machine.
- We sized client machines by their cores. They stopped gaining at about 80% busy, when the host began to take time from them.
- We thought that spare cores on the storage machines could hold the other viewers. On average they could. The slowest
  could not, and a slice waits for all of them.
- We slowed the disks to 150 MB/s to make them 20% busy. They were 3% busy: 400 viewers share most of what they look at.
  About 20 MB/s would be right.

## What was lost

The last four replays were 182 viewers with a slow disk, a hot scan, a freeze, a kill, a return and stalled viewers; 273
viewers; 400 viewers at 1280 × 1024; and 182 viewers with a re-ingest and a repair. They ran, and **we released the machines
before checking that the viewers' histories had been copied off them.** They had not. Only the scanner's history and
the nodes' CPU counters survive, so we claim nothing about waits or exactness in those runs.

## Next time

- Ask for 15% more machines than are needed, and give each client machine two viewers.
- Copy and merge after each replay, before starting the next.
- A replay's own last line has its p50, p99 and errors. Keep it in sight, as a second copy.
- Send a datagram over each link every 15 s, if idle links are slow to wake.
- Run the re-ingest last: a later scenario does not know the new version's seed, and cannot check its slices.
