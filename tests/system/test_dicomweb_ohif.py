"""OHIF, unchanged but for its configuration, signs on and reads a gateway from another site."""

import contextlib
import functools
import http.server
import os
import threading
from pathlib import Path

import dicoms
import numpy as np
import pytest
from browsers import Chromium
from conftest import wait_until
from providers import NODE_MODULES, NodeProvider
from test_sign_on import Site, pass_provider, shown

OHIF = os.environ.get("MICROTOME_OHIF")  # The folder with its index.html.
SHAPE = (9, 24, 32)
PANES = "(window.cornerstone?.getEnabledElements() ?? []).map((each) => each.viewport)"
IMAGES = f"""
return {PANES}.filter((pane) => pane.getCornerstoneImage?.() && pane.getImageData()).map((pane) =>
    [pane.getImageData().origin[2], Array.from(pane.getCornerstoneImage().getPixelData())]);
"""
VALUES_AT = (
    f"return {PANES}.map((pane) => pane.getDefaultActor() && pane.getIntensityFromWorld?.(arguments[0]));"
)

pytestmark = pytest.mark.skipif(
    not (OHIF and NODE_MODULES), reason="set MICROTOME_OHIF and MICROTOME_OIDC_PROVIDER, as .ci/run does"
)


class Pages(http.server.SimpleHTTPRequestHandler):
    def do_GET(self):
        scripts = {
            "/app-config.js": self.server.config,
            "/init-service-worker.js": "",
        }  # That one uses a CDN.
        if self.path not in scripts:
            self.path = "/" if self.path.startswith("/viewer") else self.path
            super().do_GET()
            return
        self.send_response(200)
        self.send_header("Content-Type", "text/javascript")
        self.end_headers()
        self.wfile.write(scripts[self.path].encode())

    def end_headers(self):
        self.send_header(
            "Cache-Control", "no-store"
        )  # From Chromium's cache, OHIF at times throws as it starts.
        self.send_header(
            "Content-Security-Policy", "default-src 127.0.0.1:* data: blob: 'unsafe-inline' 'unsafe-eval'"
        )
        super().end_headers()

    def log_message(self, *_):
        pass


def config_for(gateway):
    manual = (Path(__file__).parents[2] / "docs/dicomweb.md").read_text()
    return manual.split("```js")[1].split("```")[0].replace("https://viewer.example.org", gateway.url[:-1])


@pytest.fixture
def ohif(start_cluster, tmp_path):
    cluster = start_cluster(gateway=True)
    scaled = {0x00281052: ("DS", "-1024"), 0x00281053: ("DS", "2")}
    for number, more in (1, {}), (2, {0x0020000D: ("UI", "1.2.3"), 0x00080020: ("DA", "20190507")}):
        dicoms.write_series(
            tmp_path / str(number), number, dicoms.volume_of(number, SHAPE), more=scaled | more
        )
        cluster("ingest", tmp_path / str(number), "--name", number)
    cluster("group", "set", "lab", "--role", "read")
    site = Site(cluster, NodeProvider(tmp_path), tmp_path)
    pages = functools.partial(Pages, directory=OHIF)
    with (
        contextlib.closing(site.provider),
        http.server.ThreadingHTTPServer(("127.0.0.1", 0), pages) as server,
    ):
        home = f"http://127.0.0.1:{server.server_port}"
        site.provider.register(home + "/")
        with site.another_gateway("gateway", "--allow-origin", home) as gateway, Chromium() as browser:
            server.config = config_for(gateway)
            threading.Thread(target=server.serve_forever, daemon=True).start()
            browser.visit = lambda path: browser.get(home + path)
            yield browser
            server.shutdown()


def test_ohif_signs_on_lists_studies_shows_a_prior_and_reformats(ohif):
    def once_there_are(count, script, *arguments):
        def found():
            results = [each for each in ohif.execute_script(script, *arguments) if each]
            return len(results) == count and results

        return wait_until(found, timeout=120)  # A second look could find a pane being rebuilt.

    def three_panes_show(x, y, z):
        return ohif.execute_script(VALUES_AT, [x / 2, y / 2, 2 * z]) == [now[z, y, x]] * 3

    now, prior = (2 * dicoms.volume_of(number, SHAPE) - 1024 for number in (1, 2))
    ohif.visit("/viewer?StudyInstanceUIDs=2.25.7,1.2.3&hangingprotocolId=@ohif/hpCompare")
    pass_provider(ohif, "ann+lab")
    shown(ohif, "canvas")
    for volume, (z_mm, pixels) in zip((now, prior), once_there_are(2, IMAGES), strict=True):
        assert np.array_equal(pixels, volume[z_mm // 2].ravel())

    ohif.visit("/viewer?StudyInstanceUIDs=2.25.7&hangingprotocolId=mpr")
    for voxel in (3, 20, 1), (30, 2, 7):  # OHIF fills its volume gradually.
        wait_until(functools.partial(three_panes_show, *voxel), timeout=120)

    ohif.visit("/")
    once_there_are(2, "return ['Mar-2024', 'May-2019'].map((date) => document.body.innerText.includes(date))")
