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

With 24 viewers, near the cores' limit, 30% of the slices were late.

### The late slices came from sharing cores

We sampled each process's CPU time every 100 ms through a healed cut. Before it, all together took about 1.1 cores. For the half second after it they filled both: nodes and viewers
each took about twice as much as before, and etcd more too. In another run, 28 of the 35 slow slices began in that half second, and the rest as an ingest started. The work is probably
every connection to the rack being made again, but it was not profiled.

The benchmark now gives the viewers, the ingests and each rack two cores of their own, and moves etcd's lead into the controller's rack before it takes that rack away.
The product did not change for this. Each row is one run, at a machine load near 40, with other work free to use the same cores. No request failed and no slice was wrong or late.

| Fault | Calm p99, ms | p99 meanwhile | Worst |
|---|---|---|---|
| Each node restarts in turn | 1.9 | 12.3 | 56 |
| Each rack | 5.8 | 5.1 | 12 |
| The leading rack is killed; it starts again | 5.5 | 9.8; 23.6 | 54 |
| It is cut off; the cut heals | 4.8 | 13.0; 4.1 | 21 |
| The same, with another seed | 4.9 | 12.7; 12.9 | 70 |

The first row misses 1.5 times the calm p99, and the cause is not known: the calm p99 itself varies threefold between runs. Twelve viewers are far below half of these
cores' capacity, so the aims are still to be shown at that load, on separate machines. What each step of leaving gains by itself was not measured.

### A return with a share of 45 TB

`benchmarks/outages.py … share --nodes 3` plants 6,000 blank scans, so that each node has about as many extents as one of 240 would. It times from the node's start until `can-stop` agrees.
The three nodes shared two cores of a machine at a load over 100. Files were in RAM, so a reboot's cold inodes on spinning disks are not in these figures.

| Return | Three runs in order, s |
|---|---|
| After SIGTERM | 8.1, 5.3, 3.5 |
| After SIGKILL, with audits saved earlier | 9.7, 7.0, 3.9 |
| With the saved audits deleted | 41.5, 14.1, 9.4 |

So the saved audits by themselves gain a factor of 2.7 to 5, but the worst return with saved audits that was reported that day took 10.0 s, in a run that this table omits. The aim of 10 s has no margin.
