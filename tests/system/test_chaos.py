"""The promises, under random faults in real processes."""

import json
import shutil
import subprocess

import pytest
from test_bench import lines, run, write_scenario

pytestmark = pytest.mark.timed


def can_cut_the_network():
    tools = all(map(shutil.which, ("unshare", "ip", "nft")))
    return (
        tools and subprocess.run(["unshare", "--net", "nft", "list", "ruleset"], check=False).returncode == 0
    )


def test_the_promises_hold_through_random_faults(microtome, tmp_path):
    scenario, out = tmp_path / "chaos", tmp_path / "out"
    cuts = ["--cuts"] if can_cut_the_network() else []
    microtome(
        "bench", "generate", "chaos", "--seed", 1, "--faults", 10, "--viewers", 3, *cuts, "--out", scenario
    )
    microtome("bench", "run", scenario, "--work", tmp_path / "work", "--out", out, timeout=900)

    verdicts = microtome.json("bench", "check", scenario, out)
    for promise in ("durable", "exact", "monotonic"):
        assert verdicts[promise]["checked"] > 0
    for action, statuses in json.loads((out / "summary.json").read_text())["events"].items():
        assert action in ("ingest", "audit", "rm") or list(statuses) == ["ok"], f"{action}: {statuses}"


@pytest.mark.parametrize(
    ("fault", "end"),
    [
        ({"do": "kill"}, "restart"),
        ({"do": "pause"}, "resume"),
        ({"do": "cut"}, "heal"),
        ({"do": "cut", "one_way": True}, "heal"),
    ],
)
def test_slices_fail_promptly_while_two_nodes_are_out(microtome, tmp_path, fault, end):
    if end == "heal" and not can_cut_the_network():
        pytest.skip("cutting the network needs root, ip and nft")
    events = [fault | {"t_ms": 500, "node": node} for node in (2, 3)]
    events += [{"t_ms": 3500, "do": end, "node": node} for node in (2, 3)]
    scenario = write_scenario(tmp_path / "scenario", events, seconds=6)
    summary, history = run(microtome, tmp_path, scenario)

    assert list(summary["errors"]) == ["unavailable"]
    assert history[-1]["status"] == "ok"
    microtome("bench", "check", scenario, tmp_path / "out")


@pytest.mark.parametrize("member", [0, 2])
def test_a_slow_open_counts_towards_the_two_seconds(microtome, tmp_path, member):
    """Each viewer's first slice must open the scan while a catalog member and another node are frozen."""
    frozen_ms = 500
    events = [{"t_ms": frozen_ms, "do": "pause", "node": node} for node in (member, 3)]
    scans = [{"name": "a", "dims": [500, 500, 40], "seed": 8}]
    scenario = write_scenario(tmp_path / "scenario", events, seconds=1, scans=scans, open_late=True)
    first = lines(scenario / "trace.jsonl")[0] | {"u": [3, 0, 0], "v": [0, 3, 0]}  # Over 200 extents.
    trace = [first | {"t_ms": frozen_ms + 100 + 100 * viewer, "viewer": viewer} for viewer in range(28)]
    (scenario / "trace.jsonl").write_text("\n".join(map(json.dumps, trace)))
    summary, _ = run(microtome, tmp_path, scenario)

    assert summary["errors"] == {"unavailable": 28}
    microtome("bench", "check", scenario, tmp_path / "out")
