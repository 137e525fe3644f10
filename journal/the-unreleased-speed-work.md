# The unreleased speed work

a6e62e4a had speed work that no release got. Its own journal has the trials: `git show a6e62e4a:journal/NAME.md`, for `shifting-reads`, `the-start-of-a-surge` and `teams-that-share-loans`.
Each part was to be taken only if it still gains.

| Part | What it gained there | Now |
|---|---|---|
| A person's view begins nothing beside its first slice, or beside a late one | In a simulated surge, 747 timely slices a second against 574 | Taken. Its test wants 672, and passes |
| A steady delay is not a queue | With 100 ms of delay, 7% dropped in the first 4 s and none later, against 66% and 77% | Taken. The later drops are gone here too, and the first ones stay a known issue |
| Reads follow a new layout over 4 s | Growth by a quarter had a p99 of 19 ms against 194 | Taken, for viewers. [By turns](runs/what-0-8-costs-on-one-machine.md), the p99 was 10 to 13 ms against 22 to 270. An export that followed it never reached a new node in its test, and gains nothing from a cache, so background work moves at once |
| A stopping node hands over in 1.5 s | Racks that restart in turn had a p99 of 63 ms against 110 | Taken, but **it showed no gain** in those turns, on a machine whose cores were nearly full. Measure it on separate machines, or take it out |
| A batch of a repair names only its holders | Fewer handshakes | Taken, with the rest of a repair's quiet start |
| [gRPC to etcd](speaking-grpc.md), with group commit | Less CPU in etcd | Taken, and measured again |
| A repair that starts slowly | No late slices, but a busy repair took two to three times as long | Not taken. A rack at 45 TB already takes four times its target |
| Teams that share their loans | In simulation, others' p99 beside a crowd fell from 84 ms to 39. On real nodes, no clear gain | Not taken, and not measured again. It adds a second engine to each borrower and a field to asks, and [the next data path](the-next-data-path.md) deletes loans |

The middle column is from that commit's journal, and was not run again unless the last column says so.
