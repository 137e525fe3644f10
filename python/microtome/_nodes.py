"""The transport that talks to the nodes, through the native client."""

import json
import os
import time
from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import Any

import numpy as np

from microtome import _native
from microtome._transport import Cut, Fields, Order, Part, Transfer, Version, Voxels
from microtome._types import filled

_AUTO_LEVEL = -1


def _native_of(version: Version) -> _native.ScanInfo:
    native: _native.ScanInfo = version.native or _native.ScanInfo(version.levels[0])
    version.native = native
    return native


class _PendingSlice:
    def __init__(
        self,
        pending: _native.PendingSlice,
        order: Order,
        known: tuple[int, int],
        like: _native.ScanInfo | None,
    ) -> None:
        self._pending = pending
        self._order = order
        self._known = known
        self._like = like

    def wait(self) -> Cut:
        image, order = self._pending.wait(), self._order
        facts = {key: getattr(image, key) for key in ("level", "affine", "grid", "coordinates", "coarse")}
        if image.curved:
            facts["rows"] = np.frombuffer(bytearray(image.rows())).reshape(-1, 2, 3)
        else:
            facts["origin"], facts["u"], facts["v"] = image.vectors(order.level)
        content = memoryview(image)
        if order.extension:
            content = memoryview(image.encode(order.extension, order.window, "fill" not in order.plane))
        described = None if (image.version, image.epoch) == self._known else Nodes.describe(image.scan())
        doubt = image.doubt(self._like) if self._like else None
        return Cut(content, image.width, image.height, image.version, facts, described, doubt, image.epoch)

    def ended_s(self) -> float:
        return self._pending.ended_s()


class _PendingView:
    """Its caller's thread folds the view, so it begins only when that waits."""

    def __init__(self, client: _native.Client, order: Order, known: tuple[int, int], floor: int) -> None:
        self._client, self._order, self._known = client, order, known
        options = dict(order.plane)
        if "clip_size" in options:
            options["clip"] = options.pop("clip_start", (0, 0, 0)), options.pop("clip_size")
        self._options = filled(_native.RenderOptions(floor, order.asked_at), options)

    def wait(self) -> Cut:
        order = self._order
        if order.pick:
            scan, point = _native.pick(self._client, order.name, self._options, *order.pick)
            cut = Cut(memoryview(b""), 0, 0, scan.version, {"point": point})
        else:
            image = _native.Rendering(self._client, order.name, self._options)
            scan, facts = image.scan(), {"level": image.level, "coarse": image.coarse}
            sight = dict(zip(("origin", "u", "v", "ray", "pixel"), image.sight(), strict=True))
            content = memoryview(image.png() if order.extension else image)
            cut = Cut(content, image.width, image.height, scan.version, facts | sight)
        described = None if (scan.version, scan.epoch) == self._known else Nodes.describe(scan)
        return replace(cut, described=described, epoch=scan.epoch)

    def ended_s(self) -> float:
        return time.monotonic()


class Nodes:
    def __init__(self, cluster: bytes) -> None:
        self.client = _native.Client(cluster)

    @staticmethod
    def describe(native: _native.ScanInfo) -> Version:
        return Version(native.name, native.version, native.levels(), native.epoch, native)

    @staticmethod
    def open_options(options: Mapping[str, Any]) -> _native.OpenOptions:
        return filled(_native.OpenOptions(), options)

    @staticmethod
    def ingest_options(options: Mapping[str, Any]) -> _native.IngestOptions:
        return filled(_native.IngestOptions(), options)

    def check(self) -> None:
        """The native client did so when it connected."""

    def open(self, name: str, asked_at: float) -> Version:
        return self.describe(self.client.open(name, asked_at))

    def page(self, query: Mapping[str, Any], where: list[str]) -> tuple[list[Fields], bool]:
        scans, more = self.client.list(filled(_native.ListOptions(), {**query, "where": where}))
        return json.loads(scans), more

    def start_slice(self, order: Order, known: tuple[int, int], floor: int) -> _PendingSlice:
        options: dict[str, Any] = {
            **order.plane,
            "in_level": order.level,
            "for_display": order.extension == ".png",
        }
        if options.get("level") == "auto":
            options["level"] = _AUTO_LEVEL
        like = self.client.open(options.pop("like"), order.asked_at) if "like" in options else None
        background = bool(options.pop("background", False))
        spec = filled(_native.PlaneSpec(), options)
        pending = _native.PendingSlice(self.client, order.name, floor, spec, like, order.asked_at, background)
        return _PendingSlice(pending, order, known, like)

    def start_view(self, order: Order, known: tuple[int, int], floor: int, /) -> _PendingView:
        return _PendingView(self.client, order, known, floor)

    def export(
        self, part: Part, path: str, transfer: Transfer, _confirm: Callable[[Version], None], /
    ) -> Version:
        """The native client has seen whatever its caller has, so it confirms the version itself."""
        box = None if part.size is None else (part.start or (0, 0, 0), part.size)
        frames = part.frames.get("time"), part.frames.get("channel")
        return self.describe(
            self.client.export(
                part.name, os.fsencode(path), part.level, box, part.version, *frames, *transfer
            )
        )

    def read(self, version: Version, voxels: Voxels, out: memoryview) -> None:
        frame = voxels.frame.get("time", 0), voxels.frame.get("channel", 0)
        self.client.read_box(
            _native_of(version), voxels.level, voxels.start, voxels.size, voxels.step, *frame, out
        )

    def stats(self, part: Part, options: Mapping[str, Any], transfer: Transfer, /) -> Fields:
        fields = {**options, **part.frames, "level": part.level, "version": part.version}
        if part.size is not None:
            fields["box"] = part.start or (0, 0, 0), part.size
        how = filled(_native.StatisticsOptions(), fields)
        return dict(json.loads(self.client.stats(part.name, how, *transfer)))

    def marks(self, name: str, version: int, *, removed: bool, csv: bool) -> str:
        return self.client.marks(name, version, removed, csv)

    def change_marks(self, name: str, version: int, changes: list[str]) -> list[Fields]:
        return list(json.loads(self.client.change_marks(name, version, f"[{','.join(changes)}]"))["marks"])
