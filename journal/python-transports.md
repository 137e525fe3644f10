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

## Fork

The child drops its parent's transport unused, and connects at its first read. The native client has a few mutexes that the whole process shares, so
`fork` waits for those. Locks inside OpenSSL and the C library's resolver are not covered: a fork at the instant when another thread is connecting could leave one locked.
