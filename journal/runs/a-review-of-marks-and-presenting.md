# A review of marks, presenting, turns and batched repair

The reviewer was a model that had written none of the code. It read the changes from 3a3b994d to 4cced53a: the existing tests that lost lines, the guarantees, and the code that could lose data or leak it.
It ran only the test of the one leak. `tests/promises/checks.py` and the simulator's oracle had not changed.

## Tests and guarantees

| Change | Finding |
|---|---|
| `AHolderOfManyCubesOfThePlaneLendsNoMoreThanItsPartners` is gone | So is the property. [A fixed deal](../a-fixed-deal.md) needs lenders that do not depend on the plane |
| The test of dealing cubes again now stores a striped scan | Whole cubes are no longer dealt again. Their expected failure became a passing test, with the same bound |
| That test waits 130 s for the 24th node, where it waited 60 s | The time was never its subject, and a longer wait can only count more moves against the bound |
| The odds of loss are lower for unreadable sectors, and at peak load | They come from [a new calculation](../odds-of-loss.md), which assumes scans coded to half. The page says so, and that other scans double them |
| The rest | They follow a renamed class, or add cases. One more expected failure now passes |

## The code

| Question | Answer |
|---|---|
| Can a job act on a stale shared read? | No. A caller joins only a batch that has not begun, the witnesses are asked after the catalog is read, and each name is settled as before |
| Does splitting cells move what a release stored? | No. Only layouts with whole cubes split, and no release has those. For the others, each changed line reduces to the earlier rule |
| Can a guest get another's pixels? | No. The key of a shared cut holds the presentation's id, and each socket's first slice is checked by the nodes |
| Can a reader reach another scan's marks? | No way was found. A sheet's name begins with a control character, which no scan's name may hold, and searches begin above it |
| Can a coarse picture pass for exact? | Only in a program that asks for `coarsen` and ignores `coarsening`. The browser asks for its own previews, and labels them |
| Does a presentation end with its maker? | **Not after a restore, if a gateway had been revoked.** [That is fixed](../bugs/restore-reopened-ended-sessions.md) |

It did not read the casting of 3-D views, the SUV, or most of the browser's code. The search for duplicates found 13 pairs, all alike only in shape, such as lists of options.
