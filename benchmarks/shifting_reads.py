"""Times slices, second by second, while reads shift between nodes.

build/bin/microtome bench generate small --nodes 20 --viewers 14 --size 1200x1000 --scans-gb 4 \
    --largest-gb 4 --disk-mb-per-s 100 --ingest-mb-per-s 0 --seconds 45 --out SCENARIO
python3 benchmarks/shifting_reads.py build/bin/microtome SCENARIO DIR repair|grow|return|nodes|racks|calm

`repair` kills a rack for good, and `return` for 7 s. `grow` adds a quarter more nodes. `nodes` and `racks` restart
those in turn. Each rack has its own cores, as have the added nodes, and the viewers have the rest. DIR must be new.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

from outages import Cluster, describe

LEAD_S = 4
CALM_S = (3, 8)
LOST_AFTER_S = 4
COUNTERS = ("cache_misses_total", "cache_prefetches_total", "filled_extents_total")


def busy_ticks(cores: list[int]) -> int:
    rows = {row.split()[0]: row.split()[1:9] for row in Path("/proc/stat").read_text().splitlines()}
    return sum(int(n) for core in cores for k, n in enumerate(rows[f"cpu{core}"]) if k not in (3, 4))


def sample(cluster: Cluster, zero: float, viewers: subprocess.Popen[bytes]) -> list[Counter[str]]:
    """What the nodes counted in each second, and how busy the cores were, in percent of one."""
    seconds: list[Counter[str]] = []
    last: dict[tuple[int, str], int] = {}
    client = json.loads((cluster.folder / "client.json").read_text())
    headers = {"Authorization": f"Bearer {client['token']}"}
    while viewers.poll() is None:
        time.sleep(max(0, zero + len(seconds) - time.time()))
        now = {(0, "nodes_cpu"): busy_ticks([core for cores in cluster.rack_cores for core in cores])}
        now[0, "viewers_cpu"] = busy_ticks(cluster.viewer_cores)
        for node in range(len(cluster.nodes) * 5 // 4):
            with contextlib.suppress(OSError, ValueError):
                host, port = cluster.address(node)
                request = urllib.request.Request(f"http://{host}:{port + 3}/metrics", headers=headers)
                with urllib.request.urlopen(request, timeout=0.2) as page:
                    found = re.findall(rf"(?m)^\w*?({'|'.join(COUNTERS)})\S* (\d+)", page.read().decode())
                now |= {(node, name): int(count) for name, count in found}
        seconds.append(Counter())
        for key, count in now.items():
            seconds[-1][key[1]] += count - last[key] if last.get(key, count + 1) <= count else count
        last |= now
    return seconds[1:]


def disturb(cluster: Cluster, fault: str, viewers: subprocess.Popen[bytes]) -> None:
    if fault == "grow":
        words = ["up", "--dir", cluster.folder, "--add-nodes", len(cluster.nodes) // 4]
        cluster.spawn(cluster.rack_cores[-1], *words, stdout=subprocess.DEVNULL).wait()
    if fault in ("repair", "return"):
        controller = json.loads(cluster.run("status", "--json"))["controller"]
        rack = cluster.racks[-2 if controller in cluster.racks[-1] else -1]  # A sixth has no voter.
        cluster.act("kill", rack)
        if fault == "return":
            time.sleep(7)
            cluster.start(rack)
    turns = {"nodes": [range(node, node + 1) for node in cluster.nodes], "racks": cluster.racks}
    for group in turns.get(fault, []):
        if viewers.poll() is None:
            cluster.run(
                "can-stop", "--wait-s", 20, *(group if fault == "nodes" else ["--rack", group[0] + 1])
            )
            cluster.act("stop", group)
            time.sleep(1.5)
            cluster.start(group)


def measure(cluster: Cluster, options: argparse.Namespace) -> None:
    load, replay, out = (options.dir / name for name in ("load", "replay", "out"))
    scenario = json.loads((options.scenario / "scenario.json").read_text())
    sizes = ["--disks", scenario["disks_per_node"], "--cache-mb", scenario["cache_mb_per_node"]]
    cluster.create(*sizes, "--disk-mb-per-s", scenario["disk"]["mb_per_s"], "--disk-latency-ms", 0.2)
    cluster.run("bench", "load", options.scenario, "--out", load)
    cluster.down()
    cores = sorted(os.sched_getaffinity(0))
    cluster.rack_cores = [[cores.pop(0) for _ in range(options.rack_cores)] for _ in range(options.racks + 1)]
    cluster.viewer_cores = cores
    cluster.start(cluster.nodes)
    cluster.settle()
    if options.fault == "repair":
        cluster.run("settings", "--lost-after-s", LOST_AFTER_S)
    os.sched_setaffinity(0, cluster.viewer_cores)
    zero = time.time() + LEAD_S
    words = ["bench", "replay", options.scenario, "--start-at", zero, "--out", replay]
    viewers = cluster.spawn(cluster.viewer_cores, *words, stdout=subprocess.DEVNULL)
    fault = threading.Timer(LEAD_S + CALM_S[1], disturb, (cluster, options.fault, viewers))
    fault.start()
    seconds = sample(cluster, zero, viewers)
    fault.join()
    cluster.run("bench", "merge", options.scenario, load, replay, "--out", out)
    history = map(json.loads, (out / "history.jsonl").read_text().splitlines())
    report([op for op in history if op["op"] == "slice"], seconds)


def report(slices: list[Any], seconds: list[Counter[str]]) -> None:
    def waits(start_s: float, end_s: float) -> list[float]:
        asked = (op for op in slices if start_s <= op["start_ms"] / 1000 < end_s)
        return [op["end_ms"] - op["start_ms"] if op["status"] == "ok" else float("inf") for op in asked]

    for second, counts in enumerate(seconds):
        if some := sorted(waits(second, second + 1)):
            counted = ", ".join(f"{name.removesuffix('_total')} {count}" for name, count in counts.items())
            print(f"{second:2} s: p50 {some[len(some) // 2]:3.0f}, worst {some[-1]:3.0f}; {counted}")
    print("calm:", describe(waits(*CALM_S)))
    print("afterwards:", describe(waits(CALM_S[1], len(seconds))))
    if copying := [second for second, counts in enumerate(seconds) if counts["filled_extents_total"]]:
        first, end = copying[0] - 2, copying[-1] + 3  # Copies are counted late, and clients follow later.
        print(f"the move, from {first} to {end} s:", describe(waits(first, end)))
    print("failed:", sum(op["status"] not in ("ok", "superseded") for op in slices))
    print("wrong:", sum(op["crc32"] != op.get("reference_crc32") for op in slices if "crc32" in op))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name in ("program", "scenario", "dir"):
        parser.add_argument(name, type=Path)
    parser.add_argument("fault", choices=["repair", "grow", "return", "nodes", "racks", "calm"])
    parser.add_argument("--racks", type=int, default=5)
    parser.add_argument("--rack-cores", type=int, default=1)
    parser.set_defaults(shared_cores=True)
    options = parser.parse_args()
    options.nodes = json.loads((options.scenario / "scenario.json").read_text())["nodes"]
    options.dir.mkdir(parents=True)
    cluster = Cluster(options)
    try:
        measure(cluster, options)
    finally:
        cluster.down()


if __name__ == "__main__":
    main()
