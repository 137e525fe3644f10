#!/usr/bin/python3
"""Clients race to edit one scan's voxels while nodes fail, and readers check every answer. It needs root.

    tests/promises/painting.py --seed 1 [--seconds 120]

Each edit paints the boxes of one stroke, and appends that stroke's number to a ledger in the first plane. So a
version says which strokes it has, and must equal their replay.
"""

import argparse
import collections
import itertools
import random
import shutil
import tempfile
import threading
import time
import zlib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from edits import NODES, OUTAGE, Cluster, Faults, mt, network, wait_until
from numpy.typing import NDArray

SHAPE = (100, 130, 160)


def boxes_of(stroke: int) -> Iterator[tuple[slice, ...]]:
    rng = random.Random(stroke)
    for _ in range(2):
        yield tuple(slice(at := rng.randrange(1, side), at + rng.randint(1, 40)) for side in SHAPE)


def replay(ledger: Sequence[int]) -> NDArray[Any]:
    voxels = np.zeros(SHAPE, "uint32")
    voxels[0].flat[: len(ledger)] = ledger
    for stroke in ledger:
        for box in boxes_of(stroke):
            voxels[box] = stroke
    return voxels


class Run:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.done = threading.Event()
        self.counts: collections.Counter[str] = collections.Counter()
        self.strokes = itertools.count(1)
        self.stroke_of: dict[int, int] = {1: 0}  # By version, as any client was told or shown.
        self.refused: set[int] = set()

    def paint(self, client: Any) -> None:
        scan, stroke = client.open("canvas"), next(self.strokes)
        try:
            with scan.edit() as draft:
                if stroke % 4 == 0:  # Its boxes go by way of the nodes.
                    client.draft("canvas", draft.id)
                for box in [(0, *divmod(scan.version - 1, SHAPE[2])), *boxes_of(stroke)]:
                    draft[box] = stroke
        except mt.ConflictError:
            self.refused.add(stroke)
            raise
        assert draft.scan.version == scan.version + 1
        assert self.stroke_of.setdefault(draft.scan.version, stroke) == stroke

    def read(self, client: Any) -> None:
        floor = max(self.stroke_of.copy())
        scan = client.open("canvas")
        assert scan.version >= floor
        voxels, plane = scan[...], scan.slice(origin=(0, 70, 0), u=(1, 0, 0), v=(0, 0, 1), size=SHAPE[::-2])
        ledger = voxels[0].flat[: scan.version - 1].tolist()
        assert np.array_equal(voxels, replay(ledger))
        assert zlib.crc32(voxels) == scan.info.crc32 or plane.version > scan.version
        assert np.array_equal(plane, voxels[:, 70]) or plane.version > scan.version
        assert self.refused.isdisjoint(ledger)
        assert all(
            self.stroke_of.setdefault(version, stroke) == stroke for version, stroke in enumerate(ledger, 2)
        )

    def repeat(self, step: Callable[[Any], None], client: Any) -> None:
        try:
            while not self.done.wait(random.uniform(0, 0.6)):
                try:
                    step(client)
                    self.counts[step.__name__] += 1
                except (*OUTAGE, mt.ConflictError) as error:
                    self.counts[f"{step.__name__}: {type(error).__name__}"] += 1
        finally:
            self.done.set()

    def work(self, rng: random.Random, seconds: int) -> None:
        mt.connect(self.cluster.dir).ingest("canvas", replay([]))
        steps = [self.paint, self.paint, self.read, self.read]
        faults, end = Faults(self.cluster, rng), time.monotonic() + seconds
        with ThreadPoolExecutor(len(steps)) as pool:
            clients = [pool.submit(self.repeat, step, mt.connect(self.cluster.dir)) for step in steps]
            try:
                for kind in itertools.cycle(rng.sample(Faults.KINDS, len(Faults.KINDS))):
                    if self.done.wait(2) or time.monotonic() > end:
                        break
                    print(time.strftime("%T"), kind, flush=True)
                    getattr(faults, kind)()
                    faults.heal()
            finally:
                self.done.set()
        for client in clients:
            client.result()
        wait_until(
            lambda: self.cluster("status", "--check", status=None).returncode == 0, 120, "the repair", 1
        )
        self.read(mt.connect(self.cluster.dir))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=120)
    options = parser.parse_args()
    network.enter_own()
    folder = Path(tempfile.mkdtemp(prefix=f"painting-{options.seed}-"))
    run = Run(cluster := Cluster(folder / "cluster"))
    try:
        cluster.up("--nodes", NODES, "--cache-mb", 16, "--no-gateway")
        cluster("settings", "--grace-s", 2, "--lost-after-s", 4, "--keep-deleted-s", 5)
        run.work(random.Random(options.seed), options.seconds)
    finally:
        print(dict(run.counts))
        cluster.resume(*range(NODES))
        cluster("down", "--dir", cluster.dir, status=None)
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
