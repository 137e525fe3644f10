"""An open scan: slices of it, and its voxels as an array."""

import contextlib
import itertools
import math
import os
import time
import warnings
from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from multiprocessing.reduction import ForkingPickler
from typing import Any, Unpack

import numpy as np
from numpy.typing import DTypeLike, NDArray

from microtome import _indexing
from microtome._connection import Address, Connection, restore
from microtome._files import MEDIA_TYPES, Draft, extension_of
from microtome._gateway import Gateway
from microtome._transport import Cut, Order, Version, Voxels
from microtome._types import (
    DTYPES,
    Plane,
    ScanInfo,
    Slice,
    channel_axis,
    display_window,
    path_bytes,
    plain_plane,
    refusing,
    whole,
)
from microtome._views import VIEW_FORMS, Rendering, View
from microtome.errors import DamagedError, DoubtWarning, InvalidError, UnavailableError

_EXTENT_STEP = 31  # Boxes that meet on this grid read no extent twice.
_MOST_HTTP_SLICES = 32  # Of one iterator at a time, since each has a connection and a thread.


class _Request:
    """One slice, in flight from the moment it is made."""

    def __init__(self, connection: Connection, order: Order) -> None:
        self._connection = connection
        self._order = order
        self._start()

    def _start(self) -> None:
        connection, name = self._connection, self._order.name
        self._transport, self._floor = connection.transport, connection.floor(name)
        start = self._transport.start_view if self._order.is_view else self._transport.start_slice
        self._pending = start(self._order, connection.newest(name).stamp, self._floor)
        self._pid = os.getpid()

    def result(self) -> tuple[Cut, Version]:
        """Starts again, with the time that is left, if the caller has since seen a newer version."""
        connection, name = self._connection, self._order.name
        if self._pid != os.getpid():
            self._order = replace(self._order, asked_at=time.monotonic())
            self._start()
        while True:
            cut = self._pending.wait()
            if cut.version > connection.newest(name).number:
                connection.saw(cut.described or self._transport.open(name, self._order.asked_at))
            elif (cut.version, cut.epoch) > connection.newest(name).stamp:
                with contextlib.suppress(UnavailableError):  # An open version needs no catalog to be sliced.
                    connection.saw(cut.described or self._transport.open(name, self._order.asked_at))
            version = connection.newest(name)
            if cut.version == version.number == connection.floor(name):
                return cut, version
            if not self._floor <= cut.version <= version.number:
                raise UnavailableError(f"the answer about {name} is older than what this client has seen")
            self._start()


def _save(path: str, cut: Cut) -> None:
    with contextlib.closing(Draft(path)) as draft:
        draft.write([cut.pixels])
        draft.publish()


@dataclass
class _Shared:
    """What a scan and its levels have in common."""

    opened: Version
    latest: Version  # The newest that any of them has returned pixels of.
    pinned: bool = False  # Slices do not follow a newer version.
    unpickled: bool = False


class Scan:
    """A scan, as `Client.open` returns it, or one of its levels. Thread-safe.

    Slices follow the scan to its newest version, and `info` follows the slices. Indexing, `version`,
    `shape` and `dtype` are fixed to the version that was opened, so that two reads never mix versions:
    once this client knows of a newer one, indexing raises ConflictError.
    """

    def __init__(
        self,
        connection: Connection,
        version: Version | _Shared,
        level: int = 0,
        *,
        pinned: bool = False,
        is_level: bool = False,
    ) -> None:
        self._connection = connection
        if isinstance(version, Version):
            version = _Shared(connection.saw(version), version, pinned)
        self._shared = version
        self._level = level
        self._is_level = is_level  # One of `levels`, which tells the first of them from the scan itself.
        self._opened = self._shared.opened.info(level)
        self.name = self._opened.name
        self.version = self._opened.version
        counts = {"time": self._opened.time_points, "channel": self._opened.channels}
        self._frames = {axis: count for axis, count in counts.items() if count > 1}
        self.axes = "".join(axis[0] for axis in self._frames) + "zyx"  # Colours come after these.
        self.shape = (*self._frames.values(), *reversed(self._opened.dims), *channel_axis(self._opened.type))
        self.dtype = DTYPES[self._opened.type]
        self.ndim = len(self.shape)
        self.size = math.prod(self.shape)
        self.nbytes = self.size * self.dtype.itemsize
        self.chunks = tuple(
            1 if axis < len(self._frames) else min(_EXTENT_STEP, length)
            for axis, length in enumerate(self.shape)
        )

    @property
    def info(self) -> ScanInfo:
        """Describes the newest slice that was returned, or before any the version that was opened."""
        latest = self._shared.latest
        return latest.info(self._level) if self._level < len(latest.levels) else self._opened

    def _verify(self) -> None:
        if self._shared.unpickled:
            self._connection.verify(self._shared.opened)

    def _request(self, plane: Plane, **how: Any) -> _Request:
        level = self._level
        default = {"level": level} if self._is_level else {}
        order = Order(self.name, level, default | plain_plane(plane), time.monotonic(), **how)
        if level > 0 and order.plane.get("level", level) != level:
            raise InvalidError(
                f"level {level} of a scan cuts only that level; slice the scan itself for others"
            )
        if level > 0 and "path" in order.plane:
            raise InvalidError(f"cut a reformat from the scan itself, with level={level}")
        self._verify()
        return _Request(self._connection, order)

    def _accept(self, request: _Request) -> tuple[Cut, Version]:
        cut, version = request.result()
        if self._shared.pinned:
            version.require(self.version)
        with self._connection.lock:
            if version.stamp >= self._shared.latest.stamp:
                self._shared.latest = version
        if cut.doubt:
            warnings.warn(f"{self.name}: {cut.doubt}", DoubtWarning, stacklevel=3)
        return cut, version

    def _finish(self, request: _Request) -> Slice:
        cut, version = self._accept(request)
        info = version.info(self._level)
        shape, dtype = (cut.height, cut.width, *channel_axis(info.type)), DTYPES[info.type]
        if len(cut.pixels) != math.prod(shape) * dtype.itemsize:
            raise DamagedError(f"{len(cut.pixels)} bytes came for a slice of {shape} {dtype}")
        image = Slice(shape, dtype, cut.pixels)
        vars(image).update(cut.facts, info=info, version=cut.version)
        return image

    def slice(self, **plane: Unpack[Plane]) -> Slice:
        """Cuts one plane, slab or curved reformat."""
        return self._finish(self._request(plane))

    def save_slice(
        self,
        file: str | os.PathLike[str],
        *,
        window: tuple[float, float] | None = None,
        **plane: Unpack[Plane],
    ) -> None:
        """Cuts one into a file: .nii, .nii.gz, .nrrd or .tif, which say where it lies, or .png, .npy or .raw.

        `window` is the centre and width of the real values that a PNG shows. A failure leaves no output.
        """
        path = os.fsdecode(path_bytes(file))
        extension = extension_of(path, MEDIA_TYPES, "a slice is written")
        if window is not None:
            if extension != ".png":
                raise InvalidError("only a .png takes a window")
            window = display_window(window)
        cut, _ = self._accept(self._request(plane, extension=extension, window=window))
        _save(path, cut)

    def _view_request(self, view: View, **how: Any) -> _Request:
        options = plain_plane(view, VIEW_FORMS)
        if self._is_level:
            raise InvalidError(f"render the scan itself, with level={self._level}")
        if "clip_start" in options and "clip_size" not in options:
            raise InvalidError("clip_start needs a clip_size")
        self._verify()
        return _Request(self._connection, Order(self.name, 0, options, time.monotonic(), is_view=True, **how))

    def render(self, **view: Unpack[View]) -> Rendering:
        """Makes a 3-D view."""
        cut, version = self._accept(self._view_request(view))
        if len(cut.pixels) != 4 * cut.width * cut.height:
            raise DamagedError(f"{len(cut.pixels)} bytes came for a view of {cut.width} x {cut.height}")
        image = Rendering((cut.height, cut.width, 4), np.uint8, cut.pixels)
        vars(image).update(cut.facts, info=version.info(0), version=cut.version)
        return image

    def save_rendering(self, file: str | os.PathLike[str], **view: Unpack[View]) -> None:
        """Makes one into a .png, against black."""
        path = os.fsdecode(path_bytes(file))
        extension = extension_of(path, [".png"], "a 3-D view is written")
        _save(path, self._accept(self._view_request(view, extension=extension))[0])

    def pick(self, column: float, row: float, **view: Unpack[View]) -> list[float] | None:
        """The voxel (x, y, z) that a pixel of that view shows, if any."""
        with refusing("a pixel is a column and a row"):
            pixel = float(column), float(row)
        point: list[float] | None = self._accept(self._view_request(view, pick=pixel))[0].facts["point"]
        return point

    def slices(self, planes: Iterable[Plane], ahead: int = 4) -> Iterator[Slice]:
        """Cuts many, in order, with up to `ahead` in flight. Dropping the iterator cancels them."""
        with refusing("planes must be iterable"):
            planes = iter(planes)
        with refusing("ahead must be a number"):
            most = float(ahead)
        if self._connection.address.url:
            most = min(_MOST_HTTP_SLICES, most)
        requests: deque[_Request] = deque()
        started = (self._request(plane, ahead=True) for plane in planes)
        while True:
            try:
                requests.append(next(started))
            except StopIteration:
                break
            except Exception:  # The caller's generator fails in its turn too.
                while requests:
                    yield self._finish(requests.popleft())
                raise
            if len(requests) >= most:
                yield self._finish(requests.popleft())
        while requests:
            yield self._finish(requests.popleft())

    @property
    def levels(self) -> list["Scan"]:
        """The resolution levels, full first, each with its own voxels and geometry: napari's multiscale image."""
        return [
            Scan(self._connection, self._shared, level, is_level=True) for level in range(self._opened.levels)
        ]

    def link(self, expires_s: int | None = None) -> str:
        """A URL that lets anyone read this version as OME-Zarr, by default for a day. It needs a gateway."""
        return str(self._link(expires_s)["url"])

    def neuroglancer_link(self, expires_s: int | None = None, *, site: str | None = None) -> str:
        """Such a link, opened in the Neuroglancer at `site` with the scan's place, scaling and kind of layer."""
        url = self._link(expires_s, neuroglancer=site)["neuroglancer_url"]
        if url is None:
            raise InvalidError("the gateway names no Neuroglancer; give one that it allows as site=URL")
        return str(url)

    def _link(self, expires_s: int | None, **params: Any) -> dict[str, Any]:
        connection, gateway = self._connection, self._connection.transport
        if not isinstance(gateway, Gateway):
            raise InvalidError("a link leads to a gateway, so connect to that gateway's URL")
        life_s = None if expires_s is None else whole(expires_s, "expires_s", least=1)
        self._verify()
        connection.require_newest(self._shared.opened)
        return gateway.link(self._shared.opened, expires_s=life_s, gateway=connection.address.url, **params)

    def _volume(self) -> dict[str, Any]:
        """All that is known of the voxels that indexing gives."""
        return self._shared.opened.fields(self._level)

    def __getitem__(self, key: object) -> Any:
        """Stored values, indexed [z, y, x] by integers, slices, ... and None.

        The time point and then the channel come first, each only if the scan has several.
        """
        return _indexing.index(key, self.shape, self.dtype, self._read, len(self.axes))

    def _read(self, ranges: list[range], out: NDArray[Any]) -> None:
        self._verify()
        axes = ranges[::-1][:3]
        steps = [axis.step if len(axis) > 1 else 1 for axis in axes]
        voxels = Voxels(self._level, [axis.start for axis in axes], list(map(len, axes)), steps)
        self._connection.require_newest(self._shared.opened)
        frames = list(itertools.product(*ranges[:-3]))
        for index, part in zip(frames, out.reshape(len(frames), -1), strict=True):
            frame = dict(zip(self._frames, index, strict=True))
            self._connection.transport.read(
                self._shared.opened, replace(voxels, frame=frame), part.data.cast("B")
            )
        self._connection.require_newest(self._shared.opened)

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        if copy is False:
            raise InvalidError("a scan's voxels cannot be had without a copy")
        with refusing("dtype is invalid"):
            wanted = None if dtype is None else np.dtype(dtype)
        return np.asarray(self[...], wanted)

    def __len__(self) -> int:
        return self.shape[0]

    def __repr__(self) -> str:
        return f"<Scan {self.name!r} version {self.version} level {self._level}: {self.shape} {self.dtype}>"

    def __dask_tokenize__(self) -> object:
        return self._opened

    def __reduce__(self) -> tuple[Any, ...]:
        """A pickle may be saved, so it holds neither the patient's attributes nor any token."""
        address = replace(self._connection.address, token="")
        return _load, (address, self._shared.opened.without_patient(), *self._state())

    def _state(self) -> tuple[int, int, bool, bool]:
        return self._connection.floor(self.name), self._level, self._shared.pinned, self._is_level

    def _reduce_for_worker(self) -> tuple[Any, ...]:
        """What multiprocessing pickles goes only to the caller's own processes, so it takes the token."""
        return _load, (self._connection.address, self._shared.opened, *self._state())

    def __copy__(self) -> "Scan":
        return _load(self._connection.address, self._shared.opened, *self._state())

    def __deepcopy__(self, _memo: object) -> "Scan":
        return self.__copy__()


ForkingPickler.register(Scan, Scan._reduce_for_worker)


def _load(
    address: Address, version: Version, floor: int, level: int, pinned: bool, is_level: bool = False
) -> Scan:
    """It asks nothing of the cluster, so a worker can load thousands of scans at once."""
    connection = restore(address)
    connection.raise_floor(version.name, floor)
    return Scan(
        connection,
        _Shared(connection.saw(version), version, pinned, unpickled=True),
        level,
        is_level=is_level,
    )


def _reopen(cluster: bytes, name: str, version: int, level: int) -> Scan:
    """Loads a pickle that release 0.4 saved."""
    connection = Connection(Address(cluster))
    opened = connection.open(name)
    opened.require(version)
    return Scan(connection, opened, level)
