# One last break of the protocol

**The problem.** Two of three releases had to stop the whole cluster. Protocol 2 could not grow: an ask's extents took the rest of its frame, the head of `answers` had a fixed size,
and an unknown kind closed the connection. Worse, a node ignored bytes after a slice's parameters and unknown fields of a call, so an old node could have answered another question than the one asked.

None of the options below was measured against another. The choice was about what can go wrong.

| Option | Judgement |
|---|---|
| Protobuf or the like | Answers are read in place, 48 million extents a second at peak. It also skips unknown fields silently, which is the fault to avoid |
| Tagged fields with a "must understand" bit | Safe by itself, but calls are JSON and would need a second scheme. The parameters' code also runs in the browser, without `wire` |
| A set of named features in each hello | A client sends asks behind its hello, before it knows the node's set. Waiting costs a round trip that far clients do not have |
| **Fields only at the end, and one revision number that a request can demand** | Releases come in one line, so a number says all that a set would. The node checks it in one place for asks and one for calls. It costs 6 bytes an ask and 4 a frame of answers |

A node that is too early refuses as `unavailable`, on purpose: calls then go to another node and asks to the other holder, so a half-upgraded cluster serves what it can.
As a second guard, an operation refuses parameters that are longer than it knows.

The node's revision rides in its `pong`, and not in a new kind, so that a simple client which skips pongs stays simple. The start of `hello` and all of `refused` are unchanged,
which is why 0.4.1 and 0.5.0 can tell each other why they refuse.

**Not done.** Nothing forces the author of a new field of a call to set `needs_revision`. The tests use frames with made-up additions, and not two real builds.
