"""The scoring of a run on many machines, from made-up records."""

import json
import lzma
import subprocess
from pathlib import Path

REPORT = Path(__file__).parents[2] / "benchmarks/machines/report.py"


def write_record(folder, zero, build, index, waits, stolen=0, name="calm", **more):
    record = {
        "run": {"name": name, "clients": build, "nodes": build, "zero": zero},
        "index": index,
        "role": "viewers",
        "busy": [50, 50],
        "stolen": [90, stolen],  # The first second is the warm-up.
        "log": [],
        "warmup_s": 1,
        "waits": {0: ["superseded"] * 50, 1: waits},
        "unchecked": 0,
        "wrong": 0,
        "errors": {},
        "messages": [],
        "sums": dict.fromkeys(("wire_bytes", "extents", "moved_extents", "nodes", "slices"), 1),
        "usage": dict.fromkeys(("crc_cpu_s", "node_cpu_s", "client_cpu_s", "disk_reads"), 0),
        "phases": {},
    } | more
    (folder / f"run-{zero}-{index}.json.xz").write_bytes(lzma.compress(json.dumps(record).encode()))


def test_a_turn_leaves_out_the_same_machines_and_none_of_their_failures(tmp_path):
    for zero, build in enumerate(["old", "new", "old"]):
        write_record(tmp_path, zero, build, 0, [100] * 97 + [2001, "superseded"], stolen=15)
        write_record(
            tmp_path, zero, build, 1, [5000] * 99 + ["superseded", "unavailable"], stolen=16 * (zero == 0)
        )
    report = subprocess.run([REPORT, tmp_path], capture_output=True, text=True, check=True).stdout
    rows = [line.split()[:10] for line in report.splitlines() if line.startswith("calm:")]
    assert rows == [
        ["calm:old", "10.0", "10.0", "inf", "inf", "3.00", "100", "1", "inf", "51.50"],
        ["calm:new", "10.0", "10.0", "inf", "inf", "3.00", "100", "1", "inf", "51.50"],
        ["calm:old", "500.0", "500.0", "inf", "inf", "51.50", "200", "0", "inf", "51.50"],
    ]


def test_waits_are_also_sorted_by_what_their_clients_lost_in_that_second(tmp_path):
    for index, stolen in enumerate([2, 3, 30, 31]):
        write_record(tmp_path, 0, "new", index, [100 * (index + 1)], stolen=stolen)
    report = subprocess.run([REPORT, tmp_path], capture_output=True, text=True, check=True).stdout
    rows = [line.split() for line in report.splitlines() if line.startswith("  client lost")]
    assert [(row[7], row[10]) for row in rows] == [("10.0", "1"), ("30.0", "2"), ("40.0", "1")]


def test_a_repair_is_reported_by_windows_of_five_seconds(tmp_path):
    seconds = {"busy": [50] * 10, "stolen": [0] * 10}
    write_record(tmp_path, 0, "new", 0, [100] * 3 + [2001], name="repair", busy=[50] * 10)
    for index, written_kb in enumerate([[0] * 5 + [40_000] * 5, [1_000] * 5 + [80_000] * 5, [9_000] * 5], 1):
        run = {"name": "repair", "clients": "new", "nodes": "new", "zero": 0}
        record = {"run": run, "index": index, "role": "storage", "written_kb": written_kb} | seconds
        (tmp_path / f"run-0-{index}.json.xz").write_bytes(lzma.compress(json.dumps(record).encode()))
    report = subprocess.run([REPORT, tmp_path], capture_output=True, text=True, check=True).stdout
    first, second = (line.split() for line in report.split("all: late\n")[1].splitlines()[:2])
    assert first[:5] + first[8:] == ["0", "0.01", "1", "9", "9", "94.44", "94.44"]
    assert second[:6] == ["5", "0.12", "2", "60", "80", "50"]
