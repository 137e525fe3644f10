"""Which of an array's axes are time, channel, z, y, x and colour, by the names that its library gives them."""

import json
from collections.abc import Iterator
from typing import Any

from microtome.errors import InvalidError

_SPELLINGS = {
    "z": "z depth slice slices plane planes pln",
    "y": "y row rows height",
    "x": "x col cols column columns width",
    "s": "s sample samples rgb color colour",
    "c": "c ch channel channels band bands wavelength lambda energy echo",
    "t": "t time times timepoint timepoints time_point frame frames phase",
}
_MEANINGS = {name: meaning for meaning, names in _SPELLINGS.items() for name in names.split()}


def _stated_names(array: Any) -> Iterator[Any]:
    """Each place in which a library keeps them. Most give None."""
    yield getattr(getattr(array, "domain", None), "labels", None)  # TensorStore
    dims = getattr(array, "dims", None)
    if type(dims).__name__ == "DimensionManager":  # h5py: a label, or a scale's name.
        yield [dim.label or (dim[0].name.rpartition("/")[2] if len(dim) else "") for dim in dims or ()]
    else:
        yield dims  # xarray
    yield getattr(array, "dimensions", None)  # netCDF
    yield getattr(getattr(array, "metadata", None), "dimension_names", None)  # Zarr 3
    if (tags := getattr(array, "axistags", None)) is not None:  # VIGRA
        yield [tag.key for tag in tags]
    yield getattr(array, "axes", None)
    attrs = getattr(array, "attrs", None)
    # An xarray keeps its attributes when it is transposed.
    if attrs is None or not hasattr(attrs, "get") or hasattr(array, "xindexes"):
        return
    yield attrs.get("_ARRAY_DIMENSIONS")
    if isinstance(tags := attrs.get("axistags"), str | bytes):  # ilastik
        yield [axis.get("key") for axis in json.loads(tags).get("axes", ())]
    axes = attrs.get("axes")
    # N5 lists the fastest axis first, and zarr-python shows its arrays the other way round.
    is_n5 = type(getattr(array, "store", None)).__name__.startswith("N5")
    yield axes[::-1] if is_n5 and axes is not None else axes


def _meanings(names: Any) -> list[str | None]:
    if isinstance(names, bytes):
        names = names.decode(errors="replace")
    if isinstance(names, str):
        names = names.replace(":", " ").replace(",", " ").split()
        names = names[0] if len(names) == 1 else names
    if not hasattr(names, "__iter__"):
        return []
    texts = (name.decode(errors="replace") if isinstance(name, bytes) else str(name) for name in names)
    return [_MEANINGS.get(text.lower().rstrip("'^")) for text in texts]


def find_axes(array: Any, shape: tuple[int, ...], given: str | None) -> dict[str, int]:
    """Which axis each of the letters t, c, z, y, x and s is, in that order. Any other axis has one entry.

    Axes whose names say nothing take the places of z, y, x and s that remain.
    """
    if given is None:
        stated = (_meanings(names) for names in _stated_names(array))
        meanings = next(
            (each for each in stated if len(each) == len(shape) and any(each)), [None] * len(shape)
        )
    elif len(meanings := _meanings(given)) != len(shape) or not all(meanings):
        raise InvalidError(
            f"axes must name each of the array's {len(shape)} axes, as tczyx does, not {given!r}"
        )
    named: dict[str, int] = {}
    for axis, meaning in enumerate(meanings):
        if meaning is None or (meaning in "tcs" and shape[axis] == 1):
            continue
        if named.setdefault(meaning, axis) != axis:
            raise InvalidError(
                f"the names of the array's axes {named[meaning]} and {axis} both mean {meaning}"
            )
    unnamed = [axis for axis, meaning in enumerate(meanings) if meaning is None]
    free = [letter for letter in "zyxs" if letter not in named]
    named |= zip(free, unnamed, strict=False)
    if len(unnamed) > len(free) or not {"z", "y", "x"} <= named.keys():
        raise InvalidError(
            f"an array must be (z, y, x), or (z, y, x, 3) of uint8, not {shape} with the axes {', '.join(named)}; "
            'name them, as in axes="tczyx". A time point or channel is never taken for a slice'
        )
    return {letter: named[letter] for letter in "tczyxs" if letter in named}
