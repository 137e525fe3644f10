"""Writing through a gateway: a draft's boxes, and an ingest that is made of them."""

import itertools
import json
import math
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from typing import Any, TypeAlias

import numpy as np

from microtome._http import Repeated
from microtome._threads import in_order
from microtome._transport import Fields, Progress, Transfer, Version
from microtome._types import DTYPES, channel_axis
from microtome.errors import InvalidError, UnavailableError

_EXTENT_STEP = 31
_USUAL_BOX_BYTES = 16 << 20
_MOST_BOX_BYTES = 64 << 20
_MOST_BOXES = 4000  # A draft takes 4,096, and some may be sent twice.
_BOXES_IN_FLIGHT = 3
_PATIENCE_S = 40  # For a link or a cluster that fails during an ingest.

Box: TypeAlias = tuple[tuple[int, ...], tuple[int, ...]]  # Its start and size, as x, y, z.
# Takes the path after /drafts, the parameters and a body of voxels.
Post: TypeAlias = Callable[[str, Mapping[str, Any], memoryview | None], Fields]


def _cut(box: Box, most_voxels: int) -> Iterator[Box]:
    """Layers as deep as an extent, in parts that are as wide and then as high as they can be."""
    start, size = box
    depth = min(size[2], _EXTENT_STEP)
    width = min(size[0], most_voxels // (depth * _EXTENT_STEP))
    height = min(size[1], most_voxels // (depth * width))
    sides = width, height, most_voxels // (width * height * depth) * depth
    runs = [
        [(at, min(side, first + count - at)) for at in range(first, first + count, side)]
        for first, count, side in zip(start, size, sides, strict=True)
    ]
    for z, y, x in itertools.product(*runs[::-1]):
        yield (x[0], y[0], z[0]), (x[1], y[1], z[1])


class UploadedBoxes:
    """Each box is saved as it is written, so the gateway keeps nothing between requests."""

    def __init__(self, post: Post, name: str, described: Fields) -> None:
        self._post = post
        self._name = name
        self._described = described
        self._id = str(described["id"])
        kind = described["volume"]["type"]
        self._voxel_bytes = DTYPES[kind].itemsize * math.prod(channel_axis(kind))

    def volume(self) -> Fields:
        return dict(self._described["volume"])

    def _send(self, box: Box, voxels: memoryview) -> None:
        self._post(f"/{self._id}/voxels", {"start": box[0], "size": box[1]}, voxels)

    def write(self, start: list[int], size: list[int], voxels: memoryview, /) -> None:
        whole = np.frombuffer(voxels, np.uint8).reshape(*size[::-1], -1)
        for box in _cut((tuple(start), tuple(size)), _USUAL_BOX_BYTES // self._voxel_bytes):
            within = [
                slice(at - first, at - first + count) for first, at, count in zip(start, *box, strict=True)
            ]
            self._send(box, np.ascontiguousarray(whole[tuple(within[::-1])]).data.cast("B"))

    def save(self) -> str:
        return self._id

    def commit(self, options: Mapping[str, Any], _transfer: Transfer, /) -> tuple[Version, object]:
        params = {
            "tag": Repeated(f"{key}={value}" for key, value in options.get("tags", {}).items()),
            "metadata": options.get("metadata"),
            "stated": Repeated(
                itertools.compress(("slope", "intercept", "labels"), options.get("stated", ()))
            ),
        }
        try:
            levels = self._post(f"/{self._id}/commit", params, None)["levels"]
        except UnavailableError as error:
            raise UnavailableError(f"cannot tell whether {self._name} was committed: {error}") from None
        return Version(self._name, levels[0]["version"], list(map(json.dumps, levels))), None

    def discard(self) -> None:
        self._post(f"/{self._id}/discard", {}, None)

    def _plan(self) -> list[Box]:
        whole, each = ((0, 0, 0), tuple(self.volume()["dims"])), _USUAL_BOX_BYTES
        while each <= _MOST_BOX_BYTES:
            boxes = list(itertools.islice(_cut(whole, each // self._voxel_bytes), _MOST_BOXES + 1))
            if len(boxes) <= _MOST_BOXES:
                return boxes
            each *= 2
        raise InvalidError("the scan is too large for a gateway; connect with a client file")

    def fill(self, read: Callable[[list[int], list[int]], memoryview], progress: Progress | None) -> None:
        """Sends the whole volume, but for the boxes that an earlier attempt has saved."""
        saved = {(tuple(box["start"]), tuple(box["size"])) for box in self._described["boxes"]}
        wanted = [box for box in self._plan() if box not in saved]
        reading = threading.Lock()  # The array may not be thread-safe.

        def send(box: Box, cancelled: threading.Event) -> int:
            with reading:
                voxels = read(list(box[0]), list(box[1]))
            give_up_at = math.inf
            while True:
                try:
                    self._send(box, voxels)
                except UnavailableError:
                    give_up_at = min(give_up_at, time.monotonic() + _PATIENCE_S)
                    if time.monotonic() > give_up_at or cancelled.wait(1):
                        raise
                else:
                    return len(voxels)

        total = math.prod(self.volume()["dims"]) * self._voxel_bytes
        done = total - sum(math.prod(size) for _, size in wanted) * self._voxel_bytes
        for sent in in_order(send, wanted, _BOXES_IN_FLIGHT):
            done += sent
            if progress:
                progress(done, total)
