# A review of the tests that 0.8.0 changed

The reviewer was a model that had written none of the code. It read every change to an existing test and to the guarantees, from 0.7.2 to 04f9fe87, and asked whether the replacement is as strict. `tests/promises/checks.py` and the simulator's oracle had not changed.

## What had become weaker

| Change | Finding | Now |
|---|---|---|
| Two `Rush` tests became one, without the cases for `shut_out` | **It hid a regression.** [The design](../one-deadline-for-an-open.md) says that such a node is also `starting`, but that ends after 30 s. A minute after a restart without a quorum, four simulated opens in a rush failed after 2.8 to 3.5 s. With 0.7.2 all failed within 2 s | A known issue, with an expected failure |
| Two expected failures of opens became passing tests, with `busy_patience` at 0 | By default both waits are as long as they were, 30 s and up to 3.3 s. The fourth promise gained a sentence that allows them, and their rows were gone | Rows and expected failures are back. The sentence stays, since it is true |
| `test_backup.py` ignored `audit/` | A repeated backup needs that. A backup that is refused as another cluster's does not | The refused one may change no file |

## What stands

- **The small crowd.** Its one seed dealt 3,058 with 0.7.2 and deals 2,873 now, so the old bound of 3,000 would fail. Seeds 5 to 10 deal 473, 1,905, 1,676, 2,873, 1,668 and 1,292. That is 9,887, against 9,725 with 0.7.2. The bound is the same 98%, and the p99 is now checked for six seeds.
- **The two voters.** Starting nodes now give `unavailable` even if only one is a voter. The dropped case asserted the opposite, so behaviour changed and the test followed.
- **Overlays.** A float scan is no longer refused, and a new test checks how three types are drawn.
- **Python arrays.** Two expected failures now pass, and doubts became refusals. Reading once needs `read_once=True`, as the changelog says.
- **Clocks.** The guarantee now admits that most clocks jumping together can end an undo. That was so before, and was not said.
- **Time points and channels.** Each refusal became a comparison of the whole scan with its frames picked one by one.

## Known bugs

We ran 16 reproductions of wrong answers and losses, each with a control. Eleven passed, and so did every control. One still expects a single volume from NDTiff. Our own check stored 3 time points of 2 channels exactly, from three orders of pages. The other four are open, and now have rows and expected failures: two of one-way cuts, and two of WebSockets. An ingest beside a node that can call no other took 32 s in its reproduction, and 72 s twice where that node was no voter.

## Under faults

All runs used TLS, and shared five cores of a 32-core machine whose load was about 90 to 250. No run gave a wrong or older answer, or lost a scan.

| Run | Exact slices | Failures later than 2 s |
|---|---|---|
| `chaos`, seed 801, 25 faults with cuts | 8,965 | None |
| `small`, seed 803, `slow-machines,kill,freeze,stop,re-ingest,repair` | 15,489 | None |
| `tests/promises/run.py`, seed 802, twice, 32 faults each | 24,281 and 40,347 | 14 and 2 |
| The same, seed 804 | 51,017 | 19, the latest after 3.1 s |
| The same with 0.7.2, at the same time | 48,270 | 29, the latest after 3.3 s |

The deck of `run.py` includes growth and a drain while clients read. Its nodes waited for a core 6 to 28 times as long as they ran, so the late failures tell nothing against either release.

## Not checked

- The fifth promise, on slow clients, and the 2 s on a quiet machine.
- Crowds, or clusters of more than about ten nodes.
- New tests, and whether each changed test still catches the fault that it was written for.
- Whether erasure works with an etcd that writes no `.snap` files. It still waits for one, and we had no such etcd.
