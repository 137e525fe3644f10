#!/usr/bin/python3
"""The delay from a presenter's move to its followers' exact pictures, and what those cost the nodes and gateways.

    benchmarks/gateway/followers.py NEW_DIR [FOLLOWERS] [MOVES_A_SECOND] [pixels|tiles]

The followers use two gateways, and have panes of four sizes. Like the page, each has one socket for views and one
for slices. Runs with and without sharing take turns. Without it, the slices are read through an ordinary link.
Pixels are checked against the HTTP API's. Tiles, which the page asks for, are only counted.
"""

import contextlib
import json
import math
import random
import resource
import selectors
import socket
import struct
import sys
import time
import zlib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).parents[2] / "tests/system"))
from conftest import Cluster
from run import cpu_s, spread
from web import Gateway, RawStream, another_gateway

NODES = 4
DIMS = (512, 512, 400)
PANES = {(512, 288): 55, (576, 352): 25, (768, 448): 15, (448, 256): 5}  # With their shares of the class.
SECONDS = 10
WARM_UP_S = 2
BUFFER = memoryview(bytearray(1 << 20))


def plane(move: int, size: tuple[int, int]) -> dict[str, Any]:
    """An oblique plane that turns and slides, so that no two moves have the same."""
    pitch, tilt = DIMS[1] / size[1], 0.4 * math.sin(move / 7)
    u, v = [pitch * math.cos(tilt), 0, pitch * math.sin(tilt)], [0, pitch, 0]
    centre = [DIMS[0] / 2, DIMS[1] / 2, 100 + move * 1.37 % 200]
    origin = [centre[k] - (u[k] * size[0] + v[k] * size[1]) / 2 for k in range(3)]
    return {"origin": origin, "u": u, "v": v, "viewport": list(size)}


class Socket:
    """A bare WebSocket, since Python's library cannot keep up with hundreds."""

    def __init__(self, gateway: Gateway, token: str) -> None:
        self.link = RawStream(gateway)
        self.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.link.send(type="hello", token=token)
        assert self.link.receive()["type"] == "ready"
        self.head = b""  # Of a frame, until it is whole.
        self.left = self.crc = 0
        self.start = b""  # Of a message.
        self.text = self.last = False

    def read(self) -> list[tuple[dict[str, Any], int]]:
        """The messages that have now ended, each with the CRC-32 of any pixels."""
        data, ended = BUFFER[: self.link.recv_into(BUFFER) or sys.exit("a socket was closed")], []
        while data:
            if self.left == 0:
                data = self.read_head(data)
            part, data = data[: self.left], data[self.left :]
            self.left -= len(part)
            self.take(part)
            if self.left == 0 and self.last and not self.head:
                ended.append((json.loads(self.start if self.text else self.start[4:]), self.crc))
                self.start, self.crc, self.last = b"", 0, False
        return ended

    def read_head(self, data: memoryview) -> memoryview:
        head = self.head + bytes(data[:10])
        size = {126: 4, 127: 10}.get(head[1], 2) if len(head) > 1 else 2
        rest, self.head = data[size - len(self.head) :], head if len(head) < size else b""
        if not self.head:
            self.left = int.from_bytes(head[2:size]) if size > 2 else head[1]
            self.last, self.text = head[0] > 127, {1: True, 2: False}.get(head[0] & 15, self.text)
        return rest

    def take(self, part: memoryview) -> None:
        while part:
            size = 4 + (struct.unpack_from("<I", self.start)[0] if len(self.start) >= 4 else 0)
            lacking = len(part) if self.text else size - len(self.start)
            if lacking == 0:
                self.crc = zlib.crc32(part, self.crc)
                return
            self.start, part = self.start + part[:lacking], part[lacking:]


@dataclass
class Follower:
    views: Socket
    slices: Socket
    size: tuple[int, int]
    wanted: int = 0
    asked: int = 0
    busy: bool = False


@dataclass
class Record:
    shown_at: dict[int, float] = field(default_factory=dict)  # Of the moves after the warm-up.
    view_ms: list[float] = field(default_factory=list)
    picture_ms: list[float] = field(default_factory=list)
    crcs: set[tuple[int, tuple[int, int], int]] = field(default_factory=set)
    errors: int = 0

    def note(self, delays: list[float], move: int) -> None:
        if move in self.shown_at:
            delays.append(1000 * (time.monotonic() - self.shown_at[move]))


def serve(follower: Follower, ready: Socket, record: Record, tiles: bool) -> None:
    """A follower that is behind skips to the newest view."""
    for message, crc in ready.read():
        if message.get("type") == "view" and message["number"] > follower.wanted:
            follower.wanted = message["number"]
            record.note(record.view_ms, follower.wanted)
        elif message.get("type") == "error":
            follower.busy, record.errors = False, record.errors + 1
        elif "pixel_bytes" in message or message.get("last"):
            follower.busy = False
            record.note(record.picture_ms, message["id"])
            if not tiles:
                record.crcs.add((message["id"], follower.size, crc))
    if not follower.busy and follower.wanted > follower.asked:
        follower.busy, follower.asked = True, follower.wanted
        request = plane(follower.asked, follower.size) | ({"tiles": 3} if tiles else {})
        follower.slices.link.send(type="slice", scan="ct", id=follower.asked, **request)


def lecture(
    cluster: Cluster, gateways: list[Gateway], count: int, rate: float, tiles: bool, share: bool
) -> str:
    made = json.loads(gateways[0].get("/v1/scans/ct/present").body)
    reader = made if share else json.loads(gateways[0].get("/v1/scans/ct/link").body)
    presenter, record, selector = Socket(gateways[0], made["token"]), Record(), selectors.DefaultSelector()
    for k, size in enumerate(random.choices(list(PANES), list(PANES.values()), k=count)):
        follower = Follower(
            Socket(gateways[k % 2], made["token"]), Socket(gateways[k % 2], reader["token"]), size
        )
        follower.views.link.send(type="follow")
        follower.slices.link.send(type="credit", slices=60_000)
        for each in follower.views, follower.slices:
            selector.register(each.link, selectors.EVENT_READ, (follower, each))
    groups = [[cluster.pid(node) for node in range(NODES)], [gateway.pid for gateway in gateways]]

    def spent() -> list[float]:
        return [*(sum(map(cpu_s, pids)) for pids in groups), time.process_time()]

    first, warm, moves = random.randrange(1, 10**6), round(WARM_UP_S * rate), round(SECONDS * rate)
    began = time.monotonic()
    for step in range(warm + moves):
        if step == warm:
            before = spent()
        if step >= warm:
            record.shown_at[first + step] = time.monotonic()
        presenter.link.send(type="present", key=made["key"], number=first + step, view="x" * 600)
        while (left := began + (step + 1) / rate - time.monotonic()) > 0:
            for key, _ in selector.select(left):
                serve(key.data[0], key.data[1], record, tiles)
    nodes, gates, own = (1000 * (b - a) / moves for a, b in zip(before, spent(), strict=True))
    for key in list(selector.get_map().values()):
        key.data[1].link.close()
    presenter.link.close()
    for move, size, crc in record.crcs:
        assert crc == zlib.crc32(gateways[0].slice("ct", **plane(move, size)).body), "a wrong picture"
    return (
        f"{'shared' if share else 'alone ':6}  view {spread(record.view_ms)} | picture {spread(record.picture_ms)} | "
        f"{len(record.picture_ms) / count / moves:.1%} shown, {record.errors} errors | "
        f"CPU a move: nodes {nodes:.0f}, gateways {gates:.0f}, followers {own:.0f} ms"
    )


def main(folder: str, count: str = "300", rate: str = "2", form: str = "tiles") -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = Cluster(Path(folder))
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        cluster.up("--nodes", NODES, "--disks", 1, "--cache-mb", 256)
        cluster(
            "ingest", f"phantom:{random.randrange(99)}", "--name", "ct", "--dims", ",".join(map(str, DIMS))
        )
        token = Gateway.of(cluster).token
        gateways = [stack.enter_context(another_gateway(cluster, token)) for _ in range(2)]
        for share in (True, False) * 3:
            print(lecture(cluster, gateways, int(count), float(rate), form == "tiles", share), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
