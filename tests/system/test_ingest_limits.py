"""What an ingest can and cannot notice.

A test of an open fault calls pytest.fail on that fault, so that no other failure is excused.
"""

import os
import subprocess
from types import SimpleNamespace

import numpy as np
import pytest
from conftest import freeze, wait_until
from PIL import Image
from test_backups import copies
from test_drafts import raw_file
from test_python import mt


def known(reason):
    return pytest.mark.xfail(reason=reason, raises=pytest.fail.Exception, strict=True)


def test_a_repeated_share_does_not_report_a_rotten_scan_as_committed(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    command = [*raw_file(tmp_path / "a.raw"), "--name", "a", "--replace", "--share"]
    cluster(*command, "0/2")
    cluster(*command, "1/2")
    places = copies(cluster)
    for extent, path, offset in places:
        if extent == min(places)[0]:
            with path.open("r+b") as file:
                byte = os.pread(file.fileno(), 1, offset)[0]
                os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)
    assert not cluster.json(*command, "0/2")["committed"]
    assert cluster.json(*command, "1/2")["version"] == 2
    assert cluster.json(*command, "0/2")["version"] == 2


def test_a_repeated_share_does_not_wait_for_a_hung_holder_in_each_run_of_reads(start_cluster):
    cluster = start_cluster(nodes=3)
    cluster("settings", "--lost-after-s", 3600)
    # Its 2,048 extents take over 40 runs, and each wait would take seconds.
    command = ["ingest", "phantom:1", "--dims", "1024,1024,33", "--name", "a", "--share"]
    cluster(*command, "0/2")
    cluster(*command, "1/2")
    freeze(cluster.pid(2))
    try:
        assert cluster.json(*command, "0/2", timeout=90)["version"] == 1
    finally:
        cluster.resume(2)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_another_users_paused_copy_does_not_look_finished(cluster, tmp_path):
    path = tmp_path / "a.raw"
    with path.open("wb", 0) as copy:
        copy.truncate(64**3)
        copy.write(b"a" * 4096)
        os.chown(path, 65534, 65534)
        ingest = [cluster.binary, "ingest", path, "--dims", "64,64,64", "--type", "uint8", "--dry-run"]
        done = subprocess.run(
            ["setpriv", "--bounding-set", "-lease", "--inh-caps", "-lease", *ingest],
            capture_output=True,
            text=True,
            check=False,
        )
    assert "open for writing" in done.stdout


@known("a finished file that ends in zeros looks the same")
def test_a_paused_copy_whose_writer_and_holes_cannot_be_seen_does_not_look_finished(cluster, tmp_path):
    path = tmp_path / "a.raw"
    path.write_bytes((b"a" * 4096).ljust(64**3, b"\0"))  # As NFS before 4.2 shows another machine's copy.
    done = cluster("ingest", path, "--dims", "64,64,64", "--type", "uint8", "--dry-run", status=None)
    if done.returncode == 0 and "writ" not in done.stdout + done.stderr:
        pytest.fail("there is no refusal and no doubt")
    assert "writ" in done.stdout + done.stderr


@known("a count from 1 has the same names")
def test_positions_that_end_at_minus_one_are_stored_rising(cluster, tmp_path):
    for z in range(3):
        Image.new("L", (8, 8), z).save(tmp_path / f"sec{z - 3}.png")
    cluster("ingest", tmp_path, "--name", "sections")
    with mt.connect(cluster.dir) as client:
        if list(client.open("sections")[:, 0, 0]) != [0, 1, 2]:
            pytest.fail("they are reversed")


def test_a_scan_with_no_spacing_does_not_replace_one_with_it_unasked(cluster):
    voxels = np.ones((4, 4, 4), "u1")
    with mt.connect(cluster.dir) as client:
        bare = client.ingest("bare", voxels)
        client.ingest("spaced", voxels, spacing=(1, 1, 2))
        for source, options in (bare, {}), ("phantom:1", {"dims": (4, 4, 4)}):
            with pytest.raises(mt.InvalidError, match="lose its spacing"):
                client.ingest("spaced", source, replace=True, **options)
        assert client.ingest("spaced", bare, replace=True, metadata="keep").info.spacing == (1, 1, 2)
        assert client.ingest("bare", client.open("spaced"), replace=True).info.spacing == (1, 1, 2)
        client.correct("bare", tags={"project": "knee"})
        with pytest.raises(mt.InvalidError, match="tag project"):
            client.ingest("bare", client.open("spaced"), replace=True)
        assert (
            client.ingest("bare", client.open("spaced"), replace=True, metadata="drop").info.attributes == {}
        )


def test_the_last_share_stores_the_parts_whose_draft_has_expired(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    command = [*raw_file(tmp_path / "a.raw"), "--name", "a", "--share"]
    cluster(*command, "1/3")
    cluster(*command, "2/3")
    cluster("settings", "--keep-drafts-s", 0, "--abandon-after-s", 6)
    with mt.connect(cluster.dir) as client:
        wait_until(lambda: not client.drafts(), 90)
    cluster("settings", "--keep-drafts-s", 600)
    assert [cluster.json(*command, f"{share}/3")["version"] for share in range(3)] == [1, 1, 1]
    cluster("export", "a", "-o", tmp_path / "b.raw")
    assert (tmp_path / "b.raw").read_bytes() == (tmp_path / "a.raw").read_bytes()


class Rewritten:
    """A lazy array that another program fills with ones as soon as its first planes have been read."""

    shape, dtype = (300, 64, 64), np.dtype("u1")

    def __init__(self):
        self.value = 0

    def __getitem__(self, box):
        piece, self.value = np.full(self.shape, self.value, "u1")[box], 1
        return piece


class LikeDask(Rewritten):
    __dask_graph__ = None


@pytest.mark.parametrize("fingerprint", ["", "ones"])
@pytest.mark.parametrize("kind", ["store", "file", "chunking", "xindexes", "__dask_graph__", "own_class"])
def test_an_array_that_changes_during_its_ingest_is_refused(cluster, kind, fingerprint):
    array = Rewritten()
    setattr(array, kind, None)  # As in Zarr's, h5py's, netCDF4's, xarray's and Dask's arrays.
    array.chunks = None
    with mt.connect(cluster.dir) as client:
        with pytest.raises(mt.InvalidError, match="changed while"):
            client.ingest(f"is-{kind}{fingerprint}", array, fingerprint=fingerprint)
        assert client.ingest(f"is-{kind}{fingerprint}", array)[...].all()


def test_a_change_after_the_first_planes_is_refused_too(cluster):
    class Late(Rewritten):
        def __getitem__(self, box):
            self.value |= box[0].start > 150
            return np.full(self.shape, self.value, "u1")[box]

    with mt.connect(cluster.dir) as client, pytest.raises(mt.InvalidError, match="changed while"):
        client.ingest("late", Late(), memory_mb=20)


@pytest.mark.parametrize("in_file", [True, False])
def test_a_numpy_array_that_changes_is_refused(cluster, tmp_path, in_file):
    mapped = np.memmap(tmp_path / "a.raw", "u1", "w+", shape=(40, 8, 8))
    mapped = mapped if in_file else np.array(mapped)

    class View(np.ndarray):
        def __getitem__(self, box):
            piece, mapped[...] = mapped[box].copy(), 1
            return piece

    with mt.connect(cluster.dir) as client, pytest.raises(mt.InvalidError, match="changed while"):
        client.ingest("view", np.asarray(mapped).view(View))


@pytest.mark.parametrize("kind", ["dask", "xindexes"])
def test_a_computed_array_is_read_once_on_request(cluster, kind):
    planes = []

    class Computed(LikeDask):
        def store(self):
            """Dask's arrays have this method."""

        def __getitem__(self, box):
            planes.extend(range(self.shape[0])[box[0]])
            return np.ones(self.shape, "u1")[box]

    array = Computed()
    vars(array).update({kind: {}, "chunks": ((300,), (64,), (64,))})  # The second is xarray's over Dask.
    with mt.connect(cluster.dir) as client:
        client.ingest(f"once-{kind}", array, read_once=True)
    assert planes == list(range(300))


def test_a_source_that_ignores_its_index_is_not_used_up(cluster):
    volumes = np.random.default_rng(1).integers(0, 256, (3, *Rewritten.shape), "u1")
    planes = iter(np.concatenate(volumes))

    class Stream(Rewritten):
        def __getitem__(self, box):
            return np.stack([next(planes) for _ in range(box[0].start, box[0].stop)])

    with mt.connect(cluster.dir) as client:
        for number, volume in enumerate(volumes):
            scan = client.ingest(f"stream-{number}", Stream(), read_once=True)
            assert np.array_equal(scan[...], volume)
            assert not scan.info.doubts


def test_a_source_whose_file_is_a_pipe_is_read_once(cluster, tmp_path):
    volume = np.random.default_rng(1).integers(0, 256, Rewritten.shape, "u1")
    volume.tofile(tmp_path / "a.raw")

    class Piped(Rewritten):
        def __getitem__(self, box):
            planes = volume[box]
            return np.frombuffer(self.file.read(planes.size), "u1").reshape(planes.shape)

    source = Piped()
    with (
        subprocess.Popen(["cat", tmp_path / "a.raw"], stdout=subprocess.PIPE) as cat,
        mt.connect(cluster.dir) as client,
    ):
        source.file = cat.stdout
        assert np.array_equal(client.ingest("piped", source)[...], volume)


@pytest.mark.parametrize("kind", ["noise", "stream"])
def test_an_array_that_does_not_repeat_itself_is_refused_at_once(cluster, kind):
    starts = []

    class Once(LikeDask):
        def __getitem__(self, box):
            starts.append(box[0].start)
            if kind == "stream" and starts.count(starts[-1]) > 1:
                raise EOFError
            return np.full(self.shape, len(starts), "u1")[box]

    with mt.connect(cluster.dir) as client:
        with pytest.raises(EOFError if kind == "stream" else mt.InvalidError) as refusal:
            client.ingest(kind, Once())
        assert "read_once=True" in str([refusal.value, getattr(refusal.value, "__notes__", "")])
        assert starts == [0, 0]
        starts.clear()
        assert client.ingest(kind, Once(), read_once=True)[...].all()


class Zarr(Rewritten):
    """As in zarr-python 2, with sevens and zeros in its first planes, in a store that cannot be listed."""

    store, nchunks = None, 30

    def __init__(self, written, fill_value=None):
        self.written, self.fill_value = written, fill_value

    @property
    def nchunks_initialized(self):
        raise PermissionError

    def view(self, fill_value):
        return Zarr(self.written, fill_value)

    def __getitem__(self, box):
        whole = np.full(self.shape, 99 if self.fill_value is None else self.fill_value, "u1")
        whole[: self.written] = [7, 0] * 32
        return whole[box]


class Zarr3(Rewritten):
    """As in zarr-python 3, with sevens and zeros in its first planes."""

    store = store_path = None

    def __init__(self, written, fill_value=None):
        self.fill_value = fill_value
        self.metadata = SimpleNamespace(to_dict=lambda: {"written": written, "fill_value": fill_value})
        self.voxels = Zarr(written, fill_value or 0)

    @classmethod
    def from_dict(cls, _store_path, metadata):
        return cls(**metadata)

    def __getitem__(self, box):
        return self.voxels[box]


def test_a_zarr_with_no_fill_value_needs_consent_if_its_library_leaves_chunks_out(cluster):
    with mt.connect(cluster.dir) as client:
        assert not client.ingest("whole-3", Zarr3(300)).info.doubts
        with pytest.raises(mt.InvalidError, match="absent_is_blank=True"):
            client.ingest("lacking-3", Zarr3(290))
        assert (
            client.ingest("lacking-3", Zarr3(290), share=(1, 2), fingerprint="lacking", absent_is_blank=True)
            is None
        )
        with pytest.warns(mt.DoubtWarning, match="absent chunks"):  # The other share met them.
            scan = client.ingest(
                "lacking-3", Zarr3(290), share=(0, 2), fingerprint="lacking", absent_is_blank=True
            )
        assert np.array_equal(scan[...], Zarr3(290)[...])


def test_a_zarr_with_no_fill_value_is_refused_if_it_lacks_chunks(cluster):
    with mt.connect(cluster.dir) as client:
        with pytest.raises(mt.InvalidError, match="chunks are absent"):
            client.ingest("lacking", Zarr(290))
        for name, array in ("whole", Zarr(300)), ("filled", Zarr(290).view(fill_value=0)):
            scan = client.ingest(name, array)
            assert np.array_equal(scan[...], array[...])
            assert not scan.info.doubts
