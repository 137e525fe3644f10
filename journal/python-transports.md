# Python through a gateway, and in other processes

## The problem

The package needed a compiler, Debian's libraries and a route to every node. A client did not survive `fork`, and each unpickled scan made a client of its
own, with its threads and connections. A training set of 3,000 scans could not be handed to a worker.

## One Scan, two transports

`Scan` holds indexing, version floors and the rule that an overtaken slice starts again. A transport opens, lists, cuts and reads a box. The HTTP one uses only Python's library.
The gateway resolves planes and describes levels, so Python has no geometry of its own.

Moving the rule about overtaken slices into C++ was considered. The HTTP transport would then need a second copy, so it stays in Python, once.

## One deadline

A slice that started again got a new deadline. Passing its age down was not enough: if it also had to open the scan, that wait had its own 1.7 s, and a freeze was told after 2.6 s.
Through a gateway the check of the token did the same, and took 2.35 s. Both waits now end at `Deadline::cut_short_at`.

## Tokens in pickles

| Option | Why not, or why |
|---|---|
| Always include the token | A data set that is saved in a checkpoint would publish it |
| Never include it | A spawned worker, or Dask's, could not read without further set-up |
| Include it only for `multiprocessing`, and otherwise a link to the one scan | Chosen. It costs a request for each scan that is pickled plainly |

Loading a pickle asks nothing of the cluster. The scan is compared with the cluster's at its first read, in case the address now leads to another.

The first design had two faults, both reproduced on ea8b323's package. It linked to the newest version, so a pickle of version 1 gave slices of version 2. And a
loaded scan shared its original's connection, so closing that client broke it, though 0.4 promised a client of its own. Loaded scans now share one further connection for
each original client, and links share their sockets. A saved pickle also held the patient's attributes, and now leaves them out.

## Fork

The child drops its parent's transport unused, and connects at its first read. The native client has its own gate for `fork`. Python's `ssl` and
`getaddrinfo` release the GIL while they hold locks of the whole process, and at first nothing covered those. With a lock planted in the resolver, the child hung.
Each thread now holds a lock of its own round those calls, and `fork` takes them all. Sockets never block, so no wait is inside one; a slow name lookup does delay a fork.
A child also no longer cancels its parent's slices, which took the native client's locks. The native client's own name lookups are still outside its gate.

## Busy, far or dead

The first HTTP client gave up after 5 s without a connection or 60 s without an answer, so a frozen gateway broke the promise of 2 s. A plain limit of 2 s would
call a busy one dead. Now a request that has heard nothing for 0.3 s starts a probe of `/healthz`, and fails only when no connection has had a byte for 1.7 s.
The wait is counted in polls and not on the clock, so a long pause of the client is not taken for silence. What a kernel or a proxy answers is no sign of life.

An executor's threads delay the interpreter's exit, and cannot start in an `atexit` handler. So single requests run on the caller's thread, and the others on daemon threads.

## Strided reads

Release 0.4 split a strided index into boxes in Python, on up to 32 threads. The nodes now apply the step, so that code and its four tests of threads are gone.

## Small and large inputs

`benchmarks/python_features.py`, in ms. Four nodes, a TLS gateway and the client shared two cores of a busy machine, with disks in RAM. The scans have 2 MB and 1,049 MB.

| | Small: nodes, gateway | Large: nodes, gateway | Large, by gateway, with gzip always on |
|---|---|---|---|
| Open | 3.0, 3.1 | 3.3, 4.5 | 3.5 |
| 20 slices | 3.5, 21 | 37, 76 | 361 |
| Reformat | 0.8, 2.5 | 1.7, 3.6 | 8.8 |
| Patch of 64³ | 0.7, 1.6 | 1.1, 1.9 | 7.4 |
| Whole scan | 1.3, 4.3 | 547, 1,464 | 6,652 |
| Export as `.nii` | 6.9, 15 | 984, 1,966 | Never compressed |
| Level 1 as `.nii.gz` | 8.2, 19 | 470, 1,571 | |
| Two edits (protect, undelete, correct; rename) | 41 to 58; 141 | 38 to 50; 149 | |

The worst gap was gzip, which was asked of every gateway off this machine. It costs about 11 ms a megabyte, so at a ratio of two it pays only below about 40 MB/s.
The client now times the bodies that arrive, and asks for gzip only below that rate. What remains is one Python call for each TLS record, about 1.3 s of CPU
a gigabyte, and zlib for `.nii.gz`.

PyTorch's `DataLoader` with two workers read 521 exact patches a second from the nodes and 346 through the gateway, forked or spawned, on the same two cores and
with every voxel checked (`benchmarks/data_loader.py`).

## Why `.nii.gz` is slower through a gateway

The pure wheel has only zlib, and the native client has ISA-L. A phantom of 134 MB cost the client 3.18 s of CPU through a gateway and 0.77 s from the nodes. On four busy cores it
took 0.95 and 0.51 s. As `.nii` it took 0.18 and 0.20 s, so HTTP is not the cause.

| zlib, level 1: ratio, and MB/s on a core | CT | MR | Labels | Phantom |
|---|---|---|---|---|
| The default strategy (kept) | 2.37, 61 | 1.70, 51 | 190, 722 | 1.39, 39 |
| `Z_RLE` | 1.91, 74 | 1.59, 91 | 640, 679 | 1.29, 78 |
| `Z_HUFFMAN_ONLY` | 1.91, 83 | 1.57, 92 | 8, 153 | 1.29, 83 |

`Z_RLE` doubles the benchmark's rate, but makes a real CT 24% larger for a rate that is 21% higher. The remedy is for the gateway to compress, which also spares the link. That needs a body
of unknown length, another sign of a download that was cut short, and another measure of progress. It has not been built.
