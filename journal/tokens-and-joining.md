# Tokens and joining

## Revocations are not in the catalog

A revocation must reach every node in seconds, and hold after a restart with no quorum. The catalog was the
obvious place, and is wrong three times over: nobody could revoke while the quorum is lost, a catalog rebuilt from
markers would silently restore every revoked token, and 1,000 nodes polling it would be most of its load.

A token's record only moves one way, from issued to revoked, so copies merge by union and need no agreement. Each
node keeps them all in a file and compares a digest with one catalog member's node every 2 s. On 240 nodes with TLS
on one machine, the last node refused a revoked token 2.0 s after the command began (one run).

Opaque tokens, looked up in that file, would have needed no signing key. But a new token would then fail for its
first seconds, and a wiped node would refuse everyone. With signed tokens only revocation is delayed. The key is
symmetric because every node can read every scan anyway, so keeping the signing key from nodes would protect little.

## An admin on a lone node

A node that had reached no other admitted any admin token, so that a cluster could be mended from its last node. With an old folder, a revoked admin
could read that node's extents, and revoke the real admins: the revocation took effect locally, and spread when the node was back.

| Option | Why not, or why |
|---|---|
| Refuse admins too, and mend with the token key | Sound, but `catalog reset` with `admin.json` is documented, and would stop working |
| Allow only the recovery commands | Not enough. A reset founds a later generation, which displaces the healthy catalog when the node returns |
| **Also keep a lone reset from the others until its token is checked** | Chosen. It costs one small file. A lone node opens nothing in any case, so the operator loses nothing |

## A running node that is cut off

At first a running node never doubted its book, since the survivor of two nodes would stop serving open scans. But a revocation needs two nodes, so that
survivor has missed none. Only a node with two or more peers that are not lost need doubt.

| Option | Why not, or why |
|---|---|
| Doubt without word from a majority, or from the controller | It bounds every cut, and ends slicing without a quorum |
| Let `revoke` wait for every node | It then fails whenever a node is down, and the cut-off node still serves |
| Have clients carry the news | The revoked client would not |
| **Doubt after 30 s without any peer** | Chosen. By then the others call the node lost, or they are all dead and few slices are whole. Connections close at their next check, within 3 s |

The delay is fixed and not `--lost-after-s`, so that a long maintenance window does not stretch it.
The price is that a cluster whose nodes all lose one another, while clients reach them, stops slicing after 30 s.

## Nodes that are cut off together

Two nodes of five were cut off from the other three, in a network namespace where clients reached all. Eight seconds after `revoke`, 0.2.0's
two still took the token. (In a first trial, with `revoke` straight after the cut, they did not. We did not trace why.)

No rule inside the nodes can close this. Take two racks, each with a whole copy, and two histories. In one the first rack loses power. In
the other the link between the racks fails, and a token is revoked in the first. The second rack receives the same messages in both. It must
keep slicing in the first history, so it serves the token in the second. A cluster of two is the smallest case. Only three things can give:

| Option | Why not, or why |
|---|---|
| Serve only in a group of more than half, or on a lease from the catalog | Every viewer stops 30 s after the larger of two racks loses power, though a whole copy is in reach. The groups most worth guarding are those that must keep serving |
| Serve in a group of half or more, and acknowledge a revocation only from more than half | The same for unequal racks. It also refuses an admin who must mend a cluster from a minority |
| Fail `revoke` while two nodes are silent | The nodes serve on all the same, and with 240 nodes it would fail often |
| Without a quorum, serve only the tokens that were already in use | The revoked one usually was, and a viewer that reconnects would be refused |
| **Make the histories differ: `revoke` tells every node itself** | Chosen. A node that a revoked client can reach is nearly always one that the admin can. No availability is lost |

The node that records a revocation answers with a signed notice, which the command carries to all. A node that is alone or in doubt takes it
too: a revoked admin cannot make one there, so cannot use it to revoke the others. It is signed with a key of its own, so that it is no token.
In the same trial all five nodes then refused the token.

Its test found another fault, in half of its runs. A new token works everywhere at once, but for 2 s only the catalog members' nodes list it. If they
died then, it could be used and not revoked. A node now enters any token that it is shown.

What remains is nodes that no message from the admin reaches by any path. By the argument above they must serve, so the command names them.

## A gateway's certificate is not a catalog member's

A gateway on a storage machine has a certificate for that host from the same authority, and could have posed as its etcd while the node was down.
Nodes now require a member's certificate to be fit for a client too, as they do of each other. Members get `--peer-cert-allowed-cn`. Its help
speaks only of callers, but in 3.4.23's `pkg/transport/listener.go` the check is in `baseConfig`, which `ClientConfig` uses too. That half is read and not tested.

## The join file holds the authority's key

The alternative was a signing service, to which a joiner shows a one-time secret. The first three nodes would have
nobody to ask, and some nodes would hold the authority's key for ever. Instead `join` signs the node's certificate
on the spot and keeps only that. The price is that `join.json` is the cluster's master key.

`init` names the first three nodes, rather than letting the first three to arrive take the role. A viewer's file needs
their addresses anyway, and "start a catalog if no seed answers" would split the cluster whenever a seed was slow.

Ids come from a compare-and-swap on a counter. All joiners ask the same seed first, and it takes them one at a time,
since 240 rivals for one key would mostly fail. 240 joins begun at once, on loopback addresses of one busy 32-core
machine, got 240 different ids, and all nodes served after 11 s (one run).

## Local clusters

- **A lock, not a pid file, says which process is ours.** A pid can be reused, and `down` would then signal a
  stranger. A POSIX lock ends with its process, names its holder, and survives `exec`, so it works for etcd too.
- **Ports are held, not only probed.** Between a probe and a node's bind, another `up` could choose the same port.
  `up` binds without `SO_REUSEADDR`, which fails if anyone has the port, and then sets it, which lets the node in.
  The ports are outside the kernel's ephemeral range, so no outgoing connection takes one while its node is down.
- **etcd has mutual TLS on loopback too.** Otherwise any user of the machine could rewrite the catalog. Unix sockets
  would also have done, as a second code path that deployments never run.
