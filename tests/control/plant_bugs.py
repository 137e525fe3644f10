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
    ("show a version before it is marked", "names.cpp", "row.value.marked ||", "true ||"),
    ("accept a marker on one node", "names.cpp", "keepers.size() < least", "keepers.empty()"),
    ("never ask the keepers", "names.cpp", "row.value.marker.rank() < inquiry.newest", "false"),
    ("trust the catalog when keepers are silent", "names.cpp", "!inquiry.conclusive()", "false"),
    ("vouch across an epoch", "mirror.cpp", "  proven = false;", ""),
    ("trust runs that have ended", "continuity.cpp", "!= runs.at(answer->peer.id)", "== 0"),
    ("list without asking", "search.cpp", "if (!unbroken) {", "if (false) {"),
    ("believe an old catalog's lost nodes", "schema.h", "other.returns > returns", "false"),
    (
        "take the marker of a discarded version",
        "marker_shelf.cpp",
        "first && marker.record",
        "false && first",
    ),
    (
        "free what the catalog does not know",
        "stocktake.cpp",
        "if (found.ahead) return",
        "(void)find_unaccounted(context_, true); if (found.ahead) return",
    ),
    ("keep quiet about unknown data", "stocktake.cpp", "!mirror.pending.contains(key::pending(id))", "false"),
    ("never send missing records", "stocktake.cpp", "if (lacks &&", "if (false && lacks &&"),
    ("rebuild without the records", "rebuild.cpp", "if (!record) continue;", "continue;"),
    ("do not tell holders of a removal", "scan_service.cpp", "if (removed) tell", "if (false) tell"),
    ("free a tombstone with the extents", "record_shelf.cpp", "!tag->rank.removed &&", ""),
    ("survey without the latest record", "marker_shelf.cpp", "offer(*latest, false)", "latest"),
    ("forget the roster on the disks", "view.cpp", "key == kRosterNote", "false"),
    ("let markers ignore racks", "view.cpp", "other.rack == chosen.rack", "false"),
    ("take replaced seeds for a new cluster", "agent.cpp", "    announce();", ""),
    (
        "ask only the seeds after losing the roster",
        "context.cpp",
        "== Duty::unregistered",
        "> Duty::forgotten",
    ),
    ("read the catalog as a stale etcd would", "table.h", "kv.read({key})", "kv.peek({key})"),
    ("leave an abandoned ingest pending", "ingest_service.cpp", "(meta).erase(pending);", "(meta);"),
    ("replace without --replace", "ingest_service.cpp", "current && !pending.value.replace", "false"),
    ("trim without a ticket", "holdings.cpp", "ticket == 0 || slot.ticket != ticket", "ticket == 0"),
    ("claim while a trim runs", "holdings.cpp", "if (slot.trimming)", "if (false)"),
    (
        "move without claiming",
        "jobs.cpp",
        'context_.ask(up, "holdings.claim"',
        'context_.ask(up, "cluster.hello"',
    ),
    ("switch after a failed fill", "jobs.cpp", "copies.weakened_by(target, gone) == 0", "true"),
    ("trim what a holder lacks", "holdings.cpp", " || unconfirmed(extent)", ""),
    ("let a full node free a second copy", "copies.cpp", "racks.size() >= 2", "!racks.empty()"),
    ("look only on the holders", "copies.cpp", "if (offer(spare.second)) break;", "break;"),
    ("give a full node more", "jobs.cpp", "if (closed.empty()) return target;", "return target;"),
    ("drain on old members", "admin_service.cpp", "Change().put(membership).put(row)", "Change().put(row)"),
    ("free what a rebuild found committed", "jobs.cpp", "garbage.nodes.clear();", "(void)0;"),
    ("ignore a node's loss stamp", "census.cpp", "!= vitals.loss_stamp)", "== 1)"),
    ("follow changes older than the load", "census.cpp", "followed_ = revision;", "followed_ = 0;"),
    ("rebuild with two nodes silent", "rebuild.cpp", "report.silent.size() > 1 && !force", "false"),
    ("believe an old account of a duty", "schema.h", "other.duty_stamp_ms <= duty_stamp_ms", "true"),
    ("believe a rotten entry", "table.cpp", "!is_intact(key, entry.value)", "false"),
    ("seal an entry that its keepers dispute", "names.cpp", "2 * differing > keepers.size()", "false"),
    ("discard beside an absent disk", "stocktake.cpp", 'reply.value("every_disk", false)', "true"),
    ("restore a discarded version", "void_markers.cpp", "if (stale.empty()) return", "if (true) return"),
    ("order markers by the clock", "void_markers.cpp", "return !mine.may_follow(other);", "return false;"),
    ("close the catalog without a term", "names.cpp", "guards.put(*meta)", "Change().put(*meta)"),
    ("believe old settings", "view.cpp", "view.settings.catch_up(view_->settings);", ""),
    ("act on a late request", "admin_service.cpp", "row.value.duty_stamp_ms > *after", "false"),
    ("take blank seeds for a new cluster", "rebuild.cpp", "view->settings.stamp_ms == 0", "false"),
    ("let a second founding keep a name", "rivals.cpp", "found.origin_ms < current.origin_ms", "false"),
    ("name a rival that was replaced", "rivals.cpp", "return may_have_ended(found, other);", "return false;"),
    ("answer for unread disks", "marker_shelf.cpp", "MT_TRY(check_sight());", ""),
    ("free what may have committed", "ingest_service.cpp", "if (ingest.version_floor <", "if (false && 0 <"),
    ("free an abandoned ingest that has a record", "jobs.cpp", "return undo_abandonment(row);", "break;"),
    ("give numbers again", "versions.cpp", "settings.version_floor + 1", "std::uint64_t{1}"),
    ("let a fast clock undo a decision", "decisions.cpp", "stamp_ms <= own.stamp_ms ||", "true ||"),
    ("restate a decision that was replaced", "decisions.cpp", "provenance.follows(own.stamp_ms)", "false"),
    ("free extents that a correction shares", "versions.cpp", "marker.stored(order.id) != nullptr", "false"),
    ("remove a protected scan", "scan_service.cpp", "MT_TRY(check_unprotected(marker));", ""),
    ("leave a rename half done", "names.cpp", "row.value.marker.renaming(); ++attempt", "false; ++attempt"),
    ("undelete to an old layout", "versions.cpp", "record.layout = stored.layout;", ""),
    ("repeat a late edit", "edit_service.cpp", "MT_TRY(check_ticket(marker, in.ticket));", ""),
    ("tell an ingest a correction's number", "versions.cpp", "if (number != 0) append", "if (false) append"),
    ("count no changes of a marker", "names.cpp", "++entry.marker.serial;", ""),
    ("take a deleted version for not ended", "schema.cpp", "kept != nullptr && !is_current(id)", "false"),
    ("let a rival copy deleted versions", "rivals.cpp", "found.deleted.clear();", ""),
    (
        "let a rival drop deleted versions",
        "rivals.cpp",
        "count(listed, old.record.id()) == 0",
        "count(listed, 0) < 0",
    ),
    ("leave a version two names", "stocktake.cpp", "MT_TRY(part_twins(context_, fenced_, id, names));", "{}"),
    ("expire by a doubtful clock", "mirror.cpp", "old.own_clock ?", "false ?"),
    (
        "expire by the controller's own clock",
        "controller.cpp",
        "context_.view.clock().agreed_ms(context_.runtime)",
        "std::optional(context_.runtime.unix_ms())",
    ),
    ("make no room for a move", "jobs.cpp", "make_room_for(record, filler);", ""),
    ("search damaged entries", "search.cpp", "MT_TRY(check_entries(context.kv, entries));", ""),
    ("make a second key for pseudonyms", "pseudonyms.cpp", "none && !is_assured(context)", "false"),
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
    missed = 0
    for what, name, right, wrong in [BUGS[int(number)] for number in chosen] or BUGS:
        file = copy / "src/control" / name
        source = file.read_text()
        assert right in source, f"{name} no longer has the text for: {what}"
        file.write_text(source.replace(right, wrong))
        subprocess.run(
            ["ninja", "-C", copy / "build", "-j8", "control_test"], check=True, capture_output=True
        )
        file.write_text(source)
        program = copy / "build/tests/control_test"
        found = first_violation(program, int(schedules)) or failing_story(program)
        print(f"{what}: {found or 'NOT CAUGHT'}", flush=True)
        missed += not found
    return min(missed, 1)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
