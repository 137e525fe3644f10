# A test waited for a loan that its crowd did not need

**Found by** a whole run of the checks: `test_a_crowd_gets_exact_slices_from_borrowed_extents` saw no loan in 60 s. A loan came within seconds or never.

**Cause.** The test was wrong. Its plane has 36 extents, which are dealt to one team of all ten nodes, and a holder in the team keeps what it has room for.
Placement and deal both follow from the version's random nonce. For some nonces every extent finds room on one of its two holders, so nothing is borrowed however long the crowd stays.

A model saw this on 0.7.1, in one of 150 versions. The plane's first holders have 9 extents each, but in the 30th round the ten nodes cut 5, 4, 4, 1, 5, 6, 3, 5, 2 and 1 tiles of each slice,
and had borrowed none. So the crowd had been noticed and spread. `Placement` and `Deal`, called directly with 20,000 random nonces, needed no loan for 214.
The two failures whose logs were kept agree: four nodes served the lone client, and the other six all began within 130 ms of one another, as a deal makes them.
But two failures in twelve runs, as once seen, are unlikely at that rate, and no second cause was found.

**Fix.** The test awaits its loan on a plane of 9 extents, at which four teams take turns. An extent's holders are in at most two of them. None of 20,000 nonces does without a loan.
The wide plane still gets its three rounds, with every slice compared.

**Test.** With the narrow plane, each of 151 versions had a loan by its third round, with four clusters on four cores. The test passed 20 of 20 runs so.

**Cost.** One more round of the test.

**Wrong guesses.** Load seemed to be the trigger, and 0.7.2 seemed to have brought it, since twelve runs of 0.7.1 had passed. The even placement of first copies and the threshold of popularity were suspected too.
