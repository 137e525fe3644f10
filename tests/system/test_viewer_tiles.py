"""The browser merges tiles into the reference's pixels, asks for no more than it needs, and keeps no stale slice."""

import subprocess
import zlib
from pathlib import Path

import numpy as np
import numpy_model
import pytest
from browsers import GECKODRIVER, PANES, SHIFT, Firefox, watched_browser
from conftest import wait_until
from proxies import behind_nginx, line_to_gateway, viewers_gateway, with_own_tls
from scans import ingest_array
from selenium.webdriver import ActionChains
from test_viewer import UNLOADED, numbers
from test_viewer_pictures import PAGE_UP, UP, centre
from web import Gateway

DOWN = "\ue015"
DIMS = (150, 130, 70)
EXACT = 0
# Scrolls a pane by one layer at each of so many frames, and returns the longest pause between two, in ms.
SCROLL = """
let [pane, count, done] = arguments, last = performance.now(), longest = 0;
(function turn() {
  longest = Math.max(longest, performance.now() - last);
  last = performance.now();
  document.getElementById(pane).dispatchEvent(new WheelEvent("wheel", { deltaY: -120 }));
  if (--count > 0) requestAnimationFrame(turn); else done(longest);
})();
"""
# Time passes in the worker only as messages come, at 1.5 MB/s, so it measures that rate however busy the machine is.
SLOW_CLOCK = """{
  let ms = 0;
  performance.now = () => ms;
  const tick = ({ data }) => (ms += (data.byteLength ?? data.length) / 1500);
  self.first?.addEventListener("message", tick);
  WebSocket = class extends WebSocket {
    constructor(url) {
      super(url);
      this.addEventListener("message", tick);
    }
  };
}"""

browser = pytest.fixture(scope="module")(watched_browser)
gateway = pytest.fixture(scope="module")(viewers_gateway)
line = pytest.fixture(line_to_gateway)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=3, gateway=True)
    ingest_array(cluster, "noise", numpy_model.noise("int16", 1, DIMS))
    return cluster


def layers(depth, first=0):
    """Layer k has the value first + k."""
    return np.repeat(np.arange(first, first + depth, dtype="u1"), 40 * 40).reshape(depth, 40, 40)


def checked_frames(browser, gateway, name, volume, keys=UP, interp="linear", **link):
    """Opens a view and presses keys. Every frame that follows must have the model's pixels."""
    browser.record_frames(gateway)
    browser.show(gateway, name, **link)
    browser.watch_frames()
    browser.press(keys)
    frames = browser.frames()
    for frame in frames:
        plane = [frame["request"][key] for key in ("origin", "u", "v", "viewport")]
        expected = numpy_model.cut(volume, *plane, interp, level=frame["level"])
        assert frame["crc32"] == zlib.crc32(expected.tobytes()), frame
    assert any(frame["quality"] == EXACT for frame in frames)
    return frames


def check_every_pane(browser, gateway, name, volume, **options):
    frames = checked_frames(browser, gateway, name, volume, keys=f"{UP}\ue014{UP}\ue014{UP}", **options)
    exact = {frame["pane"]: frame for frame in frames if frame["quality"] == EXACT}
    for pane in PANES:
        assert exact[pane]["stored"] == (pane != "oblique")
        assert exact[pane]["request"]["viewport"] == list(browser.picture(pane).shape[1::-1])


@pytest.mark.parametrize("kind", numpy_model.DTYPES)
def test_every_pane_has_the_references_pixels(cluster, gateway, browser, kind):
    volume = numpy_model.noise(kind, 2, DIMS)
    ingest_array(cluster, kind, volume, "--spacing", "1,1,2")
    check_every_pane(browser, gateway, kind, volume)


def test_uint32_labels_have_the_references_pixels(cluster, gateway, browser):
    volume = np.random.default_rng(2).integers(2**32, size=DIMS[::-1], dtype="u4")
    ingest_array(cluster, "uint32", volume, "--labels")
    check_every_pane(browser, gateway, "uint32", volume, interp="nearest")


def test_deep_zooms_nearest_and_slabs_have_the_references_pixels(gateway, browser):
    volume = numpy_model.noise("int16", 1, DIMS)
    close = {"axial": [62.3, 30.6, 35, 9], "oblique": [70, 60, 35, 9]}
    checked_frames(browser, gateway, "noise", volume, **close)
    checked_frames(browser, gateway, "noise", volume, interp="nearest", flags="", **close)
    browser.show(gateway, "noise", only="axial", slab="max", thickness=4)
    browser.watch_frames()
    browser.press(UP)
    frame = browser.frames()[-1]
    plane = [frame["request"][key] for key in ("origin", "u", "v", "viewport")]
    expected = numpy_model.cut(volume, *plane, slab="max", samples=5, w=(0, 0, 1))
    assert (frame["quality"], frame["crc32"]) == (EXACT, zlib.crc32(expected.tobytes()))


@pytest.mark.skipif(not GECKODRIVER, reason="needs geckodriver")
def test_firefox_has_the_references_pixels(gateway):
    with Firefox() as firefox:
        check_every_pane(firefox, gateway, "noise", numpy_model.noise("int16", 1, DIMS))


@pytest.mark.skipif(not GECKODRIVER, reason="needs geckodriver")
def test_firefox_has_the_references_pixels_through_the_gateways_tls(cluster):
    with with_own_tls(cluster) as gateway, Firefox() as firefox:
        check_every_pane(firefox, gateway, "noise", numpy_model.noise("int16", 1, DIMS))


def test_the_documented_nginx_settings_work(cluster, browser):
    with behind_nginx(cluster) as proxy:
        checked_frames(browser, proxy, "noise", numpy_model.noise("int16", 1, DIMS))
        wait_until(lambda: "noise" in browser.text("scans"))
        browser.get("about:blank")


def test_more_than_one_pixel_a_voxel_is_asked_for_only_at_rest(line, browser):
    browser.show(line, "noise")
    line.asked.clear()
    longest_pause_ms = browser.execute_async_script(SCROLL, "axial", 20)
    browser.settle()
    enlarged = [each for each in line.asked if np.linalg.norm(np.cross(each["u"], each["v"])) < 0.999]
    # Stored slices are enlarged in the browser. A stall of the test's machine is a rest like any other.
    assert all(0 not in (each["u"][2], each["v"][2]) for each in enlarged)
    assert len(enlarged) == 1 or longest_pause_ms > 60
    assert all("Full resolution" in browser.label(pane) for pane in PANES)


def test_a_slow_link_gets_labelled_coarse_previews_and_then_the_exact_slice(cluster, line, browser):
    volume = numpy_model.noise("uint16", 3, (700, 700, 40))
    ingest_array(cluster, "heavy", volume)
    line.worker_prelude = SLOW_CLOCK
    line.fail = lambda request: (
        request.get("bulk") and request["origin"][2] != 20
    )  # No other slice is loaded.
    browser.record_frames(line)
    browser.show(line, "heavy", only="axial")
    browser.execute_script(
        "addEventListener('frame', ({ target }) => (window.labels ??= []).push(target.firstChild.ariaLabel))"
    )
    browser.watch_frames()
    line.asked, line.delayed = [], []
    ActionChains(browser).send_keys(PAGE_UP).perform()
    wait_until(lambda: browser.execute_script("return seen.length"), what="a preview")
    line.release()
    browser.settle()
    first, *_, last = browser.frames()
    labels = browser.execute_script("return labels")
    assert (first["request"]["u"], last["quality"]) == ([4, 0, 0], EXACT)
    assert line.asked[0]["u"] == [4, 0, 0], "on a real link the preview would queue behind the exact slice"
    assert "Coarse preview" in labels[0]
    assert "Full resolution" not in labels[0]
    assert "Full resolution" in labels[-1]
    for frame in first, last:
        plane = [frame["request"][key] for key in ("origin", "u", "v", "viewport")]
        assert frame["crc32"] == zlib.crc32(numpy_model.cut(volume, *plane).tobytes())


def test_a_slow_link_is_noticed_from_small_slices(line, browser):
    line.bytes_per_s = 2e5
    browser.show(line, "noise", only="oblique")
    line.asked.clear()
    for _ in range(15):
        browser.drag(
            "oblique", (300, 200), (305, 200)
        )  # Unlike a step through a stack, a tilt may be coarse.
        if any(np.linalg.norm(each["u"]) > 1.5 for each in line.asked):
            return
    pytest.fail("no coarse preview was asked for")


@pytest.mark.timed  # A busy machine looks like a slow link, which gets coarser previews.
def test_a_preview_lies_where_its_exact_slice_does(cluster, gateway, browser):
    z, y, x = np.indices((16, 20, 24))
    ingest_array(cluster, "ramp", (x * 40 + y * 25 + z * 10).astype("u2"), "--spacing", "1,1.2,1.5")
    browser.show(gateway, "ramp", window=[760, 800], flags="smooth")
    browser.execute_script("""window.middles = {};
      addEventListener("frame", ({ target: { firstChild: canvas }, detail }) => {
        const row = canvas.getContext("2d").getImageData(canvas.width / 2 - 50, canvas.height / 2 - 50, 100, 100);
        (middles[detail.pane] ??= {})[detail.quality] = row.data.filter((_, i) => i % 148 === 0).join();
      })""")
    browser.press(f"{UP}\ue014{UP}\ue014{UP}")
    middles = browser.execute_script("return middles")
    for pane in PANES:
        exact, preview = (numbers(middles[pane][quality]) for quality in "01")
        assert np.ptp(exact) > 30
        assert np.abs(exact - preview).max() <= 2  # Half a voxel across is worth at least 4.


@pytest.mark.timed  # Likewise.
def test_scrolling_back_and_a_little_ahead_need_no_gateway(cluster, line, browser):
    ingest_array(cluster, "layers", layers(60))
    browser.show(line, "layers", only="axial", window=[127.5, 255], flags="smooth")
    for _ in range(3):
        browser.press(UP)
    wait_until(lambda: 39 in [each["origin"][2] for each in line.asked])
    line.withhold_slices = True
    for key, layer in [(UP, 34), (UP, 35), *((DOWN, layer) for layer in range(34, 29, -1))]:
        browser.press(key)
        assert centre(browser.picture("axial")) == layer


def test_the_cache_drops_the_least_recently_used_slices_beyond_its_bound(browser):
    source = Path(__file__).parents[2] / "viewer/src/worker/cache.ts"
    module = subprocess.check_output(["esbuild", source, "--bundle", "--global-name=module"], text=True)
    script = """
    const [count, bytes] = arguments, cache = new module.Cache(), keys = [...Array(count).keys()];
    for (const key of [...keys.slice(0, 9), ...keys]) {
      cache.put(key, { pixels: { byteLength: bytes }, inside: { byteLength: bytes / 4 } });
      cache.get(0);
    }
    return keys.filter((key) => cache.get(key));"""
    assert browser.execute_script(module + script, 100, 8 << 20) == [0, *range(76, 100)]  # 250 of 256 MiB.
    assert browser.execute_script(module + script, 1, 300 << 20) == []


def test_a_worker_that_crashes_is_replaced_and_keeps_the_version_floor(cluster, line, browser):
    for first in (0, 100):
        ingest_array(cluster, "crash", layers(9, first), "--replace")
    line.worker_prelude = "new BroadcastChannel('crash').onmessage = () => { throw new Error('a trap'); };"
    browser.show(line, "crash", only="axial", window=[127.5, 255], flags="smooth")
    browser.execute_script("""window.labels = [];
      new MutationObserver(([{ target }]) => labels.push(target.ariaLabel))
        .observe(document.querySelector("#axial canvas"), { attributeFilter: ["aria-label"] });
      new BroadcastChannel("crash").postMessage(0)""")
    wait_until(lambda: "a trap" in browser.execute_script("return labels.join()"), what="a warning")
    browser.settle()
    browser.press(UP)
    assert centre(browser.picture("axial")) == 105
    assert line.first_floors == [0, 2]


@pytest.mark.parametrize("change", ["version", "scan", "sign-in"])
def test_no_kept_slice_outlives_its_version_scan_or_sign_in(cluster, line, browser, change):
    name, other = f"kept-{change}", f"other-{change}"
    ingest_array(cluster, name, layers(9))
    view = {"only": "axial", "window": [127.5, 255], "flags": "smooth"}
    browser.show(line, name, **view)
    browser.press(UP)
    line.withhold_slices = True
    if change == "version":
        ingest_array(cluster, name, layers(9, 100), "--replace")
        wait_until(lambda: "Version 2" in browser.text("notice"))
    elif change == "scan":
        ingest_array(cluster, other, layers(9, 100))
        browser.execute_script("location.hash = arguments[0]", f"scan={other}&only=axial")
    else:
        browser.by_id("sign-out").click()
        wait_until(lambda: browser.execute_script("return document.getElementById('login')?.open"))
        browser.execute_script("location.hash = arguments[0]", f"token={line.token}&scan={name}&only=axial")
    browser.settle("stale")
    assert "Loading" in browser.label("axial")


def test_a_kept_slice_of_a_removed_scan_is_not_shown(cluster, gateway, browser):
    ingest_array(cluster, "removed", layers(9))
    browser.show(gateway, "removed", only="axial")
    browser.press(UP)
    cluster("rm", "removed")
    browser.settle("failed")
    browser.mouse("mouseWheel", "axial", 100, 100, deltaX=0, deltaY=120)
    browser.settle("failed")
    assert "Slice 6 of 9" in browser.label("axial")


def test_unreachable_extents_fail_the_pane_and_it_recovers(start_cluster, browser):
    own = start_cluster(nodes=3, gateway=True)
    ingest_array(own, "layers", layers(60))
    browser.show(Gateway.of(own), "layers", only="axial", window=[127.5, 255], flags="smooth", **UNLOADED)
    own.pause(0, 1, 2)
    browser.mouse("mouseWheel", "axial", 100, 100, deltaX=0, deltaY=-120, modifiers=SHIFT)
    browser.settle("failed")
    assert "Slice 31 of 60" in browser.label("axial")
    own.resume(0, 1, 2)
    browser.settle()
    assert centre(browser.picture("axial")) == 40
