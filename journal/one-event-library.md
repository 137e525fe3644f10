# One event library

The nodes' and clients' loops ran on libevent, the gateway on Asio, and `/metrics` on libevent's HTTP server. One of each would be less to know and to ship.

`/metrics` is now served by Beast, as the gateway is. For the loops we set a bar first: a slice's CPU must rise by under 1%.

## The loop on Asio

The trial kept `wire::Loop`'s interface. Asio's timers cost a system call to set and wake the thread even when cancelled, so it kept its own ordered
timers and told Asio only how long to wait. It passed the tests of `tests/wire`.

| | libevent | Asio |
|---|---|---|
| System calls of the loop for a socket event and one `after(0s)` | 2 `epoll_wait` | 2 `epoll_wait`, 1 `epoll_ctl` |
| CPU for that, with a `recv` and a `send`, on one core (median of 5 runs of 200,000) | 7.40 µs | 7.81 µs |
| CPU for a slice, all processes (mean of 16 pairs of runs) | 8.28 ms | 8.38 ms |

The slices were `bench generate small --nodes 24 --viewers 10 --seconds 12 --size 800x640`, which gives each node about as many extents
as a peak slice does on 240. The two of a pair ran at the same time, on a 32-core machine with other work. The rise was 1.2%, with a standard error of 0.2%.

From the first two rows we expected about 0.4%, and the first five pairs gave 0.6%. We did not trace the difference. A call that touches a cold
TCP socket probably costs more than in a tight loop.

Asio registers sockets as edge-triggered, so a wait for readiness registers the socket again each time. Its own reads avoid that, but each needs a
buffer from the moment that it starts waiting. Our connections share their thread's buffers, which keeps thousands of idle ones small and the busy ones in cache.

So the loops stay on libevent's core. The trial is commit 11fea66.

## Why no smaller step gets to one

Only `src/wire/loop.cpp`, of about 100 lines, includes libevent. Every client, node and engine runs on that loop, and everything that speaks HTTP or receives DICOM uses Asio.
The one small step is therefore the trial itself, and the main job is bound by CPU. The other way, the gateway would lose Beast and its coroutines, since libevent 2.1 has no WebSocket.
Calling `epoll` from `Loop` would drop the package, but only by writing a second event library of our own.
