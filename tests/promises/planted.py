"""Shows that the checks can fail: each is given the run's own record, with one false entry added."""

import checks
import marking
import measures
import turns
import versions
import views


def forgeries(record):
    """Pairs of a check and an entry that it must refuse. All are asked after the run, with no fault."""
    now = record.ended[-1]["end"] + 60
    reads = record.reads("ok")
    read = next(op for op in reversed(reads) if "crc" in op and op["version"] > 1)
    ingests = [op for op in record.ended if (op["op"], op["status"]) == ("ingest", "ok")]
    changes = (op for op in record.ended if op["op"] in (*checks.WRITES, "rm"))
    unsettled = {op["name"] for op in changes if "version" not in op}
    kept = next(op for op in ingests if op["name"] not in unsettled)
    newest = record.shown_before(kept["name"], now)["version"]

    def like(op, took=0.1, **fields):
        return op | {"start": now, "end": now + took, "fresh": True, "message": ""} | fields

    def bare(op, status, **fields):
        return like({"client": "forger", "op": op, "name": kept["name"], "status": status}, **fields)

    yield checks.acknowledged_scans_are_kept, bare("open", "not_found")
    yield checks.answers_match_one_committed_version, like(read, crc=read["crc"] ^ 1)
    yield checks.versions_never_go_back, like(read, version=read["version"] - 1)
    yield checks.new_versions_and_removals_are_seen, like(read, client="new", version=read["version"] - 1)
    yield checks.version_numbers_rise_and_never_repeat, like(kept)
    yield checks.unavailable_comes_within_2_s, bare("slice", "unavailable", took=2.01)
    yield checks.listings_end_in_time, bare("ls", "unavailable", took=checks.LISTED_WITHIN_S + 0.01)
    yield checks.no_slice_waits_out_an_outage, bare("slice", "ok", took=4)
    yield checks.unavailable_is_justified, bare("slice", "unavailable")
    yield checks.every_request_ends_with_a_documented_answer, bare("slice", "superseded")
    yield checks.protected_scans_stay, bare("rm protected", "ok")
    yield checks.deleted_versions_are_kept_for_their_time, bare("undelete", "not_found", end=kept["start"])
    yield checks.only_replaced_versions_are_gone, bare("box", "conflict", wanted=newest)
    restore = bare("needless restore", "ok", name="", restored=[{"reason": "it was damaged"}])
    yield checks.restoring_a_sound_cluster_changes_nothing, restore
    yield checks.a_repeated_import_or_restore_makes_no_version, bare("import", "ok", name="again", version=99)
    yield checks.failed_commands_leave_no_file, bare("export", "unavailable", left_file=True)
    yield checks.roles_and_prefixes_hold, bare("forbidden", "not_found")
    yield checks.revocations_hold, bare("revoked", "ok", revoked_at=now - 4, all_told=True, way="HTTP")
    yield versions.splits_hide_no_change, like(read, version=read["version"] - 1, fresh=False)
    yield versions.interrupts_are_prompt, bare("ingest", "interrupted", took=11, interrupted_at=now)
    known = {(op["name"], op["version"]) for op in ingests}
    for op in [op for op in reads if op["op"] == "stats" and (op["name"], op["version"]) in known][:1]:
        figures = op["figures"] | {"voxels": op["figures"]["voxels"] + 1}
        yield measures.statistics_match_their_versions, like(op, figures=figures)
    for op in [op for op in reads if "maximum" in op][-1:]:
        yield checks.answers_match_one_committed_version, like(op, crc=op["crc"] ^ 1)
        yield views.views_are_refused_only_for_colours, like(op, status="invalid")
    for op in [op for op in reads if "calm_crcs" in op][-1:]:
        yield views.shaded_views_match_a_calm_clusters, like(op, shaded_crc=op["shaded_crc"] ^ 1)
    for op in [op for op in reads if "coarsening" in op][-1:]:
        yield turns.only_those_who_accept_it_get_a_coarse_picture, like(op, when_busy="tell")
        unlabelled = like({key: op[key] for key in op.keys() - {"coarsening"}})
        yield from (
            (checks.answers_match_one_committed_version, unlabelled | {"plane": p}) for p in turns.PLANES
        )
    for op in list(marking.lists_of(record))[-1:]:
        mark, state = next(iter(op["marks"].items()))
        for lost in {}, {mark: state | {"revision": state["revision"] - 1}}:
            others = {key: op["marks"][key] for key in op["marks"].keys() - {mark}}
            yield marking.confirmed_marks_are_never_lost, like(op, marks=others | lost)
        yield marking.listed_marks_were_asked_for, like(op, marks={mark: state | {"text": "forged"}})


def each_check_catches_a_planted_fault(record):
    """Real reads are reduced to the versions that they showed, so that none is cut again."""
    shown = {(op["client"], op["name"]): op | {"op": "open"} for op in record.reads("ok")}
    real = [op for op in record.ended if op["op"] not in checks.READS]
    real += [{key: op[key] for key in op.keys() - {"crc"}} for op in shown.values()]
    untried = set(checks.ALL + versions.ALL)
    for check, forged in forgeries(record):
        untried.discard(check)
        at = forged["start"]
        split = {"fault": "split", "nodes": [], "start": at - 9, "end": at + 9, "silence": (at, at + 3)}
        if not any(op is forged for op in check(checks.Record([*real, forged], [split]))):
            yield f"{check.__name__} passed a false entry"
    yield from (f"{check.__name__} has no planted fault" for check in untried)
