"""A reader sees a scan beside its prior, moves the two together, and always knows whose each is."""

import numpy as np
import pytest
from browsers import PANES, watched_browser
from conftest import wait_until
from PIL import Image
from proxies import viewers_gateway
from test_python import mt
from test_viewer_curves import click, keys
from test_viewer_exactness import centre
from test_viewer_pictures import UP

ANN = {"patient_name": "LEE^ANN", "patient_id": "7", "modality": "CT"}

browser = pytest.fixture(scope="module")(watched_browser)
gateway = pytest.fixture(scope="module")(viewers_gateway)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=2, gateway=True)


def store(client, name, heights, shift=0, **tags):
    """Each layer's value is 100 more than its height in the body. The scanner's coordinates are `shift` more."""
    affine = np.diag([2.0, 2, heights.step, 1])
    affine[:3, 3] = shift, shift, heights.start + shift
    volume = np.broadcast_to(100 + np.array(heights, "u1")[:, None, None], (len(heights), 40, 40))
    client.ingest(name, volume, affine=affine, window=(127.5, 255), tags=tags, replace=True)


@pytest.fixture(scope="module", autouse=True)
def client(cluster):
    with mt.connect(cluster.dir) as client:
        today = ANN | {"study_date": "2024-03-01", "frame_of_reference_uid": "1.1"}
        store(client, "now", range(61), **today)
        store(client, "thick", range(10, 71, 5), **today)
        store(client, "prior", range(0, 81, 2), shift=-7, **ANN, study_date="2022-05-06")
        store(client, "bob", range(61), **today | {"patient_name": "ROE^BOB", "patient_id": "77"})
        yield client


def heights(browser):
    browser.settle()
    return [centre(browser.picture(pane)) - 100 for pane in ("axial", "beside-axial")]


def choose(browser, selector):
    script = "const found = document.querySelector(arguments[0]); found?.click(); return !!found"
    wait_until(lambda: browser.execute_script(script, selector))


def open_beside(browser, name):
    choose(browser, f"#scans a[title={name}] ~ .beside")
    wait_until(lambda: f", {name}," in browser.label("beside-axial"))


def test_scans_of_one_frame_of_reference_scroll_together_in_millimetres(gateway, browser):
    browser.show(gateway, "now", flags="")
    open_beside(browser, "thick")
    assert heights(browser) == [30, 30]
    browser.press(UP * 9)
    assert heights(browser) == [39, 40]
    browser.mouse("mouseWheel", "beside-axial", 100, 100, deltaX=0, deltaY=-120)
    wait_until(lambda: heights(browser) == [45, 45])
    browser.press("l" + UP)
    assert heights(browser) == [45, 50]
    browser.by_id("use-frame").click()
    assert heights(browser) == [45, 45]
    choose(browser, "#scans a[title=prior]")  # The second scan stays while the patient does.
    wait_until(lambda: ", prior," in browser.label("axial") and "Not linked" in browser.text("pairing"))
    choose(browser, "#scans a[title=bob]")
    wait_until(lambda: not browser.find_elements("id", "beside-axial"))


def test_a_prior_is_linked_by_a_point_in_both_until_it_is_replaced(client, gateway, browser):
    browser.show(gateway, "now", flags="")
    rows = "return [...document.querySelectorAll('#study-rows > li')].map(li => li.firstChild.title ?? li.innerText)"
    wait_until(lambda: browser.execute_script(rows) == ["2024-03-01", "now", "thick", "2022-05-06", "prior"])
    browser.by_id("open-prior").click()
    wait_until(lambda: "Not linked" in browser.text("pairing"))
    browser.press(UP * 4)
    assert heights(browser) == [34, 40]
    browser.press("u" + "\ue015" * 3)
    box = browser.by_id("beside-axial").rect
    click(browser, "beside-axial", box["width"] / 2 + 40, box["height"] / 2)
    browser.by_id("together").click()
    browser.press(UP * 5)
    assert heights(browser) == [44, 44]

    link = browser.link()
    browser.show(gateway, link.pop("scan"), **link)
    wait_until(lambda: "point that was matched" in browser.text("pairing"))
    browser.press(UP * 2)
    assert heights(browser) == [46, 46]
    store(client, "prior", range(0, 81, 2), shift=-9, **ANN, study_date="2022-05-06")
    wait_until(lambda: "prior: Version 2 has replaced" in browser.text("notice"))
    wait_until(lambda: "Not linked" in browser.text("pairing"))


def test_every_pane_says_whose_scan_it_is_and_no_saved_picture_does(cluster, gateway, browser, tmp_path):
    def reds(picture):
        return (abs(np.array(picture, int)[..., :3] - (255, 107, 107)).max(2) < 9).sum()

    browser.show(gateway, "now", flags="")
    open_beside(browser, "bob")
    saved = browser.downloads(tmp_path) / "now-v1-axial.png"
    browser.press("s")
    wait_until(lambda: saved.exists() and saved.stat().st_size)
    assert reds(Image.open(saved)) == 0 < reds(browser.picture("axial"))
    browser.press("f")
    assert (browser.text("kinship"), browser.text("pairing")[:10]) == ("DIFFERENT PATIENTS", "Not linked")
    for pane in PANES:
        assert all(word in browser.label(pane) for word in ("LEE", "DIFFERENT"))
        assert all(word in browser.label(f"beside-{pane}") for word in ("ROE", "DIFFERENT"))
    cluster("set", "bob", "--tag", "patient_id=", "--tag", "patient_name=")
    wait_until(lambda: browser.text("kinship") == "Not known to be one patient")
    browser.by_id("sign-out").click()
    keys(browser, "")
    assert not any(word in browser.page_source for word in ("LEE", "bob", "2024-03", "2022-05"))
