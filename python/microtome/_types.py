"""The values that cross the package's interface."""

import math
import operator
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime
from functools import partial
from multiprocessing.reduction import ForkingPickler
from typing import Any, Literal, Self, TypeAlias, TypedDict, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from microtome.errors import InvalidError

Vector: TypeAlias = Sequence[float] | NDArray[Any]  # x, y, z
Metadata: TypeAlias = Literal["keep", "drop"]  # What becomes of the metadata of a scan that is replaced.

DTYPES: dict[str, np.dtype[Any]] = {
    "uint8": np.dtype("u1"),
    "int16": np.dtype("<i2"),
    "uint16": np.dtype("<u2"),
    "uint32": np.dtype("<u4"),
    "uint64": np.dtype("<u8"),
    "float32": np.dtype("<f4"),
    "rgb8": np.dtype("u1"),
}


def channel_axis(voxel_type: str) -> tuple[int, ...]:
    """What follows the spatial axes in an array's shape."""
    return (3,) if voxel_type == "rgb8" else ()


class Plane(TypedDict, total=False):
    """What to cut. Give `origin`, `u`, `v` and `size`; or a `normal`; or a `view`; or, for a curved
    reformat, a `path` and a `width`.

    Points and vectors are (x, y, z) in the scan's voxels, or in millimetres with `mm=True`: LPS, or along
    the scan's own axes if it has only a spacing.
    """

    origin: Vector
    u: Vector
    v: Vector
    centre: Vector
    normal: Vector
    view: Literal["axial", "coronal", "sagittal"]
    position: float  # Of a view along its axis, in millimetres.
    mm: bool
    like: str  # Another scan's name. This one is cut on the grid that the plane has in that one.
    size: Sequence[int]  # width, height
    pixel: float
    path: Sequence[Vector] | NDArray[Any]
    width: float  # Across the path, in the unit of `pixel`.
    angle: float  # Round the path, in degrees.
    start: float  # Of the first row, along the path.
    offset: float  # Of the image's middle, to the right of the path.
    interp: Literal["auto", "linear", "nearest"]  # "auto", the default, never blends labels.
    fill: float
    level: int | Literal["auto"]
    time: int
    channel: int
    slab: Literal[
        "max", "min", "mean"
    ]  # With `samples` and `w`, with a thickness, or through the whole scan.
    samples: int
    w: Vector
    thickness: float  # In millimetres.
    thickness_voxels: float
    background: bool  # For bulk work such as training: it yields to people who are viewing.


class FileOptions(TypedDict, total=False):
    """How to read a file or folder. Each is the option of `microtome ingest` with the same name."""

    dims: Sequence[int]
    type: Literal["uint8", "int16", "uint16", "uint32", "uint64", "float32", "rgb8"]
    spacing: Vector
    series: str
    time: int
    channel: int
    depth: Literal["time", "channel", "files", "none"]
    order: Literal["rising", "falling", "signed", "trigger", "clock"]
    absent_is_blank: bool
    resample: bool
    round: bool
    keep_patient: bool
    labels: bool


class Label(TypedDict, total=False):
    """What is known of one label."""

    name: str
    colour: str  # As "#00ff00".


def label_entries(table: Mapping[int, Label]) -> dict[str, dict[str, str]]:
    """The table as JSON has it."""
    with refusing('label_table must map whole numbers to dictionaries with a "name" and a "colour"'):
        entries: dict[str, dict[str, Any]] = {
            str(operator.index(number)): dict(label.items()) for number, label in dict(table).items()
        }
    if unknown := {key for label in entries.values() for key in label} - Label.__optional_keys__:
        raise InvalidError(f'a label has a "name" and a "colour", and no {unknown.pop()!r}')
    return {
        number: {key: text(value, f"a label's {key}") for key, value in label.items()}
        for number, label in entries.items()
    }


class ArrayOptions(TypedDict, total=False):
    """What an array does not say about itself. For a Scan, each overrules what the scan says."""

    affine: ArrayLike | None  # 4 x 4, from (x, y, z) indices to LPS millimetres.
    spacing: Vector | None  # In millimetres, if the orientation is unknown.
    slope: float  # real value = stored * slope + intercept
    intercept: float
    unit: str  # Of real values, such as "HU".
    window: tuple[float, float]  # centre, width
    labels: bool
    label_table: Mapping[int, Label]  # By id. It implies `labels`.
    axes: str  # A letter for each axis, as in "tczyx": t is time, c the channel, and s the colours of RGB.
    times: Sequence[float]  # Of each time point, in seconds.
    channel_names: Sequence[str]
    channel_colours: Sequence[str]  # As "#00ff00".
    # Text that differs whenever the voxels do. Without it, an ingest can be neither resumed nor shared.
    fingerprint: str
    # For a stream, or a computation that does not repeat its values. It is your word that nothing else writes to it.
    read_once: bool
    absent_is_blank: bool  # Missing sources and chunks are blank, and not lost.


@dataclass(frozen=True)
class DraftInfo:
    """An ingest that has saved its progress, and has not been committed."""

    name: str
    total_bytes: int  # Of voxels.
    saved_bytes: int  # Those that an ingest which resumes the draft does not read again.
    shares: int
    missing_shares: tuple[int, ...]  # Those that have not ended.
    active: datetime  # When a client last worked on it.
    kept_until: datetime  # Unless the cluster needs the room.

    @classmethod
    def of(cls, fields: Mapping[str, Any]) -> Self:
        return cls(
            fields["name"],
            fields["total_bytes"],
            fields["saved_bytes"],
            fields["shares"],
            tuple(fields["missing_shares"]),
            datetime.fromtimestamp(fields["active_unix_ms"] / 1000, UTC),
            datetime.fromtimestamp(fields["kept_until_unix_ms"] / 1000, UTC),
        )


Native = TypeVar("Native")


@contextmanager
def refusing(what: str, kind: type[InvalidError] = InvalidError) -> Iterator[None]:
    """Turns the errors of converting an argument into `kind`."""
    try:
        yield
    except InvalidError:
        raise
    except (TypeError, ValueError, ArithmeticError, AttributeError) as error:
        raise kind(f"{what}: {error}") from None


def text(value: str, what: str) -> str:
    """Refuses what the native client cannot take as a string."""
    with refusing(f"{what} must be Unicode text"):
        str.encode(value)
    return value


def whole(value: Any, what: str, least: int = 0, bits: int = 32) -> int:
    with refusing(f"{what} must be a whole number"):
        number = operator.index(value)
    if not least <= number < 1 << bits:
        raise InvalidError(f"{what} must be from {least} to {(1 << bits) - 1}")
    return number


def flag(value: object, what: str) -> bool:
    with refusing(f"{what} must be true or false"):
        return bool(value)


def display_window(window: Any) -> tuple[float, float]:
    with refusing("a window must be a centre and a width"):
        centre, width = map(float, window)
    if not (math.isfinite(centre) and 0 < width < math.inf):
        raise InvalidError("a window must be finite, and its width must be above 0")
    return centre, width


def _real(value: Any) -> float:
    if isinstance(value, str | bytes):
        raise TypeError("give a number, not text")
    return float(value)


def _vector(value: Any) -> list[float]:
    if np.shape(value) != (3,):
        raise ValueError("a point or a vector is x, y, z")
    return list(map(_real, value))


def _size(value: Any) -> list[int]:
    width, height = np.asarray(value)
    return [whole(width, "each side of size"), whole(height, "each side of size")]


PLAIN_FORMS: dict[str, Callable[[Any], object]] = {
    **dict.fromkeys(Plane.__optional_keys__, _real),
    **dict.fromkeys(("origin", "u", "v", "w", "centre", "normal"), _vector),
    **{key: partial(text, what=key) for key in ("view", "interp", "slab")},
    "like": partial(text, what="like, a scan's name,"),
    "size": _size,
    "samples": partial(whole, what="samples"),
    "path": lambda points: list(map(_vector, np.asarray(points).tolist())),
    **dict.fromkeys(("mm", "background"), lambda value: bool(_real(value))),
    "time": lambda value: whole(value, "time"),
    "channel": lambda value: whole(value, "channel"),
    "level": lambda value: "auto" if str(value) == "auto" else whole(value, 'level, if not "auto",', bits=8),
}


def plain_plane(
    plane: Mapping[str, Any], forms: Mapping[str, Callable[[Any], object]] = PLAIN_FORMS
) -> dict[str, Any]:
    """A copy of its options, without those that are None. Each has one plain type, so that both transports
    take and refuse the same values."""
    with refusing("a plane must be a dictionary of options"):
        given: dict[str, Any] = dict(plane.items())
    options: dict[str, Any] = {}
    for key, value in given.items():
        if key not in forms:
            raise InvalidError(f"unknown option {key!r}")
        if value is not None:
            with refusing(f"{key} is invalid"):
                options[key] = forms[key](value)
    return options


def path_bytes(path: str | os.PathLike[str]) -> bytes:
    with refusing("the path is invalid"):
        encoded = os.fsencode(path)
    if b"\0" in encoded:
        raise InvalidError("a path cannot hold a null character")
    return encoded


def filled(native: Native, options: Mapping[str, object]) -> Native:
    """Copies keyword options into a native structure."""
    for key, value in options.items():
        try:
            setattr(native, key, value)
        except AttributeError:
            raise InvalidError(f"unknown option {key!r}") from None
        except TypeError:
            with refusing(f"{key} is invalid"):  # An integer may be too long to print.
                raise InvalidError(f"{key} cannot be {value!r}") from None
    return native


def without_patient(attributes: Mapping[str, str]) -> dict[str, str]:
    """Leaves out those whose keys start with "patient", as a link or an export does."""
    return {key: value for key, value in attributes.items() if not key.startswith("patient")}


def _time(unix_ms: int | None) -> datetime | None:
    return None if unix_ms is None else datetime.fromtimestamp(unix_ms / 1000, UTC)


def _window(fields: Mapping[str, float] | None) -> tuple[float, float] | None:
    return None if fields is None else (fields["centre"], fields["width"])


@dataclass(frozen=True)
class ChannelInfo:
    """One of several channels. What is unknown is empty."""

    name: str
    colour: str  # As "#00ff00".
    window: tuple[float, float] | None


@dataclass(frozen=True)
class ScanInfo:
    """One version of a scan, at one resolution level. `dims`, `spacing` and `origin` are x, y, z."""

    name: str
    version: int
    dims: tuple[int, ...]
    type: str
    levels: int
    slope: float
    intercept: float
    affine: tuple[tuple[float, ...], ...] | None
    spacing: tuple[float, ...] | None
    window: tuple[float, float] | None
    labels: bool
    source: str
    doubts: tuple[str, ...]
    crc32: int  # Of the full-resolution voxels.
    created: datetime
    level: int  # The level that `dims`, `affine`, `spacing` and `origin` describe.
    unit: str | None  # Of real values, if the file named it.
    inverted: bool  # Low values are meant to be shown white.
    origin: tuple[float, ...] | None  # Of the first voxel in millimetres, if known without an affine.
    space: str | None  # What the affine leads to, such as "mni". None is the scanner.
    attributes: Mapping[str, str] = field(repr=False, hash=False)  # No repr, which may reach a log.
    digest: str  # Of the full-resolution voxels, shape, scaling and geometry together.
    protected: bool
    deleted: datetime | None  # These two are set only in a listing of deleted versions.
    kept_until: datetime | None
    time_points: int = 1
    channels: int = 1
    times: tuple[float, ...] = ()  # Of each time point, if they are known and at most 2,048.
    time_step: float | None = None  # If they are evenly spaced.
    time_unit: str | None = None  # "s", or "%" of a heartbeat or a breath.
    channel_info: tuple[ChannelInfo, ...] = ()  # Empty for one channel.
    label_table: Mapping[int, Label] = field(default_factory=dict, repr=False, hash=False)  # By id.

    @property
    def suv_factor(self) -> float:
        """Real values times this are a PET's SUV by body weight. A ValueError says why it is not known."""
        if "suv_factor" not in self.attributes:
            reason = self.attributes.get("suv_missing", "it was stored without weight, dose and time")
            raise ValueError(f"the SUV of {self.name!r} is unknown: {reason}")
        factor = float(self.attributes["suv_factor"])
        if not 0 < factor < float("inf"):
            raise ValueError(f"the suv_factor of {self.name!r} is not a positive number")
        return factor

    def __reduce__(self) -> tuple[Any, ...]:
        """A pickle may be saved, so it leaves out the patient's attributes."""
        return replace(self, attributes=without_patient(self.attributes))._reduce_whole()

    def _reduce_whole(self) -> tuple[Any, ...]:
        return _restore_info, (vars(self),)

    def __copy__(self) -> Self:
        return replace(self)

    def __deepcopy__(self, _memo: object) -> Self:
        return replace(self, attributes=dict(self.attributes))

    @classmethod
    def of(cls, fields: Mapping[str, Any], level: int = 0) -> Self:
        affine, spacing = fields["affine"], fields["spacing_mm"]
        plain = ("name", "version", "type", "levels", "slope", "intercept", "labels", "source")
        return cls(
            **{key: fields[key] for key in plain},
            **{key: fields[key] for key in ("unit", "inverted", "space", "digest", "protected")},
            level=level,
            time_points=fields.get("time_points", 1),
            channels=fields.get("channels", 1),
            times=tuple(fields.get("times", ())),
            time_step=fields.get("time_step"),
            time_unit=fields.get("time_unit"),
            channel_info=tuple(
                ChannelInfo(each["name"], each["colour"], _window(each["window"]))
                for each in fields.get("channel_info", ())
            ),
            label_table=dict(
                sorted((int(key), label) for key, label in fields.get("label_table", {}).items())
            ),
            attributes=fields["attributes"],
            origin=fields["origin_mm"] and tuple(fields["origin_mm"]),
            dims=tuple(fields["dims"]),
            affine=affine and tuple(map(tuple, affine)),
            spacing=spacing and tuple(spacing),
            window=_window(fields["window"]),
            doubts=tuple(fields["doubts"]),
            crc32=fields["voxels_crc32"],
            deleted=_time(fields.get("deleted_unix_ms")),
            kept_until=_time(fields.get("kept_until_unix_ms")),
            created=datetime.fromtimestamp(fields["created_unix_ms"] / 1000, UTC),
        )


def _restore_info(fields: Mapping[str, Any]) -> ScanInfo:
    return ScanInfo(**fields)


ForkingPickler.register(ScanInfo, ScanInfo._reduce_whole)  # That goes only to the caller's own workers.


class Slice(np.ndarray[Any, np.dtype[Any]]):
    """Stored values as (height, width), or (height, width, 3) for colour.

    The attributes describe the slice as it was cut, so arrays derived from it do not have them.
    """

    info: ScanInfo  # Of the version that was cut: its scaling and geometry are those of these pixels.
    version: int
    level: int
    origin: list[float]  # These three are in the voxels that `info` describes.
    u: list[float]
    v: list[float]
    rows: NDArray[
        np.float64
    ]  # A reformat has this in their place: each row's origin and u, as (height, 2, 3).
    affine: list[list[float]] | None  # From (column, row, 0) to LPS millimetres.
    grid: list[list[float]] | None  # The same for a plane of any scan, to `coordinates`.
    coordinates: Literal["lps_mm", "scan_mm", "voxels"]  # "voxels" are those of full resolution.
    coarse: bool  # A slab given by thickness does not take in every stored layer.

    def __array_wrap__(self, array: Any, context: Any = None, return_scalar: bool = False, /) -> Any:
        """Arithmetic and reductions give plain arrays and scalars."""
        return array.view(np.ndarray)[()]
