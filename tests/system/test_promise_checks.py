"""The checks of tests/promises, on made-up records. Each excuse must reach no further than its promise."""

import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).parents[1] / "promises"))

import checks
import measures
import model

DIMS = (9, 8, 7)


def entry(op, start, status="ok", name="a", took=1, **fields):
    return {
        "client": "c",
        "op": op,
        "name": name,
        "start": start,
        "end": start + took,
        "status": status,
    } | fields


def write(start, kind="int16", dims=DIMS, op="ingest", **fields):
    return entry(op, start, content=(start, kind, dims, model.TEXTURES[0]), **fields)


def read_of(source, version):
    return entry("export", 90, version=version, crc=model.expected_crc(source, {}))


def restore(status="ok", restored=(), failed=()):
    return entry("needless restore", 20, status, "", restored=list(restored), failed=list(failed))


def fault(kind="kill", nodes=(0, 1), start=10, end=30):
    return {"fault": kind, "nodes": nodes, "start": start, "end": end}


def passes(check, *ops, faults=()):
    return not list(check(checks.Record(ops, faults)))


def test_a_restore_may_find_damage_only_while_two_nodes_can_be_lost():
    for found in (restore(restored=[{"name": "a", "reason": "it was damaged"}]), restore("not_found")):
        assert passes(checks.restoring_a_sound_cluster_changes_nothing, found, faults=[fault()])
        for slight in (fault(nodes=[0]), fault(start=18), fault(end=19.5), fault("rebuild")):
            assert not passes(checks.restoring_a_sound_cluster_changes_nothing, found, faults=[slight])


@pytest.mark.parametrize(
    ("mending", "explains"),
    [
        (restore(restored=[{"name": "a"}]), True),
        (restore("killed"), True),
        (restore("unavailable", failed=[{"name": "a", "reason": "cannot tell whether"}]), True),
        (restore("unavailable", failed=[{"name": "a", "reason": "out of reach"}]), False),
        (restore("unavailable"), False),
    ],
)
def test_a_restore_explains_only_a_version_that_it_admits(mending, explains):
    first = write(1, version=1)
    ops = first, mending, read_of(first, 2)
    assert passes(checks.answers_match_one_committed_version, *ops, faults=[fault()]) == explains


@pytest.mark.parametrize("op", ["ingest", "import", "restore"])
def test_a_failed_write_has_stored_nothing_unless_it_cannot_tell(op):
    for message in ("cannot tell", "no quorum"):
        failed = write(1, op=op, status="unavailable", message=message)
        explained = passes(checks.answers_match_one_committed_version, failed, read_of(failed, 1))
        assert explained == (message == "cannot tell")


@pytest.mark.parametrize("message", ["cannot tell", "no quorum"])
def test_a_failed_removal_explains_nothing_unless_it_cannot_tell(message):
    ops = write(1, version=1), entry("rm", 10, "unavailable", took=5, message=message)
    for check, read in {
        checks.acknowledged_scans_are_kept: entry("open", 11, "not_found"),
        checks.only_replaced_versions_are_gone: entry("box", 11, "conflict", wanted=1),
        measures.statistics_are_refused_only_for_a_reason: entry("stats", 11, "conflict", labels=None),
    }.items():
        assert passes(check, *ops, read) == (message == "cannot tell")


def test_an_earlier_removal_explains_nothing_though_a_reader_saw_the_version_first():
    ops = write(1, version=1), entry("rm", 5), write(10, took=5, version=2), entry("open", 11, version=2)
    assert not passes(checks.acknowledged_scans_are_kept, *ops, entry("open", 20, "not_found"))


def test_a_listing_has_a_time_limit():
    assert passes(checks.listings_end_in_time, entry("ls", 0, "unavailable", took=11))
    assert not passes(checks.listings_end_in_time, entry("ls", 0, took=13))


def test_statistics_are_invalid_only_for_a_version_that_they_can_have_met():
    def excused(*writes):
        refusal = entry("stats", 10, "invalid", labels="mask")
        mask = write(1, "uint8", name="mask", version=1)
        return passes(measures.statistics_are_refused_only_for_a_reason, mask, refusal, *writes)

    assert excused(write(1, "rgb8", version=1))
    assert excused(write(1, version=1), write(10, dims=(9, 9, 9), version=2))
    assert excused(write(1, version=1), write(5, "float32", name="mask", status="killed"))
    assert not excused(write(1, version=1))
    assert not excused(write(1, "rgb8", version=1), write(5, version=2), write(20, "rgb8", version=3))


def test_statistics_conflict_only_with_a_change():
    ops = write(1, version=1), entry("stats", 10, "conflict", labels=None)
    assert passes(measures.statistics_are_refused_only_for_a_reason, *ops, write(10, version=2))
    assert not passes(measures.statistics_are_refused_only_for_a_reason, *ops, write(20, version=2))


def test_statistics_of_an_unacknowledged_version_are_compared_too():
    figures = {"voxels": 0, "not_finite": 0, "histogram": [0] * measures.BINS, "mean": None}
    for side in (0, 1):
        measured = entry("stats", 10, version=1, box=[[0, side]] * 3, labels=None, figures=figures)
        assert passes(measures.statistics_match_their_versions, write(1, status="killed"), measured) == (
            side == 0
        )
