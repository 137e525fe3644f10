# A million scans

Nothing had run with more than 100,000. We read the control plane for work that grows with the catalog, and then planted a million entries in etcd with `catalog_bench entries`.
**They have a DICOM series' attributes, and no node has any extent or commit record of them**, since those would be 7 million files. So the controller finds every scan damaged, which is its worst case,
and a node's own start is not measured. There were four nodes and three voters, in tmpfs, on 12 shared cores of a machine at a load of 40 to 110. Each figure is one run unless it says otherwise.

| Among a million | Aim | Measured |
|---|---|---|
| From a full restart to an open by name | 30 s | 11.4 and 10.1 s. Before these changes, on two cores, none had succeeded after 90 s |
| An open | 10 ms | Medians of 5.2 to 7.1 ms in four runs, and a p99 of 15 to 39 |
| A search with up to 100 results | 200 ms | 114 to 143 ms. In a run beside a search that read every entry, 181 and 239 |
| A search with 1,000 results | 200 ms | **412 to 550 ms**, and 677 in that other run |
| A page of 100, and of 1,000 | 200 ms | 67 ms, and **240** |
| `status`, with every scan damaged and the audit unfinished | 1 s | **Over 20 s** |
| The controller's load | | About 2 minutes before, and about 90 s after. It then holds 1.3 GB, and 2.1 GB with every scan damaged |
| etcd's file | | 2.1 GB |

`catalog_bench controller 240 1000000` times the controller's part alone, for whole scans. The index answered in 1 to 129 ms, so a large page's time is in reading and checking its entries.
The count for `status` took 304 ms, and 459 with a node down.

## What grew with the catalog

| Work | Why it hurt | Now |
|---|---|---|
| A pass over the entries | etcd 3.4 visits every key of a range, whatever the limit. That took 110 to 200 ms for each page of 1,024 | A page ends where its keys stop sharing a prefix, whose length follows how full the last page was. A listing asks the controller where its page should end, as a hint |
| Comparing voters at a start | Every key went through JSON twice, and nothing opened until that ended | Past the first 2,048 keys they compare etcd's own hashes, through its peer port. Hashes can differ harmlessly, so keys still decide any difference |
| Comparing them later | The same minutes, on the thread that restarts etcd. A hash would block the voter's writes | 2,048 keys at each turn |
| A search | A microsecond a scan, under the controller's lock | Below |
| The controller's load | One thread, mostly in JSON | Entries are parsed on four threads while the next page is read |
| `status` during that load | Each call loaded the catalog itself | It waits for the controller |
| A page of the list during it | It surveyed the commit records of every later name | Only those of its own names |
| The orphan scan | Each step took the SHA-256 of every name, under the lock | The mirror keeps maps by hash and by id |
| Planning | Any change of a node looked at every scan in one tick, under the lock that heartbeats need | 16,384 scans a tick, and the 1,024 most urgent jobs of each kind at every tick. A smaller catalog is planned as before |
| `status` | Set operations for each scan, and a placement for each degraded one | Facts are kept for each layout. Past 10,000 degraded scans, a missing node or rack is taken to have an even share |

## The search

| Option | Why not, or why |
|---|---|
| An inverted index of values | No help for `*flair*` or a range of dates |
| Trigrams | UIDs are digits, so every scan has every trigram |
| One buffer of all text, searched with SIMD | 500 MB for each search |
| **Columns in blocks of up to 255 names** | Chosen. A condition reads one column, and tests each distinct value once. Blocks are copied when they change after a snapshot, so a search holds no lock |

Only the chosen one was built. A seeded test compares it with the filter that judges single entries.

## Small entries

We first meant to share layouts by reference. We [packed their spelling](storage-design.md) instead, so that a commit record still stands alone. Most of an entry is now the scan's own description.

## Large entries under a shared barrier

When the keys of one barrier were too large for one answer, each caller fell back to a barrier and a read of its own, with fresh deadlines. That added work just when etcd was busy.
The round now reads its keys once, in halves, within the deadline that it had.

## Open

- A million scans on 240 real nodes, each with its 17,000 commit records. Does a node's start fit the 30 s?
- The controller still asks every node about every scan, and holds all nodes' lists of commit records in memory at once after a restart.
- A rebuild from the disks, which only a lost catalog needs, is no faster: 60,000 names took 113 s.
- With a million, a lost node's scans are found over about 40 s, and repair's count of jobs shows only those of one tick.
- A search that cannot use the controller reads every entry.
