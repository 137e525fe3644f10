# Doubting the catalog when its witnesses are away

## The problem

With two of a name's three keepers down, a reader trusted the catalog. If that had been rolled back, a new client got the
older version, and a replacement then lost the newer one. Writing the story showed three more ways to the same end, each
now a test in `tests/control` that failed on the release:

- A listing asked only about the names that it had found, so it could lack a new one.
- One keeper down and one on old disks left a stale third to decide.
- An old catalog called nodes lost that had since returned and taken the newest marker.

## Options

| Option | Result |
|---|---|
| Refuse whenever two keepers are silent | On paper. Exact, but a rack's loss would close scans whose data is all there |
| Let the controller vouch, for one term and one etcd election (7dcf6dc) | Built. Three tests of ingest under faults failed: they freeze the controller while two nodes are dead, and its successor could never prove anything again |
| Hand the proof on in heartbeats | On paper. It leaves out the seconds without a controller, in which changes are still acknowledged |
| **The proof holds while two of etcd's processes run on** (da8ccf5) | Chosen. Nobody can put a copy under a running process. It costs one key and one number in each heartbeat |

Within a term the check is cheaper. A copy from before the last pulse lacks that pulse, and a later one must hold an
election before it serves, which changes raft's term.

Our first version of the key held only the runs that the new controller could see. That dropped a frozen member, and
freezing the next one then closed the names. The key now keeps one run for each node.

## A node with old disks

We wanted such a node to stay out of the vote until it had caught up. But it cannot tell an old disk from a restart, so
every restarted node would have to wait, and a full restart with one node dead would close the cluster. So a marker is synced
on three nodes and not two, and a reader who misses one keeper also asks the node that would have stood in for it. One silent
and one forgetful node then leave one that knows. etcd's members, which do vote, [already stay out](catalog-members.md).

The price is availability in one case: a full restart with two nodes missing. Nothing that runs can then tell it from a
roll-back, and only an operator can say that the nodes are gone.

## Freeing what nothing mentions

This sweep and its seals [were later removed](only-a-record-deletes.md), after they deleted acknowledged scans.

A segment's name has a hash and not its scan's name, so no marker can say that it is dead. Keeping a list of dead ids in each
marker would grow for ever, and miss ingests that never committed. We use the negative proof: every node answers, and no
marker names it. That would wipe the disks if the notes were lost with the catalog, so a note of its own, the seal, must
have survived too.

## What the simulation found

Schedules that lose the catalog used to disturb only one node. With that limit lifted, and no operator to discard data, the
new code broke three times in the first 4,500 or so schedules.

| Bug | Fix |
|---|---|
| A wiped node started first, beside an empty catalog, and took the cluster for new. The release has this too | It needs a second node, and asks two for their rosters |
| A commit's marker arrived after the catalog was lost and its data swept, and revived a version with no data | A sweep leaves a time on every node. An older change must pass through the catalog again |
| The catalog was lost, swept and then put back from a copy, and a slow client committed the swept ingest | The sweep leaves the ids too |

Of 4,000 schedules after those fixes, one failed (11826, at 703c19f). Of four nodes one was draining and one dead, so a marker
had two copies. Then one holder froze, the other got old disks, and the catalog went back. A draining node now takes
the third copy if no other can.

We then ran 12,000 schedules after each round of fixes. Five failed, then three, then one. After the last fix, 20,000 new ones passed.
All nine lost or rolled back the catalog.

| Bug | Fix |
|---|---|
| A controller of one catalog held the same term's revision as the controller of the next, and dropped its changes (two schedules) | A write requires the term's holder too |
| `drain --forget` was undone by a loss of the catalog a second later | Nodes store it before the answer |
| A marker got two copies because a controller that was cut off called a good node down | With fewer than three up, the others are offered it too |
| A node with an old roster asked the old keepers, and not two nodes that had just joined | A witness that knows of more nodes says so |
| A reader answered from stale keepers though the catalog was already flagged as behind (three) | It reads the flag whenever a witness is silent |
| A copy from after the last pulse repeated revisions, so the controller missed that flag and never rebuilt | An election of etcd amid changes ends the term |

One of 6,000 after that failed (53417). A commit that was not yet marked was lost with the catalog, swept, and then put back with a
copy, so it replaced a scan with no data. A keeper now turns its marker away for good, and the name is rebuilt. Then 12,000 passed.

The table's fifth fix narrows a gap and does not close it. In two of its schedules all three keepers were away for a change, the catalog
went back, and the stand-ins were then away in their turn. To close it, a reader would have to hear five of its six witnesses, or
the controller. Then any two failures that include the controller would close every name of a six-node cluster, where now they close
two in five. We kept the availability at first.

## Closing that gap

The price went away once we saw that the proof by etcd's processes needs no controller. A reader that misses two witnesses reads `runs`,
reads the name again and pings the members' nodes. So it now wants five of six, and failures that include the controller close no name at all.

| Gap | Options | Choice |
|---|---|---|
| The stand-ins were beyond the sixth node | Let none stand in there: with a fifth of the nodes down, 1.7% of names could not be marked. Ask every node while the catalog is in doubt: two dead nodes of 240 would close every name after a restart. Ping the members at each open: exact, and more load where a rush has least room | Stand-ins come from the first 16, and a reader asks those unless a fresh heartbeat vouches for this Raft term |
| A marker on two nodes | No reader can tell, so only the writer can refuse | It refuses if four or more nodes serve. With three, one failure must not stop ingests |
| Two nodes lose a marker and the third is silent | An emptied node could abstain, but one with old disks does not know it | Left, as outside the promises' assumptions |

A restart with two nodes missing now closes every name of a small cluster, where it closed two in five of six nodes. That showed that `rebuild --force`
had never opened the names that the silent nodes kept: its test had a lucky name. It now declares those nodes lost.

## The last gaps

**Six witnesses while a heartbeat vouched.** A copy can reach the same Raft term again, so the shortcut was not exact. We first had a reader always ask 16.
In `rush.sh` (240 nodes, 400 clients, ten opens each, six rushes of each build, alternately) no client failed, and the slowest 1% went from 0.84–1.24 s to 1.43–2.18 s.
We took that for affordable, but an hour later the host was slower, and up to 21 of 400 failed in each cluster's first rush, probably from the handshakes between nodes.
So a reader in a cluster of over 16 asks six, and pings etcd's members meanwhile. It asks the other ten only if two of the runs that the last heartbeat named do not go on. That is exact, and needs no clock.
In nine rushes of each build, on three new clusters each, none failed. The slowest 1% took 1.6–2.6 s, both with this and with the old shortcut.

**Nodes that have just joined.** The story found three ways, each now a test: the marker was only on nodes that the reader did not know; a listing never learnt
of new nodes; and 36 nodes joining four pushed the old keepers out of a name's first 16.

| Option | Why not, or why |
|---|---|
| A node registers only once the others know it | Nodes could not be added beside two dead ones |
| Each writer spreads its roster first | 240 broadcasts for each join, and a quorum to judge for each name |
| A flag in the member's record | Older nodes drop it, and every order needs two forms |
| **The new node refuses markers until it has told the others, and says that it is new until the controller has moved them** | Chosen. Writers already pass over a keeper that refuses, and a settled cluster pays nothing |

Lost nodes are not waited for, even awaited ones. With two of four lost, they would stay awaited until their markers were on three nodes, and the new nodes would wait for them.

**Two forgetful nodes and a silent one** stays. Take two histories: in one a commit is marked on A, B and C, then A, B and the catalog go back and C dies; in the other
the commit never happens and C dies. Every running process has the same state in both, and the second must serve. More copies only move the count.

## Seals that come back

A node got its seal only when it held nothing unaccounted for, and a sweep needed all seals but one. So two nodes that were put back to 0.1.0 folders
within about 15 s, or before either was swept, blocked each other for ever.

| Option | Why not, or why |
|---|---|
| Take a folder that has markers for sealed | A node that lost some of its notes has markers too |
| Spare only the versions on the unsealed nodes | It frees new versions whose keepers all went back, and still leaks the old ones |
| **Seal a node as soon as a sweep would be allowed** | Chosen. The sweep would have led to the same seal later, so nothing new is risked |
| **Also while the catalog has run on since then** | Chosen. Such a catalog names every live version, whatever the nodes have lost |

## Waiting for frozen keepers

A reader waited 1 s for the keepers before it asked the controller. With two of them frozen, a `slice` command opened twice and
failed after 2.5 s. It now asks after 250 ms, and the command fails after 1.4 s.

One old story was wrong. It killed a node and at once counted the orders that it was owed, but a controller that has not
yet noticed may announce a move to it. The story now waits 2 s, and its count is still exact.

## The rules in detail

These are the rules of 0.5.0.

### Two histories of a name

If blank machines are founded again, or the nodes that know a name are given up, that name can be ingested as if it were new. No version is lost when the
old nodes or their disks return. Once all but one answer, one of the two keeps the name, and the other becomes a scan of its own, named `NAME~ID` with its version's id.
After a second founding the one that was ingested first, by the nodes' clocks, gets the name back, under a number above both. After nodes were given up, a version that was ingested since keeps it.
One that merely came back older gives way to the version that had replaced it, and one that had been removed is removed again once one of its holders, or a metadata replica that had any free space, is back. The exception is a removal by release 0.3 of a name that also had an abandoned ingest, or 32 versions: its tombstone does not show which version was removed, so the scan is kept. A lost undelete, correction or rename is repeated in the same way. A second founding numbers its versions from 1, so it can repeat a name's old numbers until the old nodes are back.

### How damage is noticed

Each entry has a checksum. A damaged one is deleted, and the catalog is rebuilt as if it had forgotten it.

A member's answers count only once it has been compared with a quorum since its start. Another 2,048 keys are compared every 10 s, or less
often if that would take over a hundredth of the time. A member that differs from most others is replaced.
