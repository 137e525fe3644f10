# An independent check of the promises

Written by an AI model that had written none of the product. It read the documents as a user would, wrote its own
harness, and then read the slice, commit and reclaim paths looking for ways to break them.

    tests/promises/run.py --seed 1 --seconds 90        # Add --quiet-machine to judge p99 too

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
| Removed and abandoned data is freed | guarantees | `space_is_reclaimed` |
| A stalled client holds a bounded amount | protocol | `stalled_clients_fit_in_memory`: the cache plus 256 MB, with 400 |
| A stalled client raises others' p99 by at most 20% | guarantees | `stalled_clients_do_not_slow_others` |

Not checked here: tokens, revocation, TLS and the audit log; the gateway's limits; the 200 ms target at scale; network
cuts; and power loss. SIGKILL keeps unsynced writes, so this harness cannot tell whether a sync is missing.

## Method

Six real nodes with 16 MB caches hold five scans, one of each voxel type. Every version has new full-range random voxels,
with NaN and infinities among the floats. Nine clients record each request, answer and time: Python, the command line, HTTP
and a WebSocket. Two of them race to replace and remove the same names, and some of their ingests are killed. Afterwards every
answer is compared with `model.py`, which was written from the slice definition alone.

Faults are dealt from a deck of 13: one or two nodes killed or frozen, a folder wiped, rolled back or strewn with flipped
bits, a full restart, a crash of all nodes straight after an acknowledgement with one wiped, all catalog members wiped or
rolled back, and stalled clients. The delays for repair and reclaiming are cut to seconds, so layouts move under the readers.

## Findings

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

**Still open.** A slice is still given
up after 20 s with no answer to it or to an older one, even if its nodes are only busy.

## Tests that were changed

Every removed line in the history of `tests/`, up to daf8dc4, was read.

| Commit | Change | Verdict |
|---|---|---|
| 7037d1c | The viewer's sample square shrank from 3/4 to 2/3 of the pane, to miss the word "Inverted" | The reason is true, but every use lost 21% of its pixels for the sake of one line. Only that line now uses the smaller square |
| 41a7be5 | `assert_two_copies` retries an export | As strict: only catalog errors are retried, and a missing extent still fails |
| 41a7be5 | An ingest that loses both copies now succeeds | The product changed. The old assertions remain, for a source that cannot be read again |
| 0a92656 | Stalled HTTP readers lost their tiny receive buffer | As strict: the test still requires that one was cut off |
