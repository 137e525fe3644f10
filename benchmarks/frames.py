#!/usr/bin/python3
"""The CPU and the wait of a slice of one frame, beside those of a 3-D scan with the same voxels.

    benchmarks/frames.py NEW_DIR [SEED]      # 3 GB

The two take turns over TLS, and every extent is cached. Each pair of scans has its own placement, and a second
3-D scan shows what that alone changes.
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
from reformat_cpu import cpu_ms  # noqa: E402

DIMS = (512, 512, 300)
TIME_POINTS, CHANNELS = 5, 2
PAIRS, TURNS, PLANES = 4, 15, 40


def oblique_plane(rng: np.random.Generator) -> dict[str, Any]:
    u, v, _ = np.linalg.qr(rng.normal(size=(3, 3)))[0]
    return {"origin": np.array(DIMS) / 2 - 256 * (u + v), "u": u, "v": v, "size": (512, 512)}


def cost_ms(scan: microtome.Scan, planes: list[Any], pids: list[int]) -> tuple[float, float]:
    cpu, start = cpu_ms(pids), time.perf_counter()
    for plane in planes:
        scan.slice(**plane)
    return (cpu_ms(pids) - cpu) / len(planes), 1000 * (time.perf_counter() - start) / len(planes)


def main() -> None:
    cluster = Cluster(sys.argv[1])
    assert not cluster.dir.exists(), "name a new folder for the cluster"
    seed = int(sys.argv[2]) if len(sys.argv) > 2 else 1
    rng = np.random.default_rng(seed)
    try:
        cluster.up("--nodes", 6, "--cache-mb", 1024, "--no-gateway", "--tls")
        cluster("ingest", f"phantom:{seed}", "--name", "source", "--dims", ",".join(map(str, DIMS)))
        pids = [os.getpid(), *map(cluster.pid, range(cluster.nodes))]
        client = microtome.connect(cluster.dir)
        voxels = client.open("source")[...]
        frames = np.broadcast_to(voxels, (TIME_POINTS, CHANNELS, *voxels.shape))
        print("| 3-D: CPU, wait, ms | Frame / 3-D | Second 3-D / 3-D |")
        for pair in range(PAIRS):
            planes = [oblique_plane(rng) for _ in range(PLANES)]
            of_frame = [plane | {"time": TIME_POINTS - 1, "channel": pair % CHANNELS} for plane in planes]
            flat, twin = (client.ingest(f"{name}-{pair}", voxels) for name in ("flat", "twin"))
            film = client.ingest(f"film-{pair}", frames, axes="tczyx")
            assert all(
                np.array_equal(flat.slice(**a), film.slice(**b))
                for a, b in zip(planes, of_frame, strict=True)
            )
            cases = (flat, planes), (film, of_frame), (twin, planes)
            turns = np.array([[cost_ms(*case, pids) for case in cases] for _ in range(TURNS + 3)])[3:]
            columns = np.median(turns[:, 0], axis=0), *np.median(turns[:, 1:] / turns[:, :1], axis=0)
            print("|", " | ".join(f"{cpu:.3f}, {wait:.3f}" for cpu, wait in columns), "|", flush=True)
    finally:
        cluster.down()
        shutil.rmtree(cluster.dir)


if __name__ == "__main__":
    main()
