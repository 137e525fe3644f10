"""Times the repair of many small scans after the loss of a rack, in one cell of 15 local nodes in five racks.

python3 benchmarks/control/small_repair.py DIR PROGRAM... [--scans 3000] [--dims 128,128,40] [--turns 3]

The first program fills a cluster in DIR, unless an earlier run has. The programs then take turns on copies of it. Every
200th scan is exported afterwards.
"""

import argparse
import collections
import json
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

NODES = 15
RACKS = 5
LOST_AFTER_S = 3


def run(program: Path, cluster: Path, *words: object) -> Any:
    command = [str(word) for word in (program, "--cluster", cluster, "--json", *words)]
    return json.loads(subprocess.run(command, check=True, capture_output=True).stdout)


def cpu_s(pid: int) -> float:
    return time.clock_gettime((~pid << 3) | 2)  # The process's CPU clock.


def children(pid: int) -> list[int]:
    paths = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(each) for path in paths for each in path.read_text().split()]


def count_calls(cluster: Path, nodes: list[Any]) -> collections.Counter[str]:
    token = json.loads((cluster / "client.json").read_text())["token"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    calls: collections.Counter[str] = collections.Counter()
    for node in nodes:
        host, port = node["address"].split(":")
        url = f"http://{host}:{int(port) + 3}/metrics"
        with opener.open(urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})) as page:
            for method, count in re.findall(r'calls_total{.*method="(.+?)".*} (\d+)', page.read().decode()):
                calls[method] += int(count)
    return calls


def fill(program: Path, cluster: Path, options: argparse.Namespace) -> None:
    def ingest(number: int) -> None:
        run(program, cluster, "ingest", f"phantom:{number}", "--name", number, "--dims", options.dims)

    shape = "--nodes", NODES, "--racks", RACKS, "--disks", 8, "--cache-mb", 16, "--threads", 1
    run(program, cluster, "up", "--dir", cluster, *shape, "--tls", "--no-gateway")
    try:
        with ThreadPoolExecutor(2 * len(os.sched_getaffinity(0))) as pool:
            list(pool.map(ingest, range(options.scans)))
    finally:
        run(program, cluster, "down", "--dir", cluster)


def lose_a_rack(program: Path, cluster: Path, scans: int) -> str:
    while (status := run(program, cluster, "status"))["controller"] is None or status["unaudited"]:
        time.sleep(0.5)
    run(program, cluster, "settings", "--lost-after-s", LOST_AFTER_S)
    time.sleep(5)
    controller = status["controller"]
    lost = [node for node in status["nodes"] if node["id"] % RACKS == (controller + 1) % RACKS]
    left = [node for node in status["nodes"] if node not in lost]
    segments = [path for node in lost for path in cluster.glob(f"node-{node['id']}/disk-*/segments/*.seg")]
    count = len({path.name[:16] for path in segments})
    groups = {
        "etcd": [child for node in left for child in children(node["pid"])],
        "the controller's node": [node["pid"] for node in left if node["id"] == controller],
        "the others": [node["pid"] for node in left if node["id"] != controller],
    }
    calls = count_calls(cluster, left)
    for node in lost:
        os.kill(node["pid"], signal.SIGKILL)
    while "is lost" not in (cluster / f"node-{controller}/node.log").read_text():
        time.sleep(0.02)
    start = time.monotonic()
    before = {name: sum(map(cpu_s, group)) for name, group in groups.items()}
    while run(program, cluster, "status")["under_replicated"]:
        time.sleep(0.25)
    took = time.monotonic() - start
    while run(program, cluster, "status")["repair"]["jobs"]:
        time.sleep(0.25)
    all_took = time.monotonic() - start
    time.sleep(2)  # For the records that follow a switch.
    spent = {name: sum(map(cpu_s, group)) - before[name] for name, group in groups.items()}
    calls = count_calls(cluster, left) - calls
    for number in range(0, scans, 200):  # An export checks the scan's checksum.
        run(program, cluster, "export", number, "-o", cluster / f"{number}.raw")
    return (
        f"{count} scans in {took:.1f} s, {count / took:.0f} a second, and every commit record in {all_took:.1f} s. "
        + "CPU ms for each: "
        + ", ".join(f"{name} {1000 * seconds / count:.1f}" for name, seconds in spent.items())
        + f". {calls.total() / count:.1f} calls for each: "
        + ", ".join(f"{method} {times / count:.1f}" for method, times in calls.most_common(8))
    )


def copy_or_link(source: str, target: str) -> None:
    (os.link if source.endswith(".seg") else shutil.copy2)(source, target)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--scans", type=int, default=3000)
    parser.add_argument("--dims", default="128,128,40")
    parser.add_argument("--turns", type=int, default=3)
    options = parser.parse_args()
    cluster, filled = options.dir / "cluster", options.dir / "filled"
    if not filled.exists():
        options.dir.mkdir(exist_ok=True)
        fill(options.programs[0], cluster, options)
        cluster.rename(filled)
    for _ in range(options.turns):
        for program in options.programs:
            shutil.copytree(filled, cluster, copy_function=copy_or_link)
            try:
                run(program, cluster, "up", "--dir", cluster)
                print(f"{program}: {lose_a_rack(program, cluster, options.scans)}", flush=True)
            finally:
                run(program, cluster, "down", "--dir", cluster)
                shutil.rmtree(cluster)


if __name__ == "__main__":
    main()
