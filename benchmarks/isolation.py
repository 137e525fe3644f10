#!/usr/bin/env python3
"""The fifth promise: how far stalled clients, clients behind a slow link and bulk readers raise other viewers' p99.

    PYTHONPATH=build/python unshare --net benchmarks/isolation.py build/bin/microtome DIR

One trace is replayed by turns: alone, and beside two more clients of each kind. With --gateway, all of them share one
gateway. It needs root, ip, tc and nft, a network namespace of its own, and an otherwise idle machine.
"""

import argparse
import contextlib
import functools
import itertools
import json
import multiprocessing
import os
import random
import shutil
import signal
import statistics
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import microtome
from slow_link import VIEWER_GROUP, run, set_link, use_own_router

# Only the slow clients get small packets, so that the others' loopback stays fast.
SMALL_PACKETS = f"""table ip packets {{
  chain output {{
    type filter hook output priority 1
    tcp flags syn meta skgid {VIEWER_GROUP} tcp option maxseg size set 1460
  }}
}}"""
CLIENTS = 2
BOX_SIDE = 384
KINDS = "alone", "stalled", "slow link", "bulk"
Connect = Callable[[], microtome.Client]


def view(connect: Connect, requests: list[dict[str, Any]], slow: bool) -> None:
    """Repeats one viewer's requests as fast as they are served, four at a time."""
    if slow:
        os.setgid(VIEWER_GROUP)
    client = connect()

    def scrub(share: list[dict[str, Any]]) -> None:
        for each in itertools.cycle(share):
            with contextlib.suppress(microtome.Error):
                client.open(each["scan"]).slice(**{key: each[key] for key in ("origin", "u", "v", "size")})

    for first in range(4):
        threading.Thread(target=scrub, args=(requests[first::4],)).start()


def read_boxes(connect: Connect, name: str) -> None:
    """Reads random boxes, one after another."""
    scan = connect().open(name)
    while True:
        corner = [random.randrange(max(1, length - BOX_SIDE)) for length in scan.shape]
        scan[tuple(slice(first, first + BOX_SIDE) for first in corner)]


def stall(pids: list[int], ended: threading.Event) -> None:
    """Lets the clients run for long enough to ask for more, once a second."""
    while not ended.is_set():
        for number, seconds in (signal.SIGSTOP, 1), (signal.SIGCONT, 0.01):
            for pid in pids:
                os.kill(pid, number)
            time.sleep(seconds)


@contextlib.contextmanager
def beside(kind: str, connect: Connect, trace: list[dict[str, Any]]) -> Iterator[None]:
    def work(viewer: int) -> None:
        requests = [each for each in trace if each["viewer"] == viewer]
        if kind == "bulk":
            read_boxes(connect, requests[0]["scan"])
        else:
            view(connect, requests, kind == "slow link")

    clients = [
        multiprocessing.Process(target=work, args=(k,)) for k in range(0 if kind == "alone" else CLIENTS)
    ]
    for client in clients:
        client.start()
    time.sleep(1)
    ended = threading.Event()
    pids = [client.pid for client in clients if client.pid and kind == "stalled"]
    staller = threading.Thread(target=stall, args=(pids, ended))
    staller.start()
    try:
        yield
        if not all(client.is_alive() for client in clients):
            raise SystemExit("a client has ended")
    finally:
        ended.set()
        staller.join()
        for client in clients:
            client.kill()
            client.join()


def measure(args: argparse.Namespace) -> None:
    scenario, cluster = args.dir / "scenario", args.dir / "cluster"
    bench = f"{args.program} --cluster {cluster} bench"
    run(f"{bench} load {scenario} --out {args.dir}/loaded")
    trace = [json.loads(line) for line in (scenario / "trace.jsonl").read_text().splitlines()]
    connect, route = functools.partial(microtome.connect, cluster), ""
    if args.gateway:
        url, token = json.loads(run(f"{args.program} --cluster {cluster} status --json"))["gateway"].split(
            "#token="
        )
        connect, route = functools.partial(microtome.connect, url, token=token), f"--gateway {url}"
    waits: dict[str, list[float]] = {kind: [] for kind in KINDS}
    for turn, kind in enumerate(KINDS * args.rounds):
        parts = args.dir / f"parts-{turn}"
        shutil.copytree(args.dir / "loaded", parts)
        with beside(kind, connect, trace):
            run(f"{bench} replay {scenario} --out {parts} {route}")
        run(f"{bench} merge {scenario} {parts} --out {parts}/result")
        waits[kind].append(json.loads((parts / "result/summary.json").read_text())["latency"]["p99_ms"])
    for kind, each in waits.items():
        rise = statistics.median(each) / statistics.median(waits["alone"]) - 1
        print(f"{kind}: p99 {', '.join(f'{ms:.1f}' for ms in each)} ms; the median is {rise:+.0%}")
    queue = json.loads(run("tc -json -stats qdisc show dev router"))[0]
    print(f"the slow link passed {queue['bytes'] / 1e6:.0f} MB, and dropped {queue['drops']} packets")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("dir", type=Path)
    parser.add_argument("--scenario", default="tenth --seed 30529 --viewers 20 --seconds 15")
    parser.add_argument("--mbit", type=float, default=10)
    parser.add_argument("--gateway", action="store_true")
    parser.add_argument("--rounds", type=int, default=5)
    args = parser.parse_args()
    use_own_router()
    run("nft -f -", SMALL_PACKETS)
    set_link(args.mbit, 50)
    args.dir.mkdir()
    try:
        run(f"{args.program} bench generate {args.scenario} --ingest-mb-per-s 0 --out {args.dir}/scenario")
        sizes = json.loads((args.dir / "scenario/scenario.json").read_text())
        run(
            f"{args.program} up --dir {args.dir}/cluster --nodes {sizes['nodes']} --disks {sizes['disks_per_node']}"
            f" --cache-mb {sizes['cache_mb_per_node']} --tls {'' if args.gateway else '--no-gateway'}"
        )
        measure(args)
    finally:
        run(f"{args.program} down --dir {args.dir}/cluster")
        shutil.rmtree(args.dir)


if __name__ == "__main__":
    main()
