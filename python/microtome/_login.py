"""Single sign-on through a browser on this machine, which brings the provider's answer to a loopback port."""

import contextlib
import json
import os
import queue
import sys
import threading
import webbrowser
from collections.abc import Callable, Iterator
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

from microtome._http import Http, Request
from microtome.errors import DeniedError, InvalidError

_PATIENCE_S = 600


@contextlib.contextmanager
def _listening(port: int, queries: queue.Queue[dict[str, str]]) -> Iterator[str]:
    """Gives its own URL."""

    class Page(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Type: text/plain\r\n\r\nYou can close this page.")
            queries.put(dict(parse_qsl(urlsplit(self.path).query)))

    try:
        server = ThreadingHTTPServer(("127.0.0.1", port), Page)
    except (OSError, OverflowError) as error:
        raise InvalidError(f"cannot listen on port {port}: {error}") from None
    with server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/"
        finally:
            server.shutdown()


def _show(url: str) -> None:
    sys.stderr.write(f"Open this in a browser on this machine:\n{url}\n")
    webbrowser.open(url)


def login(
    gateway: str,
    *,
    ca_file: str | os.PathLike[str] | None = None,
    port: int = 8469,
    show: Callable[[str], object] = _show,
) -> str:
    """Signs in at the cluster's OpenID provider, and returns a token for `connect`.

    `show` is given the address of the provider's page. The provider must allow http://127.0.0.1:PORT/.
    """
    http = Http(gateway, None if ca_file is None else os.fspath(ca_file))

    def ask(**params: str) -> dict[str, str]:
        request = replace(Request.of("", "/v1/sign-on", params), in_body=True)
        return dict(json.loads(bytes(http.get(request)[1])))

    queries: queue.Queue[dict[str, str]] = queue.Queue()
    with _listening(port, queries) as home:
        attempt = ask(redirect_uri=home)
        show(attempt["url"])
        try:
            while (answer := queries.get(timeout=_PATIENCE_S)).get("state") != attempt["state"]:
                pass
        except queue.Empty:
            raise DeniedError(f"nobody signed in within {_PATIENCE_S} s") from None
    if "code" not in answer:
        raise DeniedError(f"the provider answered {answer.get('error')!r}")
    return ask(redirect_uri=home, code=answer["code"], verifier=attempt["verifier"])["token"]
