# Reading the catalog without going back

## The problem

A client that opens a scan after an ingest was acknowledged must see that version. etcd calls its reads
linearizable, but in 3.4.20 to 3.4.41, which includes Debian's 3.4.23, a read can be stale after a process
pause (etcd's issue 20418). Paused nodes are among the faults that Microtome must survive. We did not
reproduce that bug; we avoided the code that has it.

## Options

`build/benchmarks/catalog_read_bench DIR` keeps all three. Two runs, against one member of a local cluster,
on a 32-core AMD EPYC guest that was busy with other work (load about 40):

| Way | One caller, median | 64 callers, reads/s | Log entries |
|---|---|---|---|
| etcd's own read | 1.6, 1.8 ms | 9,700, 8,100 | None, and it can be stale |
| A transaction that writes and reads | 2.8, 2.6 ms | 7,500, 6,300 | One for each read, and a new revision |
| A shared barrier, then a local read | 4.0, 3.8 ms | 6,200, 5,400 | One for each batch, and no revision |

The barrier deletes a key that does not exist. That goes through the log and stores nothing. The member that
answers has applied every earlier write, so its own state is fresh enough. Callers that arrive while a barrier
is in flight share the next one, never the current one, which may have begun before their write was acknowledged.

We expected sharing to make the barrier the faster of the two safe ways under load. It is 14 to 17% slower:
etcd already batches its syncs, and the second HTTP request costs more than the sharing saves. We kept it all
the same. It adds about 1.2 ms to an open, and in return viewers cannot grow the database, a long listing does
not run inside etcd's apply loop, and a barrier may be sent twice, which the fail-over below relies on.

Later, a read of one key became one transaction that holds the barrier and the range, while at most four are in flight. It
still makes no revision and may be sent twice. We expected the 1.2 ms back, and got 0.3: an open's median went from 4.9 to
4.6 ms on four nodes, in one run each. Where the rest goes has not been profiled. [A rush](a-rush-of-opens.md) then had all waiting keys share that transaction. Answering from the keepers alone would
avoid etcd, but then one witness would stand in for two.

## Fail-over

A timeout for each member has no good value. A frozen member should cost a fraction of a second, but a sync on a
busy disk can take longer than that, and then every attempt would be cut off. So attempts overlap: another
member is asked after 200 ms, earlier attempts stay open, and the first answer wins. A read gives up after 1.6 s,
which is longer than an election and short of the 2 s promised for `unavailable`.

A commit cannot be raced. Its second copy would fail its guards against the first, and report a conflict for a
write that succeeded. So a commit passes a barrier to find a working member, and is then sent once.

## Mistakes

- The header that makes a leaderless member refuse at once was first sent with every request. That broke `peek`,
  whose purpose is to work without a quorum. The test against real etcd caught it; 6b3d62f is the fix.
- etcd logged "ignoring common name" at every request. We removed the certificate's common name, to no effect.
  The trigger is the `Accept` header, which libcurl adds by default.
- A stopping node waited 3 to 4 s for calls to a catalog that was stopping too. Calls can now be cancelled.
