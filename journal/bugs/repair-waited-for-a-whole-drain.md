# Extents with one copy waited for a whole drain

**Found by** a model as tester, in the simulator, before the fix that caused it was released. It was not tried on real nodes. Five nodes with slow writes drained 800 scans, and one scan lost copies. No link was slow, yet that scan was repaired only after 133 s, when the drain had ended.

**Cause.** Its copies came slowly enough to be taken for [a slow link](slow-link-delays-other-repairs.md), so it was put off for the moves that had not had a turn, which were the drain's. That counted as a failure, and the queue puts a job that has failed behind all that have not.

**Fix.** A move is put off only for a waiting repair. That ends its turn, and is no failure, so it keeps a place by its danger.

**Test.** `Repair.StaysAheadOfALongDrainThoughItsCopiesHaveCrawled`, which fails without the fix. It passes with the first half alone, and no story that was tried tells the second half apart.

**Cost.** `status` no longer names a link that seems slow. In this story it had named a sound one. A drain's moves again take turns at a slow link, as in 0.7.0.

**Wrong guesses.** The first story lost so few copies that one call brought them all, and it showed nothing.
