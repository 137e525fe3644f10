# Carrying an ingest through a node's failure

## The problem

A 60 GB ingest runs for minutes on 240 nodes, so it will meet a reboot. It must go on, and must still end with two
synced copies of everything. A gzip stream or a lazy array cannot be read again, and the client cannot keep what it
has sent.

## Options

| Option | Outcome |
|---|---|
| Spare nodes named in each placement row | Not built. Every reader would have to know the exceptions, and the extents already sent to the dead node still need a second copy |
| Drop the node, and top up once at the end | Not built. From the first failure to the end, a share of the scan has one copy, so any second failure in those minutes is fatal |
| Drop the node, seal, and top up at once | Chosen |
| Also send the source again if both copies are lost | Added after a fault run |

When a call to a node fails, routing pauses. The survivors seal what they have, and each pulls from the others the
extents that the smaller layout gives it, among those sent so far. Then routing resumes on that layout. Rendezvous
hashing keeps every surviving holder in place, so only the dead node's share moves. The pull is the same code as
repair.

The end of every ingest is that same step, failure or not. So the commit does not rest on the client's
bookkeeping: each node computes its own share and checks it against its sealed index. A node that restarted
between two batches has no open writer and refuses the next, so it cannot silently lose its first half.

## What we got wrong

- **Single failures are not single for the client.** In a fault run one node was cut off for two seconds, and
  another was killed 0.4 s after the cut healed. The ingest counted both as failed before the first share had been
  copied, and ended as unavailable. That was safe, but needless for a source that can be read again, so such a
  source now starts over, up to twice. Since [drafts](drafts-and-shares.md), only the lost extents are sent again, and a
  compressed stream is read again too.
- **Keep-alives shared the batches' locks and credit.** Reading the code showed that one slow node, holding up a
  seal, would starve the others of keep-alives until they discarded their writers. They are now empty batches sent
  outside both, and their answers are ignored.
- **Checking "pending" when a writer opens is not enough** to protect a committed version: a client could open,
  commit and then seal more. The node asks the catalog again at the seal.

## A test that asked too much

The check for two copies freezes each holder in turn and exports the scan. With two of five nodes already dead,
the frozen one was a third fault, and the open was refused for a moment, because too few keepers of the name's
marker answered. That is by design and says nothing about the copies. The check now waits out that refusal only;
an unreachable extent still fails it at once.

## A rolling restart

Dropping every node that fails wore the layout away: a restart of each node in turn left fewer than two, and a
stream could not start again. Three rules mend that, and `test_disks.py` runs them on two nodes and on three.

- A dropped node that answers a keep-alive is taken back at the next top-up, which is only that node's share
  being filled again. Taking it back at once was not built: it would pause the ingest twice for each restart. The
  nodes that stood in for it keep surplus copies, so the commit says so and the controller trims them.
- A top-up that cannot finish waits, for up to 60 s, for a silent node that had sealed something or is needed as the
  second node. Two nodes that die before any seal are not waited for, since their drafts are gone.
- Keep-alives now find failures, and start the top-up. Before, a source that stalled hid one restart until the
  next had taken the other copy. A keep-alive counts only if the writers were open from its start to its answer,
  because a node that has just sealed answers as one that has restarted does.
