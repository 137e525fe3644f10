"""What a client and its scans share, and how that reaches another process."""

import os
import threading
import time
import uuid
import weakref
from collections import deque
from dataclasses import dataclass, field
from typing import Any, Self
from urllib.parse import parse_qs

from microtome._gateway import Gateway
from microtome._http import Http
from microtome._transport import Transport, Version
from microtome._types import path_bytes, refusing, text
from microtome.errors import ConflictError, InvalidError, UnavailableError

try:
    from microtome._nodes import Nodes

    _NO_NATIVE_CLIENT = ""
except ImportError as error:  # The pure wheel has none.
    _NO_NATIVE_CLIENT = str(error)


@dataclass(frozen=True)
class Address:
    """A cluster's folder or client file, or else a gateway's URL."""

    path: bytes = b""
    url: str = ""
    token: str = field(default="", repr=False)
    ca_file: str | None = None
    # Tells one `connect` from another, since a path or a URL may lead to another cluster later.
    origin: str = field(default_factory=lambda: uuid.uuid4().hex)

    @classmethod
    def of(cls, cluster: Any, token: str | None, ca_file: Any) -> Self:
        with refusing("the path is invalid"):
            named = os.fsdecode(path_bytes(cluster or os.environ.get("MICROTOME_CLUSTER", "")))
        if not named.lower().startswith(("http://", "https://")):
            if token is not None or ca_file is not None:
                raise InvalidError(
                    "a token and a ca_file go with a gateway's URL, which starts with https://"
                )
            return cls(path=os.fsencode(named and _absolute(named)))
        url, _, fragment = named.partition("#")  # The viewer's link holds a token.
        token = token or parse_qs(fragment).get("token", [""])[0] or os.environ.get("MICROTOME_TOKEN", "")
        if not (token := text(token, "a token").strip()):
            raise InvalidError("a gateway needs a token: pass token=, or set MICROTOME_TOKEN")
        if not (token.isascii() and token.isprintable()):
            raise InvalidError("a token is one line of ASCII")
        return cls(url=url.rstrip("/"), token=token, ca_file=None if ca_file is None else _absolute(ca_file))

    def _own_token(self) -> str:
        """For a pickle, which has none: that of the client which made it, if that is in this process."""
        if (kin := _kin.get(self.origin)) and kin.token:
            return kin.token
        if not os.environ.get("MICROTOME_TOKEN"):
            raise InvalidError("a pickled scan holds no token, so set MICROTOME_TOKEN where it is loaded")
        return self.of(self.url, None, None).token

    def connect(self) -> Transport:
        if self.url:
            http = _pools.get(self.origin) or _pools.setdefault(self.origin, Http(self.url, self.ca_file))
            return Gateway(http, self.token or self._own_token())
        if _NO_NATIVE_CLIENT:
            raise InvalidError(
                "this installation has no native client, so connect to a gateway's URL, "
                f"or install it from source ({_NO_NATIVE_CLIENT})"
            )
        return Nodes(self.path)


def _absolute(path: Any) -> str:
    try:
        return os.fsdecode(os.path.abspath(path_bytes(path)))
    except OSError as error:
        raise InvalidError(f"the path is relative, and the working directory is gone: {error}") from None


@dataclass
class _Kin:
    """What the connections of one `connect` share within a process: the client's, and those of its scans' copies."""

    token: str = field(default="", repr=False)
    floors: dict[str, int] = field(default_factory=dict)
    lock: threading.Lock = field(default_factory=threading.Lock)


class Connection:
    """A transport, and the newest version of each scan that the caller has been shown.

    The cluster's side has a floor too, but a finished slice may wait here for its turn while it rises.
    """

    def __init__(self, address: Address) -> None:
        self.address = address
        self._closed = False
        self._kin = _kin.setdefault(address.origin, _Kin())
        self._kin.token = self._kin.token or address.token
        self._floors = self._kin.floors
        self._newest: dict[str, Version] = {}
        self._verified: set[tuple[str, int]] = set()
        self._transport: Transport | None = None
        _alive.add(self)

    def start_afresh(self) -> None:
        """A forked child has none of its parent's threads, and must not use its sockets."""
        self._kin.lock = threading.Lock()
        self._transport = None

    @property
    def lock(self) -> threading.Lock:
        return self._kin.lock

    @property
    def transport(self) -> Transport:
        """Threads that find none each connect, since in a queue they would miss their deadlines. The first wins."""
        transport = self._transport
        if transport is None and not self._closed:
            made = self.address.connect()
            with self.lock:
                transport = self._transport = self._transport or made
        if transport is None or self._closed:
            raise InvalidError("the client is closed")
        return transport

    @property
    def nodes(self) -> "Nodes":
        """For what a gateway cannot do."""
        if self.address.url:
            raise InvalidError("a gateway only reads scans; to change them, connect with a client file")
        return self.transport  # type: ignore[return-value]

    def close(self) -> None:
        self._closed, self._transport = True, None

    def open(self, name: str) -> Version:
        asked_at = time.monotonic()
        while True:
            floor = self._floors.get(name, 0)
            version = self.saw(self.transport.open(name, asked_at))
            if version.number < floor:
                raise UnavailableError(f"the answer about {name} is older than what this client has seen")
            if version.number == self.floor(name):  # Or else another thread has seen a newer one meanwhile.
                return version

    def verify(self, pickled: Version) -> None:
        """A pickle may be of another cluster that once had the same address."""
        if (pickled.name, pickled.number) not in self._verified:
            now = self.transport.open(pickled.name, time.monotonic())
            if now.number <= pickled.number and now.info(0).created != pickled.info(0).created:
                raise ConflictError(f"{pickled.name} is not the scan that was pickled; open it again")
            self.saw(now).require(pickled.number)
            self._verified.add((pickled.name, pickled.number))

    def require_newest(self, version: Version) -> None:
        if (floor := self._floors.get(version.name, 0)) > version.number:
            raise ConflictError(
                f"{version.name} is now at version {floor}, not {version.number}; open it again"
            )

    def raise_floor(self, name: str, number: int) -> bool:
        """False if the caller has been shown a newer version."""
        with self.lock:
            self._floors[name] = max(self._floors.get(name, 0), number)
            return self._floors[name] == number

    def saw(self, version: Version) -> Version:
        with self.lock:
            if self._newest.setdefault(version.name, version).stamp <= version.stamp:
                self._newest[version.name] = version
            self._floors[version.name] = max(self._floors.get(version.name, 0), version.number)
        return version

    def floor(self, name: str) -> int:
        return self._floors[name]

    def newest(self, name: str) -> Version:
        """The newest that has been described, which is below the floor after a listing has raised that."""
        return self._newest[name]


_alive: weakref.WeakSet[Connection] = weakref.WeakSet()
_kin: weakref.WeakValueDictionary[str, _Kin] = weakref.WeakValueDictionary()  # By origin.
_pools: weakref.WeakValueDictionary[str, Http] = (
    weakref.WeakValueDictionary()
)  # By origin: copies share sockets.
_restored: weakref.WeakValueDictionary[Address, Connection] = weakref.WeakValueDictionary()
# A pool's worker unpickles a scan for each task, and must not connect again each time.
_recent: deque[Connection] = deque(maxlen=8)


def restore(address: Address) -> Connection:
    """The connection that all unpickled scans of one client share. Closing that client leaves it open."""
    connection = _restored.get(address)
    if connection is None:
        connection = _restored.setdefault(address, Connection(address))
        _recent.append(connection)
    return connection


def _after_fork() -> None:
    _pools.clear()
    for connection in list(_alive):
        connection.start_afresh()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)
