"""One connection to a gateway: over TCP, through the machine's proxy if it has one, and with TLS."""

import base64
import contextlib
import http.client
import io
import ipaddress
import os
import selectors
import socket
import ssl
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Protocol, TypeVar
from urllib.parse import quote, unquote, urlsplit

from microtome._threads import fork_guard
from microtome._types import refusing
from microtome.errors import DeniedError, InvalidError, UnavailableError

TICK_S = 0.1

Value = TypeVar("Value")
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)  # Windows has no poll.


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


@dataclass(frozen=True)
class _Proxy:
    host: str
    port: int
    headers: dict[str, str] = field(repr=False)


def _proxy_for(authority: str) -> _Proxy | None:
    """By HTTPS_PROXY, ALL_PROXY and NO_PROXY, or by the system's settings on Windows and macOS."""
    proxies = urllib.request.getproxies()
    url = proxies.get("https") or proxies.get("all")
    if not url or urllib.request.proxy_bypass(authority):
        return None
    refusal = InvalidError(
        "the proxy must be set as http://[USER:PASSWORD@]HOST[:PORT], or NO_PROXY name the gateway"
    )
    try:
        parts = urlsplit(url if "://" in url else f"http://{url}")
        port = parts.port or http.client.HTTP_PORT
    except ValueError:  # Its message may quote the password.
        raise refusal from None
    if parts.scheme != "http" or not parts.hostname:
        raise refusal
    login = base64.b64encode(unquote(f"{parts.username}:{parts.password or ''}").encode()).decode()
    return _Proxy(parts.hostname, port, {"Proxy-Authorization": f"Basic {login}"} if parts.username else {})


class Route:
    """How to reach a gateway. Plain HTTP never uses a proxy, which would see the token."""

    def __init__(self, url: str, ca_file: str | None) -> None:
        with fork_guard(), refusing("the gateway's URL is malformed"):
            parts = urlsplit(url)
            secure = parts.scheme == "https"
            self.host = (parts.hostname or "").encode("idna").decode()
            self.port = parts.port or (http.client.HTTPS_PORT if secure else http.client.HTTP_PORT)
            self.base = quote(parts.path.rstrip("/"), safe="/%")
        if not self.host or not (secure or _is_loopback(self.host)):
            raise InvalidError("a gateway's URL is https://HOST, or http:// only on this machine")
        self.authority = f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"
        self.last_address: Any = None  # The one that answered last, which is tried first.
        try:
            with fork_guard():
                self.proxy = _proxy_for(self.authority) if secure else None
                self.tls = ssl.create_default_context(cafile=ca_file) if secure else None
        except OSError as error:
            raise InvalidError(f"cannot read the certificates in {ca_file}: {error}") from None

    def __str__(self) -> str:
        return self.authority + (f" through the proxy {self.proxy.host}" if self.proxy else "")


class Watch(Protocol):
    """Decides how long a channel waits."""

    def heard(self) -> None:
        """Something has come from the gateway."""

    def shook_hands(self, seconds: float) -> None:
        """Connecting took so long. It is no sign of the gateway's life, since a reverse proxy may end TLS."""

    def tick(self, ticks: int) -> None:
        """The channel has waited for that many times TICK_S. An exception ends the wait."""


class _Reader(io.RawIOBase):
    """What HTTPResponse takes for a socket. Closing it leaves the channel open."""

    def __init__(self, receive: Callable[[Any], int]) -> None:
        self._receive = receive

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._receive(buffer)

    def makefile(self, _mode: str) -> io.BufferedReader:
        return io.BufferedReader(self)


class _Response(http.client.HTTPResponse):
    """It owns nothing to close, and the inherited finaliser runs Python code, in which a Ctrl-C would be lost."""

    __del__ = tuple  # type: ignore[assignment]  # A call that does nothing.


def enclosed(outer: http.client.HTTPResponse) -> http.client.HTTPResponse:
    """The answer that follows the line feeds in the body of another. A broken connection reads as its end."""

    def receive(buffer: Any) -> int:
        with contextlib.suppress(http.client.IncompleteRead, ConnectionError):
            return outer.readinto1(buffer)
        return 0

    inner = _Response(_Reader(receive))  # type: ignore[arg-type]
    while inner.fp.peek(1).startswith(b"\n"):
        inner.fp.read(1)
    inner.begin()
    return inner


class Channel:
    """Its socket never blocks, so every wait can be cancelled, and none is inside OpenSSL. One thread uses it at a time."""

    def __init__(self, route: Route, watch: Watch) -> None:
        self.watch = watch
        self._route = route
        self._socket: Any = None
        self._reached = False  # A proxy or a kernel may answer for a gateway that is frozen.

    def close(self) -> None:
        """It sends nothing, so a forked child can close its copy."""
        if self._socket:
            self._socket.close()

    def connect(self) -> None:
        route = self._route
        began_at = time.monotonic()
        self._dial(route.proxy or route)
        if route.proxy:
            status = self.ask("CONNECT", route.authority, route.proxy.headers).status
            if status != http.HTTPStatus.OK:
                kind = DeniedError if status < http.HTTPStatus.INTERNAL_SERVER_ERROR else UnavailableError
                raise kind(f"cannot reach the gateway {route}: the proxy answered with status {status}")
        self._reached = True
        if route.tls:
            with fork_guard():
                self._socket = route.tls.wrap_socket(
                    self._socket, server_hostname=route.host, do_handshake_on_connect=False
                )
            self._complete(selectors.EVENT_READ, self._socket.do_handshake)
            self.watch.shook_hands(time.monotonic() - began_at)

    def ask(
        self, method: str, target: str, headers: dict[str, str], body: bytes = b""
    ) -> http.client.HTTPResponse:
        """Sends a request, and reads its response up to the body."""
        lines = [f"{method} {target} HTTP/1.1", f"Host: {self._route.authority}"]
        lines += [f"{name}: {value}" for name, value in headers.items()]
        unsent = memoryview("\r\n".join([*lines, "", ""]).encode() + body)
        while unsent:
            unsent = unsent[self._complete(selectors.EVENT_WRITE, self._socket.send, unsent) :]
        reader = _Reader(lambda buffer: self._complete(selectors.EVENT_READ, self._socket.recv_into, buffer))
        response = _Response(reader, method=method)  # type: ignore[arg-type]
        response.begin()
        return response

    def _dial(self, peer: Route | _Proxy) -> None:
        with fork_guard():
            choices = socket.getaddrinfo(peer.host, peer.port, type=socket.SOCK_STREAM)
        choices.sort(key=lambda choice: choice[4] != self._route.last_address)
        for left, (family, kind, protocol, _, address) in enumerate(choices, 1 - len(choices)):
            try:
                self.close()
                self._socket = socket.socket(family, kind, protocol)
                self._socket.setblocking(False)
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                try:
                    self._socket.connect(address)
                except BlockingIOError:
                    self._wait(selectors.EVENT_WRITE)
                if code := self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                    raise OSError(code, os.strerror(code))
            except OSError:
                if left == 0:
                    raise
            else:
                self._route.last_address = address
                return

    def _complete(self, event: int, call: Callable[..., Value], *arguments: object) -> Value:
        """Repeats a call on the socket until it need not wait, which without TLS is for `event`."""
        while True:
            try:
                with fork_guard():
                    value = call(*arguments)
            except ssl.SSLWantReadError:
                awaited = selectors.EVENT_READ
            except ssl.SSLWantWriteError:
                awaited = selectors.EVENT_WRITE
            except BlockingIOError:
                awaited = event
            else:
                if self._reached and event == selectors.EVENT_READ and value:
                    self.watch.heard()
                return value
            self._wait(awaited)

    def _wait(self, event: int) -> None:
        with _Selector() as selector:
            selector.register(self._socket, event)
            ticks = 0
            while not selector.select(TICK_S):
                ticks += 1
                self.watch.tick(ticks)
