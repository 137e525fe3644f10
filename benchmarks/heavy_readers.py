"""How far one program's thick slabs, or its projections of a whole scan, raise another viewer's p99.

python3 benchmarks/heavy_readers.py PROGRAM DIR [--seconds 20] [--cache-mb 64]

Four nodes have one thread, and two modelled disks of 100 MB/s, each. DIR must be new. The Python package is taken from beside
PROGRAM. Every answer's checksum is compared with that of the same request on the idle cluster.
"""

import argparse
import itertools
import multiprocessing
import shutil
import statistics
import subprocess
import sys
import time
import zlib
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path
from typing import Any

FRAMES_A_SECOND = 15
VIEWED = [
    {"normal": (0.2, 0.1, 1), "centre": (600, 600, 150 + abs(step)), "size": (1024, 1024)}
    for step in range(-100, 100, 2)
]
HEAVY: dict[str, list[dict[str, Any]]] = {
    "alone": [],
    "slabs": [
        {
            "normal": (0, 0.1, 1),
            "centre": (500, 500, depth),
            "size": (1000, 1000),
            "slab": "max",
            "thickness": 100,
        }
        for depth in range(100, 450, 70)
    ],
    "projections": [{"normal": normal, "slab": "max"} for normal in ((0, 0, 1), (0, 1, 0))],
}


def checksum(scan: Any, plane: dict[str, Any]) -> int:
    return zlib.crc32(scan.slice(**plane).tobytes())


def read_heavily(cluster: Path, kind: str, sums: list[int], done: "Synchronized[int]") -> None:
    import microtome

    scan = microtome.connect(cluster).open("heavy")
    for plane, expected in itertools.cycle(zip(HEAVY[kind], sums)):
        assert checksum(scan, plane) == expected
        done.value += 1


def view(scan: Any, sums: list[int], seconds: int) -> list[float]:
    """Each wait in ms, from when the slice was due."""
    began, waits = time.perf_counter(), []
    for number in range(seconds * FRAMES_A_SECOND):
        due = began + number / FRAMES_A_SECOND
        time.sleep(max(0, due - time.perf_counter()))
        pixels = scan.slice(**VIEWED[number % len(VIEWED)])
        waits.append(1000 * (time.perf_counter() - due))
        assert zlib.crc32(pixels.tobytes()) == sums[number % len(VIEWED)]
    return waits


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--cache-mb", type=int, default=64)
    options = parser.parse_args()
    sys.path.insert(0, str(options.program.resolve().parents[1] / "python"))
    import microtome

    def run(*words: object) -> None:
        command = [options.program, "--cluster", options.dir, *words]
        subprocess.run([str(word) for word in command], check=True, capture_output=True)

    options.dir.mkdir()
    processes = multiprocessing.get_context("spawn")
    try:
        shape = "--nodes", 4, "--disks", 2, "--threads", 1, "--cache-mb", options.cache_mb, "--no-gateway"
        run("up", "--dir", options.dir, *shape, "--disk-mb-per-s", 100, "--disk-latency-ms", 0.2)
        run("ingest", "phantom:1", "--name", "viewed", "--dims", "1200,1200,400")
        run("ingest", "phantom:2", "--name", "heavy", "--dims", "1000,1000,500", "--spacing", "1,1,1")
        client = microtome.connect(options.dir)
        viewed = client.open("viewed")
        sums = [checksum(viewed, plane) for plane in VIEWED]
        for kind, planes in HEAVY.items():
            done = processes.Value("i", 0)
            expected = [checksum(client.open("heavy"), plane) for plane in planes]
            reader = processes.Process(target=read_heavily, args=(options.dir, kind, expected, done))
            reader.start()
            view(viewed, sums, 2)
            before = done.value
            cuts = statistics.quantiles(view(viewed, sums, options.seconds), n=100)
            rate = (done.value - before) / options.seconds
            assert not reader.exitcode
            reader.kill()
            print(f"{kind}: p50 {cuts[49]:.1f} ms, p99 {cuts[98]:.1f} ms, {rate:.2f} heavy answers a second")
    finally:
        run("down", "--dir", options.dir)
        shutil.rmtree(options.dir)


if __name__ == "__main__":
    main()
