"""The viewer shows time points, channels, and two scans together."""

import zlib

import numpy as np
import pytest
from browsers import PANES, watched_browser
from conftest import wait_until
from dicoms import PATIENT, write_series
from proxies import viewers_gateway
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select
from test_python import mt

SHAPE = (12, 20, 20)
PLACE = np.eye(4)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(gateway=True)


@pytest.fixture(scope="module")
def client(cluster):
    with mt.connect(cluster.dir) as client:
        yield client


gateway = pytest.fixture(scope="module")(viewers_gateway)
browser = pytest.fixture(scope="module")(watched_browser)


def flat(values):
    """One even volume for each value."""
    return np.multiply.outer(np.array(values, "u1"), np.ones(SHAPE, "u1"))


def colour(browser, pane="axial"):
    picture = browser.picture(pane)
    return picture[len(picture) // 2, picture.shape[1] // 2].tolist()


def click_in_list(browser, scan, button):
    script = "const b = document.querySelector(arguments[0]); b?.click(); return !!b"
    wait_until(lambda: browser.execute_script(script, f'#scans a[title="{scan}"] ~ .{button}'))


def type_in(browser, field, text):
    browser.by_id(field).send_keys(Keys.CONTROL, "a", Keys.NULL, text, Keys.ENTER)


def says(browser, pane, text):
    wait_until(lambda: text in browser.label(pane), what=f"{pane} saying {text}")


def test_time_steps_keep_the_view_and_playing_shows_every_point_exactly(client, gateway, browser):
    volume = np.random.default_rng(1).integers(0, 250, (5, *SHAPE), "u1")
    client.ingest("beat", volume, axes="tzyx", times=[0, 2, 5, 6, 9], affine=PLACE)
    browser.record_frames(gateway)
    browser.show(gateway, "beat", at=[3, 4, 5], window=[100, 50], only="oblique")
    before = browser.link()
    browser.press("tt")
    says(browser, "oblique", "Time 3 of 5: 5")
    wait_until(lambda: browser.text("value") == str(volume[2, 5, 4, 3]))
    assert browser.link() == before | {"time": "2"}

    browser.watch_frames()
    browser.by_id("play").click()
    frames = []
    wait_until(lambda: frames.extend(browser.frames()) or len(frames) > 12)
    browser.by_id("play").click()
    times = [frame["request"].get("time", 0) for frame in frames]
    assert set(np.diff(times) % 5) == {1}
    for frame in frames[:12]:
        assert (frame["quality"], frame["crc32"]) == (
            0,
            zlib.crc32(gateway.slice("beat", **frame["request"]).body),
        )

    client.ingest("beat", volume[0], affine=PLACE, replace=True)
    says(browser, "oblique", "version 2")
    browser.settle()
    assert "Time" not in browser.label("oblique")


def test_channels_add_up_in_colour_and_each_has_its_own_window(client, gateway, browser):
    names = ["<b>DAPI", "GFP", "c", "d", "e"]
    client.ingest("cells", flat([10, 20, 30, 40, 50]), axes="czyx", channel_names=names, affine=PLACE)
    browser.show(gateway, "cells")
    says(browser, "axial", "<b>DAPI, GFP, c, d, W")
    browser.show(gateway, "cells", channel="1,127.5,255_00ff00", flags="")
    assert colour(browser) == [0, 20, 0]
    Select(browser.by_id("channel")).select_by_index(4)
    type_in(browser, "width", "127.5")
    type_in(browser, "centre", "63.75")
    wait_until(lambda: [colour(browser, pane) for pane in PANES] == [[100, 20, 100]] * 4)
    browser.link()
    browser.refresh()
    browser.settle()
    assert colour(browser) == [100, 20, 100]
    browser.by_id("hide-channel").click()
    wait_until(lambda: colour(browser) == [0, 20, 0])


def test_a_scan_of_values_is_washed_over_another_in_millimetres(client, gateway, browser):
    client.ingest("anatomy", flat(100), affine=PLACE)
    client.ingest("uptake", np.full((6, 10, 10), 2.5, "f4"), affine=np.diag([2, 2, 2, 1]))
    browser.show(gateway, "anatomy", window=[127.5, 255], opacity=0.5, flags="")
    click_in_list(browser, "uptake", "overlay")
    says(browser, "axial", "Colour: uptake v1")
    link = browser.link()
    del link["scan"]
    for wash, expected in ([3, 3], [177, 50, 50]), ([1, 1], [177] * 3), ([9, 1], [100] * 3):
        browser.show(gateway, "anatomy", **link | {"wash": wash})
        says(browser, "axial", "Colour: uptake v1")
        assert colour(browser) == expected


def test_two_scans_move_together_with_an_offset_and_another_patient_is_named(
    cluster, gateway, browser, tmp_path
):
    visits = {"now": {}, "prior": {0x00080020: ("DA", "20190507")}, "other": {0x00100020: ("LO", "MRN-5")}}
    for series, (name, more) in enumerate(visits.items()):
        write_series(tmp_path / name, series, more=more)
        cluster("ingest", tmp_path / name, "--name", name, "--keep-patient")
    browser.show(gateway, "now", at=[4, 4, 4])
    click_in_list(browser, "prior", "beside")
    wait_until(lambda: browser.by_id("beside-tools").is_displayed())
    says(browser, "beside-axial", "Slice 3 of 8")
    says(browser, "beside-axial", "Taken 2019-05-07")
    says(browser, "axial", "Taken 2024-03-01")
    assert "Different" not in browser.label("axial")

    type_in(browser, "offset-2", "4")
    says(browser, "beside-axial", "Slice 5 of 8")
    browser.mouse("mouseWheel", "beside-axial", 100, 100, deltaX=0, deltaY=-100)
    says(browser, "beside-axial", "Slice 6 of 8")
    says(browser, "axial", "Slice 4 of 8")
    browser.link()
    pseudonym = cluster.json("info", "now")["attributes"]["pseudonym"]
    assert not any(text in browser.current_url for text in (pseudonym, *PATIENT))
    browser.refresh()
    wait_until(lambda: browser.by_id("beside-tools").is_displayed())
    says(browser, "beside-axial", "Slice 6 of 8")

    click_in_list(browser, "other", "beside")
    for pane in "axial", "beside-coronal":
        says(browser, pane, "Different patients")
    browser.by_id("sign-out").click()
    wait_until(lambda: not browser.execute_script("return document.getElementById('beside-axial')"))
