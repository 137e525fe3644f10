"""The viewer steps and plays through time points, and shows channels in colour."""

import zlib

import numpy as np
import pytest
from browsers import PANES, watched_browser
from conftest import wait_until
from proxies import viewers_gateway
from selenium.webdriver.support.select import Select
from test_python import mt
from test_viewer_comfort import ENTER, TAB
from test_viewer_comparison import open_beside
from test_viewer_curves import click, grid, keys, labelled, path_of, place

SHAPE = (12, 20, 20)
PLACE = np.eye(4)
PREVIEW = 1

gateway = pytest.fixture(scope="module")(viewers_gateway)
browser = pytest.fixture(scope="module")(watched_browser)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=2, gateway=True)


@pytest.fixture(scope="module")
def client(cluster):
    with mt.connect(cluster.dir) as client:
        yield client


def flat(values):
    """One even volume for each value."""
    return np.multiply.outer(np.array(values, "u1"), np.ones(SHAPE, "u1"))


def colours(browser):
    pictures = map(browser.picture, PANES)
    return {tuple(each[len(each) // 2, each.shape[1] // 2].tolist()) for each in pictures}


def test_time_steps_keep_the_view_and_a_loop_shows_every_point(client, gateway, browser):
    volume = np.random.default_rng(1).integers(0, 250, (5, *SHAPE), "u1")
    client.ingest("beat", volume, axes="tzyx", times=[0, 2, 5, 6, 9], affine=PLACE)
    browser.record_frames(gateway)
    browser.dispatch_mouse("mouseMoved", 0, 0)
    browser.show(gateway, "beat", at=[3, 4, 5], window=[100, 50], only="oblique", oblique=[3, 4, 5, 2])
    before = browser.link()
    browser.press("tt")
    assert "Time 3 of 5: 5" in browser.label("oblique")
    wait_until(lambda: browser.text("value") == str(volume[2, 5, 4, 3]))
    assert browser.link() == before | {"time": "2"}

    browser.watch_frames()
    keys(browser, "k")
    frames = []
    wait_until(lambda: frames.extend(browser.frames()) or len({frame["id"] for frame in frames}) > 12)
    browser.press("k")
    times = list({frame["id"]: frame["request"].get("time", 0) for frame in frames}.values())
    assert set(np.diff(times[1:]) % 5) == {1}
    for frame in frames[:12]:
        assert frame["quality"] <= PREVIEW
        assert frame["crc32"] == zlib.crc32(gateway.slice("beat", **frame["request"]).body)

    client.ingest("beat", volume[0], affine=PLACE, replace=True)
    wait_until(lambda: "version 2" in browser.label("oblique"))
    browser.settle()
    assert "Time" not in browser.label("oblique")


def test_channels_add_up_in_colour_and_each_has_its_own_window(client, gateway, browser):
    names = ["<b>DAPI", "GFP", "c", "d", "e"]
    client.ingest("cells", flat([10, 20, 30, 40, 50]), axes="czyx", channel_names=names, affine=PLACE)
    browser.show(gateway, "cells")
    assert "<b>DAPI, GFP, c, d, W" in browser.label("axial")
    wait_until(lambda: browser.text("value") == "10, 20, 30, 40")
    browser.show(gateway, "cells", mix="1,127.5,255_00ff00", flags="")
    assert colours(browser) == {(0, 20, 0)}
    Select(browser.by_id("channel")).select_by_index(4)
    browser.execute_script("document.activeElement.blur()")
    browser.press(f"b127.5{TAB}63.75{ENTER}")
    assert colours(browser) == {(100, 20, 100)}
    for colour in (100, 20, 100), (100, 100, 100):
        link = browser.link()
        browser.refresh()
        browser.settle()
        assert (colours(browser), browser.link()) == ({colour}, link)
        browser.by_id("mix").click()


def test_an_overlay_a_linked_scan_and_a_path_are_of_the_time_on_screen(client, gateway, browser):
    affine, (_, _, z) = grid(np.eye(3), (101, 101, 101))
    moving = np.stack([abs(z - height) < 2 for height in (-9, 0, 9)]).astype("u1")
    client.ingest("moving", 200 * moving, axes="tzyx", affine=affine)
    client.ingest("phases", flat([1, 2, 3]), axes="tzyx", affine=PLACE, labels=True)
    client.ingest("two", flat([1, 2]), axes="tzyx", affine=PLACE, labels=True)
    browser.show(gateway, "moving", labels="two")
    wait_until(lambda: "has 2 time points, and the image has 3" in browser.text("labels-problem"))
    browser.dispatch_mouse("mouseMoved", 0, 0)
    browser.show(gateway, "moving", labels="phases", time=2, slab="max", thickness=40, at=[5, 5, 5])
    labelled(browser, "Labels: phases")
    wait_until(lambda: browser.text("label") == "3")
    keys(browser, "v")
    click(browser, "axial", *place(browser, "axial", 0, 0))
    wait_until(lambda: abs(path_of(browser)[0, 2] - 9) < 0.5)
    open_beside(browser, "moving")
    keys(browser, "t")
    wait_until(lambda: all("Time 1 of 3" in browser.label(pane) for pane in ("axial", "beside-axial")))
