# A short life for drafts ended running ingests

**Found by** a model as tester. With `--keep-drafts-s 0`, every ingest of over 10 s was abandoned.

**Cause.** That time took the place of `--abandon-after-s`, even when it was shorter.

**Fix.** The longer of the two counts.

**Test.** `Drafts.ThatAreRenewedOutliveAKeepingTimeOfZero`. It was not run on the old code, where only the
tester's script showed the fault.

**Cost.** None.
