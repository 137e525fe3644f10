"""Times ingests and `status` beside a node that holds many versions, and reads that node's CPU.

python3 benchmarks/crowded_node.py DIR PROGRAM... [--versions 100000] [--disks 8] [--turns 3]

There are two clusters of two nodes, so every scan reaches every node. One is empty. The other has many blank scans,
each with its catalog entry and a segment on every disk. The programs take turns on both. It needs
build/benchmarks/catalog_bench. DIR must be new, and with eight disks it takes 120 MB for each 1,000 versions.
"""

import argparse
import json
import shutil
import statistics
import subprocess
import time
from pathlib import Path
from typing import Any

PLANTER = Path(__file__).parents[1] / "build/benchmarks/catalog_bench"
SETTLING_S = 5
INGESTS = 12
STATUSES = 5


def run(program: Path, cluster: Path, *words: object) -> Any:
    command = [program, "--cluster", cluster, "--json", *words]
    return json.loads(subprocess.check_output([str(word) for word in command]))


def time_ms(program: Path, cluster: Path, *words: object) -> float:
    start = time.perf_counter()
    run(program, cluster, *words)
    return 1000 * (time.perf_counter() - start)


def ingest_ms(program: Path, cluster: Path) -> float:
    name = f"scan-{time.time_ns()}"
    return time_ms(program, cluster, "ingest", "phantom:1", "--name", name, "--dims", "200,200,63")


def cpu_s(pid: int) -> float:
    return time.clock_gettime((~pid << 3) | 2)  # The process's CPU clock.


def audited(program: Path, cluster: Path, scans: int) -> bool:
    try:
        run(program, cluster, "up", "--dir", cluster)  # It may give up while the catalog is being rebuilt.
        status = run(program, cluster, "status")
    except subprocess.CalledProcessError:
        return False
    return bool(status["controller"] is not None and status["scans"] >= scans and not status["unaudited"])


def measure(program: Path, cluster: Path, scans: int) -> str:
    try:
        while not audited(program, cluster, scans):
            time.sleep(3)
        time.sleep(SETTLING_S)
        pid = run(program, cluster, "status")["nodes"][0]["pid"]
        ingests, statuses = [], []
        start, used = time.monotonic(), cpu_s(pid)
        for second in range(1, INGESTS + 1):
            ingests.append(ingest_ms(program, cluster))
            time.sleep(max(0, start + second - time.monotonic()))
        share = (cpu_s(pid) - used) / (time.monotonic() - start)
        for _ in range(STATUSES):
            ingest_ms(program, cluster)
            statuses.append(time_ms(program, cluster, "status"))
    finally:
        run(program, cluster, "down", "--dir", cluster)
    return (
        f"{share:.1%} of a core, ingest {statistics.median(ingests):.0f} ms (slowest {max(ingests):.0f}), "
        f"status {statistics.median(statuses):.0f} ms (slowest {max(statuses):.0f})"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("programs", type=Path, nargs="+", help="the oldest first")
    parser.add_argument("--versions", type=int, default=100_000)
    parser.add_argument("--disks", type=int, default=8)
    parser.add_argument("--turns", type=int, default=3)
    options = parser.parse_args()
    options.dir.mkdir()
    empty, crowded = options.dir / "empty", options.dir / "crowded"
    try:
        for cluster in empty, crowded:
            shape = "--nodes", 2, "--disks", options.disks, "--threads", 2, "--cache-mb", 32, "--no-gateway"
            run(options.programs[0], cluster, "up", "--dir", cluster, *shape)
            run(options.programs[0], cluster, "down", "--dir", cluster)
        planters = [
            subprocess.Popen([PLANTER, crowded, "crowd", str(options.versions), node]) for node in "01"
        ]
        assert [planter.wait() for planter in planters] == [0, 0]
        for _ in range(options.turns):
            for program in options.programs:
                for cluster, scans in (empty, 0), (crowded, options.versions):
                    print(f"{program}, {cluster.name}: {measure(program, cluster, scans)}", flush=True)
    finally:
        shutil.rmtree(options.dir)


if __name__ == "__main__":
    main()
