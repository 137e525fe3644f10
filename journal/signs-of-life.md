# Signs of life on a link with a long queue

This entry comes from a branch whose client was not kept. [Busy or far is not dead](busy-is-not-dead.md) has the rules in use.

## The problem

On links that several clients fill, `unavailable` came late, and commands were refused on a healthy cluster. We had blamed the late failures on bytes that a frozen node's
kernel goes on sending. Printing each bad request showed three causes, and that one was at most the rarest.

| Cause | Late failures, of 27 | How we knew |
|---|---|---|
| A command made eight round trips in a row: TCP, TLS, the roster, the record, the roster again, and then TCP, TLS and the ask | 22, and all 23 refusals | Each was a command on a 400 ms queue, and most named nodes that were not frozen |
| An export's threads run at niceness 15, and starved on the loaded machine | 4, of up to 5.2 s | They did not recur at real-time priority, which niceness does not affect. The code changed too, so this is likely and not proven |
| Old bytes counted as a sign of life | 1 | The request was 11 s old at the freeze. It may instead have been the check's own fault, below. The simulation shows the cause either way |

## What each rule gains

Totals over the first four settings of `tests/promises/shared_link.py`. Each row is one run, and the last is two.

| Rules | Late | Refused: open clients | Commands |
|---|---|---|---|
| Before | 27 of 197 | 0 of 366 | 23 of 255 |
| A command's round trips overlap, and a sign of life is dated. By a slip, no backlogged node was dialled again | 0 of 175 | 2 of 372 | 1 of 262 |
| With that dialling | 0 of 618 | 0 of 1,421 | 2 of 510 |

**A command's round trips overlap.** The roster and the record are asked for together, so the record takes three round trips. If no connection is accepted in 100 ms, the command
meanwhile connects to the nodes that it remembers from earlier commands. A machine accepts connections even for a busy or frozen node, so only the network sets this off, and a rush of commands does not.
The first command on a machine remembers nothing, and still needs five round trips to hear from a holder.

**A sign of life is dated.** An answer shows that its node ran when the ask was sent plus the time that the node held it, and a pong carries its ping's time. No clocks are compared.
A node that has shown nothing for 1.8 s is given up, though its bytes still arrive.

**A backlogged node is dialled again.** A ping would wait behind the same bytes. Without this rule three simulations fail, where a link slows under a full window.
The new connection only proves that the node runs, and is then closed, so nothing that is in flight is lost.

| Not chosen | Why |
|---|---|
| Pings by UDP | They need no handshake, but a firewall can pass one protocol and not the other, so they prove nothing either way |
| Ask another node whether the holders run | It cannot see a cut between them and the client |
| Send the request with the TLS hello | It saves a round trip, but lets a token's request be replayed |

## What remains

- Behind a full queue of 400 to 450 ms, 6 of 256 commands were refused, all while opening. Three round trips leave no time for a lost packet. Waiting longer would break the 2 s.
- On 240 nodes a command is short of CPU, since this host's key exchange costs 3 ms a handshake. Dialling every remembered node again each 300 ms made 7 of 37 commands late on a 200 ms queue, with a second such cluster on the machine.
  Dialling them once made 3 of 44 late, all across the moment when 60 nodes resumed, and refused 6 of 71. Fewer handshakes for each command would be the next step.

## A change to the check

A viewer's request was two slices from `slices()`, which yields in order. Twice a failure was counted as 2.6 and 4.0 s late on an old request. By our reading the second slice had failed in time,
and the iterator was still waiting for the first. Each viewer now keeps two slices in flight from two threads, and each is timed by itself. The last row above used that check.
