# What a slow machine is

**The question, written before the run.** The simulator pauses every machine evenly, with a median pause of 10 ms, and has been wrong about slow hosts before.
How long are the real pauses, do they stop one core or the whole machine, and does a machine that has been relieved of its load still see them?
One machine cannot show this. Sixty machines of 4 cores are the fewest that are likely to have several slow ones.

## The run

On each machine, four threads were pinned to a core each. By turns of 10 s they worked for 0.3 ms in every 0.8, or only woke every 10 ms. They noted each gap of over 1 ms.
The hosts were fairly quiet, so only 36 of the 1,800 working machine-seconds lost over 30%.

| Stolen in that second, while working | Seconds | Pauses a second, on a core | Median, ms | p99 | Longest | Half of the lost time is in pauses under | 99% is |
|---|---|---|---|---|---|---|---|
| Under 2% | 1,300 | 1.5 | 1.5 | 4.7 | 10 | 1.9 | 5.7 |
| 5 to 10% | 113 | 15 | 1.5 | 4.1 | 17 | 1.8 | 6.0 |
| 10 to 20% | 67 | 34 | 1.6 | 5.8 | 44 | 2.0 | 14 |
| 20 to 30% | 41 | 74 | 1.8 | 6.2 | 83 | 2.2 | 23 |
| Over 30% | 36 | 136 | 2.1 | 11 | 57 | 2.5 | 27 |

- **A slow machine has many short pauses, and not a few long ones.** The simulator's median of 10 ms was five times too long.
- A pause of over 8 ms stops two or three of the four cores.
- **An idle machine hardly sees them.** Only 3 of 1,800 idle seconds lost over 10%, against 144 working ones. So a node that judged itself by its own pauses would
  call itself well as soon as it was relieved. That is why [clients judge it](keeping-away-from-slow-nodes.md).

Under the real load, a machine that loses 55 to 64% is short of CPU for *messages*. With a quarter of the usual bytes, but half of the usual packets, it was still as slow, and half as busy as the others.

## The simulator's site

`crowd_sim --slow-machines 1` gives each machine a share of stolen time whose logarithm wanders, with a median of 5%, a deviation of 1.35 and a correlation of 0.95 from one second to the next.
Those fit 75 s of 220 storage machines at the peak load, where the median was 4%, the p90 28% and the p95 43%. Pauses follow Pareto's law from 1.55 ms, with the exponent 2.7. We first took 2.2, which fits the
slowest machines but gives the others too many long pauses.

The real trials on 60 machines had busier hosts, which `--slow-machines 2` stands for. Cells are the p50, p90 and p99 in ms, and a share of late slices where it is over 0.5%.
The site is `--nodes 60 --viewers 100 --coarseness 3 --message-us 60 --viewer-link 330e6 --caller-us 45 --disk 50e6`, with the switches of 9e600fee.

| | Real: p90 of each run | Simulated, `--link 280e6`, seeds 1 and 2 | `--link 245e6` and the exponent 2.2, seeds 1 to 3: p90 |
|---|---|---|---|
| 0.7.2 | 173, 79, 134 | 41/66/93; 43/79/97 | 115, 107, 83 |
| Early hedges | 152, 77 | 31/105/176, 0.8%; 29/65/103 | 259, 152, 168 |
| Those, and each client shuns slow nodes | 68, 69 | 27/55/93; 26/46/83 | 201, 155, 59 |
| Those, and a third holder | 44, 54, 53 | Not run | Not run |

With links of 280 MB/s it gives the order of the three trials that we ran. **We chose that speed to make it so**, and with 245 it calls the third trial worse than the first. So it is good for finding collapses, and not for tuning.
It also [flattered the shared lag by itself](keeping-away-from-slow-nodes.md#wrong-guesses). Its slow machines become quick once their links are relieved, and real ones do not.
