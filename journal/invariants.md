# What the simulation checks

| Level | Command | What it does |
|---|---|---|
| Simulation | `MICROTOME_SEEDS=1:5000 build/tests/control_test` | Runs the production control plane on a seeded clock, network, catalog and disks. One kind of schedule has random faults. Another has an operator's mistakes: reinstalled machines, a lost rack, a restored backup, the loss of every marker, racing drains, a forgotten node, changed racks, swapped disks and a running copy of the controller's node. `SEED:1` replays one schedule and logs each step |
| Planted bugs | `tests/control/plant_bugs.py /tmp/planted` | Breaks the control plane in one way after another, and shows what catches each |
| Real processes | `./run test` | Kills, freezes, wipes and rolls back nodes and catalog members |
| Under load | The [`chaos` benchmark](../benchmarks/README.md) | Records a history under random faults, and checks each promise in it |
| From outside | `tests/promises/run.py --seed 1` | Drives Python, the commands and the gateway through random faults, against a reference of its own |
| Faults that overlap | The same, with `--overlaps` | Fails nodes during repairs, rebalances and ingests, and makes disks full, absent, unreadable or slow. It counts copies in the nodes' files |

The simulation's invariants are in `tests/control/sim/oracle.cpp`:

| Invariant | It fails if |
|---|---|
| `version_never_goes_back` | Any client is shown an older version than any had been shown before it asked |
| `acknowledged_scan_is_kept` | A scan that was seen, and not removed, is not found |
| `version_names_one_ingest` | One version number is shown for two ingests |
| `only_replace_replaces` | An ingest without `--replace` follows a live version |
| `seen_version_is_marked_twice` | A version is shown before two nodes have its marker |
| `committed_layout_is_synced` | An ingest commits a layout whose nodes lack their shares |
| `good_copy_stays_in_reach` | A move leaves an extent with fewer copies on its holders |
| `copy_outlives_its_replacement` | A node frees a good copy of an extent that one of its holders lacks |
| `repair_does_what_can_be_done`, `damage_is_named` | Beside full, failing and slow nodes and damaged scans, an extent that has a good copy does not get two, or `status` names the wrong scans. These are in `tests/control/repair_test.cpp` |
| `needed_copy_is_never_freed`, `freeing_needs_a_record` | A node frees a copy that the current layout needs, or frees a version without an order |
| `only_an_operator_frees_unknown_data` | A node frees a version that was neither committed nor abandoned, and no operator asked |
| `unaccounted_data_is_listed` | Data that belongs to no scan stays, and `status` does not list it |
| `status_is_never_falsely_zero`, `status_is_zero_at_rest` | `under_replicated` disagrees with the disks |
| `open_ends_within_2_s` | An open takes longer |
| `cluster_heals`, `space_is_reclaimed` | After the faults end, a copy, a marker, a record or a move is still wanting, or dead data stays |
