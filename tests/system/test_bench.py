"""The benchmark's commands, on real clusters."""

import json
import signal
import subprocess
import time
from pathlib import Path

import pytest
from conftest import wait_until

DIMS = [150, 140, 90]


def lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def write_scenario(folder, events=(), seconds=3, viewers=2, every_slice=False, **settings):
    """With `every_slice`, each request has a view of its own, so that no newer one replaces it."""
    folder.mkdir()
    scenario = {
        "nodes": 4,
        "disks_per_node": 2,
        "disk": {"mb_per_s": 100, "latency_ms": 0.2},
        "cache_mb_per_node": 16,
        "warmup_ms": 500,
        "scans": [{"name": "a", "dims": DIMS, "seed": 7}],
        "events": list(events),
        "expect": {"ignored": True},
    }
    (folder / "scenario.json").write_text(json.dumps(scenario | settings))
    with open(folder / "trace.jsonl", "w") as trace:
        for i in range(seconds * 10 * viewers):
            plane = {"origin": [0, 0, i % 60], "u": [1, 0, 0.1], "v": [0, 1, 0.1], "size": [160, 128]}
            request = {"t_ms": i * 100 / viewers, "viewer": i % viewers, "scan": "a", "interp": "linear"}
            request["view"] = i // viewers if every_slice else 0
            print(json.dumps(request | plane), file=trace)
    return folder


def run(microtome, tmp_path, scenario, *options):
    """Returns the summary and the history, having checked that nothing is left behind."""
    out = tmp_path / "out"
    summary = microtome.json(
        "bench", "run", scenario, "--work", tmp_path / "work", "--out", out, *options, timeout=600
    )
    assert_cleaned_up(tmp_path / "work")
    assert summary == json.loads((out / "summary.json").read_text())
    return summary, lines(out / "history.jsonl")


def assert_cleaned_up(work):
    assert not list(work.iterdir())
    for command in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            assert str(work).encode() not in command.read_bytes()
        except (FileNotFoundError, ProcessLookupError):
            continue


def assert_exact_or_replaced(scenario, history):
    """On a busy machine a viewer may skip a slice, but only after it has asked for a newer one."""
    slices = [record for record in history if record["op"] == "slice"]
    next_start_ms = {}
    for record, request in reversed(list(zip(slices, lines(scenario / "trace.jsonl"), strict=True))):
        if record["status"] == "superseded":
            assert next_start_ms[request["viewer"]] <= record["end_ms"]
        else:
            assert (record["status"], record["crc32"]) == ("ok", record["reference_crc32"])
        next_start_ms[request["viewer"]] = record["start_ms"]


def test_small_delivers_every_slice_exactly(microtome, tmp_path):
    scenario = tmp_path / "small"
    microtome("bench", "generate", "small", "--seed", 1, "--seconds", 4, "--viewers", 2, "--out", scenario)
    summary, history = run(microtome, tmp_path, scenario)

    slices = [record for record in history if record["op"] == "slice"]
    trace = lines(scenario / "trace.jsonl")
    assert [record["line"] for record in slices] == list(range(len(trace)))
    for record, request in zip(slices, trace, strict=True):
        assert request["t_ms"] <= record["start_ms"] <= record["end_ms"]
    assert_exact_or_replaced(scenario, history)
    ingests = [record for record in history if record["op"] == "ingest"]
    assert [record["end_ms"] < 0 for record in ingests] == [True, True, False]
    for key in ("cpu_ms", "extents", "inside_pixels", "disk_reads", "wire_bytes", "nodes"):
        assert summary[f"{key}_per_slice"] > 0
    assert summary["node_peak_memory_mb"] > 0
    for phases in (summary["phases"]["typical"], summary["phases"]["slowest"]):
        assert 0 < phases["half_ms"] <= phases["ninety_ms"] <= phases["last_ms"] <= phases["wait_ms"]
        assert sum(phases["last"].values()) == pytest.approx(phases["last_ms"], abs=0.1)
        assert phases["most"]["cutting_ms"] > 0


def test_each_event_takes_effect(microtome, tmp_path):
    events = [
        {"t_ms": 0, "do": "slow_disk", "node": 1, "disk": 1, "speed": 0.2},
        {"t_ms": 100, "do": "ingest", "scan": "a", "dims": DIMS, "seed": 8, "hold": True},
        {"t_ms": 200, "do": "throttle_viewer", "viewer": 1, "mb_per_s": 1},
        {"t_ms": 300, "do": "stall_viewer", "viewer": 2, "for_ms": 2500},
        {"t_ms": 500, "do": "kill", "node": 3},
        {"t_ms": 1000, "do": "restart", "node": 3, "hold": True},
        {"t_ms": 3000, "do": "pause", "node": 2},
        {"t_ms": 4000, "do": "resume", "node": 2},
    ]
    scenario = write_scenario(tmp_path / "scenario", events, seconds=8, viewers=3, every_slice=True)
    summary, history = run(microtome, tmp_path, scenario)

    assert (summary["errors"], summary["dropped"]) == ({}, 0)
    assert all(list(statuses) == ["ok"] for statuses in summary["events"].values()), summary["events"]
    assert_exact_or_replaced(scenario, history)
    assert {record["version"] for record in history if record["op"] == "slice"} == {1, 2}
    assert summary["limited_viewers"][1]["max_ms"] > 2000


def test_stolen_time_holds_up_no_event_and_undoes_no_freeze(microtome, tmp_path):
    events = [
        {"t_ms": 0, "do": "steal", "node": 0, "speed": 0.3, "for_ms": 3000},
        *({"t_ms": 1000, "do": "pause", "node": node} for node in range(2)),
        *({"t_ms": 2000, "do": "resume", "node": node} for node in range(2)),
    ]
    scenario = write_scenario(tmp_path / "scenario", events, every_slice=True, nodes=2)
    summary, history = run(microtome, tmp_path, scenario)

    records = lines(tmp_path / "out/events.jsonl")
    (steal,) = [row for row in records if row["op"] == "steal"]
    frozen_ms = max(row["end_ms"] for row in records if row["op"] == "pause") + 100
    thawed_ms = min(row["start_ms"] for row in records if row["op"] == "resume")
    assert steal["stolen_share"] > 0.5
    assert thawed_ms < steal["end_ms"]
    assert {row["event"] for row in summary["after"]} == {"pause", "resume"}
    delivered = [row for row in history if row["op"] == "slice" and row["status"] == "ok"]
    assert not [row for row in delivered if frozen_ms < row["start_ms"] < row["end_ms"] < thawed_ms]


def test_a_stalled_viewer_skips_only_slices_that_it_has_replaced(microtome, tmp_path):
    events = [{"t_ms": 0, "do": "stall_viewer", "viewer": 0, "for_ms": 2500}]
    scenario = write_scenario(tmp_path / "scenario", events, nodes=2)
    assert_exact_or_replaced(scenario, run(microtome, tmp_path, scenario)[1])


def test_a_stop_and_a_bulk_read_in_racks_with_viewers_who_connect_late(microtome, tmp_path):
    events = [
        {"t_ms": 0, "do": "bulk_read", "scan": "a", "for_ms": 300, "hold": True},
        {"t_ms": 100, "do": "stop", "node": 3, "hold": True},
        {"t_ms": 200, "do": "restart", "node": 3},
    ]
    scenario = write_scenario(tmp_path / "scenario", events, seconds=2, racks=2, connect_late_from=1)
    summary, history = run(microtome, tmp_path, scenario)

    assert_exact_or_replaced(scenario, history)
    assert summary["events"] == {action: {"ok": 1} for action in ("ingest", "bulk_read", "stop", "restart")}
    assert lines(tmp_path / "out/events.jsonl")[0]["read_mb"] > 0


def test_check_finds_a_slice_that_was_changed(microtome, tmp_path):
    scenario = write_scenario(tmp_path / "scenario", seconds=1, every_slice=True)
    _, history = run(microtome, tmp_path, scenario)
    microtome("bench", "check", scenario, tmp_path / "out")

    history[-1]["crc32"] ^= 1
    history[-1]["reference_crc32"] ^= 1
    (tmp_path / "out/history.jsonl").write_text("".join(json.dumps(record) + "\n" for record in history))
    assert '"exact" is broken' in microtome("bench", "check", scenario, tmp_path / "out", status=1).stderr


def test_viewers_behind_gateways_merge_exact_slices_through_faults(microtome, tmp_path):
    events = [
        {"t_ms": 500, "do": "stall_viewer", "viewer": 0, "for_ms": 500},
        {"t_ms": 800, "do": "kill", "node": 1},
        {"t_ms": 1000, "do": "ingest", "scan": "a", "dims": DIMS, "seed": 8},
    ]
    scenario = write_scenario(tmp_path / "scenario", events, viewers=3)
    _, history = run(microtome, tmp_path, scenario, "--tls", "--gateways", 2)
    slices = [record for record in history if record["op"] == "slice"]
    assert len(slices) == 90
    assert_exact_or_replaced(scenario, history)


def test_an_interrupted_run_leaves_nothing(microtome, tmp_path):
    scenario = write_scenario(tmp_path / "scenario", [{"t_ms": 0, "do": "pause", "node": 1}], seconds=600)
    arguments = ["bench", "run", scenario, "--work", tmp_path / "work", "--out", tmp_path / "out"]
    with microtome.popen(*arguments, stderr=subprocess.PIPE) as process:
        try:
            assert any(line.startswith("replaying") for line in process.stderr)
            time.sleep(0.5)
        finally:
            process.send_signal(signal.SIGINT)
        assert process.wait(60) == 1
    assert_cleaned_up(tmp_path / "work")


def test_shares_merge_into_one_history(start_cluster, tmp_path):
    cluster = start_cluster()
    events = [{"t_ms": 200, "do": "ingest", "scan": "a", "dims": DIMS, "seed": 8}]
    scenario = write_scenario(tmp_path / "scenario", events, seconds=5, viewers=3, every_slice=True)
    parts = tmp_path / "parts"
    cluster("bench", "load", scenario, "--out", parts)
    replay = ["bench", "replay", scenario, "--out", parts, "--start-at", time.time() + 4]
    shares = [cluster.popen(*replay, "--share", f"{share}/2") for share in range(2)]
    wait_until(lambda: None not in [share.poll() for share in shares], timeout=120)
    assert [share.returncode for share in shares] == [0, 0]

    summary = cluster.json("bench", "merge", scenario, parts, "--out", tmp_path / "out")
    assert (summary["requests"], summary["errors"], summary["wrong_slices"]) == (150, {}, 0)
    assert summary["dropped"] == 0
    assert summary["events"] == {"ingest": {"ok": 2}}
    assert summary["phases"]["slowest"]["last_ms"] > 0
    assert summary["cpu_ms_per_slice_of"]["nodes"] > 0
    assert sorted(machine["share"] for machine in summary["client_machines"]) == ["0/2", "1/2"]
    fed = cluster.json("bench", "merge", scenario, parts, "--starved", "1/2", "--out", tmp_path / "out")
    assert fed["latency"] == summary["latency"]
    assert fed["without_starved"]["viewers"] < fed["viewers"] == 3

    (parts / "replay-1.jsonl.zst").unlink()
    assert (
        "0 results" in cluster("bench", "merge", scenario, parts, "--out", tmp_path / "out", status=1).stderr
    )


def test_an_operators_fault_counts_only_if_it_is_seen_and_the_throttle_outlives_it(start_cluster, tmp_path):
    cluster = start_cluster()
    events = [
        {"t_ms": 0, "do": "slow_disk", "node": 3, "disk": 1, "speed": 0.5},
        {"t_ms": 500, "do": "kill", "node": 2, "label": "forgotten"},
        {"t_ms": 1000, "do": "restart", "node": 2, "label": "forgotten too"},
        {"t_ms": 1000, "do": "kill", "node": 3, "label": "killed"},
        {"t_ms": 5000, "do": "restart", "node": 3, "label": "back"},
    ]
    scenario = write_scenario(tmp_path / "scenario", events, seconds=6)
    parts, out = tmp_path / "parts", tmp_path / "out"
    cluster("bench", "load", scenario, "--out", parts)
    with cluster.popen("bench", "replay", scenario, "--out", parts, stderr=subprocess.PIPE) as replay:
        assert any(line.startswith("replaying") for line in replay.stderr)
        time.sleep(1.1)
        cluster.kill(3)
        logged = len((cluster.node_dir(3) / "node.log").read_text())
        time.sleep(3.9)
        cluster.up()
        assert replay.wait(60) == 0

    summary = cluster.json("bench", "merge", scenario, parts, "--out", out)
    assert [row["event"] for row in summary["after"]] == ["killed", "back"]
    assert len(summary["void"]) == 2
    assert "node 2 went on answering" in cluster("bench", "check", scenario, out, status=1).stderr
    since = (cluster.node_dir(3) / "node.log").read_text()[logged:]
    throttles = [
        json.loads(line.split("set the throttle")[1].split("; token")[0])
        for line in since.splitlines()
        if "set the throttle" in line
    ]
    assert {(each["disk"], each["mb_per_s"]) for each in throttles} == {(0, 100), (1, 50)}


@pytest.mark.parametrize(
    ("event", "cause"),
    [
        ({"t_ms": 1, "do": "explode"}, "explode"),
        ({"t_ms": 1, "do": "kill", "node": 4}, "names no node"),
        ({"t_ms": 1, "do": "slow_disk", "node": 0, "disk": 0, "speed": 0}, "speed"),
        ({"t_ms": 1, "do": "steal", "node": 0, "for_ms": 5}, "below 1"),
        ({"t_ms": 1, "do": "ingest", "scan": "b"}, "dims"),
    ],
)
def test_a_bad_scenario_is_refused_before_anything_starts(microtome, tmp_path, event, cause):
    scenario = write_scenario(tmp_path / "scenario", [event])
    done = microtome(
        "bench", "run", scenario, "--work", tmp_path / "work", "--out", tmp_path / "out", status=2
    )
    assert cause in done.stderr
    assert done.stderr.count("\n") == 1
    assert not (tmp_path / "work").exists()
