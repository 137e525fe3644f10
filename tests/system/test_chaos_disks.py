"""Repair's invariants, judged from the disks, under full nodes, rotten blobs, failing reads and real loss."""

import json

import pytest
from test_bench import run, write_scenario


@pytest.mark.timed
def test_repair_does_what_can_be_done_and_keeps_every_good_copy_in_reach(microtome, tmp_path):
    scenario, out = tmp_path / "chaos", tmp_path / "out"
    options = ["--seed", 1, "--faults", 8, "--disk-faults", "--viewers", 2, "--seconds", 60]
    microtome("bench", "generate", "chaos", *options, "--out", scenario)
    microtome("bench", "run", scenario, "--work", tmp_path / "work", "--out", out, timeout=1500)

    verdicts = microtome.json("bench", "check", scenario, out)
    assert verdicts["repaired"]["checked"] >= 6
    assert verdicts["reachable"]["checked"] >= 6
    events = json.loads((out / "summary.json").read_text())["events"]
    for action in "fill_disks", "rot_blobs", "fail_reads", "wipe", "ingest", "rm":
        assert list(events[action]) == ["ok"], action


def test_each_invariant_fails_when_it_does_not_hold(microtome, tmp_path):
    """Nothing is copied in a dead node's first 30 s, and a frozen node's copies are out of reach."""
    steps = [("check_repaired", None), ("check_reachable", None), ("kill", 3), ("check_repaired", None)]
    steps += [("check_reachable", None), ("pause", 4), ("check_reachable", None)]
    events = [
        {"t_ms": 1000, "do": action, "for_ms": 1, "hold": True} | ({"node": node} if node else {})
        for action, node in steps
    ]
    scans = [{"name": "a", "dims": [400, 400, 90], "seed": 7}]
    summary, _ = run(
        microtome, tmp_path, write_scenario(tmp_path / "s", events, seconds=1, nodes=5, scans=scans)
    )

    assert summary["events"]["check_repaired"] == {"ok": 1, "damaged": 1}
    assert summary["events"]["check_reachable"] == {"ok": 2, "damaged": 1}
    assert "is only on node" in summary["promises"]["repaired"]["examples"][0]
    assert "has a good live copy" in summary["promises"]["reachable"]["examples"][0]
    microtome("bench", "check", tmp_path / "s", tmp_path / "out", status=1)
