#!/usr/bin/env python3
"""One viewer behind a slow link: whether its slices arrive, and how soon it is told of frozen holders.

    PYTHONPATH=build/python unshare --net benchmarks/slow_link.py build/bin/microtome DIR --mbit 10

It needs root, ip, tc and nft, and a network namespace of its own. Only what comes to the viewer is slowed, in
packets of 1,500 bytes through one queue that drops what it cannot hold.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import microtome

VIEWER_GROUP = 4242
RULES = f"""table ip link {{
  set viewer {{ type inet_service; flags dynamic; size 65535; }}
  chain output {{
    type filter hook output priority 0
    tcp flags syn meta skgid {VIEWER_GROUP} add @viewer {{ tcp sport }}
    tcp dport @viewer meta mark set 1
  }}
}}
table netdev link {{
  chain input {{
    type filter hook ingress device lo priority 0
    meta mark 1 fwd to router
  }}
}}"""
PLANES = 4


def run(command: str, text: str | None = None) -> str:
    return subprocess.run(command.split(), input=text, check=True, stdout=subprocess.PIPE, text=True).stdout


def use_own_router() -> None:
    """Sends all that comes to the processes of VIEWER_GROUP through the device `router`."""
    if len(json.loads(run("ip -json link"))) > 1 or any(json.loads(run("ip -json link show up"))):
        raise SystemExit("run this under `unshare --net`")
    run("ip link set lo up")
    # A queue on the sender's side would hold the senders back, where a router's drops their packets.
    run("ip link add name router up txqueuelen 10000 type ifb")
    run("nft -f -", RULES)


def set_link(mbit: float, queue_ms: float) -> None:
    run(f"tc qdisc replace dev router root tbf rate {mbit}mbit burst 64k latency {queue_ms}ms")


def cut(scan: microtome.Scan, number: int) -> int:
    image = scan.slice(
        origin=(40, 40, 5 + 9 * (number % PLANES)), u=(1, 0, 0.01), v=(0, 1, 0.01), size=(2560, 2048)
    )
    return zlib.crc32(image.data)


class Viewer:
    def __init__(self, cluster: Path, expected: list[int]) -> None:
        self.scan = microtome.connect(cluster).open("phantom")
        self.expected = expected

    def succeeds(self, number: int) -> bool:
        try:
            if cut(self.scan, number) != self.expected[number % PLANES]:
                raise SystemExit("a slice is wrong")
        except microtome.UnavailableError:
            return False
        return True

    def healthy(self, title: str, slices: int) -> None:
        start = time.monotonic()
        whole = sum(self.succeeds(number) for number in range(slices))
        print(
            f"{title}: {whole} of {slices} whole, {(time.monotonic() - start) / slices:.2f} s each",
            flush=True,
        )

    def outage(self, pids: list[int], after_s: float) -> str:
        """Freezes nodes during one slice, and times another, which is asked for then and waits behind it."""
        with ThreadPoolExecutor(1) as pool:
            pool.submit(self.succeeds, 0)
            time.sleep(after_s)
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            try:
                start = time.monotonic()
                return "whole" if self.succeeds(1) else f"{time.monotonic() - start:.2f}"
            finally:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)


def measure(args: argparse.Namespace, pids: list[int]) -> None:
    os.setgid(VIEWER_GROUP)
    with microtome.connect(args.dir) as client:
        expected = [cut(client.open("phantom"), number) for number in range(PLANES)]
    viewer = Viewer(args.dir, expected)
    viewer.healthy("fast link", 20)
    set_link(args.mbit, args.queue_ms)
    viewer.healthy("the link slows", args.slices)
    viewer = Viewer(args.dir, expected)
    viewer.healthy("a new viewer", args.slices)
    rng = random.Random(1)
    waits = []
    for _ in range(args.slices):
        waits.append(viewer.outage(rng.sample(pids, args.frozen), rng.uniform(0, 2)))
        time.sleep(2)
    print("seconds to `unavailable`:", *waits)
    queue = json.loads(run("tc -json -stats qdisc show dev router"))[0]
    print(f"{queue['drops'] / (queue['drops'] + queue['packets']):.1%} of packets were dropped")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("dir", type=Path)
    parser.add_argument("--mbit", type=float, default=10)
    parser.add_argument("--queue-ms", type=float, default=50)
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--frozen", type=int, default=2, help="enough to hold both copies of an extent")
    parser.add_argument("--slices", type=int, default=5)
    args = parser.parse_args()
    use_own_router()
    run("ip link set lo mtu 1500 gso_max_segs 1")
    args.dir.mkdir()
    try:
        run(
            f"{args.program} up --dir {args.dir} --nodes {args.nodes} --disks 1 --cache-mb 96 --tls --no-gateway"
        )
        run(f"{args.program} --cluster {args.dir} ingest phantom:1 --name phantom --dims 2700,2200,96")
        nodes = json.loads(run(f"{args.program} --cluster {args.dir} --json status"))["nodes"]
        measure(args, [node["pid"] for node in nodes])
    finally:
        run(f"{args.program} down --dir {args.dir}")
        shutil.rmtree(args.dir)


if __name__ == "__main__":
    main()
