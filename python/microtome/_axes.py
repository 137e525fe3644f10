"""Which of an array's axes are z, y, x and colour, by the names that its library gives them."""

import json
from collections.abc import Iterator
from typing import Any

from microtome.errors import InvalidError

_SPELLINGS = {
    "z": "z depth slice slices plane planes pln",
    "y": "y row rows height",
    "x": "x col cols column columns width",
    "colour": "c ch channel channels band bands rgb color colour s sample samples",
    "other": "t time times timepoint timepoints time_point frame frames wavelength lambda energy echo phase",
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


def axis_order(array: Any, shape: tuple[int, ...]) -> list[int]:
    """The axes that are z, y, x and perhaps colour. Any that is left out has one entry.

    Axes whose names say nothing take the places that remain, in that order.
    """
    stated = (_meanings(names) for names in _stated_names(array))
    meanings = next((each for each in stated if len(each) == len(shape) and any(each)), None)
    if meanings is None:
        return list(range(len(shape)))
    named: dict[str, int] = {}
    for axis, meaning in enumerate(meanings):
        if meaning is None or (meaning in ("colour", "other") and shape[axis] == 1):
            continue
        if meaning == "other" or (meaning == "colour" and (shape[axis] != 3 or len(shape) < 4)):
            raise InvalidError(
                f"the name of the array's axis {axis} says that it holds {shape[axis]} time points, channels or "
                "the like: index it to choose one, or if they are slices, name that axis z"
            )
        if named.setdefault(meaning, axis) != axis:
            raise InvalidError(
                f"the names of the array's axes {named[meaning]} and {axis} both mean {meaning}"
            )
    unnamed = [axis for axis, meaning in enumerate(meanings) if meaning is None]
    if len(unnamed) < len({"z", "y", "x"} - named.keys()):
        raise InvalidError(f"an array needs the axes z, y and x, but its names give only {', '.join(named)}")
    order = [named[name] if name in named else unnamed.pop(0) for name in "zyx"]
    return order + ([named["colour"]] if "colour" in named else []) + [a for a in unnamed if shape[a] != 1]
