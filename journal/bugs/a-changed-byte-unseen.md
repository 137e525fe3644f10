# A changed byte that the comparison of members does not see (open)

`Etcd.OneChangedByteInALargeCatalogIsFoundAtOnceAndByPartsInTurn` failed 5 of 68 runs under TSan, five at once on five cores.
Each time the first member's file held the changed value once, and the second's the right one, yet `members_agree` said yes for 30 s.
So our first guess, that the value had not reached the file, was wrong.

Either etcd still answers with the last write from memory, and the members do agree in what they serve, or the comparison misses that key.
To tell which, read the key from the first member when the test fails.
