# Why keys still cannot be changed

A stolen node folder means building a new cluster. Changing the token key alone would not mend that, and would look as if it did, so nothing was built. The folder gives three things:

| It holds | To take that away |
|---|---|
| The token key, which also signs tokens of the role `node` | A new key that the thief can neither fetch nor set. Nodes know each other only by that role, so the key must be signed by the cluster's authority and sealed to each node's certificate, including those of nodes that are down |
| A certificate that etcd accepts | A revocation list in every member. Until then the thief reads the catalog, with its refresh tokens and its key for pseudonyms |
| The same certificate, which clients accept for any node | That list in every client file and gateway. Until then the thief can pose as a node and collect new tokens |

The passes of renamed scans are also made with the token key, and are stored in their records. Every token and `join.json` would have to be issued again.
