# Marks, 3-D views, SUV and presenting beside the old features

The tester was a model that wrote none of these features. It used real local clusters at 4cced53a, on two cores of a busy machine, with the disks in memory.
Each trial ran once, and none says anything of speed.

## Found

| Fault | What was done |
|---|---|
| A PET lost its SUV when `import` found more of its slices. The import dropped the old factor, as it should, but took none from the files | Fixed. `test_a_pet_that_gains_slices_keeps_its_suv` failed before |
| `ingest --replace --metadata keep` of release 0.7.2 gave other voxels the earlier `suv_factor`, since only the new client knew to drop it | The node now passes unstated SUV attributes only to the same voxels, and a new client states them. `Inheriting.PassesAnSuvOnlyToTheSameVoxels` failed before, and the real 0.7.2 confirmed the fix |
| Marks pass from one patient to another through a version that names no patient | A known issue. Only neighbouring versions are compared |
| Nodes of 0.7.2 refuse marks and presenting as `invalid`, where the manual said `unavailable` | The manual was corrected |

The first fault turned up in a test that was written only to guard the second fix.

A `rebalance` within a second of `up --add-nodes` moved no scan, twice, and a later one, after a restart, moved all seven. The cause was not looked for.

## What held

| Trial | Result |
|---|---|
| Marks through swapped names, a rename onto a removed name, `undelete` over another scan, a purge of the former name, and another patient's voxels | Each scan had its own marks |
| Three writers of regions over HTTP, while two scans swapped names and were removed and undeleted 19 times | All 251 confirmed marks and no others, each with the mean of the scan that holds it |
| Backups with renames, `--prune`, a purge and `restore --replace`, and then a restore into a new cluster | The marks of all 12 scans were equal. `restore --replace` is a replacement, so the replaced scan's marks stay too |
| Five of nine nodes wiped and forgotten in turn beside a writer, and then the catalog deleted | All 90 confirmed marks, and those of 12 other scans |
| Purges and an expiry, with one node dead meanwhile | No file held a text 20 s after its return. Hot lists went too, also that of a node that was down |
| Prefixes, a guest, a replaced or renamed scan and a revoked presenter, against marks, measuring, 3-D views, picks and presenting | Every answer as the manual says |
| 20 nodes of 0.7.2 upgraded by racks, with an old and a new gateway, and large, small and thin scans | All 742 slices during the upgrade equalled NumPy's, and none failed |
| The old client's rename, edit, removal, `undelete` and replacement of marked scans | The marks stayed |
| That cluster grown to 26 nodes, two nodes killed in turn with a repair between, and a `rebalance` | Seven exports equalled their input. Six 3-D views kept their bytes from the mixed cluster onwards |

## Not tried

The viewer, followers' WebSockets, crowds, Python, SUV against a reference, and 3-D views against their definition.
