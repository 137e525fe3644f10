# Scans behind a slow link held up the repair of others

**Found by** a model, in the simulator. A node takes part in 16 moves at once, and each scan that needed a crawling source held its place for 16 s. So another scan waited 16 s for every 16 of them.

**Cause.** Each move found out for itself that the link was slow.

**Fix.** The controller remembers for 40 s over which links copies have crawled. While some repair has yet to have a turn, other moves copy only what quicker links can bring. The fix comes from the unreleased work in a6e62e4a.

**Test.** `Repair.NorLongerIfManyScansNeedThatSource` puts 96 scans behind the link, and another must be whole within 30 s. It fails with the memory switched off.

**Still open.** The first 16 s are needed to tell a slow link from a large copy, so `KnownIssues.ManyScansBehindASlowLinkDelayNoOtherRepair`, which allows 10 s, is still expected to fail. Shorter turns [were tried before](../moving-only-what-must-move.md#wrong-guesses), and made real nodes repeat their work.

**Cost.** Scans behind the link lose turns while they are put off. In the first form they counted as failing, which [put them behind a whole drain](repair-waited-for-a-whole-drain.md).
