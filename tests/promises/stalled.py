"""Clients that ask a node for much, and then never read. They speak docs/protocol.md directly, because a
real client cannot be frozen at the worst moment."""

import contextlib
import json
import socket
import ssl
import struct
import time
from pathlib import Path

import microtome
import model
import numpy as np

HELLO, PONG, CALL, REPLY, ASK, TILES, DECLINED = 0, 3, 4, 5, 7, 9, 10
CUT, FETCH = 0, 1
ANY_NODE = 0xFFFFFFFF


def counted(text):
    return struct.pack("<I", len(text.encode())) + text.encode()


def frame(kind, body):
    return struct.pack("<I", len(body) | kind << 24) + body


def read_frame(stream):
    (header,) = struct.unpack("<I", stream.read(4))
    return header >> 24, stream.read(header & 0xFFFFFF)


def connect(cluster, node, token=None):
    config = json.loads((cluster.dir / "client.json").read_text())
    host, port = config["seeds"][node].split(":")
    link = socket.create_connection((host, int(port)), timeout=10)
    if config["ca_pem"]:
        context = ssl.create_default_context(cadata=config["ca_pem"])
        context.check_hostname = False
        link = context.wrap_socket(link)
    link.sendall(frame(HELLO, struct.pack("<II", 1, ANY_NODE) + counted(token or config["token"])))
    return link


def record_of(cluster, name):
    with connect(cluster, 0) as link, link.makefile("rb") as stream:
        link.sendall(frame(CALL, bytes(4) + counted("scan.open") + counted(json.dumps({"name": name}))))
        while True:
            kind, body = read_frame(stream)
            if kind == REPLY:
                return json.loads(body[12:])["record"]


class Staller:
    """Ingests a float32 scan that does not compress, and stalls on it."""

    NAME, DIMS = "stalled", (620, 620, 32)
    CONTENT = (1, "float32", DIMS, "noise")

    def __init__(self, cluster):
        self.cluster = cluster
        self.scan = microtome.connect(cluster.dir).ingest(self.NAME, model.voxels(*self.CONTENT)[..., 0])
        self.nonce = record_of(cluster, self.NAME)["nonce"]

    def ask(self, leaf, job, extents=400):
        order = struct.pack("<BQ3IBI", leaf, self.nonce, *self.DIMS, 3, self.scan.info.levels)
        order += struct.pack(
            "<9dIIBdiBI3d", 0, 0, 9.5, 0.25, 0, 0, 0, 0.25, 0, 2480, 2480, 0, 0, 0, 0, 1, 0, 0, 0
        )
        tail = order + counted(self.NAME) + np.arange(extents, dtype="<u4").tobytes()
        return frame(ASK, struct.pack("<I??", job, False, False) + tail)

    @contextlib.contextmanager
    def stalling(self, clients, leaf, nodes):
        with contextlib.ExitStack() as stack:
            links = [
                stack.enter_context(connect(self.cluster, node)) for node in nodes for _ in range(clients)
            ]
            for link in links:
                link.sendall(b"".join(self.ask(leaf, job) for job in range(1, 9)))
            yield links

    def peak_mb(self, leaf):
        """Node 0's peak memory so far, after 400 clients have stalled on it."""
        with self.stalling(400, leaf, [0]) as links:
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
            with self.stalling(20 * (turn % 2), CUT, range(self.cluster.nodes)):
                time.sleep(0.3)
                for z in range(200):
                    start = time.monotonic()
                    self.scan.slice(origin=(0, 0, z / 10), u=(1, 0, 0.01), v=(0, 1, 0), size=(512, 512))
                    times[turn % 2].append(time.monotonic() - start)
        return [1000 * np.percentile(each, 99) for each in times]
