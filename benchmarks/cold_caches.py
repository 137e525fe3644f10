#!/usr/bin/env python3
"""Times viewers who meet cold caches on a local cluster with modelled disks, and compares builds by turns.

    benchmarks/cold_caches.py /dev/shm ../release/build/bin/microtome build/bin/microtome

`start`    All viewers begin within 2 s, on empty caches.
`slow`     The same, but the disks of every eighth node run at an eighth of their speed. They are in one rack.
`pairs`    Those of every sixth node do. They are in two racks, so some extents have only slow holders.
`rack`     One of four racks dies.
`rolling`  Each rack in turn is stopped and started again.

A build may bring variables for its environment, as in PROGRAM+KEY=VALUE. Every slice is checked.
The disks are computed. It needs five cores and 8 GB. With 32 cores, give it `--scale 4 --nodes 32 --cache-mb 1024`.
"""

import argparse
import contextlib
import json
import math
import os
import select
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

RACKS = 4
DISKS = 4
SCANS = 4  # At a scale of 1.
LATE_MS = 200
LEAD_S = 3
FAULT_AT_S = 5
RACK_EVERY_S = 7


@dataclass
class Site:
    folder: Path
    options: argparse.Namespace
    build: str

    @property
    def cluster(self) -> Path:
        return self.folder / "cluster"

    def spawn(self, *words: object, **streams: Any) -> subprocess.Popen[str]:
        program, *settings = self.build.split("+")
        environment = os.environ | dict(setting.split("=", 1) for setting in settings)
        command = [program, "--cluster", *map(str, (self.cluster, *words))]
        return subprocess.Popen(command, env=environment, text=True, **streams)

    def run(self, *words: object) -> str:
        child = self.spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        out, errors = child.communicate()
        if child.returncode != 0:
            raise SystemExit(f"{words[:2]} failed: {errors}")
        return out

    def generate(self, seed: int, seconds: int, slow_nodes: range = range(0)) -> Path:
        """The scans are the same for every seed."""
        options, out = self.options, self.folder / "scenario"
        scans = SCANS * options.scale
        recipe = {
            "nodes": options.nodes,
            "viewers": options.viewers * options.scale,
            "size": "1280x1024",
            "step": 2,
            "scans-gb": 12 * scans,
            "computed-scans": scans + 1,
            "computed-gb": 12 * scans + 1,
            "cache-mb": options.cache_mb,
            "disk-mb-per-s": options.disk_mb_per_s,
            "ingest-mb-per-s": 0,
            "seconds": max(seconds, 20),  # Then the viewers arrive over 2 s, as in `full`.
        }
        self.run("bench", "generate", "tenth", "--seed", seed, "--out", out, *flags(recipe))
        scenario = json.loads((out / "scenario.json").read_text())
        loaded = self.folder / "scans.json"
        if not loaded.exists():
            loaded.write_text(json.dumps(scenario["scans"]))
        scenario["scans"] = json.loads(loaded.read_text())
        trace = (out / "trace.jsonl").read_text().splitlines(keepends=True)
        (out / "trace.jsonl").write_text(
            "".join(line for line in trace if json.loads(line)["t_ms"] < 1000 * seconds)
        )
        scenario |= {"disks_per_node": DISKS, "warmup_ms": 0}
        scenario["events"] = [
            {"t_ms": 0, "do": "slow_disk", "node": node, "disk": disk, "speed": 0.125}
            for node in slow_nodes
            for disk in range(DISKS)
        ]
        (out / "scenario.json").write_text(json.dumps(scenario))
        return out

    @contextlib.contextmanager
    def running(self, *words: object) -> Iterator[None]:
        try:
            self.run("up", "--dir", self.cluster, *words)
            yield
        finally:
            self.run("down", "--dir", self.cluster)

    def racks(self) -> list[list[dict[str, Any]]]:
        nodes = sorted(json.loads(self.run("status", "--json"))["nodes"], key=lambda node: node["id"])
        return [nodes[rack::RACKS] for rack in range(RACKS)]

    def play(self, scenario: Path, windows: list[float], disturb: Callable[[float], None]) -> str:
        parts, out = self.folder / "parts", self.folder / "out"
        shutil.rmtree(parts, ignore_errors=True)
        shutil.copytree(self.folder / "loaded", parts)
        zero = time.time() + LEAD_S
        replay = "bench", "replay", scenario, "--start-at", zero, "--out", parts
        with self.spawn(*replay, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
            disturb(zero)
        self.run("bench", "merge", scenario, parts, "--out", out)
        history = map(json.loads, (out / "history.jsonl").read_text().splitlines())
        slices = [op for op in history if op["op"] == "slice"]
        summary = json.loads((out / "summary.json").read_text())
        scores = [score(slices, *span) for span in zip(windows, windows[1:])]
        costs = ", ".join(f"{summary[f'{key}_per_slice']:.1f} {key}" for key in ("disk_reads", "cpu_ms"))
        return f"{' '.join(scores)}; {costs}; wrong {summary['wrong_slices']}, errors {summary['errors']}"


def flags(options: dict[str, object]) -> list[str]:
    return [f"--{key}={value}" for key, value in options.items()]


def score(slices: list[dict[str, Any]], start_s: float, end_s: float) -> str:
    waits = sorted(
        op["end_ms"] - op["start_ms"] if op["status"] == "ok" else math.inf
        for op in slices
        if start_s <= op["start_ms"] / 1000 < end_s
    )
    late = 100 * sum(wait > LATE_MS for wait in waits) / len(waits)
    return f"{start_s}s:{late:.1f}%/{waits[math.ceil(len(waits) * 0.99) - 1]:.0f}"


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def end_nodes(nodes: list[dict[str, Any]], number: signal.Signals) -> None:
    processes = [os.pidfd_open(node["pid"]) for node in nodes]
    for process in processes:
        signal.pidfd_send_signal(process, number)
    for process in processes:
        select.select([process], [], [])
        os.close(process)


def start(site: Site, seed: int) -> str:
    return site.play(site.generate(seed, 4), [0, 1, 2, 4], lambda zero: None)


def slow(site: Site, seed: int) -> str:
    return site.play(site.generate(seed, 4, range(1, site.options.nodes, 8)), [0, 1, 2, 4], lambda zero: None)


def pairs(site: Site, seed: int) -> str:
    return site.play(site.generate(seed, 4, range(1, site.options.nodes, 6)), [0, 1, 2, 4], lambda zero: None)


def rack(site: Site, seed: int) -> str:
    nodes = site.racks()[-1]

    def disturb(zero: float) -> None:
        sleep_until(zero + FAULT_AT_S)
        end_nodes(nodes, signal.SIGKILL)

    return site.play(site.generate(seed, FAULT_AT_S + 5), [3, FAULT_AT_S, FAULT_AT_S + 5], disturb)


def rolling(site: Site, seed: int) -> str:
    racks, seconds = site.racks(), FAULT_AT_S + RACKS * RACK_EVERY_S + 2
    starts_s: list[float] = []

    def disturb(zero: float) -> None:
        for turn, nodes in enumerate(racks):
            sleep_until(zero + FAULT_AT_S + turn * RACK_EVERY_S)
            end_nodes(nodes, signal.SIGTERM)
            began = time.time()
            site.run("up", "--dir", site.cluster)
            starts_s.append(time.time() - began)

    scores = site.play(site.generate(seed, seconds), [3, *range(FAULT_AT_S, seconds + 1, 5)], disturb)
    return f"{scores}; up within {max(starts_s):.1f} s"


def main() -> None:
    trials = {trial.__name__: trial for trial in (start, slow, pairs, rack, rolling)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dir", type=Path)
    parser.add_argument("builds", nargs="+")
    parser.add_argument("--only", choices=trials, nargs="+")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="One for each turn")
    parser.add_argument("--keep", action="store_true", help="Keep the cluster in DIR, or use the one there")
    parser.add_argument("--scale", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--viewers", type=int, default=6)
    parser.add_argument("--cache-mb", type=int, default=320)
    parser.add_argument("--disk-mb-per-s", type=float, default=150)
    options = parser.parse_args()
    print("Each window is START:LATE/P99, with the late or dropped share and the p99 in ms.")
    with tempfile.TemporaryDirectory(dir=options.dir) as scratch:
        folder = options.dir if options.keep else Path(scratch)
        if not (folder / "loaded").exists():
            site = Site(folder, options, options.builds[0])
            shape = {"nodes": options.nodes, "racks": RACKS, "disks": DISKS, "cache-mb": options.cache_mb}
            shape |= {"threads": 1, "disk-mb-per-s": options.disk_mb_per_s, "disk-latency-ms": 0.2}
            with site.running("--tls", "--no-gateway", "--computed-disks", *flags(shape)):
                site.run("bench", "load", site.generate(1, 1), "--out", folder / "loaded")
        for name in options.only or trials:
            for seed in options.seeds:
                for build in options.builds:
                    site = Site(folder, options, build)
                    with site.running():
                        print(f"{name} {seed} {build[-28:]}: {trials[name](site, seed)}", flush=True)


if __name__ == "__main__":
    main()
