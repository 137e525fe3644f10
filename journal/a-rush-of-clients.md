# A rush of new clients

## The problem

A client connects to every node of a scan's group. On 240 local nodes with TLS, one `slice` command took about a
second, nearly all of it in handshakes. With 400 commands at once, 301 had finished when we stopped them after about 50 s.

## What we tried

Each row is one run of `benchmarks/cluster_scale.py` on one 32-core AMD EPYC guest, which holds both ends of all 96,000
connections.

| Build | One client | 400: median | Last | Right | Failed |
|---|---|---|---|---|---|
| The release's handshakes | 0.73 s | | Over 50 s | Not counted | Not counted |
| Do not hang up on a handshake that is moving | 1.17 s | 34 s | 45 s | 322 | 78 |
| That, and resume one session with every node | 0.55 s | 18 s | 23 s | 353 | 47 |

No slice was wrong. The first two rows do the same work for one client, so 0.73 against 1.17 s is the noise.

A client replaced a silent node's connection every 0.6 to 2 s, even when its handshake was half done, and so added to
the load that it waited for. Handshake bytes now put that off.

Sessions can be resumed across nodes because all derive their ticket key from the token key. That adds no trust: any
node can already sign an admin's token, and a client accepts any node's certificate. We kept the key exchange, and so
forward secrecy.

## The wrong guess

We expected certificates to be nearly all of a handshake, and resumption to be five times cheaper. It is twice. The
profile then showed three quarters of the rest in `EC_POINT_mul`: this host's OpenSSL configuration prefers P-384, which
`openssl speed` puts at 1,600 exchanges a second against 33,400 for X25519. Naming the groups in the program would have
hidden that, but would also override an operator's policy, and rule out post-quantum groups in a later OpenSSL. We left
it to the host.

## Slow, and not failed

The cluster was healthy throughout, so each failure was a timeout that mistook a queue for an outage. We counted them by their
message. Each row adds to the one above, and each figure is one rush of 400, on a Zen 5 guest. The last client took 21 to 27 s in all of them.

| Change | A holder "is down" | Holders "do not answer" | The open timed out |
|---|---|---|---|
| None (7c4d9c4) | 35 | 3 | 5 |
| The client waits while many nodes are late with handshakes | 32 | 2 | 6 |
| Nodes allow a hello 60 s, not 10, while good tokens are arriving late | 0, 0, 0, 0 | 0, 0, 2, 1 | 15, 9, 13, 12 |
| An open does not count the time that its own thread waited for a core | 0, 0 | 0, 0 | 0, 0 |

- "Down" was a node closing a handshake at 10 s. A longer limit for everyone would have given strangers the same. Only a valid token
  that came late extends it, and the bound on the number of strangers still holds.
- Without the client's change, but with the nodes' and the slow accepting below, 9 were "do not answer". Sixteen late steps are needed, so that a few nodes that
  thaw do not delay the verdict on others.
- We took the opens for a slow catalog. But none of those clients had heard from any of the 12 nodes that it asked, and the kernel's
  `schedstat` showed that its network thread had waited 1.7 to 4.7 s for a core. Discounting the caller's own late wake-ups did not
  help (the third row includes it): that thread mostly sleeps, so it is scheduled promptly. The caller now waits for the network thread itself.

Accepting only two connections a turn, so that handshakes would not hold up the clients already served, changed nothing that we could
measure here: 13 and 14 failures. We dropped it.
