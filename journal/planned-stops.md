# Planned stops and rolling upgrades

## The problem

A node took SIGTERM much as it took SIGKILL. Asks in flight were lost, and if it was the controller there was none for about 6 s. Once back, it read every index to count
its copies, which takes 14 s of CPU with a share of 45 TB, so restarting 240 nodes took an hour. A long stop needed a setting that held up repair for
every node, and that had to be put back by hand.

## Leaving

| Duty | What the node does | Also considered |
|---|---|---|
| Viewers | It answers the next ask with a `leaving` notice too, and serves on until no ask has come for 150 ms, or for 1 s | Declining asks as late needs no new frame, but costs each a round trip |
| etcd's lead | It hands it to a voter in another rack that is not stopping, and then tells other nodes to use other members | etcd does so itself on SIGTERM, but may pick a member of the same rack |
| The controller's term | It names a successor, which then does not wait for the pulse to stand still | Writing the successor into the catalog blocks when the whole cluster stops |

## Coming back

An audit that found a share complete is saved with a digest of the version's segment files: their inodes and change times. After a restart an audit costs one `stat` for each segment.
A file that was touched, a disk in doubt or a new layout brings the full audit back, as do device numbers that change at a boot. Names alone would miss a file that was cut while the node was off.
Auditing on all cores was the other option, and would have made the burst of reads sharper.

## Maintenance

Windows are in the settings, so they outlast the catalog and the controller, and they end by the nodes' agreed clock. They only keep a node from being declared lost.
Its voter is still replaced, since that is cheap and restores the margin.

## The gate for formats

One number counts stored formats, as [one counts the protocol](protocol-3.md). Raising it when all nodes report the new program is not enough, since one may be going back at that moment. So the
controller first makes the level *required*, which an older program refuses to run under. It lets it be *written* only once every node has stored that.
A command to finish an upgrade would leave more time to go back, but a forgotten one would leave features off for ever.

The test's second program is the same objects with four sources changed at configuration time (`tests/next_release`), so the product has no switch for it.

## Measured

`benchmarks/outages.py` with 9 nodes in 3 racks, TLS, 12 viewers and an ingest every 4 s. All processes shared two cores, about 58% busy, of a machine at a load of 40 to 65.
Each row is one run, and there is no run of the earlier code. No request failed. A slice is late if it took over 200 ms or was superseded.

| Fault | Calm p99, ms | p99 meanwhile | Late slices |
|---|---|---|---|
| Each node restarts in turn | 21 | 39 | 1 of 6,620 |
| Each rack | 17 | Late | 72 of 3,633 |
| Node 0's rack is killed; it starts again | 12 | 25; 67 | None |
| It is cut off; the cut heals | 23 | 22; late | None; 89 of 926 |

So going costs little, and the aim of 1.5 times the calm p99 is missed on the return. In the run by racks, every late slice came within about a second of a start. We guess that this is the CPU
of starting nodes and etcd on the viewers' own cores, which separate machines would show. The healed cut starts no process, and has not been traced. With 24 viewers, near the cores'
limit, 30% of the slices were late. What each step of leaving gains by itself was not measured, nor was a return with a share of 45 TB.
