"""Reads a chunked array by its own chunks, where the ingest asks for a few whole planes at a time."""

import bisect
import itertools
import math
import os
import tempfile
from collections.abc import Callable
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

Span = tuple[int, int]  # A start and a size.
Frame = tuple[int, int]  # A time point and a channel.
ReadBox = Callable[[Frame, Span, Span, Span], NDArray[Any]]  # Takes z, y and x, and gives them in that order.

_BATCH_BYTES = 32 * 2**20  # The array's library fetches the chunks of one batch side by side.


def chunk_edges(array: Any, shape: tuple[int, ...]) -> list[list[int]] | None:
    """Where chunks meet along each axis, with both ends, as Zarr, h5py, Dask, xarray or TensorStore state it."""
    shifts = [0] * len(shape)
    if (layout := getattr(array, "chunk_layout", None)) is not None:
        chunks = layout.read_chunk.shape
        origin = layout.grid_origin or shifts
        shifts = [first - (at or 0) for first, at in zip(array.domain.inclusive_min, origin, strict=True)]
    else:
        chunks = getattr(array, "chunks", None)
        if chunks is None and isinstance(encoding := getattr(array, "encoding", None), dict):
            chunks = encoding.get("chunks")
    if not isinstance(chunks, tuple | list) or len(chunks) != len(shape) or not all(chunks):
        return None
    edges = []
    for chunk, shift, side in zip(chunks, shifts, shape, strict=True):
        inner = (
            itertools.accumulate(chunk) if isinstance(chunk, tuple) else range(-shift % chunk, side, chunk)
        )
        edges.append(sorted({0, side, *(at for at in inner if at < side)}))
    return edges


def _longest(edges: list[int]) -> int:
    return max((end - start for start, end in itertools.pairwise(edges)), default=0)


def _runs(edges: list[int], most: int) -> list[Span]:
    """Joins neighbouring chunks while they are no longer than `most`."""
    step = max(most // _longest(edges), 1)
    return [(start, end - start) for start, end in itertools.pairwise([*edges[:-1:step], edges[-1]])]


class Layers:
    """Holds one layer of chunks, in a temporary file if it does not fit in `memory_bytes`.

    It gives each plane once. A second read goes to the array again, since its purpose is to see a change.
    """

    def __init__(
        self, read: ReadBox, edges: list[list[int]], voxel: np.dtype[Any], memory_bytes: int
    ) -> None:
        self._read, self._edges, self._voxel, self._memory_bytes = read, edges, voxel, memory_bytes
        self._plane = (edges[1][-1], edges[2][-1])
        self._held: NDArray[Any] | IO[bytes] | None = None
        self._frame, self._first, self._end, self._unread = (0, 0), 0, 0, 0

    @staticmethod
    def help_with(edges: list[list[int]], voxel: np.dtype[Any], memory_bytes: int) -> bool:
        return _longest(edges[0]) > 1 and 0 < math.prod(map(_longest, edges)) * voxel.itemsize <= memory_bytes

    def planes(self, frame: Frame, z: int, count: int, again: bool) -> NDArray[Any]:
        """With `again`, planes that were given already may come from the held layer too."""
        out = np.empty((count, *self._plane), self._voxel)
        at = z
        while at < z + count:
            if frame != self._frame or not (self._first if again else self._unread) <= at < self._end:
                self._load(frame, at)
            end = min(z + count, self._end)
            out[at - z : end - z] = self._layer()[at - self._first : end - self._first]
            at = self._unread = end
        return out

    def _layer(self) -> NDArray[Any]:
        """A file is mapped anew for each use, so that its pages do not stay in this process."""
        if isinstance(self._held, np.ndarray):
            return self._held
        assert self._held is not None
        return np.memmap(self._held, self._voxel, "r+", shape=(self._end - self._first, *self._plane))

    def _load(self, frame: Frame, z: int) -> None:
        along_z, along_y, along_x = self._edges
        end = along_z[bisect.bisect_right(along_z, z)]
        self._end, self._held = 0, None
        column_bytes = (end - z) * self._voxel.itemsize
        if (size := column_bytes * math.prod(self._plane)) <= self._memory_bytes:
            self._held = np.empty((end - z, *self._plane), self._voxel)
        else:
            self._held = tempfile.TemporaryFile(dir=os.environ.get("TMPDIR", "/var/tmp"))  # noqa: SIM115
            os.posix_fallocate(self._held.fileno(), 0, size)  # A full disk would kill a writer to the map.
        self._frame, self._first, self._end, self._unread = frame, z, end, end
        area = min(_BATCH_BYTES, self._memory_bytes) // column_bytes
        for y, rows in _runs(along_y, area // self._plane[1]):
            for x, columns in _runs(along_x, area // rows):
                box = self._read(frame, (z, end - z), (y, rows), (x, columns))
                self._layer()[:, y : y + rows, x : x + columns] = box.reshape(
                    -1, rows, columns, *self._voxel.shape
                )
