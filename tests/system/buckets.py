"""Servers for tests of URLs: a front that counts, delays and spoils requests, and what may stand behind it."""

import collections
import contextlib
import hashlib
import http.client
import http.server
import json
import os
import socket
import subprocess
import threading
import time
import urllib.parse
from dataclasses import dataclass, field
from xml.sax.saxutils import escape

KEY_ID, SECRET = "AKIDOFTESTS", "secret/of+tests"


def aws_environment(endpoint, **more):
    """Nothing of the user's own, and no look-up of instance metadata."""
    own = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
    own = {name: value for name, value in own.items() if not name.lower().endswith("_proxy")}
    return own | {
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_EC2_METADATA_SERVICE_ENDPOINT": endpoint,
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        **more,
    }


@dataclass
class Request:
    method: str
    target: str
    headers: http.client.HTTPMessage

    @property
    def path(self):
        return urllib.parse.unquote(self.target.partition("?")[0])

    @property
    def query(self):
        return dict(urllib.parse.parse_qsl(self.target.partition("?")[2], keep_blank_values=True))


@dataclass
class Reply:
    status: int
    body: bytes = b""
    headers: dict = field(default_factory=dict)
    sent_bytes: int | None = None  # The connection is closed after so many.


def s3_error(status, code, **headers):
    body = f"<?xml version='1.0'?><Error><Code>{code}</Code><Message>{KEY_ID} {SECRET}</Message></Error>"
    return Reply(status, body.encode(), headers)


class Folder:
    """Serves files as a web server does, and its subfolders as buckets too."""

    def __init__(self, root, page_keys=1000, ranges=True):
        self.root, self.page_keys, self.ranges = root, page_keys, ranges

    def __call__(self, request):
        path = self.root / request.path.lstrip("/")
        if "list-type" in request.query:
            return self.listing(path, request.query) if path.is_dir() else s3_error(404, "NoSuchBucket")
        if not path.is_file():
            return s3_error(404, "NoSuchKey")
        body, headers = path.read_bytes(), {"ETag": self.etag(path)}
        if not self.ranges or "Range" not in request.headers:
            return Reply(200, body, headers)
        first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
        if first >= len(body):
            return s3_error(416, "InvalidRange")
        headers["Content-Range"] = f"bytes {first}-{min(last, len(body) - 1)}/{len(body)}"
        return Reply(206, body[first : last + 1], headers)

    @staticmethod
    def etag(path):
        return f'"{hashlib.md5(path.read_bytes()).hexdigest()}"'

    def listing(self, bucket, query):
        prefix, names = query["prefix"], set()
        for path in filter(os.path.isfile, (bucket / prefix).rglob("*")):
            key = str(path.relative_to(bucket))
            cut = key.find("/", len(prefix)) if "delimiter" in query else -1
            names.add(key if cut < 0 else key[: cut + 1])
        after = query.get("continuation-token", "").removeprefix("after/+=")
        names = sorted(name for name in names if name > after)
        page, more = names[: self.page_keys], len(names) > self.page_keys
        text = f"<EncodingType>url</EncodingType><IsTruncated>{json.dumps(more)}</IsTruncated>"
        if more:
            text += f"<NextContinuationToken>after/+={escape(page[-1])}</NextContinuationToken>"
        for name in page:
            quoted = urllib.parse.quote_plus(name, "/")
            if name.endswith("/"):
                text += f"<CommonPrefixes><Prefix>{quoted}</Prefix></CommonPrefixes>"
            else:
                etag = self.etag(bucket / name).replace('"', "&quot;")
                size = (bucket / name).stat().st_size
                text += f"<Contents><Key>{quoted}</Key><ETag>{etag}</ETag><Size>{size}</Size></Contents>"
        return Reply(200, f"<?xml version='1.0'?><ListBucketResult>{text}</ListBucketResult>".encode())


class Upstream:
    """Passes requests on as they are, so that their signatures hold."""

    def __init__(self, port):
        self.port, self.own = port, threading.local()

    def __call__(self, request):
        if not hasattr(self.own, "connection"):
            self.own.connection = http.client.HTTPConnection("127.0.0.1", self.port)
        self.own.connection.request(request.method, request.target, headers=dict(request.headers))
        reply = self.own.connection.getresponse()
        headers = {name: value for name, value in reply.getheaders() if name != "Transfer-Encoding"}
        return Reply(reply.status, reply.read(), headers)


class Front(http.server.ThreadingHTTPServer):
    """`fault(request, answer)` may give another reply than `answer()`. A link has a round trip and a rate."""

    request_queue_size = 512

    def __init__(self, behind, tls=None, round_trip_s=0, bytes_per_s=0):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.behind, self.round_trip_s, self.bytes_per_s = behind, round_trip_s, bytes_per_s
        self.fault = lambda request, answer: None
        self.requests, self.sent_bytes, self.link_free_at, self.lock = [], 0, 0, threading.Lock()
        self.url = f"{'https' if tls else 'http'}://127.0.0.1:{self.server_port}"
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def handle_error(self, request, client_address):
        """Clients hang up."""

    def fetches(self):
        """How often each range of each object was asked for."""
        gets = (each for each in self.requests if each.method == "GET" and "list-type" not in each.query)
        return collections.Counter((each.path, each.headers["Range"]) for each in gets)

    def carry(self, count):
        with self.lock:
            self.sent_bytes += count
            if not self.bytes_per_s:
                return
            self.link_free_at = max(self.link_free_at, time.monotonic()) + count / self.bytes_per_s
            wait = self.link_free_at - time.monotonic()
        time.sleep(max(wait, 0))


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def setup(self):
        super().setup()
        time.sleep(self.server.round_trip_s)  # The handshake.

    def log_message(self, *_):
        pass

    def do_GET(self):
        front, request = self.server, Request(self.command, self.path, self.headers)
        front.requests.append(request)
        time.sleep(front.round_trip_s)
        reply = front.fault(request, lambda: front.behind(request)) or front.behind(request)
        self.send_response_only(reply.status)
        for name, value in ({"Content-Length": len(reply.body)} | reply.headers).items():
            if value is not None:
                self.send_header(name, value)
        self.end_headers()
        body = memoryview(b"" if self.command == "HEAD" else reply.body[: reply.sent_bytes])
        for start in range(0, len(body), 1 << 17):
            front.carry(len(piece := body[start : start + (1 << 17)]))
            self.wfile.write(piece)
        self.close_connection = reply.sent_bytes is not None

    do_HEAD = do_PUT = do_GET


def _free_ports(count):
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [each.getsockname()[1] for each in sockets]


@contextlib.contextmanager
def seaweed(weed, folder):
    """A real S3 server, which checks signatures. Gives its port, and put(bucket/key, bytes)."""
    identity = {"name": "test", "credentials": [{"accessKey": KEY_ID, "secretKey": SECRET}]}
    (folder / "s3.json").write_text(json.dumps({"identities": [identity | {"actions": ["Read", "List"]}]}))
    names = [f"{part}.port{kind}" for part in ("master", "volume", "filer", "s3") for kind in ("", ".grpc")]
    ports = dict(zip(names, _free_ports(len(names)), strict=True))
    options = (
        "-ip=127.0.0.1 -ip.bind=127.0.0.1 -s3 -s3.config=s3.json -s3.port.iceberg=0 -dir=. -volume.max=64"
    )
    options += " -master.telemetry=false -master.volumeSizeLimitMB=1000 -volume.minFreeSpace=0"
    command = [weed, "server", *options.split(), *(f"-{name}={port}" for name, port in ports.items())]

    def put(key, data):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", ports["filer.port"])) as filer:
            filer.request("PUT", f"/buckets/{urllib.parse.quote(key)}", data)
            if (status := filer.getresponse().status) != 201:
                raise OSError(f"the filer answered {status}")

    with open(folder / "weed.log", "wb") as log:
        environment = aws_environment("http://127.0.0.1:1")
        server = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log, env=environment)
    try:
        deadline = time.monotonic() + 120
        while True:
            try:
                put("scans/ready", b"ready" * 1000)
                socket.create_connection(("127.0.0.1", ports["s3.port"])).close()
                break
            except OSError:
                assert server.poll() is None and time.monotonic() < deadline, "see weed.log"
                time.sleep(0.2)
        yield ports["s3.port"], put
    finally:
        server.kill()
        server.wait()
