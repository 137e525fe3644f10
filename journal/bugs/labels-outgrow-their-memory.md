# One measurement grew a gateway by 1.3 GB

**Found by** a model as tester. With the two names swapped, a noisy image of 0.8 MB was used as labels, with 4,096 bins.

**Cause.** The bound was checked after each extent, which can bring 32,768 labels, and by each thread for its own table. The gateway's lease was also given an increment where it takes a total.

**Fix.** `LabelRoom` admits a label, for all threads, before any has an entry for it, and leases the total. The script's request now grows the gateway by 6 MiB.

**Test.** `test_too_many_labels_are_refused_before_they_take_memory`. It fails on 0.6.0.

**Cost.** Each thread takes a lock once for each label of a block. With many bins a client uses seven threads and not sixteen, so that all their tables fit the bound. Neither was timed.
