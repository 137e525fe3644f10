#!/usr/bin/env python3
"""Patches a second through PyTorch's DataLoader, from the nodes and through a gateway. It checks every voxel.

    PYTHONPATH=build/python PYTHON_WITH_TORCH benchmarks/data_loader.py CLUSTER VIEWER_LINK

It then forks workers again and again while the parent slices and connects on two threads.
"""

import argparse
import threading
import time
from typing import Any

import microtome
import numpy as np
import torch
from numpy.typing import NDArray


def voxels(seed: int, corner: list[int], side: int) -> NDArray[Any]:
    """A cube of the scan with that seed. Neighbouring voxels and scans all differ."""
    z, y, x = (np.arange(first, first + side, dtype="i2") for first in corner)
    return (z[:, None, None] * 37 + seed) ^ (y[:, None] * y[:, None] + x * 5)


class Patches:
    def __init__(self, scans: list[microtome.Scan], side: int, count: int) -> None:
        self.scans, self.side, self.count = scans, side, count

    def __len__(self) -> int:
        return self.count

    def __getitem__(self, index: int) -> tuple[int, NDArray[Any], NDArray[Any]]:
        seed = index % len(self.scans)
        corner = np.random.default_rng(index).integers(np.array(self.scans[seed].shape) - self.side + 1)
        return seed, corner, self.scans[seed][tuple(slice(first, first + self.side) for first in corner)]


def epoch(patches: Patches, workers: int, method: str) -> str:
    start, times = time.perf_counter(), []
    for batch in torch.utils.data.DataLoader(
        patches, 4, num_workers=workers, multiprocessing_context=method, timeout=120
    ):
        for seed, corner, patch in zip(*batch, strict=True):
            assert np.array_equal(patch, voxels(int(seed), corner.tolist(), patches.side))
            times.append(time.perf_counter())
    assert len(times) == len(patches)
    return f"first after {times[0] - start:.2f} s, then {len(times) / (times[-1] - times[0]):.0f} a second"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cluster")
    parser.add_argument("gateway")
    parser.add_argument("--ca-file")
    for name, default in {
        "scans": 8,
        "side": 128,
        "patch": 64,
        "count": 1000,
        "workers": 2,
        "forks": 10,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    owner = microtome.connect(args.cluster)
    names = [f"loader-{args.side}-{seed}" for seed in range(args.scans)]
    stored = {info.name for info in owner.list()}
    for seed, name in enumerate(names):
        if name not in stored:
            owner.ingest(name, voxels(seed, [0, 0, 0], args.side))

    def keep_busy(address: dict[str, Any], done: threading.Event) -> None:
        while not done.is_set():
            microtome.connect(**address).open(names[0]).slice()

    ways = {"nodes": {"cluster": args.cluster}, "gateway": {"cluster": args.gateway, "ca_file": args.ca_file}}
    for way, address in ways.items():
        scans = list(map(microtome.connect(**address).open, names))
        for method in "fork", "spawn":
            print(f"{way:8}{method:6}", epoch(Patches(scans, args.patch, args.count), args.workers, method))
        done = threading.Event()
        threads = [threading.Thread(target=keep_busy, args=(address, done), daemon=True) for _ in range(2)]
        for thread in threads:
            thread.start()
        for _ in range(args.forks):
            epoch(Patches(scans, args.patch, 16), args.workers, "fork")
        done.set()
        for thread in threads:
            thread.join()
        print(f"{way:8}{args.forks} epochs were forked from a busy parent")


if __name__ == "__main__":
    main()
