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
and left it. The change has not been run on 240 machines.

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
We suspect the table of the new layout, which each of the 240 nodes computes on the same 32 cores, but have not profiled the Zen 3.
