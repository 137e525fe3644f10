# Crowds, a surge and a 3-D view on sixty machines

**The question, written before the run.** A fixed deal took a declared crowd's late slices to none in simulation, but the simulator has flattered designs before. Does it hold on separate machines, and should a crowd's hedges wait?
The same machines show whether moving work only off a node that stands out helps at twice the load, and what a 3-D view of 60 GB takes. Sixty are the fewest that have four cells.

**The answer: the deal takes a quarter off a crowd's p90, and holding hedges gains nothing.** A crowd of 75 was under 1% late with either design, so this size cannot show more. No slice was wrong.

## Method

`benchmarks/machines` ran on 60 storage machines with AVX-512 and 50 client machines, with 600 GB and TLS. *Before* is b09258e3, and the deal was a trial build on it. The visit took 158 core-hours.
Figures leave out starved client machines: 7 to 9 of 50 in a turn, and 17 at twice the load. So most runs are void as absolute figures.

## A crowd of 75

The 15 s from its start, for all 100 viewers. Cells list the two turns. The hosts were busier in the second.

| | p90, ms | p99 | Late, % | In its first second | In the worst |
|---|---|---|---|---|---|
| Before | 53, 51 | 134, 176 | 0.05, 0.74 | 0.1, 0 | 0.5, 4.5 |
| The deal | 41, 38 | 112, 155 | 0.08, 0.60 | 1.1, 0 | 1.1, 8.5 |
| The deal, and the crowd declares itself | 38, 56 | 102, 153 | 0.03, 0.68 | 0, 8.2 | 0.2, 8.2 |
| That, and hedges wait 100 ms | 42, 59 | 132, 185 | 0.12, 0.90 | 0, 11 | 1.1, 11 |

## A cold start

The late share of the first second was 1.2 and 14% with the earlier rule, and 3.2 and 0% with a trial that moves asks off slow disks. Without that trial's gate it was 0 and 0.5%. The second second had at most 2.1%.
Two runs each, of a figure that one slow host decides, do not rank them.

## Twice the load

Two hundred viewers, which is 800 on 240 machines, left the nodes 54% busy. So this was no overload, and the rule for moving work made no difference.

| From 15 s | p50, ms | p99 | Late, % | With starved clients | Reads a slice | Late in each of the first 4 s, from cold |
|---|---|---|---|---|---|---|
| 3a3b994d | 36 | 106 | 0.11 | 7.6 | 54 | 34, 60, 44, 9 |
| With the rule | 38 | 116 | 0.05 | 7.7 | 56 | 49, 55, 46, 18 |

## A 3-D view of 60 GB

`bench render` turned a phantom of 3107³ at 1024², with whole steps at level 2, from a client machine of three cores. The cluster was otherwise idle. It is one run of two laps of 20 frames, **on 60 nodes where the targets name 24**. A frame was 6 to 8 MB.

| In ms | Target | First frame | p50 | p99 |
|---|---|---|---|---|
| Bone | 70 | 376 | 66 | 122 |
| Skin | 70 | 63 | 48 | 74 |
| Translucent | 250 | 65 | 77 | 117 |
| Maximum | 100 | 1,279 | 51 | 90 |
