"""Times an export, a MIP, a slice and patches on modelled disks, with empty caches.

python3 benchmarks/hard_disks.py PROGRAM DIR [--dims 512,512,400] [--nodes 3] [--disks 2] [--flash]

Hard disks do 180 MB/s and take 8 ms for each operation. Flash does 100 MB/s. The export's share counts only the bytes that
it needs, and not those that a joined read passes over. DIR must be new. The Python package is taken from beside PROGRAM.
"""

import argparse
import json
import math
import random
import shutil
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any


def blob_bytes(cluster: Path, extents: int) -> int:
    """Of one copy of the first so many extents, by the segments' indexes."""
    lengths: dict[int, int] = {}
    for segment in cluster.glob("node-*/disk-*/segments/*.seg"):
        records, count = (int(field, 16) for field in segment.stem.split("-")[2:])
        with segment.open("rb") as file:
            file.seek(records)
            lengths.update(struct.iter_unpack("<II", file.read(8 * count)))
    return sum(lengths[extent] for extent in range(extents))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--dims", default="512,512,400")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--disks", type=int, default=2)
    parser.add_argument("--flash", action="store_true")
    options = parser.parse_args()
    sys.path.insert(0, str(options.program.resolve().parents[1] / "python"))
    import microtome

    def run(*words: object) -> Any:
        command = [options.program, "--cluster", options.dir, "--json", *words]
        return json.loads(subprocess.check_output([str(word) for word in command]))

    def count(field: str) -> int:
        return sum(disk[field] for node in run("status")["nodes"] for disk in node["disk_status"])

    def measure(what: str, work: Callable[[], object]) -> float:
        reads, size, start = count("reads"), count("read_bytes"), time.perf_counter()
        work()
        seconds = time.perf_counter() - start
        print(
            f"{what}: {seconds:.2f} s, {count('reads') - reads} reads, {(count('read_bytes') - size) / 1e6:.0f} MB"
        )
        return seconds

    dims = [int(side) for side in options.dims.split(",")]
    rate = 100 if options.flash else 180
    model = ["--disk-latency-ms", 0.2] if options.flash else ["--disk-latency-ms", 8, "--disk-serial"]
    options.dir.mkdir()
    try:
        shape = "--nodes", options.nodes, "--disks", options.disks, "--threads", 1, "--no-gateway"
        run("up", "--dir", options.dir, *shape, "--disk-mb-per-s", rate, *model)
        run("ingest", "phantom:1", "--name", "ct", "--dims", options.dims)
        seconds = measure("export", lambda: run("export", "ct", "-o", options.dir / "ct.raw"))
        needed = blob_bytes(options.dir, math.prod((side + 29) // 31 for side in dims))
        print(
            f"  {needed / seconds / (options.nodes * options.disks * rate * 1e6):.1%} of the disks' bandwidth"
        )
        scan, draw = microtome.connect(options.dir).open("ct"), random.Random(1)
        corners = [[draw.randrange(side - 64) for side in reversed(dims)] for _ in range(20)]
        measure("20 patches of 64", lambda: [scan[z : z + 64, y : y + 64, x : x + 64] for z, y, x in corners])
        measure("oblique slice", lambda: scan.slice(normal=(1, 0.5, 1)))
        measure("axial slice", lambda: scan.slice(normal=(0, 0, 1)))
        measure("MIP", lambda: scan.slice(normal=(0, 0, 1), slab="max"))
    finally:
        run("down", "--dir", options.dir)
        shutil.rmtree(options.dir)


if __name__ == "__main__":
    main()
