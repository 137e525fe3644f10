# Slow machines, on one machine

**The problem.** At full size the tail is set by machines whose hosts take their time. On one machine no node was ever slow in that
way, so each idea against it had to be tried on a cluster.

## The fit

The data are the stolen time of 220 storage machines in each of 75 seconds at the peak load. A machine is *slow* in a second in
which it loses over 30%.

| | Real machines | `--variant slow-machines` |
|---|---|---|
| Slow in any second | 8.9%, from 4 to 13 | A tenth, rounded, and at least one node |
| What a slow one loses: p10, median, p90 | 33, 44, 60% | 31, 44, 64% |
| Still slow after 1, 3, 10 and 30 s | 82, 72, 51, 32% | 82, 71, 52, 32% |
| What the others lose | A median of 3%, and a p90 of 16% | Nothing |

No single exponential gives that persistence: one that fits 1 s leaves a fifth slow after 10 s, and not half. So spells have means of
0.6, 9 or 55 s, which take 18, 42 and 40% of the slow time. A first fit by eye, with 1.3, 10 and 60 s, was 6 points short at 3 s.

A slow node gets SIGSTOP again and again. The first version guessed 3 to 40 ms at a time, which was far too long. A probe on 60 machines
then found about 140 pauses a second on each core of a slow one, with a median of 2.1 ms, a p99 of 11 and a longest of 83. So the lengths
follow Pareto's law from 1.4 ms, with the exponent 2.2, up to 100 ms. A lower priority or a CPU quota was not tried: the first does nothing on an idle core, and the second needs
privileges and spares a node that is mostly idle, as ours are.

One difference remains. A stopped process's kernel still takes asks and sends what was written. So the wait shows as the node's
queue, where on real machines it showed as the network.
