"""What may stand between a browser and a gateway: nginx, and a line that is slow or withholds slices."""

import asyncio
import contextlib
import http
import json
import os
import re
import socket
import ssl
import subprocess
import threading
from pathlib import Path

import websockets
from conftest import wait_until
from web import Gateway, another_gateway
from websockets.legacy.server import serve  # The one interface that Debian 12 and 13 share.

DOCS = Path(__file__).parents[2] / "docs/gateway.md"
PROBE_PANE = 4


def nginx_folder(cluster, host="127.0.0.1"):
    """It holds a certificate, which serves the gateways behind nginx too."""
    folder = cluster.dir.with_name("nginx")
    cluster("certificate", "--host", host, "--host", "viewer.example.org", "--dir", folder)
    return folder


def balanced_gateway(cluster, folder, **options):
    tls = "--tls-cert", folder / "server.pem", "--tls-key", folder / "server-key.pem"
    return another_gateway(cluster, Gateway.of(cluster).token, *tls, **options)


@contextlib.contextmanager
def behind_nginx(cluster, balanced=(), host="127.0.0.1", port=0):
    """The cluster's gateway, or several from `balanced_gateway`, through nginx with the settings that the docs give."""
    gateway, folder = Gateway.of(cluster), nginx_folder(cluster, host)
    with socket.create_server((host, port)) as free:
        port = free.getsockname()[1]
    settings, several = re.findall(r"```nginx\n(.*?)```", DOCS.read_text(), re.DOTALL)
    if balanced:
        for number, each in enumerate(balanced, 11):
            several = several.replace(f"10.0.0.{number}:8080", "{}:{}".format(*each.address))
        upstream, passing = several.split("\n", 1)
        settings = upstream + "\n" + re.sub(r"proxy_pass .*", passing, settings)
    settings = settings.replace("listen 443", f"listen {host}:{port}").replace(
        "/etc/microtome/tls", str(folder)
    )
    settings = settings.replace("/var/log/nginx", str(folder))
    settings = settings.replace("127.0.0.1:8470", "{}:{}".format(*gateway.address))
    paths = "".join(f"{kind}_temp_path .;" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (folder / "nginx.conf").write_text(
        f"daemon off; master_process off; pid pid; events {{}} http {{ access_log default.log; {paths} {settings} }}"
    )
    with subprocess.Popen(["/usr/sbin/nginx", "-p", folder, "-c", "nginx.conf", "-e", "stderr"]) as nginx:
        try:
            wait_until(lambda: (folder / "pid").exists() or nginx.poll(), what="nginx's start")
            tls = ssl.create_default_context(cafile=folder / "ca.pem")
            yield Gateway(f"https://{host}:{port}/", gateway.token, tls=tls)
        finally:
            nginx.kill()


def with_own_tls(cluster):
    made = cluster.json("certificate", "--host", "127.0.0.1", "--dir", cluster.dir.with_name("tls"))
    options = "--tls-cert", made["cert"], "--tls-key", made["key"]
    tls = ssl.create_default_context(cafile=made["ca"])
    return another_gateway(cluster, Gateway.of(cluster).token, *options, tls=tls)


def viewers_gateway(cluster):
    """The body of a fixture: the cluster's gateway, through the TLS that MICROTOME_PROXY names, if any."""
    way = {"nginx": behind_nginx, "gateway": with_own_tls}.get(os.environ.get("MICROTOME_PROXY"))
    with way(cluster) if way else contextlib.nullcontext(Gateway.of(cluster)) as gateway:
        yield gateway


class Line:
    """Stands for a gateway, and keeps the slices that a viewer asks of it, apart from its one-pixel probes."""

    def __init__(self, gateway):
        self.gateway, self.token = gateway, gateway.token
        self.asked = []
        self.first_floors = []  # The min_version of each worker's first request.
        self.new_worker = False  # It has yet to ask. Its first id may never be sent, so ids do not tell.
        self.withhold_slices = False
        self.fail = lambda _request: False  # A slice or probe of which it is true is unavailable.
        self.bytes_per_s = float("inf")
        self.delay_s = 0  # Of each request on the WebSocket.
        self.hold = lambda _path: False  # While it is true of a path, the answer for that path waits.
        self.held = []
        self.sockets = set()
        self.dead = set()  # Those of `sockets` on which nothing more passes.
        self.passed = 0  # Bytes of answers.
        self.stall_after = float("inf")  # Answers beyond so many bytes wait until it is raised.
        self.rewrite = lambda text: text  # Each text that the gateway sends.
        self.listing = None  # An answer in place of the list of scans.
        self.fetched = []
        self.worker_prelude = ""  # A script that the worker runs before its own.
        self.delayed = None  # If it is a list, requests that are not previews wait in it until `release`.

    def hang_up(self):
        for each in list(self.sockets):
            self.loop.call_soon_threadsafe(each.transport.abort)

    def begin_to_close(self):
        """Says goodbye and leaves the connection open, so that the viewer's socket stays in its closing state."""

        def say_goodbye(transport):
            transport.pause_reading()
            transport.write(b"\x88\x00")  # A close frame.

        for each in list(self.sockets):
            self.loop.call_soon_threadsafe(say_goodbye, each.transport)

    def release(self):
        async def send():
            delayed, self.delayed = self.delayed, None
            for gateway, text in delayed:
                await gateway.send(text)

        asyncio.run_coroutine_threadsafe(send(), self.loop).result()

    async def serve(self, started):
        self.loop, self.ended = asyncio.get_running_loop(), asyncio.Event()
        options = {"process_request": self.fetch, "compression": None, "close_timeout": 0.1}
        async with serve(self.relay, "127.0.0.1", 0, **options) as server:
            self.url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/"
            started.set()
            await self.ended.wait()

    async def fetch(self, path, _headers):
        if path == "/v1/stream":
            return None
        self.fetched.append(path)
        if self.listing and path.startswith("/v1/scans?"):
            return http.HTTPStatus(self.listing[0]), *self.listing[1:]
        status, headers, body = await asyncio.to_thread(self.gateway.get, path)
        if self.hold(path):
            self.held.append(path)
        while self.hold(path) and not self.ended.is_set():
            await asyncio.sleep(0.02)
        if path == "/worker.js":
            self.new_worker = True
            body = self.worker_prelude.encode() + body
        return http.HTTPStatus(status), [("Content-Type", headers["Content-Type"])], body

    async def relay(self, viewer):
        async def answer():
            with contextlib.suppress(websockets.ConnectionClosed):
                async for message in gateway:
                    await asyncio.sleep(len(message) / self.bytes_per_s)
                    self.passed += len(message)
                    while self.passed > self.stall_after or viewer in self.dead:
                        await asyncio.sleep(0.02)
                    await viewer.send(self.rewrite(message) if isinstance(message, str) else message)

        async def ask():
            with contextlib.suppress(websockets.ConnectionClosed):
                while True:
                    due, text = await requests.get()
                    await asyncio.sleep(due - self.loop.time())
                    await gateway.send(text)

        self.sockets.add(viewer)
        requests = asyncio.Queue()
        url = self.gateway.url.replace("http", "ws", 1) + "v1/stream"
        async with websockets.connect(url, ssl=self.gateway.tls, max_size=None, close_timeout=0.1) as gateway:
            tasks = [asyncio.create_task(answer()), asyncio.create_task(ask())]
            with contextlib.suppress(websockets.ConnectionClosed):
                async for text in viewer:
                    message = json.loads(text)
                    if message["type"] == "slice" and self.fail(message):
                        failure = {"type": "error", "error": "unavailable", "message": "no holder answers"}
                        await viewer.send(json.dumps(failure | {key: message[key] for key in ("id", "pane")}))
                        continue
                    if message["type"] == "slice" and self.new_worker:
                        self.new_worker = False
                        self.first_floors.append(message["min_version"])
                    if message["type"] == "slice" and message["pane"] != PROBE_PANE:
                        self.asked.append(message)
                        if self.withhold_slices:
                            continue
                        if self.delayed is not None and message["pane"] > PROBE_PANE:
                            self.delayed.append((gateway, text))
                            continue
                    requests.put_nowait((self.loop.time() + self.delay_s, text))
            for task in tasks:
                task.cancel()


def line_to_gateway(gateway):
    """The body of a fixture."""
    line, started = Line(gateway), threading.Event()
    thread = threading.Thread(target=asyncio.run, args=[line.serve(started)])
    thread.start()
    started.wait()
    yield line
    line.loop.call_soon_threadsafe(line.ended.set)
    thread.join()
