# What an arriving scan costs 240 nodes

## The problem

On 24 nodes, [pacing](giving-way-to-viewers.md) had hidden arriving scans from the tail. On 240 local nodes with TLS they were the whole tail again.
In `tenth --seed 903 --nodes 240 --cache-mb 128 --viewers 24`, a quarter second between ingests had a longest wait of about 20 ms. Each ingest had two
humps: 44 to 55 ms half a second in, and 100 to 120 ms at its end.

A profile cut into tenths of a second, by process, explained the first. **One node's network thread spent half a second in handshakes**, 75 to 88% of
its time. Every node asks whether an ingest is still pending before it writes. To spare etcd, they asked a node that was chosen by the scan's name. So each new name
made all 240 nodes dial one that they had no connection to. A slice waits for 120 nodes, so half of all slices had to wait for that one or hedge round it.
That does not come from crowding one machine: a real node makes the same 240 handshakes, though on four threads.

## Options

| Option | Verdict |
|---|---|
| Always ask the same node | It keeps a second mechanism for what the relay does |
| Make handshakes on threads of their own | Not built. It moves the cost, and a connection would have to change threads |
| Ask the catalog, through the [relay](a-rush-of-opens.md) | Chosen (a1e4c78). A node is connected to a member's node already, and that node sends all waiting reads to etcd at once |

The relay came later than these "rumours", and we had not seen that it made them needless. Removing them also ends the 2 s for which an abandoned ingest could still pass for pending.

## Result

In a later profile no node's threads took over a third of a core. The longest waits of the first hump were 46, 55 and 46 ms before, and 33, 44 and 27 after, in one run each.

**The run's p99 did not improve: it was 58 before and 93 after**, on a host that was slower by then (52 and 56 ms of CPU a slice). The second hump sets it.
There all 240 nodes write and seal their 1 MB at once, on 32 cores, and the profile is page faults and scheduling, spread evenly over the processes. We take that for the crowding of one machine,
and left it for the time. The change has not been run on 240 machines.

Then we alternated 9ce6e75 and 47641ef, which has this change among others, on a fresh Zen 3 guest (`tenth --nodes 240 --cache-mb 128 --viewers 5 --seed 605 --seconds 22 --variant kill`, with TLS).

| | Before | After |
|---|---|---|
| p99 before the kill, of 362 slices | 125, 63, 64 | 121, 108, 87 |
| p99 of the 5 s after it | 1,078, 895, 792 | 966, 894, 728 |
| CPU a slice | 191, 178, 167 | 178, 171, 168 |
| The catalog's part of that, median | 1.8 | 3.7 |

**So no gain in the wait is shown, and etcd does twice the work.** We keep it because it removes a mechanism, and a hot spot that the profile did show. Only separate machines can settle it.

## A wrong guess

On a Zen 3 guest, one kill gave 240 local nodes a p99 near 900 ms, and we expected a storm in the control plane. On the Zen 5, with no scans arriving, the p99 is 17 ms before a kill and 19 after.
With a scan in flight it is 49 and 119, for half a second in which every node works out the new layout and fills its share. No single node stood out there either.
We suspected the table of the new layout, which each of the 240 nodes computes on the same 32 cores.

## The second look

We profiled `tenth --nodes 240 --cache-mb 128 --viewers 12 --seed 1101 --seconds 20 --variant kill` with TLS on the Zen 5, and took the quiet seconds from each part of an ingest.
A scan of 400 MB cost about 15 s of CPU.

| When | What the profile showed | Change |
|---|---|---|
| Before any data | One node's calling thread was busy for 0.75 s. It asked all 240 whether they had room, and each was a handshake | The controller asks, over the connections that it has (7a37e13) |
| While it streams | About 7,000 calls of 50 KB, since the memory for batches was shared among seven for each node | Two credits and not six where memory is short (67f251b) |
| At the seal | 240 nodes wrote half of their shares and started up to 16 threads each, at once. Each thread cleared 26 KB for a cutter that it never used | 16 nodes at a time (67f251b). The cutter is on the heap (fcf52d9) |
| After a kill | 3.1 s of CPU in the table of the new layout | Only the dead node's rows are worked out again: 1 ms and not 14 (7bc921e) |

The first and last were linked. On a host at half speed, three of a run's five ingests made all nodes compute a whole table, though one that only lacked a dead node could by then be derived. We infer that the handshakes outlasted the 1.5 s that the asking node
waits, so that each layout lacked some healthy nodes. With the controller asking, on a host as slow, that work fell from 13 s of CPU in a run to 0.1.

Then 1a434d0 and 7a37e13 took turns on a fresh Zen 3 guest (`--viewers 5 --seed 1105`, otherwise the same). The last column is 7a37e13 with all nodes sealing at once. No slice was wrong or failed.

| | 1a434d0 | 7a37e13 | Sealing at once |
|---|---|---|---|
| p99 | 876, 887, 752 | **55, 47, 41** | 61, 65, 62 |
| p99 before the kill | 102, 154, 64 | 67, 44, 41 | 58, 73, 62 |
| p99 of the 5 s after it | 976, 978, 831 | **54, 56, 42** | 61, 78, 62 |
| Longest | 1,047, 1,039, 885 | 103, 68, 57 | 128, 186, 125 |
| CPU a slice | 190, 202, 178 | 154, 145, 137 | 145, 143, 149 |
| The median ingest, s | 2.4, 2.4, 2.0 | 1.5, 1.2, 1.2 | 1.2, 1.1, 1.3 |
| Loading the 22.6 GB, s | 36, 22, 20 | 16, 15, 14 | 15, 16, 14 |

Only the sealing was timed alone. It matters where nodes share a machine. Where they do not, it should only lengthen an ingest, by about 15 seals' time.

| Not built | Why |
|---|---|
| Trust the controller's last word of who is up, checked by a sample | Built, and dropped: a simulated story that kills nodes and ingests at once got a layout with dead nodes in it |
| Compute rows as they are needed | A large scan needs them all |
| Put a small share on fewer disks | An extent's two copies must stay on disks of the same number, through repair and across releases |
| Nice the bulk threads | They share locks with those that cut |

**None of this explains the 240 machines.** There, 14 ms on one of four cores is small, and the p99 was 743 *before* the re-ingest that had 687. Both came from four client machines that had fallen behind.
