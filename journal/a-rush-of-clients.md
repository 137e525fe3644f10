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

The failures that remain are `unavailable`. Each node has about a twentieth of a core here, and our reading is that some
handshakes outlast the 10 s that a node allows a stranger.
