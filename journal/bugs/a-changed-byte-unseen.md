# A changed byte that the comparison of members did not see

`Etcd.OneChangedByteInALargeCatalogIsFoundAtOnceAndByPartsInTurn` failed 5 of 68 runs under TSan, and 21 of 125 in a release build on busy cores with its wait cut to 5 s.
Each time the first member's file held the changed value, yet `members_agree` said yes.

We guessed wrongly twice. The value had reached the file. Nor was the test at fault, as it would have been if the member had served the right value to everyone.
At a failure the member's hash differed, and a read in a barrier gave the changed value, but a plain read gave the right one until the next write.
The comparison used plain reads, and an open reads in a barrier. So on a quiet catalog, opens could meet damage that the comparison never found.

It seems that etcd 3.4 keeps the first write of its last batch in memory: with a pause before the last write, the test failed 5 times of 5. It now has that pause.

The comparison now reads each page in a barrier. A barrier holds up its member while etcd walks the whole range, so a plain read first finds where the page ends.
We did not take a differing hash as proof, since a compaction can cause one, and the comparison by parts has no hash.
