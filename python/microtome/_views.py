"""3-D views: their options, and their pictures."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, Literal, TypedDict

import numpy as np

from microtome._types import PLAIN_FORMS, ScanInfo, Vector, text, whole


class View(TypedDict, total=False):
    """What to render. Directions are in LPS, or along the scan's own axes if it has no orientation."""

    preset: Literal["bone", "skin", "translucent", "maximum"]
    curve: Sequence[Sequence[float]]  # In the preset's place: real value, opacity, red, green and blue.
    depth: float  # The thickness that has the curve's opacity, in millimetres.
    lit: bool
    eye: Vector  # Its direction. By default the patient's front.
    up: Vector
    size: Sequence[int]  # width, height
    centre: Vector  # In full-resolution voxels, as are the next two.
    clip_start: Sequence[int]
    clip_size: Sequence[int]
    pixel: float  # In millimetres.
    step: float
    level: int
    coarse: bool  # Half the width and height, and whole steps.
    time: int
    channel: int


class Rendering(np.ndarray[Any, np.dtype[np.uint8]]):
    """A picture as (height, width, 4): red, green and blue as seen against black, and opacity."""

    info: ScanInfo
    version: int
    level: int
    coarse: bool
    pixel: float
    origin: list[float]  # Pixel (i, j) looks through origin + i * u + j * v, in full-resolution voxels.
    u: list[float]
    v: list[float]
    ray: list[float]  # One millimetre away from the eye.

    def __array_wrap__(self, array: Any, context: Any = None, return_scalar: bool = False, /) -> Any:
        """Arithmetic and reductions give plain arrays and scalars."""
        return array.view(np.ndarray)[()]


def _voxel(value: Any) -> list[int]:
    x, y, z = np.asarray(value)
    return [whole(each, "each number of a clip box") for each in (x, y, z)]


def _curve(points: Any) -> list[list[float]]:
    table = np.asarray(points, float)
    if table.ndim != 2 or table.shape[1] != 5 or not table.size:  # noqa: PLR2004
        raise ValueError("each point is a value, an opacity, red, green and blue")
    return list(table.tolist())


VIEW_FORMS: dict[str, Callable[[Any], object]] = {
    **{key: PLAIN_FORMS[key] for key in ("size", "centre", "pixel", "time", "channel")},
    **dict.fromkeys(("depth", "step"), PLAIN_FORMS["pixel"]),
    **dict.fromkeys(("eye", "up"), PLAIN_FORMS["normal"]),
    **dict.fromkeys(("lit", "coarse"), PLAIN_FORMS["mm"]),
    **dict.fromkeys(("clip_start", "clip_size"), _voxel),
    "preset": partial(text, what="preset"),
    "curve": _curve,
    "level": partial(whole, what="level"),
}
