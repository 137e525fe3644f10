"""HDF5 reads a missing source of a virtual dataset as the fill value, and reports nothing."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np

_Gap = tuple[Any, str]  # A region of a dataset, and the source that it lacks.


def _places(dataset: Any, name: str) -> list[str]:
    """Where HDF5 looks for a source's file, in its order."""
    own = dataset.file.filename
    prefix = os.fsdecode(dataset.id.get_access_plist().get_virtual_prefix())
    folders = [*os.environ.get("HDF5_VDS_PREFIX", "").split(":"), prefix, os.path.dirname(own)]
    folders = [*filter(None, folders), "", os.path.dirname(os.path.realpath(own))]
    if os.path.isabs(name):
        return [name, *(os.path.join(folder, os.path.basename(name)) for folder in folders)]
    return [os.path.join(folder, name) for folder in folders]


@contextmanager
def _source(h5py: Any, dataset: Any, file_name: str, name: str) -> Iterator[Any]:
    """The source's dataset, or None."""
    if file_name == ".":
        yield dataset.file.get(name)
        return
    own = dataset.file.id
    for path in _places(dataset, file_name):
        try:  # HDF5 opens it just as the dataset's own file was opened.
            file = h5py.File(h5py.h5f.open(os.fsencode(path), own.get_intent(), own.get_access_plist()))
        except OSError:
            continue
        with file:
            yield file.get(name)
        return
    yield None


def _present_part(h5py: Any, dataset: Any, region: Any) -> Any:
    """A region may be endless, or lie beyond the dataset's present shape."""
    region.select_hyperslab((0,) * dataset.ndim, dataset.shape, op=h5py.h5s.SELECT_AND)
    return region


def _gives_only_fill(h5py: Any, dataset: Any, region: Any) -> bool:
    """Reads one plane at a time."""
    rest = dataset.shape[1:]
    if not region.get_select_npoints():
        return False
    first, last = region.get_select_bounds()
    for z in range(first[0], last[0] + 1):
        plane = region.copy()
        plane.select_hyperslab((z, *(0 for _ in rest)), (1, *rest), op=h5py.h5s.SELECT_AND)
        if count := plane.get_select_npoints():
            fill = np.full(count, dataset.fillvalue, dataset.dtype)
            values = fill.copy()
            dataset.id.read(h5py.h5s.create_simple((count,)), plane, values)
            if values.tobytes() != fill.tobytes():
                return False
    return True


def _may_meet(h5py: Any, taken: Any, region: Any) -> bool:
    """Whether what is taken from a source reaches into the box round a region of it."""
    if not region.get_select_npoints():
        return False
    if taken.get_select_type() == h5py.h5s.SEL_HYPERSLABS:
        first, last = region.get_select_bounds()
        size = tuple(end + 1 - start for start, end in zip(first, last, strict=True))
        taken.select_hyperslab(first, size, op=h5py.h5s.SELECT_AND)
        return bool(taken.get_select_npoints())
    return True


def _inner_gaps(h5py: Any, source: Any, known: dict[tuple[str, str], list[_Gap]]) -> list[_Gap]:
    key = os.path.realpath(source.file.filename), source.name
    if key not in known:
        known[key] = []  # It may be its own source.
        known[key] = list(_gaps(h5py, source, known))
    return known[key]


def _gaps(h5py: Any, dataset: Any, known: dict[tuple[str, str], list[_Gap]]) -> Iterator[_Gap]:
    if not dataset.is_virtual:
        return
    layout = dataset.id.get_create_plist()
    for number in range(layout.get_virtual_count()):
        file_name, name = layout.get_virtual_filename(number), layout.get_virtual_dsetname(number)
        if "%b" in file_name + name:
            continue  # A pattern stands for as many sources as there are.
        file_name, name = file_name.replace("%%", "%"), name.replace("%%", "%")
        with _source(h5py, dataset, file_name, name) as source:
            if isinstance(source, h5py.Dataset):
                for region, cause in _inner_gaps(h5py, source, known):
                    if _may_meet(h5py, layout.get_virtual_srcspace(number), region):
                        yield _present_part(h5py, dataset, layout.get_virtual_vspace(number)), cause
                        break
                continue
        # HDF5 may find what this search did not, as after a change of the working directory.
        region = _present_part(h5py, dataset, layout.get_virtual_vspace(number))
        if _gives_only_fill(h5py, dataset, region):
            yield region, f"the virtual dataset {dataset.name!r} lacks its source {name!r} in {file_name!r}"


def missing_source(h5py: Any, item: Any) -> str | None:
    """What a dataset lacks, or any dataset in a group."""
    if not item:  # It is closed.
        return None
    known: dict[tuple[str, str], list[_Gap]] = {}

    def cause(_name: str, each: Any) -> str | None:
        gaps = _gaps(h5py, each, known) if isinstance(each, h5py.Dataset) else iter(())
        return next((gap[1] for gap in gaps), None)

    return item.visititems(cause) if isinstance(item, h5py.Group) else cause("", item)
