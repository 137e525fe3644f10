# Simulating the control plane

The control plane is blocking code: read, decide, swap. State machines that take events would be simulated more easily, but
a commit waits about ten times, and each wait would become a state. Instead it takes time, waits and threads from a `Runtime`, and the
simulation gives it fibers on one thread. The agent, the controller and the client's directory run unchanged. The network,
etcd, the store and `version.fill` are models. Fibers are plain `ucontext`, with the sanitizers told of each switch.

A schedule is two storms of 40 s on 4 to 7 nodes, each followed by healing. It takes about 0.13 s of one core.

## What it found

The real-process tests in `tests/system/test_control.py` passed on their first run, with five of these bugs still in place.

| Bug | Found in | Fix |
|---|---|---|
| A catalog that fell back between two pulses left the controller with a mirror from the future. It raised the alarm and rebuilt for ever | The 4th schedule | The term ends when the catalog is found behind, and a pulse follows each change |
| A node cut off from its peers trusted a rolled-back catalog | 1 of 800 | See `markers.md` |
| A deposed controller answered `status` from its old mirror, with 0 under-replicated | 1 of 800 | It checks its term after following the changes |
| A forgotten abandonment outranked an acknowledged version | 1 of 4,000 | See `markers.md` |
| An old entry's keepers had both missed the newer marker | 1 of 4,000 | See `markers.md` |
| A stale read just after an election set the new mirror back | Up to 16 of 4,000 | Changes older than the load are ignored |
| A controller paused while a node settled never gave it a share | 1 of 4,000 | The planner compares a digest of the nodes' states, not the time |
| An order to free a version, emptied by a job that then failed, stayed in the catalog for ever | 1 of 3,000 | Empty orders are planned too |

One report was the checker's own fault. It sampled missing copies every 50 ms, and took a copy that was refilled and then
lost to a kill between two samples for one that had been missing throughout. A gap now includes whether its node runs.

It missed one that a benchmark found. Each node of an ingest checked that the ingest was pending by renewing it, which the
model's ingests do not do. On 24 nodes that made 48 rival swaps of one key, and about a second of etcd's CPU for each ingest.
A node now asks one peer that was just told of the ingest, and reads the catalog only if that peer has not heard.

## Planted bugs

`tests/control/plant_bugs.py` edits a copy of the source, so the product has no switches for breaking it.

| Bug | First seed | Invariant |
|---|---|---|
| Show a version before it is marked | 1 | `seen_version_is_marked_twice` |
| Accept a marker on one node | 82 | `seen_version_is_marked_twice` |
| Never ask the keepers | 2 | `version_never_goes_back` |
| Trust the catalog when cut off | 239 | `version_never_goes_back` |
| Read the catalog as a stale etcd would | 64 | `acknowledged_scan_is_kept` |
| Leave an abandoned ingest pending | 1 | `cluster_heals` |
| Replace without `--replace` | 2 | `only_replace_replaces` |
| Trim without a ticket | 2 | `needed_copy_is_never_freed` |
| Claim while a trim runs | 11 | `needed_copy_is_never_freed` |
| Move without claiming | 3 | `needed_copy_is_never_freed` |
| Switch after a failed fill | 1 | `committed_layout_is_synced` |
| Free what a rebuild found committed | 7 | `needed_copy_is_never_freed` |
| Ignore a node's loss stamp | 3 | `status_is_never_falsely_zero` |
| Follow changes older than the load | 200 | `cluster_heals` |
| Rebuild with two nodes silent | None in 2,000 | |

The seeds are those of commit 8c980c6; any change to the code reshuffles them. The last bug escapes because random schedules
keep only one node away for long while the catalog is lost. A scripted story now takes all of a name's keepers away.

The script used to run 3,000 schedules before any story, at 5 s each, so the list was seldom rerun. It now tries the cheapest tests first, and most bugs fail within seconds.
Of all 86 at 0.6.0, the suite missed four: numbers 14, 58, 63 and 65. Each now has a story that fails with it. That of 58 checks the guard itself, and not that the controller passes one.

A first story for 63 failed with no bug planted. If a rival is named aside, and no record of the version that it replaced says so, that version is named aside too. Nothing is lost, and we left it.

## The rules in detail

These are the rules of 0.5.0.

The simulation's invariants are in `tests/control/sim/oracle.cpp`:

| Invariant | It fails if |
|---|---|
| `version_never_goes_back` | Any client is shown an older version than any had been shown before it asked |
| `acknowledged_scan_is_kept` | A scan that was seen, and not removed, is not found |
| `version_names_one_ingest` | One version number is shown for two ingests, or two geometries |
| `only_replace_replaces` | An ingest without `--replace` follows a live version |
| `protected_scan_is_kept` | A protected version is replaced, removed or renamed |
| `only_a_rival_is_renamed` | A version gets a name of its own, though its name has had one history |
| `seen_version_is_marked_twice` | A version is shown before two nodes have its commit record |
| `committed_layout_is_synced` | An ingest commits a layout whose nodes lack their shares |
| `good_copy_stays_in_reach` | A move leaves an extent with fewer copies on its holders |
| `copies_stay_apart` | A move puts two copies on one node, or in one rack though there is another |
| `copy_outlives_its_replacement` | A node frees a good copy of an extent that one of its holders lacks, unless it is short of room and two other nodes have one |
| `repair_does_what_can_be_done`, `damage_is_named` | Beside full, failing and slow nodes and damaged scans, an extent that has a good copy does not get two, or `status` names the wrong scans. These are in `tests/control/repair_test.cpp` |
| `needed_copy_is_never_freed`, `freeing_needs_a_record` | A node frees a copy that the current layout needs, or frees a version without an order |
| `only_an_operator_frees_unknown_data` | A node frees a version that was neither committed nor abandoned, and no operator asked |
| `unaccounted_data_is_listed` | Data that belongs to no scan stays, and `status` does not list it |
| `status_is_never_falsely_zero`, `status_is_zero_at_rest` | `under_replicated` disagrees with the disks |
| `open_ends_within_2_s` | An open takes longer |
| `cluster_heals`, `deleted_versions_expire`, `space_is_reclaimed` | After the faults end, a copy, a commit record, a record or a move is still wanting, a version has no name or two, or dead data stays |
