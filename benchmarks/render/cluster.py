#!/usr/bin/env python3
"""Times 3-D views on a local cluster, and what they cost the viewers of slices beside them.

    PYTHONPATH=build/python benchmarks/render/cluster.py build/bin/microtome DIR ct --head Cranium.inv3
    benchmarks/render/cluster.py build/bin/microtome DIR huge
    benchmarks/render/cluster.py build/bin/microtome DIR beside

`ct` enlarges the head CT of Debian's invesalius-examples to 0.5 GB, with new noise, on four nodes. `huge` turns a
58 GB phantom on 24 nodes with computed disks. `beside` replays viewers on those nodes by turns: alone, and beside
clients that turn that phantom as fast as frames come. Each node gets one core, if that leaves four for the clients.
"""

import argparse
import contextlib
import json
import os
import shutil
import statistics
import subprocess
import tarfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

HEAD_SHAPE, HEAD_MM, CT_SIDE = (108, 256, 256), (245, 245, 162), 640
HUGE = {"name": "huge", "dims": [3072] * 3, "seed": 1 << 31}
WIDE = "--size 1024x1024 --step 1"
RIVALS = {"alone": [], "translucent": ["translucent"], "maximum": ["maximum"], "four": ["bone"] * 4}


class Site:
    def __init__(self, program: str, work: Path) -> None:
        self.work, self.folder = work, work / "cluster"
        self.command = [program, "--cluster", str(self.folder)]

    def run(self, words: str) -> str:
        return subprocess.run(
            self.command + words.split(), check=True, stdout=subprocess.PIPE, text=True
        ).stdout

    def show(self, words: str) -> None:
        print(words, self.run(f"bench render {words}"), sep="\n", end="", flush=True)

    @contextlib.contextmanager
    def up(self, options: str) -> Iterator[None]:
        self.work.mkdir(parents=True)
        try:
            self.run(f"up --dir {self.folder} --threads 1 --tls --no-gateway {options}")
            yield
        finally:
            self.run(f"down --dir {self.folder}")
            shutil.rmtree(self.work)

    def pin(self) -> None:
        cores = sorted(os.sched_getaffinity(0))
        nodes = json.loads(self.run("--json status"))["nodes"]
        if len(cores) < len(nodes) + 4:
            return
        for core, node in zip(cores, nodes, strict=False):
            subprocess.run(["taskset", "-apc", str(core), str(node["pid"])], check=True, capture_output=True)
        os.sched_setaffinity(0, cores[len(nodes) :])

    def plant_huge(self) -> None:
        sizes = {"nodes": 24, "disks_per_node": 8, "disk": {"mb_per_s": 0, "latency_ms": 0}}
        rest = {
            "cache_mb_per_node": 640,
            "warmup_ms": 0,
            "computed_disks": True,
            "scans": [HUGE],
            "events": [],
        }
        (self.work / "scenario.json").write_text(json.dumps(sizes | rest))
        (self.work / "trace.jsonl").touch()
        self.run(f"bench load {self.work} --out {self.work}/planted")


def enlarged(head: Path) -> NDArray[np.int16]:
    with tarfile.open(head) as archive:
        file = archive.extractfile(next(member for member in archive if member.name.endswith("matrix.dat")))
        assert file
        voxels = np.frombuffer(file.read(), "<i2").reshape(HEAD_SHAPE)[:, ::-1].astype(np.float32)
    for axis in 2, 1, 0:
        place = np.linspace(0, voxels.shape[axis] - 1.001, CT_SIDE, dtype=np.float32)
        near, share = place.astype(int), (place % 1).reshape(-1, *[1] * (2 - axis))
        voxels = voxels.take(near, axis) * (1 - share) + voxels.take(near + 1, axis) * share
    voxels += 8 * np.random.default_rng(1).standard_normal(voxels.shape, np.float32)
    return voxels.astype(np.int16)


def time_ct(site: Site, head: Path) -> None:
    import microtome  # noqa: PLC0415 - the other measurements need only the program

    with site.up("--nodes 4 --disks 2 --cache-mb 512"):
        with microtome.connect(site.folder) as client:
            client.ingest("ct", enlarged(head), spacing=[mm / CT_SIDE for mm in HEAD_MM], unit="HU")
        site.pin()
        for zoom in "", "--pixel 0.5", "--pixel 0.3":
            site.show(f"ct --laps 1 {zoom}")


@contextlib.contextmanager
def turning(site: Site, presets: list[str]) -> Iterator[None]:
    """They start once the replay has emptied the caches, so a maximum first reads the whole scan."""
    words = f"bench render huge {WIDE} --laps 1000 --presets".split()
    clients = [subprocess.Popen([*site.command, *words, preset]) for preset in presets]
    try:
        yield
        if any(client.poll() is not None for client in clients):
            raise SystemExit("a client has ended")
    finally:
        for client in clients:
            client.kill()
            client.wait()


def time_viewers(site: Site, viewers: str, rounds: int) -> None:
    scenario, loaded = site.work / "viewers", site.work / "loaded"
    site.run(f"bench generate {viewers} --seconds 15 --ingest-mb-per-s 0 --out {scenario}")
    site.run(f"bench load {scenario} --out {loaded}")
    site.pin()
    waits: dict[str, list[float]] = {kind: [] for kind in RIVALS}
    for turn, kind in enumerate(list(RIVALS) * rounds):
        parts, start = site.work / f"parts-{turn}", int(time.time()) + 6
        shutil.copytree(loaded, parts)
        words = f"bench replay {scenario} --start-at {start} --out {parts}".split()
        with subprocess.Popen(site.command + words, stdout=subprocess.DEVNULL):
            time.sleep(start + 4 - time.time())
            with turning(site, RIVALS[kind]):
                time.sleep(start + 15 - time.time())
        site.run(f"bench merge {scenario} {parts} --out {parts}/result")
        waits[kind].append(
            json.loads((parts / "result/summary.json").read_text())["latency"]["p99_ms"] or np.inf
        )
    for kind, each in waits.items():
        rise = statistics.median(each) / statistics.median(waits["alone"]) - 1
        print(f"{kind}: p99 {', '.join(f'{ms:.1f}' for ms in each)} ms; the median is {rise:+.0%}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("dir", type=Path)
    parser.add_argument("what", choices=["ct", "huge", "beside"])
    parser.add_argument("--head", type=Path)
    parser.add_argument("--scenario", default="tenth --viewers 16")
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    site = Site(args.program, args.dir)
    if args.what == "ct":
        time_ct(site, args.head)
        return
    with site.up("--nodes 24 --disks 8 --cache-mb 640 --computed-disks"):
        site.plant_huge()
        if args.what == "beside":
            time_viewers(site, args.scenario, args.rounds)
        else:
            site.pin()
            site.show(f"huge {WIDE} --frames 30 --laps 1")


if __name__ == "__main__":
    main()
