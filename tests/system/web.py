"""A gateway as its callers see it: over HTTP and over a WebSocket."""

import asyncio
import contextlib
import http.client
import json
import socket
import struct
import subprocess
from collections import namedtuple
from urllib.parse import parse_qs, quote, urlencode, urlsplit

import websockets

Answer = namedtuple("Answer", "status headers body")


def query(**params):
    """Lists become comma-separated text."""
    return urlencode(
        {k: ",".join(map(str, v)) if isinstance(v, (list, tuple)) else v for k, v in params.items()}
    )


class Gateway:
    def __init__(self, url, token, pid=None, tls=None):
        self.url, self.token, self.pid, self.tls = url.split("#")[0], token, pid, tls
        self.address = urlsplit(url).hostname, urlsplit(url).port

    @classmethod
    def of(cls, cluster):
        """The one that `up` started."""
        link = cluster.status()["gateway"]
        return cls(link, parse_qs(urlsplit(link).fragment)["token"][0])

    def connect(self):
        if self.tls:
            return http.client.HTTPSConnection(*self.address, timeout=30, context=self.tls)
        return http.client.HTTPConnection(*self.address, timeout=30)

    def get(self, path, token=None, method="GET", body=None, **headers):
        with contextlib.closing(self.connect()) as connection:
            connection.request(
                method, path, body, headers={"Authorization": f"Bearer {token or self.token}", **headers}
            )
            response = connection.getresponse()
            return Answer(response.status, response.headers, response.read())

    def post(self, path, form):
        return self.get(
            path, method="POST", body=form, **{"Content-Type": "application/x-www-form-urlencoded"}
        )

    def slice(self, name, token=None, **params):
        return self.get(f"/v1/scans/{quote(name, safe='')}/slice?{query(**params)}", token)

    def stream(self, token=None, **options):
        return contextlib.closing(Stream(self, token or self.token, **options))


@contextlib.contextmanager
def another_gateway(cluster, token, *options, listen="127.0.0.1:0", tls=None, **pipes):
    with cluster.popen("gateway", "--listen", listen, *options, stdout=subprocess.PIPE, **pipes) as process:
        try:
            yield Gateway(process.stdout.readline().strip(), token, process.pid, tls)
        finally:
            process.kill()


class RawStream(socket.socket):
    """A WebSocket that takes one descriptor, and sends nothing unasked: no hello, and no answer to a ping."""

    def __init__(self, gateway, buffer_bytes=None):
        super().__init__()
        if buffer_bytes:
            self.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer_bytes)
        self.settimeout(10)
        self.connect(gateway.address)
        self.sendall(
            b"GET /v1/stream HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
            b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
        )
        assert b" 101 " in self.recv(4096)

    def send(self, **message):
        text = json.dumps(message).ljust(126).encode()
        self.sendall(struct.pack("!BBHI", 0x81, 0x80 | 126, len(text), 0) + text)

    def receive(self):
        """The next message, which must be a short text."""
        size = self.recv(2)[1]
        return json.loads(self.recv(size if size < 126 else int.from_bytes(self.recv(2))))


class Stream:
    """A blocking WebSocket. It reads its socket only during a call."""

    def __init__(self, gateway, token, hello=None, **options):
        async def connect():
            url = gateway.url.replace("http", "ws", 1) + "v1/stream"
            return await websockets.connect(
                url, max_size=None, ssl=gateway.tls, ping_interval=None, **options
            )

        self.loop = asyncio.new_event_loop()
        self.socket = self.loop.run_until_complete(connect())
        self.scans = []
        self.send(type="hello", token=token, **(hello or {}))
        self.greeting = self.receive()

    def send(self, **message):
        self.loop.run_until_complete(self.socket.send(json.dumps(message)))

    def receive(self, timeout=30):
        """The next message that is not a scan's description. A slice's header gains `pixels`."""
        data = self.loop.run_until_complete(asyncio.wait_for(self.socket.recv(), timeout))
        if isinstance(data, bytes):
            (size,) = struct.unpack_from("<I", data)
            return {**json.loads(data[4 : 4 + size]), "pixels": data[4 + size :]}
        message = json.loads(data)
        if message["type"] != "scan":
            return message
        self.scans.append(message["scan"])
        return self.receive(timeout)

    def slice(self, scan, **request):
        self.send(type="credit", slices=1)
        self.send(type="slice", scan=scan, **request)
        return self.receive()

    def close(self):
        self.socket.transport.abort()
        self.loop.run_until_complete(self.socket.close())
        self.loop.close()
