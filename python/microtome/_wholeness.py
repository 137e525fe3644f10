"""Finds the parts that an array lacks. Its library would give them as blank, and so would any wrapper."""

import gc
import itertools
import sys
from collections.abc import Iterator
from types import FrameType, FunctionType, ModuleType, TracebackType
from typing import Any

import numpy as np
from numpy.typing import NDArray

from microtome._hdf5 import missing_source
from microtome.errors import InvalidError

ABSENT_CHUNKS = "the array has no fill value, and its absent chunks were read as 0"


def defined_piece(array: Any, box: tuple[slice, ...], absent_is_blank: bool = False) -> Any:
    """With no fill value, zarr-python 2 gives uninitialised memory for an absent chunk.

    Two fill values show one. Its count of chunks would not: that fails or is wrong for some stores.
    """
    if getattr(array, "fill_value", 0) is not None or not hasattr(array, "view"):
        return array[box]
    piece = array.view(fill_value=0)[box]
    if not absent_is_blank and not piece.all() and array.view(fill_value=1)[box][piece == 0].any():
        raise InvalidError(
            "some of the array's chunks are absent, and it has no fill value: the copy may be incomplete. "
            "Copy the rest, or if they are blank, use array.view(fill_value=0)"
        )
    return piece


def lacks_chunks(array: Any, box: tuple[slice, ...], voxels: NDArray[Any]) -> bool:
    """With no fill value, zarr-python 3 gives zeros for an absent chunk. It writes no chunk of zeros either."""
    if not hasattr(type(array), "store_path") or array.fill_value is not None or voxels.all():
        return False
    filled = array.from_dict(
        array.store_path, {**array.metadata.to_dict(), "fill_value": array.dtype.type(1).item()}
    )
    return bool(filled[box][voxels == 0].any())


def absent_chunks_doubt(absent_is_blank: bool) -> str:
    if absent_is_blank:
        return ABSENT_CHUNKS
    raise InvalidError(
        "some of the array's chunks are absent, and it has no fill value: the copy may be incomplete. "
        "Copy the rest, or if they are blank, give absent_is_blank=True"
    )


def _stores_behind(array: Any, kinds: tuple[type, ...]) -> Iterator[Any]:
    """The objects of those kinds that it holds, however deep: Dask keeps them in its graph."""
    seen: dict[int, Any] = {}
    waiting = [array, getattr(type(array), "__getitem__", None)]
    while waiting:
        each = waiting.pop()
        kind = type(each)  # A proxy's `__class__` may do anything.
        if id(each) in seen or issubclass(kind, type | ModuleType | FrameType | TracebackType):
            continue
        seen[id(each)] = each
        if issubclass(kind, kinds):
            yield each
        elif kind is FunctionType:  # Of its module's variables, only a store that it names is its own.
            named = map(each.__globals__.get, each.__code__.co_names)
            waiting += [
                each.__closure__,
                each.__defaults__,
                *(v for v in named if issubclass(type(v), kinds)),
            ]
        else:
            waiting += gc.get_referents(each)


def _chunk_boxes(array: Any) -> Iterator[tuple[slice, ...]]:
    sides = zip(array.shape, array.chunks, strict=True)
    return itertools.product(*([slice(at, at + step) for at in range(0, n, step)] for n, step in sides))


def check_whole(array: Any, absent_is_blank: bool) -> list[str]:
    """Refuses an array that is or holds a store with missing parts, or else gives the doubts."""
    h5py, zarr = sys.modules.get("h5py"), sys.modules.get("zarr")
    kinds = (*((h5py.Dataset, h5py.Group) if h5py else ()), *((zarr.Array,) if zarr else ()))
    doubts = set()
    for store in _stores_behind(array, kinds) if kinds else ():
        if h5py and isinstance(store, h5py.HLObject):
            if cause := missing_source(h5py, store):
                if not absent_is_blank:
                    raise InvalidError(
                        f"{cause}. Copy that, or if its part is blank, give absent_is_blank=True"
                    )
                doubts.add("a virtual dataset lacks a source, whose part was stored blank")
        # The array itself is checked as it is read.
        elif store is not array and store.fill_value is None and store.dtype.kind in "biuf" and store.shape:
            pieces = ((box, np.asarray(defined_piece(store, box))) for box in _chunk_boxes(store))
            if any(lacks_chunks(store, box, voxels) for box, voxels in pieces):
                doubts.add(absent_chunks_doubt(absent_is_blank))
    return sorted(doubts)
