# Signing on by OpenID Connect

People had to be given a token, and paste it. The aim was a sign-on from the viewer, the commands and Python, also with no browser, on a storage network that cannot reach the provider.

## Who talks to the provider

Only the first and the last were built.

| Option | Why not, or why |
|---|---|
| The nodes, and the controller renews each session every three minutes (a6e62e4a) | Storage networks are closed. Nodes needed calls that take no token, and kept refresh tokens in etcd, whose files hold them until a purge. An outage of the provider ended all sessions after 30 minutes |
| Nodes take the provider's access tokens | They expire in minutes, so every client would change tokens on open connections. Some are opaque |
| A gateway fetches, and nodes verify the ID token | The nodes would get the provider's keys from that gateway, so they would trust it all the same |
| **A gateway verifies, and asks a node for an ordinary token** | Chosen. No reading client changed, nodes store nothing of the provider's, and a slice runs no new code |

It has two costs. A gateway now holds a secret. So its token reads no scan, names the groups that it may give, and takes its sessions with it when it is revoked.
And a person who is disabled at the provider keeps a session for up to 12 hours, unless an admin revokes the name. Back-channel logout could close that gap with no stored token. It is not built.

The grant `sign-on` is no new role. A role has a place on the ladder, and this has none. The node looks it up in the token book, and judges all else as the role `metrics`.

## Sessions in the book

A session is listed like any token, so `token list`, `token revoke NAME`, links and groups work unchanged. Nodes exchange whole books, so a session is dropped an hour after its expiry, where a token stays for a week.
Leaving sessions unlisted, as links are, would need a new kind of revocation by name and time.

On six nodes that shared three cores of a busy machine, a node took 7 ms to begin a session with 10 in the book, and 32 ms with 800. At 800 and one sign-on a second, each node used 12 ms of CPU a second more than at rest.
The catalog's members serve every other node, so their share grows with the cluster. That was not measured.
Slices of 512² through a gateway, drawn at random between a plain token and a session, had medians of 4.92 and 4.97, 4.90 and 4.94, 5.03 and 5.10, and 5.46 and 5.48 ms, in four runs of 3,000 slices. That is 0.4 to 1.3% more.
Runs of 600 by turns had seemed to show 5 to 42%, while the machine's load moved the plain token's own by as much.

## One flow for programs

a6e62e4a listened on a loopback port, in C++ and again in Python, and needed a browser on that machine. The device flow serves with or without one, and needs no listener. Some sites forbid it, and there programs still need a token.

## What a gateway remembers

Nothing. It reads the provider's endpoints and keys at each step, so a new key counts at once, a withdrawn one stops at once, and any gateway can finish what another began. That costs two small requests for each sign-on.
The nonce is a hash of the PKCE verifier, which the page keeps. ID tokens are checked with OpenSSL. a6e62e4a used cjose, which is one more library for every command to load.

## What would have merged cleanly and been wrong

The manual has nginx repeat any request after 2.1 s. With a provider that took 2.5 s, the repeat found the code used, and the sign-on failed. That path is now exempt, and a test holds it.

## OHIF

OHIF's own OpenID client sends the provider's access token. Taking those would need introspection, and a cache of sessions on each gateway. Its configuration is a script, so the manual's signs on through the gateway, and the test runs that very text.

## Groups in backups

With sign-on, groups are the only record of who may read what. A nightly backup runs with a read token, and whoever could write its folder could then give a group `admin`. So the cluster seals each group with its key, and a restore merges them as another node's book.
A cluster with other keys takes none, since a group's name may mean other people there.
