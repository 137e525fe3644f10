"""What a reader has drawn is not lost by accident, and the page serves a small screen and a keyboard."""

import numpy as np
import pytest
from browsers import Browser, watched_browser
from conftest import wait_until
from PIL import Image
from proxies import viewers_gateway
from selenium.webdriver import ActionChains
from test_python import mt
from test_viewer import numbers
from test_viewer_comparison import choose
from test_viewer_curves import grid, labelled, place
from test_viewer_pictures import UP

CONTROL, ENTER, TAB = "\ue009", "\ue007", "\ue004"
RULER = [-20, 0, 0, 20, 0, 0]
# The boxes of all text that the axial pane writes when it is next drawn.
RECORD_TEXT = """
const pen = axial.firstChild.getContext("2d"), fill = pen.fillText;
window.boxes = new Map();
pen.fillText = (text, x, y) => {
  const { a } = pen.getTransform();
  boxes.set(text, [x, y - 5, x + pen.measureText(text).width, y + 5].map((each) => each * a));
  fill.call(pen, text, x, y);
};
"""

browser = pytest.fixture(scope="module")(watched_browser)
gateway = pytest.fixture(scope="module")(viewers_gateway)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=2, gateway=True)
    affine, (x, _, _) = grid(np.eye(3), (101, 101, 101))
    with mt.connect(cluster.dir) as client:
        tags = {"patient_name": "LEE^ANN", "modality": "CT", "study_date": "2024-03-01"}
        client.ingest("cube", np.full(x.shape, 100, "u1"), affine=affine, window=(127.5, 255), tags=tags)
        client.ingest("mask", (x > 0).astype("u1"), affine=affine, labels=True, tags={"patient_name": "Bo"})
    return cluster


def test_a_ruler_is_edited_brought_back_and_kept_while_another_scan_is_read(gateway, browser):
    browser.show(gateway, "cube", ruler=RULER, path=[0, 0, 9, 9, 9, 9])
    browser.press("m")
    x, y = place(browser, "axial", -20, 0)
    browser.drag("axial", (x + 3, y), (place(browser, "axial", -30, 0)[0] + 3, y))
    moved = browser.link()
    assert np.allclose(numbers(moved["ruler"]), [-30, *RULER[1:]], atol=0.5)
    for button in "clear-rulers", "clear-path", "undo":
        browser.by_id(button).click()
        browser.settle()
    assert "ruler" not in browser.link()
    ActionChains(browser).key_down(CONTROL).send_keys("z").key_up(CONTROL).perform()
    assert browser.link() == moved
    for name in "mask", "cube":
        choose(browser, f"#scans a[title={name}]")
        wait_until(lambda name=name: f", {name}," in browser.label("axial"))
    assert browser.link() == moved


def test_the_keyboard_windows_and_keeps_its_place_in_the_list(gateway, browser):
    browser.show(gateway, "mask")
    wait_until(lambda: browser.find_elements("css selector", "#scans a[title=cube]"))[0].send_keys(ENTER)
    wait_until(lambda: ", cube," in browser.label("axial"))
    assert browser.switch_to.active_element.get_attribute("title") == "cube"
    browser.press("qe")
    assert numbers(browser.link()["window"]) == pytest.approx([127.5 + 255 / 1.1 / 20, 255 / 1.1])
    browser.press(f"b80{TAB}40{ENTER}")
    assert browser.link()["window"] == "40,80"


def test_a_zoomed_pane_follows_the_crosshair(gateway, browser):
    browser.show(gateway, "cube", coronal=[0, 0, 0, 8])
    browser.press(UP * 30)
    assert abs(numbers(browser.link()["coronal"])[2] - 30) < 8


def test_a_dismissed_warning_leaves_the_screen_and_stays_in_saved_pictures(gateway, browser, tmp_path):
    def ambers(picture):
        return (abs(np.array(picture, int)[..., :3] - (255, 193, 77)).max(2) < 9).sum()

    browser.show(gateway, "cube", labels="mask", flags="")
    labelled(browser, "may not line up")
    browser.by_id("labels-problem").click()
    saved = browser.downloads(tmp_path) / "cube-v1-axial.png"
    browser.press("s")
    wait_until(lambda: saved.exists() and saved.stat().st_size)
    assert ambers(browser.picture("axial")) == 0 < ambers(Image.open(saved))
    assert not browser.text("labels-problem")


@pytest.mark.parametrize("size", [(1280, 800), (960, 700), (390, 800, 2)])
def test_a_small_screen_has_every_button_the_patient_and_captions_that_keep_apart(gateway, size):
    with Browser(*size) as small:
        small.show(gateway, "cube", ruler=[0, 0, 0, 0, 9, 9], labels="mask", slab="max", thickness=9)
        labelled(small, "Labels: mask")
        outside = """return [...document.querySelectorAll('footer button, #tools button, .banner b')].filter((each) => {
            const box = each.getBoundingClientRect(); return box.right > innerWidth || box.bottom > innerHeight
        }).map((each) => each.outerHTML)"""
        assert small.execute_script(outside) == []
        assert small.find_element("css selector", ".banner b").text == "LEE, ANN"
        small.execute_script(RECORD_TEXT)
        small.press("x")
        boxes = small.execute_script("return [...boxes]")
    assert len(boxes) > 10
    for at, (text, a) in enumerate(boxes):
        for other, b in boxes[:at]:
            assert min(a[2], b[2]) <= max(a[0], b[0]) or min(a[3], b[3]) <= max(a[1], b[1]), (text, other)
