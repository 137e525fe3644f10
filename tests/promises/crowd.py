"""Takes a second gateway past each limit of docs/http-api.md, while the workload runs and nodes fail."""

import base64
import collections
import contextlib
import http.client
import json
import math
import resource
import select
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import model
from conftest import wait_until
from web import another_gateway, query
from workload import for_web

MEMORY_MB = 256
LARGE = {"origin": [0, 0, 9.5], "u": [0.3, 0, 0], "v": [0, 0.3, 0], "viewport": [2048, 2048]}  # 16 MiB.
SMALL = {
    "origin": [0, 0, 9],
    "u": [20, 0, 0],
    "v": [0, 20, 0],
    "size": [31, 31],
    "interp": "linear",
    "fill": 0,
}
ESTABLISHED = 1
PING_FRAME = 0x89
CLOSE_FRAME = b"\x88\x02"  # Its code follows.


class Caller:
    """Plain sockets, so that there can be thousands, and so that they read only when told to."""

    def __init__(self, faults, gateway, stack):
        self.faults, self.gateway, self.stack = faults, gateway, stack
        self.scan = faults.staller.NAME
        self.small_crc = model.crc(model.cut(faults.staller.CONTENT, SMALL))

    def connect(self):
        return self.stack.enter_context(socket.create_connection(self.gateway.address, timeout=60))

    def request(self, path, link=None, **headers):
        link = link or self.connect()
        headers |= {"Host": "gateway", "Authorization": f"Bearer {self.gateway.token}"}
        lines = [f"GET {path} HTTP/1.1", *(f"{k.replace('_', '-')}: {v}" for k, v in headers.items())]
        link.sendall("\r\n".join([*lines, "", ""]).encode())
        return link

    def slice(self, plane, link=None):
        return self.request(f"/v1/scans/{self.scan}/slice?{query(**for_web(plane))}", link)

    def upgrade(self):
        key = base64.b64encode(bytes(16)).decode()
        headers = {"Sec_WebSocket_Key": key, "Sec_WebSocket_Version": 13}
        link = self.request("/v1/stream", Connection="Upgrade", Upgrade="websocket", **headers)
        head = b""
        while not head.endswith(b"\r\n\r\n"):
            head += link.recv(1)
        return link

    def stream(self):
        """A WebSocket, and `ready` or the error that it was greeted with."""
        link = self.upgrade()
        send(link, type="hello", token=self.gateway.token)
        greeting = json.loads(receive(link))
        return link, greeting.get("error", greeting["type"])

    def outcome(self, link):
        """Of a request for SMALL: `exact`, `wrong`, or the status."""
        status, body = answer(link)
        return status if status != 200 else "exact" if model.crc(body) == self.small_crc else "wrong"

    def stream_outcome(self, link):
        """The same, over a WebSocket."""
        if (first := json.loads(receive(link)))["type"] != "scan":
            return first["error"]
        pixels = receive(link)[-4 * math.prod(SMALL["size"]) :]
        return "exact" if model.crc(pixels) == self.small_crc else "wrong"

    def private_mb(self):
        status = Path(f"/proc/{self.gateway.pid}/status").read_text()
        return int(status.split("RssAnon:")[1].split()[0]) / 1024


def answer(link):
    with contextlib.closing(http.client.HTTPResponse(link)) as response:
        response.begin()
        return response.status, response.read()


def send(link, **message):
    data = json.dumps(message).encode().ljust(126)
    link.sendall(struct.pack(">BBHI", 0x81, 0x80 | 126, len(data), 0) + data)


def receive(link):
    kind, size = link.recv(2, socket.MSG_WAITALL)
    if size >= 126:
        size = int.from_bytes(link.recv(2 if size == 126 else 8, socket.MSG_WAITALL))
    data = b""
    while len(data) < size:
        data += link.recv(size - len(data))
    return receive(link) if kind == PING_FRAME else data


def is_open(link):
    """By the gateway's end, whose close cannot reach a caller that leaves data unread."""
    poll = select.poll()
    poll.register(link, select.POLLIN)
    if not connected(link) or (poll.poll(0) and link.recv(4096, socket.MSG_PEEK)[-4:-2] == CLOSE_FRAME):
        return False
    ends = f":{link.getpeername()[1]:04X}", f":{link.getsockname()[1]:04X}"
    rows = (row.split() for row in Path("/proc/thread-self/net/tcp").read_text().splitlines()[1:])
    return any((row[1][-5:], row[2][-5:]) == ends and int(row[3], 16) == ESTABLISHED for row in rows)


def connected(link):
    return link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == ESTABLISHED


@contextlib.contextmanager
def new_gateway(faults):
    token = faults.workload.gateway.token
    with another_gateway(faults.cluster, token, "--memory-mb", MEMORY_MB) as gateway:
        with contextlib.ExitStack() as stack:
            yield Caller(faults, gateway, stack)


def connections_are_limited(faults):
    with new_gateway(faults) as caller:
        links = [caller.connect() for _ in range(8192 + 50)]
        time.sleep(0.5)
        if (kept := sum(map(connected, links))) != 8192:
            yield f"{kept} connections were kept"
        if (outcome := caller.outcome(caller.slice(SMALL, links[8191]))) != "exact":
            yield f"a full gateway gave {outcome}"
        if (status := answer(caller.request("/healthz", links[8190], Padding="x" * 16384))[0]) != 431:
            yield f"long headers gave {status}"


def websockets_are_limited(faults):
    """Each of those that got in is then served, with a node frozen. A gateway that lacks the descriptors for
    them all must say that it is overloaded, and serve half as many as fit."""
    fit = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // (faults.cluster.nodes + 10)
    least = 1024 if fit >= 1024 else fit // 2
    with new_gateway(faults) as caller:
        streams = [caller.stream() for _ in range(1024 + 20)]
        links = [link for link, greeting in streams if greeting == "ready"]
        outcomes = collections.Counter(greeting for _, greeting in streams if greeting != "ready")
        with faults.fault("freeze", faults.pick(1)) as nodes:
            faults.cluster.pause(*nodes)
            for link in links:
                send(link, type="credit", slices=1)
                send(link, type="slice", id=1, pane=0, scan=caller.scan, **for_web(SMALL))
                time.sleep(0.005)
            outcomes.update(map(caller.stream_outcome, links))
            faults.cluster.resume(*nodes)
        if len(links) > 1024 or outcomes["exact"] < least or set(outcomes) != {"exact", "overloaded"}:
            yield str(outcomes)
        print(f"     WebSockets: {dict(outcomes)}; the gateway holds {caller.private_mb():.0f} MB")
        send(links[0], type="credit", slices=1, padding="x" * 16384)
        wait_until(lambda: not is_open(links[0]), 15, "the refusal of a long message")


def rush(caller, count):
    """Sends them all at once. Gives each one's outcome and wait."""
    links = [caller.connect() for _ in range(count)]
    poll, waiting, ended = select.poll(), {}, []
    for link in links:
        waiting[link.fileno()] = caller.slice(SMALL, link), time.monotonic()
        poll.register(link, select.POLLIN)
    while waiting:
        ready = poll.poll(60_000)
        assert ready, f"{len(waiting)} requests got no answer"
        now = time.monotonic()
        for descriptor, _ in ready:
            poll.unregister(descriptor)
            link, start = waiting.pop(descriptor)
            ended.append((link, now - start))
    return [(caller.outcome(link), wait) for link, wait in ended]


def hot_scan(faults, me, _):
    """A client of the workload: 300 viewers who all ask for one slice at once, through every fault."""
    statuses = {"exact": "ok", 503: "unavailable"}
    while True:
        with contextlib.ExitStack() as stack:
            caller, start = Caller(faults, faults.workload.gateway, stack), time.monotonic()
            for outcome, wait in rush(caller, 300):
                ending = {"status": statuses.get(outcome, outcome), "message": "", "wait": wait}
                faults.workload.begin(me, "hot slice", "", start=start, end=time.monotonic(), **ending)
        yield 0.5


def a_rush_of_requests_is_served_or_refused(faults):
    with new_gateway(faults) as caller, faults.fault("freeze", faults.pick(1)) as nodes:
        faults.cluster.pause(*nodes)
        outcomes = collections.Counter(outcome for outcome, _ in rush(caller, 3000))
        faults.cluster.resume(*nodes)
    print(f"     3,000 requests at once: {dict(outcomes)}")
    if outcomes["exact"] < 1024 or outcomes["exact"] + outcomes[429] != 3000:
        yield str(outcomes)


def waiting_requests_are_told_unavailable_in_time(faults):
    """The brief's 400 viewers, over HTTP. A quorum of the catalog's members stays."""
    quorum = list(filter(faults.cluster.etcd_pid, faults.everyone))[:3]
    others = [node for node in faults.everyone if node not in quorum]
    for kind, halt in {"kill": faults.cluster.kill, "freeze": faults.cluster.pause}.items():
        with new_gateway(faults) as caller:
            rush(caller, 400)
            with faults.fault(kind, faults.rng.sample(others, max(2, len(others) // 2))) as nodes:
                halt(*nodes)
                ended = rush(caller, 400)
                faults.cluster.resume(*nodes)
        outcomes = collections.Counter(outcome for outcome, _ in ended)
        slowest = max(wait for _, wait in ended)
        print(f"     400 requests after a {kind}: {dict(outcomes)}, the slowest in {slowest:.1f} s")
        if late := [wait for outcome, wait in ended if outcome != "exact" and wait > 2]:
            yield f"{kind}: {len(late)} failed after over 2 s"
        if not outcomes[503] or set(outcomes) - {503, 429}:
            yield f"{kind}: {outcomes}"


def stalled_readers_fit_in_memory(faults):
    """They ask for 40 times the memory. A reader who keeps up is served a second after the last of them."""
    with new_gateway(faults) as caller:
        streams = [caller.stream()[0] for _ in range(4)]
        peak = 0
        for turn in range(640):
            if turn % 10:
                caller.slice(LARGE)
            else:
                with contextlib.suppress(ConnectionError):  # It has been cut off.
                    send(link := streams[turn // 160], type="credit", slices=1)
                    send(link, type="slice", id=turn, pane=turn // 10 % 16, scan=caller.scan, **LARGE)
            time.sleep(0.01)
            peak = max(peak, caller.private_mb())
        time.sleep(3)
        if (status := answer(caller.slice(LARGE))[0]) != 200:
            yield f"a prompt reader got {status}"
    print(f"     stalled readers: the gateway's peak is {peak:.0f} MB, with --memory-mb {MEMORY_MB}")
    if peak > MEMORY_MB + 64 * (len(streams) + 64):
        yield f"{peak:.0f} MB"


def idle_callers_are_closed(faults):
    """The faults go on meanwhile."""
    with new_gateway(faults) as caller, ThreadPoolExecutor(5) as pool:

        def watch(what, limit, link):
            start = time.monotonic()

            def closed_after():
                while is_open(link) and time.monotonic() < start + limit + 5:
                    time.sleep(0.25)
                return what, limit, time.monotonic() - start

            return pool.submit(closed_after)

        watches = [watch("no request", 10, caller.connect()), watch("no hello", 10, caller.upgrade())]
        answer(idle := caller.request("/healthz"))
        watches += [watch("idle", 75, idle), watch("ignores pings", 60, caller.stream()[0])]
        (unread := caller.slice(LARGE)).recv(1)
        watches.append(watch("takes nothing", 30, unread))
        faults.run(70)
        for what, limit, took in (each.result() for each in watches):
            if not limit - 1 < took < limit + 3:
                yield f"{what}: closed after {took:.1f} s, not {limit}"


ALL = [
    connections_are_limited,
    websockets_are_limited,
    a_rush_of_requests_is_served_or_refused,
    waiting_requests_are_told_unavailable_in_time,
    stalled_readers_fit_in_memory,
    idle_callers_are_closed,
]
