"""Compares two builds by turns on real scans and odd images. See journal/runs/cubes-on-one-machine.md.

usage: PYTHONPATH=NEW_BUILD/python two_builds.py OLD_BUILD NEW_BUILD NEW_DIR CT_FOLDER [SCAN...]

Each turn has a new cluster with TLS, and warm caches. A cell has the old build's median, and the ratio of new to old
in each turn. Times are in ms. Bytes are all that cross loopback, so run it in a network namespace of its own.
"""

import itertools
import json
import os
import shutil
import subprocess
import sys
import time
import zlib
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import microtome
import numpy as np
from real_scans import SIDE, images, volumes
from ways import SCAN, CommandLine, Cpp, Http

# isort: split
from conftest import Cluster

TURNS = 3
CUTS = 7
COLUMNS = "CPU of nodes and client", "Python", "C++", "HTTP", "Command", "kB"


def scans(client: microtome.Client, ct: Path) -> Iterator[tuple[str, Any]]:
    yield "small", client.ingest("small", ct)[...]
    for name, volume in volumes(client, ct):
        yield "rgb8" if volume.ndim == 4 else "ct" if name == "CT" else str(volume.dtype), volume
    yield "large", client.ingest("large", "phantom:90417", dims=(1811, 1693, 307))[...]


def odd_images(dims: Any) -> Iterator[tuple[str, dict[str, Any]]]:
    def plane(step: float, width: int, height: int) -> dict[str, Any]:
        u, v = np.multiply([(0.96875, 0.125, 0.0625), (-0.125, 0.96875, 0.046875)], step)
        origin = dims // 2 - (u * width + v * height) / 2
        return {"origin": origin.tolist(), "u": u.tolist(), "v": v.tolist(), "size": (width, height)}

    width, height = map(int, dims[:2])
    yield "1:1", plane(1, width, height)
    yield "nearest", plane(1, width, height) | {"interp": "nearest"}
    yield "16:1", plane(1 / 16, SIDE, SIDE)
    yield "1:4", plane(4, width // 4, height // 4)
    yield "row", plane(1, width, 2)
    yield "column", plane(1, 3, height)


def measure(folder: Path, ct: Path, wanted: str) -> dict[str, Any]:
    """For each image, its CRC and then the median of each column."""
    cluster = Cluster(folder)
    assert not folder.exists(), "name a new folder for the cluster"
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, folder)
        stack.callback(cluster.down)
        cluster.env.pop("MICROTOME_SPREAD_MB")  # The tests spread even small scans, unlike a user's cluster.
        cluster.up("--nodes", 6, "--cache-mb", 1024, "--tls")
        client = stack.enter_context(microtome.connect(folder))
        volume = next(volume for name, volume in scans(client, ct) if name == wanted)
        scan = client.ingest(SCAN, volume, metadata="drop")
        pids = [*map(cluster.pid, range(cluster.nodes)), os.getpid()]
        ways: list[Any] = [way(cluster, stack) for way in (Cpp, Http, CommandLine)]

        def counters() -> Any:
            sent = int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])
            cpu = sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)
            return np.array([1000 * cpu, 1000 * time.perf_counter(), sent / 1000])

        def cost(asked: dict[str, Any]) -> list[float]:
            crc = zlib.crc32(scan.slice(**asked).data)
            readings = [counters()]
            for _ in range(3 * CUTS):
                scan.slice(**asked)
                readings.append(counters())
            cpu, wait, sent = np.median(np.diff(readings, axis=0), axis=0)
            cuts = np.array([[way.cut(asked, folder / "out.raw") for _ in range(CUTS)] for way in ways])
            assert (cuts[..., 1] == crc).all(), "the ways disagree"
            return [crc, cpu, wait, *(1000 * np.median(cuts[..., 0], axis=1)), sent]

        dims = np.array(volume.shape[2::-1])
        return {kind: cost(asked) for kind, asked in itertools.chain(images(dims), odd_images(dims))}


def measure_with(build: Path, *words: str) -> Any:
    env = os.environ | {"PYTHONPATH": str(build / "python"), "MICROTOME_BIN": str(build / "bin/microtome")}
    return json.loads(subprocess.check_output([sys.executable, __file__, "--measure", *words], env=env))


def compare(old: str, new: str, folder: str, ct: str, *names: str) -> None:
    for name in names or ("small", "ct", "uint8", "float32", "uint16", "uint32", "rgb8", "large"):
        builds = Path(old).resolve(), Path(new).resolve()
        turns = [[measure_with(build, folder, ct, name) for build in builds] for _ in range(TURNS)]
        print(name, *COLUMNS, sep="|")
        for kind in turns[0][0]:
            before, after = np.transpose([[side[kind] for side in turn] for turn in turns], (1, 2, 0))
            assert len({*before[0], *after[0]}) == 1, f"the builds disagree on {kind}"
            cells = [
                f"{np.median(was):.1f}: " + " ".join(f"{ratio:.2f}" for ratio in now / was)
                for was, now in zip(before[1:-1], after[1:-1])
            ]
            sent = np.median(before[-1])
            print(kind, *cells, f"{sent:.0f}: {np.median(after[-1]) / sent:.2f}", sep="|", flush=True)


if __name__ == "__main__":
    if sys.argv[1] == "--measure":
        print(json.dumps(measure(Path(sys.argv[2]), Path(sys.argv[3]), sys.argv[4])))
    else:
        compare(*sys.argv[1:])
