# Stand-ins, and crowds on whole cubes

[The design](the-next-data-path.md#one-rule) gave each cube an ordered list of places, and was to replace deals and loans. We built it in two forms. **Both lost, so deals and loans stay, and the product has no stand-ins.**
What it gained is a deal that suits [whole cubes](whole-cubes.md). [A fixed deal](a-fixed-deal.md) has since replaced that.

*Late* is dropped or over 200 ms. Simulated figures are single runs of `crowd_sim`, which asks by extents and not by cubes. The *quiet* site is [that of the crowds' journal](crowds-on-busy-hosts.md#what-the-simulator-lacked), with 240 nodes.
Several classes at once, and latecomers, were not run.

## Copies for slow holders

This is 8b66e1d1. When all of a cube's holders have a shared weight under 0.3, a client also asks the first sound node of a rendezvous order outside their cell. That node declines at once, and counts the ask.
When the asks have cost a sixteenth of the cube's voxels, it fetches the cube's blobs in the background. A client that has had an answer from it then asks it alone.

It differs from the design in two ways.

- **Copies are in memory**, up to an eighth of the cache's size. A tenth of the nodes slow makes about 35 viewed cubes lack a quick holder, which is under one a node. A lease of 10 s, which a holder renews by giving one extent, ends a removed version's copies.
- **It buys long before the rent equals the price.** Such a cube has about 11 viewers, who take 7 MB/s, and its copy is 52 MB. Seven seconds is most of a slow machine's spell.

Cells are the p50, p90 and p99 in ms, and the late share where it is over 0.1%. The simulated site has 60 nodes, 100 viewers and `--slow-machines 1.3`.

| Site | Without | With | Buying at a half |
|---|---|---|---|
| Links of 280 MB/s, seeds 1 and 2 | 20/33/66; 20/33/56 | 21/38/79; 21/35/58 | 21/33/64; 20/33/56 |
| That, and a rack dies | 22/60/∞, 2.9%; 21/41/91 | **70/233/∞, 14%; 45/171/∞, 7%** | 26/82/∞, 3.7%; 24/61/107 |
| Links of 600 MB/s, and slow nodes delay every message, seeds 1 to 3 | 27/45/79; 22/37/64; 21/34/57 | 23/39/67; 20/33/55; 20/31/52 | |
| That, and a rack dies | 31/67/120; 26/58/115; 23/48/101 | 27/56/105; 23/49/107; 21/40/91 | |
| 16 real local nodes, of which 4 are always paused for 70% of the time. The p50 and p99, by turns | 11/39; 12/39; 12/39 | 2.5/14; 2.6/11; 2.9/12 | |

The third site was made to favour copies, and they gain an eighth there. The local one favours them more, since its cubes are small, its slow nodes never change, and the copies outlast a run. No slice was wrong in it.
Where slowness shifts, the copies moved about seven times the bytes that they spared. A holder whose link is full only gets worse for them.

[Sixty real machines](runs/cubes-on-sixty-machines.md#stand-ins) showed a tenth more CPU, a third more reads and no gain. So the branch never got its tests. Copies may still suit a site whose slow machines stay slow for minutes.

**They cannot serve a crowd.** With deals off and 16 stand-ins a cube, 94% of a crowd of 300 were late on the quiet site, and 99.8% on a CT. Our reading is that the lag takes seconds to rise, and a cube's 52 MB then wait behind the crowd's own tiles, until the next jump makes them useless.

## A crowd divided among a cube's places

This is 4068238d. It keeps loans, but replaces teams. The holders take as much of the crowd as keeps them under 1.6 times the mean, the rest goes to hashed stand-ins, and each client's lot picks one place for each cube. So cubes stay whole.

| Late, on the quiet site | Teams, as they now are | Places |
|---|---|---|
| 300 viewers | 9% | 54% |
| 300 on a CT | 9% | 40% |
| 80 viewers | 10% | 13% |

The teams' figures precede the even lenders below. A bound of 1.15 left 48% and 28% late, in shorter runs. We found three causes.

1. **It needs the crowd's size, and measures it by asks.** Viewers that are late ask less, so the estimate fell up to tenfold just when it was needed, and the stand-ins were dropped.
2. **Cubes are too coarse.** The fullest node was dealt 1.5 to 1.9 times its room, where teams keep to 1.15 of the mean.
3. **It borrows no less.** We had expected a sixth of the loans. But a large cube needs four places, and each borrows all of its extents. The nodes that a slice asks, times the copies of an extent, must come to the cluster either way.

## Deals on whole cubes

Deals assumed stripes, so a whole cube's second holder lent six sevenths of it. That took a crowd of 300 from 7% late to 21%, and the CT's from none to 3%. Striped scans are routed as before.

| Change, each on the one before | Measured on | Late without | With |
|---|---|---|---|
| Holders lend equal parts, and each part goes to the seats in quarters, not whole | The quiet site; its CT | 13%; 16% with whole parts | 9%; 9% |
| A holder of several of the plane's cubes leaves lots to its partners | The first 0.75 s, seeds 1 to 3, with the first trial below on both sides | 46, 31, 43% | 38, 18, 43% |
| From 13 viewers, each client draws which holder it asks first | 40 viewers on links of 75 MB/s; on the quiet site, the p99 | 47%; 56 ms | 12%; 44 ms |

A holder sees half of a class that it shares, so it then declines from 0.7 of the usual popularity. With 0.5, chance spread a crowd of 80, which [real machines have shown to be harmful](crowds-on-busy-hosts.md#a-crowd-of-middle-size).
Trials that were not kept are in 6f431271 and 7b2796fa.

| Trial | Late in a crowd's first 0.75 to 1 s | Why not |
|---|---|---|
| A caching node needs no proof of a crowd that holders have seen | 41% to 40%; on the CT, 24% to 32% | No gain |
| Second holders lend more, since the first have the queue | 33% to 35% | No gain |
| Holders decline from a third of the popularity | 22% to 17% | It spreads a crowd of 80 |
| No hedge of a crowd's asks or loans for 150 ms | 33% to 27%; on the CT, 32% to 22% | A frozen node would cost those 150 ms, and an earlier trial of it lost. It deserves real machines |

These are all the changes together, on seeds that no tuning used. Runs last 3.75 s from the crowd's start, and have one jump.

| Late | Whole cubes, before | After |
|---|---|---|
| 300 viewers on 240 nodes | 17%, 35% | 5%, 7% |
| 80 on 240 | 16%, 42% | 10%, 44% |
| 75 on 60 | 28%, 29%, 32% | 7%, 8%, 0% |

On 32 real local nodes, `benchmarks/crowd.py --viewers 32 --scans 3 --step 0.2 --mbit 60` gave 55, 58 and 83% late in the crowd's first 5 s before, and 25, 40 and 73% after, by turns. No slice was wrong.
0.7.2 ran afterwards, and gave 91, 8 and 84%. Compilers kept the machine full, and the third run after had 7% late before its crowd came.

## What stands in the way

The aim of under 1% from a crowd's start is missed.

- **The start.** Holders cut about half a frame of a large crowd before it shows, and the loans then wait behind those tiles. Whole cubes are worse here than stripes, with 33% against 27% late in the first 0.75 s. Followers that know they are a crowd would avoid it.
- **A jump still borrows** about two planes. In the one run that we looked at by time, its slices took 115 ms and 1% were late.
- **A crowd of 80 on 240 nodes** is too large for its holders on a full site, and too small for four teams.
