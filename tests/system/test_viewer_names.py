"""A reader can tell any two scans apart, and find each by its name."""

import json
from urllib.parse import unquote, urlsplit

import numpy as np
import pytest
from browsers import Browser, watched_browser
from conftest import wait_until
from PIL import Image
from proxies import viewers_gateway
from scans import ingest_array
from web import another_gateway

STUDY = "2024-03-01_university-hospital_neuroradiology_follow-up-study_cohort-b"
SERIES = "t1-mprage-sagittal-isotropic-with-contrast_distortion-corrected_series-014"
TWINS = [f"{STUDY}_{patient}_{SERIES}" for patient in ("patient-0413", "patient-0418")]
ODD = ["MÜLLER-Ελένη", "dose=5", 'the "good" one', " ".join("abcdefghijklmnopqr")]

browser = pytest.fixture(scope="module")(watched_browser)
gateway = pytest.fixture(scope="module")(viewers_gateway)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=2, gateway=True)
    for name in TWINS + ODD:
        ingest_array(cluster, name, np.zeros((4, 4, 4), "u1"))
    return cluster


def listed(browser):
    return browser.execute_script(
        "return [...document.querySelectorAll('#scans .name')].map(each => each.textContent)"
    )


def written(browser, pane):
    """The text that the pane's canvas is given when it is next drawn."""
    browser.execute_script(
        """const pen = document.querySelector(`#${arguments[0]} canvas`).getContext("2d"), fill = pen.fillText;
        window.written = [];
        pen.fillText = (...all) => { written.push(all[0]); fill.apply(pen, all); }""",
        pane,
    )
    browser.press("x")
    return "".join(browser.execute_script("return written"))


def test_a_long_name_is_shown_whole(gateway, browser, tmp_path):
    saved = []
    for name in TWINS:
        browser.show(gateway, name)
        assert name in written(browser, "axial")
        assert name in browser.title
        assert browser.text("details-name") == name
        path = browser.downloads(tmp_path) / f"{name}-v1-axial.png"
        browser.press("s")
        wait_until(lambda path=path: path.exists() and path.stat().st_size)
        saved.append(np.array(Image.open(path)))
    assert (saved[0] != saved[1]).any()
    wait_until(lambda: set(TWINS) <= set(listed(browser)))
    clipped = (
        "return [...document.querySelectorAll('.name, h2')].some(each => each.scrollWidth > each.clientWidth)"
    )
    assert not browser.execute_script(clipped)
    browser.show(gateway, ODD[1], labels=TWINS[0])
    wait_until(lambda: "Overlay:" in browser.label("axial"))
    assert TWINS[0] in written(browser, "axial")


def test_names_differ_in_a_pane_with_no_room_for_them(gateway):
    pictures = []
    with Browser(500, 700) as phone:
        for name in TWINS:
            phone.show(gateway, name)
            wait_until(lambda: listed(phone))
            phone.settle()
            pictures.append(phone.picture("axial"))
    assert (pictures[0] != pictures[1]).any()


def test_enter_opens_the_scan_whose_name_was_pasted(cluster, gateway, browser):
    for name, tag in ("rat07 arm=5", "note=T2"), ("rat07 ctrl", "arm=5"), ("rat08", "note=T2*"):
        ingest_array(cluster, name, np.zeros((4, 4, 4), "u1"), "--tag", tag)
    for search, name in ("rat07 arm=5", "rat07 arm=5"), ('"T2*"', "rat08"):
        browser.show(gateway, ODD[0])
        browser.by_id("search").send_keys(search + "\ue007")
        wait_until(lambda name=name: browser.text("details-name") == name, what=search)


def test_the_search_finds_any_name_and_puts_none_in_a_url(gateway, browser):
    browser.show(gateway, TWINS[0])
    for search, name in [
        ("müller ΕΛΈΝΗ", ODD[0]),
        *zip(ODD[1:], ODD[1:], strict=True),
        ("0418 mprage", TWINS[1]),
    ]:
        browser.by_id("search").clear()
        browser.by_id("search").send_keys(search)
        wait_until(lambda name=name: listed(browser) == [name], what=search)
    assert "0418" not in browser.execute_script(
        "return performance.getEntriesByType('resource').map(each => each.name.split('/v1/')[1]).join()"
    )


@pytest.fixture
def linking_gateway(cluster, gateway):
    """Its page is on this machine, and is never opened."""
    with another_gateway(cluster, gateway.token, "--neuroglancer", "http://localhost/neuroglancer/") as other:
        yield other


def test_a_link_for_other_programs_is_made_on_request_and_forgotten_at_sign_out(linking_gateway, browser):
    gateway = linking_gateway
    browser.show(gateway, ODD[0])
    browser.by_id("open-elsewhere").click()
    assert not browser.by_id("zarr-url").is_displayed()
    browser.by_id("make-link").click()
    url = wait_until(lambda: browser.by_id("zarr-url").get_attribute("value"))
    assert url.startswith(gateway.url)
    group = json.loads(gateway.get(urlsplit(url).path + "zarr.json", "ignored").body)
    assert group["attributes"]["ome"]["multiscales"][0]["name"] == ODD[0]
    assert url in unquote(browser.by_id("neuroglancer").get_attribute("href"))
    browser.execute_script("document.getElementById('sign-out').click()")
    assert not browser.by_id("zarr-url").get_attribute("value")
    assert "/v1/links/" not in browser.page_source
    assert ODD[0] not in browser.page_source
