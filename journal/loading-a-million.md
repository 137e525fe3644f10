# A new controller's load of a million scans

A controller reads every entry before it plans a repair, or answers a search or `status`. That once took minutes. **On 32 cores a search is now [answered 7 s after the election](#parts-that-are-joined).**

A million **planted** entries, as in [a million scans](a-million-scans.md), were in three voters of four nodes with TLS. All shared three cores of a machine at a load of 13 to 127,
so the times are rough, and the CPU is the better guide. Each figure is one run.

| | The load, s | From the election to the first repair job, s | The controller's CPU for the load, s |
|---|---|---|---|
| One page at a time, parsed on four threads | About 115, inferred from the next column | 155 | Not measured |
| **Four ranges at once**, which is kept | 95, 72 | 114, in the second run | 165, 123 |
| The same, with glibc's fast bins off, under a profiler and at a higher load | 126 | | |
| Four ranges, and a JSON reader of our own (c413cb3c) | 63, 71 | 103, 114 | 107 |

**Ranges.** With one page in flight, the cores were idle for a quarter of the time. Names can be anything, so the ranges cannot be fixed beforehand. But each page already ends at a prefix,
and a thread gives away what lies past it whenever no other range is waiting. A page is tried three times, where one slow answer used to start the whole load again.

**The limit is now CPU.** The controller and the voter that answers need 160 to 215 CPU-seconds, or 53 to 72 s of three cores. Of the samples, allocation takes a fifth, the JSON lexer and our check of the nesting
about 8%, and etcd about a third. Each entry is parsed twice: as base64 inside etcd's answer, and then by itself. We had suspected the single page of being the whole cause, and it was the lesser one.

| Option | Why not |
|---|---|
| Our own reader for plain JSON, which left anything unusual to the library | Built, and reverted. It seemed to save a third of the controller's CPU, but a second run without it cut that to an eighth. And it is a second parser of untrusted text, for an event that is rare |
| A standby that keeps a mirror | Not built. It would end the wait after a failure, though not after a full restart. It takes 1.3 GB more, and the controller would have to keep each change until the standby has it |
| Entries without their descriptions | Not built. Repair needs only a small part of an entry, but it changes the stored format |

The 40 s after the load were not profiled. Every planted scan is damaged and lacks its commit records, which is the planner's worst case.

From a full restart to an open took 20.4 to 25.2 s in six runs, against an aim of 30. Opens and searches were timed while the controller worked on a million damaged scans on the same three cores, at a load of 127.
They missed their aims: the medians were 17 ms for an open, 122 for a page of 100, 210 to 440 for a search with up to 100 results, and 450 to 980 for 1,000. Two runs with the reverted reader were worse, at up to 30 ms for an open and 1,700 for 1,000.

## With gRPC, and indexes that are built apart

etcd has since been [read by gRPC](speaking-grpc.md), and the figures above are from before that. We profiled a start with 100,000 planted scans whose files and commit records were really on three nodes, on four busy cores.
An entry's load took about 66 µs of the controller's CPU: 28 to parse and decode it, and **20 under the mirror's lock**, of which half was the search index. So no number of cores could load a million in under about 20 s.

Each page now gets an index of its own, which is spliced in. There are eight threads, and SHA-256 is looked up once. These were timed only together, by `benchmarks/control/starts.py` on a quiet machine of 32 cores, by turns with 3a3b994d.

| | Before | Now |
|---|---|---|
| The load of a million planted entries, s | 23.9, 26.0, 26.2 | 14.5, 14.2, 11.4 |
| From `up` until a node with 100,000 tiny versions and their commit records serves, s. Its disks are in memory | 2.3, 2.3, 2.4 | 2.2, 2.1, 2.0 |

That missed the aim of an answer within 10 s, and the load is only its first part. The same profile showed what follows it, and these changes were not timed at a million.

| After the load | Now |
|---|---|
| A search waited for the comparison with every commit record | It does not, if etcd has run without a break |
| `status` made that comparison a second time. Past 15 s, the node that was asked would then load the catalog itself | It waits for the controller's comparison |
| The first audit took about 35 s. For each version, a node looked at all of its disks, even if it had nothing of it | It lists its versions once for a batch, and passes over the others. Those that it has cost as before |
| The controller names every version to every node, which is 240 million for a large cluster | Unchanged. It needs a list of versions for each node |

We designed a standby again, which would catch up by etcd's revisions, and did not build it. It would spare only the load, and `status` needs the comparison and the audit too.

## Parts that are joined

A profile of 300,000 planted entries on four cores gave 69 µs of the controller's CPU for each. **8 of them were still under the mirror's lock**, which alone makes 8 s at a million, however many cores there are.
They went to six searches of the sorted map of subjects, the hashes of the name and the version, and the first touch of new memory. Another 3 µs freed old placements under the lock of their shared cache, which a load only flushes.

Each thread now applies 64 entries to a small mirror of its own, with placements of its own. Under the lock, the containers' nodes are only moved across, each next to the one before. If the whole already has
one of those subjects, as after a load that failed, the entries are applied one by one as before.

| | Under the lock, µs an entry |
|---|---|
| Before | 8.2 |
| Joined, with the hash tables' own `merge` | 7.0. It rehashed the whole table again and again |
| Joined, with their nodes inserted one by one | 2.3 |

More threads then help. These are single runs at a million, on a quiet machine of 32 cores. The search is for a UID that no scan has, and is timed from the election.

| Threads | The load, s | The search's answer, s |
|---|---|---|
| 8 | 9.8 | 11.4 |
| **16**, which is kept | 5.7 | 7.0 |
| 32 | 6.5 | 8.4 |

**The aim is met only where the controller has the cores.** An entry still costs it about 50 µs, half of that in JSON, and etcd takes its share. Four cores that also ran all the voters loaded 300,000 in 5.0 s, where they had taken 5.8.
`status` waits for the comparison with the commit records too, and was not timed at a million.
