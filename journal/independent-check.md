# An independent check of the promises

Written by AI models that had written none of the product. They read the documents as a user would, wrote their own
harness, and then read the slice, commit and reclaim paths looking for ways to break them.

    tests/promises/run.py --seed 1 --seconds 90        # Add --quiet-machine to judge p99 too
    tests/promises/run.py --seed 2 --nodes 24 --tls --textures
    tests/promises/run.py --seed 3 --nodes 30 --overlaps
    tests/promises/run.py --seed 5 --tls --lone-node --crowd
    tests/promises/run.py --seed 6 --remote --archives --hot   # Needs Node.js and DCMTK
    tests/promises/shared_link.py --mbit 20 --queue-ms 500

## The promises

| Promise | Made in | Checked by |
|---|---|---|
| An acknowledged ingest survives one node's loss, a full restart and a lost catalog | guarantees | `acknowledged_scans_are_kept`, `scans_survive_a_restart_with_a_node_lost_for_good` |
| A slice, slab, level, box or export is exactly one committed version. A refused ingest leaves none | guarantees, commands | `answers_match_one_committed_version` |
| A client never goes back, over any interface | guarantees, http-api, `client.h` | `versions_never_go_back` |
| An open shows the newest version; running clients follow in about 1 s | guarantees, http-api | `new_versions_and_removals_are_seen` |
| Racing ingests are ordered; numbers never fall or repeat, even after `rm` or a rebuild | guarantees | `version_numbers_rise_and_never_repeat` |
| `unavailable` comes within 2 s | guarantees | `unavailable_comes_within_2_s` |
| One node's failure never makes an extent unavailable | architecture | `unavailable_is_justified` |
| Every request ends, with a documented code | `client.h`, cpp | `every_request_ends_with_a_documented_answer` |
| A failed command leaves no file | commands | `failed_commands_leave_no_file` |
| Empty, old and damaged folders, and catalog members, catch up unaided | operations, deployment, disks | `cluster_heals_after_every_fault` |
| Removed, abandoned and forgotten data is freed unaided | guarantees, operations | `space_is_reclaimed` |
| Every voxel type is cut exactly, however its bricks are packed | slice-definition | `every_texture_is_cut_exactly` |
| A rolled-back catalog shows no older version or short list | guarantees | The checks of versions, which include `ls` |
| Curved reformats, relayed tiles, Zarr chunks and Python through a gateway are as exact, current and prompt as any slice | slice-definition, http-api, libraries | The checks above, with `--remote`. The viewer's own module merges the tiles |
| A chunk is never a 404 or a 403, and is a 410 only if its version is gone | http-api | `every_request_ends_with_a_documented_answer`, `only_replaced_versions_are_gone` |
| A backup that ends well holds the newest version of every scan. Any other restores only right voxels | operations | `backups_restore`, into new clusters, and the checks of versions |
| A restore keeps a protection, and brings no removed scan back | operations | `each_series_is_stored_once`, `restoring_a_sound_cluster_changes_nothing` |
| An import stores each series once and exactly, however often it is killed. So do the receiver and a watcher that deletes files | commands, deployment | `each_series_is_stored_once`, `a_repeated_import_or_restore_makes_no_version` |
| Undeleting, correcting and renaming keep the voxels, and a protected scan stays | commands | The checks of versions, `protected_scans_stay`, `deleted_versions_are_kept_for_their_time` |
| 300 viewers of one scan get exact slices, or a prompt error | guarantees | `--hot` |
| Revoked, expired and foreign credentials fail, with a TLS session to resume | security | `tokens.py` |
| A token does only what its role and prefix allow, by every interface, and a refusal does not tell whether a scan exists | security, http-api | `roles_and_prefixes_hold` |
| A revocation holds at once on the nodes that it reached, soon on the rest, and through restarts, wipes and lost catalogs | security | `revocations_hold` |
| A node that reaches no other serves for 30 s and then refuses, and `revoke` names it if it could not tell it | security | `--lone-node` |
| Each open, ingest, edit, removal, drain, rebuild and change of a token has an audit line that names the token | security | `the_log_names_who_did_what` |
| The gateway's limits on connections, WebSockets, requests, sizes, idle callers and memory | http-api | `--crowd` |
| `unavailable` is in time and justified on a shared slow link | guarantees | `shared_link.py` |
| A stalled client holds a bounded amount | protocol | `stalled_clients_fit_in_memory`: the cache plus 256 MB, with 400 |
| A stalled client raises others' p99 by at most 20% | guarantees | `stalled_clients_do_not_slow_others` |

Not checked here: a cluster of two; hung disks; the viewer's page; one WebSocket's bound of 8 slices; the 200 ms target at full size; and kernels for
other CPUs than the machine's. SIGKILL keeps unsynced writes, so on one machine the harness cannot tell whether a sync is missing.

## Method

Six real nodes with 16 MB caches hold five scans, one of each voxel type. Every version has new random voxels:
full-range noise with NaN and infinities, smooth ramps, edges, or ranges of just about a byte. Eleven clients record each request, answer and time: Python, the command line, HTTP
and a WebSocket. Two of them race to replace and remove the same names, and some of their ingests are killed. Seven more hold limited tokens, revoke tokens, or use revoked ones. Afterwards every
answer is compared with `model.py`, which was written from the slice definition alone.

Faults are dealt from a deck of 26: one or two nodes killed, frozen or cut off, up to half killed or frozen, nodes added, one drained, one stuttering, a folder wiped, rolled back or strewn with flipped
bits, a disk replaced, two swapped, a full restart, a crash of all nodes straight after an acknowledgement with one wiped, all catalog members wiped or
rolled back (also while up to half of the nodes stay away), a rebuild that discards, and stalled clients.
The delays for repair and reclaiming are cut to seconds, so layouts move under the readers.

## Findings before 0.1.0

No run gave a wrong, mixed or older answer, or lost a scan. After the fixes, six runs (seeds 1 and 4 to 8, on a busy 32-core
AMD EPYC guest) passed every check through 239 faults and 128,007 slices. Each check of the record was also shown to fail when
one entry of a real history was altered. With the machine quiet, a viewer's p99 was 1.44 ms alone and 1.42 ms beside 20 stalled
clients, in one run of 1,200 slices each.

All the faults found were in time and memory. They are fixed in commit daf8dc4.

| Fault | Before | After |
|---|---|---|
| Slices in flight on a removed scan never ended. Each catalog read made the waiting request demand a later one | A hang | `not_found` |
| `microtome slice` with two holders frozen: the open's limit and the tiles' limit added up | 2.0 to 3.1 s | 1.5 to 1.8 s |
| 300 slices in flight with two holders frozen: each batch of 64 waited its own second | 5.2 s | 1.4 s |
| A third node's return restarted the wait for two that stayed away (simulated) | Over 1.9 s | Under 1.9 s |
| A slice queued for 1 s behind its client's others on busy disks was asked of both holders, and failed at 20 s (simulated) | Repeated reads, then `unavailable` | Neither |
| 400 clients stalled on boxes or exports: each kept up to 48 blobs on the node | 2,488 MB | At most 158 MB |
| 400 clients stalled on `float32` slices: each kept a whole turn, which can overshoot by a frame | Up to 283 MB | At most 141 MB |

**Random faults found none of the first five.** The first 45 s run, on the unfixed code, failed only the memory check. The
hang was hidden because the workload puts a removed name back within a second, and small slices seldom need both frozen
nodes. All were suspected from reading, and then reproduced. The harness now cuts a slab through a whole scan from the command
line during each long outage, and the others have tests in `gather_test.cpp` and `test_slice_endings.py`.

**The 2 s now count from the user's request.** Cutting the catalog read from 1.7 s to 1.55 s also fits the budget, but makes
more opens fail during an ordinary election. Instead a late request waits less for its holders, down to 60 ms of silence
each. The price: just after an open that took over a second, two holders that are merely slow are given up on sooner.

**Memory took two attempts.** A node-wide window for fetched blobs gave 154 MB in one run and 296 MB in the next. We had
taken the slices' 161 MB for their bound; it depends on how much of a turn each socket happens to take. Turns now shrink once
a node holds 32 MiB that sockets have not taken. A window alone would also have let five stalled clients starve every export,
so blobs that wait 250 ms are dropped and read again. An 800 MB export takes 0.75 to 0.81 s, as it did before.

**Wrong guesses.** A slice of 200,000 extents with a node down was expected to overflow a node's queue of asks, and did not.
The commit, trim and reclaim paths gave no fault on reading. One failed run was the harness's own: it did not reconnect a
WebSocket that was refused during a full restart.

## Findings since 0.1.0

Fifteen runs on one 32-core AMD EPYC guest (seeds 101 to 113, commits ae2c600 to 68309ea, 6 to 24 nodes) dealt 861 faults and
checked 643,016 slices. Five of them upgraded from c6fdf5a under load, four of those one node at a time. None gave a wrong, mixed or
older answer, or lost a scan. Four runs broke the 2 s limit, all before the fixes below. The last two runs, on 68309ea, passed
every check. The machine was busy throughout, so p99 beside stalled clients was not judged again.

| Fault | Before | After |
|---|---|---|
| `microtome slice` when the two silent holders also keep the name's marker. The open took 1 s, and a closing client waited for a second one. New since 0.1.0; fixed in 3164091 and c3cc5bb | 2.4 to 2.6 s | 1.4 s |
| Both holders dead while other nodes start slowly. Their late handshakes looked like a crowded link, which stopped the clock. Fixed in 8f4f37d | Up to 3.2 s | Under 1.5 s |

**On separate machines** f4ab2de ran on 24 storage machines, under 40 peak viewers and the same recording clients, through kills,
pauses, partitions and a power cut of one node. Power cuts of all nodes and a re-ingest in view were run apart.
The figures are in `performance-separate-machines.md` at 7c4d9c4. No slice was wrong or older, and all 409 acknowledged scans
survived the power cuts. The benchmark's reference checked every peak slice, and `model.py` agreed with it on a sample of 61.
The re-ingest committed only 0.8 s before its trace ended, so just 111 peak slices showed the new version.

**Open at the time.**

- Of 21,876 slices that failed there with two nodes out, two took 2.3 and 2.8 s. Both were asked as the killed pair came back cold,
  under every viewer's backlog. The backlog itself made successes take up to 3.7 s.

**One failed run was the harness's own.** In seed 109 the first fault came before four clients had connected. It now waits for them.

**Seed 111 with `--upgrade-from` failed.** Two nodes were rolled back to folders from 0.1.0, and space was then not freed
unaided. We had the check run `rebuild --discard-unmarked` after an upgrade (0865bbe), and it passed, but that is a looser
check, so we took it back. [Seals now come back](doubting-the-catalog.md#seals-that-come-back).

## Findings before 0.2.0

No run gave a wrong, mixed or older answer, or lost a scan. Four runs broke the 2 s limit, for two reasons. All ran on one 32-core AMD EPYC guest, busy
with other work unless marked. An upgrade is from 7c4d9c4, one node at a time.

| Commit | Seeds and clusters | Result |
|---|---|---|
| 9ce6e75 | 301 (70 nodes) | **One late export** |
| 9ce6e75 | 302 (6, TLS, upgrade), 303 (70, upgrade), 304 (60, crossing sides), 305 (66, TLS), 306 (70) | Passed |
| 0a46a8e | 307 (20, upgrade, old Python clients), 309 (6, textures) | **Five and six late exports** |
| 0a46a8e | 308 (62, TLS, crossing sides) | **Seven late slices** |
| 4f172ff | 310 (62, crossing sides), 312 (24, TLS) | Passed |
| f892394 | 313 (66, TLS), 315 (6, quiet) | Passed |
| 47641ef | 331 (24, TLS, upgrade), 332 (24), 333 (70, TLS), 334 (6, textures), 335 (70, upgrade), 336 (62, crossing sides), 337 (32, TLS) | Passed |

The seven runs of 47641ef dealt 382 faults and checked 304,228 slices; the thirteen before, 680 and 534,698.

| Fault | Before | After |
|---|---|---|
| An export did not count its open, which takes a second when a silent holder is also a catalog member. Fixed in b06f9e2 | 2.0 to 2.3 s | At most 1.65 s |
| A client made a TLS key for every refused redial. With many nodes down, that filled its merge thread, whose long ticks count as only 30 ms. Fixed in 3e1b493, and a lost tick at each node's return in 6dfe6c1 | Up to 3.6 s; 2.2 to 2.5 s with all of 240 dead | 1.0 s |

**The first showed by chance, at 2.01 s.** Long outages had probed only with slices, and now probe with exports too. Commands of 7c4d9c4 still have
that fault, so a run with `--upgrade-from` may show it.

**The second looked like a crowded machine.** A reproduction was late in one round of eight, and starved of cores it took 8 s. But the merge thread
also *ran* for half a second in each such wait, with nothing to merge. That predicted a late failure with 240 dead nodes and no starvation, with TLS only, and so it was.
Small clusters hide it, as do runs without TLS.

Other checks:

- `chaos --seed 311 --nodes 70 --faults 60 --cuts` at 9ce6e75 kept its four promises, in 23,843 slices.
- On 72 joined nodes in eight racks (0a46a8e), all 76 exports were identical with any one rack frozen, also after one and then two racks were lost and repaired. The second
  loss took the scans' sides away. This script is not kept.
- With the machine quiet (seed 315), a viewer's p99 was 1.14 ms alone and 1.02 ms beside stalled clients.
- `small --seed 314 --nodes 24 --viewers 21 --variant stalled-viewers` at f892394 **broke `isolated`**: 2.53 to 3.18 ms. It had no baseline, and seed 313 shared
  the machine. A quiet repeat was cut short, so we cannot say whether that was noise. On separate machines, with a baseline, p99 did not rise.
- A client of 7c4d9c4 refuses a scan with sides, but calls it "a malformed reply".

**On separate machines** 47641ef ran under 40 peak viewers and the recording clients, whose 98,069 slices passed every check. All 376,296 peak slices were exact, and
all 415 acknowledged scans survived the power cuts. [The figures](runs/24-machines.md) are among the past runs.

**Open at the time.** Of 24,740 peak slices that failed there with two nodes out, 18 took 2.05 to 2.32 s, again [as a killed pair came back](separate-machines.md#the-third-visit).
7346705 was meant to end that, and [did not](separate-machines.md#the-fourth-visit): 34 of 21,985 took up to 2.7 s.

On one machine 7346705 passed every check with `--seed 341 --seconds 150` and `--seed 342 --tls --nodes 24 --seconds 150`, in 76 faults and 59,861 slices.
It adds two tests and changes none. Without its rule the first of them fails. Of the rule's four conditions, three are each caught by a test when removed;
`stuck_for >= kLeastStuck` is not.

## Findings since 0.2.0

No run gave a wrong, mixed or older answer, or lost a scan. All ran on one 32-core AMD EPYC guest, busy with other work. The final code, c36c56c, passed every
check of `run.py` in nine runs, each made once. They dealt 241 faults, and checked 251,893 slices, 1,954 ingests, 10,533 forbidden requests, 477 revocations and 84,246 audit lines.

| Seed | Cluster and options | Seed | Cluster and options |
|---|---|---|---|
| 501 | 24, TLS | 506 | 6, TLS, crowd |
| 502 | 6, textures | 507 | 70, TLS |
| 503 | 62, crossing sides | 508 | 24, upgraded from 0.2.0 all at once |
| 504 | 6, TLS, upgraded from 0.2.0 node by node | 509 | 24, TLS, crowd |
| 505 | 6, TLS, lone node | | |

The new checks and the old records found these:

| Fault | Before | After |
|---|---|---|
| A restarted node [stalled while it touched its cache](separate-machines.md#why-a-restarted-node-was-silent) | First slice after 1.1 to 2.3 s | 0.2 to 0.3 s |
| 400 HTTP requests in an outage each held one of 64 workers for a second | The last 503 after 6.8 to 7.0 s | 1.0 s, and 1.5 to 1.7 s with frozen holders |
| A gateway out of descriptors said that healthy nodes were down, and its unit allowed too few | 662 of 1,024 WebSockets got `unavailable` | They get `overloaded` |
| On a shared slow link, new clients and exports gave up on healthy nodes | At c15aa35, up to 7 of 7 exports in 25 s | [Rare, but not gone](runs/slow-links.md#several-clients-on-one-link) |

**Still open.** On a full link `unavailable` can be late or wrong, as that page and [the separate machines](runs/24-machines.md) show.

**Two runs of earlier commits broke limits on a saturated machine.** In seed 406 (be412e6, 62 nodes, load over 120) two opens failed with no node impaired, one after 2.2 s, while etcd logged
late heartbeats. In a rehearsal of 8adaeb9 with two nodes frozen, 23 failures took up to 5 s, while the machine's cores were all in the kernel and a sleep of 1 s took 4.8. We did not pursue either.

**The new checks were shown to fail.** With every refusal of a revoked token turned into a success, the first version of that check caught 522 of 1,381, since it excuses time under faults. It has
since been made stricter. One altered refusal and one stray name were each caught, and so was the loss of the wiped nodes' logs.

**Five failures were the harness's own.** It used a keyword that `list` lacks, wrote to a reader that had rightly been cut off, took a WebSocket's close frame for no close,
took a ping for a message, and read a refusal twice.

**`tests/flow` lost nothing.** Between 1a434d0 and c36c56c, one call gained an argument and two lines of the simulated cluster changed. No assertion was removed.

## Findings before 0.3.0

The data path, placement, repair, the catalog's recovery, the disks and membership were rewritten. The harness had four holes: its faults came one at a time, no disk was
full or absent, it believed `status` about copies, and a slice could wait out an outage and then succeed. `--overlaps`, `copies.py` and `no_slice_waits_out_an_outage` close them.
The last two caught a deleted segment and a made-up history. The count's first version failed a sound cluster, because it forgot that extents share a layer of voxels.

No run gave a wrong, mixed or older answer, or lost a scan. Seven runs dealt 151 faults, and checked 177,594 slices and 1,432 ingests. Six faults each struck a repair, a rebalance and
an ingest in progress. All ran on one 32-core AMD EPYC guest that was busy with other work.

| Commit | Seeds, with nodes and options |
|---|---|
| d6466c1 | 7101 (30, TLS), 7102 (6, overlaps). `chaos` seed 7103, with cuts and disk faults, also kept its promises in 14,193 requests |
| fd84ed9 | 7104 (30, overlaps), 7105 (6, TLS, textures, crowd) |
| eaf08c5 | 7106 (30, TLS, overlaps), 7107 (30, textures), 7109 (6) |

**Seed 7109 broke the 2 s limit four times,** with two nodes frozen, while the load rose from 53 to 113. One was the product's fault. A slice queued for 0.83 s, was overtaken
by a newer version, and was given a new deadline, so it failed after 2.35 s. We blamed `Viewer`, which did reset the deadline and no longer does. But a second run failed alike, after 2.38 s,
because Python's `_Request` also starts such a slice again, and must pass on the time at which it was asked. The other three were commands that were started in a batch of ten, and took 2.06 to 2.19 s
from outside. The load is the likely cause of those, but that is not proved.

### With backups, imports and remote readers

`--remote`, `--archives` and `--hot` add ten clients for these features. Each of twelve single changes to a real history was caught, such as a chunk's 404 or a scan missing from a backup.
Five runs of b251f6a dealt 121 faults at loads of 7 to 87, and checked 153,088 slices and 3,245 scans from backups: seeds 8101, 8102 (overlaps) and 8104 on 6 nodes, and 8103 (TLS) and 8105 (overlaps) on 30.
None gave a wrong, mixed or older answer, lost a scan, or stored a series twice. One command of seed 8101 failed after 2.004 s, at a load of about 60.

| Fault | Before | After |
|---|---|---|
| Python's export through a gateway gave its open, and each part, a deadline of its own. Seed 8104 found it | `unavailable` after up to 2.7 s | At most 1.85 s |
| A restore protected a scan after committing it. If it ended in between, the next restore skipped the scan and reported success. Reading found it | 19 of 60 scans unprotected, after many kills | The commit protects it |

**Two failures were the harness's own.** Its model ignored a corrected spacing, which changes a curved reformat. And it forbade a restore to touch a cluster that had lost nothing, but a scan counts as
damaged once both holders have been given up. Seed 8104 cut two nodes off for that long, and four scans were stored again, exactly, as their next versions. Both histories pass once those are allowed for.

**Disks that are really full** were tried by hand, on small memory file systems. A backup that ran out of room named the cause, and its earlier copy still restored exactly. With 60 MB for each of three nodes,
`import --watch` stored none of 12 series in 25 s and deleted no file. It stored them all once there was room.

Four more runs followed those fixes. They dealt 84 faults, and checked 111,445 slices and 2,262 scans from backups. No voxel was wrong, and the cluster lost no scan.

| Commit | Seed | Result |
|---|---|---|
| 821a552 | 8106 (6, TLS, crowd) | Passed, but none of the backups that it drew for restoring had ended well |
| 2030e0f | 8201 (6, hot) | **One HTTP slice failed after 2.11 s.** The gateway's open had its whole patience again after the check of the token. With `waited_ms=1000` and all nodes frozen, 6046188 takes 2.45 s |
| 6046188 | 8301 (30, TLS, overlaps) | **A backup that ended well lacked a scan** that was removed and undeleted while it ran. Restoring it failed for that name, and said so |
| 6046188 | 8302 (6, hot) | **A backup that ended well kept a version that had just been removed,** because the name was ingested again while it ran. A new cluster got the removed version |

The last two have one cause. A backup lists the scans twice, and a name that is back by the second listing is neither copied nor noted as removed. The second listing now copies such names, with a test that failed before. The gateway's open was mended in b48cd3c. The checker was not run again after either fix.
Seed 8302 also failed on a restore that a rolled-back catalog abandoned. That is an explicit conflict, as for an ingest, so the check was at fault.

## Tests that were changed

Every removed line in the history of `tests/`, up to daf8dc4, was read.

| Commit | Change | Verdict |
|---|---|---|
| 7037d1c | The viewer's sample square shrank from 3/4 to 2/3 of the pane, to miss the word "Inverted" | The reason is true, but every use lost 21% of its pixels for the sake of one line. Only that line now uses the smaller square |
| 41a7be5 | `assert_two_copies` retries an export | As strict: only catalog errors are retried, and a missing extent still fails |
| 41a7be5 | An ingest that loses both copies now succeeds | The product changed. The old assertions remain, for a source that cannot be read again |
| 0a92656 | Stalled HTTP readers lost their tiny receive buffer | As strict: the test still requires that one was cut off |

So was every change to a test between c6fdf5a and 68309ea.

| Commit | Change | Verdict |
|---|---|---|
| 7dcf6dc | Simulated dead data must go by itself within 12 minutes, and not by `rebuild --discard-unmarked` | Stricter, but it left that command with no test. 18a53a9 adds one |
| 7dcf6dc, da8ccf5 | Any node may fail while the simulated catalog is lost, and an empty listing is judged | Stricter. Each seed now draws another schedule |
| The same | The oracle reads only notes named `marker-` as markers | As strict: skipping a note can only lower its count of markers |
| The same | Two planted bugs were reworded with the code, and six added | Stricter |
| 89720a1 | `SurvivesRandomSchedules` adds 750 schedules of 20 to 48 nodes | Stricter; the first 3,000 are unchanged. Its floor of 100 endings of each kind now counts both sets |
| 2a4d70e | The bound on repeated asks rose from 2,048 to 4,096, plus one in 64 | Looser, because the product's allowance was doubled. It is still exactly that allowance, and no promise names it |
| a35c3c4 | Pinned extents are compared whole, at many sizes, and not by two bytes | Stricter |
| a35c3c4 | An extent outside the slice is given voxels, and not a null pointer | The assertions are the same. It no longer shows that such voxels go unread, which nothing needs |
| a3faad3, a9a31f9 | The `disk-bound` benchmark's caches fell from 900 to 570 MB. Viewers cut one slice before the clock starts | The first keeps its disk reads. The second is easier: a first slice no longer waits for handshakes |
| 11800a5 | The test of that bound now slows nodes in turn. Its old workload moved to a new test, which wants under 4,000 repeats and not over | As strict: both bounds remain, and fewer repeats were the change's aim |
| b63a03a | The simulated catalog's guards can also compare a value | It mirrors the real one, which `etcd_test.cpp` tests |
| 07dd37e | A slow disk must also be reported as staying slow | Stricter |

Since 0.2.0, we read the changes below. That is not every change to a test.

| Test | Change | Verdict |
|---|---|---|
| `audit.py` | Repeated opens may share a line, and a rename needs none | The first is what the manual now promises. The second was a hole: every edit, import and restore now needs its line |
| The API's description | It may name `halved_axes`, which the test's scan lacks | Looser. It is now compared exactly with a scan that has them |
| The viewer's window and level | Slices are withheld, and no longer counted | Looser, since the viewer could ask in vain. It must now ask for none, except in the background |
| The viewer's other tests | A scroll past the cache, a scan of one layer, other key codes, and a failed WebSocket counted as the network's error | As strict |
| The gateway's `Turns` | The cases of an outage became `Lines` and a system test | The system test would have passed with every answer a 429, and now needs a 503. It allows 6 s; `--crowd` and `--hot` check the 2 s |
| System tests that wait for space | They keep no deleted versions | Needed where a version is deleted. Four tests that delete nothing have the default back |
| `space_is_reclaimed` | After a lost catalog, the operator may have to discard | Looser, as the product's promise is. Each version that stays must be listed |
| `tokens.py` | Wrong seeds may lead to the client's own cluster | Looser, as intended. The other cluster's scans still fail it |
| `set_rack` in `repair_test` | It restarts the node, and does not edit the catalog | As strict |
| `test_bench`, `test_local_cluster` | They parse an audit line's new ending, and count a whole line | As strict, and stricter |
| `Blobs.ComeBackFromMemory…` | One more line of 64 bytes | As strict: it is still an equality |
| The simulator's oracle and schedules | They follow deleted versions, and add edits | Stricter |
| `stated_test`, `test_bad_input`, the tests of levels, the 32nd pane | Inputs that were refused are now read, and levels halve fewer axes | As strict: each checks the new result or limit |
| `test_indexing_is_numpys` | It no longer forces a read into pieces | `test_indexing_with_steps_and_in_pieces` does |
| `shared_link.py`, the flow's simulated cluster | Each slice is timed by itself, and probes are modelled | No limit changed |
| A download that is replaced midway | We made it wait 2 s for the gateway to learn of that | It failed 3 times in 5 by rightly ending with the whole old version. Its assertions are the same |

The run of `chaos --seed 4` in `runs/peers-and-chaos.md` is of e3f42a6.

## Power cuts on separate machines before 0.3.0

Commit b7c034a ran on 24 storage machines of 2 cores in six racks, with TLS and the default delays. The build also let two steering constants be set, and they kept their
defaults. Three client machines, each with a gateway, ran the clients of `workload.py`. Further clients imported DICOM series, made backups, and wrote names that nothing
later changed. `checks.py` judged their joint record. The scripts that joined these are not kept.

**No answer was wrong, mixed or older, no acknowledged scan was lost, and nothing removed came back. Four HTTP slices broke the 2 s limit.**

A cut kills a machine's programs and drops what they had not synced. An unsynced file on each machine lost writes in all 253 cuts. Four rounds, of about 12 minutes in all, dealt these faults:

- Ten cuts of every running node at once, each with 9 to 13 ingests in flight. One came 4 s into the restart from another, one during a repair, and two while scans moved back to a node.
- Eleven cuts of one node and two of a pair. They struck the controller, two voters together, and nodes during a repair.
- Six partitions. Two left a gateway with 8 nodes and no quorum, one passed traffic one way only, and three hid a cut, so that the nodes fell silent.
- After one full cut, a voter stayed off for nearly five minutes. It was repaired around and replaced, and then came back with its old folder.

| Promise | Result |
|---|---|
| An acknowledged scan survives | 3,747 ingests and 212 imports were acknowledged. After each round every name was read whole, twice with that voter off. The 2,581 scans left at the end all matched |
| It has two copies | The nodes' files held each of 426,264 extents in two racks at the end |
| An answer is exactly one version | All 201,328 slices, 4,457 boxes and 8,949 exports matched `model.py` |
| No client goes back | None did |
| `unavailable` comes within 2 s | **Of 1,942 failed reads, four took 2.06 to 2.64 s.** The next slowest took 1.96 s |
| A removal holds | There were 972 removals and renames away, and 425 undeletes. All 570 names whose last step was an acknowledged removal stayed absent |
| A backup restores | A backup of one prefix was run 144 times under the faults, and 11 runs failed as `unavailable`. Its 304 scans were restored exactly into a new cluster |

An altered CRC, a missing scan and a revived scan were each planted in the record, and each was caught.

**The late failures** were all HTTP slices with no `min_version`, through a gateway on the side of a partition that had no quorum. They came in both such partitions. From reading the code, a slow but successful
check of the token was followed by an open with a deadline of its own, in `RequestedScan::open`. The local check found the same fault, and b48cd3c mends it. These partitions were not run again.

Other things that the run showed:

- After a full cut, the first open succeeded 2.4 to 6.5 s after the nodes were started. `unavailable_is_justified` allows 2 s here, so it listed 52 failures, all within those times.
- A rename and a correction that failed as `unavailable` had taken effect. Each was whole, but its message did not say that the outcome was unknown.
- Repair of small scans is bound by their number. Under this load it did about 10 scans a second, which was 100 to 130 extents, against about 2,000 extents a second in large scans.

**Not covered:** the fifth promise and peak load; scans over 144 MB; cuts of client machines, so of a backup's folder or the DICOM receiver; slow, full or lost disks; torn blocks, which these cuts
do not make; and the browser. The four disks of a node shared one file system, on which any sync also saves new and renamed files, so a missing sync of a folder could go unseen.
The machines' clocks agreed to within tens of milliseconds, and the checks allowed nothing for that.

## Edits, backups and the upgrade before 0.5.0

A model that had written none of these features listed what the manual promises of them, read their code, and then tried them on real processes.

    tests/promises/edits.py --seed 4 --seconds 240
    tests/promises/edits.py --seed 5 --seconds 240 --keep-deleted-s 5

Four writers ingest, remove, purge, undelete, rename, correct, tag and protect. Each compares every answer with a model of the manual's rules, which keeps all states
that a failed request may have left. Two more clients race to correct one version, one reads with a prefix token, one renames a scan for ever, and `backup --prune` repeats.
Meanwhile one or two of five nodes are killed, paused or cut off; one is wiped, rolled back, or drained and wiped; all are killed; or the catalog is lost or put back from a copy.

| Promise | Checked by |
|---|---|
| An acknowledged edit lasts, a failed one takes effect at most once, and a removed scan does not return | Each answer, open, listing, search and list of deleted versions fits the model |
| Numbers never fall or repeat, and voxels are exact | The model predicts each number, and every read is compared whole |
| A deleted version lasts its time, through repair and drains, and then expires | The model allows no early expiry. At the end each kept version is undeleted and read |
| A prefix holds across a rename | The token reads every `a-` name and no `b-` name |
| Of the changes that expect one version, one succeeds | The race |
| Pruning loses no live scan, and a restore gives what the cluster held | The renamed scan has a copy after every backup. The last backup is restored to a new cluster |

| Seed | Code | Faults | Edits and ingests | Of unknown outcome | Exact reads | Backups | Undeleted at the end | Broken promises |
|---|---|---|---|---|---|---|---|---|
| 1 | 8eb6a27 | 13 | 150 | 3 | 1,157 | 32 | 67 | 0 |
| 2, with expiry | 8eb6a27 | 15 | 148 | 2 | 993 | 35 | | 0 |
| 3 | 8eb6a27 | 18 | 1,145 | 9 | 1,750 | 64 | 133 | 0 |
| 4 | a873406 | 19 | 795 | 9 | 1,327 | 43 | 102 | 0 |
| 5, with expiry | a873406 | 20 | 615 | 21 | 886 | 45 | | 0 |

Each run shared two cores with other tests. Seeds 1 and 2 looked after every change, so few faults met an edit; later runs make up to 12 changes between looks. For seeds 1 to 3 the model
copied the second bug below, which reading had already found. With the manual's rule, seed 3 catches it on 8eb6a27 within 40 s. A first attempt at seed 1 stalled since the driver did not run the
`rebuild --discard-unmarked` that `status` asked for.

Random faults found nothing. All eight bugs came from reading for two features that meet, and were then reproduced. Each has a test that failed first.

| Bug | The rule now |
|---|---|
| A damaged scan was renamed and its name used again. `--prune` deleted its only good copy | Prune last, and never the voxels of a scan that was not saved |
| A rename after `set` lost the original geometry, though it was listed as kept | Corrections travel with their scan |
| `restore` could not mend a scan that had been renamed or undeleted | Any copy of the same voxels mends it |
| After a restore to a new cluster, `import` stored purged scans again | A backup carries the former imports. Only an admin may list former names, so a read token asks about the backup's own |
| `import` stored a purged series again if `ingest` had stored it first | It tags a scan that it skips |
| `import` undid an undelete, after which the good version would expire | Such an undelete counts as a user's replacement |
| A series that grew lost its corrected geometry | `import` reports it and keeps the scan. Carrying the affine over would be wrong if slices were added in front |
| `--remove-after-s` deleted files outside the watched folder, through a link | Files in linked folders stay |

These held, in one run each:

- The upgrade from 0.4.1 of a local cluster, and of three deployments made by its `init` and `join`: with no old node left running, with a voter, and with another node.
  Each then edited its old scans. The deployments lost their catalog and ran `catalog found`. The local cluster got back its catalog and one node's folder from before the upgrade.
- 0.4.1 refused the upgraded folders and changed no file, logs and locks aside. Its client was told which protocol the cluster speaks.
- A link ended when its scan was renamed, and did not work again when the name was reused or the scan came back.
- Fourteen ingests of one name on disks with room for about eight all succeeded, as did a drain. The oldest versions went first, and the last three were undeleted whole.

## Outages, surges and the upgrades before 0.6.0

No run lost a scan, or gave a wrong or mixed answer, or took a client back to an older version. Many broke limits of time. All had four cores of a 32-core guest,
shared with other tests, and the guest's load average was between 30 and 340. So they say little about time on a machine that keeps up.

    tests/promises/run.py --seed 7 --outages --nodes 9 --racks 3 --copies 3 --tls
    tests/promises/run.py --seed 8 --nodes 10 --surge --stats --plant

| New promise | Checked by |
|---|---|
| With three copies, an acknowledgement means all three, and any two nodes or racks can be destroyed | `--outages`, which counts copies in the nodes' files and reads a scan whole after the loss |
| After a power cut, a cluster lists and ingests without two nodes or one rack | `power_cut` |
| A planned stop fails no request, `can-stop` never allows the last copy to go, and `maintenance` holds off a loss | `restart_in_turn`, `stop_as_soon_as_allowed`, `maintenance` |
| A draft outlasts faults, only its last share commits, and the scan then has every copy | `in_shares` |
| Slices from borrowed extents are exact and current | `--surge`, which replaces the scan in view, and fails if nothing was borrowed |
| A script gets every slice, and a pane its newest. A dropped slice is dropped whole | `--surge`, with `every_request_ends_with_a_documented_answer` |
| Statistics come from the versions that they name | `--stats`: counts, extremes, mean, deviation and histogram, for a box and its labels |

Not checked: resuming an ingest that was killed within a share, p99 beside stalled clients, and the boxes and centres in statistics.

`--plant` adds one false entry to the run's own record for each of the 20 checks of the record, and each check caught its own. It does not cover the checks
that look at the cluster or its files, or the audit log's.

| Runs | Faults | Exact slices | Result |
|---|---|---|---|
| `--outages`, seeds 88000 to 88019: half with three copies, half with racks and TLS | 111 | 275,240 | Ten passed. Five had [late failures](bugs/a-rush-put-off-a-refusal.md), and five others had needless ones. One also had slices of over 10 s, and one a client that took over 2 s to follow a new version |
| Seed 88100, and 88400 to 88404 at once; three with `--surge` | 21 | 67,756, and 362 statistics | All had late and needless failures. In three, an ingest or the healing timed out, and in one clients followed late |
| `--surge --stats`, one run at a time: seed 88501 with three copies, and 88502 with two, racks, TLS and `--outages` | 19 | 243,090, and 268 statistics | Both passed. Extents were borrowed. Panes replaced requests, but only in the starved runs did nodes count dropped slices |

The counts of faults include the two steps that end each run.

**Needless failures.** Most were opens that no node answered in 1.6 s, with no fault in force. One such spell struck two separate clusters in the same second, so the machine
caused it. But it shows a limit: an open tells busy nodes from dead ones, and does not tell a starved catalog from one with no quorum.

**Two failures were the harness's own.** Statistics that failed for want of their labels were counted as a loss of the measured scan. A planted conflict could name a scan that had a real excuse for it.

**Upgrades,** on six nodes with TLS, one run each. Every check of the record passed, and no request failed as `unavailable`. All 25 scans were exact afterwards, also with one node wiped.

| From | How | Exact slices | Ingests |
|---|---|---|---|
| 0.4.1 (bd74e83) | Commands and HTTP clients ran before and after. The cluster was stopped during an ingest | 1,645 | 69 |
| 0.5.0 (cd68cf0) | One node at a time, after `can-stop`, under new Python clients and the old gateway | 10,410 | 71 |

## The last check of 0.6.0

A tester that wrote none of the code ran this on 33b29c38. The testers in this entry are language models, not people.
Five runs shared a 32-core guest, with six or seven cores each and their data in memory. Each had a new seed and `--seconds 120 --plant --stats`, and none was repeated.

**Four passed, and one failed a limit of time.** None lost a scan, gave a wrong answer or went back to an older version. The checks caught their planted entries in all five.

| Seed | Options | Faults | Exact slices | Result |
|---|---|---|---|---|
| 4815740 | `--nodes 6 --tls` | 22 | 26,924 | Failed `unavailable_comes_within_2_s`, once |
| 4815741 | `--nodes 10 --surge` | 22 | 123,991 | Passed |
| 4815742 | `--nodes 10 --surge --outages --copies 3` | 8 | 206,474 | Passed |
| 4815743 | `--nodes 9 --racks 3 --outages --copies 3 --tls` | 13 | 27,595 | Passed |
| 4815744 | `--nodes 8 --overlaps` | 17 | 28,474 | Passed |

While all six nodes restarted with an old catalog, a `slice` command failed as `unavailable` after 2.054 s. It gave the right reason.
That fits [what remains of the late refusals](bugs/a-rush-put-off-a-refusal.md), though the call was not traced. It is not fixed.
The surges were mild: no node borrowed more than 66 extents, and none counted a dropped slice.

**Repair beside 0.5.0.** Three of six nodes ran 0.5.0, with TLS, and one of those was destroyed. It counted as lost after 5 s. Copies were counted in the nodes' files.
Every scan then exported exactly through both releases' commands, also with a second node killed. Each row is one run, with no viewers.

| Controller | Scans | Loopback | From the loss to two copies, s |
|---|---|---|---|
| 0.5.0 | 6 | Unlimited | 6.8 |
| 0.6.0 | 6 | Unlimited | 6.8 |
| 0.5.0 | 24 | 12 Mbit/s in all | 32.7 |
| 0.6.0 | 24 | 12 Mbit/s in all | 31.8 |

On the slow link, the old controller warned eight times that a new node "could not copy all that it lacks", and succeeded when it tried again.
The likely cause is that a new node whose fill has waited for its source replies that it tried nothing, which 0.5.0 takes for a failure.
No scan here was large enough to be repaired in parts.

**Tests that had been changed.**

| Test | Finding |
|---|---|
| `HotScan.BorrowingEndsWithTheCrowd` | At its old size nothing is borrowed any more, so it had to grow. Its upper bounds stayed. Its lower bound has now been doubled too |
| The freeing of a withdrawn extent (85191006) | It now checks the exact room, but in the directory alone. It fails if the last pin frees nothing |
| `Pulls.*` | Two bounds were loosened when the least batch became four extents. The mean queue on the slowest link may be 104 ms, not 15, and is 97. A turn at a crawling source may take 45.8 s to come, not 24. Both fail with a least batch of five. The tests caught nine of ten planted faults, and missed a doubling of `kQueue` |
| `Courtesy.WaitsAreBoundedAndEndWithTheViewers` | As exact as before, for the new rule. It caught three of three planted faults |
