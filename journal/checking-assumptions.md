# What we assume of etcd and the kernel

Each was read against etcd's API and maintenance pages, its source (the current branch, not 3.4), and the pages for
`fsync(2)` and `open(2)`.

| Assumption | Finding |
|---|---|
| A transaction takes 128 operations and 1 MiB | It holds: the defaults are 128 and 1.5 MiB |
| Compaction keeps the database small | Only every 5 minutes, and at the default quota of 2 GiB etcd stops taking writes until an operator clears an alarm. By our estimate, moving 60,000 scans on 240 nodes writes about 1.8 GB of history. **The quota is now 8 GiB**, the most that etcd advises |
| An answer's `raft_term` shows an election | Documented, and `etcd_test.cpp` checks it on the etcd that we ship |
| Deleting an absent key makes no revision, in a transaction too | The same test checks it |
| `fdatasync` is enough for a new file | It covers the size. The name needs its folder synced, which follows each rename |
| A rename between folders needs only the new one synced | For the new name, yes. If the old one survives a crash, it is a draft, and is removed at the start |
| `O_DIRECT` is safe beside starting etcd | `open(2)` forbids it beside `fork` with private buffers. The node uses `vfork`, which copies no pages |
| `fallocate` | The store does not use it. A short write is taken as a full disk |
