"""Clients that ask a node for much, and then never read. They speak docs/protocol.md directly, because a
real client cannot be frozen at the worst moment."""

import contextlib
import socket
import time
from pathlib import Path

import microtome
import model
import numpy as np
import protocol


class Staller:
    """Ingests a float32 scan that does not compress, and stalls on it."""

    NAME, DIMS = "stalled", (620, 620, 32)
    CONTENT = (1, "float32", DIMS, "noise")

    def __init__(self, cluster):
        self.cluster = cluster
        self.scan = microtome.connect(cluster.dir).ingest(self.NAME, model.voxels(*self.CONTENT)[..., 0])
        self.record = protocol.record_of(cluster, self.NAME)

    def ask(self, operation, job, extents=400):
        plane = {"origin": (0, 0, 9.5), "u": (0.25, 0, 0), "v": (0, 0.25, 0), "size": (2480, 2480)}
        names = range(extents)
        if operation == "cubes":  # Magnified until a piece is nearly as large as one may be.
            plane |= {"u": (0.18, 0, 0), "v": (0, 0.18, 0), "size": (3400, 3400), "division": (3, 1)}
            names = [protocol.CUBE_BIT | x + 20 * y for y in range(0, 20, 3) for x in range(0, 20, 3)]
        return protocol.ask(job, operation, self.NAME, self.record["nonce"], self.scan.info, plane, names)

    @contextlib.contextmanager
    def stalling(self, clients, operation, nodes):
        with contextlib.ExitStack() as stack:
            links = [
                stack.enter_context(protocol.connect(self.cluster, node))
                for node in nodes
                for _ in range(clients)
            ]
            for link in links:
                link.sendall(b"".join(self.ask(operation, job) for job in range(1, 9)))
            yield links

    def peak_mb(self, operation):
        """Node 0's peak memory so far, after 400 clients have stalled on it."""
        with self.stalling(400, operation, [0]) as links:
            deadline = time.monotonic() + 60
            while any(len(socket.socket.recv(link, 32768, socket.MSG_PEEK)) < 32768 for link in links):
                assert time.monotonic() < deadline, "the node did not fill every stalled client's socket"
                time.sleep(0.2)
            time.sleep(3)
            status = Path(f"/proc/{self.cluster.pid(0)}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) / 1024

    def p99_ms(self):
        """A viewer's p99 alone and beside 20 stalled clients, in alternating rounds."""
        times = [], []
        for turn in range(12):
            with self.stalling(20 * (turn % 2), "slice", range(self.cluster.nodes)):
                time.sleep(0.3)
                for z in range(200):
                    start = time.monotonic()
                    self.scan.slice(origin=(0, 0, z / 10), u=(1, 0, 0.01), v=(0, 1, 0), size=(512, 512))
                    times[turn % 2].append(time.monotonic() - start)
        return [1000 * np.percentile(each, 99) for each in times]
