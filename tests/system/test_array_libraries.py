"""Arrays of other libraries: the names of their axes, and the parts that they lack."""

import json
from types import SimpleNamespace

import dask.array
import h5py
import numpy as np
import pytest
import zarr
from test_python import mt
from test_virtual_datasets import write_source, write_virtual

ZYX = np.random.default_rng(1).integers(1, 256, (9, 40, 52), "u1")


@pytest.fixture(scope="module")
def client(cluster):
    with mt.connect(cluster.dir) as client:
        yield client


class Named:
    def __init__(self, voxels, **names):
        self.voxels, self.shape, self.dtype = voxels, voxels.shape, voxels.dtype
        vars(self).update(names)

    def __getitem__(self, box):
        return self.voxels[box]


@pytest.mark.parametrize(
    "array",
    [
        Named(ZYX.T, dims=("x", "y", "z")),  # xarray
        Named(ZYX.transpose(1, 2, 0), dimensions=("Y", "X", "Z")),  # netCDF
        Named(ZYX.transpose(1, 2, 0), dims=("y", "x", "dim_2")),
        Named(ZYX, dims=("dim_0", "dim_1", "dim_2")),
        Named(ZYX.T[..., None], domain=SimpleNamespace(labels=("x", "y", "z", "channel"))),  # TensorStore
        Named(ZYX.T, metadata=SimpleNamespace(dimension_names=("x", None, "z"))),  # Zarr 3
        Named(ZYX[None, None], axes="TCZYX"),
        Named(ZYX, dims=("z", "y", "x"), xindexes={}, attrs={"axes": "xyz"}),
    ],
)
def test_named_axes_are_obeyed(client, array):
    assert np.array_equal(client.ingest("named", array, replace=True)[...], ZYX)


def test_hdf5_and_zarr_name_their_axes(client, tmp_path):
    stored = zarr.array(ZYX.T)
    stored.attrs["_ARRAY_DIMENSIONS"] = ["x", "y", "z"]
    with h5py.File(tmp_path / "a.h5", "w") as file:
        labelled, scaled, tagged = (file.create_dataset(name, data=ZYX.T) for name in "abc")
        for axis, name in enumerate("xyz"):
            labelled.dims[axis].label = name
            file.create_dataset(name, data=np.arange(ZYX.T.shape[axis])).make_scale()
            scaled.dims[axis].attach_scale(file[name])
        tagged.attrs["axistags"] = json.dumps({"axes": [{"key": name} for name in "xyz"]})
        for array in stored, labelled, scaled, tagged:
            assert np.array_equal(client.ingest("named", array, replace=True)[...], ZYX)


def test_colour_may_be_any_axis(client):
    colours = np.stack([ZYX, ZYX // 2, ZYX // 3], -1)
    assert np.array_equal(client.ingest("colours", Named(colours.T, dims=("rgb", *"xyz")))[...], colours)


@pytest.mark.parametrize("names", [("time", "y", "x"), ("y", "x", "channel"), ("energy", "y", "x"), "zyy"])
def test_no_other_axis_is_taken_for_depth(client, names):
    with pytest.raises(mt.InvalidError, match="name"):
        client.ingest("flat", Named(ZYX, dims=tuple(names)))


def test_named_time_points_and_channels_are_frames(client):
    frames = np.arange(1, 7, dtype="u1").reshape(2, 3, 1, 1, 1) ^ ZYX
    scan = client.ingest(
        "frames", Named(frames.transpose(4, 3, 1, 2, 0), dims=("x", "y", "channel", "z", "time"))
    )
    assert np.array_equal(scan[...], frames)


def test_a_change_in_a_later_frame_is_refused(client):
    class Changing(Named):
        def __getitem__(self, box):
            piece = self.voxels[box].copy()
            self.voxels[1] += box[0].start == 2
            return piece

    with pytest.raises(mt.InvalidError, match="changed while"):
        client.ingest("changing", Changing(np.stack([ZYX] * 3), dims=tuple("tzyx")))


def test_dask_hides_no_missing_source(client, tmp_path):
    write_source(tmp_path / "a.h5", 1)
    with h5py.File(write_virtual(tmp_path / "all.h5", ("a.h5", "data"), ("gone.h5", "data")), "r") as file:
        with pytest.raises(mt.InvalidError, match="lacks its source"):
            client.ingest("dask", (dask.array.from_array(file["data"], chunks=2) + 1)[::-1])
        assert client.ingest("dask", dask.array.from_array(file["own"], chunks=2) + 1)[...].all()


def test_dask_hides_no_absent_chunk(client):
    stored = zarr.create(ZYX.shape, chunks=(3, 40, 52), dtype="u1", fill_value=None)
    stored[:6] = ZYX[:6]
    with pytest.raises(mt.InvalidError, match="chunks are absent"):
        client.ingest("chunks", dask.array.from_zarr(stored)[:, ::-1])
    stored[6:] = ZYX[6:]
    assert np.array_equal(client.ingest("chunks", dask.array.from_zarr(stored)[:, ::-1])[...], ZYX[:, ::-1])
