# A review of the design

The code and the manual were read once through, against the style that the project aims at, and the product was
tried from a fresh clone and from both packages. Geometry's kernels and the file readers were not read line by line.

## Finding one's way

| Question | Finding | Done |
|---|---|---|
| Where is the slice graph? | `src/client/slice_graph.h`, which the architecture page names | |
| Is a format added in one place? | A reader, two declarations and one row of a table | |
| Is an operation? | On the client, one `flow::Job`. On the nodes, three places: the job, `wire::Leaf` and a branch in the tile session. No page said so | The architecture page lists them. With one computing leaf, a registry would be guesswork |
| Does each folder use only those above it? | Yes, except that `formats` takes the phantom from `bench/reference` | Stated |
| Long files? | None has 400 lines | |
| Written twice? | Of 16 matches by shape, one was real: the store had a thread pool of its own | Merged into `base/pool.h` |
| Dead? | A count of each header's names found one unused constant, `kBlock` in `geometry/blocks-inl.h` | Left |

## Assumptions, against their documents

| Assumption | Document | Finding |
|---|---|---|
| A full submission ring empties if submitted again | `io_uring_setup(2)` | Wrong. While completions overflow, a submission may fail with `EBUSY` until some are reaped, and the retry reaped none, so it could spin for ever. Fixed; never seen, and no test reaches it |
| etcd's memory and history stay bounded | Its maintenance guide | They need compaction and a snapshot count, and both are set. The [soak](soak.md) shows them levelling off |
| A transaction has at most 128 operations | etcd's default | The simulated catalog asserts it |

## Faults

- One [disk that hung](hung-disks.md) held up its whole node. Fixed.
- A failed disk brought back versions that had been freed, for good. Fixed, unless the node restarts in between.
- Two examples in the manual asked for an anatomical view of `head`, and the demo's `head` has no orientation. Two
  pages gave different orders for removing a node. One said that opens wait for a quorum; they fail. Fixed.

Still open: after a rebuild of the catalog or a node's roll-back, dead versions stay on the disks until
`rebuild --discard-unmarked`. That is the price of freeing data only on a written order.

## Tests that were changed after they failed

| Test | Judgement |
|---|---|
| Healthy hard disks may give up 2% of reads, not 0.2% | A real loosening, and justified. A queue that is ten seeks longer is 80 ms late, a moved read is still right, and the other devices keep 0.2% |
| The slow disk's p99 | It is held to 1.25 times that of a healthy twin with the same reads, over 20 seeds. Sound |
| The fall-back to an older copy, by a flipped bit | It needs every blob back and the loss stamp moved, so the damaged copy was read. Sound |
| Two nodes outlast the loss of either | The data does, but the scan opens only once there are two nodes again. The guarantees now say so |
| Losing both copies | Split in two: a source that can be read again must succeed, and a stream must be refused. Stricter |
| `assert_two_copies` | It forgave a refused open even with one node out. Now only with two |

Can one loss refuse an open for lack of marker keepers? No: an open needs all of them but one. On five nodes, 30 opens
made straight after freezing or killing each node in turn all succeeded at the first try, the slowest in 0.6 s.

## A second reading

By a reader who had not seen the code, starting from the README, with the ingest, export and format code read line by line.

| Question | Finding | Done |
|---|---|---|
| Where is the slice graph? | Found from the architecture page at once. Its header lists the four operations, and says where the leaf is | |
| A file format in one place? | Nearly: one new file, two declarations and a row. The order of the rows matters, so a table beats self-registration | The page now names all three |
| An operation in one place? | On the client, yes. On the nodes, still the three places above | |
| Is each file one job? | `export.cpp` held both the graph and its leaf | The leaf is `client/box_reader` |
| Written twice? | None of the 15 matches by shape is real. Reading found two: TIFF had its own loop for strided reads, and `formats` and `bench` each have a `parallel_for` | The first now uses `formats/dense` |
| Dead? | The benchmarks of the readers alone, of transfers and of Python overlapped | One benchmark of [every feature](runs/features.md) |

### As a new user

`./run demo` and `./run package` worked in a bare Debian 12 root. The `.deb` was then installed in three `systemd-nspawn`
containers on a private network. A cluster made there outlasted an upgrade in place, a killed etcd, a killed node and a reboot of all
three, and one node was then moved to the archive.

| Tripped over | Done |
|---|---|
| The documented `sudo -u microtome microtome join` could neither read the join file nor make the disks' folders | `join --user` |
| No page said how to start the gateway's service, and its folder did not exist | [Packages](../docs/deployment.md), and the `.deb` makes it |
| That service could read a node's keys | Its unit hides them |

### What the readers assumed

131 variants of NRRD headers, Zarr metadata and a client file, as editors and other systems might save them, each gave the right
scan or a refusal. Reading the code found three wrong results that they did not.

| Assumption | Checked against | Done |
|---|---|---|
| An OME-TIFF's pages follow its `DimensionOrder` | tifffile, which obeys `TiffData` | So do we. Such a file used to give shuffled planes, with no doubt |
| A Modality LUT needs only a doubt | DICOM PS3.3's LUT Descriptor, and pydicom | It is applied. Real values used to be wrong |
| A NRRD vector may have any length | Its space's number of axes | `(0,5,0,0)`, with a decimal comma, used to be read as (0, 5, 0). It is refused |

## A third reading: 7c4d9c4 to 0.2.0

By a reader who wrote none of it. The whole diff of `src/` was read, with the code that uses layouts.

| Fault | Shown by | Done |
|---|---|---|
| The gap after each image's mapping cost two of the kernel's 65,530 mappings. A Python list of slices ended at 33,130 with "cannot get 0 MiB" | `tests/base/pages_test.cpp` | Only 4,096 mappings at a time get a gap |
| Past 50 million extents, which 45 TB is, `status` took any two nodes to share extents alike. With that limit at 0, 13 simulated nodes of one side down gave "1 unreachable" | `Sides.NodesOfOneSideShareNothingAndPartnersShareMuch` covers the new count, but no test is past the limit | It counts the rows of the layout's table |
| An export's 2 s left out its open, so it failed after 2.2 s when etcd's leader was one of two frozen holders. The [outside check](independent-check.md) found it | `test_an_exports_two_seconds_include_a_slow_open` | It counts, as for a slice. 48 exports then failed within 1.52 s |
| `ClientOptions` grew while the library's name stayed `libmicrotome.so.0.1`, and three releases all called themselves 0.1.0 | Reading | 0.2.0 |

These were tried on real processes, and every export and slice was exact:

- Rolling upgrades of six nodes from 0.1.0 and from 7c4d9c4, members first and members last, with old and new commands at each step.
- 64 nodes with sides that grew by five, drained one, wiped one, lost their catalog, lost all but one node of a side, and got them back.
- A whole side killed halfway through an ingest, and then one more node.
- All 64 nodes put back to 7c4d9c4 with a scan that had sides. Its sweeps refuse the unreadable entry, so the scan was whole afterwards.
- Six viewers over 68 replacements of changing size and type, with removals. None went back, and none lagged by over 0.8 s.

Left as they are:

| Finding | Why |
|---|---|
| A version that loses its sides rewrites nearly every copy, just when copies are short, and never gets them back. With two or four racks, one that is off for 30 s does it | The other choice overloads the smaller side. The architecture page says so |
| Seats are dealt afresh when a node is removed, so versions no longer converge on one layout. 20 removals gave 20 layouts, and a process keeps 16 tables | 256 look-ups among them took 0.8 s, and an audit's batch of 256 has 10 s |
| An older node that joins is added to layouts with sides, which it cannot fill, and that holds up their repair. Read, not run | The upgrade steps forbid it |
| `flow/gather.cpp` has 475 lines, and `cluster/keeper.cpp` has taken on lone resets | Each is still one state machine |

No match by shape is new, and a count of names found nothing unused. The answers about the slice graph, formats and operations stand.
`./run demo` from a fresh clone, the archive, and a three-node deployment from the `.deb`'s files on loopback worked as written. The
services were not run again.

| Changed test | Judgement |
|---|---|
| A node's folder is renamed before it is removed | Its assertions are the same. It no longer covers `rm -r` in place, which can fail because the node labels an emptied disk again |
| A story that ends the program has caught a planted bug | Fair, since the suite then fails. Nothing first shows that the unplanted program passes, which was so before too |
| An ingest's nodes check through the relay, not a rumour | Stricter on answers: every node, no write, and refusal at once. It no longer bounds the catalog's reads, which the design gave up |
| Two tests of the verdict beside lagging nodes were deleted with [the rule that passed them](telling-slow-from-dead.md) | A real loss of cover, back to that of 7c4d9c4. The late failure that they showed is open, and the guarantees say so |

## A fourth reading

| Question | Finding | Done |
|---|---|---|
| Written twice? | None of 17 matches by shape is real. Reading found three: the two `parallel_for`s, two counts of cores of which one ignored the process's affinity, and the controller's recorded runs | One of each |
| Dead? | A count of each header's names, and of the Python and TypeScript functions, found none | |
| Can `status` be wrong? | Yes. A node asks all others at once, and its own handshakes counted as their silence. With a quarter of a core it showed 21, 19 and 18 of 240 healthy nodes as down. `drain --forget`, `rebuild` and an ingest's layout rest on the same probe | It waits on while its own thread is behind. Three more runs showed all 240 up, in 3.2 to 4.0 s, and a frozen node still costs 1.6 s |

### Why a node's operation is not one file

It is a job on the client, a value of `wire::Leaf`, and a branch in the tile session. To make that one file, an ask would carry a name and opaque
parameters, the session would call an interface, and operations would register themselves. We did not build it:

- The two halves are in different programs. The client library does not link the node, so one file would need a third library that both use.
- There is one leaf that computes. `fetch` and `prefetch` differ from it in how they use the disks and the cache, which no such interface
  would cover. The registry would have one entry, beside the branches that it was meant to replace.
- It changes the ask, and so the protocol that older clients speak.
- Slabs and levels needed no leaf. They are fields of `SliceRequest` that `geometry::Cut` reads, and the session knows only a tile's cost and how to cut it.

The time for that interface is when a second computing leaf exists to shape it.
