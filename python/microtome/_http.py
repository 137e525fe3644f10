"""Requests to one gateway over connections that are kept open, with its errors as exceptions."""

import contextlib
import http.client
import json
import secrets
import ssl
import threading
import time
import zlib
from collections import deque
from collections.abc import Callable, Generator, Iterator, Mapping
from dataclasses import dataclass, field, replace
from email.message import Message
from functools import partial
from typing import Any, Self
from urllib.parse import urlencode

from microtome import errors
from microtome._channel import TICK_S, Channel, Route, enclosed
from microtome._threads import Cancelled, Task
from microtome._types import refusing

# Waits are counted in ticks, so that a pause of this process is not taken for the gateway's silence.
_PROBE_TICKS = round(0.3 / TICK_S)
_OUTAGE_TICKS = round(1.7 / TICK_S)
_HEDGE_TICKS = round(1.5 / TICK_S)
_LOST_TICKS = round(60 / TICK_S)  # For one connection, while the gateway answers on others.
_MOST_IDLE_S = 30  # Firewalls forget idle connections without telling either end.
_OVERLOAD_PATIENCE_S = 60
_MOST_REASON_BYTES = 1 << 13
_BLOCK_BYTES = 1 << 20
_LEAST_TIMED_BYTES = 1 << 16  # A smaller body may arrive together with its headers.
_GZIP_BELOW_BYTES_PER_S = 40e6  # On a faster link, gzip takes longer than it saves.
_MOST_QUERY_BYTES = 4096  # Reverse proxies refuse URLs of 8 KiB.


class Repeated(list[str]):
    """The values of a parameter that is given once for each."""


def _text(value: object) -> str:
    """A parameter as the gateway reads it. A float keeps all of its digits."""
    if isinstance(value, bool):
        return str(value).lower()
    if isinstance(value, list | tuple):
        return ",".join(map(_text, value))
    return str(value)


@dataclass(frozen=True)
class Request:
    path: str
    query: str = field(default="", repr=False)
    token: str = field(default="", repr=False)
    in_body: bool = False  # The query goes by POST.
    lengthy: bool = False  # Its answer may take any time, so the gateway is asked for signs of life.

    @classmethod
    def of(cls, token: str, path: str, params: Mapping[str, Any]) -> Self:
        """Parameters that are None are left out. A search or a change of marks may name a patient, so it stays
        out of the URL, which proxies log."""
        with refusing("an option is invalid"):
            given = {
                key: value if isinstance(value, Repeated) else _text(value)
                for key, value in params.items()
                if value is not None
            }
            query = urlencode(given, doseq=True, safe=",")
        private = any(given.get(key) for key in ("where", "contains", "changes"))
        return cls(path, query, token, private or len(query) > _MOST_QUERY_BYTES)

    def send(self, channel: Channel, base: str, headers: dict[str, str]) -> http.client.HTTPResponse:
        if not self.in_body:
            return channel.ask("GET", f"{base}{self.path}?{self.query}", headers)
        form = {"Content-Type": "application/x-www-form-urlencoded", "Content-Length": str(len(self.query))}
        return channel.ask("POST", base + self.path, headers | form, self.query.encode())


def not_a_gateway(status: int = http.HTTPStatus.OK) -> errors.Error:
    kind = errors.UnavailableError if status >= http.HTTPStatus.BAD_GATEWAY else errors.InvalidError
    return kind(f"the server answered with status {status:d}, and not as a Microtome gateway does")


class _GatewayLostError(errors.UnavailableError):
    """The gateway had begun to answer, so a proxy could not pass the request on to another."""


def _refusal(status: int, body: bytes) -> errors.Error:
    try:
        answer = json.loads(body)
        if status == http.HTTPStatus.BAD_GATEWAY:
            return _GatewayLostError(answer["message"])
        return errors.from_code(answer["error"], answer["message"].encode())
    except (ValueError, KeyError, TypeError, AttributeError):
        return not_a_gateway(status)


class _BrokenOffError(ConnectionResetError):
    def __init__(self, arrived: memoryview) -> None:
        super().__init__("its answer broke off; the gateway's log may say why")
        self.arrived = arrived


def _fill(response: http.client.HTTPResponse, room: memoryview) -> memoryview:
    if (count := response.readinto(room)) != len(room):
        raise _BrokenOffError(room[:count])
    return room


def _blocks(response: http.client.HTTPResponse, mark: bytes) -> Iterator[memoryview]:
    """A gateway that breaks a download off ends it with the mark, an error's code and its message. Those may
    begin in the block before, so each is given only once the next has come."""
    block = memoryview(b"")
    while response.length:
        try:
            following = _fill(response, memoryview(bytearray(min(response.length, _BLOCK_BYTES))))
        except _BrokenOffError as error:
            tail = bytes(block[-_MOST_REASON_BYTES:]) + bytes(error.arrived)
            code, whole, message = tail.partition(mark)[2].partition(b" ")
            if whole:
                raise errors.from_code(code.decode(errors="replace"), message) from None
            raise
        if block:
            yield block
        block = following
    yield block


def _body(response: http.client.HTTPResponse, room: memoryview | None = None) -> memoryview:
    """It is read straight into `room` if it is of that size."""
    if not response.length:
        return memoryview(bytearray(response.read()))
    if room is None or len(room) != response.length:
        room = memoryview(bytearray(response.length))
    return _fill(response, room)


def _unpacked(response: http.client.HTTPResponse, body: memoryview) -> memoryview:
    if response.headers["Content-Encoding"] != "gzip":
        return body
    return memoryview(bytearray(zlib.decompress(body, wbits=zlib.MAX_WBITS + 16)))


class _OvertakenError(Exception):
    pass


class _Hedge:
    """A second try of a request that is silent. Behind a reverse proxy, its gateway may be frozen while another
    gives the signs of life. A link that queues explains as much silence, and a second try would add to it."""

    def __init__(
        self, work: Callable[[Cancelled | None], tuple[Message, memoryview]], link_ticks: Callable[[], int]
    ) -> None:
        self._work = work
        self._link_ticks = link_ticks
        self._task: Task[tuple[Message, memoryview]] | None = None

    def tick(self, ticks: int) -> None:
        if not self._task:
            self._task = Task(self._work) if ticks >= _HEDGE_TICKS + self._link_ticks() else None
        elif self._task.outcome.done and not isinstance(self._task.outcome.error, errors.OverloadedError):
            raise _OvertakenError

    def result(self, cancelled: Cancelled | None) -> tuple[Message, memoryview]:
        return self._task.result() if self._task else self._work(cancelled)


class _Watch:
    """Tells a gateway that is busy or far from one that is out of reach. Only the last is silent on every
    connection, including one that asks for /healthz."""

    def __init__(
        self, http: "Http", cancelled: Cancelled | None, lengthy: bool, hedge: _Hedge | None
    ) -> None:
        self._hedge = hedge
        self._handshakes = http.handshakes
        self._http = http
        self._lengthy = lengthy
        self._cancelled = cancelled
        self._signs = http.signs_of_life
        self._quiet_ticks = 0

    def _heed_cancel(self) -> None:
        if self._cancelled and self._cancelled():
            raise errors.SupersededError("the request was cancelled")

    def heard(self) -> None:
        self._http.signs_of_life += 1
        self._heed_cancel()

    def shook_hands(self, seconds: float) -> None:
        self._http.handshakes += 1
        self._http.handshake_ticks = min(int(seconds / TICK_S), _OUTAGE_TICKS)

    def tick(self, ticks: int) -> None:
        self._heed_cancel()
        if self._hedge:
            self._hedge.tick(ticks)
        signs = self._http.signs_of_life
        self._quiet_ticks = self._quiet_ticks + 1 if ticks > 1 and signs == self._signs else 1
        self._signs = signs
        if self._quiet_ticks == 1:
            self._handshakes = self._http.handshakes
        # A probe of a far gateway must connect first.
        excused = self._http.handshake_ticks if self._http.handshakes != self._handshakes else 0
        if self._quiet_ticks >= _OUTAGE_TICKS + excused or (ticks >= _LOST_TICKS and not self._lengthy):
            raise TimeoutError("it does not answer")
        if self._quiet_ticks >= _PROBE_TICKS:
            self._http.probe()


class _Throughput:
    """How fast recent bodies have arrived, each on its own connection. A lost update does no harm."""

    def __init__(self) -> None:
        self._recent = 0.0, 0.0  # Bytes and seconds. Each body halves the weight of those before it.

    def add(self, size: int, seconds: float) -> None:
        if size >= _LEAST_TIMED_BYTES:
            self._recent = self._recent[0] / 2 + size, self._recent[1] / 2 + seconds

    def body_s(self) -> float:
        return self._recent[1] / 2

    def is_slow(self) -> bool:
        """Also while it is unknown."""
        size, seconds = self._recent
        return size <= seconds * _GZIP_BELOW_BYTES_PER_S


class Http:
    """Thread-safe. It follows no redirect, so a token goes only to the host that was named."""

    def __init__(self, url: str, ca_file: str | None) -> None:
        self._idle: deque[tuple[Channel, float]] = deque()  # Each with the time of its last use.
        self._route = Route(url, ca_file)
        self._probing = threading.Lock()
        self._probe: Task[Any] | None = None
        self._throughput = _Throughput()
        self._proxied = False
        self._pulses = False  # The gateway is of a release that gives signs of life.
        self.signs_of_life = 0
        self.handshakes = 0
        self.handshake_ticks = 0  # How long the last one took.

    def __del__(self) -> None:
        for channel, _ in self._idle:
            channel.close()

    def get(
        self, request: Request, cancelled: Cancelled | None = None, room: memoryview | None = None
    ) -> tuple[Message, memoryview]:
        """The headers, and the body, which may be in `room`."""
        if not self._proxied or (request.lengthy and not self._pulses):
            return self._get(request, cancelled, room)
        hedge = _Hedge(partial(self._get, request), self._link_ticks)
        with contextlib.suppress(_OvertakenError, _GatewayLostError):
            return self._get(request, cancelled, room, hedge)
        return hedge.result(cancelled)

    def _link_ticks(self) -> int:
        return self.handshake_ticks + int(self._throughput.body_s() / TICK_S)

    def _get(
        self,
        request: Request,
        cancelled: Cancelled | None,
        room: memoryview | None = None,
        hedge: _Hedge | None = None,
    ) -> tuple[Message, memoryview]:
        with self._response(request, cancelled, {}, hedge) as response, self._reaching():
            began_at = time.monotonic()
            body = _body(response, room)
            self._throughput.add(len(body), time.monotonic() - began_at)
            return response.headers, _unpacked(response, body)

    def download(self, request: Request) -> Generator[tuple[memoryview, int], None, None]:
        """The blocks of an export of one version, each with the file's length. Behind a proxy, it goes on through
        another gateway if its own is lost."""
        mark = secrets.token_hex(16)
        headers = {"Accept-Encoding": "identity", "Microtome-Break-Mark": mark}
        done = total = 0
        lost_at = None
        while True:
            rest = replace(request, query=request.query + (f"&skip={done}" if done else ""), lengthy=True)
            try:
                with self._response(rest, None, headers) as response, self._reaching():
                    if not response.length:  # A download that broke off could not be told from a whole one.
                        raise not_a_gateway()
                    if done and done + response.length != total:
                        raise errors.UnavailableError(
                            "the download broke off, and the next gateway's file differs"
                        )
                    total = done + response.length
                    for block in _blocks(response, mark.encode()):
                        yield block, total
                        done += len(block)
                    return
            except _GatewayLostError:
                if not (self._proxied and self._pulses) or done == lost_at:
                    raise
                lost_at = done
            except errors.InvalidError:
                if done:
                    raise errors.UnavailableError(
                        "the download broke off, and the next gateway is older"
                    ) from None
                raise

    def probe(self) -> None:
        with self._probing:
            if not self._probe or self._probe.outcome.done:
                self._probe = Task(self._ask_health)

    def _ask_health(self, cancelled: Cancelled) -> None:
        with contextlib.suppress(errors.Error):
            self._get(Request("/healthz"), cancelled)

    @contextlib.contextmanager
    def _reaching(self) -> Iterator[None]:
        try:
            yield
        except errors.Error:  # Some are also an OSError.
            raise
        except ssl.SSLCertVerificationError as error:
            raise errors.InvalidError(
                f"cannot trust {self._route}: {error.verify_message}; give its authority as ca_file"
            ) from None
        except (OSError, http.client.HTTPException, zlib.error) as error:
            broke_off = isinstance(error, _BrokenOffError | http.client.RemoteDisconnected)
            kind = _GatewayLostError if broke_off and self._proxied else errors.UnavailableError
            raise kind(f"cannot reach the gateway {self._route}: {error}") from None

    @contextlib.contextmanager
    def _response(
        self,
        request: Request,
        cancelled: Cancelled | None,
        extra: dict[str, str],
        hedge: _Hedge | None = None,
    ) -> Iterator[http.client.HTTPResponse]:
        """One with status 200. It waits its turn while the gateway is overloaded."""
        headers = {"Accept-Encoding": "gzip" if self._throughput.is_slow() else "identity"} | extra
        if request.lengthy and self._proxied:
            headers["Microtome-Pulse"] = "1"
        if request.token:
            headers["Authorization"] = f"Bearer {request.token}"
        give_up_at = time.monotonic() + _OVERLOAD_PATIENCE_S
        while True:
            with self._reaching():
                channel, response = self._begin(
                    request, headers, _Watch(self, cancelled, request.lengthy, hedge)
                )
            try:
                # A gateway sends neither of these.
                self._proxied = "Server" in response.headers or "Via" in response.headers
                if response.headers["Content-Type"] == "message/http":
                    with self._reaching():
                        response = enclosed(response)
                if response.status == http.HTTPStatus.OK:
                    self._pulses = "Microtome-Pulse" in response.headers
                    yield response
                    return
                with self._reaching():
                    refusal = _refusal(response.status, bytes(_unpacked(response, _body(response))))
            finally:
                self._release(channel, response)
            if response.status != http.HTTPStatus.TOO_MANY_REQUESTS or time.monotonic() > give_up_at:
                raise refusal
            time.sleep(1)
            if cancelled and cancelled():
                raise refusal

    def _release(self, channel: Channel, response: http.client.HTTPResponse) -> None:
        del channel.watch
        if response.length == 0 and not response.will_close:
            self._idle.append((channel, time.monotonic()))
        else:
            channel.close()

    def _kept_channel(self) -> Channel | None:
        with contextlib.suppress(IndexError):
            while True:
                channel, used_at = self._idle.pop()
                if time.monotonic() - used_at < _MOST_IDLE_S:
                    return channel
                channel.close()
        return None

    def _begin(
        self, request: Request, headers: dict[str, str], watch: _Watch
    ) -> tuple[Channel, http.client.HTTPResponse]:
        """A connection that was kept may have been closed meanwhile, so only a new one's failure counts."""
        while True:
            kept = self._kept_channel()
            channel = kept or Channel(self._route, watch)
            channel.watch = watch
            try:
                if not kept:
                    channel.connect()
                return channel, request.send(channel, self._route.base, headers)
            except BaseException as error:
                channel.close()
                if not kept or not isinstance(error, ConnectionError | ssl.SSLError):
                    raise
