"""OME-Zarr from a gateway, and links to it, as other projects' readers and browsers see them."""

import contextlib
import functools
import http.server
import io
import json
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote, urlsplit

import numpy as np
import numpy_model
import pytest
from browsers import Chromium
from conftest import wait_until
from PIL import Image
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
        wait_until(lambda: gateway.get(urlsplit(url).path + "0/c/0/0/0").status == 410)

    for key, outcome in read_with_peers(url, "", tmp_path, replace).items():
        assert "410" in str(outcome), key


def test_a_chunk_is_never_a_404_or_a_403(cluster, client, gateway, volume):
    old = client.ingest("gone", volume[:9])
    new = client.ingest("gone", volume[:9], replace=True)
    confined = cluster.json("token", "create", "other", "--prefix", "x")["token"]
    statuses = {"0/c/0/0/0": 200, "/0//c/0/0/0": 200, "0/c/1/0/0": 400, "9/c/0/0/0": 400, "0/c/0/0": 400}
    statuses |= {"0/c/0/0/-1": 400, "0/zarr.json": 200, "9/zarr.json": 404, ".zattrs": 404, "": 404}
    assert {key: gateway.get(zarr_path(new) + key).status for key in statuses} == statuses
    assert gateway.get(zarr_path(new) + "0/c/0/0/0", confined).status == 401
    for key in "zarr.json", "0/c/0/0/0":
        assert gateway.get(zarr_path(old) + key).status == 410
    client.remove("gone")
    wait_until(lambda: gateway.get(zarr_path(new) + "0/c/0/0/0").status == 410)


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


@contextlib.contextmanager
def neuroglancer_site():
    class Files(http.server.SimpleHTTPRequestHandler):
        def translate_path(self, path):  # The Python package's page runs only under /v/NAME/.
            return super().translate_path(path.removeprefix("/v/page"))

    handler = functools.partial(Files, directory=NEUROGLANCER)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.mark.skipif(
    not NEUROGLANCER, reason="set MICROTOME_NEUROGLANCER to a folder with Neuroglancer's page"
)
def test_neuroglancer_draws_a_link_to_scale(cluster, client, gateway):
    block = np.zeros((40, 160, 160), "u1")
    block[10:30, 20:140, 40:120] = 255  # 40 mm along x, 60 along y and 40 along z.
    client.ingest("block", block, spacing=(0.5, 0.5, 2))
    with (
        neuroglancer_site() as site,
        another_gateway(cluster, gateway.token, "--allow-origin", site) as shared,
        Chromium(700, 700) as browser,
    ):
        layer = {
            "type": "image",
            "name": "block",
            "source": cluster.json("link", "block", "--gateway", shared.url)["url"] + "|zarr3:",
        }
        layer["shader"] = "void main() { emitRGB(vec3(0.0, toNormalized(getDataValue()), 0.0)); }"
        view = {"dimensions": {axis: [0.001, "m"] for axis in "xyz"}, "position": [40, 40, 40]}
        view |= {"crossSectionScale": 0.25, "showAxisLines": False, "layers": [layer]}

        def shows(width, height):
            picture = np.array(Image.open(io.BytesIO(browser.get_screenshot_as_png())).convert("RGB"))
            green = (picture == (0, 255, 0)).all(2)
            return np.allclose((green.sum(1).max(), green.sum(0).max()), (width, height), atol=2)

        browser.get(f"{site}/v/page/")
        for layout, pixels in ("xy", (160, 240)), ("xz", (160, 160)):
            browser.execute_script("viewer.state.restoreState(arguments[0])", view | {"layout": layout})
            wait_until(functools.partial(shows, *pixels), what=f"the block's size in {layout}")
