# Repeated shares stored nothing

**Found by** a model as tester. Shares were run again with `--replace` for a scan that had been damaged or corrected. They said "committed",
and changed nothing.

**Cause.** A receipt counted for as long as the version's id was current.

**Fix.** It counts only for an uncorrected version that has the stated tags, and whose holders all confirm their copies. Otherwise a new
draft begins.

**Test.** `test_repeated_shares_store_a_scan_that_has_been_changed_or_damaged`. Seen to fail without the fix.

**Cost.** While a holder lacks a copy, a repeated share begins a new draft, or without `--replace` is told that the name exists.

**Rot.** In 0.7.0 holders answered from their indexes, so rot that no read or scrub had met went unseen. Now a repeated share first has
them read every copy. Reading only its own part was rejected: the shares before the damaged one would report the commit, and the new draft
would wait for them in vain. `test_a_repeated_share_does_not_report_a_rotten_scan_as_committed` was an expected failure.

Each repeated share therefore costs one read of the scan on the nodes. That was not timed. A share that was at work when another committed
reads nothing, and holders of 0.6.0 still answer from their indexes.
