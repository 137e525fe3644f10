"""HDF5's virtual datasets, whose voxels are in other files."""

import h5py
import numpy as np
import pytest
from test_python import mt

PART = (2, 3, 4)


@pytest.fixture(scope="module")
def client(cluster):
    with mt.connect(cluster.dir) as client:
        yield client


def write_source(path, value):
    with h5py.File(path, "w") as file:
        file["data"] = np.full(PART, value, "u1")


def write_virtual(path, *sources, shape=PART):
    """The sources' planes take turns, and the last plane has no source."""
    layout = h5py.VirtualLayout((shape[0] * len(sources) + 1, *shape[1:]), "u1")
    for number, (file_name, name) in enumerate(sources):
        layout[number : -1 : len(sources)] = h5py.VirtualSource(str(file_name), name, shape)
    with h5py.File(path, "w") as file:
        file["own"] = np.zeros(PART, "u1")
        file.create_virtual_dataset("data", layout)
    return path


@pytest.mark.parametrize("lost", [("gone.h5", "data"), ("a.h5", "gone"), (".", "gone")])
def test_a_virtual_dataset_that_lacks_a_source_is_refused(client, tmp_path, lost):
    write_source(tmp_path / "a.h5", 1)
    inner = write_virtual(tmp_path / "inner.h5", ("a.h5", "data"), lost)
    outer = write_virtual(tmp_path / "outer.h5", ("inner.h5", "data"), shape=(5, *PART[1:]))
    for path in inner, outer:
        with h5py.File(path, "r") as file, pytest.raises(mt.InvalidError, match="lacks its source .*gone"):
            client.ingest("lacking", file["data"])


@pytest.mark.parametrize("opening", [{"mode": "r"}, {"mode": "r+"}, {"swmr": True}])
def test_blank_sources_are_found_wherever_hdf5_finds_them(client, tmp_path, monkeypatch, opening):
    for folder in "scan", "elsewhere":
        (tmp_path / folder).mkdir()
    for path in "scan/100%.h5", "scan/moved.h5", "elsewhere/far.h5", "here.h5":
        write_source(tmp_path / path, 0)
    monkeypatch.chdir(tmp_path)
    names = ["100%%.h5", tmp_path / "gone/moved.h5", tmp_path / "elsewhere/far.h5", "here.h5"]
    write_virtual(tmp_path / "scan/all.h5", *((name, "data") for name in names), (".", "own"))
    (tmp_path / "link.h5").symlink_to("scan/all.h5")
    for path in "scan/all.h5", "link.h5":
        with h5py.File(path, **opening) as file:
            assert not file["data"][...].any()  # HDF5 now has the sources open.
            assert client.ingest("blank", file["data"], replace=True)[...].shape == (11, 3, 4)


def test_a_source_that_only_hdf5_finds_is_stored(client, tmp_path, monkeypatch):
    write_source(tmp_path / "a.h5", [[[0]], [[7]]])
    write_virtual(tmp_path / "all.h5", ("a.h5", "data"))
    monkeypatch.chdir(tmp_path)
    with h5py.File("all.h5", "r") as file:
        monkeypatch.chdir("/")
        assert list(client.ingest("found", file["data"])[:, 0, 0]) == [0, 7, 0]


@pytest.mark.parametrize(("planes", "sound"), [(slice(0, 2), True), (slice(1, 3), False)])
def test_a_part_of_a_virtual_dataset_needs_only_its_own_sources(client, tmp_path, planes, sound):
    write_source(tmp_path / "a.h5", 1)
    whole, part = h5py.VirtualLayout((4, *PART[1:]), "u1"), h5py.VirtualLayout(PART, "u1")
    whole[:2], whole[2:] = (h5py.VirtualSource(name, "data", PART) for name in ("a.h5", "gone.h5"))
    part[...] = h5py.VirtualSource("whole.h5", "data", whole.shape)[planes]
    for name, layout in ("whole.h5", whole), ("part.h5", part):
        with h5py.File(tmp_path / name, "w") as file:
            file.create_virtual_dataset("data", layout)
    with h5py.File(tmp_path / "part.h5", "r") as file:
        if sound:
            assert client.ingest("part", file["data"])[...].all()
        else:
            with pytest.raises(mt.InvalidError, match="lacks its source .*gone"):
                client.ingest("too-much", file["data"])


def test_a_wrapper_hides_no_missing_source(client, tmp_path):
    write_source(tmp_path / "a.h5", 1)
    with h5py.File(write_virtual(tmp_path / "all.h5", ("a.h5", "data"), ("gone.h5", "data")), "r") as file:

        class Wrapper:
            shape, dtype = file["data"].shape, file["data"].dtype

            def __getitem__(self, box):
                return file["data"][box]

        with pytest.raises(mt.InvalidError, match="lacks its source"):
            client.ingest("wrapped", Wrapper())
        with pytest.warns(mt.DoubtWarning, match="stored blank"):
            scan = client.ingest("wrapped", Wrapper(), absent_is_blank=True)
        assert list(scan[:, 0, 0]) == [1, 0, 1, 0, 0]


@pytest.mark.xfail(reason="the wrapper holds no open file", raises=pytest.fail.Exception, strict=True)
def test_a_wrapper_that_opens_its_file_for_each_read_hides_no_missing_source(client, tmp_path):
    write_source(tmp_path / "a.h5", 1)
    path = write_virtual(tmp_path / "all.h5", ("a.h5", "data"), ("gone.h5", "data"))

    class Wrapper:
        shape, dtype = (5, *PART[1:]), np.dtype("u1")

        def __getitem__(self, box):
            with h5py.File(path, "r") as file:
                return file["data"][box]

    with pytest.raises(mt.InvalidError, match="lacks its source"):
        client.ingest("reopened", Wrapper())
