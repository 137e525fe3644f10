"""Plants each bug in a copy of the control plane, and shows that the simulation catches it.

Usage: plant_bugs.py SCRATCH_FOLDER [SCHEDULES [BUG_NUMBER...]]
"""

import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).parents[2]
BATCH = 25

# What the bug is, its file under src/control, the text to find, and what to put there.
BUGS = [
    ("show a version before it is replicated", "names/names.cpp", "row.value.replicated ||", "true ||"),
    ("accept a commit record on one node", "names/names.cpp", "MT_TRY(enough);", ""),
    (
        "never ask the metadata replicas",
        "names/names.cpp",
        "row.value.commit.rank() < inquiry.newest",
        "false",
    ),
    (
        "trust the catalog when metadata replicas are silent",
        "names/names.cpp",
        "!inquiry.conclusive()",
        "false",
    ),
    ("vouch across an epoch", "repair/mirror.cpp", "  proven = false;", ""),
    ("trust runs that have ended", "recovery/continuity.cpp", "!= runs.at(answer->peer.id)", "== 0"),
    ("list without asking", "names/search.cpp", "if (!unbroken) {", "if (false) {"),
    ("believe an old catalog's lost nodes", "kv/schema.h", "other.returns > returns", "false"),
    (
        "take the commit record of a discarded version",
        "names/commit_store.cpp",
        "first && commit.record",
        "false && first",
    ),
    (
        "free what the catalog does not know",
        "recovery/orphan_scan.cpp",
        "if (found.ahead) return",
        "(void)find_unaccounted(context_, true); if (found.ahead) return",
    ),
    (
        "keep quiet about unknown data",
        "recovery/orphan_scan.cpp",
        "!mirror.pending.contains(key::pending(id))",
        "false",
    ),
    ("never send missing records", "recovery/orphan_scan.cpp", "if (lacks &&", "if (false && lacks &&"),
    ("rebuild without the records", "recovery/rebuild.cpp", "if (!record) continue;", "continue;"),
    ("do not tell holders of a removal", "services/scan_service.cpp", "if (removed) tell", "if (false) tell"),
    ("free a tombstone with the extents", "names/version_records.cpp", "!tag->rank.removed &&", ""),
    ("survey without the latest record", "names/commit_store.cpp", "offer(*latest, false)", "latest"),
    ("forget the roster on the disks", "members/cluster_view.cpp", "key == kRosterNote", "false"),
    ("let commit records ignore racks", "members/cluster_view.cpp", "other.rack == chosen.rack", "false"),
    ("take replaced seeds for a new cluster", "agent.cpp", "    announce();", ""),
    (
        "ask only the seeds after losing the roster",
        "context.cpp",
        "== Duty::unregistered",
        "> Duty::forgotten",
    ),
    ("read the catalog as a stale etcd would", "kv/table.h", "kv.read({key})", "kv.peek({key})"),
    ("leave an abandoned ingest pending", "services/ingest_service.cpp", "(meta).erase(pending);", "(meta);"),
    (
        "replace without --replace",
        "services/ingest_service.cpp",
        "current && !pending.value.replace",
        "false",
    ),
    (
        "commit a draft over a later version",
        "services/ingest_service.cpp",
        "pending.value.base != row.value.commit.state()",
        "false",
    ),
    (
        "join the draft of another source",
        "services/draft_service.cpp",
        "drafts_of(name) + key",
        "drafts_of(name)",
    ),
    (
        "save over another share's progress",
        "services/draft_service.cpp",
        "request.serial == draft.serial",
        "true",
    ),
    (
        "commit copies that were confirmed before a sleep",
        "services/ingest_service.cpp",
        "lapsed && !pending.value.draft.empty()",
        "false",
    ),
    ("trim without a ticket", "repair/holdings.cpp", "ticket == 0 || slot.ticket != ticket", "ticket == 0"),
    ("claim while a trim runs", "repair/holdings.cpp", "if (slot.trimming)", "if (false)"),
    ("move without claiming", "repair/place_job.cpp", "ClaimVersion(job_.id)", "AskRoom(job_.id, 0)"),
    ("switch after a failed fill", "repair/place_job.cpp", "effects.weakened == 0", "true"),
    (
        "forget an earlier turn's copies",
        "repair/place_job.cpp",
        "begin_turn(std::move(written))",
        "begin_turn({})",
    ),
    (
        "let a trim outlast a loss",
        "repair/place_job.cpp",
        "repairs_ ? stop_outdated",
        "false ? stop_outdated",
    ),
    (
        "drop a full node's whole share",
        "repair/choose_target.cpp",
        "list.insert(nodes",
        "limits_.unfit.insert(nodes.begin(), nodes.end()); list.insert(nodes",
    ),
    ("give up a rack for room", "repair/choose_target.cpp", "racks = target_.racks_spanned()", "racks = 0"),
    (
        "refill a disk through one link",
        "repair/choose_target.cpp",
        "  MT_TRY(find_emptied_disks(census, overview.lacking));",
        "",
    ),
    (
        "leave no room for ingests",
        "repair/booking.cpp",
        "node.vitals.room_for_ingests() / extent_bytes_",
        "0",
    ),
    ("move scans that lost nothing", "repair/next_layout.cpp", "next == without_lost", "false"),
    ("forget a node's earlier absences", "repair/mirror.cpp", "earlier_absence + elapsed", "elapsed"),
    ("free a returning node's share", "repair/planner.cpp", "!awaits &&", ""),
    (
        "ingest two copies of three",
        "services/ingest_service.cpp",
        "catalog::set_copies(layout, copies, {});",
        "",
    ),
    (
        "overlook a missing third copy",
        "repair/tally.cpp",
        "scan.layout->copies() < view->settings.copies",
        "false",
    ),
    ("allow a third copy without room", "services/settings_service.cpp", "lacking > 0", "false"),
    ("trim what a holder lacks", "repair/holdings.cpp", " || unconfirmed(extent)", ""),
    ("let a full node free a second copy", "repair/copies.cpp", "others.size() >= wanted", "!others.empty()"),
    ("look only on the holders", "repair/copies.cpp", "if (offer(spare.second)) break;", "break;"),
    ("give a full node more", "repair/choose_target.cpp", "if (nodes.empty()) return nodes;", "return {};"),
    (
        "drain on old members",
        "services/admin_service.cpp",
        "Change().put(membership).put(row)",
        "Change().put(row)",
    ),
    ("free what a rebuild found committed", "repair/reclaim_job.cpp", "garbage.nodes.clear();", "(void)0;"),
    ("ignore a node's loss stamp", "repair/replica_audit.cpp", "!= vitals.loss_stamp)", "== 1)"),
    (
        "follow changes older than the load",
        "repair/replica_audit.cpp",
        "followed_ = revision;",
        "followed_ = 0;",
    ),
    ("rebuild with two nodes silent", "recovery/rebuild.cpp", "!heard && !force", "false"),
    ("believe an old account of a duty", "kv/schema.h", "other.duty_stamp_ms <= duty_stamp_ms", "true"),
    ("believe a rotten entry", "kv/table.cpp", "!is_intact(key, entry.value)", "false"),
    (
        "seal an entry that its metadata replicas dispute",
        "names/names.cpp",
        "2 * differing > replicas.size()",
        "false",
    ),
    ("discard beside an absent disk", "recovery/orphan_scan.cpp", 'reply.value("every_disk", false)', "true"),
    (
        "restore a discarded version",
        "recovery/void_commits.cpp",
        "if (stale.empty()) return",
        "if (true) return",
    ),
    (
        "order commit records by the clock",
        "recovery/void_commits.cpp",
        "return !mine.may_follow(other);",
        "return false;",
    ),
    ("close the catalog without a term", "names/names.cpp", "guards.put(*meta)", "Change().put(*meta)"),
    ("believe old settings", "members/cluster_view.cpp", "view.settings.catch_up(view_->settings);", ""),
    ("act on a late request", "services/admin_service.cpp", "row.value.duty_stamp_ms > *after", "false"),
    ("take blank seeds for a new cluster", "recovery/rebuild.cpp", "view->settings.stamp_ms == 0", "false"),
    (
        "let a second founding keep a name",
        "recovery/rivals.cpp",
        "found.origin_ms < current.origin_ms",
        "false",
    ),
    (
        "name a rival that was replaced",
        "recovery/rivals.cpp",
        "return may_have_ended(found, other);",
        "return false;",
    ),
    ("answer for unread disks", "names/commit_store.cpp", "MT_TRY(check_sight());", ""),
    (
        "free what may have committed",
        "services/ingest_service.cpp",
        "if (ingest.version_floor <",
        "if (false && 0 <",
    ),
    (
        "free an abandoned ingest that has a record",
        "repair/reclaim_job.cpp",
        "return undo_abandonment(row);",
        "break;",
    ),
    ("give numbers again", "names/versions.cpp", "settings.version_floor + 1", "std::uint64_t{1}"),
    ("let a fast clock undo a decision", "members/decisions.cpp", "stamp_ms <= own.stamp_ms ||", "true ||"),
    (
        "restate a decision that was replaced",
        "members/decisions.cpp",
        "provenance.follows(own.stamp_ms)",
        "false",
    ),
    (
        "free extents that a correction shares",
        "names/versions.cpp",
        "commit.stored(order.id) != nullptr",
        "false",
    ),
    ("remove a protected scan", "services/scan_service.cpp", "MT_TRY(check_unprotected(commit));", ""),
    (
        "leave a rename half done",
        "names/names.cpp",
        "row.value.commit.renaming(); ++attempt",
        "false; ++attempt",
    ),
    ("undelete to an old layout", "names/versions.cpp", "record.layout = stored.layout;", ""),
    ("repeat a late edit", "services/edit_service.cpp", "MT_TRY(check_ticket(commit, in.ticket));", ""),
    (
        "tell an ingest a correction's number",
        "names/versions.cpp",
        "if (number != 0) append",
        "if (false) append",
    ),
    ("count no changes of a commit record", "names/names.cpp", "++entry.commit.serial;", ""),
    ("take a deleted version for not ended", "kv/schema.cpp", "kept != nullptr && !is_current(id)", "false"),
    ("let a rival copy deleted versions", "recovery/rivals.cpp", "found.deleted.clear();", ""),
    (
        "let a rival drop deleted versions",
        "recovery/rivals.cpp",
        "count(listed, old.record.id()) == 0",
        "count(listed, 0) < 0",
    ),
    (
        "leave a version two names",
        "recovery/orphan_scan.cpp",
        "MT_TRY(part_twins(context_, fenced_, id, names));",
        "{}",
    ),
    ("expire by a doubtful clock", "repair/mirror.cpp", "old.own_clock ?", "false ?"),
    (
        "expire by the controller's own clock",
        "controller.cpp",
        "context_.view.clock().earliest_ms(context_.runtime)",
        "std::optional(context_.runtime.unix_ms())",
    ),
    (
        "believe a comparison that lacks the node",
        "members/clocks.cpp",
        "last->unheard.contains(self)",
        "false",
    ),
    ("make no room for a move", "repair/choose_target.cpp", "freeable.empty()", "true"),
    ("search damaged entries", "names/search.cpp", "MT_TRY(check_entries(context.kv, entries));", ""),
    ("make a second key for pseudonyms", "names/pseudonyms.cpp", "none && !is_assured(context)", "false"),
    ("discard a scan that is being renamed", "recovery/orphan_scan.cpp", "held.erase(one.id);", "(void)one;"),
    (
        "list without following renames",
        "names/listing.cpp",
        "MT_TRY(follow(context, renames, search.prefix, seen));",
        "",
    ),
    ("undo tags with a replacement", "names/versions.cpp", "!(same_patient || shared)", "true"),
    ("take a late maintenance", "services/maintenance_service.cpp", "return overtaken_change();", "{}"),
    (
        "take an old node's renames for logged",
        "names/rename_log.cpp",
        ".size() == running.size()",
        ".size() <= running.size()",
    ),
    (
        "end undo for long doubts",
        "names/versions.cpp",
        "  drop_long_notes(entry.commit);",
        "",
    ),
    (
        "remove without a ticket",
        "services/scan_service.cpp",
        "if (ticket) MT_TRY(check_ticket(commit, *ticket));",
        "",
    ),
    ("tag another patient's voxels", "names/versions.cpp", "|| other_patients(theirs, now)", ""),
    ("take a late key for pseudonyms", "names/pseudonyms.cpp", "key.generation > after", "false"),
    (
        "undo tags with a correction",
        "names/versions.cpp",
        "record.info.attributes = stored.info.attributes;",
        "",
    ),
]


def first_violation(program, schedules):
    def run(first):
        env = {**os.environ, "MICROTOME_SEEDS": f"{first}:{BATCH}"}
        command = [program, "--gtest_filter=*.Random*"]
        output = subprocess.run(command, env=env, capture_output=True, text=True, check=False).stdout
        return re.search(r"MICROTOME_SEEDS=(\d+):1 breaks (\w+)", output)

    with ThreadPoolExecutor(min(8, os.cpu_count())) as pool:
        found = next(filter(None, pool.map(run, range(1, schedules + 1, BATCH))), None)
        pool.shutdown(cancel_futures=True)
    return found and f"seed {found[1]} breaks {found[2]}"


def failing_story(program):
    output = subprocess.run(
        [program, "--gtest_filter=-Simulation.*:*.Random*"], capture_output=True, text=True, check=False
    )
    found = re.search(r"FAILED  \] (\w+\.\w+)", output.stdout)
    if not found and output.returncode:  # A story that has gone wrong may end the program.
        found = re.search(r"(?s).*RUN      \] (\w+\.\w+)", output.stdout)
    return found and f"{found[1]} fails"


def main(scratch, schedules="3000", *chosen):
    copy = Path(scratch)
    shutil.copytree(
        ROOT,
        copy,
        ignore=shutil.ignore_patterns("build", ".git"),
        dirs_exist_ok=True,
        copy_function=shutil.copy,
    )
    subprocess.run(
        ["cmake", "-S", copy, "-B", copy / "build", "-G", "Ninja"], check=True, capture_output=True
    )
    program = copy / "build/tests/control_test"
    build = ["ninja", "-C", copy / "build", "-j8", "control_test"]
    subprocess.run(build, check=True, capture_output=True)
    if found := first_violation(program, int(schedules)) or failing_story(program):
        return f"with nothing planted, {found}"
    missed = 0
    for what, name, right, wrong in [BUGS[int(number)] for number in chosen] or BUGS:
        file = copy / "src/control" / name
        source = file.read_text()
        assert right in source, f"{name} no longer has the text for: {what}"
        file.write_text(source.replace(right, wrong))
        subprocess.run(build, check=True, capture_output=True)
        file.write_text(source)
        found = first_violation(program, int(schedules)) or failing_story(program)
        print(f"{what}: {found or 'NOT CAUGHT'}", flush=True)
        missed += not found
    return min(missed, 1)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
