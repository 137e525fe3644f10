"""A reader's slip, or a scan that fails its checksum, gets an error that names the cause by every way in."""

import base64
import http.client
import json
import time
import zlib

import numpy as np
import pytest
from conftest import ask_member, wait_until
from test_python import mt
from web import Gateway

POINTS = [(0, 0, 0), (1, 20, 30), (5, 40, 35)]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=2, gateway=True)
    cluster("ingest", "phantom:7", "--name", "a", "--dims", "200,200,40")
    return cluster


@pytest.fixture(scope="module")
def gateway(cluster):
    return Gateway.of(cluster)


@pytest.fixture
def clients(cluster, gateway):
    with mt.connect(cluster.dir) as near, mt.connect(gateway.url, token=gateway.token) as far:
        yield near, far


def reformat_along(cluster, folder, text, **options):
    (folder / "path").write_bytes(text.encode())
    return cluster("slice", "a", "--path", folder / "path", "--width", 9, "-o", folder / "a.npy", **options)


@pytest.mark.parametrize(
    "text",
    [
        "0 0 0 2\n1 20 30 2\n5 40 35 2\n",  # With a radius.
        "0,0;1,20;5,40",
        "[[0, 0], [1, 20], [5, 40]]",
        "0,5;0,5;0,5\n1,5;20,5;30,5\n",  # With decimal commas.
        "0 0 0\n1 20\n5 40 35 30\n",
    ],
)
def test_points_that_are_not_three_numbers_each_are_not_regrouped(cluster, tmp_path, text):
    assert "x, y and z" in reformat_along(cluster, tmp_path, text, status=2).stderr


def test_a_path_is_read_in_its_usual_layouts(cluster, clients, tmp_path):
    expected = clients[0].open("a").slice(path=POINTS, width=9)
    for text in [
        "0,0,0, 1,20,30, 5,40,35\n",
        "0;0;0\n\n1;20;30\n5;40;35",
        json.dumps(POINTS, indent=2),
        json.dumps(np.ravel(POINTS).tolist(), indent=2),
        "\ufeff0,0,0\r\n1,20,30\r\n5,40,35\r\n",  # As Excel saves it.
    ]:
        reformat_along(cluster, tmp_path, text)
        assert np.array_equal(np.load(tmp_path / "a.npy"), expected)


def test_a_missing_file_of_points_is_not_a_missing_scan(cluster, tmp_path):
    failed = cluster("slice", "a", "--path", "absent.txt", "--width", 9, "-o", tmp_path / "a.png", status=2)
    assert "absent.txt" in failed.stderr


def test_a_start_past_the_paths_end_is_named(clients):
    for client in clients:
        with pytest.raises(mt.InvalidError, match="length of 9 .* start at 100"):
            client.open("a").slice(path=[(0, 0, 0), (9, 0, 0)], width=9, start=100)


@pytest.mark.parametrize(
    ("path", "status"),
    [("zarr/2/0/c/0/0/0", 422), ("voxels?version=2&size=1,1,1", 409), ("slice?version=1&min_version=2", 409)],
)
def test_a_version_that_is_yet_to_come_is_a_conflict(gateway, path, status):
    answer = gateway.get(f"/v1/scans/a/{path}")
    assert answer.status == status
    assert json.loads(answer.body)["error"] == "conflict"


def test_an_expired_link_does_not_blame_its_makers_token(gateway):
    link = json.loads(gateway.get("/v1/scans/a/link?expires_s=1").body)
    wait_until(lambda: time.time() >= link["expires_unix_s"] + 1)
    answer = gateway.get(link["path"] + "zarr.json")
    assert answer.status == 401
    assert b"the link has expired" in answer.body


def test_no_neuroglancer_link_is_made_without_a_site(clients):
    with pytest.raises(mt.InvalidError, match="site="):
        clients[1].open("a").neuroglancer_link(site="none")


def test_a_url_below_the_gateways_is_not_a_missing_scan(gateway, clients):
    for url in gateway.url + "v1", clients[1].open("a").link():
        with pytest.raises(mt.InvalidError, match="gateway's own URL"):
            mt.connect(url, token=gateway.token)


@pytest.mark.parametrize(
    "plane",
    [
        {"normal": "1,2,3"},
        {"normal": [[1, 2, 3]]},
        {"pixel": "1"},
        {"pixel": [1]},
        {"level": -1},
        {"mm": "false"},
        {"size": (8.5, 9)},
        {"size": None, "origin": (0, 0, 0), "u": (1, 0, 0), "v": (0, 1, 0)},
    ],
    ids=str,
)
def test_both_transports_refuse_an_option_by_its_keyword(clients, plane):
    for client in clients:
        with pytest.raises(mt.InvalidError, match=next(iter(plane))):
            client.open("a").slice(**plane)


def test_both_transports_take_any_kind_of_number(clients):
    plane = {"normal": range(1, 4), "fill": True, "pixel": np.float16(2), "level": np.uint8(1), "mm": 0}
    near, far = (client.open("a").slice(**plane) for client in clients)
    assert np.array_equal(near, far)
    assert (far[0, 0], far.level) == (1, 1)


def test_a_gzipped_export_is_whole_to_a_reader_of_one_gzip_member(clients, tmp_path):
    clients[0].export("a", tmp_path / "a.nii")
    plain = (tmp_path / "a.nii").read_bytes()
    for client in clients:
        client.export("a", tmp_path / "a.nii.gz")
        unpacked = zlib.decompress((tmp_path / "a.nii.gz").read_bytes(), wbits=31)
        assert len(unpacked) == len(plain)
        assert unpacked == plain


def change_checksum(cluster, name):
    """Gives the scan's catalog entry another checksum of its voxels, and seals the entry again."""
    key = f"scan/{name}".encode()
    fields = {"key": base64.b64encode(key).decode()}

    def entry():
        return base64.b64decode(ask_member(cluster.node_dir(0), "kv/range", fields)["kvs"][0]["value"])

    wait_until(lambda: json.loads(entry())["marked"])  # The controller has then made its last write.
    crc = cluster.json("info", name)["voxels_crc32"]
    text = entry().rpartition(b',"crc32"')[0]
    text = text.replace(b'"voxels_crc32":%d' % crc, b'"voxels_crc32":%d' % (crc ^ 1))
    text += b',"crc32":"%08x"}' % zlib.crc32(key + text)
    ask_member(cluster.node_dir(0), "kv/put", fields | {"value": base64.b64encode(text).decode()})
    assert cluster.json("info", name)["voxels_crc32"] == crc ^ 1


def test_an_export_that_fails_its_checksum_is_never_whole(cluster, gateway, clients, tmp_path):
    for name, depth in ("thin", 20), ("deep", 70):  # The gateway reads 31 planes before it answers.
        cluster("ingest", "phantom:7", "--name", name, "--dims", f"50,50,{depth}")
        change_checksum(cluster, name)
    answer = gateway.get("/v1/scans/thin/export?format=raw")
    assert answer.status == 500
    assert json.loads(answer.body)["error"] == "damaged"
    with pytest.raises(http.client.IncompleteRead):
        gateway.get("/v1/scans/deep/export?format=raw")
    for client in clients:
        for name in "thin", "deep":
            with pytest.raises(mt.Error, match="checksum"):
                client.export(name, tmp_path / "a.nii.gz")
    assert list(tmp_path.iterdir()) == []
