# One patient's name, written in two ways, was called another's

**Found by** a model as tester. After [names began to be compared](another-patients-name-gave-no-warning.md), statistics said "different patients" of `OBRIEN^PAT` and `Pat O'Brien`, of `LEE^ANN^MARIE` and `Ann M. Lee`, and of `山田^太郎` and `山田太郎`. The viewer also told `WALESA` from `Wałęsa`, which the C++ did not. None of this was released.

**Cause.** Names were compared as sets of whole words. The viewer did not fold the letters that Unicode does not decompose.

**Fix.** Up to four words in a row also match when written as one, and an initial matches a word that nothing else does. Numbers are never joined. We rejected matching any part of a word, since it takes `Subject 1` for `Subject 12`, and `Ann` for `Joanna`.

**Test.** `Pairing.ANameAgreesWithItsOtherWaysOfWriting` and `viewer/test/attributes.test.js`. Both failed without the fix.

**Cost.** `A. Lee` agrees with both Ann and Amy Lee. `MUELLER` beside `Müller`, and a placeholder such as `Anonymous` beside a name, still get the warning.
