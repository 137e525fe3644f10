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

## Does it order the trials as real machines did?

**No.** On 60 real machines, crude switches in the client gave p90s of 79 to 173 ms for 0.7.2, 77 and 152 with earlier hedges, 68 and 69
when slow nodes were also shunned, and 44 to 54 with a third holder too. The same switches ran here by turns, on three seeds: `small` with
three copies, 14 s a run, on four cores of a guest that compilers kept full. No slice was wrong. Cells give each seed's p90, and then its p99, in ms.
A star marks a run in which the host stole over 3% of the whole guest's time.

| | 30 nodes, 4 viewers | The same, with pauses seven times as long | 16 nodes, 16 viewers |
|---|---|---|---|
| 0.7.2 | 7.7, 7.7, 8.7; 17, 18, 18 | 18, 30\*, 28\*; 38, 59\*, 50\* | 9.9, 9.4, 127\*; 19, 19, 413\* |
| Early | 8.2, 8.4, 11; 16, 15, 17 | 15, 83\*, 17; 24, ∞\*, 28 | 13, 11, 8.3; 32, 19, 16 |
| Early and shun | 8.6, 8.7, 12; 14, 17, 20 | 16, 85\*, 16; 24, 248\*, 30 | 95\*, 10, 245\*; 200\*, 19, ∞\* |
| Both, and a third holder | 7.8, 9.5, 18\*; 16, 16, 90\* | 44\*, 28\*, 18; 97\*, 88\*, 31 | 94\*, 12, 11; 245\*, 22, 23 |

- With the real pauses, all four are alike. It agrees that earlier hedges gain nothing, but it shows no gain from shunning or from a third holder.
- With long pauses, earlier hedges seem to help, and shunning adds nothing. That is the opposite of the real order, though only one run of 0.7.2 there has no star.
- The stars explain more of the differences than the switches do.

Our reading is that a pause of 2 ms delays an idle node by 2 ms and no more. The nodes here used 4 to 12% of a core each. Real machines were a third
busy, so one that lost half its time came near to full, and built a queue of tens of ms. Thirty nodes that are a third busy need ten
cores and more, and that was not tried. Nor does the variant slow a node's network or the clients, as real hosts did.

So use the variant to see that a design stays exact, and what it costs, while nodes pause. Do not use it at a light load to rank designs against the tail.
