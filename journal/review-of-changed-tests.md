# The tests that the fixes after 0.6.0 changed

A model that wrote none of the fixes read every line that they removed from or altered in an existing test or harness, from 57828849 to ceaa4ba0.
Each test had to stay as strict, unless it asserted a bug that is now fixed. The review was by reading: no bug was planted to see a changed test fail.

**One had got weaker.** `test_a_reserved_number_is_no_removal` rightly stopped using a removed scan. But its restore then reserved number 1 beside a copy of version 2,
which even a real removal of 1 would have spared. The backup now knows of a third version, so the reservation covers the copy's number again.

**One had been left behind.** The model in `tests/promises/edits.py` gave each correction its own tags, which is the bug that brought back removed tags. It failed on the fixed code, and now shares them.
The reviewer wrote that change, and [a second model](#the-checker-of-promises) has checked it.

| Test | Change | Why it stands |
|---|---|---|
| `tests/control/seeds.h` | Up to four times the seeds run while a rare event is missing | The usual seeds all run, each with every invariant, and the event must still happen. It would no longer notice that an event has become a few times rarer |
| `tests/system/deployment.py` | A command waits until started nodes listen | It removes a race in the harness. A node that exits still fails the test, and `join` and `catalog found` must still wait by themselves |
| `Undo.GivesUpTheOldestVersions…`, `Drafts.GiveWayToAnIngest…` | An ingest's stated size frees nothing | They asserted the bug. Both still demand the room once a node is full |
| `Undo.OfTheLargestDescriptions…` | An entry may take 392 KiB, up from 200 | The product's limit rose by the same 192 KiB, to keep the promised 30 versions. The test fills it, and still rebuilds the catalog |
| `Layouts.CubesAreDealtAgain…` | The new deal comes at 24 nodes, and not at 8 | It asserted a needless move. Both sides of the step are still checked |
| `stop_check_test.cpp` | The fixture has disks, and each voter's view | No assertion changed |
| Two tests of TIFF, and three in `test_replacing.py` | Doubts, silent losses and an expected failure became refusals | Stricter, and the ways to store such a scan are still tested |
| `test_another_clusters_namesake_prunes_nothing` | The adoption is refused | Stricter: no copy may go |
| Two tests in `test_import.py` | They give `--replace-changed` | The assertions are the same, and are about replacing |
| `test_replaced_images_go_…` | Images that the scan does not hold must stay | It asserted their deletion. Those that it holds must still go |
| Tests of Zarr links, and `promises/remote.py` | 410 became 422 | A reader took 410 for zeros. One exact status is still demanded |
| `test_a_saved_pickle_works_…` | The reader needs a token of their own | It asserted the leak. No token of any kind may now be in the pickle |
| `test_many_blocks_and_a_level…` | Its labels are ingested as labels | Averaged levels are now refused as labels. The counts are compared as before |
| The viewer's test of links | Its gateway names a Neuroglancer | There is no default one now |
| Tests of drafts, reformats, tile sessions, the API's description and the receiver's failed writes | Helpers and further cases | As strict |

The 86 patterns of `tests/control/plant_bugs.py` all still match the source. It was not run.

## Changed after that review

A second model, which wrote none of them, read these three.

| Test | Change | Why it stands |
|---|---|---|
| `test_a_download_larger_than_the_gateways_memory_…` | A replaced scan gives a conflict, and not an outage | The manual promises that. One exact error is still demanded, and no file |
| `test_the_warning_on_labels_follows_tags_…` | Each case has its own scans | A page rightly takes the labels off a replaced scan. Every assertion is the same |
| `test_an_extent_that_its_holders_lack_is_reported_in_time` | In 0.7.0 it was an expected failure from 2 s, with no limit for indexing through a gateway | It has its 2 s back for all eight reads, and excuses none |

## The checker of promises

The second model also read every change to `tests/promises` since 57828849, and compared each excuse and each rule of the model of edits with the manual.
The [narrowed excuses](bugs/the-checker-excused-too-much.md) for restores and statistics stand, as do the limit for listings, the status 422 and the timing of each slice by itself.
It found these faults, and nobody else has checked its changes.

| Fault | Change |
|---|---|
| The model's tags had been left behind again, and its run in CI failed on a right answer | A tag reaches the deleted versions that had the same value. The model's scans have no pseudonyms, so it does not cover the rule for those |
| In the model, any change that failed in an outage could take effect later | Only one that says "cannot tell" may |
| A refused removal or write could explain a missing scan or a conflict | The same |
| An earlier removal explained the absence of a later version, if a reader saw that before its ingest was acknowledged | The removal must end after that ingest began |

`tests/system/test_promise_checks.py` has cases for the last two, which fail with the old checks.

The model follows one known issue: a corrected scan can lose its number when it is renamed to a used name. It demands the exact number that the system gives, so it must change with that fix.

**The checks can still fail.** With `--plant`, each caught its false entry in two runs. The reviewer also falsified one real answer at a time in a run's record, 15 of each kind. That showed the last fault above.

| Falsified | Caught |
|---|---|
| Pixels; a version that is too high; one that is too low; a count of voxels; `unavailable` with no fault | 15 of each |
| A scan that is not found | 13, and 15 after the change |
| Statistics refused as `invalid` | 14 |
| A box refused as `conflict` | 11 |
| Statistics refused as `conflict` | 9 |

The refusals that passed were on scans that had just been changed, or had a killed ingest. A killed ingest can excuse a conflict until a later version shows that it never committed.

One run had failed on a revoked token. [The checker was right](bugs/a-revoked-token-is-told-that-nodes-are-down.md).
