# Busy or far is not dead

## The problem

A model, as tester, found that a surge of 10 s became a lasting outage: with TLS, 20 s later, a healthy cluster delivered none of 495 slices a second. Clients started slices however long the queues were,
took the queues for silence, and answered with hedges and new connections. A key exchange takes about 3 ms on the test machine, and ran on the thread that answers pings.
Eight rows of the known issues had the same root: busy, far and dead were told apart by timers alone.

An earlier trial had shown what does not help: backing off, not redialling, asking `TCP_INFO`, or rationing handshakes each left 6,400 to 10,700 slices `unavailable`, and no recovery.

## The design

Nodes say that they are busy, and clients believe them. [The protocol](../docs/protocol.md#busy-or-far-is-not-dead) has the rules. These were the choices.

| Question | Chosen | Passed over, and why |
|---|---|---|
| How does a node show life before its handshake? | It answers a knock, from a thread that does nothing else | UDP needs another open port, and says nothing of the TCP path. The trial sent the same record unasked, from the tile thread; OpenSSL clients do not expect that |
| Where do key exchanges run? | On their own threads, at niceness 5 | One for each turn of the loop, as in the trial, still puts 3 ms before every tile |
| What slows a viewer? | The wait for the node's thread, as the node measures it | The trial used the whole wait for first answers. That includes disks, and cut a thrashing cluster's throughput by 43% |
| How is it slowed? | Fewer jobs at once, and then a rest in proportion to the delay | The trial's switch between one job and no limit would make a batch caller swing between 1 and 64 |
| Whose pace is it? | Each `Viewer`'s, so a gateway's WebSockets each have one | One for each engine would treat a hundred people as one |
| What stops hedges? | The old rule for disks, that work moves only to a node that is far less behind, now counts threads too | The trial's calm mode, with a timer of its own |
| How long does a far node get? | The measured round trips that it needs | Longer timeouts would break the 2 s for everyone |

With these went the guess that late greetings mean a rush, and the handshakes that were made only to see whether a node ran.

## Measurements

Thirty TLS nodes shared two cores, and the viewers two others, on a host with a load of 60 to 280 from other work. Capacity was measured once, at 615 slices a second, and moved with that load.
Twenty viewers grew to 100, who asked for 1,500 slices a second for 10 s. Each row is one run, and they were taken in turn.

| | Slices a second | Within 200 ms | `unavailable` | Dials | Recovery |
|---|---|---|---|---|---|
| Everything | 771 | 674 | 0 | 2,825 | 0.2 s |
| Without pacing | 1,030 | 29 | 0 | 2,742 | 0.4 s |
| Everything, and nobody supersedes | 1,031 | 76 | 0 | 2,635 | 1.2 s |
| Everything, and all connect at once | 414 | 225 | 2 | 2,683 | 0.2 s |
| The same, without knocks | 283 | 182 | 74 | 6,968 | 0.6 s |

So the outage is ended by prompt pings, separate handshakes and the rule for hedges, and not by pacing, which we had not expected. Pacing makes the slices timely, at the cost of a quarter of their number.
The two refusals led to the last mend below. After it, five rushes of 80 to 147 new clients had none.

- **Through a gateway,** 12 nodes met three times their closed-loop rate from 90 WebSockets. There was no error, and p99 was 7 ms again from a second after.
- **Niceness 5,** against 0, took timely slices in a rush from 63 to 112 a second. The newcomers ran at niceness 19 there, to spare the others' client cores.
- **At 300 slices a second,** four samples each gave medians of 2.7 to 3.2 ms, against 3.0 to 6.6 for 0.4.1. That shows no loss, and is too noisy to show a gain.
- **With disks 99% busy** (`small`, 12 MB caches, 12 MB/s), three runs each made the same 35 reads a slice. The longest waits were 1.4 to 2.1 s, against 1.7 to 2.9.
- **In simulation,** 240 nodes under twice their work deliver 92% of their limit within 300 ms, and 5% without pacing.

## Slow and broken links

| Fault of 0.4.1 | Change | Result |
|---|---|---|
| Commands failed at round trips of 250 to 400 ms | Proof takes the measured round trips | 0 of 24 failed |
| Calls failed behind a path that drops large packets | Catalog calls always use small segments, so nothing need be detected | With 44 nodes, `info`, `ls`, `status` and `slice` work; all four had failed |
| A path that drops 1,100 bytes gave `overloaded` after 23 s | A narrow connection counts only once a padded `pong` has come | `unavailable` after 1.5 s |
| A slow client made many handshakes | It knocks, on a connection that it keeps | At most 3 connections a node, in simulation. Others' p99 was not measured again |
| A link that slowed under a full window hid nodes and searches for seconds | The client hangs up, which empties the link | See below |

An earlier entry rejected hanging up, since a slow viewer might never finish. It does finish if the window restarts far below what makes the client hang up.
Four viewers of peak slices on 24 nodes had their link cut to 10 Mbit/s, which dropped 40% of packets. 0.4.1 failed 21 of 82 slices. With knocks alone, 56 of 315 failed.
A first rule, which went by the window's credit, left 16 of 280: credit for silent nodes has been refunded, so it missed the worst cases. Counting what is owed gave 0 of 40 and 0 of 193.
At 2 Mbit/s, with 60% dropped, the first two failed a third of slices, and a new TLS connection took 2.7 s. We did not run the last there.

## Wrong guesses

- That telling queued callers to wait would save opens. One still failed in a rush, we think because its node was itself waiting in other lobbies. So pongs now say when handshakes queue on either side.
- That the padded `pong` was enough. The simulation said so, and a real path took 3.2 s: the second holder is asked only after the first has failed, and each greeting restarted its clock.
- That a client which had been let in was safe. Its own starved thread could make a request late, and a late request gave a node only 100 ms. It now gives a second to one that is in a handshake, or while nodes tell of long queues.
- Closing superseded connections at once broke a slow-link test, for they had been serving as probes. Silent nodes are now knocked at while others are backlogged.

## What remains

- **A far first command hears of frozen holders late,** from a round trip of 300 ms, and after 2.6 s at 400. It needs three round trips to learn of the nodes and two to hear one, which at 400 ms is the whole 2 s.
  Until then frozen and healthy holders sound the same, so one promise must give. Greeting every node during the open would move the limit to about 360 ms, at the price of handshakes that are not needed.
- **Lost handshakes behind a backlog.** `Gather.LostHandshakesBehindABacklogSoundLikeFrozenHolders` gives a client the same bytes from healthy and frozen holders. Kept knock connections and hanging up
  made it rarer, as above. A spare connection to every node would pass that test, double the descriptors, and fail in the same way once it lost packets too.
- **A lost extent is told late behind other searches' copies** on a slow link. A search that first only asked who has the extent would not be enough: its answer too would come behind copies that are already on their way. It needs a second connection, which we did not build.
- **A long backlog** of 51 viewers that do not supersede did not drain in one run. [Draining a backlog](backlogs.md) has the mend, and the limits.
- **Busy can hide dead for a while.** An open waits out a rush for up to 30 s, [even with no quorum](bugs/a-rush-hides-a-lost-quorum.md). Holders that keep queueing a client's handshakes and never finish one give `overloaded` after 20 s.
- **In a rush, few slices are timely** until the handshakes are done, about 10 s here. Nothing paces viewers when disks are the limit.

## Tests that were replaced

`ARushIsWaitedOutByAClientThatItHasAlreadyDelayed` played busy nodes as frozen ones. `QueuedHandshakesAreWaitedOutWithoutMoreOfThem` has nodes that say they are busy, a longer rush, every client, and no second dial.
`ALinkThatIsTooSlowToHearEveryNodeServesOnceItsBacklogHasGone` became `ALinkThatIsTooSlowToHearEveryNodeDropsItsBacklog`, which allows no refusal.

## The rules in detail

These are the rules of 0.5.0.

**Handshakes.** A new connection waits in the node's *lobby*, a thread that does nothing else. Key exchanges run in order of arrival, on threads of lower priority than those that cut tiles.
A *knock* is the six bytes of a TLS `change_cipher_spec` record. Sent alone on a new connection, it is answered at once, with no handshake. A client also sends one behind its ClientHello,
and that is answered every 200 ms while the handshake waits. The client then neither gives the node up nor dials it again, and its calls' timeouts do not run.
While nodes say that handshakes are queueing, an open turns to no further node and waits for up to 30 s. So a catalog that loses its quorum in such a rush is reported when the rush ends.

**Admission.** Each answer says how long its ask waited for the node's thread. The client adds the time in transit that the speed of its own link does not explain. If slices [keep waiting](pauses-are-not-queues.md) over 55 ms,
the viewer runs one at a time, reads nothing ahead, and rests after each for about five times the excess. A person's viewer also runs one at a time while the disks make its slices late.
With `supersede`, a waiting slice is dropped when a newer one comes, before any node hears of it. Without, all are served in order. A gateway paces each WebSocket by itself.

**Background work.** Exports, dense boxes, repair and `background` slices wait behind viewers, but keep a quarter of a node's thread and an eighth of its disks. They queue about 20 ms of bytes on a link, and evict no extents that are in view.
