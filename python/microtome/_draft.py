"""The next version of a scan, written box by box."""

import contextlib
import os
import threading
from typing import TYPE_CHECKING, Any, Self

import numpy as np
from numpy.typing import ArrayLike

from microtome import _indexing
from microtome._connection import Address, Connection, restore
from microtome._transport import Boxes, Fields, Progress
from microtome._types import DTYPES, channel_axis, exactly, refusing
from microtome.errors import Error, InvalidError

if TYPE_CHECKING:
    from microtome._scan import Scan

_MEMORY_BYTES = 10**9


class Draft:
    """Takes assignments as an array does, and `commit` makes one new version of them all. Thread-safe.

    A `with` block commits at its end, or discards after an exception. Other processes join by a pickle of the
    draft, or by `Client.draft` with its `id`. Each of their assignments is saved before it returns.
    """

    def __init__(self, connection: Connection, name: str, boxes: Boxes | Fields, joined_id: str = "") -> None:
        """Given only the volume, it joins at its first use, since a pool hangs if unpickling fails."""
        self._connection = connection
        self._boxes = None if isinstance(boxes, dict) else boxes
        self._pid = os.getpid()
        self._lock = threading.Lock()
        self._id = joined_id
        self._joined = bool(joined_id)
        self._ended = False
        volume = self._volume = boxes if isinstance(boxes, dict) else boxes.volume()
        self.name = name
        self.shape = (*reversed(volume["dims"]), *channel_axis(volume["type"]))  # z, y, x
        self.dtype = DTYPES[volume["type"]]
        self.ndim = len(self.shape)
        self.scan: Scan | None = None  # The new version, once it is committed.

    def _own_boxes(self) -> Boxes:
        """A forked child must not use its parent's connections, and what it kept to itself would be lost."""
        if self._boxes is None or self._pid != os.getpid():
            if not self._id:
                raise InvalidError("read a draft's id before forking, so that the children can join it")
            self._boxes = self._connection.transport.join_draft(self.name, self._id)
            self._pid, self._joined = os.getpid(), True
        return self._boxes

    @property
    def id(self) -> str:
        """Saves what has been assigned so far, so that other processes can add to it or commit it."""
        with self._lock:
            self._id = self._own_boxes().save()
        return self._id

    def __setitem__(self, key: object, value: ArrayLike) -> None:
        """Sets the stored values of a box, indexed [z, y, x] by integers, slices with no step and ..."""
        ranges, shape = _indexing.box(key, self.shape)
        with refusing("the values do not fit the box"):
            given = np.asanyarray(value)
            if np.ma.is_masked(given):
                raise InvalidError("a mask cannot be stored; choose the masked voxels' value with filled()")
            rounded = np.asarray(given, self.dtype if self.dtype.kind == given.dtype.kind == "f" else None)
            values = exactly(np.atleast_1d(rounded), self.dtype, rounded.dtype).reshape(given.shape)
            voxels = np.ascontiguousarray(np.broadcast_to(values, shape))
        if not voxels.size:
            return
        with self._lock:
            boxes, axes = self._own_boxes(), ranges[::-1]
            boxes.write([axis.start for axis in axes], list(map(len, axes)), voxels.data.cast("B"))
            if self._id:  # Another process may commit.
                boxes.save()

    def commit(self, *, progress: Progress | None = None) -> "Scan":
        """Call it once every worker has ended. Raises ConflictError if the scan has changed meanwhile."""
        from microtome._scan import Scan  # noqa: PLC0415 (a scan makes drafts, and a draft makes a scan)

        with self._lock:
            version, _held = self._own_boxes().commit({}, (_MEMORY_BYTES, progress))
            self._ended, self.scan = True, Scan(self._connection, version)
        return self.scan

    def discard(self) -> None:
        """Drops what any process has assigned."""
        with self._lock:
            self._ended = True
            self._own_boxes().discard()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if self._joined or self._ended or self._pid != os.getpid():
            return
        if kind is None:
            self.commit()
            return
        with contextlib.suppress(Error):  # Then it expires.
            self.discard()

    def __repr__(self) -> str:
        return f"<Draft of {self.name!r}: {self.shape} {self.dtype}>"

    def __dask_tokenize__(self) -> object:
        return self.name, self._id or id(self)

    def __reduce__(self) -> tuple[Any, ...]:
        """For a gateway, the pickle holds the caller's token."""
        return _load, (self._connection.address, self.name, self._volume, self._id or self.id)


def join(connection: Connection, name: str, draft_id: str) -> Draft:
    return Draft(connection, name, connection.transport.join_draft(name, draft_id), joined_id=draft_id)


def _load(address: Address, name: str, volume: Fields, draft_id: str) -> Draft:
    return Draft(restore(address), name, volume, draft_id)
