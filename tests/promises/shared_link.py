#!/usr/bin/python3
"""Viewers, a reader of boxes, commands and exports share one slow link. While the cluster is healthy none may
be told `unavailable`, and while holders are frozen each must be told within 2 s.

It needs root, `ip`, `tc` and `nft`, and a quiet machine.
"""

import argparse
import collections
import contextlib
import functools
import os
import random
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / folder) for folder in ("tests/system", "build/python", "benchmarks")]

import microtome  # noqa: E402
import model  # noqa: E402
import network  # noqa: E402
import slow_link  # noqa: E402
from conftest import Cluster  # noqa: E402

BOX = (slice(20), slice(400), slice(400))
COMMAND_S = 12  # An export does not end on such a link.
Request = collections.namedtuple("Request", "kind start end outcome")


def cut(scan, **plane):
    return model.crc(scan.slice(**plane))


def box(scan):
    return model.crc(scan[BOX])


class Clients:
    def __init__(self, cluster, side):
        self.cluster, self.record, self.stopping = cluster, [], threading.Event()
        plane = {"u": (1, 0, 0.005), "v": (0, 1, 0.005), "size": (side, side * 4 // 5)}
        self.slices = [functools.partial(cut, origin=(40, 40, z), **plane) for z in (5, 8)]
        with microtome.connect(cluster.dir) as client:
            self.expected = {read: read(client.open("p")) for read in (*self.slices, box)}

    def start_client(self, kind, *reads):
        """One client, with a thread for each of the reads, so that each request is timed by itself."""
        scan, opening = (
            functools.cache(lambda: microtome.connect(self.cluster.dir).open("p")),
            threading.Lock(),
        )

        def request(read):
            with opening:
                opened = scan()
            return "ok" if read(opened) == self.expected[read] else "wrong"

        for read in reads:
            in_background(self.repeat, kind, functools.partial(request, read))

    def commander(self, verb, *options):
        def command():
            path = self.cluster.dir.with_name(f"{verb}.raw")
            with contextlib.suppress(subprocess.TimeoutExpired):
                done = self.cluster.run(verb, "p", *options, "-o", path, status=None, timeout=COMMAND_S)
                return done.stderr.strip() if done.returncode else "ok"
            return "ok"

        self.repeat(f"{verb} command", command)

    def repeat(self, kind, request):
        while not self.stopping.wait(0.1):
            start = time.monotonic()
            try:
                outcome = request()
            except microtome.Error as error:
                outcome = str(error)
            self.record.append(Request(kind, start, time.monotonic(), outcome))

    def download(self):
        """Plain TCP, which fills whatever queue there is."""
        with socket.create_server(("127.0.0.1", 0)) as server:
            near, far = socket.create_connection(server.getsockname()), server.accept()[0]
        for move in (lambda: near.recv(65536), lambda: far.send(bytes(65536))):
            in_background(collections.deque, iter(move, None), 0)


def in_background(*call):
    threading.Thread(target=call[0], args=call[1:], daemon=True).start()


def judge(record, freezes):
    """A request counts towards a freeze if it overlaps it, or the second after it. One that had time left at
    the thaw, and outlasted that, has been refused by holders that run."""
    passed = True
    for kind in sorted({request.kind for request in record}):
        requests = [request for request in record if request.kind == kind]
        false, waits = [], []
        for request in (request for request in requests if request.outcome != "ok"):
            began = [
                start
                for start, end in freezes
                if start < request.end
                and request.start < end + 1
                and not end < request.start + 2 < request.end
            ]
            if began and request.outcome != "wrong":
                waits.append(request.end - max(request.start, began[-1]))
                if waits[-1] > 2:
                    since = request.start - began[-1]
                    print(f"LATE {waits[-1]:.2f} s, asked {since:+.2f} s into a freeze: {request.outcome}")
            else:
                false.append(request.outcome)
                print(f"FALSE after {request.end - request.start:.2f} s: {request.outcome}")
        late = sum(wait > 2 for wait in waits)
        print(f"{kind}: {len(requests)} requests; {len(false)} failed with no node frozen")
        print(
            f"    {len(waits)} failed in a freeze, {late} late, the slowest in {max(waits, default=0):.1f} s"
        )
        passed = passed and not false and not late
    return passed


def check(cluster, options):
    cluster.up("--nodes", options.nodes, "--disks", 1, "--cache-mb", 1200 // options.nodes + 4, "--tls")
    cluster.run("settings", "--lost-after-s", 600)
    cluster.run("ingest", "phantom:1", "--name", "p", "--dims", "2700,2200,62")
    clients = Clients(cluster, options.side)
    slow_link.run("ip link set lo mtu 1500 gso_max_segs 1")
    slow_link.run("ip link add name router up txqueuelen 10000 type ifb")
    slow_link.run("nft -f -", slow_link.RULES)
    slow_link.set_link(options.mbit, options.queue_ms)
    os.setgid(slow_link.VIEWER_GROUP)
    for _ in range(options.downloads):
        clients.download()
    for _ in range(options.viewers):
        clients.start_client("slice", *clients.slices)
    clients.start_client("box", box)
    in_background(clients.commander, "slice", "--size", "512x512")
    in_background(clients.commander, "export")
    rng, freezes = random.Random(options.seed), []
    time.sleep(40)
    for _ in range(5):
        nodes, start = rng.sample(range(3, options.nodes), options.frozen), time.monotonic()
        cluster.pause(*nodes)
        time.sleep(7)
        cluster.resume(*nodes)
        freezes.append((start, time.monotonic()))
        time.sleep(5)
    clients.stopping.set()
    return judge(list(clients.record), freezes)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--mbit", type=float, default=100)
    parser.add_argument("--queue-ms", type=float, default=50, help="what the link holds before it drops")
    parser.add_argument("--downloads", type=int, default=0, help="other programs' connections on the link")
    parser.add_argument("--viewers", type=int, default=4)
    parser.add_argument("--side", type=int, default=2560, help="the width of their slices")
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--frozen", type=int, default=2, help="enough to hold both copies of an extent")
    options = parser.parse_args()
    network.enter_own()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        cluster = Cluster(Path(folder) / "cluster")
        try:
            passed = check(cluster, options)
        finally:
            cluster.resume(*range(cluster.nodes))
            cluster.down()
    print(f"The machine's load is {os.getloadavg()[0]:.0f}.")
    print("Every check passed." if passed else "A check failed.", flush=True)
    os._exit(0 if passed else 1)


if __name__ == "__main__":
    main()
