# The tests that the fixes after 0.6.0 changed

A model that wrote none of the fixes read every line that they removed from or altered in an existing test or harness, from 57828849 to ceaa4ba0.
Each test had to stay as strict, unless it asserted a bug that is now fixed. The review was by reading: no bug was planted to see a changed test fail.

**One had got weaker.** `test_a_reserved_number_is_no_removal` rightly stopped using a removed scan. But its restore then reserved number 1 beside a copy of version 2,
which even a real removal of 1 would have spared. The backup now knows of a third version, so the reservation covers the copy's number again.

**One had been left behind.** The model in `tests/promises/edits.py` gave each correction its own tags, which is the bug that brought back removed tags. It failed on the fixed code, and now shares them.
The reviewer wrote that change, and nobody else has checked it.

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

Nobody else has checked these three.

- `test_a_download_larger_than_the_gateways_memory_is_whole_or_visibly_short` expects a conflict for a replaced scan, as the nodes give, where it had expected an outage.
- `test_the_warning_on_labels_follows_tags_and_is_in_the_picture` gives each case its own scans.
- `test_an_extent_that_its_holders_lack_is_reported_in_time` is new. A model as tester saw statistics by label take 2.2 s in it on busy cores, and plain ones 2.01 s. That is an open bug. So any read, and no longer only two of the gateway's, is an expected failure from 2 s and fails outright from 4 s.
  Indexing through a gateway then took 6.1 s on a quiet machine, so its look ahead does not always work. The cause is not traced. That read is an expected failure however late it is, and nothing guards its look ahead.
