# A quiet start for a repair, and control work beside serving

On 240 machines, 37% of slices were late in the first 3 s of a rack's repair. Of the 631 slices whose last ask had queued for over
400 ms, 625 waited for the controller's node. Even at rest, the threads named `mt-serve` used several times more CPU on the controller
and the voters than elsewhere.

## What we found

- **Every taker connected to every node.** A repair's batch is dated a minute back, so that it does not wait for a dead holder. The
  engine watches all the nodes that a late job names, and a batch named the whole layout.
- **Serving threads did control work.** They decrypted and parsed every call, ran the quick handlers, such as the roster's, and
  started the threads of all other handlers. Each node calls the voters every few seconds, so that work grows with the cluster.
  A thread also inherits its starter's name, so some of the CPU of `mt-serve` was really the handlers'.
- **All threads shared malloc's locks.** A node had one arena for each serving thread, and about 25 threads, or 90 as controller.
  A trace of 36 local nodes had serving threads wait up to 188 ms for such a lock, whose holder had lost its core.
- **`status` made whichever node was asked connect to all others.**

We had also meant to resume TLS sessions. [They already were](a-rush-of-clients.md), between nodes too. A resumed handshake keeps its key
exchange, which is what costs, so only fewer connections help.

## What we did

| Change | Why this way |
|---|---|
| A batch names only its own holders | Sources lie in the taker's cell, so the count no longer grows with the cluster |
| A connection whose `hello` says *calls only* moves to a calling thread | It starts on a serving thread, so that a viewer's first ask never waits behind calls. Moving it at the `hello` moves no state. An earlier release's calls stay where they were |
| Calling threads, their handlers, the agent and etcd run 5 steps of niceness lower, and the controller's copying and freeing jobs 10 | Threads and etcd inherit it, so it is set in four places. They also get `SCHED_BATCH` and a time slice of 4 ms, so that a serving thread that wakes takes their core at once |
| Each thread has an arena of its own | glibc cannot reserve arenas for some threads, except by having enough for all |
| In a cluster of over 15 nodes, the controller calls them for `status` | It has a connection to each. The node that was asked calls only those that the controller missed, so a bad link at the controller hides nothing |

We did not use `SCHED_IDLE`, or a niceness of 19. The controller's jobs hold the lock that its heartbeat needs, so starving them would cost elections.

Some locks are still shared, each for a short time: the store's index, the token book, and an arena whose block another thread frees.
A thread of the store's pools keeps the priority of whoever started it, for its term of 10 s.

## Figures

`benchmarks/repair_start.py --nodes 45 --scans 8 --depth 64 --seconds 12` ran on four cores of a busy machine, by turns with 0.7.2.
The controller's node had two of them, and 44 nodes shared the others. Cells list each run.

| | 0.7.2 | Now |
|---|---|---|
| Connections that a node opened | 86, 79, 96 | 17, 15, 19 |
| Its extra CPU, ms | 401, 392, 369 | 268, 252, 303 |
| Extents still short after 12 s | 792, 432, 36,894 | 0, 0, 0 |
| The longest small slice on the controller's node, ms | 5.3, 8.3, 7.5 | 5.3, 9.0, 4.6 |
| The median open, ms | 80, 17, 44 | 9, 8, 11 |
| The longest open, ms | 684, 815, 424 | 781, 1,131, 1,331 |
| Memory of the controller's node; of the median node, MB | 53, 52, 52; 40, 41, 42 | 57, 58, 58; 40, 40, 41 |

No run had an election or a failed open.

The longest opens grew, and we suspected the lower priority. But four voters were on the two crowded cores, which handshakes kept full.
With `--spare-voters --spinners 2 --seconds 10`, all voters share the controller's cores with two loops that never rest. *Now* here also has [gRPC](speaking-grpc.md).

| | 0.7.2 | Now |
|---|---|---|
| Connections that a node opened | 89, 90, 83 | 14, 15, 16 |
| Those that `status` opened | 74, 98, 111, with the repair's | 1, 1, 3 |
| The longest small slice on the controller's node, ms | 14, 14, 41 | 15, 8, 21 |
| The longest open, ms | 123, 155, 161 | 117, 81, 68 |
| Elections | 0 | 0 |

About 12 of a node's connections go to its sources. We take the rest for second tries, since the engine dials again when a starved source is silent.
When the rack had a voter, a node opened 25 in one run. That replacement starved no slice, of which the longest took 10 ms, but the learner needed 10 s to catch up.

**The real cluster's wait of a second did not appear here, in either build.** So these runs show that the changes cost little, and not
that they cure it. The changes were measured only together. An earlier trial of the first alone took a node's connections from 199 to 6 among 96 nodes.
