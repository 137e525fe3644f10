"""Times ingests and `status` beside a node that holds many versions, and reads that node's CPU.

python3 benchmarks/crowded_node.py DIR PROGRAM... [--versions 100000] [--turns 3]

There are two clusters of three nodes with eight disks each, so every scan reaches every node. One is empty. In the other,
node 0 has a segment of each of many versions on each disk. The catalog does not know those, so only the store's cost
shows. The programs take turns on both. DIR must be new, and needs 33 MB for each 1,000 versions.
"""

import argparse
import functools
import json
import random
import shutil
import statistics
import struct
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

SETTLING_S = 5
INGESTS = 12


@functools.cache
def crc_of_byte(crc: int) -> int:
    for _ in range(8):
        crc = (crc >> 1) ^ (0x82F63B78 * (crc & 1))
    return crc


def crc32c(data: bytes) -> bytes:
    crc = 0xFFFFFFFF
    for byte in data:
        crc = crc_of_byte((crc ^ byte) & 0xFF) ^ (crc >> 8)
    return (crc ^ 0xFFFFFFFF).to_bytes(4, "little")


def plant(versions: int, extent: int, disk: Path) -> None:
    """Segments of one blob of one byte, as docs/stored-formats.md describes them."""
    draw = random.Random(0)
    for number in range(versions):
        version, serial = draw.getrandbits(64), 8 * number + extent + 1
        record = crc32c(struct.pack("<QQB", version, extent, 0)) + b"\0"
        tail = struct.pack("<II", extent, 1) + b"MTSG" + struct.pack("<IQQQQ", 1, version, serial, len(record), 1)
        name = f"{version:016x}-{serial:016x}-{len(record):x}-1.seg"
        (disk / "segments" / name).write_bytes((record + tail + crc32c(tail)).ljust(4096, b"\0"))


def run(program: Path, cluster: Path, *words: object) -> Any:
    command = [program, "--cluster", cluster, "--json", *words]
    return json.loads(subprocess.check_output([str(word) for word in command]))


def time_ms(program: Path, cluster: Path, *words: object) -> float:
    start = time.perf_counter()
    run(program, cluster, *words)
    return 1000 * (time.perf_counter() - start)


def cpu_s(pid: int) -> float:
    return time.clock_gettime((~pid << 3) | 2)  # The process's CPU clock.


def measure(program: Path, cluster: Path) -> str:
    try:
        start_ms = time_ms(program, cluster, "up", "--dir", cluster)
        time.sleep(SETTLING_S)
        pid = run(program, cluster, "status")["nodes"][0]["pid"]
        ingests, statuses = [], []
        start, used = time.monotonic(), cpu_s(pid)
        for second in range(1, INGESTS + 1):
            name = f"scan-{time.time_ns()}"
            ingests.append(time_ms(program, cluster, "ingest", "phantom:1", "--name", name, "--dims", "200,200,63"))
            statuses.append(time_ms(program, cluster, "status"))
            time.sleep(max(0, start + second - time.monotonic()))
        share = (cpu_s(pid) - used) / (time.monotonic() - start)
    finally:
        run(program, cluster, "down", "--dir", cluster)
    return (
        f"{share:.1%} of a core, ingest {statistics.median(ingests):.0f} ms (slowest {max(ingests):.0f}), "
        f"status {statistics.median(statuses):.0f} ms (slowest {max(statuses):.0f}), start {start_ms:.0f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("programs", type=Path, nargs="+", help="the oldest first")
    parser.add_argument("--versions", type=int, default=100_000)
    parser.add_argument("--turns", type=int, default=3)
    options = parser.parse_args()
    options.dir.mkdir()
    empty, crowded = options.dir / "empty", options.dir / "crowded"
    try:
        for cluster in empty, crowded:
            shape = "--nodes", 3, "--disks", 8, "--threads", 2, "--cache-mb", 32, "--no-gateway"
            run(options.programs[0], cluster, "up", "--dir", cluster, *shape)
            run(options.programs[0], cluster, "down", "--dir", cluster)
        disks = sorted(crowded.glob("node-0/disk-*"))
        with ProcessPoolExecutor(4) as pool:
            list(pool.map(functools.partial(plant, options.versions), range(len(disks)), disks))
        for _ in range(options.turns):
            for program in options.programs:
                for cluster in empty, crowded:
                    print(f"{program}, {cluster.name}: {measure(program, cluster)}", flush=True)
    finally:
        shutil.rmtree(options.dir)


if __name__ == "__main__":
    main()
