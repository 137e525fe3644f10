#!/usr/bin/python3
"""The CPU that viewers at rest cost a gateway, with TLS on both sides.

    benchmarks/gateway/idle.py NEW_DIR [VIEWERS]

Each has one of 500 tokens and one of 200 scans. As the page does, it asks for one pixel a second, and for the
list of scans every two minutes.
"""

import json
import multiprocessing
import random
import resource
import socket
import ssl
import struct
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parents[2] / "tests/system"))
from conftest import Cluster
from run import cpu_s, peak_mb
from web import Gateway, another_gateway

SCANS = 200
TOKENS = 500
SECONDS = 10
WARM_UP_S = 15  # All open their scans at once, which can take a small cluster over 10 s.
LISTING_S = 120
PIXEL = {"type": "slice", "pane": 4, "tiles": 3, "origin": [5, 5, 5], "u": [1, 0, 0], "v": [0, 1, 0]}


def frame(**message: object) -> bytes:
    text = json.dumps(message).ljust(126).encode()
    return struct.pack("!BBHI", 0x81, 0x80 | 126, len(text), 0) + text


def read_until(link: socket.socket, word: bytes) -> bytes:
    answer = b""
    while word not in answer:
        answer += link.recv(4096) or sys.exit("a socket was closed")
    return answer


def dial(gateway: Gateway, token: str) -> socket.socket | None:
    """A bare socket, since Python's WebSocket library cannot keep up with thousands."""
    link = gateway.tls.wrap_socket(socket.create_connection(gateway.address, 20), server_hostname="127.0.0.1")
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    link.sendall(
        b"GET /v1/stream HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
        b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
    )
    link.recv(4096)
    link.sendall(frame(type="hello", token=token) + frame(type="credit", slices=60_000))
    return link if b'"ready"' in read_until(link, b"}") else None


def list_scans(gateway: Gateway, tokens: list[str]) -> None:
    period_s = LISTING_S / len(tokens)
    with ThreadPoolExecutor(16) as pool:
        while True:
            time.sleep(period_s - time.monotonic() % period_s)
            pool.submit(gateway.get, "/v1/scans?limit=100", random.choice(tokens))


def measure(gateway: Gateway, tokens: list[str]) -> None:
    with ThreadPoolExecutor(8) as pool:
        links = [link for link in pool.map(lambda token: dial(gateway, token), tokens) if link]
    requests = [frame(**PIXEL, viewport=[1, 1], scan=f"s{random.randrange(SCANS)}") for _ in links]
    lister = multiprocessing.get_context("fork").Process(
        target=list_scans, args=(gateway, tokens[: len(links)]), daemon=True
    )
    lister.start()
    opened: dict[int, float] = {}  # When each viewer had its first pixel.
    for second in range(-WARM_UP_S, SECONDS):
        begun = time.monotonic()
        if second <= 0:
            before, start, failed = cpu_s(gateway.pid), begun, Counter[str]()
        for k, (link, request) in enumerate(zip(links, requests, strict=True)):
            if (early_s := begun + k / len(links) - time.monotonic()) > 0:
                time.sleep(early_s)
            answer = read_until(link, b'"pane"') if second > -WARM_UP_S else b""
            if (error := answer.find(b'{"error"')) >= 0:
                failed[f"{'at rest' if k in opened else 'opening'}: {answer[error:].decode()}"] += 1
            elif answer:
                opened.setdefault(k, time.monotonic())
            link.sendall(request)
    seconds = time.monotonic() - start
    print(
        f"{len(links)} viewers: {(cpu_s(gateway.pid) - before) / seconds:.2f} cores, {peak_mb(gateway.pid)} MB,",
        f"{len(links) * SECONDS / seconds:.0f} pixels a second, {failed.total()} failed;",
        f"{len(opened)} opened in {max(opened.values()) - min(opened.values()):.0f} s",
    )
    for reason, count in failed.most_common(5):
        print(count, reason)
    lister.kill()


def main() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster, viewers = Cluster(sys.argv[1]), int([*sys.argv, "5000"][2])
    made_before = cluster.dir / "tokens.txt"
    try:
        cluster.up(*([] if cluster.dir.exists() else ["--nodes", 3, "--disks", 1, "--cache-mb", 64, "--tls"]))
        if not made_before.exists():
            with ThreadPoolExecutor(8) as pool:
                list(
                    pool.map(
                        lambda k: cluster("ingest", "phantom:1", "--name", f"s{k}", "--dims", "9,9,9"),
                        range(SCANS),
                    )
                )
                made_before.write_text(
                    "\n".join(
                        pool.map(lambda k: cluster.json("token", "create", f"u{k}")["token"], range(TOKENS))
                    )
                )
        tokens = made_before.read_text().split()
        made = cluster.json("certificate", "--host", "127.0.0.1", "--dir", cluster.dir / "tls")
        options, tls = (
            ("--tls-cert", made["cert"], "--tls-key", made["key"]),
            ssl.create_default_context(cafile=made["ca"]),
        )
        with another_gateway(cluster, tokens[0], *options, tls=tls) as gateway:
            measure(gateway, [tokens[k % len(tokens)] for k in range(viewers)])
    finally:
        cluster.down()


if __name__ == "__main__":
    main()
