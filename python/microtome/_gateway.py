"""The transport that talks to a gateway. It needs only Python's own library."""

import contextlib
import itertools
import json
import math
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace
from email.message import Message
from functools import partial
from typing import Any
from urllib.parse import quote

import numpy as np

from microtome._files import MEDIA_TYPES, Draft, extension_of, gzipped
from microtome._http import Http, Repeated, Request, not_a_gateway
from microtome._lookout import Lookout
from microtome._threads import Cancelled, Task, in_order
from microtome._transport import Cut, Fields, Order, Part, Progress, Transfer, Version, Voxels
from microtome.errors import DamagedError, Error, InvalidError, NotFoundError

_EXTENT_STEP = 31
_MOST_PIECE_BYTES = 16 << 20
_MOST_PIECE_EXTENTS = 4096
_PIECES_IN_FLIGHT = 4
_MOST_CHANGES = 256
_MOST_CHANGE_BYTES = 64 << 10
_ROW_BYTES = 6 * 8  # Of a reformat's row: its origin and u.
_VIEW_PARAMS = {"eye": "from", "size": "viewport", "clip_start": "start", "clip_size": "size"}
_EXPORTS = {".nii": "nii", ".nii.gz": "nii", ".nrrd": "nrrd", ".raw": "raw"}


def scan_path(name: str) -> str:
    if name in ("", ".", "..") or "/" in name:  # A reverse proxy would make another path of these.
        raise InvalidError("a scan's name cannot be empty, '.' or '..', or hold a slash")
    return f"/v1/scans/{quote(name, safe='')}"


def _numbers(headers: Message, name: str, width: int) -> list[list[float]]:
    numbers = [float(text) for text in headers[name].split(",")]
    return [numbers[at : at + width] for at in range(0, len(numbers), width)]


def _cut(headers: Message, body: memoryview, with_rows: bool) -> Cut:
    if "Microtome-Size" not in headers:
        raise not_a_gateway()
    width, height = map(int, headers["Microtome-Size"].split(","))
    facts: dict[str, Any] = {
        "level": int(headers["Microtome-Level"]),
        "affine": _numbers(headers, "Microtome-Affine", 4) if "Microtome-Affine" in headers else None,
        "grid": _numbers(headers, "Microtome-Grid", 4) if "Microtome-Grid" in headers else None,
        "coordinates": headers["Microtome-Coordinates"],
        "coarse": headers["Microtome-Coarse"] == "true",
    }
    if "Microtome-Plane" in headers:  # A curved reformat has none.
        facts |= dict(zip(("origin", "u", "v"), _numbers(headers, "Microtome-Plane", 3), strict=True))
    if with_rows:
        body, rows = body[: -height * _ROW_BYTES], body[-height * _ROW_BYTES :]
        facts["rows"] = np.frombuffer(bytearray(rows), "<f8").reshape(-1, 2, 3)
    return Cut(
        body,
        width,
        height,
        int(headers["Microtome-Version"]),
        facts,
        doubt=headers["Microtome-Doubt"],
        epoch=int(headers.get("Microtome-Layout-Epoch", 0)),
    )


def _view(headers: Message, body: memoryview) -> Cut:
    if "Microtome-Ray" not in headers:
        raise not_a_gateway()
    width, height = map(int, headers["Microtome-Size"].split(","))
    facts = {
        "level": int(headers["Microtome-Level"]),
        "coarse": headers["Microtome-Coarse"] == "true",
        "pixel": float(headers["Microtome-Pixel"]),
        "ray": _numbers(headers, "Microtome-Ray", 3)[0],
        **dict(zip(("origin", "u", "v"), _numbers(headers, "Microtome-Plane", 3), strict=True)),
    }
    version, epoch = int(headers["Microtome-Version"]), int(headers["Microtome-Layout-Epoch"])
    return Cut(body, width, height, version, facts, epoch=epoch)


def _pieces(voxels: Voxels, voxel_bytes: int) -> Iterator[tuple[slice, ...]]:
    """Parts of a box, in its own x, y and z, that each suit one request. They meet at the extents' edges."""
    axes = list(zip(voxels.start, voxels.size, voxels.step, strict=True))
    cells = [
        (start + (size - 1) * step) // _EXTENT_STEP - start // _EXTENT_STEP + 1 for start, size, step in axes
    ]

    def too_large() -> bool:
        counts = [
            min(size, math.ceil(side * _EXTENT_STEP / step))
            for side, (_, size, step) in zip(cells, axes, strict=True)
        ]
        extents = math.prod(map(min, cells, counts))
        return math.prod(counts) * voxel_bytes > _MOST_PIECE_BYTES or extents > _MOST_PIECE_EXTENTS

    while too_large():
        longest = cells.index(max(cells))
        cells[longest] = math.ceil(cells[longest] / 2)

    def runs(side: int, start: int, size: int, step: int) -> list[slice]:
        edges = range(start - start % _EXTENT_STEP, start + size * step, side * _EXTENT_STEP)
        firsts = sorted({min(size, max(0, math.ceil((edge - start) / step))) for edge in edges} | {size})
        return list(itertools.starmap(slice, itertools.pairwise(firsts)))

    return itertools.product(*(runs(side, *axis) for side, axis in zip(cells, axes, strict=True)))


def _batches(changes: list[str]) -> Iterator[list[str]]:
    """Runs of changes to marks that each fit one request, even if every byte is escaped."""
    batch: list[str] = []
    size = 0
    for change in changes:
        if batch and (len(batch) == _MOST_CHANGES or size + len(change.encode()) > _MOST_CHANGE_BYTES):
            yield batch
            batch, size = [], 0
        batch.append(change)
        size += len(change.encode())
    if batch:
        yield batch


def _waited_ms(asked_at: float) -> int:
    return min(int(1000 * (time.monotonic() - asked_at)), 60_000)


def _reporting(blocks: Iterator[tuple[memoryview, int]], progress: Progress | None) -> Iterator[memoryview]:
    done = 0
    for block, total in blocks:
        yield block
        done += len(block)
        if progress:
            progress(done, total)


class _PendingSlice(Task[Cut]):
    def wait(self) -> Cut:
        try:
            return self.result()
        except InvalidError as error:
            error.args = (str(error).replace(" viewport", " size"),)  # Python's keyword for it.
            raise

    def ended_s(self) -> float:
        return self.outcome.ended_at


class Gateway:
    def __init__(self, http: Http, token: str) -> None:
        self._http = http
        self._request = partial(Request.of, token)

    def _json(self, path: str, needed_key: str, lengthy: bool = False, /, **params: Any) -> Fields:
        _, body = self._http.get(replace(self._request(path, params), lengthy=lengthy))
        with contextlib.suppress(ValueError):
            if isinstance(answer := json.loads(bytes(body)), dict) and needed_key in answer:
                return answer
        raise not_a_gateway()

    def check(self) -> None:
        try:
            self._json("/v1/token", "ok")
        except NotFoundError:
            raise InvalidError(
                "give the gateway's own URL, with no /v1; it must be of release 0.7.2 or later"
            ) from None

    def open(self, name: str, asked_at: float) -> Version:
        levels = self._json(f"{scan_path(name)}/levels", "levels", waited_ms=_waited_ms(asked_at))["levels"]
        return Version(
            name, levels[0]["version"], list(map(json.dumps, levels)), levels[0].get("layout_epoch", 0)
        )

    def link(self, version: Version, **params: Any) -> Fields:
        return self._json(f"{scan_path(version.name)}/link", "token", version=version.number, **params)

    def page(self, query: Mapping[str, Any], where: list[str]) -> tuple[list[Fields], bool]:
        """The later pages come with it if the gateway reports renames, since those can revise earlier ones."""
        ask = partial(self._json, "/v1/scans", "scans", **query, where=Repeated(where))
        answer = ask()
        rows = answer["scans"]
        while answer["more"] and "since" in answer:
            after = answer["scans"][-1]["name"]
            answer = ask(after=after, since=answer["since"])
            revised = answer.get("revised", {})
            kept = [row for row in rows if row["name"] not in revised]
            rows = [*kept, *itertools.chain(*revised.values()), *answer["scans"]]
        rows = [row for row in rows if row["name"] > query.get("after", "")]
        return sorted(rows, key=lambda row: row["name"]), answer["more"]

    def start_slice(self, order: Order, _known: tuple[int, int], floor: int, /) -> _PendingSlice:
        params = {"viewport" if key == "size" else key: value for key, value in order.plane.items()}
        params.pop("background", None)  # A gateway decides that itself.
        params |= {"min_version": floor, "in_level": order.level, "waited_ms": _waited_ms(order.asked_at)}
        params |= {"accept": order.extension and MEDIA_TYPES[order.extension], "window": order.window}
        with_rows = "path" in order.plane and not order.extension
        request = self._request(f"{scan_path(order.name)}/slice", params | {"rows": with_rows or None})
        return _PendingSlice(
            lambda cancelled: _cut(*self._http.get(request, cancelled), with_rows), background=order.ahead
        )

    def start_view(self, order: Order, _known: tuple[int, int], floor: int, /) -> _PendingSlice:
        path = f"{scan_path(order.name)}/render"
        params = {_VIEW_PARAMS.get(key, key): value for key, value in order.plane.items()}
        params |= {"min_version": floor, "waited_ms": _waited_ms(order.asked_at)}
        accept = order.extension and MEDIA_TYPES[order.extension]
        request = replace(self._request(path, params | {"accept": accept}), lengthy=True)

        def ask(cancelled: Cancelled) -> Cut:
            if not order.pick:
                return _view(*self._http.get(request, cancelled))
            answer = self._json(path, "point", **params, pick=order.pick)
            return Cut(memoryview(b""), 0, 0, answer["version"], {"point": answer["point"]})

        return _PendingSlice(ask, background=False)

    def export(
        self, part: Part, path: str, transfer: Transfer, confirm: Callable[[Version], None], /
    ) -> Version:
        extension = extension_of(path, _EXPORTS, "through a gateway, a scan is exported")
        asked_at = time.monotonic()
        version = self.open(part.name, asked_at)
        version.require(part.version or None)
        params = {
            "level": part.level,
            "start": part.start,
            "size": part.size,
            "version": version.number,
            **part.frames,
            "format": _EXPORTS[extension],
            "waited_ms": _waited_ms(asked_at),
        }
        request = self._request(f"{scan_path(part.name)}/export", params)
        with (
            contextlib.closing(Draft(path)) as draft,
            contextlib.closing(self._http.download(request)) as arriving,
        ):
            blocks = _reporting(arriving, transfer[1])
            draft.write(gzipped(blocks) if extension.endswith(".gz") else blocks)
            confirm(version)
            draft.publish()
        return version

    def read(self, version: Version, voxels: Voxels, out: memoryview) -> None:
        box = np.frombuffer(out, np.uint8).reshape(*voxels.size[::-1], -1)
        pieces = list(_pieces(voxels, box.shape[3]))

        def fetch(piece: tuple[slice, ...], cancelled: Cancelled | None = None) -> None:
            starts = [
                at + run.start * step for at, run, step in zip(voxels.start, piece, voxels.step, strict=True)
            ]
            part = box[piece[::-1]]
            params = {"version": version.number, "level": voxels.level, "start": starts, "step": voxels.step}
            params |= {"size": part.shape[2::-1], "bulk": len(pieces) > 1, **voxels.frame}
            room = part.data.cast("B") if part.flags.c_contiguous else None
            _, body = self._http.get(
                self._request(f"{scan_path(version.name)}/voxels", params), cancelled, room
            )
            if len(body) != part.size:
                raise DamagedError(f"the gateway sent {len(body)} bytes for a box of {part.size}")
            if body is not room:
                part[...] = np.frombuffer(body, np.uint8).reshape(part.shape)

        if len(pieces) == 1:
            fetch(pieces[0])
            return
        # A longer step passes extents over, and their loss must not fail the read.
        dense = max(voxels.step) <= _EXTENT_STEP
        with Lookout(partial(self._watch, version, voxels, time.monotonic()) if dense else None) as lookout:
            list(
                in_order(
                    lambda piece, cancelled: fetch(piece, lookout.guard(cancelled)), pieces, _PIECES_IN_FLIGHT
                )
            )

    def _watch(self, version: Version, voxels: Voxels, asked_at: float, cancelled: Cancelled) -> None:
        size = [(count - 1) * step + 1 for count, step in zip(voxels.size, voxels.step, strict=True)]
        params = {"version": version.number, "level": voxels.level, "start": voxels.start, "size": size}
        params |= voxels.frame
        request = self._request(
            f"{scan_path(version.name)}/watch", params | {"waited_ms": _waited_ms(asked_at)}
        )
        self._http.get(replace(request, lengthy=True), cancelled)

    def stats(self, part: Part, options: Mapping[str, Any], _transfer: Transfer, /) -> Fields:
        where = {"level": part.level, "start": part.start, "size": part.size, "version": part.version or None}
        return self._json(f"{scan_path(part.name)}/stats", "voxels", True, **where, **part.frames, **options)

    def marks(self, name: str, version: int, *, removed: bool, csv: bool) -> str:
        params = {"version": version or None, "removed": removed, "format": "csv" if csv else "json"}
        headers, body = self._http.get(
            replace(self._request(f"{scan_path(name)}/marks", params), lengthy=True)
        )
        if "Microtome-Version" not in headers:
            raise not_a_gateway()
        return str(body, "utf-8")

    def change_marks(self, name: str, version: int, changes: list[str]) -> list[Fields]:
        made: list[Fields] = []
        for batch in _batches(changes):
            params = {"version": version or None, "changes": f"[{','.join(batch)}]"}
            try:
                made += self._json(f"{scan_path(name)}/marks/change", "marks", True, **params)["marks"]
            except Error as error:
                if not made:
                    raise
                raise type(error)(f"the first {len(made)} changes were made, and then: {error}") from None
        return made
