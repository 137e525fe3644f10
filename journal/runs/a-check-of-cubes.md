# A check of cubes, and of the tests that changed with them

The checker was a model that had written none of the code. It read the changes to existing tests from 302beffd to 21a4403a, read the new slice path, and ran clusters through faults.

## Faults in the slice path

All three were in the node, and are fixed. Each has a test in `tests/node/cube_asks_test.cpp` that fails without its fix.

| Fault | How it showed | Fix |
|---|---|---|
| A stalled client kept a whole piece. Turns and frames shrink once 32 MB are unsent, but pieces did not | 400 clients stalled on magnified float32 cubes took a node to 318 MB. By tiles it is 147 to 210, and `tests/promises` allows 272 | A cube then goes as pieces of about 48,000 pixels. The peak was 210 and 212 MB. What the smaller pieces cost other viewers was not measured |
| An ask never ended if the plane missed its remaining cubes and the turn was already spent | By reading. Our client names no such cube | A cube counts as work to do until it has been looked up |
| Such cubes did not count towards the bound on a client's queue | A stalled client could queue 512 asks of 1,024, at over 1 kB a cube by calculation | The same, and a cube gives back the room that its list does not need |

No wrong pixel, leaked pin or crash was found. New tests give a node malformed names, parameters that are cut short or have any one bit flipped, and reads that end in any order and in any way.
Others give a client pieces that are cut short, misnamed, repeated or miscounted.

Two alarms were the test's own. Its cache ignored the voxel type, which the real one has in its key. Its noise also differed where two extents overlap, and a piece may take either's value.

## Changed tests

| Change | Finding |
|---|---|
| The expected failure for needless hedges became `Hedging.ASliceThatAPersonGetsQuicklyAnywayCostsNoSecondReads` | **Weaker.** It now marks its job as watched. The original job still moves 23 extents, so programs' slices are hedged as before. The expected failure and its row are back |
| `HotScan.OnOnePlaneOfAHalfBusyCluster…` keeps to stripes | **Whole cubes, the default, fail it.** That is already a known issue |
| `HotScan.ASmallCrowdOnSlowLinks…` keeps to stripes | Whole cubes meet its limit on waits. They deal 9,506 extents early, where it asks for over 9,540. They now have a test of their own |
| `HotScan.HoldersServeItWhenLoansAreLostOrDamaged` has one kind of layout for each fault | All four pairs pass, and are now run |
| `NeedlessRoom.IsNotMadeForARepairOrADrain…` passes over placements that fill the tight node | Narrower, though it tries six placements for one. The guarantees allow what it passes over. The known issue names only drains, but repairs are passed over too |
| The long drain has 600 scans for 500 | As strict. Its limits are unchanged, and it needs the drain to be still running |
| Three refusals of labels and encodings | As strict. What was refused is now stored and compared, and a neighbouring case is still refused |
| The tests of pieces use `Canvas::merge` | As strict. `finish` counts the pixels of owed cells, which replaces the checks on `owed`. The fuzzer no longer checks that a refused piece leaves `owed` alone, but a unit test does |
| Placement | The digest for stripes is unchanged, and whole cubes run the same tests. Three stories keep to stripes or to an earlier layout, which they are about |
| The ceilings of `test_counts.py` | Two fell, one is new, and none rose |
| A link in `test_rights.py` lasts an hour for a minute | As strict. That test is not about its expiry |
| A test of drafts restarts the nodes after 6 MB are received, and not stored | Slightly weaker, since less may be on disk by then. Nodes now hold blobs back to sort them |
| `Joining` allows a bulk read 4 MiB | That is the feature. Reads beside slices keep 1 MiB, and the floors on an export's rate rose |
| `docs/guarantees.md` | No promise is weaker. The odds of loss were not calculated again for whole cubes or narrow scans |

## Under faults

**`tests/promises` had never met a cube under faults.** Its changing scans are so small that a cube is one extent. `--cubes` makes them about 190 × 200 × 130, whose cubes have a side of two extents, and adds two viewers of large planes.
`--earlier` has release 0.7.2 store two of the five, which are then striped.

The runs began with six nodes and caches of 16 MB, on four shared cores of a machine whose load was 80 to 320. Their faults included kills, freezes, cuts, wipes, flipped bits, a replaced disk, a drain, growth and catalogs that were lost or rolled back.

| Run | Faults | Slices, all exact | Pieces | Slowest `unavailable` for extents | Opens that failed late |
|---|---|---|---|---|---|
| `--cubes --earlier … --tls --seed 1`, before the fixes | 24 | 42,938 | 131,358 | 1.81 s, of 67 | 7 |
| The same with `--seed 2` and narrow scans (`MICROTOME_SPREAD_MB=8`), after them | 22 | 41,525 | 121,694 | 1.99 s, of 160 | 5 |
| The usual small scans, narrow, with `--seed 3` and no TLS | 19 | 22,268 | Not counted | Under 2 s | 0 |

No acknowledged scan was lost, no version went back, and the cluster healed after every fault. The first run also failed the check of the audit log, because the new workload named the wrong token for six ingests. That is corrected.
`bench`'s chaos also kept every promise that it tested, with TLS, 25 faults, disk faults and 24 scans of up to 422³. Its 9,477 slices were exact, and its pieces were not counted.
The fifth promise, on the others' p99, cannot be judged on so busy a machine, and was not.

**The first two runs failed `unavailable_comes_within_2_s`.** All twelve were opens, which took 2.0 to 3.2 s, and all came in one kind of fault: an old catalog with three nodes away.
In the second run it was not a stall of the machine. Slices took about 10 ms meanwhile, and the five opens ended together, a few seconds after the missing nodes were started.
That fits the rule that [a catalog whose members are voting is busy](../../docs/protocol.md#busy-or-far-is-not-dead), but it was not traced, and there is no comparison with 0.7.2.
Five more of that fault alone, on small scans at a load of about 85, gave no late open. So load may lengthen the vote.
