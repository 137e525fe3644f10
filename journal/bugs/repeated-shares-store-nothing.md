# Repeated shares stored nothing

**Found by** a model as tester. Shares were run again with `--replace` for a scan that had been damaged or corrected. They said "committed",
and changed nothing.

**Cause.** A receipt counted for as long as the version's id was current.

**Fix.** It counts only for an uncorrected version that has the stated tags, and whose holders all confirm their copies. Otherwise a new
draft begins.

**Test.** `test_repeated_shares_store_a_scan_that_has_been_changed_or_damaged`. Seen to fail without the fix.

**Cost.** While a holder lacks a copy, a repeated share begins a new draft, or without `--replace` is told that the name exists.

**Not mended.** Holders answer from their indexes, so rot that no read or scrub has met goes unseen. Reading the scan for each of 1,024
shares would cost too much.
