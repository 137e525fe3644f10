# Crowds and slow machines

[On 240 real machines](runs/the-whole-archive.md#the-crowd), a crowd of 300 had 23 to 57% of its slices late in the second of its start and of each jump. The simulator had given a declared crowd none.
Now a node tells what its host steals, a slow machine gets less of every role in [the deal](a-fixed-deal.md), and a plane's holders lend equal amounts. [The protocol](../docs/protocol.md#crowds) has the rules.
**The target of 1% is still missed.** The only real run since then had a third of its machines slow, and 23 to 42% of its slices late.

*Late* is dropped or over 200 ms. A machine is *slow* if it lost over 30% of that second.

## The cause

We joined each late slice of those ten seconds with the stolen time of the node that ended it, and of that node's column.

| The late slices that were delivered | Declared | Undeclared | By chance |
|---|---|---|---|
| The last node was slow | 13% | 17% | 8% |
| **Some node of its column was** | **94%** | **74%** | 27 to 30% |
| Half of the nodes had answered; 90%; the last, in ms | 128; 243; 414 | 119; 206; 342 | |
| A wait for loans, among the first 90%; at the last | 95; 305 | 81; 285 | |

1. **The slow machine was a relay.** Clients had mostly left it as a caching node, and its three sound partners then waited for it. No client could see that, since a client talks to one node of each column. Our first suspect, the slow caching node, was the lesser cause.
2. **Even a typical node waited 80 to 95 ms.** Every column borrows from every holder. In the simulator the busiest holder lends 12 to 17 MB in a jump, where the mean is under 2. The real runs do not show which holder a loan waited for.

Of the slow machines, 85 to 90% still lost over 20% six seconds later. So it pays to know them beforehand.

## The simulator

It lacked nothing but the right links. We had run slow machines only with links of 400 MB/s, on which half of a link is still enough. It also had one pacer for all of a node's loans, which the product has not.

The site here is `crowd_sim --coarseness 2 --slow-machines 1 --message-us 60 --viewer-link 330e6 --caller-us 45 --link 285e6`. At 230 to 280 MB/s, seeds 1 and 2 had 27 to 46% late at the crowd's start, in the same columns as the real ones.
No one speed fits. At 260, the median between jumps is two or three times the real one. At 285, fresh seeds have far fewer late jumps than the real run. `--tunnel 1` also charges a link for the loans that it receives, and comes nearer.
A seed's planes matter as much as the design, since some crowds jump twice in 60 ms.

## What each rule gains

A declared crowd ran on seeds 31 to 34, which no tuning used. Cells are the mean and the worst of eight seconds: four starts and four jumps. The switches are in 2ec0e074. All rows have every connection standing, and a relay that follows from the lot alone.

| Late, % | The site | With `--tunnel 1` |
|---|---|---|
| No rule | 6.5; 17 | 16; 34 |
| Borrowers pass slow relays and lenders over | 2.2; 8.4 | |
| A slow node's lots are scattered over its team | 2.7; 11 | |
| Holders lend equal amounts | 4.4; 12 | |
| Loans take no credit | 7.2; 28 | |
| The first three | 1.0; 5.1 | |
| **All four** | **0.8; 4.2** | **3.7; 12** |
| The other viewers' worst second: no rule; all four | 0.9; 0 | 3.9; 0.1 |

- **Why stolen time, and not the shared lag.** A lag shows a node that is already full. A jump needs spare time, and a machine that loses 40% keeps up until the jump comes. Lags also rise in every jump, so a deal that followed them moved lots just then, which cost more loans.
- **Why scatter.** Clients that leave a slow node go to its three partners, which get a third more each. With two slow nodes in a column, the others get double. Scattered lots add about 2% to each node of the team, and no message.
- **Credit.** By itself that rule gains nothing, because the slow relay is then asked sooner too. Beside the others, it cuts a typical node's wait for loans at the start from 18 to 26 ms to 11 to 17.
  Its main reason is that a node's window could fill with asks to relays that waited for its own asks to holders. We took the real declared start's repeated asks, after 450 to 700 ms, for a sign of that. That was wrong, since they still came once loans took no credit.
- **Every node now greets every other,** since deputies, other holders and scattered lots use any pair. That is at most 40 pings a second, and a connection to each node. It also lets the relay be independent of the lender, so clients need not agree on lenders.
- **A node hands a crowd's sessions all the loans that have come at once,** and not one by one. The simulator does not charge for those wake-ups, and we did not time this by itself.

On 32 real local nodes, `benchmarks/crowd.py --viewers 32 --scans 3 --step 0.2 --mbit 60` ran by turns on seeds 21 to 23. Those have one team and no slow machine, and no slice was wrong.
An undeclared crowd's first 5 s had 4.1, 3.8 and 7.8% late before, and 3.7, 1.9 and 3.3% after. The others had 1.1, 0 and 1.4%, and then 0.8, 0 and 0. A slice took 1 to 2% more CPU.
With no crowd, and at a load of up to 265, none was late. The CPU was 6.6, 7.1 and 7.1 ms before, and 6.8, 6.5 and 6.9 after. The p99 was 7 to 9 ms before, and 7, 16 and 26 after.

## On real machines again

[The next run on 240 machines](runs/the-release-at-full-size.md) met far busier hosts. In any second, 25 to 37% of the storage machines were slow, against 8% before. Half of the client machines were starved and are left out, so **no figure is an absolute one**.
By turns, an undeclared crowd had 53, 48 and 61% of all slices late with 0.7.2, and 33, 34 and 42% now. That is the gain of the whole release. These rules were not run by themselves.

A declared crowd ran once, and had 23% late: 83% at its start, 26 to 49% in the seconds of its jumps, and 2 to 29% between them. Just before it, under 1% were late. By a fault of that commit its caches were not emptied first, which may flatter it.

**The simulator agrees, once it has such hosts.** We ran `--slow-machines 3`, which makes about 30% slow, after the real run and with no other change. Cells are for seeds 31 to 33.

| A declared crowd, late in % | Its first 4 s | The seconds of its start and its jump |
|---|---|---|
| No rule | 47, 24, 55 | 34 to 70 |
| All four | 20, 10, 43 | 13 to 56 |

The rules move work from a few slow machines to many sound ones. Here the mean machine lost 25% of its time, and only 27% of them lost under 10%. The declared runs' late slices show what changed.

| | The earlier run | This one |
|---|---|---|
| In a jump, the last node was itself slow; by chance | 13%; 8% | 63%; 35% |
| Its longest wait was for loans; for the network | 85%; 1% | 56%; 25% |
| A wait for loans, among the first 90%; at the last, in ms | 95; 305 | 95; 187 |
| Between jumps, the last node was itself slow | Few were late | 87% |

- **A machine is judged beside the mean.** So one that lost 40% kept two thirds of its lots, where it keeps a third on quiet hosts. Between jumps, the late slices mostly waited for such a machine's link. We did not try an absolute scale, which would leave the work to half of the machines.
- **Whole columns were slow.** At the start, over half of the late slices ended in one whose machines lost 26 to 66%. A deputy is always of the relay's column.
- **A typical loan was no quicker.** On hosts so much worse, that neither shows nor refutes a gain from even lending.

## An undeclared crowd

Holders decline from about 150 viewers, while a crowd that declares itself is dealt from 56. We tried one bar for both, as `PAY=8` in d4851381. These are simulated.

| Late, % | As it is | One bar |
|---|---|---|
| The first second of 300, seeds 3, 4 and 6 | 33, 26, 16 | 19, 4.9, 7.5 |
| Four classes of 40 to 100, seeds 11 and 12 | 34, 31 | 6.4, 4.9 |
| The other viewers beside those | 9.6, 9.2 | 1.7, 0.3 |
| 80 viewers where four nodes share each link, seeds 11 to 13 | 12, 19, 21 | 20, 22, 18 |
| The second of their jump | 5.8, 23, 44 | 34, 39, 30 |

So it is a trade. On real machines with shared links, an earlier deal [made that crowd ten times as late](crowds-on-busy-hosts.md#a-crowd-of-middle-size), and a test guards against that. The real run had no budget left to try the lower bar, so it stays out.
It is the first thing to try on machines with links of their own.

## What lost

These are single runs of two seconds with a jump in each, on the seeds that we tuned with. The first five are on seed 1 at 260 MB/s, in 748ac6ea, where the design of the real run had 33% late. The others are in c72bd738.

| Trial | Late, % | Why not |
|---|---|---|
| Only standing connections and a wide window | 25 | The base of the next four |
| Relays are passed over by their shared lag | 26 | The machines that lost 35 to 50% had too little lag |
| Lots are scattered by the lag; by a sharper function of it | 28; 31 | Up to 40% more loans. With the true stolen time it was 11% |
| Borrowers hedge a relay that straggles | 21 | It gains while slow relays are unknown. Once they are known it lost: 24 against 18 and 4.1 against 2.5, or level, and up to 8% of the others were late |
| That, and clients hedge a caching node in its column | 28 | The hedges' tiles came when the links were fullest |
| Two teams of 120; one of 240 | 49 and 53; 64 and 70, against 16 and 8 | Loans were far quicker, but the messages filled the links between jumps |
| No reading ahead in a crowd | 16, against 16 | Few loans of a jump are guesses |

## What stands in the way

- **A jump moves the plane four times.** In the simulator that is about 5 MB out of a mean node, and twice that for two jumps in a row, beside 107 MB/s of tiles. A machine that loses a third of its time has almost none to spare.
  Fewer teams cost more in messages than they save. [Copies on disk](a-fixed-deal.md#copies-on-disk) would move nothing, but would not help between jumps.
- **A declared crowd's start was its worst second in both real runs,** at 57 and 83%. Its last extents were asked for again after 370 to 410 ms on average, and after up to 840 at one node. We do not know why, and the simulator does not show it. A loan is given up after 750 ms, which may be what ends the wait.
- **Only stolen time counts as capacity.** A machine that is slow for another reason is passed over only once it lags. The benchmark's variant `slow-machines` pauses processes, which the kernel does not count as stolen.
- An extent whose holders are both slow still keeps every column waiting.
