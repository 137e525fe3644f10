"""An array, or anything sliced like one, as a volume to ingest."""

import io
import json
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
from numpy.typing import NDArray

from microtome._axes import find_axes
from microtome._layers import Frame, Layers, Span, chunk_edges
from microtome._scan import Scan
from microtome._types import DTYPES, ArrayOptions, display_window, label_entries, refusing, text
from microtome._wholeness import ABSENT_CHUNKS, absent_chunks_doubt, check_whole, defined_piece, lacks_chunks
from microtome.errors import InvalidError

_WIDENED = {"bool": "uint8", "int8": "int16", "float16": "float32"}
_LONGEST_SIDE = 2**20
_UNKNOWN_PLACE = {"affine": None, "spacing_mm": None, "origin_mm": None, "space": None}


def _dtype(array: Any) -> np.dtype[Any]:
    """TensorStore has types of its own, which NumPy 1 does not know."""
    dtype: np.dtype[Any] = np.dtype(getattr(array.dtype, "numpy_dtype", array.dtype))
    return dtype


def _first_indices(array: Any, axes: int) -> tuple[int, ...]:
    """A part of a TensorStore keeps the indices that it had in the whole."""
    return tuple(getattr(getattr(array, "domain", None), "inclusive_min", (0,) * axes))


def _voxel_type(array: Any, shape: tuple[int, ...], dtype: np.dtype[Any], labels: bool) -> str:
    if shape[3:] == (3,) and dtype == np.uint8:
        return "rgb8"
    if len(shape) != 3:
        raise InvalidError(
            f"an array must be (z, y, x), or (z, y, x, 3) of uint8, not {shape} of {dtype}; "
            'name any further axes, as in axes="tczyx"'
        )
    name = _WIDENED.get(dtype.name, dtype.name)
    if name in DTYPES and (isinstance(array, Scan) or name not in ("uint32", "uint64")):
        return name
    if labels and dtype.kind in "iuf":
        if not isinstance(array, np.ndarray) or name == "uint32":  # Only a pass over it could tell more.
            return "uint64" if name == "uint64" else "uint32"
        if np.asarray(array).min(initial=0) < 0:
            return "int16"
        return "uint64" if dtype.kind != "f" and int(np.asarray(array).max(initial=0)) >> 32 else "uint32"
    raise InvalidError(
        f"{dtype} cannot be stored; pass labels=True if its values are labels, "
        "or else convert it to uint8, int16, uint16 or float32"
    )


def _exactly(voxels: NDArray[Any], dtype: np.dtype[Any], declared: np.dtype[Any]) -> NDArray[Any]:
    """The same values in C order as `dtype`. A lazy array may give another type than it declares."""
    if np.can_cast(voxels.dtype, dtype):
        return np.ascontiguousarray(voxels, dtype)
    if voxels.dtype.kind not in "iuf":
        raise InvalidError(f"the array declares {declared}, but gave {voxels.dtype}")
    with np.errstate(invalid="ignore", over="ignore"):
        cast = np.ascontiguousarray(voxels, dtype)
    changed = (cast != voxels) & ~(np.isnan(cast) & np.isnan(voxels))
    if not changed.any():
        return cast
    cause = f"the value {voxels[changed][0]} cannot be stored as {dtype.name}"
    if voxels.dtype.name == declared.name:
        raise InvalidError(f"{cause}; number the labels from 0, and above 4294967295 as uint64")
    raise InvalidError(f"the array declares {declared}, but gave {voxels.dtype}, and {cause}")


def _geometry(options: ArrayOptions) -> dict[str, Any]:
    given = {key for key, value in options.items() if value is not None}
    if {"affine", "spacing"} <= given:
        raise InvalidError("give an affine or a spacing, not both")
    if "spacing" in given:
        spacing = np.asarray(options["spacing"], float)
        if spacing.shape != (3,) or not (spacing > 0).all():
            raise InvalidError("spacing must be three positive numbers: x, y, z")
        return {**_UNKNOWN_PLACE, "spacing_mm": spacing.tolist()}
    if "affine" in given:
        affine = np.asarray(options["affine"], float)
        if affine.shape != (4, 4) or affine[3].tolist() != [0, 0, 0, 1] or not abs(np.linalg.det(affine)) > 0:
            raise InvalidError("an affine must be an invertible 4 x 4 matrix whose last row is 0, 0, 0, 1")
        sides = np.linalg.norm(affine[:3, :3], axis=0)
        return {**_UNKNOWN_PLACE, "affine": affine.tolist(), "spacing_mm": sides.tolist()}
    return {}


def _described(array: Any) -> dict[str, Any]:
    """What the array says of itself."""
    if isinstance(array, Scan):
        return array._volume()
    return {
        **_UNKNOWN_PLACE,
        "slope": 1,
        "intercept": 0,
        "window": None,
        "labels": _dtype(array).name in ("bool", "uint32"),
        "inverted": False,
        "source": "Python array",
        "doubts": [],
    }


def _stated(options: ArrayOptions) -> dict[str, Any]:
    stated = _geometry(options)
    for key, convert in {"slope": float, "intercept": float, "unit": str, "labels": bool}.items():
        if (value := options.get(key)) is not None:
            stated[key] = convert(value)
    if (table := options.get("label_table")) is not None:
        stated = {"labels": True, **stated, "label_table": label_entries(table)}
    elif stated.get("labels") is False:
        stated["label_table"] = {}
    if (window := options.get("window")) is not None:
        centre, width = display_window(window)
        stated["window"] = {"centre": centre, "width": width}
    elif "slope" in stated or "intercept" in stated:
        stated["window"] = None  # A scan's own window is in the real values of its own scaling.
    return stated


def _frames(volume: dict[str, Any], sizes: dict[str, int], options: ArrayOptions) -> dict[str, Any]:
    stated: dict[str, Any] = {"time_points": sizes.get("t", 1), "channels": sizes.get("c", 1)}
    if (times := options.get("times")) is not None:
        steps = np.diff(times)
        even = steps.size > 0 and np.allclose(steps, steps[0], atol=0)
        step = float(steps[0]) if even else None
        stated |= {"times": list(map(float, times)), "time_step": step, "time_unit": "s"}
    if options.keys() & {"window", "slope", "intercept"}:  # These overrule the windows of a Scan's channels.
        stated["channel_info"] = [each | {"window": None} for each in volume.get("channel_info", ())]
    for key, values in ("name", options.get("channel_names")), ("colour", options.get("channel_colours")):
        if values is None:
            continue
        if isinstance(values, str) or len(values) != stated["channels"]:
            raise InvalidError(f"channel_{key}s must list one for each of {stated['channels']} channels")
        known = (volume | stated).get("channel_info") or [{}] * len(values)
        stated["channel_info"] = [
            each | {key: text(value, key)} for each, value in zip(known, values, strict=True)
        ]
    return stated


def _is_pipe(array: Any) -> bool:
    """Whether it reads the caller's own pipe or socket, whose bytes cannot change and come only once."""
    file = getattr(array, "file", None)
    return isinstance(file, io.IOBase) and not (file.closed or file.seekable())


class ArraySource:
    """Reads the array piece by piece, so that a lazy one (dask, zarr, h5py) is never whole in memory."""

    def __init__(self, array: Any, options: ArrayOptions, memory_bytes: int) -> None:
        if not all(hasattr(array, part) for part in ("shape", "dtype", "__getitem__")):
            raise InvalidError(f"expected a path or an array, not {type(array).__name__}")
        if unknown := options.keys() - ArrayOptions.__optional_keys__:
            raise InvalidError(f"unknown option {min(unknown)!r} for an array")
        self._array = array
        with refusing("the array's shape or dtype is invalid"):
            self._shape, dtype = tuple(map(int, array.shape)), _dtype(array)
        with refusing("the names of the array's axes are invalid"):
            own = array.axes + "s" * (array.ndim - len(array.axes)) if isinstance(array, Scan) else None
            self._axes = find_axes(array, self._shape, options.get("axes", own))
        sizes = {letter: self._shape[axis] for letter, axis in self._axes.items()}
        shape = tuple(sizes[letter] for letter in "zyxs" if letter in sizes)
        with refusing("an option is invalid"):
            volume = _described(array) | _stated(options)
            volume |= _frames(volume, sizes, options)
        self._type = _voxel_type(array, shape, dtype, volume["labels"])
        if max(shape) > _LONGEST_SIDE:
            raise InvalidError(f"an array's sides can be at most {_LONGEST_SIDE} voxels, not {shape}")
        self._absent_is_blank = bool(options.get("absent_is_blank"))
        self._doubts = check_whole(array, self._absent_is_blank)
        volume |= {"dims": shape[2::-1], "type": self._type}
        self.any_box = isinstance(array, np.ndarray)  # Others may not be thread-safe.
        self.fingerprint = text(options.get("fingerprint") or "", "fingerprint")
        self.reread = not (options.get("read_once") or _is_pipe(array))
        self._layers = self._own_layers(memory_bytes)
        self._reads = 0
        self._given: set[tuple[int, ...]] = set()
        self._failure: BaseException | None = None
        try:
            self.volume = json.dumps(volume, allow_nan=False)
        except ValueError:
            raise InvalidError("scaling, geometry and window must be finite") from None

    def read(
        self, start: list[int], size: list[int], time: int, channel: int
    ) -> tuple[memoryview, list[str]] | None:
        """Runs on the ingest's threads, so an exception is kept for the caller's."""
        x, y, z = zip(start, size, strict=True)
        key = (time, channel, *start, *size)
        try:
            if layers := self._layers:
                self._reads += 1
                # The first box is read twice at once to find a stream, which this is not.
                box = layers.planes((time, channel), *z, again=self._reads == 2 and key in self._given)
            else:
                box = self._box((time, channel), z, y, x)
            voxels = box.data.cast("B")
            self._given.add(key)
            return voxels, self._doubts
        except BaseException as error:
            if isinstance(error, Exception) and key in self._given:
                error.add_note(
                    "This was a second read, to check for changes. For a stream, give read_once=True."
                )
            self._failure = error
            return None

    @contextmanager
    def raising_its_failure(self) -> Iterator[None]:
        """Raises what `read` kept, in place of the ingest's own error."""
        try:
            yield
        except InvalidError:
            if self._failure is None:
                raise
        else:
            return
        finally:
            self._layers = None  # It refers back to this, and so would wait for the garbage collector.
        raise self._failure

    def _own_layers(self, memory_bytes: int) -> Layers | None:
        if (
            self.any_box
            or isinstance(self._array, Scan)
            or not (edges := chunk_edges(self._array, self._shape))
        ):
            return None
        zyx = [edges[self._axes[letter]] for letter in "zyx"]
        voxel = np.dtype((DTYPES[self._type], (3,) if self._type == "rgb8" else ()))
        return (
            Layers(self._box, zyx, voxel, memory_bytes)
            if Layers.help_with(zyx, voxel, memory_bytes)
            else None
        )

    def _box(self, frame: Frame, z: Span, y: Span, x: Span) -> NDArray[Any]:
        spans = {"t": (frame[0], 1), "c": (frame[1], 1), "z": z, "y": y, "x": x}
        by_axis = {axis: spans[letter] for letter, axis in self._axes.items() if letter in spans}
        parts = [by_axis.get(axis, (0, side)) for axis, side in enumerate(self._shape)]
        firsts = _first_indices(self._array, len(parts))
        box = tuple(slice(at + skip, at + skip + n) for at, (skip, n) in zip(firsts, parts, strict=True))
        piece = defined_piece(self._array, box, self._absent_is_blank)
        # Dask's conversion for NumPy drops a mask.
        voxels = np.asanyarray(piece.compute() if hasattr(piece, "__dask_graph__") else piece)
        if np.ma.is_masked(voxels):
            raise InvalidError("a mask cannot be stored; choose the masked voxels' value with filled()")
        if voxels.shape != (shape := tuple(n for _, n in parts)):
            raise InvalidError(f"the array gave {voxels.shape} for a box of {shape}")
        if ABSENT_CHUNKS not in self._doubts and lacks_chunks(self._array, box, voxels):
            self._doubts.append(absent_chunks_doubt(self._absent_is_blank))
        voxels = np.moveaxis(np.asarray(voxels), list(self._axes.values()), range(len(self._axes)))
        return _exactly(voxels, DTYPES[self._type], _dtype(self._array))
