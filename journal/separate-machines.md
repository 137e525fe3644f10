# What separate machines showed

Loopback has no shared link, no loss and no power switch. We ran `tenth` on 23 storage and 10 client virtual
machines to see what it had hidden. This is the first visit, with release 0.1.0's code, whose
`performance-separate-machines.md` (c6fdf5a) has the figures. The page now has the sixth visit's.

## The scarce thing is the client machine's link

The first run had a p99 of 251 ms with a median of 23 ms, and disks a quarter busy. Every client machine was also
ingesting. A probe with no Microtome in it got about 600 MB/s into one such machine with 19 KB replies, and under half
of that with 5 KB replies, because the tunnel spends the machine's own cores.

| Arrangement | p99 in ms |
|---|---|
| Ten machines, each with four viewers and a share of the ingests | 251 |
| Nine with four or five viewers, and one for ingests (`--scanners 1`) | 125, 59, 66 |
| The same, with 5 ms of delay and 0.1% loss | 97 |

We keep the second arrangement, since a scanner is not a viewing station. It does not make viewing beside an ingest
any faster, so the first figure stays in the docs. We did not find why the same trace gave 125 and then 59 and 66.

## A freeze that looked ten times worse than it was

In the run with five faults in a row, the freeze scored 1,973 ms at p99. That read as a failure to tell a frozen node
from a slow one. Splitting the waits by client machine showed otherwise: five machines were at 75 to 91 ms, and three
were at seconds, and had been since 2 s before the freeze. Those three each had a viewer just released from a stall
or a throttle. The loop is open, so it fetched its whole backlog, and its neighbours shared the link.

A second trace with only the freeze and the kill gave 123 ms. Both runs are reported. Two things follow:

- "Each fault is undone before the next" is not true of a backlog. Put `stalled-viewers` last, or leave a longer gap.
- Isolation holds at the nodes (57 ms during the stall, against 59 before). Nothing shares one client machine's link
  fairly among its viewers.

We also made that second trace too short: its kill has 1 s of slices after it, not 5.

## `unavailable` is late under load

We expected this check to be a formality, since `chaos` had seen thousands of `unavailable` slices and none over
1.7 s. A lone `slice` command agreed, at 1.6 s at most. Forty viewers of peak slices did not. With two nodes cut off
for 5 s nearly every slice waited for the heal, so we repeated it for 14 s: the slices asked for at the cut failed
after 6 to 8.5 s, and 71% of all failures took over 2 s.

`chaos` uses slices of 200 × 160, so it never has a viewer with dozens of 4 MB slices queued. The clients' CPU for a
request rose from 12 to about 22 ms in the outage. Our guess is that doomed slices still compete for credit and for
the link before they give up. These runs include no fix; `telling-slow-from-dead.md` has the one that followed.

`bench merge` is not told about a partition made from outside, so it objects to every such failure as "at most one
node was impaired". The times above come from `history.jsonl`.

## Power cuts, and a false alarm

We used random bytes and `cmp` against the source, so that neither the phantom nor the product's own checksum is
trusted. The first cut of all nodes reported 25 scans that differed. Our wrapper script returned 0 whatever the
command did, so failed ingests counted as acknowledged, and failed exports as wrong bytes. None of those 25 names was
in the catalog, and the 25 that were had the right bytes. With no true exit codes that attempt proves nothing either
way, so we fixed the wrapper and cut the power again: 29 acknowledged, 29 identical. The cut of one node does not
depend on exit codes, since all 61 of its scans compared equal.

We expected ingests in flight to fail when every node lost power. Three of them waited 8 s and finished whole.

## The second visit

With the bricks and the paced ingest (f4ab2de), the p99 went from 59 to 125 ms down to 47 to 52. Disk reads fell from 118 a slice
to 12, because what `tenth` views now fits the caches, and that may be most of the gain.

The fix for late failures held: with two nodes cut off for 14 s, the slowest of 7,909 took 1.2 s, where it had been 8.5.

Two of 21,876 failures were still late, at 2.3 and 2.8 s. Both were asked for as two killed nodes started again, and named those two as
silent. Our reading is that 40 viewers' backlogs met two cold nodes, which answered and then fell silent, and that neither that interval nor a crowded link
counts against a slice's second. We have not reproduced it, and so have not changed it.

## The third visit

At 47641ef the plain p99 is 42 to 43 ms. A kill and a power cut, which had scored 280 and 268, scored 48 and 58. These are other
hosts and other seeds, so we do not credit the code with that.

**Late failures came back, in the same place.** Of three killed pairs, one gave 18 failures of 2.05 to 2.32 s. One of its nodes took 1.2 s from
its start to serving. From the moment of the start, failures said "does not answer" and no longer "is down", and no slice succeeded for 1.8 s. The
client machines that we sampled were 92% busy in that second. Our reading is that a starting node accepts connections before it answers, and that the wait for its
handshake is not all counted. The two fixes for late slices in [independent-check.md](independent-check.md) were in, so this is a third cause. It is open.

**The second visit's slow client machine probably has its reason.** This time each machine recorded its stolen time every second. Five times a client
machine's slices went over 200 ms with at most one node out, and each time its host was taking part of its time:

| Run | Machine | Stolen | Its slices |
|---|---|---|---|
| Faults | F | 16 to 33% for 3 s | Late for 4 s |
| Re-ingest | C | 4 to 10% for 80 s | Late in that stretch, and not at 1 to 3% |
| Re-ingest | I | 0%, then 14 to 33% | Late from the same 10 s on |
| Restart, drain, add | B | 0 to 1%, then 18 to 28% | Late from the same 10 s on, which began before the node was added |
| Restart, drain, add | C | 2 to 12% | Mostly late above 7% |

That is a correlation; we did not move viewers to test it. Another machine lost 3 to 7% and kept up. The docs give the figures of all
machines first, and of the rest beside them.

**What went wrong in the method.** The first long run never started: its start time had passed when the command arrived, and we read no output for
8 minutes. Its partitions and its power cut hit an idle cluster. After that the machines took the start time from their own clocks. The rolling restart went by
the clock too, and did not wait for `status`, which is harsher than the docs ask.

[the-full-size.md](the-full-size.md) has the run on 240 machines.

## The fourth visit

One run of 7346705, which fails a slice at 1.8 s if it has met dead holders and is still stuck. Eight pairs were killed in turn. **The rule did not
close the gap:** 34 of 21,985 failures took 2.03 to 2.70 s, in two pairs. Before it, 18 of 9,074 were late, in one pair of three. These are other hosts and
too few pairs to say that it helped or harmed. We made no second run.

| Seen | Our reading, not tested |
|---|---|
| Every late failure names both holders as silent, and ends 1.6 to 2.4 s after their start. The client machines were 58 to 100% busy in that second, and lost up to 10% to their hosts | The rule reads `age`, which gains at most 30 ms a tick. A merge thread that is busy with a backlog falls behind the real clock |
| One viewer's slices, asked 0.06 s apart, fail at 2.17 s each. Others fail three at once | The first fits a clock that has lost 0.37 s. The second fits holders that were heard and then given up again. The rule does not act on a slice that has a holder from 1.8 to 2 s |
| The nodes log that they serve 0.2 to 0.5 s after their start, yet no viewer gets a slice for 1.1 to 2.3 s, and 165 slices asked after that log line fail | Something keeps running nodes silent to clients for a second or more. In the two late pairs their processors were at most 40% busy, so we would look here first |

The history does not say which rule failed a slice. `bench merge` finds the same 34, and does not object to the 165.

The backlog had not always gone by the next kill: 15 to 17.5 s after three of the eight kills, p99 was still 175 to 379 ms.

## Why a restarted node was silent

The fourth visit's records already held the cause. We had looked at how busy the restarted nodes were, and at 40% had cleared them. Split into user and system time, each burned
exactly one core in the kernel until viewers got slices, and one spent 2% of a core in user code in that second. Then all nine client machines got their first slice within half a second.

That core was touching the cache's 640 MB with `MADV_POPULATE_WRITE`, which holds the address space's lock. A small program showed the rest, on one guest:

| The cache is touched by | Takes | An `mprotect` in another thread, mean and worst |
|---|---|---|
| `MADV_POPULATE_WRITE` | 2.3 and 2.6 s | 13 to 15 ms, and 30 |
| Plain writes | 2.7 s | 0.006 ms, and 0.3 |

A new node grows its heap by many such calls. Pairs that had been dead for 3 s recovered sooner than most of those dead for 4 to 6 s, which fits a host that takes freed pages back.
We first wrote that one machine could not show this, which was wrong: it only needs the pages to have been free for some seconds.

## The fifth and sixth visits

The same eight pairs were killed, once for each commit. Both commits have that fix (fac5f8a) and deadlines on the real clock, so the runs do not say which did more.

| Commit | Seed | Failures | Over 2 s | The slowest | From the start to the first slice | Between outages, p50 and each client machine's p99 |
|---|---|---|---|---|---|---|
| 7346705 | 6201 | 21,985 | 34 | 2.70 s | 1.1 to 2.3 s | 22; 42 to 304 |
| c15aa35 | 6401 | 18,939 | 0 | 1.72 s | 0.1 to 0.2 s | 27; 50 to 64, and 2,070 on one that lost only 1% to its host |
| c36c56c | 6402 | 19,145 | 0 | 1.40 s | 0.2 to 0.3 s | 36; 59 to 93 on six, and 189 to 479 |

The sixth visit's hosts were the slowest so far, and its first run without faults had a p99 of 6 s. To tell hosts from code we played the same trace with the
older client and then the new one again, on the same nodes. The medians were 28 and 26 ms, so we blame the hosts for that. The comparison has no faults in it and no older nodes.

| Open | Our reading, not tested |
|---|---|
| After a node is killed or cut off, 50 to 80 slices on all client machines take 200 to 500 ms. At the third visit none took over 160 | A node is given longer when replies seem to queue, and a storage machine that loses 59% of its time makes them seem to |
| 17 wrong refusals on the link that dropped to 100 Mbit/s. The third visit had none | The 1.7 s deadline met a queue that was filled while the link was fast |

The run with 5 ms of delay, the re-ingest in view, the rolling restart, the drain and the added node were not repeated. The two visits took 55 core-hours.
