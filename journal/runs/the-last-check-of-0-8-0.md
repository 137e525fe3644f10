# The last check of 0.8.0

The checker was a model that had written none of the product. It listed what the brief and the manual promise, and added to [the independent check](../independent-check.md) what that did not cover.
Every run had five cores of a 32-core guest, whose load was 40 to 250. Nodes often waited for a core ten times as long as they ran. So a run that kept the limits of time says more than one that missed them.

## The promises that were added

The earlier ones are [listed with the method](../independent-check.md#the-promises).

| Promise | Made in | Checked by |
|---|---|---|
| A slice that comes by the cube is exact, in old scans and new | guarantees, protocol | `--cubes`, which CI now uses. That run took 90 s, against 90 and 91 without |
| Slow machines cost time, and never an answer | guarantees | `--slow` stops a shifting fifth of the nodes for 30 to 70% of the time, beside other faults. It excuses nothing |
| Borrowed extents give exact and current slices | protocol | `--surge` for a crowd that the holders find, and `--lesson` for one that a gateway declares |
| Only a viewer that accepts a coarse picture gets one. It says so, and is the exact cut of the coarser plane | protocol, http-api | `--turns`. The strain comes from forged votes, and not from a real overload |
| A 3-D view is of one version, has the same bytes whichever nodes answer, and fails within 2 s | rendering | `--views`. Maxima along z are compared with NumPy. Shaded views are compared only with a calm cluster's |
| A confirmed mark is never lost, and a refused change is never made | marks, guarantees | `--marks`, through the nodes and a gateway, on a scan that keeps being replaced |
| What was acknowledged outlasts a power cut | guarantees | `--power-cuts` shuts down each disk's own ext4 without flushing it |
| 0.7.2 is upgraded while it serves, and its backups are restored | upgrading, backup | `upgrade.py` |

Not checked here: frames, sign-on, DICOMweb, buckets, the audit trail, the browser, and marks across renames and backups.

**Each new check of the record caught a false entry** (`--plant`). Three faults were also planted in the product.

| Planted fault | Result |
|---|---|
| The WebSocket coarsens by default | 215 breaches |
| The gateway declares no crowd | No extent was borrowed, and the run failed. So the class's loans do come from the declaration |
| Nodes skip every sync | **At first it passed.** A node's disks shared a file system with its etcd, whose syncs saved them too. With one for each disk, the second cut lost 174 extents |

## Runs before the last fixes

No run of the real product lost a scan or a mark, gave a wrong answer, or went back to an older version. All but 922 and 1 had TLS.

| Seed | What it had | Faults | Exact slices | Views | Confirmed marks | Result |
|---|---|---|---|---|---|---|
| 901 | Ten nodes, and all of the above but power cuts and `--surge` | 6 | 7,232 | 59 | 35 | Two opens failed after 2.1 and 2.2 s. Some views' boxes left the scan, by the harness's mistake |
| 902 | Slow machines, with restarts and old catalogs only | 11 | 29,534 | 696 | 260 | Eleven reads failed after up to 2.5 s |
| 903 | The same kind | 13 | 21,082 | 386 | 125 | Three reads failed after up to 2.3 s |
| 904 | Power cuts and turns | 6 | 36,542 | 555 | 112 | Unfinished: the harness moved the disks, and the nodes rightly refused to write. One open then failed after 2.2 s, which we did not trace |
| 910 | As 901, after the fix below, with scans of 0.7.2 | 11 | 23,186 | 389 | 126 | Passed |
| 911 | Power cuts, with one file system for each node | 8 | 9,166 | 211 | 97 | Passed |
| 922 | Power cuts, with one for each disk | 8 | 13,892 | | 122 | Passed |
| 930 | Ten nodes, `--surge`, turns and slow machines | 8 | 59,722 | | 218 | Four reads failed after 2.0 to 2.2 s in one full restart. They were not traced |
| 931 | `--outages` on nine nodes in three racks | 6 | 26,430 | 685 | 315 | Passed |
| 1 | CI's run with views and marks added, on two cores | 5 | | | 24 | One listing succeeded after 12.9 s in a full restart, where 12 are allowed. The run took 130 s, so CI does not add them |

The late failures of 902 were [a bug, now fixed](../bugs/a-new-catalogs-election-put-off-a-refusal.md). Those that we traced in 903 waited for a starved node's handshake, which is a known issue.

**The fourth promise has its old sentence again.** This release had added that the 2 s run from a busy cluster's last sign of life. But 0.7.2 waited in the same cases, for the same 30 s, and listed the two in which that breaks the promise as known issues.
Only the error after 30 s has changed, from `unavailable` to `overloaded`. The added words would have excused those two bugs and the one above. The two keep their rows and their expected failures.

## After the last fixes

These ran once each on 5efeec20, with new seeds and TLS, and **passed every check**. The guest's load was 5 to 12, but the five cores were still saturated.

| Seed | What it had | Faults | Exact slices | Views | Confirmed marks |
|---|---|---|---|---|---|
| 940 | Ten nodes, cubes of both releases, turns, a class, slow machines and `--plant` | 13 | 22,501 | 402 | 221 |
| 941 | Power cuts | 7 | 8,330 | 185 | 113 |
| 942 | The upgrade, and the backup of 0.7.2 | | 18,026 reads of all kinds, of which none failed | | |

No open of 940 failed, so its faults did not test the limit of 2 s on opens. In 941, 52 failed, all in time.
The fifth promise needs a quiet machine, and [was measured apart](../../docs/performance.md#beside-slow-clients).

## The release

**The upgrade** was run twice before that, on six nodes with TLS, one node at a time. None of 20,724 and 18,665 reads failed, and all were exact. Fifteen scans that nobody changed kept their descriptions and two levels of voxels.
So did their copies from a backup of 0.7.2, in a new cluster. Three deleted versions came back. Commands and the gateway were 0.7.2's during the roll, but the Python clients were new.

**`./run demo`** passed in a fresh clone of 03d532e4. It ran without a network, so its three Debian packages were unpacked first, and the compiler's cache was warm.

**The reproductions of this release's known bugs,** which are kept outside the repository, passed 15 of 16, and all 16 of their controls. The other expects one volume from an NDTiff of three time points and two channels.
The scan now has all six, and equals the source. With `--time 0 --channel 0` it equals that volume. So the script is out of date.

**Those of earlier releases' bugs** passed 309 of 331.

| The other 22 | Finding |
|---|---|
| 5 | They damage a chosen node, on which a small scan no longer lies. They pass with `MICROTOME_SPREAD_MB=0` |
| 3 | They expect a folder of two channels to be one stack, open a new scan by the protocol of 0.7, or wait for a slow array that Python now reads twice. Copies that allow for that pass |
| 1 | It could not compile against our copy of the build, and passes against the build itself |
| 3 | 0.7.2 fails them in the same way. One is the first known issue, one wants very wide TIFFs read without a temporary file, and one replaces a scan without `metadata` |
| 10 | Not run. Eight need a build of 6b7107a, and two compile against sources that have moved |

## Tests that changed after 1cf13a40

The checker read every change to an existing test, and the changes to `src/control` and `src/flow`. It found no loss or wrong answer by reading.

| Change | Finding |
|---|---|
| Three expected failures, of marks and of hedges, became passing tests | Stricter |
| `Dealing.EveryLoanGoesOverAStandingConnection` | It no longer bounds a node's connections at 80, since nodes that serve viewers now connect to all others. It bounds the rate of greetings |
| The simulated site | **Kinder.** With slow machines, each viewer now starts out knowing the stolen time of 60% of the nodes, which the code calls a guess. No test sets that option, but simulated figures do |
| `Courtesy.*` | As exact, for a least rate of repair of 56 MB/s in place of 40 |
| `View.PresetsFollowHounsfieldUnitsOrElseTheWindow` | A maximum's white may now lie at twice the window's top, which is the feature. Three exact values were added |
| The tests of the hot list | Deleted with it. Its removal also stopped `cache.drop` from emptying the cache, which 9a597f7f mended without a test of its own. Nothing else had depended on it |
