# The odds of loss, from the real placement

## The problem

The guarantees' odds were [worked out by hand](cubes.md#the-odds-of-loss), for striped second copies and a repair of two minutes. Since then cubes have become whole, small scans narrow, and a dead disk's extents are handed to its cell.
Beside viewers a node copied 40 MB/s, and now copies 56. That is the case to plan for.

## The method

`build/benchmarks/odds_of_loss` places an archive with the real code, and samples up to 8,192 extents of each scan. It lists every set of disks and nodes that has all copies of some extent.
A set fails if its other members fail while its first is being repaired. It counts unreadable sectors from the bytes that are then read from last copies.

A repair's time comes from the real steps too. The program removes six disks, six nodes and six racks in turn, and finds each one's busiest taker. It multiplies that taker's time by 1.2, as [the simulation](scheduling-repair-by-takers.md#in-simulation-at-true-counts) found,
and adds the time to notice and 130 scans a second. We could instead have drawn failures at random, but a million simulated years would give only about 700 losses with two copies, and none with three.

| 45 TB on 240 nodes in 12 racks | Minutes: disk, node, rack | Deaths, a year | Sectors at 10⁻¹⁷, a year | Deaths, for each rack destroyed |
|---|---|---|---|---|
| Extents of 31 kB, takers at 40 MB/s | 1.4, 9.7, 20.5 | 0.073% | 0.031% | 0.18% |
| Takers at 578 MB/s, as without viewers | 0.4, 1.4, 2.4 | 0.011% | 0.031% | 0.021% |
| Noise, with extents of 66 kB | 2.7, 19.8, 42.3 | 0.15% | 0.066% | 0.37% |
| Three copies | 2.1, 15.1, 29.9 | 0.0000018% | 0.00000014% | 0.0000096% |
| Machines that joined in a random order, three draws | 1.5, 10.4, 30 to 35 | 0.073 to 0.075% | 0.031% | 0.20 to 0.24% |
| A million series of 5 MB, and nothing else | 0.4, 3.5, 26.0 | 0.026% | 0.0068% | 0.23% |

[The floor then rose to 56 MB/s](the-order-of-a-repair.md), and the guarantees have these rows.

| At 56 MB/s | Minutes: disk, node, rack | Deaths, a year | Deaths, for each rack destroyed |
|---|---|---|---|
| Extents of 31 kB | 1.1, 7.1, 14.9 | 0.054% | 0.13% |
| Noise | 2.0, 14.4, 30.5 | 0.11% | 0.27% |
| Three copies | 1.5, 11.0, 21.7 | 0.00000096% | 0.000005% |
| A random order, three draws | 1.2, 7.6, 22 to 26 | 0.055% | 0.15 to 0.17% |

[Sixty machines with each node's true share](runs/a-repair-to-its-end.md) took 14.5 to 14.8 minutes for a rack. The simulation of 240 with long slow spells took 18.1, which would raise that rack's odds to 0.16%.

## Checks, and what it leaves out

The first table's third row has the old calculation's bytes, and gives its 0.066% for sectors. A disk has 13.6 partners, where that assumed 14. The first row's rack takes 20.5 minutes, and the simulation's took 18.8.

The old figure for peak load was 0.3%. Half of the fall is from counting coded bytes. The rest is from disks, which the old calculation had one node refill in 26 minutes.

It errs high in taking every pair to be exposed until the repair's end, and a node's death to destroy its disks. It errs low in taking failures to be independent, and the layouts to be fresh.
A cluster that has grown has scans with different cells, and so more sets.
