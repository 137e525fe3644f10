"""OME-Zarr from a gateway, and links to it, as other projects' readers and browsers see them."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote, urlsplit

import numpy as np
import numpy_model
import pytest
from conftest import wait_until
from test_format_peers import PEER_PYTHON
from test_format_peers import pytestmark as needs_peers
from test_python import mt
from web import Gateway, another_gateway

NEUROGLANCER = os.environ.get("MICROTOME_NEUROGLANCER")  # The folder with its index.html.
DIMS = (150, 131, 70)
# Sagittal, and running towards the feet: the image's x, y and z are the scan's z, x and mirrored y.
SAGITTAL = [[0, 0, 2, 10], [0.5, 0, 0, -20], [0, -0.5, 0, 30], [0, 0, 0, 1]]
OBLIQUE = [[0.6, -0.8, 0, 10], [0.8, 0.6, 0, -20], [0, 0, 2, 30], [0, 0, 0, 1]]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=3, gateway=True)


@pytest.fixture(scope="module")
def client(cluster):
    with mt.connect(cluster.dir) as client:
        yield client


@pytest.fixture(scope="module")
def gateway(cluster):
    return Gateway.of(cluster)


@pytest.fixture(scope="module")
def volume(client):
    volume = numpy_model.noise("int16", 1, DIMS)
    client.ingest("ct", volume, affine=SAGITTAL, slope=2, intercept=-1024)
    client.ingest("ct-2", volume[:9])
    return volume


def zarr_path(scan):
    return f"/v1/scans/{quote(scan.name, safe='')}/zarr/{scan.version}/"


def read_with_peers(url, token, folder, meanwhile=lambda: None):
    command = [
        PEER_PYTHON,
        Path(__file__).parents[1] / "formats/zarr_readers.py",
        url,
        token,
        folder / "read.npz",
    ]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as peers:
        assert peers.stdout.readline() == b"open\n"
        meanwhile()
    assert peers.returncode == 0
    return dict(np.load(folder / "read.npz"))


def placement(gateway, scan, level):
    """The scale and the translation, as x, y and z."""
    group = json.loads(gateway.get(zarr_path(scan) + "zarr.json").body)
    assert group["attributes"]["ome"]["version"] == "0.5"
    dataset = group["attributes"]["ome"]["multiscales"][0]["datasets"][level]
    return [np.array(step[step["type"]][:-4:-1]) for step in dataset["coordinateTransformations"]]


@needs_peers
def test_each_voxel_of_each_level_is_in_its_place(cluster, client, gateway, volume, tmp_path):
    scan = client.open("ct")
    read = read_with_peers(cluster.json("link", "ct")["url"], "", tmp_path)
    for number, level in enumerate(scan.levels):
        assert np.array_equal(read[f"zarr {number}"], read[f"tensorstore {number}"])
        scale, translation = placement(gateway, scan, number)
        z, y, x = np.indices(level.shape).reshape(3, -1)
        in_mm = (np.array(level.info.affine) @ [x, y, z, np.ones_like(x)])[:3].T
        i, j, k = np.rint((in_mm - translation) / scale).astype(int).T
        assert np.allclose(np.stack([i, j, k], 1) * scale + translation, in_mm)
        assert np.array_equal(read[f"zarr {number}"][k, j, i], level[...].ravel())


@needs_peers
def test_an_oblique_colour_scan_keeps_its_order(client, gateway, tmp_path):
    colours = numpy_model.noise("rgb8", 2, (70, 63, 5))
    scan = client.ingest("é %41?", colours, affine=OBLIQUE)
    read = read_with_peers(gateway.url[:-1] + zarr_path(scan), gateway.token, tmp_path)
    for library in "zarr", "tensorstore":
        assert np.array_equal(read[f"{library} 0"], np.moveaxis(colours, 3, 0))
    assert np.allclose(placement(gateway, scan, 0), [(1, 1, 2), (0, 0, 0)])
    group = json.loads(gateway.get(zarr_path(scan) + "zarr.json").body)
    assert group["attributes"]["microtome"]["affine"] == OBLIQUE


@needs_peers
def test_readers_raise_once_the_version_is_gone(cluster, client, gateway, volume, tmp_path):
    client.ingest("brief", volume[:9])
    url = cluster.json("link", "brief")["url"]

    def replace():
        client.ingest("brief", volume[:9], replace=True)
        wait_until(lambda: gateway.get(urlsplit(url).path + "0/c/0/0/0").status == 422)

    for key, outcome in read_with_peers(url, "", tmp_path, replace).items():
        assert "422" in str(outcome), key


def test_a_chunk_is_never_answered_with_a_status_that_readers_take_for_zeros(
    cluster, client, gateway, volume
):
    old = client.ingest("gone", volume[:9])
    new = client.ingest("gone", volume[:9], replace=True)
    confined = cluster.json("token", "create", "other", "--prefix", "x")["token"]
    statuses = {"0/c/0/0/0": 200, "/0//c/0/0/0": 200, "0/c/1/0/0": 400, "9/c/0/0/0": 400, "0/c/0/0": 400}
    statuses |= {"0/c/0/0/-1": 400, "0/zarr.json": 200, "9/zarr.json": 404, ".zattrs": 404, "": 404}
    statuses |= {"0/c/0/0/0?real=true": 400, "0/c/0/0/0?version=7": 409, "zarr.json?version=2": 200}
    assert {key: gateway.get(zarr_path(new) + key).status for key in statuses} == statuses
    assert gateway.get(zarr_path(new) + "0/c/0/0/0", confined).status == 401
    for key in "zarr.json", "0/c/0/0/0":
        assert gateway.get(zarr_path(old) + key).status == 422
    client.remove("gone")
    wait_until(lambda: gateway.get(zarr_path(new) + "0/c/0/0/0").status == 422)


def test_an_outage_is_a_503(start_cluster):
    cluster = start_cluster(nodes=3, gateway=True)
    cluster("ingest", "phantom:1", "--name", "a", "--dims", "70,70,70")
    gateway = Gateway.of(cluster)
    assert gateway.get("/v1/scans/a/zarr/1/0/c/0/0/0").status == 200
    cluster.kill_all()
    with ThreadPoolExecutor(200) as pool:
        answers = list(pool.map(gateway.get, ["/v1/scans/a/zarr/1/0/c/0/0/0"] * 200))
    assert {answer.status for answer in answers} == {503}


def test_a_link_reads_one_scan_until_it_or_its_token_ends(cluster, gateway, volume):
    token = cluster.json("token", "create", "ann", "--expires", "1h")

    def link(query=""):
        return json.loads(gateway.get(f"/v1/scans/ct/link{query}", token["token"]).body)

    lasting, brief = link(), link("?expires_s=1")
    assert lasting["expires_unix_s"] == token["expires_unix_s"]
    assert "30 days" in link("?expires_s=9999999")["message"]
    assert gateway.get(lasting["path"] + "0/c/0/0/0", "ignored").status == 200
    for path in (
        "/v1/scans",
        "/v1/scans/ct-2",
        "/v1/scans/ct-2/link",
        "/v1/scans/ct-2/voxels?version=1&size=1,1,1",
    ):
        assert gateway.get(path, lasting["token"]).status == 403
    wait_until(lambda: gateway.get(brief["path"] + "0/c/0/0/0").status == 401)
    assert gateway.get(lasting["path"] + "zarr.json").status == 200
    assert [each["name"] for each in cluster.json("token", "list")["tokens"]].count("ann") == 1
    cluster("token", "revoke", "ann")
    wait_until(lambda: gateway.get(lasting["path"] + "0/c/0/0/0").status == 401)

    logs = "".join(log.read_text() for log in cluster.dir.glob("node-*/node.log"))
    assert '"ann" made a link to "ct" version 1' in logs
    assert any('"ann" copied "ct"' in line and "by a link" in line for line in logs.splitlines())
    assert lasting["token"] not in logs + "".join(
        log.read_text() for log in cluster.dir.glob("**/gateway*.log")
    )


def test_a_link_does_not_name_the_patient(cluster, gateway):
    cluster("ingest", "phantom:1", "--name", "named", "--dims", "9,9,9", "--tag", "patient_name=Doe")
    link = cluster.json("link", "named")
    assert b"Doe" in gateway.get("/v1/scans/named").body
    for path in "", "/levels", "/zarr/1/zarr.json":
        answer = gateway.get(f"/v1/scans/named{path}", link["token"])
        assert (answer.status, b"Doe" in answer.body) == (200, False)


def test_only_listed_origins_may_read_and_only_zarr(cluster, gateway, volume):
    assert "an origin is" in cluster("gateway", "--allow-origin", "https://a.example/x", status=2).stderr
    with another_gateway(cluster, gateway.token, "--allow-origin", "HTTPS://A.example:443/") as shared:

        def allowed(path, origin="https://a.example", **options):
            return shared.get(path, Origin=origin, **options).headers["Access-Control-Allow-Origin"]

        chunk = "/v1/scans/ct/zarr/1/0/c/0/0/0"
        assert (
            allowed(chunk)
            == allowed(chunk, method="OPTIONS")
            == allowed(chunk, token="x")
            == "https://a.example"
        )
        assert (
            allowed(chunk, "https://b.example")
            is allowed("/v1/scans")
            is allowed("/v1/scans/ct/link")
            is None
        )


def test_no_page_is_given_a_link_unless_it_is_named(cluster, gateway, volume):
    link = json.loads(gateway.get("/v1/scans/ct/link").body)
    assert link["neuroglancer_url"] is cluster.json("link", "ct")["neuroglancer_url"] is None
    answer = gateway.get(link["path"] + "zarr.json", Origin="https://neuroglancer-demo.appspot.com")
    assert answer.headers["Access-Control-Allow-Origin"] is None
    assert "--site" in cluster("link", "ct", "--neuroglancer", status=2).stderr


def test_a_link_may_be_read_by_the_gateways_neuroglancer_and_by_local_pages(cluster, gateway, volume):
    ours, local, other = "https://ng.example", "http://localhost:9000", "https://localhost.example"
    for page, readers in (f"{ours}/page/", [ours, local]), ("none", [local]):
        with another_gateway(cluster, gateway.token, "--neuroglancer", page) as own:
            link = json.loads(own.get("/v1/scans/ct/link").body)
            assert (link["neuroglancer_url"] or "none").split("#!")[0] == page
            for path, expected in (link["path"], readers), ("/v1/scans/ct/zarr/1/", []):
                answers = [
                    own.get(path + "zarr.json", Origin=origin) for origin in (ours, local, other, "null")
                ]
                allowed = [answer.headers["Access-Control-Allow-Origin"] for answer in answers]
                assert list(filter(None, allowed)) == expected
    assert "must be a URL" in cluster("gateway", "--neuroglancer", "javascript:x", status=2).stderr
    assert gateway.get("/v1/scans/ct/link?neuroglancer=javascript:x").status == 400


@needs_peers
def test_the_group_real_has_real_values(cluster, volume, tmp_path):
    url = cluster.json("link", "ct")["url"]
    stored, real = (read_with_peers(each, "", tmp_path) for each in (url, url + "real/"))
    assert stored.keys() == real.keys()
    for key, level in real.items():
        assert level.dtype == np.float32
        assert np.array_equal(level, stored[key] * 2.0 - 1024)


def test_an_image_has_the_recommended_fields_and_labels_are_marked(client, gateway, volume):
    client.ingest("mask", np.ones((3, 3, 3), "u1"), labels=True)
    client.ingest("halves", np.full((3, 3, 3), 1.5, "f4"), labels=True)
    for name, reduction, marked in ("ct", "mean", False), ("mask", "mode", True), ("halves", "mode", False):
        ome = json.loads(gateway.get(f"/v1/scans/{name}/zarr/1/zarr.json").body)["attributes"]["ome"]
        (image,) = ome["multiscales"]
        assert (image["name"], image["type"], "image-label" in ome) == (name, reduction, marked)
        assert reduction in image["metadata"]["description"]
    assert b"1.5 is not a whole number" in gateway.get("/v1/scans/halves/zarr/1/real/0/c/0/0/0").body


@pytest.mark.parametrize(("kind", "slope", "intercept"), [("i2", 7 / 65535, 3.5000534), ("u1", 7 / 255, 0)])
def test_a_mask_that_its_writer_scaled_has_whole_labels(client, gateway, kind, slope, intercept):
    stored = np.rint((np.arange(8).reshape(2, 2, 2) - intercept) / slope).astype(kind)
    client.ingest(f"scaled-{kind}", stored, slope=slope, intercept=intercept, labels=True)
    client.ingest(f"whole-{kind}", np.arange(8, dtype="u4").reshape(2, 2, 2))
    stored.flat[0] = stored.flat[1] + 1  # Another region, which is as near to 1 as statistics ask.
    client.ingest(f"close-{kind}", stored, slope=slope, intercept=intercept, labels=True)
    scaled, whole, close = (
        gateway.get(f"/v1/scans/{name}-{kind}/zarr/1/real/0/c/0/0/0") for name in ("scaled", "whole", "close")
    )
    assert (scaled.status, scaled.body) == (200, whole.body)
    assert b"is not a whole number" in close.body
