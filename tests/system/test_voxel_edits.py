"""An edited scan is what an ingest of the edited array would be, on the nodes and through a gateway."""

import gzip
import json
import multiprocessing

import numpy as np
import pytest
from conftest import wait_until
from test_python import mt
from web import Gateway, query

OCTETS = {"Content-Type": "application/octet-stream"}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=4, gateway=True)


@pytest.fixture(scope="module")
def native(cluster):
    with mt.connect(cluster.dir) as client:
        yield client


@pytest.fixture(scope="module")
def gateway(cluster):
    token = cluster.json("token", "create", "laptop", "--role", "ingest")["token"]
    return Gateway(cluster.status()["gateway"], token)


@pytest.fixture(scope="module")
def remote(gateway):
    with mt.connect(gateway.url, token=gateway.token) as client:
        yield client


@pytest.fixture(params=["native", "remote"])
def client(request):
    return request.getfixturevalue(request.param)


def noise(random, shape, dtype):
    return random.integers(0, 250, shape).astype(dtype)


def store(client, name, array, **options):
    return client.ingest(name, array, replace=True, metadata="drop", **options)


def assert_as_ingested(client, scan, array, **options):
    fresh = store(client, "fresh", array, **options)
    assert (scan.info.digest, scan.info.crc32) == (fresh.info.digest, fresh.info.crc32)
    for level, wanted in zip(scan.levels, fresh.levels, strict=True):
        assert np.array_equal(level[...], wanted[...])
    plane = {"origin": (0, 0, 3), "u": (1, 0.1, 0.2), "v": (0, 1, 0.3), "size": (150, 90)}
    assert np.array_equal(scan.slice(**plane), fresh.slice(**plane), equal_nan=True)


@pytest.mark.parametrize(
    ("shape", "dtype", "options"),
    [
        ((63, 94, 151), "int16", {}),
        ((32, 125, 130), "uint32", {"labels": True}),
        ((1, 70, 129), "float32", {}),
        ((33, 64, 131, 3), "uint8", {}),
        ((35, 62, 300), "uint8", {"spacing": (1, 1, 5)}),
    ],
)
def test_random_edits_give_the_levels_and_checksums_of_an_ingest(native, shape, dtype, options):
    random = np.random.default_rng(len(shape) + shape[0])
    array = noise(random, shape, dtype)
    scan = store(native, "random", array, **options)
    for _ in range(7):
        with scan.edit() as draft:
            for _ in range(2):
                starts = [min(random.choice([30, 31, 32, 62, random.integers(n)]), n - 1) for n in shape[:3]]
                key = tuple(slice(at, at + random.choice([1, 2, 33])) for at in starts)
                draft[key] = array[key] = noise(random, array[key].shape, dtype)
        assert draft.scan.version == scan.version + 1
        scan = draft.scan
    assert_as_ingested(native, scan, array, **options)
    with scan.edit() as draft:
        draft[...] = array[...] = noise(random, shape, dtype)
    assert_as_ingested(native, draft.scan, array, **options)


def test_an_edit_changes_nothing_if_it_fails_or_is_overtaken(client):
    scan = store(client, "raced", np.zeros((40, 40, 40), "uint8"))
    with pytest.raises(mt.InvalidError, match="300"), scan.edit() as draft:
        draft[0] = 1
        draft[1] = 300
    late = scan.edit()
    late[2] = 2
    with pytest.raises(mt.BadIndexError):
        late[::2] = 2
    with scan.edit() as draft:
        draft[3, ..., -1] = 3
    with pytest.raises(mt.ConflictError):
        late.commit()
    with pytest.raises(mt.ConflictError):
        draft[0] = 1
    assert np.argwhere(client.open("raced")[...]).tolist() == [[3, y, 39] for y in range(40)]


def test_levels_that_a_correction_withholds_are_edited_too(native):
    array = noise(np.random.default_rng(1), (20, 70, 140), "uint8")
    store(native, "flag", array)
    with native.correct("flag", labels=True).edit() as draft:
        draft[3:8, 5:41, 7:99] = array[3:8, 5:41, 7:99] = 7
    native.rename("flag", "renamed")
    assert_as_ingested(native, native.correct("renamed", labels=False), array)


def fill(draft, k):
    draft[20 * k : 20 * k + 20, 5:70] = k + 1


@pytest.mark.parametrize("blank", [True, False])
def test_workers_fill_their_own_blocks_of_one_draft(client, native, blank):
    array = np.full((70, 80, 90), 0 if blank else 9, "uint16")
    scan = store(client, "shared", array, spacing=(1, 2, 3), labels=True)
    draft = client.create("shared", scan, "uint16", replace=True, labels=True) if blank else scan.edit()
    with draft, multiprocessing.get_context("fork").Pool(3) as workers:
        workers.starmap_async(fill, [(draft, k) for k in range(3)]).get(timeout=10)
        client.draft("shared", draft.id)[19:21] = 5
        assert client.open("shared").version == scan.version
    for k in range(3):
        fill(array, k)
    array[19:21] = 5
    assert_as_ingested(native, draft.scan, array, spacing=(1, 2, 3), labels=True)
    assert native.drafts("shared") == []


class Flaky:
    """An array of three boxes, whose last cannot be read at first."""

    def __init__(self):
        self.array = np.broadcast_to(np.arange(70, dtype="uint32")[:, None, None], (70, 350, 380))
        self.shape, self.dtype, self.reads = self.array.shape, self.array.dtype, []

    def __getitem__(self, key):
        self.reads.append(key[0].start)
        if key[0].start == 62 and self.reads.count(62) == 1:
            raise OSError("the lid was closed")
        return self.array[key]


def test_an_upload_resumes(remote, native):
    flaky = Flaky()
    with pytest.raises(OSError, match="lid"):
        remote.ingest("upload", flaky, fingerprint="1", tags={"site": "a=b"})
    scan = remote.ingest("upload", flaky, fingerprint="1", tags={"site": "a=b"})
    assert (sorted(flaky.reads), scan.info.attributes) == ([0, 31, 62, 62], {"site": "a=b"})
    assert scan.info.digest == store(native, "fresh", flaky.array).info.digest


def test_the_gateway_checks_what_is_uploaded(cluster, gateway, native):
    begun = gateway.post("/v1/scans/http/drafts", query(volume='{"dims": [2, 1, 1], "type": "uint8"}'))
    path = f"/v1/scans/http/drafts/{json.loads(begun.body)['id']}"

    def put(box, body, token=None, **headers):
        return gateway.get(f"{path}/voxels?{box}", token, "POST", body, **OCTETS, **headers).status

    packed = {"Content-Encoding": "gzip"}
    assert put("size=2,1,1", b"abc") == put("start=1,0,0&size=2,1,1", b"ab") == 400
    assert (
        put("size=2,1,1&typo=1", bytes(10**7)) == put("size=2,1,1", gzip.compress(bytes(99)), **packed) == 400
    )
    assert put("start=4294967295,0,0&size=2,1,1", b"ab") == put("size=0,1,1", b"") == 400
    assert put("size=2,1,1", b"", **{"Content-Length": str(2**26 + 1)}) == 413
    assert put("size=2,1,1", b"ab", "no token") == 401
    assert put("size=2,1,1", b"ab", Gateway.of(cluster).token) == 403
    assert put("size=2,1,1", gzip.compress(b"ab"), **packed) == 200
    assert gateway.get(f"{path}/commit").status == 400
    assert [gateway.post(f"{path}/commit", "").status for _ in range(2)] == [200, 409]
    assert native.open("http")[...].tobytes() == b"ab"


def test_edits_go_on_without_a_node_and_are_repaired_and_backed_up(cluster, native, tmp_path):
    random = np.random.default_rng(2)
    array = noise(random, (70, 100, 130), "uint16")
    scan = store(native, "kept", array)
    for k in range(3):
        with scan.edit() as draft:
            draft[25 * k] = array[25 * k] = k
        scan = draft.scan
        if k == 0:
            cluster.kill(3)
    cluster.wipe(3)
    cluster.up()
    wait_until(lambda: cluster.run("status", "--check", status=None).returncode == 0, 60)
    cluster.kill(2)
    assert np.array_equal(native.open("kept")[...], array)
    cluster.run("backup", tmp_path / "backup")
    cluster.run("rm", "kept", "--purge")
    cluster.run("restore", tmp_path / "backup", "kept")
    assert native.open("kept").info.digest == scan.info.digest
    cluster.up()
