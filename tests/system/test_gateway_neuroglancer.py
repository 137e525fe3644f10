"""Neuroglancer's own page opens a link, and shows each voxel's real value at its place in the patient."""

import contextlib
import functools
import http.server
import io
import json
import os
import threading
import time
from urllib.parse import unquote

import numpy as np
import numpy_model
import pytest
from browsers import Chromium
from conftest import wait_until
from dicoms import write_series
from PIL import Image
from test_python import mt
from test_samples import EXPECTED, SAMPLES
from web import Gateway, another_gateway, query

NEUROGLANCER = os.environ.get("MICROTOME_NEUROGLANCER")  # The folder with its index.html.
DIMS = (70, 66, 9)
SHEARED = [[0.3, -0.8, 0.5, 10], [0.4, 0.6, 0, -20], [0, 0.1, -2, 730], [0, 0, 0, 1]]
SAGITTAL = [[0, 0, 2, 10], [0.5, 0, 0, -20], [0, -0.5, 0, 30], [0, 0, 0, 1]]
VALUE_AT = """
const { scales, units } = viewer.coordinateSpace.value;
viewer.position.value = Float32Array.from(arguments[0], (mm, i) => (units[i] ? mm / 1000 / scales[i] : mm));
viewer.crossSectionScale.value = 0.1;
const value = viewer.layerManager.managedLayers[0].layer.getValueAt(viewer.position.value, { pickedRenderLayer: null });
return value == null ? null : Array.isArray(value) ? value.map(Number) : Number(value);
"""

pytestmark = pytest.mark.skipif(
    not NEUROGLANCER, reason="set MICROTOME_NEUROGLANCER to a folder with Neuroglancer's page"
)


@contextlib.contextmanager
def neuroglancer_site():
    class Files(http.server.SimpleHTTPRequestHandler):
        def translate_path(self, path):  # The Python package's page runs only under /v/NAME/.
            return super().translate_path(path.removeprefix("/v/page"))

        def log_message(self, *_):
            pass

    handler = functools.partial(Files, directory=NEUROGLANCER)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/v/page/"
        server.shutdown()


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=3, gateway=True)


@pytest.fixture(scope="module")
def client(cluster):
    with mt.connect(cluster.dir) as client:
        yield client


@pytest.fixture(scope="module")
def site():
    with neuroglancer_site() as url:
        yield url


@pytest.fixture(scope="module")
def browser():
    with Chromium(700, 700) as browser:
        yield browser


def visit(browser, url):
    """Returns the link's layer."""
    browser.get("about:blank")
    browser.get(url)
    loaded = "return window.viewer?.layerManager.managedLayers[0]?.layer?.renderLayers.length"
    wait_until(lambda: browser.execute_script(loaded), what="the layer's loading")
    return json.loads(unquote(url.split("#!")[1]))["layers"][0]


def await_value(browser, point, value):
    place = np.asarray(point, float).tolist()
    wait_until(lambda: browser.execute_script(VALUE_AT, place) == value, what=f"{value} at {place}")


def screenshot(browser):
    return np.array(Image.open(io.BytesIO(browser.get_screenshot_as_png())).convert("RGB"))


@pytest.mark.parametrize(
    ("kind", "options"),
    [
        ("int16", {"affine": SHEARED, "slope": -0.5, "intercept": -1024}),
        ("uint8", {"affine": SAGITTAL, "window": (100, 901)}),
        ("rgb8", {"affine": SHEARED}),
        ("uint16", {"spacing": (0.002, 0.001, 0.005)}),
        ("uint16", {}),
    ],
    ids=["scaled", "upright", "colour", "spaced", "bare"],
)
def test_each_voxel_has_its_real_value_at_its_place(cluster, client, site, browser, kind, options):
    volume = numpy_model.noise(kind, 1, DIMS)
    name = client.ingest("é %41?|#'", volume, **options).name
    visit(browser, cluster("link", name, "--neuroglancer", "--site", site).stdout.strip())
    affine = np.array(options.get("affine", np.diag([*options.get("spacing", (1, 1, 1)), 1])))
    for x, y, z in (0, 0, 0), (69, 65, 8), (63, 2, 5):
        real = volume[z, y, x] * float(options.get("slope", 1)) + options.get("intercept", 0)
        for aside in -0.4, 0.4:
            await_value(browser, (affine @ (x + aside, y - aside, z + aside, 1))[:3], real.tolist())
    client.remove(name)


@pytest.mark.parametrize("kind", ["u1", "u4", "f4"])
def test_labels_make_a_segmentation_layer(cluster, client, site, browser, kind):
    ids = (np.arange(9 * 8 * 7) % 250).astype(kind).reshape(7, 8, 9)
    client.ingest(kind, ids, affine=SHEARED, labels=True)
    link = json.loads(Gateway.of(cluster).get(f"/v1/scans/{kind}/link?{query(neuroglancer=site)}").body)
    assert visit(browser, link["neuroglancer_url"])["type"] == "segmentation"
    await_value(browser, (np.array(SHEARED) @ (5, 3, 2, 1))[:3], ids[2, 3, 5])


@pytest.mark.parametrize("sample", [name for name in EXPECTED if "points" in EXPECTED[name]])
def test_a_sample_has_its_values_at_its_places(cluster, site, browser, sample):
    name = cluster.json("ingest", SAMPLES / sample, "--name", sample.split("/")[0])["name"]
    visit(browser, cluster.json("link", name, "--site", site)["neuroglancer_url"])
    for point in EXPECTED[sample]["points"][:3]:
        await_value(browser, point["lps_mm"], point["value"])


@pytest.mark.parametrize(("photometric", "grey"), [("MONOCHROME2", 243), ("MONOCHROME1", 12)])
def test_a_windows_curve_is_drawn(cluster, client, site, browser, tmp_path, photometric, grey):
    more = {0x00281050: ("DS", "0"), 0x00281051: ("DS", "400"), 0x00281056: ("CS", "SIGMOID")}
    write_series(tmp_path, 1, np.full((8, 32, 32), 300, "i2"), more=more | {0x00280004: ("CS", photometric)})
    client.ingest(photometric, tmp_path)
    with another_gateway(cluster, Gateway.of(cluster).token, "--neuroglancer", site) as gateway:
        visit(browser, json.loads(gateway.get(f"/v1/scans/{photometric}/link").body)["neuroglancer_url"])
        wait_until(
            lambda: np.isclose(screenshot(browser), grey, atol=1).all(2).sum() > 50_000, what="the grey"
        )


def test_a_block_is_drawn_to_scale_through_the_scans_window(cluster, client, site, browser):
    block = np.zeros((40, 160, 160), "u2")
    block[10:30, 20:140, 40:120] = 1124  # 40 mm along x, 60 along y and 40 along z.
    client.ingest("block", block, spacing=(0.5, 0.5, 2), intercept=-1024, window=(27.5, 255))

    def shows(width, height):
        grey = np.isclose(screenshot(browser)[100:640], 200, atol=1).all(2)  # Without the page's bars.
        return np.allclose((grey.sum(1).max(), grey.sum(0).max()), (width, height), atol=2)

    with another_gateway(cluster, Gateway.of(cluster).token, "--neuroglancer", site) as gateway:
        visit(browser, json.loads(gateway.get("/v1/scans/block/link").body)["neuroglancer_url"])
        for layout, pixels in ("xy", (160, 240)), ("xz", (160, 160)):
            view = {"crossSectionScale": 0.5, "showAxisLines": False, "layout": layout}
            browser.execute_script("viewer.state.restoreState(arguments[0])", view)
            wait_until(functools.partial(shows, *pixels), what=f"the block's size in {layout}")


@pytest.mark.xfail(strict=True, reason="Neuroglancer takes a refused connection for an absent chunk")
def test_a_gateway_that_stops_with_no_proxy_before_it_leaves_no_zeros(cluster, client, site, browser):
    client.ingest("long", np.full((600, 62, 62), 77, "u1"), spacing=(1, 1, 1))
    with another_gateway(cluster, Gateway.of(cluster).token, "--neuroglancer", site) as gateway:
        link = json.loads(gateway.get("/v1/scans/long/link").body)
        visit(browser, link["neuroglancer_url"].replace("4panel", "xy"))
        await_value(browser, (5, 5, 300), 77)
    for _ in range(200):
        assert browser.execute_script(VALUE_AT, [5, 5, 10]) != 0
        time.sleep(0.1)
