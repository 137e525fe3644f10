#!/usr/bin/env python3
"""Random patches a second from few scans, from many, and from a local Zarr, in turns on one thread.

    PYTHONPATH=build/python benchmarks/patches.py CLUSTER WORK_DIR ZARR_PYTHON [--scans 3000]

It ingests the scans that CLUSTER lacks. ZARR_PYTHON has zarr-python 3 and TensorStore. Each Zarr is the export
of one of the few scans (64-voxel chunks, Blosc with zstd), and is read from the page cache.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

FEW = 8


def rate(arrays: Sequence[Any], side: int, seed: int, seconds: float = 2) -> float:
    random = np.random.default_rng(seed)
    start, count = time.perf_counter(), 0
    while (spent := time.perf_counter() - start) < seconds:
        array = arrays[int(random.integers(len(arrays)))]
        corner = random.integers(np.array(array.shape) - side + 1).tolist()
        np.asarray(array[tuple(slice(first, first + side) for first in corner)])
        count += 1
    return count / spent


def serve_zarr(folders: list[str]) -> None:
    """Runs in ZARR_PYTHON, and answers each line of its input with a rate."""
    import tensorstore  # noqa: PLC0415
    import zarr  # noqa: PLC0415

    arrays = {
        "zarr-python": [zarr.open_array(f"{each}/0", mode="r") for each in folders],
        "TensorStore": [
            tensorstore.open({"driver": "zarr", "kvstore": f"file://{each}/0/"}).result() for each in folders
        ],
    }
    for line in sys.stdin:
        library, side, seed = json.loads(line)
        print(rate(arrays[library], side, seed), flush=True)


def main() -> None:
    import microtome  # noqa: PLC0415 - ZARR_PYTHON runs this file too, and lacks it

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name in ("cluster", "work", "zarr_python"):
        parser.add_argument(name, type=Path)
    for name, default in {"scans": 3000, "side": 128, "patch": 64, "turns": 5}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--gateway", help="The viewer's link, to time that way too")
    args = parser.parse_args()
    client = microtome.connect(args.cluster)
    names = [f"patches-{args.side}-{number}" for number in range(args.scans)]
    stored = {info.name for info in client.list()}

    def prepare(number: int, name: str) -> None:
        if name not in stored:
            client.ingest(name, f"phantom:{number}", dims=[args.side] * 3)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(prepare, range(args.scans), names))
    folders = [args.work.absolute() / f"{name}.zarr" for name in names[:FEW]]
    for name, folder in zip(names, folders, strict=False):
        client.export(name, folder)

    ways: dict[str, Callable[[int, int], float]] = {}
    for way, reader in {"": client, " by gateway": args.gateway and microtome.connect(args.gateway)}.items():
        if reader:
            scans = list(map(reader.open, names))
            for scan in scans:  # As after a training loop's first epoch.
                scan[...]
            ways |= {f"{count} scans{way}": partial(rate, scans[:count]) for count in (FEW, args.scans)}
    command = [args.zarr_python, __file__, "--zarr", *folders]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as peer:

        def ask(*question: object) -> float:
            assert peer.stdout
            print(json.dumps(question), file=peer.stdin, flush=True)
            return float(peer.stdout.readline())

        ways |= {library: partial(ask, library) for library in ("zarr-python", "TensorStore")}
        turns = [{way: run(args.patch, seed) for way, run in ways.items()} for seed in range(args.turns)]
    for way in ways:
        rates = [turn[way] for turn in turns]
        print(f"{way:24} {statistics.median(rates):6.0f} a second ({min(rates):.0f} to {max(rates):.0f})")
    print(f"load {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")


if __name__ == "__main__":
    serve_zarr(sys.argv[2:]) if sys.argv[1:2] == ["--zarr"] else main()
