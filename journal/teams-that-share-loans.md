# Teams that share their loans

This continues [crowds-on-busy-hosts.md](crowds-on-busy-hosts.md).

## The problem

With 300 of 400 viewers on a huge scan, 0.6.0 had a simulated p99 of up to 305 ms after the first 5 s, where the aim is 100. Other viewers' p99 rose from 14 ms to 84.
We counted what each link carried in the quarter second of a jump. The median node lent for 12 to 15 ms, and the busiest for 160 to 180, because each of four teams borrowed the whole plane from its holders.

## The design

All teams make the same deal. The nodes that have one seat in the different teams are a *row*. A hash chooses which of them borrows each extent from its holder, and the others borrow it from that node.
Every node ranks an extent's borrowers alike, so none waits in a circle. Loans within a row have their own credit, for the same reason. If that node declines or is silent, the holders are asked.
A node of 0.6.0 ignores the row in an ask, and passes on loans with the code that it has. A copy can now be passed on late in its lease, so it can outlast its holder's loan by two leases.

## The result

`crowd_sim --coarseness 3 --calm-quarters 2 --seconds 8`, one run each. Seed 23 was used to find the cause, and tuning used seed 1. Cells are the crowd's p99 in its first 5 s, its p99 afterwards, and the others' p99, in ms. A share is that of late slices, where over 1% were dropped. No slice failed.

| Site, seed | 0.6.0 | Now | With `--link-classes` |
|---|---|---|---|
| Ideal, 23 | 167; 305; 84 | 95; 91; 39 | 106; 100; 14 |
| Ideal, 43 | 171; 159; 74 | 93; 88; 38 | 97; 91; 14 |
| Ideal CT, 44 | 121; 21; 38 | 82; 27; 33 | 134; 28; 29 |
| Quiet, 42 | 8.8%; 159; 172 | 218; 114; 108 | Not run |
| Busy, 41 | 9.8%; 13%; 231 | 7.5%; 249; 181 | Not run |

Coarse extents flatter both designs. At coarseness 1, a trial's quarter second after a jump had a p99 of 122 ms against 0.6.0's 155, and its first quarter second had 209.

`benchmarks/crowd.py --nodes 80 --step 0.2 --seed 71` ran two teams of real TLS nodes with links of 100 Mbit/s, once each, on ten cores of a machine whose load was 60 to 110. No slice was wrong or failed. **It shows no clear gain.**

| Late or dropped | First 5 s | Afterwards | The others |
|---|---|---|---|
| 0.6.0 | 32% | 1.5% | 9.1% |
| Now | 26% | 1.8% | 8.7% |
| With `--classes` | 27% | 4.1% | 7.2% |

## What each change gains

These are short runs of seed 1. Cells are the crowd's p99 in the quarter second of its start and of two jumps. The switches are in 68f90a8c.

| Variant | Start | Jumps |
|---|---|---|
| 0.6.0 | 214 | 192, 213 |
| One deal for all teams, alone | 203 | 251, 344 |
| **That, with loans shared in rows** | 155 | 103, 108 |
| Also borrowing on less evidence, the longer a client has been in the crowd | 155 | 93, 103 |
| That, and **counting a rush over 10 ms** and not 20 | 136 | 94, 103 |
| The row above, with busy lenders cutting less, as in 0.6.0 | 136 | 115, 105 |

Sparing lenders no longer pays, so it is gone. Less evidence was not kept: a crowd that scattered borrowed twice what `BorrowingEndsWithTheCrowd` allows.
A viewer whose plane only crosses the crowd's is declined too, and was then dealt for five slices. **It now gets one.** That took the extents declined in the second quarter second from 40,055 to none.

| Not kept | Result |
|---|---|
| One first borrower for all that a holder lends | 40% fewer handshakes, but jumps of 166 ms against 123 |
| Holders' rows keep none of their own | Jumps of 148 and 113 against 93 and 102 |
| A version is hot only once a quarter of a slice is declined | Part of the crowd stays on the holders, and the others' median rises to 39 ms |
| Replies wait 3 ms for their loans; a full window for loans from the start; a load bound of 1.03 | Within 15 ms |
| Each lot to its own lender's row (0c9a9a99) | A start of 226 against 209, at coarseness 1. We had wrongly blamed handshakes: nearly free ones gave 237 |
| Spreading from about 100 viewers | A crowd of 80 on noisy hosts had 17% late, against 4% |

## The other viewers

At a jump the median node must lend for about 20 ms, on a link that is 46% full, and then sends the tiles that waited. In one queue, others wait behind both. So **their p99 still rises from 14 ms to 39**, and no deal can prevent that.
Nodes now mark loans and dealt tiles with the DSCP CS1. A link that weighs that class 1 against 9 keeps the others at 14 ms on a huge scan. The host or switch must be configured for it.
On the CT it gains little, probably because the crowd's first asks reach the few holders before anything marks them.
We passed over `SO_PRIORITY`, which needs no configuration under `pfifo_fast`, since strict priority could starve a connection until its node seems dead.

## Cutting queued planes together

It is still not built. It saves only threads' time, and a crowd's slices take 31 ms each of 960 threads, which is a fifth of their time. The waits above are for links.
