"""Ceilings on the work that fixed commands make the nodes do, so that speed cannot slip unseen.

A busy machine adds hedges and repeated calls to some runs, but a slower design adds to all. So each command runs
a fixed number of times, and the least of each count is judged. `pytest -s` shows them all.
"""

import contextlib
import json
import re
from collections import Counter

import protocol
import pytest

# Each is at most 5% over its count. Lower it when you lower that. Bytes are in kB, and all are summed over the nodes.
CEILINGS = {
    "slice": {"calls": 2, "asks": 4, "sent": 146, "reads": 228},
    "scrub": {"pieces": 870, "sent": 4450, "reads": 770},
    "export": {"calls": 2, "sent": 33_000},
    "ingest": {"calls": 16, "files": 22, "stored": 8480},
}
RUNS = {"slice": 12, "scrub": 6, "export": 4, "ingest": 4}
DIMS = [400, 360, 200]
SMALL_DIMS = [200, 160, 100]  # An ingest that takes 10 s makes a checkpoint, and so more files.
METRICS = {
    # The calls that a command causes. The others come with time, and so does the size of an `ingest.put`.
    "calls": r'calls_total\{method="(?!ingest.renew|ingest.put|scan.hints)(?:scan\.|ingest\.|cluster.roster).*\}',
    "asks": "ask_seconds_count",
    "pieces": "pieces_total",
    "sent": "tile_bytes_total",
    "reads": "disk_(?:slice|prefetch)_seconds_count",  # Not those of the nodes' own checks of their disks.
}


def counts(cluster):
    found = Counter()
    for node in range(cluster.nodes):
        text = protocol.call(cluster, node, "node.metrics", {})["text"]
        for key, name in METRICS.items():
            found[key] += sum(map(int, re.findall(rf"^microtome_{name} (\d+)$", text, re.MULTILINE)))
    for path in cluster.dir.glob("node-*/disk-*/**/*"):
        with contextlib.suppress(FileNotFoundError):  # It was renamed meanwhile.
            if path.is_file():
                found.update(files=1, stored=path.stat().st_size)
    return found


def ingest(name, dims):
    return ["ingest", "phantom:1", "--name", name, "--dims", ",".join(map(str, dims))]


def write_scrub(folder):
    """Thirty slices, 2.5 voxels apart. Each has a view of its own, so that none is skipped."""
    scans = [{"name": "a", "dims": DIMS, "seed": 1}]
    (folder / "scenario.json").write_text(json.dumps({"nodes": 4, "disks_per_node": 2, "scans": scans}))
    with open(folder / "trace.jsonl", "w") as trace:
        for i in range(30):
            plane = {"origin": [0, 0, 2.5 * i], "u": [1, 0, 0.2], "v": [0, 1, 0.1], "size": [400, 360]}
            print(json.dumps({"t_ms": 20 * i, "viewer": 0, "view": i, "scan": "a"} | plane), file=trace)


@pytest.fixture(scope="module")
def loaded(start_module_cluster):
    cluster = start_module_cluster(nodes=4, disks=2)
    cluster(*ingest("a", DIMS))
    return cluster


@pytest.mark.parametrize("command", CEILINGS)
def test_a_command_stays_under_its_ceilings(loaded, tmp_path, command):
    write_scrub(tmp_path)
    plane = ["--origin", "0,0,20", "--u", "1,0,0.2", "--v", "0,1,0.2", "--size", "400x360"]
    runs = []
    for run in range(RUNS[command]):
        for node in range(loaded.nodes):
            protocol.call(loaded, node, "cache.drop", {})
        before = counts(loaded)
        loaded(
            *{
                "ingest": ingest(f"b{run}", SMALL_DIMS),
                "slice": ["slice", "a", *plane, "-o", tmp_path / f"{run}.raw"],
                "scrub": ["bench", "replay", tmp_path, "--no-shift", "--out", tmp_path],
                "export": ["export", "a", "-o", tmp_path / f"{run}.raw"],
            }[command]
        )
        runs.append(counts(loaded) - before)
        (tmp_path / f"{run}.raw").unlink(missing_ok=True)

    for key, ceiling in CEILINGS[command].items():
        seen = [run[key] // (1000 if key in ("stored", "sent") else 1) for run in runs]
        print(f"{command} {key}: {seen}, at most {ceiling}")
        assert 0 < min(seen) <= ceiling, f"{command} {key}: {seen}"
