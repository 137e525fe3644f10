"""Looks for leaks: runs a local cluster under viewers, re-ingest and random faults, and samples what it holds.

python3 benchmarks/soak.py build/bin/microtome DIR --minutes 30 >samples.jsonl

Nodes 0 and 3 and the gateway are never restarted, so their figures can only fall if they free what they took.
Node 0 runs a catalog member. The summary on standard error gives each figure before the load, its median in
each sixth of the run, and its value at rest afterwards.
"""

import argparse
import collections
import concurrent.futures
import json
import math
import os
import random
import shutil
import signal
import ssl
import statistics
import subprocess
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from cluster_scale import children, field

NODES = 6
MORTAL = (1, 2, 4, 5)
SCANS = ("a", "b", "c")
VIEWERS = 4
WAITING = ("garbage_versions", "pending_ingests", "moving_scans")


def allocated_mb(folder: Path, pattern: str) -> float:
    blocks = 0
    for path in folder.glob(pattern):
        try:
            blocks += path.stat().st_blocks
        except FileNotFoundError:
            pass
    return blocks * 512 / 1e6


def metric_mb(page: bytes, name: str) -> float:
    return sum(float(line.split()[1]) for line in page.decode().splitlines() if line.startswith(name)) / 2**20


def process_figures(name: str, pid: int) -> dict[str, float]:
    return {
        f"{name} private MB": field(f"/proc/{pid}/status", "RssAnon") / 1024,
        f"{name} descriptors": len(os.listdir(f"/proc/{pid}/fd")),
        f"{name} threads": field(f"/proc/{pid}/status", "Threads"),
    }


class Soak:
    def __init__(self, program: str, folder: Path) -> None:
        self.program, self.dir = program, folder
        self.counts: collections.Counter[str] = collections.Counter()
        self.samples: list[dict[str, float]] = []
        self.before: dict[str, float] = {}
        self.after: dict[str, float] = {}
        self.began = time.monotonic()

    def start(self) -> None:
        self.up()
        for name in SCANS:
            self.ingest(name, 0)
        self.url = urllib.parse.urlsplit(self.run("status")["gateway"])
        self.before = self.figures()

    def run(self, *words: object, timeout_s: float = 120) -> Any:
        command = [self.program, "--cluster", str(self.dir), "--json", *map(str, words)]
        answer = json.loads(subprocess.run(command, capture_output=True, timeout=timeout_s).stdout)
        self.counts[f"{words[0]} {answer.get('error', 'ok')}"] += 1
        if "error" in answer:
            print(f"{time.monotonic() - self.began:.0f} s: {words[0]}: {answer['message']}", file=sys.stderr)
        return answer

    def up(self) -> None:
        self.run("up", "--dir", self.dir, "--nodes", NODES, "--cache-mb", 16, "--threads", 2)

    def ingest(self, name: str, seed: int, timeout_s: float = 120) -> None:
        options = ("--name", name, "--dims", "320,320,128", "--replace")
        self.run("ingest", f"phantom:{seed}", *options, timeout_s=timeout_s)

    def get(self, url: str) -> bytes:
        headers = {"Authorization": "Bearer " + self.url.geturl().split("token=")[1]}
        with urllib.request.urlopen(urllib.request.Request(url, headers=headers), timeout=60) as answer:
            return bytes(answer.read())

    def heap_mb(self, address: str) -> float:
        """What a node has allocated and not freed. Its private memory also counts the allocator's slack."""
        host, port = address.split(":")
        return metric_mb(self.get(f"http://{host}:{int(port) + 3}/metrics"), "microtome_heap_bytes")

    def catalog_figures(self, address: str) -> dict[str, float]:
        """Asks node 0's own member. Its database's file only shows the most that it ever held, and its
        private memory only the part of its heap that it has touched so far."""
        folder, (host, port) = self.dir / "node-0", address.split(":")
        tls = ssl.create_default_context(cafile=folder / "ca.pem")
        tls.load_cert_chain(folder / "cert.pem", folder / "key.pem")

        def ask(path: str, body: bytes | None = None) -> bytes:
            with urllib.request.urlopen(
                f"https://{host}:{int(port) + 1}{path}", body, 60, context=tls
            ) as answer:
                return bytes(answer.read())

        every_key = {"key": "AA==", "range_end": "AA==", "count_only": True, "serializable": True}
        page = ask("/metrics")
        return {
            "catalog keys": int(json.loads(ask("/v3/kv/range", json.dumps(every_key).encode()))["count"]),
            "etcd heap MB": metric_mb(page, "go_memstats_heap_sys_bytes")
            - metric_mb(page, "go_memstats_heap_released_bytes"),
            "etcd heap goal MB": metric_mb(page, "go_memstats_next_gc_bytes"),
        }

    def view(self, dice: random.Random) -> None:
        normal = ",".join(f"{dice.uniform(0.1, 1):.3f}" for _ in range(3))
        query = f"normal={normal}&centre=160,160,{dice.uniform(20, 100):.2f}&viewport=320,256"
        try:
            self.get(f"http://{self.url.netloc}/v1/scans/{dice.choice(SCANS)}/slice?{query}")
            self.counts["slice ok"] += 1
        except urllib.error.HTTPError as error:
            self.counts[f"slice {error.code}"] += 1
            print(f"{time.monotonic() - self.began:.0f} s: slice: {error.read().decode()}", file=sys.stderr)

    def change_scans(self, dice: random.Random) -> None:
        self.ingest(dice.choice(SCANS), dice.randrange(1 << 30))
        if dice.random() < 0.2:
            try:
                self.ingest("killed", 1, timeout_s=dice.uniform(0.03, 0.15))
                self.run("rm", "killed")
            except subprocess.TimeoutExpired:
                self.counts["ingest killed"] += 1

    def fault(self, dice: random.Random) -> None:
        """One in ten outages is long enough for the node's data to move away, and then back."""
        node, kind = dice.choice(MORTAL), dice.choice(("kill", "kill", "pause", "pause", "wipe"))
        status = self.run("status")
        if status["under_replicated"]:
            return
        pid = status["nodes"][node]["pid"]
        pids = [pid, *children(pid)] if kind == "pause" else [pid]
        self.counts[f"fault {kind}"] += 1
        for each in pids:
            os.kill(each, signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
        time.sleep(40 if dice.random() < 0.1 else dice.uniform(0.5, 6))
        if kind == "pause":
            for each in pids:
                os.kill(each, signal.SIGCONT)
            return
        if kind == "wipe":
            shutil.rmtree(self.dir / f"node-{node}")
        self.up()

    def figures(self) -> dict[str, float]:
        status = self.run("status")
        sample = {"s": time.monotonic() - self.began}
        for node in status["nodes"]:
            name = f"node {node['id']}"
            sample[f"{name} disks MB"] = allocated_mb(self.dir, f"node-{node['id']}/disk-*/**/*")
            if node["id"] not in MORTAL:
                sample[f"{name} heap MB"] = self.heap_mb(node["address"])
            if node["state"] == "up":
                try:
                    sample |= process_figures(name, node["pid"])
                except (OSError, StopIteration):  # Killed since it answered.
                    pass
        for pid in children(status["nodes"][0]["pid"]):
            sample |= process_figures("etcd", pid)
        locks = Path("/proc/locks").read_text().splitlines()
        inode = f":{(self.dir / 'gateway.lock').stat().st_ino} "
        sample |= process_figures("gateway", next(int(line.split()[4]) for line in locks if inode in line))
        sample["all disks MB"] = allocated_mb(self.dir, "node-*/disk-*/**/*")
        sample |= self.catalog_figures(status["nodes"][0]["address"])
        sample["catalog database MB"] = allocated_mb(self.dir, "node-0/**/snap/db")
        sample["catalog log MB"] = allocated_mb(self.dir, "node-0/**/wal/*")
        sample["node 0 log MB"] = allocated_mb(self.dir, "node-0/*.log*")
        return sample | {key: status[key] for key in WAITING}

    def sample(self, _: random.Random) -> None:
        self.samples.append(self.figures())
        print(json.dumps(self.samples[-1]), flush=True)

    def settle(self) -> None:
        """Without load, the disks must come back to what they held at the start: the same three scans."""
        self.run("rm", "killed")
        deadline = time.monotonic() + 180
        while time.monotonic() < deadline:
            status = self.run("status")
            if not any(status[key] for key in WAITING):
                break
            time.sleep(1)
        self.after = self.figures()

    def summarise(self) -> None:
        size = max(1, len(self.samples) // 6)
        parts = [self.samples[at : at + size] for at in range(0, 6 * size, size)]
        parts = [[self.before], *parts, [self.after]]
        for key in sorted({key for sample in self.samples for key in sample}):
            medians = (statistics.median([s[key] for s in part if key in s] or [math.nan]) for part in parts)
            print(f"{key:24}", *(f"{median:8.1f}" for median in medians), file=sys.stderr)
        print(dict(sorted(self.counts.items())), file=sys.stderr)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("dir", type=Path, help="made, and then removed")
    parser.add_argument("--minutes", type=float, default=30)
    options = parser.parse_args()
    soak = Soak(options.program, options.dir)
    end = time.monotonic() + 60 * options.minutes

    def repeat(step: Callable[[random.Random], None], pause_s: float, seed: int) -> None:
        nonlocal end
        dice = random.Random(seed)
        try:
            while time.monotonic() < end:
                step(dice)
                time.sleep(pause_s)
        finally:
            end = 0  # If one activity fails, all stop.

    steps = [(soak.view, 0.06)] * VIEWERS + [(soak.change_scans, 2), (soak.fault, 4), (soak.sample, 5)]
    options.dir.mkdir()
    try:
        soak.start()
        with concurrent.futures.ThreadPoolExecutor(len(steps)) as pool:
            for job in [pool.submit(repeat, step, gap_s, seed) for seed, (step, gap_s) in enumerate(steps)]:
                job.result()
        soak.settle()
    finally:
        soak.summarise()
        soak.run("down", "--dir", options.dir)
        shutil.rmtree(options.dir)


if __name__ == "__main__":
    main()
