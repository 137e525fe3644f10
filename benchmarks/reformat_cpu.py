#!/usr/bin/python3
"""The CPU that a curved reformat takes, on the client and all nodes, beside a flat slice of as many pixels.

    benchmarks/reformat_cpu.py NEW_DIR [NODES]      # 2 GB

The two take turns, so that other work on the machine weighs on both alike. Every extent is cached.
"""

import os
import shutil
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np

ROOT = Path(__file__).parents[1]
sys.path += [str(ROOT / "tests/system"), str(ROOT / "build/python")]
import microtome  # noqa: E402
from conftest import Cluster  # noqa: E402

DIMS = (1200, 2300, 420)
TURNS = 15
# An image's size, and the points of its path.
CASES = [(128, 512, 8), (512, 512, 8), (128, 2048, 24), (128, 2048, 1000), (1024, 1024, 12), (640, 2048, 24)]


def requests(width: int, height: int, points: int) -> tuple[list[Any], list[Any]]:
    """Oblique planes, and helices of radius 40 round their middle columns with a turn for each 1,000 rows."""
    flat, curved = [], []
    for tilt in np.linspace(0.1, 0.2, 8):
        u, v = np.array([np.cos(tilt), 0, np.sin(tilt)]), np.array([0.02, 0.998, 0.06])
        top = np.array(DIMS) / 2 - v * height / 2
        flat.append({"origin": top - u * width / 2, "u": u, "v": v, "size": (width, height)})
        rows = np.linspace(0, height, points)[:, None]
        path = top + v * rows + 40 * (u * np.cos(rows / 160) + np.cross(u, v) * np.sin(rows / 160))
        curved.append({"path": path.tolist(), "size": (width, height), "angle": -np.degrees(tilt)})
    return flat, curved


def cpu_ms(pids: list[int]) -> float:
    return 1000 * sum(
        time.clock_gettime(~pid << 3 | 2) for pid in pids
    )  # Linux's id of a process's CPU clock.


def cost_ms(scan: microtome.Scan, asked: list[Any], pids: list[int]) -> float:
    nodes, own = cpu_ms(pids), time.process_time()
    for each in asked:
        image = scan.slice(**each)
    own = time.process_time() - own
    assert (image != 0).mean() > 0.98, "the image leaves the scan, which would flatter it"
    return (1000 * own + cpu_ms(pids) - nodes) / len(asked)


def main() -> None:
    cluster = Cluster(sys.argv[1])
    assert not cluster.dir.exists(), "name a new folder for the cluster"
    try:
        cluster.up("--nodes", sys.argv[2] if len(sys.argv) > 2 else 6, "--cache-mb", 1024, "--no-gateway")
        cluster("ingest", "phantom:1", "--name", "scan", "--dims", ",".join(map(str, DIMS)), timeout=900)
        pids = [cluster.pid(node) for node in range(cluster.nodes)]
        scan = microtome.connect(cluster.dir).open("scan")
        print("| Pixels | Points | Flat, ms | Curved, ms | Ratio: median and quartiles | Load |")
        for width, height, points in (
            CASES * 2
        ):  # The first pass shares the nodes with what follows an ingest.
            both = requests(width, height, points)
            turns = [[cost_ms(scan, asked * 5, pids) for asked in both] for _ in range(TURNS + 1)]
            flat, curved = np.transpose(turns[1:])
            low, middle, high = np.percentile(curved / flat, [25, 50, 75])
            print(
                f"| {width} x {height} | {points} | {np.median(flat):.2f} | {np.median(curved):.2f} "
                f"| {middle:.2f} ({low:.2f} to {high:.2f}) | {os.getloadavg()[0]:.0f} |"
            )
    finally:
        cluster.down()
        shutil.rmtree(cluster.dir)


if __name__ == "__main__":
    main()
