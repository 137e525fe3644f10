"""Imports many small DICOM series into a new local cluster, and counts what each costs.

python3 benchmarks/small_scans.py DIR PROGRAM... [--series 300] [--shape 40,256,256] [--nodes 6] [--turns 3]

The programs take turns. DIR must be new, and takes about three times the series' bytes. CPU includes the two seconds after
the import, in which the controller audits the scans. Every tenth scan is exported, and compared with its source.
"""

import argparse
import json
import resource
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np

sys.path.append(str(Path(__file__).parents[1] / "tests/system"))
import dicoms

SETTLING_S = 2


def run(program: Path, cluster: Path, *words: object) -> Any:
    command = [program, "--cluster", cluster, "--json", *words]
    return subprocess.run([str(word) for word in command], capture_output=True, check=True).stdout


def volume_of(number: int, shape: tuple[int, ...]) -> Any:
    """A ramp under noise, which is coded to about 60% of its bytes, as a CT is."""
    ramp = np.arange(shape[2], dtype=np.int16) * (number % 5)
    return ramp + np.random.default_rng(number).integers(-60, 60, shape, dtype=np.int16)


def counters(cluster: Path, nodes: list[int]) -> Any:
    """The files, and the milliseconds of CPU of the commands, the nodes and etcd."""
    children = [path.read_text() for pid in nodes for path in Path(f"/proc/{pid}/task").glob("*/children")]
    etcd = [int(word) for text in children for word in text.split()]
    cpu_s = [sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])]
    cpu_s += [sum(time.clock_gettime((~pid << 3) | 2) for pid in group) for group in (nodes, etcd)]
    kinds = "segments", "records", "notes"
    files = [sum(1 for _ in cluster.glob(f"node-*/disk-*/{kind}/*")) for kind in kinds]
    return np.array(files + [1000 * seconds for seconds in cpu_s])


def check(program: Path, cluster: Path, options: argparse.Namespace) -> None:
    scans = json.loads(run(program, cluster, "ls"))["scans"]
    assert len(scans) == options.series
    for scan in scans[::10]:
        run(program, cluster, "export", scan["name"], "-o", cluster / "out.raw")
        source = volume_of(int(scan["attributes"]["series_number"]), options.shape)
        assert (cluster / "out.raw").read_bytes() == source.tobytes()
        (cluster / "out.raw").unlink()


def measure(program: Path, options: argparse.Namespace) -> str:
    cluster = options.dir / "cluster"
    shape = "--nodes", options.nodes, "--disks", 8, "--threads", 2, "--cache-mb", 32, "--no-gateway"
    try:
        run(program, cluster, "up", "--dir", cluster, *shape)
        time.sleep(2 * SETTLING_S)
        nodes = [node["pid"] for node in json.loads(run(program, cluster, "status"))["nodes"]]
        before, start = counters(cluster, nodes), time.perf_counter()
        run(program, cluster, "import", options.dir / "archive")
        rate = options.series / (time.perf_counter() - start)
        time.sleep(SETTLING_S)
        each = (counters(cluster, nodes) - before) / options.series
        check(program, cluster, options)
    finally:
        run(program, cluster, "down", "--dir", cluster)
        shutil.rmtree(cluster)
    return (
        "{:.1f} segments, {:.1f} records, {:.1f} notes; ms of CPU: import {:.0f}, nodes {:.0f}, etcd {:.0f}; ".format(
            *each
        )
        + f"{each[:3].sum():.1f} files, {each[3:].sum():.0f} ms, {rate:.1f} series/s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--series", type=int, default=300)
    parser.add_argument("--shape", type=lambda text: tuple(map(int, text.split(","))), default=(40, 256, 256))
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--turns", type=int, default=3)
    options = parser.parse_args()
    options.dir.mkdir()
    try:
        for number in range(options.series):
            dicoms.write_series(options.dir / f"archive/{number}", number, volume_of(number, options.shape))
        for _ in range(options.turns):
            for program in options.programs:
                print(f"{program}: {measure(program, options)}", flush=True)
    finally:
        shutil.rmtree(options.dir)


if __name__ == "__main__":
    main()
