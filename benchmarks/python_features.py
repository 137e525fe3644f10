#!/usr/bin/env python3
"""Times each feature of the Python package on a small scan and on one of ten times a usual CT, on both transports.

    PYTHONPATH=build/python benchmarks/python_features.py CLUSTER VIEWER_LINK [--ca-file PEM]

Each figure is the best of three, in milliseconds, with this process's CPU time in brackets.
"""

import argparse
import pickle
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import microtome
import numpy as np

DIMS = {"small": (128, 128, 64), "large": (1024, 1024, 500)}  # A usual CT is 512 x 512 x 200.
Features = dict[str, Callable[[], object]]


def best(work: Callable[[], object]) -> str:
    def once() -> tuple[float, float]:
        start, cpu = time.perf_counter(), time.process_time()
        work()
        return 1000 * (time.perf_counter() - start), 1000 * (time.process_time() - cpu)

    return "{:9.1f} ({:7.1f})".format(*min(once() for _ in range(3)))


def reads(client: microtome.Client, name: str, folder: Path) -> Features:
    scan = client.open(name)
    turn = np.linspace(0, 1, 200)[:, None]
    path = np.array(scan.info.dims) * np.hstack(
        [0.5 + 0.3 * np.cos(6 * turn), 0.5 + 0.3 * np.sin(6 * turn), turn]
    )
    planes = [microtome.Plane(normal=(0, tilt / 1000, 1)) for tilt in range(20)]
    return {
        "open": lambda: client.open(name),
        "search": lambda: client.list(where={"size": name}),
        "pickle and read": lambda: pickle.loads(pickle.dumps(scan))[0, 0, 0],
        "slice in mm": lambda: scan.slice(normal=(0, 0.1, 1), centre=(30, 30, 30), mm=True),
        "20 slices": lambda: list(scan.slices(planes)),
        "slice like": lambda: scan.slice(like=name),
        "reformat": lambda: scan.slice(path=path, width=100).rows,
        "save .png": lambda: scan.save_slice(folder / "a.png"),
        "patch of 64": lambda: scan[:64, 40:104, 40:104],
        "every 8th voxel": lambda: scan[::8, ::8, ::8],
        "whole scan": lambda: scan[...],
        "export .nii": lambda: client.export(name, folder / "a.nii"),
        "export .nii.gz": lambda: client.export(name, folder / "a.nii.gz", level=1),
    }


def edits(client: microtome.Client, name: str) -> Features:
    def remove_and_undelete() -> None:
        client.remove(name)
        client.undelete(name)

    return {
        "protect and lift": lambda: (client.protect(name), client.protect(name, lift=True)),
        "remove, undelete": remove_and_undelete,
        "rename twice": lambda: (client.rename(name, "renamed"), client.rename("renamed", name)),
        "correct twice": lambda: [client.correct(name, spacing=(side,) * 3) for side in (2, 1)],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cluster")
    parser.add_argument("gateway")
    parser.add_argument("--ca-file")
    args = parser.parse_args()
    near, far = microtome.connect(args.cluster), microtome.connect(args.gateway, ca_file=args.ca_file)
    for name, dims in DIMS.items():
        if not near.list(prefix=name):
            near.ingest(name, "phantom:1", dims=dims, spacing=(1, 1, 1), tags={"size": name})
        print(f"{name:18}{'nodes':>9}{'gateway':>20}")
        with tempfile.TemporaryDirectory() as folder:
            ways = [reads(client, name, Path(folder)) for client in (near, far)]
            for feature in ways[0]:
                print(f"{feature:17}", *(best(way[feature]) for way in ways), flush=True)
    for name in DIMS:
        for feature, work in edits(near, name).items():
            print(f"{feature:17}", best(work), name, flush=True)


if __name__ == "__main__":
    main()
