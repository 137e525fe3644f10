# The checker of promises excused too much

**Found by** a model as tester, reading the history of `tests/promises`. Six commits had added excuses after failing runs, and nobody else had checked them.
Another model, which wrote none of the code or tests, compared each with what the manual promises.

**Cause.** Each excuse was written to explain one run, and reached further than that.

| Commit | What it excused | Verdict and fix |
|---|---|---|
| 441635b4 | A restore may store a sound scan again whenever two nodes are impaired | Too wide: that included every `rebuild`, and pauses of half a second. The manual calls a scan damaged only if the nodes that may have an extent are `lost`. One fault must now have lasted that long, on two nodes |
| 441635b4 | An import or restore that fails as `unavailable` may have stored its scan | Taken back. A command that does not know must say "cannot tell", as an ingest always had to |
| 409b57de | A restore may end as killed | Right, since the workload kills it |
| 409b57de | A restore may ask for a scan that the backup lacks | Narrowed with the first row |
| 0b48b169 | Two restores in a row may add two versions, of which nobody read the first | Right. The voxels are still compared, and each restore explains one number |
| 872f71c8 | A restore may have stored any scan that it lists as failed, or any at all if it failed with no list | Taken back. Only a scan that it lists as restored or as "cannot tell" counts, unless it was killed |
| ba6bc141 | Statistics may always end as `invalid` or `conflict` | Taken back: a cluster that refused all statistics passed. `invalid` now takes a version that the request can have met, with colours, float labels or another size. `conflict` takes a change during the request |
| ba6bc141 | Statistics of a version that was never acknowledged are not compared | Taken back. They must match a write whose outcome is unknown. Both scans must also be as new as an open would give, and the labels' version was not checked at all |
| 79f7e13b | A missing label scan is counted against its own name | Right. Its absence must still be justified |
| 79f7e13b | A conflict is planted only on a scan with no write in doubt | Right. It changes the forgery, and no check |

No check limited a listing's time, short of the 90 s after which any command counts as hung. The manual states no limit either.
A listing tries other nodes for 10 s, and its last try has the usual 2 s, so `listings_end_in_time` allows 12 s for any outcome.

**Test.** `tests/system/test_promise_checks.py` gives the checks made-up records on both sides of each excuse. Nine of its 13 cases fail with the old checks, three of them because the check did not exist.

**What remains.** A restore still gives a new number to a scan whose holders are `lost` but only cut off, since nothing tells that from a real loss.
The checker does not know which nodes hold an extent, so any two will do for that excuse.

**Cost.** None in the product.
