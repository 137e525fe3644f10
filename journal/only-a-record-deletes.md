# Only a record deletes, and data describes itself

## The problem

Random kills and partitions lost nothing, but two ordinary mistakes of an operator did.

| Mistake | What happened |
|---|---|
| The first three of twelve machines were reinstalled, kept their data disks, and started first | They took themselves for the whole cluster and deleted 9 of 20 scans |
| One of two racks was destroyed and replaced | Three of 100 scans had all three markers in that rack. They vanished, and their surviving copies were deleted |

Both deletions came from the sweep, which freed whatever no marker named once every node had answered. Its proof was only as good as the
list of nodes and the markers' survival, and [seals and fences](doubting-the-catalog.md) had been added to shore it up. A segment's
name held a hash and nothing else, so data that lost its markers could not be put back either.

## Freeing

| Option | Why not, or why |
|---|---|
| Give the sweep one more condition | Each of its conditions had been added for one story. The next mistake would need another |
| Free only on the catalog's orders | Safe, but every rebuild and every node with old disks would then need an operator |
| Free a version whose number is below its name's current one | Numbers can repeat after a forced rebuild, so it is still a guess |
| **A marker lists its name's last 32 ended ids** | Chosen. It names the very version, outlasts the catalog, and adds 20 bytes for each |

We had once turned such a list down because it would grow for ever. Bounding it costs only that older leftovers wait for an operator.
The seals, `sealed-runs` and the fence's time are gone. The fence's ids stay, since an operator's discard can still race with a restored
backup. We also deleted the commit's own look at the fence, and put it back: without it the catalog briefly names a version that has no data.

## Where a holder keeps its record

| Option | Why not, or why |
|---|---|
| Make every holder a keeper | A node reads all of its notes at the start and holds them in memory, and each election of etcd surveys them. That is 60,000 notes a node, not 750 |
| A reserved extent inside the version | No new files, but every tool that walks segments would have to know of it, and it would be on one disk |
| **A file of its own, whose name holds its rank** | Chosen. A listing tells a node everything but the content, which is read only in a recovery |

Only marked markers are sent, so no record describes an uncommitted ingest. A commit tells at most 16 holders, since telling 240 would
need a handshake with each, and the controller tells the rest. The same pass gives an upgraded cluster its records.

By calculation, a record of a 240-node layout is one or two blocks on two disks, so 6,000 scans cost each node 50 to 100 MB. A node's list
is about 75 bytes a version: 110 MB for the whole cluster at 6,000 scans and 1.1 GB at 60,000, on each rebuild and every ten minutes.
That is of the order of the audit that each new controller already makes. It has not been measured at that size. Each node's period is between
nine and eleven minutes, so the periodic lists come to about 1 MB/s at 6,000 scans. Asking only for changes would need a log on each node, and a digest would
differ on every node of a layout after each ingest.

A catalog that has gone back beside keepers that lost their disks needed two more things, and neither is a new round trip. A witness answers
from its records as well as its markers. And before a survey, a node adds its latest record to its markers: a catalog that went back lacks the
latest change, so one record is enough to give it away.

## Knowing the cluster

The roster is now also a note on the data disks. Where no roster has survived, a rebuild still waits for the nodes that a layout names.
That does nothing for seeds that are replaced, disks and all. So a node that hears no
controller announces itself to the seeds each second. At first, a seed that remembered nothing listened for 2.5 s before it took part.

The new schedules of mistakes found two gaps in this, each within the first 600 seeds:

| Gap | Fix |
|---|---|
| A blank node that was not a seed won the election, and asked the seeds before they had heard anyone | A listening seed delays its answer |
| Blank seeds beside a catalog from a backup asked only one another as witnesses | A node that remembers nothing reads the members first |

The roster on the disks brought a bug of its own, in 3 of 5,004 schedules of random faults. A node with old disks now had an old roster, and beside an
empty catalog it brought a forgotten node back. We first let forgetting raise the counter that ordered the accounts of a node's absences, which mended one
duty of three. The promise checker then lost the undoing of a drain with the catalog. Two accounts of a duty had no order, so the first to reach the
catalog won: a backup, an old disk, or a node that had been down. Every change of duty now carries a stamp, as a marker does, and the later stamp wins wherever
two accounts meet. A plain counter would repeat after a restored backup. Before the stamp, 22 of 160 schedules of mistakes failed.

Settings had the same fault, and got the same stamp.

## Telling a first start from a replacement

Blank seeds that started while every other node was down still passed for a new cluster. They answered "no such scan" and gave out used
version numbers. Nothing on them could say otherwise, so only something outside those machines can tell the two cases apart:

| Option | Why not, or why |
|---|---|
| `join` marks the files from `init` as used | The mark lands on the machine's own copy, which is lost with it. The replacement gets a fresh copy |
| A flag or a command that founds the cluster | It is one more step in every installation, and a script that sets up machines would repeat it for replacements |
| The files may found a cluster only for some days | An installation that comes later fails, and a replacement that comes sooner is not protected |
| A client refuses a cluster that lacks nodes which it remembers | The cluster stays open, so a client that has never connected gets the wrong answer |
| **The admin's file founds the cluster at its first use, and then loses that right** | Chosen. That file stays with the operator, who already runs `status` with it after setting up |

The rule is that an empty catalog opens only beside a node that remembers the cluster. The settings' stamp is that memory, so nodes store nothing new.
The rule replaced the seeds' 2.5 s of listening, and the delayed answer that went with it. A file from an earlier release never had the right, so an upgraded
cluster is protected at once. What remains is a copy of the file that was made before its first use, and is first used, by another user, while blank seeds run alone.

## The gate that we did not build

Checking once for each start of etcd, and not at each read, would replace the witnesses, the newcomers and the controller's word: about
600 lines by estimate. We did not take it. After a power cut with two of 240 nodes dead it closes every name until an operator acts, where
the witnesses close 0.4%. It also closes every name after each restart, until a controller has been elected and has surveyed all markers.

## Ingests beside a slow catalog

Each node of an ingest read the catalog when it opened and when it sealed, through two of three hosts. A host has 64 threads, so with etcd
at 200 ms a round it passes about 320 reads a second, by calculation. 64 ingests on 240 nodes make 30,000 at a time, which time out in the queue.

| Option | Why not, or why |
|---|---|
| Wait longer | The queue fills with requests whose callers have left |
| Trust a first seal without asking | A token could then fill a wiped node's share of a committed version with other bytes |
| Cache the answer for a second | One more timer, and a stale yes |
| **Share one read of all pending ids** | Chosen. A node has one call in flight and a host one read, and no answer is older than its question |

With 64 local nodes and etcd frozen for 250 ms of every 260, 64 ingests at once all succeeded, in 27 s on a busy machine.
