# Statistics of floats outgrew their memory

**Found by** a model, which measured a gateway's growth under 13 kinds of request. With `--memory-mb 200`, four measurements of a `float32` scan by label grew it by 786 MB. The scan's values spanned 60 powers of ten. The other kinds stayed within the budget.

**Cause.** An exact sum of floats keeps a term for each exponent, in every thread's table and in the total. A label was charged 4 KiB, and its terms can take 24 KiB in each table.

**Fix.** Terms are counted as they are made, and those beyond 20 for each label are charged. To charge every float label for the worst case was rejected, since it would refuse ordinary scans with many labels.

Two small faults showed with it. The gateway called such a request a slice in its refusal, and a failed allocation on one of its pools was `internal`, and not `overloaded`. Neither has a test.

**Test.** `test_the_sums_of_floats_count_towards_the_memory_of_their_labels`, which fails with 0.7.1.

**Cost.** Near the limit, whether such a measurement fits can depend on the order of its blocks.
