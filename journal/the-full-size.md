# Running at full size

We ran it twice. The second run's figures are in [performance-240-machines.md](../docs/performance-240-machines.md).

## The first run

At 2a4d70e, 400 viewers had a p99 of 16 to 30 s. The 126 that connected in another replay had a median of 31 ms and a p99 of 120, at
59 to 61 ms of CPU a slice.

We asked for 240 storage machines of 4 cores and 134 client machines of 3, which is three viewers each. Of those, 44
did not start. We kept 240 for storage by taking 29 client machines, which left 91 for 400 viewers. The machines could be
held for under 20 minutes, of which loading took four.

### What it showed

| Seen | Cause | Outcome |
|---|---|---|
| One of 32 ingests failed at once, with an address that "has no port" | Its roster and its layout came from different nodes, seconds after 240 had joined | Fixed |
| 274 of 400 clients failed to open scans in the same second. Spread over 18 s, all did | Each hedged open made another node shake hands with etcd | Fixed as far as one machine can show; see [a-rush-of-opens.md](a-rush-of-opens.md) |
| With viewers on storage machines too, every viewer waited a second or more, though the median machine was 70% busy | A few saturated nodes gated all slices | [sparing-a-weak-node.md](sparing-a-weak-node.md) |
| At 126 viewers, p99 was four times the median in every single second | Probably two stalled connections at once | [partners.md](partners.md) |
| With 4 or 5 viewers on a 3-core machine, most such machines fell behind | Each slice is 240 requests and 240 replies through a tunnel on the same cores | More client machines |

None of the first four had shown on 24 machines or on 240 processes of one machine.

### Wrong guesses

- We expected the storage machines to be the limit, at 6,000 requests a second each. A slice cost them 39 ms, against 31
  to 34 ms on 23 machines and 55 to 80 ms as 240 processes on one. So most of that local figure was the crowding of one machine.
- We sized client machines by their cores. They stopped gaining at about 80% busy, when the host began to take time from them.
- We thought that spare cores on the storage machines could hold the other viewers. On average they could. The slowest
  could not, and a slice waits for all of them.
- We slowed the disks to 150 MB/s to make them 20% busy. They were 3% busy: 400 viewers share most of what they look at.
  About 20 MB/s would be right.

### What was lost

The last four replays were 182 viewers with a slow disk, a hot scan, a freeze, a kill, a return and stalled viewers; 273
viewers; 400 viewers at 1280 × 1024; and 182 viewers with a re-ingest and a repair. They ran, and **we released the machines
before checking that the viewers' histories had been copied off them.** They had not. Only the scanner's history and
the nodes' CPU counters survive, so we claim nothing about waits or exactness in those runs.

## The second run

At 1fc1844, with [sides and partners](partners.md) and the fixes above. Machines were added in lots of under 90, and all 445 came. The 60 GB scan
was loaded while the cluster was still small and cheap, and the controller spread it. Each replay was copied off and read before the next ended.

| Seen | What we make of it |
|---|---|
| All 400 clients connected and opened their scans, in each of six replays, and no slice failed | The rush of opens is mended |
| No storage machine gated the viewers, even at 89% busy | [Sparing a weak node](sparing-a-weak-node.md) holds, though no node was as weak as in the first run |
| A client machine holds two viewers and not three. The probe's median was 162 MB/s, where 24 machines had given 577 to 608 | The tunnels slow down as peers multiply |
| The bare probe, flat out, carries only 30% more than the viewers need. Its median round is then 51 ms, and our median slice 47 | Most of the median is the network's: it was 20 ms on 24 machines |
| 23% of slices are still hedged, and take 27 ms longer | The median storage machine loses 4% of its time to its host and the worst 19%, so among 120 some node is often paused |
| One to four client machines of 200 fall seconds behind, mostly the same ones | Each is 0.5% of the slices, so two of them set the p99. An open loop never forgives a backlog; the browser viewer drops stale requests |

### Wrong guesses

- We sized the clients at 52 ms of CPU a slice with tunnels, and gave 68 machines three viewers. That wasted a replay, and adding 38 machines
  disturbed another.
- We expected sides to make a slice cheaper on the nodes. It cost 50 ms, against 37 to 39 in the first run. That run delivered fewer slices, with
  a third as many disk reads, on other hosts, so we cannot tell which of those it is. Slices with a quarter of the pixels cost 42 ms, so most of it
  is not cutting.
- We took the first run's stalls for lost packets. At most about 1 packet in 3,000 was resent on nine machines in ten. Stolen time fits better.
- We allowed 60 s for a re-ingest that had taken 31 s. Beside 400 viewers and other arrivals it took 71, and its commit missed the trace.
- A rehearsal on three machines was meant only to try the scripts. It found slices failing as `overloaded`, because a node counted extents that it had
  already cut against the client's limit.

## Next time

- Give each client machine two viewers, and have spares to replace those that the probe shows to be slow.
- Run the probe first. It takes 5 s.
- Send a datagram over each link every 15 s, if idle links are slow to wake.
- Run the re-ingest last, in a trace of 110 s: a later scenario does not know the new version's seed, and cannot check its slices.
