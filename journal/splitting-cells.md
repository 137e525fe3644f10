# Splitting cells without moving copies

## The problem

A version's cells were fixed when it was dealt. Nodes that joined later made them larger, which raises the number of disks that share data. So once the nodes had doubled, the cubes were dealt again.
One new node could then move nearly a whole archive, and it did so again at each doubling.

## Options

| Option | Why not, or why |
|---|---|
| Never deal again | A scan from the first 12 nodes would keep one cell for ever, and its pairs would spread over the whole cluster. The odds of two deaths follow the number of pairs |
| Split a cell in one step, and move each second copy that is in the wrong half | That still moves a quarter of all copies at once |
| **Split the cells, and move nothing** | Chosen. Growth moves copies anyway, so those moves are steered |

From the step at which the members fill more cells, a node joins one of the finer cells. It takes a copy only if its partner is then in that cell too. With `k` finer cells, that is one in `k` of the copies that it would draw,
and its cell is `k` times smaller, so it still gets its share. A lost copy goes to the cell of the copy that stays. Pairs that straddle cells remain, but no step adds any, and later joins wear them away.

Only layouts with whole cubes do this. Clients of 0.7 read the others, so their rule cannot change. The price of the choice is that a grown scan stays spread over all cells, where a new deal would keep a small one to a few.

## Results

These are calculated from the placement of 100 scans, as 12 nodes grow to 120 one by one. Racks take the ids in turn. So few scans make even a fresh layout uneven.

| Racks, copies | Fullest node over the mean: grown; fresh | Partners of a node: grown; fresh | Of the last 24 nodes |
|---|---|---|---|
| None, 2 | 1.24; 1.28 | 27; 14 | 14 |
| 2, 2 | 1.42; 1.44 | 15; 7.5 | 7.3 |
| 3, 3 | 1.31; 1.69 | 23; 9.9 | 10.5 |
| 12, 2 | 1.25; 1.34 | 26; 13 | 13 |
| 2, 3 | **2.10**; 1.35 | 27; 7.5 | 11.6 |

So after tenfold growth a node has twice the partners of a fresh layout, which doubles the odds of two deaths. `microtome rebalance` deals the cubes again.
Three copies in two racks come out uneven. We did not find out why, and it is a known issue.
