"""Times a large local cluster's start, restart and stop, its nodes at rest, and a rush of new clients.

python3 benchmarks/cluster_scale.py build/bin/microtome DIR --nodes 240 --disks 8
"""

import argparse
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def field(path: str, name: str) -> float:
    line = next(line for line in Path(path).read_text().splitlines() if line.startswith(name + ":"))
    return float(line.split()[1])


def cpu_s(pid: int) -> float:
    """Of all its threads, from the kernel's clock for that process."""
    return time.clock_gettime((~pid << 3) | 2)


def children(pid: int) -> list[int]:
    return [
        int(word)
        for path in Path(f"/proc/{pid}/task").glob("*/children")
        for word in path.read_text().split()
    ]


def at_rest(groups: dict[str, list[int]], seconds: float) -> None:
    before = {pid: cpu_s(pid) for pids in groups.values() for pid in pids}
    time.sleep(seconds)
    busy = {pid: 100 * (cpu_s(pid) - used) / seconds for pid, used in before.items()}
    for group, pids in groups.items():
        for what, values in {
            "% of a core": [busy[pid] for pid in pids],
            "MB resident": [field(f"/proc/{pid}/status", "VmRSS") / 1024 for pid in pids],
            "MB private": [field(f"/proc/{pid}/status", "RssAnon") / 1024 for pid in pids],
            "threads": [field(f"/proc/{pid}/status", "Threads") for pid in pids],
        }.items():
            print(f"{group}: median {statistics.median(values):.2f}, most {max(values):.2f} {what}")


def rush(program: str, cluster: Path, clients: int) -> None:
    """Starts that many `slice` commands at once. Each connects to every node that holds the scan."""

    def cut(name: str) -> tuple[float, str]:
        image = cluster / f"{name}.raw"
        plane = ["--origin", "0,0,9.5", "--u", "1,0,0", "--v", "0,1,0", "--size", "1024x1024"]
        command = [program, "--cluster", str(cluster), "slice", "scan", *plane, "-o", str(image)]
        done = subprocess.run(command, check=False, capture_output=True, text=True)
        ended = time.monotonic()
        if done.returncode != 0:
            return ended, re.sub(r"\d+", "N", done.stderr.strip())
        return ended, "right" if image.read_bytes() == (cluster / "alone.raw").read_bytes() else "WRONG"

    for names in (["alone"], [f"client-{index}" for index in range(clients)]):
        start = time.monotonic()
        with ThreadPoolExecutor(len(names)) as pool:
            ends, outcomes = zip(*pool.map(cut, names), strict=True)
        waits = f"median {statistics.median(ends) - start:.2f} s, last {max(ends) - start:.2f} s"
        print(f"{len(names)} new clients: {waits}, {dict(Counter(outcomes))}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("dir", type=Path, help="made, and then removed")
    parser.add_argument("--nodes", default="240")
    parser.add_argument("--disks", default="8")
    parser.add_argument("--rest-s", type=float, default=10)
    parser.add_argument("--clients", type=int, default=400)
    options = parser.parse_args()

    def timed(what: str, *words: str) -> str:
        start = time.monotonic()
        command = [options.program, "--cluster", str(options.dir), "--json", *words]
        output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
        print(f"{what}: {time.monotonic() - start:.2f} s", flush=True)
        return output

    up = (
        "up",
        "--dir",
        str(options.dir),
        "--nodes",
        options.nodes,
        "--disks",
        options.disks,
        "--no-gateway",
        "--tls",
    )
    options.dir.mkdir()
    try:
        timed("first start", *up)
        timed("ingest", "ingest", "phantom:1", "--name", "scan", "--dims", "1024,1024,32")
        nodes = [node["pid"] for node in json.loads(timed("status", "status"))["nodes"]]
        time.sleep(options.rest_s / 2)
        at_rest({"node": nodes, "etcd": [child for pid in nodes for child in children(pid)]}, options.rest_s)
        rush(options.program, options.dir, options.clients)
        for pid in nodes:
            os.kill(pid, signal.SIGKILL)
        timed("clearing up after SIGKILL", "down", "--dir", str(options.dir))
        timed("restart", *up)
        timed("open", "info", "scan")
        timed("list", "ls")
    finally:
        timed("stop", "down", "--dir", str(options.dir))
        shutil.rmtree(options.dir)


if __name__ == "__main__":
    main()
