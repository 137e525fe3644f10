"""A reader traces a path and sees it straightened, and reads an image through its labels."""

import re
import zlib

import numpy as np
import numpy_model
import pytest
from browsers import Browser, Chromium, watched_browser
from conftest import wait_until
from proxies import viewers_gateway
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By
from test_python import mt
from test_reformat import AFFINE, DIMS, PATH, expected
from test_viewer import numbers
from test_viewer_pictures import UP

DELETE = "\ue017"
EXACT = 0
WORLD_PATH = (np.array(PATH) @ AFFINE[:3, :3].T + AFFINE[:3, 3]).ravel().tolist()

browser = pytest.fixture(scope="module")(watched_browser)
gateway = pytest.fixture(scope="module")(viewers_gateway)


def grid(steps, dims):
    """The affine of a grid that is centred on (0, 0, 0), and each voxel's x, y and z in millimetres."""
    affine = np.eye(4)
    affine[:3, :3] = steps
    affine[:3, 3] = -affine[:3, :3] @ (np.array(dims) - 1) / 2
    indices = np.indices(dims[::-1])[::-1]
    return affine, np.einsum("ri,izyx->rzyx", affine[:3, :3], indices) + affine[:3, 3, None, None, None]


def store_octants(client, first=1, **options):
    """Labels on a turned, mirrored and coarser grid than the cube's. They are 0 beyond 36 mm in x."""
    affine, (x, y, z) = grid([[0, 0, 3], [-1.5, 0, 0], [0, 4, 0]], (60, 24, 30))
    ids = np.where(abs(x) < 36, first + (x > 0) + 2 * (y > 0) + 4 * (z > 0), 0).astype("u4")
    client.ingest("octants", ids, affine=affine, labels=True, **options)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=3, gateway=True)


@pytest.fixture(scope="module", autouse=True)
def client(cluster):
    with mt.connect(cluster.dir) as client:
        client.ingest("noise", numpy_model.noise("int16", 1, DIMS), affine=AFFINE)
        affine, _ = grid(np.eye(3), (101, 101, 101))
        client.ingest("cube", np.full((101, 101, 101), 100, "u1"), affine=affine, window=(127.5, 255))
        store_octants(client)
        yield client


def click(browser, pane, x, y):
    browser.mouse("mouseMoved", pane, x, y)
    for kind in "mousePressed", "mouseReleased":
        browser.mouse(kind, pane, x, y, button="left", clickCount=1)


def keys(browser, text):
    """Unlike `press`, it does not wait for pictures, which a path of under two points lacks."""
    ActionChains(browser).send_keys(text).perform()
    browser.execute_async_script("requestAnimationFrame(() => requestAnimationFrame(arguments[0]))")


def path_of(browser):
    return numbers(browser.link()["path"]).reshape(-1, 3)


def place(browser, pane, right_mm, down_mm):
    """Where a point of the cube is in a flat pane."""
    box = browser.by_id(pane).rect
    pitch = 101 * 1.14 / min(box["width"], box["height"])
    return box["width"] / 2 + right_mm / pitch, box["height"] / 2 + down_mm / pitch


def colour_at(browser, pane, *offset_mm):
    x, y = place(browser, pane, *offset_mm)
    return tuple(browser.picture(pane)[round(y), round(x)].tolist())


def test_every_frame_of_a_turning_reformat_has_the_references_pixels(gateway, browser):
    browser.record_frames(gateway)
    browser.show(gateway, "noise", path=WORLD_PATH, angle=20, curved=[3, -10, 0, 2])
    browser.watch_frames()
    browser.drag("curved", (100, 200), (150, 200))
    browser.press(UP + ".")
    frames = [frame for frame in browser.frames() if frame["pane"] == "curved"]
    volume = numpy_model.noise("int16", 1, DIMS)
    for frame in frames:
        request = frame["request"]
        shape = {key: request[key] for key in ("pixel", "angle", "start", "offset")}
        want = expected(volume, request["path"], size=request["viewport"], **shape)
        assert frame["crc32"] == zlib.crc32(want.tobytes()), frame
    assert (frames[-1]["quality"], frames[-1]["request"]["angle"]) == (EXACT, 54)
    assert frames[-1]["request"]["viewport"] == list(browser.picture("curved").shape[1::-1])
    assert np.allclose(frames[-1]["request"]["path"], PATH, atol=1e-5)
    assert "Turned 54°" in browser.label("curved")


def test_a_path_is_clicked_dragged_and_kept_in_the_link(gateway, browser):
    browser.show(gateway, "cube")
    keys(browser, "v")
    assert "Click points" in browser.by_id("curved").get_attribute("data-hint")
    click(browser, "axial", *place(browser, "axial", -30, -20))
    click(browser, "axial", *place(browser, "axial", 30, -20))
    click(browser, "sagittal", *place(browser, "sagittal", 25, -35))
    browser.settle()
    assert np.allclose(path_of(browser), [(-30, -20, 0), (30, -20, 0), (0, 25, 35)], atol=0.5)

    browser.drag("coronal", place(browser, "coronal", 0, -35), place(browser, "coronal", 10, -20))
    assert np.allclose(path_of(browser)[2], (10, 25, 20), atol=0.5)
    browser.press(DELETE)
    click(browser, "axial", *place(browser, "axial", 5, -20))  # On the line, so between its ends.
    browser.settle()
    assert np.allclose(path_of(browser), [(-30, -20, 0), (5, -20, 0), (30, -20, 0)], atol=1.1)
    assert re.search("right is P, CURVED, Length (59|60)", browser.label("curved"))

    # The curved pane's rows are 1.25 path lengths in all, and to its right is the patient's back.
    box = browser.by_id("curved").rect
    browser.press("n")
    click(browser, "curved", box["width"] / 2 + box["height"] / 7.5, box["height"] * (0.5 + 0.2))
    browser.settle()
    link = browser.link()
    assert np.allclose(numbers(link["at"]), (15, -10, 0), atol=0.6)
    pictures = [browser.picture(pane) for pane in ("curved", "axial")]
    browser.show(gateway, link.pop("scan"), **link)
    assert browser.link()["path"] == link["path"]
    for before, pane in zip(pictures, ("curved", "axial"), strict=True):
        assert (before != browser.picture(pane)).mean() < 0.002  # Another point is the white one.
    browser.by_id("clear-path").click()
    browser.settle()
    assert "path" not in browser.link()
    assert not browser.by_id("curved").is_displayed()


def test_the_keyboard_and_a_finger_each_make_and_change_a_path(gateway, browser):
    browser.show(gateway, "cube")
    keys(browser, "vd" + UP * 9 + "d\ue014" + UP * 5 + "d")
    browser.settle()
    assert np.allclose(abs(path_of(browser)), [(0, 0, 0), (0, 0, 9), (0, 5, 9)])
    browser.press("[" + UP * 2 + "g,")
    assert np.allclose(abs(path_of(browser)[1]), (0, 2, 9))
    assert browser.link()["angle"] == "358"

    browser.show(gateway, "cube")
    keys(browser, "v")

    def touch(pane, start, end):
        box = browser.by_id(pane).rect
        browser.touch(*([(box["x"] + x, box["y"] + y)] for x, y in (start, end)))

    for offset in (-30, -20), (20, 30):
        touch("axial", *[place(browser, "axial", *offset)] * 2)
    touch(
        "axial", place(browser, "axial", 24, 30), place(browser, "axial", 34, 10)
    )  # A little off the point.
    browser.press("n")
    touch("curved", (100, 300), (200, 300))
    browser.settle()
    assert np.allclose(path_of(browser), [(-30, -20, 0), (30, 10, 0)], atol=0.6)
    assert browser.link()["angle"] == "60"


@pytest.mark.skipif(Browser is not Chromium, reason="it runs a script before the page's own")
def test_a_links_line_is_drawn_even_if_its_tracer_loads_last(gateway, browser):
    delay = "const f = fetch; window.fetch = (...all) => new Promise((r) => setTimeout(r, 700)).then(() => f(...all))"
    added = browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": delay})
    try:
        browser.show(gateway, "cube", path=[-30, -20, 0, 30, -20, 0], flags="")
    finally:
        browser.execute_cdp_cmd("Page.removeScriptToEvaluateOnNewDocument", added)
    assert colour_at(browser, "axial", 10, -20) != (100, 100, 100)


def test_a_bad_path_says_why(gateway, browser):
    for path, element, attribute, reason in [
        ("0,0,0,9,0,0,0,0,0", "curved", "data-hint", "turns straight back"),
        ("0,0,0,1e12,0,0", "curved", "data-hint", "beyond the limit"),
        ("0,0,0,NaN,0,0", "notice", "textContent", "three finite numbers"),
        (",".join(map(str, range(3 * 129))), "notice", "textContent", "at most 128 points"),
    ]:
        browser.get("about:blank")
        browser.get(f"{gateway.url}#token={gateway.token}&scan=cube&path={path}")
        said = browser.by_id(element)
        wait_until(lambda: reason in (said.get_attribute(attribute) or ""), what=reason)  # noqa: B023


def labelled(browser, text="Labels: octants"):
    wait_until(lambda: text in browser.label("axial"), what=text)
    browser.settle()


def test_labels_on_another_grid_are_drawn_where_they_lie(gateway, browser):
    browser.show(gateway, "cube", at=[10, 10, 10], flags="")
    wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, ".overlay.labels"))[0].click()
    labelled(browser)
    grey = (100, 100, 100)
    corners = {(x, y): colour_at(browser, "axial", x, y) for x in (-20, 20) for y in (-20, 20)}
    assert len({*corners.values(), grey}) == 5
    assert [colour_at(browser, "axial", x, 20) for x in (-0.6, 0.6, 35.4, 36.6)] == [
        corners[-20, 20],
        *[corners[20, 20]] * 2,
        grey,
    ]
    assert colour_at(browser, "coronal", 20, -20) == corners[20, 20] != colour_at(browser, "coronal", 20, 20)
    # The first two are in one voxel of the image.
    for offset, label in [((-0.3, 20), "7"), ((0.3, 20), "8"), ((20, -20), "6"), ((40, 0), "none")]:
        browser.mouse("mouseMoved", "axial", *place(browser, "axial", *offset))
        wait_until(lambda: (browser.text("label"), browser.text("value")) == (label, "100"))  # noqa: B023

    browser.press("o")
    strong = np.subtract(colour_at(browser, "axial", 20, 20), grey)
    assert np.allclose(strong, 2 * np.subtract(corners[20, 20], grey), atol=2.5)
    link = browser.link()
    assert (link["labels"], link["opacity"]) == ("octants", "0.8")
    browser.show(gateway, link.pop("scan"), **link, path=[20, -30, 10, 20, 30, 10])
    labelled(browser)
    curved = browser.picture("curved")
    assert tuple(curved[len(curved) * 2 // 3, curved.shape[1] // 2] - grey) == tuple(strong)
    browser.by_id("clear-labels").click()
    browser.settle()
    assert colour_at(browser, "axial", -20, 20) == grey


def test_under_labels_the_value_is_that_of_the_voxel_named(client, gateway, browser):
    client.ingest("ramp", np.indices((9, 9, 9))[2].astype("u1"), affine=np.eye(4))
    browser.dispatch_mouse("mouseMoved", 0, 0)
    browser.show(gateway, "ramp", at=[3.5 - 1e-9, 4, 4], labels="octants")
    labelled(browser)
    wait_until(lambda: browser.text("label") == "8")
    assert (browser.text("voxel"), browser.text("value")) == ("3, 4, 4", "3")


def test_a_pane_says_what_its_slab_leaves_out(gateway, browser):
    browser.show(gateway, "cube", labels="octants", slab="max", thickness=9, path=[0, 0, 0, 9, 9, 9])
    labelled(browser)
    assert "Labels of the middle plane" in browser.label("axial")
    assert "no slab" in browser.label("curved")


@pytest.mark.parametrize("key", ["patient_id", "patient_name"])
def test_another_patients_labels_are_called_so(client, gateway, browser, key):
    for name in "ann", "bob":
        client.ingest(f"{key}-{name}", np.ones((9, 9, 9), "u1"), affine=np.eye(4), tags={key: name})
    browser.show(gateway, f"{key}-ann", labels=f"{key}-bob")
    wait_until(lambda: "another patient" in browser.text("labels-problem"))


def test_labels_that_cannot_be_matched_say_why(client, gateway, browser):
    ids = np.ones((9, 9, 9), "u1")
    far = np.eye(4) + np.eye(4, k=3) * 500
    client.ingest("far", ids, affine=far, labels=True)
    client.ingest("bare", ids, labels=True)
    client.ingest("spaced", ids, spacing=(1, 1, 1), labels=True)
    client.ingest("painted", np.stack([ids] * 3, -1), affine=np.eye(4), labels=True)
    for name, reason in [
        ("painted", "holds colours"),
        ("far", "do not overlap"),
        ("bare", "spacing of the label scan is unknown"),
        ("spaced", "orientation of the label scan is unknown"),
        ("<b>none", "<b>none is not drawn"),
    ]:
        browser.show(gateway, "cube", labels=name)
        wait_until(lambda: reason in browser.text("labels-problem"), what=reason)  # noqa: B023
        assert "Labels" not in browser.label("axial")


def test_labels_follow_their_scan_and_do_not_outlast_the_image(client, gateway, browser):
    browser.show(gateway, "cube", at=[10, 10, 10], labels="octants", path=[0, 0, 0, 9, 9, 9])
    browser.mouse("mouseMoved", "axial", -100, 300)
    labelled(browser)
    store_octants(client, first=3_000_000_001, replace=True)
    labelled(browser, "octants v2")
    wait_until(lambda: browser.text("label") == "3000000008")
    client.remove("octants")
    wait_until(lambda: "octants is not drawn" in browser.text("labels-problem"))
    browser.settle()
    assert "Labels" not in browser.label("axial")
    link = browser.link()
    store_octants(client)
    labelled(browser, "octants v3")
    assert "Version 3 of the labels has replaced version 2" in browser.text("notice")
    browser.show(gateway, link.pop("scan"), **link)
    labelled(browser, "octants v3")
    assert "Version 3 of the labels has replaced version 2" in browser.text("notice")

    client.ingest("cube", client.open("cube"), replace=True)
    wait_until(lambda: "The path and labels were removed" in browser.text("notice"))
    assert not {"path", "labels"} & browser.link().keys()
