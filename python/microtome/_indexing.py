"""NumPy's basic indexing, on top of a function that reads dense boxes."""

import operator
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from microtome._types import refusing
from microtome.errors import BadIndexError, OutOfMemoryError

# Fills a C-ordered array with the voxels of rising ranges: time and channel if there are any, z, y and x.
ReadBox = Callable[[list[range], NDArray[Any]], None]


def _parse(key: object, shape: tuple[int, ...]) -> tuple[list[range], tuple[Any, ...]]:
    """The positions along each axis, and the index that then drops and adds axes as the key does."""
    items = list(key) if isinstance(key, tuple) else [key]
    ellipses = [at for at, item in enumerate(items) if item is Ellipsis]
    free = len(shape) - sum(item is not None and item is not Ellipsis for item in items)
    if free < 0 or len(ellipses) > 1:
        raise BadIndexError(f"too many indices for a scan of {len(shape)} dimensions")
    at = ellipses[0] if ellipses else len(items)
    items[at : at + 1] = [slice(None)] * free

    ranges: list[range] = []
    reshape: list[Any] = []
    for item in items:
        if item is None:
            reshape.append(None)
        elif isinstance(item, slice):
            ranges.append(range(shape[len(ranges)])[item])
            reshape.append(slice(None))
        elif isinstance(item, int | np.integer) and not isinstance(item, bool):
            length, position = shape[len(ranges)], operator.index(item)
            if not -length <= position < length:
                raise BadIndexError(
                    f"index {position} is out of bounds for axis {len(ranges)} with size {length}"
                )
            ranges.append(range(position % length, position % length + 1))
            reshape.append(0)
        else:
            raise BadIndexError("a scan is indexed by integers, slices, ... and None")
    return ranges, tuple(reshape)


def _read(
    ranges: list[range], shape: tuple[int, ...], dtype: np.dtype[Any], read: ReadBox, axes: int
) -> NDArray[Any]:
    spatial, channels = ranges[:axes], ranges[axes:]
    out = np.empty((*map(len, spatial), *shape[axes:]), dtype)
    flips = tuple(slice(None, None, 1 if axis.step > 0 else -1) for axis in spatial)
    if out.size:
        read([axis[flip] for axis, flip in zip(spatial, flips, strict=True)], out)
    if channels and channels[0] != range(shape[axes]):
        out = out.take(channels[0], axis=axes)
    return out[flips]


def index(key: object, shape: tuple[int, ...], dtype: np.dtype[Any], read: ReadBox, axes: int = 3) -> Any:
    """What `array[key]` would be, if the scan were an array. `axes` counts all but that of colours."""
    with refusing("the index is invalid", BadIndexError):
        ranges, reshape = _parse(key, shape)
    try:
        return _read(ranges, shape, dtype, read, axes)[reshape]
    except MemoryError as error:
        raise OutOfMemoryError(str(error) or "out of memory") from None
