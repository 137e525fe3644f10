"""The viewer on a poor link, and behind a balancer whose gateways fail."""

import contextlib
import os
import signal
import zlib

import numpy as np
import numpy_model
import pytest
from browsers import GECKODRIVER, Firefox, watched_browser
from conftest import freeze, wait_until
from proxies import balanced_gateway, behind_nginx, line_to_gateway, nginx_folder, viewers_gateway
from scans import ingest_array
from selenium.webdriver import ActionChains
from test_viewer_pictures import PAGE_UP, UP, centre
from test_viewer_tiles import DIMS, SLOW_CLOCK, layers

GREYS = {"only": "axial", "window": [127.5, 255], "flags": "smooth"}
PLANE = {
    "scan": "noise",
    "tiles": 3,
    "origin": [0, 0, 9],
    "u": [1, 0, 0],
    "v": [0, 1, 0],
    "viewport": DIMS[:2],
}

browser = pytest.fixture(scope="module")(watched_browser)
gateway = pytest.fixture(scope="module")(viewers_gateway)
line = pytest.fixture(line_to_gateway)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=3, gateway=True)
    ingest_array(cluster, "noise", numpy_model.noise("int16", 1, DIMS))
    ingest_array(cluster, "layers", layers(60))
    return cluster


def await_stack(browser):
    wait_until(lambda: browser.text("loaded").startswith("All"), timeout=60, what="the whole stack")


@pytest.mark.parametrize(
    "view",
    [{"only": "axial", "axial": [62.3, 30.6, 35, 4]}, {"only": "sagittal"}, {"only": "oblique"}],
    ids=["zoomed", "sagittal", "oblique"],
)
def test_a_loaded_stack_needs_no_gateway_and_has_the_references_pixels(line, browser, view):
    volume = numpy_model.noise("int16", 1, DIMS)
    browser.record_frames(line)
    browser.show(line, "noise", **view)
    browser.press(UP)
    await_stack(browser)
    line.withhold_slices = True
    browser.watch_frames()
    for delta in [-120] * 3 + [120] * 2:
        turn = "document.getElementById(arguments[0]).dispatchEvent(new WheelEvent('wheel', arguments[1]))"
        browser.execute_script(turn, view["only"], {"deltaY": delta, "shiftKey": True})
        (frame,) = wait_until(lambda: [each for each in browser.frames() if each["quality"]])
        plane = [frame["request"][key] for key in ("origin", "u", "v", "viewport")]
        assert (frame["quality"], frame["crc32"]) == (
            1,
            zlib.crc32(numpy_model.cut(volume, *plane).tobytes()),
        )
        if frame[
            "stored"
        ]:  # While its enlargement waits to be drawn, the next slice's could overtake that slice.
            browser.settle()


def test_bulk_slices_wait_for_the_readers_window_unless_hurried(gateway):
    def ends(stream, count):
        return [next(part["id"] for part in iter(stream.receive, None) if part["last"]) for _ in range(count)]

    with gateway.stream() as stream:
        stream.send(type="credit", slices=99, until_bytes=0)
        for number in range(1, 9):
            stream.send(type="slice", id=number, bulk=True, **PLANE)
        stream.send(type="slice", id=9, pane=1, **PLANE)
        assert ends(stream, 1) == [9]
        stream.send(type="hurry", id=1)
        assert ends(stream, 1) == [1]
        stream.send(type="credit", until_bytes=1 << 30)
        assert ends(stream, 7) == list(range(2, 9))


def test_a_slow_slice_sharpens_from_the_crosshair_and_stays_marked(cluster, line, browser):
    z, y, x = np.indices((11, 700, 700))
    ingest_array(
        cluster,
        "fine",
        ((x + y + z) % 2 * 30_000 + np.random.default_rng(1).integers(9000, size=x.shape)).astype("u2"),
    )
    line.worker_prelude = SLOW_CLOCK.replace("1500", "300")
    line.fail = lambda request: request.get("bulk") and request["origin"][2] > 0  # No other slice is loaded.
    browser.show(line, "fine", only="axial", flags="", at=[150, 350, 0], window=[19500, 39000])
    line.stall_after = line.passed + 600_000  # Of about a million.
    ActionChains(browser).send_keys(PAGE_UP).perform()

    def sharp(share):
        picture = browser.picture("axial")[:, :, 0]
        row, column = len(picture) // 2, int(picture.shape[1] / 2 + share * len(picture))
        return np.ptp(picture[row - 9 : row + 9, column - 9 : column + 9]) > 150

    wait_until(lambda: "Coarse preview" in browser.label("axial") and sharp(-0.25))
    assert not sharp(0.4)
    line.stall_after = float("inf")
    browser.settle()
    assert sharp(0.4)


def fail_over(cluster, browser, fault):
    """Whichever gateway the viewer starts on, it is on the one that fails second."""
    folder = nginx_folder(cluster)
    with contextlib.ExitStack() as stack:
        gateways = [stack.enter_context(balanced_gateway(cluster, folder)) for _ in range(2)]
        browser.show(stack.enter_context(behind_nginx(cluster, gateways)), "layers", **GREYS)
        view = browser.link()
        for layer, gateway in zip((40, 50), gateways, strict=True):
            freeze(gateway.pid)
            if layer == 50:
                os.kill(gateway.pid, fault)
            browser.press(PAGE_UP)
            wait_until(
                lambda layer=layer: browser.text("value") == str(layer), what="a value from the other gateway"
            )
            wait_until(lambda layer=layer: centre(browser.picture("axial")) == layer)
            os.kill(gateway.pid, signal.SIGCONT)
        assert browser.link() | {"at": view["at"]} == view
        browser.get("about:blank")


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL], ids=["frozen", "killed"])
def test_the_viewer_goes_on_through_another_gateway(cluster, browser, fault):
    fail_over(cluster, browser, fault)


@pytest.mark.skipif(not GECKODRIVER, reason="needs geckodriver")
def test_firefox_goes_on_through_another_gateway(cluster):
    with Firefox() as firefox:
        fail_over(cluster, firefox, signal.SIGKILL)


def test_a_dead_connection_is_replaced_and_the_stack_is_kept(line, browser):
    browser.show(line, "layers", **GREYS)
    await_stack(browser)
    line.dead, line.withhold_slices = set(line.sockets), True
    browser.press(PAGE_UP)
    wait_until(
        lambda: browser.text("value") == "40", timeout=25
    )  # A silent socket is closed only after 30 s.
    browser.press(PAGE_UP)
    wait_until(lambda: centre(browser.picture("axial")) == 50)


def test_a_gateway_with_other_tiles_makes_the_page_reload_with_its_view(line, browser):
    browser.show(line, "layers", **GREYS)
    browser.press(PAGE_UP)
    browser.execute_script("window.old = true")
    line.rewrite = lambda text: text if line.fetched.count("/") > 1 else text.replace('"tiles":', '"tiles":9')
    line.hang_up()
    wait_until(lambda: line.fetched.count("/") > 1)
    wait_until(lambda: line.first_floors[1:] and browser.execute_script("return !window.old"))
    wait_until(lambda: browser.states() == {"current"})
    assert "Slice 41 of 60" in browser.label("axial")


def test_the_list_explains_an_outage_plainly_and_recovers_by_itself(line, browser):
    browser.show(line, "layers")
    advice = b'{"error": "unavailable", "message": "run `microtome rebuild --force`"}'
    for answer, words in [
        ((502, [("Content-Type", "text/html")], b"<html>"), "gateway cannot be reached"),
        ((503, [("Content-Type", "application/json")], advice), "nodes are not answering"),
    ]:
        line.listing = answer
        browser.by_id("refresh").click()
        wait_until(lambda words=words: words in browser.text("list-note"))
        assert "rebuild" not in browser.text("list-note")
    line.listing = None
    wait_until(lambda: "layers" in browser.text("scans") and not browser.text("list-note"))
