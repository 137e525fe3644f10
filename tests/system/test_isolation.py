"""The fifth promise. Disks that take 100 ms set the wait, so that a busy test machine does not."""

import contextlib
import os
import subprocess
import sys
import time

import pytest
from conftest import freeze
from protocol import call
from test_python import mt

GREEDY = """
import itertools, sys, threading
import microtome
scan = microtome.connect(sys.argv[1]).open("large")
def scrub():
    for z in itertools.count():
        scan.slice(origin=(0, 0, z % 60), u=(1, 0, 0.001), v=(0, 1, 0.001), size=(2000, 2000))
scan.slice()
for _ in range(4):
    threading.Thread(target=scrub, daemon=True).start()
print(flush=True)
while True:
    scan[...]
"""


@contextlib.contextmanager
def greedy_clients(cluster):
    """Yields their processes, which have many slices and a whole scan under way."""
    with contextlib.ExitStack() as stack:
        pids = []
        for _ in range(2):
            command = sys.executable, "-c", GREEDY, cluster.dir
            environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
            client = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, env=environment))
            stack.callback(client.kill)
            assert client.stdout.readline()
            pids.append(client.pid)
        yield pids


@pytest.mark.timed
def test_stalled_clients_raise_the_others_longest_wait_by_at_most_a_fifth(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    cluster("settings", "--scrub-period-s", 30_000_000)  # Its reads would take turns with the slices'.
    cluster("ingest", "phantom:1", "--name", "large", "--dims", "2048,2048,64")
    cluster("ingest", "phantom:2", "--name", "long", "--dims", f"8,8,{31 * 512}")
    scan = mt.connect(cluster.dir).open("long")
    depths = iter(range(5, 31 * 512, 31))  # Each is in an extent that no cache has.

    def wait_of(z):
        began = time.monotonic()
        scan.slice(origin=(0, 0, z), u=(1, 0, 0), v=(0, 1, 0), size=(8, 8))
        return time.monotonic() - began

    def longest_wait():
        return max(wait_of(next(depths)) for _ in range(10))

    def set_latency(ms):
        for node in range(2):
            call(cluster, node, "disk.throttle", {"disk": 0, "latency_ms": ms})

    alone, beside = [], []
    for _ in range(3):
        set_latency(100)
        alone.append(longest_wait())
        set_latency(0)
        with greedy_clients(cluster) as pids:
            time.sleep(0.2)
            freeze(*pids)
            time.sleep(1)  # The nodes fill their sockets.
            set_latency(100)
            beside.append(longest_wait())
    assert min(alone) > 0.1
    assert min(beside) < 1.2 * min(alone), (alone, beside)
