"""The viewer shows nothing wrong: layers, slabs, labels, units, and what is left of another version."""

import numpy as np
import pytest
from browsers import PANES, watched_browser
from conftest import wait_until
from proxies import viewers_gateway
from selenium.webdriver import ActionChains
from test_viewer import PLAIN, middle, numbers, write_nifti

UP, RIGHT, SHIFT, PAGE_UP, PAGE_DOWN = "\ue013", "\ue014", "\ue008", "\ue00e", "\ue00f"
RULER = np.array([0x7D, 0xFB, 0xE0])
# Records, at each frame, the title and what every visible pane says that it shows.
RECORD_FRAMES = """
window.frames_seen = [];
(function record() {
  const panes = [...document.querySelectorAll('.pane:not([hidden]) canvas')].filter((each) => each.width);
  window.frames_seen.push([document.title, panes.map((each) => each.ariaLabel)]);
  requestAnimationFrame(record);
})();
"""


browser = pytest.fixture(scope="module")(watched_browser)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=3, gateway=True)


gateway = pytest.fixture(scope="module")(viewers_gateway)


@pytest.fixture
def store(cluster, tmp_path):
    """Ingests (z, y, x) voxels. With `sides` their real values are 2 * stored - 100, and they are oriented."""

    def store(name, voxels, *options, sides=None, shear=0):
        if sides:
            rows = [[-sides[0], 0, 0, 0], [0, -sides[1], 0, 0], [0, shear * sides[1], sides[2], 0]]
            path = write_nifti(tmp_path / "a.nii", voxels, rows)
        else:
            voxels.tofile(path := tmp_path / "a.raw")
            options += ("--dims", ",".join(map(str, voxels.shape[::-1])), "--type", voxels.dtype.name)
        cluster("ingest", path, "--name", name, "--replace", *options)

    return store


@pytest.fixture
def client(cluster):
    with pytest.importorskip("test_python").mt.connect(cluster.dir) as client:
        yield client


def centre(picture):
    return int(picture[len(picture) // 2, picture.shape[1] // 2, 0])


def has_ruler(picture):
    return (picture == RULER).all(axis=2).any()


def stack(depth, side=24):
    """Layer k has the stored value 50 + 5 * k, which is the real value 10 * k."""
    return np.broadcast_to(50 + 5 * np.arange(depth)[:, None, None], (depth, side, side))


def test_standard_panes_show_stored_layers_after_any_move_of_the_oblique_one(store, gateway, browser):
    store("stack", stack(12), sides=(2, 2, 5))
    browser.show(gateway, "stack", window=[127.5, 255], **PLAIN)
    browser.drag("oblique", (300, 190), (300, 190))
    assert numbers(browser.link()["at"])[2] % 5 > 0.1
    browser.mouse("mouseWheel", "axial", 100, 100, deltaX=0, deltaY=1)  # Too little to scroll.
    for keys, layer in [(PAGE_DOWN * 2, 0), (UP, 1), (PAGE_UP * 2, 11)]:
        browser.press(keys)
        assert f"Slice {layer + 1} of 12" in browser.label("axial")
        assert centre(browser.picture("axial")) == 10 * layer
    browser.show(gateway, "stack", at=[20, 20, 17], window=[127.5, 255], flags="smooth")
    assert centre(browser.picture("axial")) == 30


def test_tilted_slices_can_be_seen_as_acquired(store, gateway, browser):
    store("tilted", stack(12), sides=(2, 2, 5), shear=np.tan(np.radians(20)))
    browser.show(gateway, "tilted", window=[127.5, 255], flags="smooth")
    browser.press("a" + PAGE_DOWN + UP * 4)
    assert "20.0° from axial, Slice 5 of 12" in browser.label("oblique")
    assert (middle(browser.picture("oblique"), 1 / 3) == 40).all()


@pytest.mark.parametrize(("depth", "thickness", "layer"), [(40, 2, 20), (700, 690, 33), (700, 690, 34)])
def test_a_slab_takes_in_every_layer(store, gateway, browser, depth, thickness, layer):
    voxels = np.full((depth, 8, 8), 50)
    voxels[layer] = 150
    store("sheet", voxels, sides=(depth / 8, depth / 8, 1))
    browser.show(
        gateway, "sheet", slab="max", thickness=thickness, window=[127.5, 255], flags="smooth", only="axial"
    )
    assert centre(browser.picture("axial")) == 200
    assert "Full resolution" in browser.label("axial")


def test_a_slab_says_when_it_is_coarse_and_when_its_maximum_is_dark(store, gateway, browser):
    store("deep", np.zeros((3000, 4, 4), "u1"))
    browser.show(gateway, "deep", slab="max", thickness=2900, flags="invert", only="axial")
    assert "Coarse slab" in browser.label("axial")
    assert "Full resolution" not in browser.label("axial")
    assert "MIP 2900 voxels, Highest values, shown darkest" in browser.label("axial")


def test_zooming_out_keeps_the_slices_of_a_wide_stack_apart(store, gateway, browser):
    store("wide", np.repeat(np.arange(0, 240, 60, "u1"), 1600 * 1600).reshape(4, 1600, 1600))
    browser.show(gateway, "wide", at=[800, 800, 0], window=[127.5, 255], flags="smooth")
    for grey in 0, 60, 120, 180:
        assert centre(browser.picture("axial")) == grey
        browser.press(UP)


def test_labels_are_not_blended_and_wide_ids_read_whole(client, gateway, browser):
    big = 614_454_277
    client.ingest("atlas", (np.indices((8, 8, 8)).sum(0) % 2 == 0) * big, labels=True)
    browser.dispatch_mouse("mouseMoved", 1, 1)
    browser.show(gateway, "atlas", window=[big / 2, big], flags="smooth")
    assert set(np.unique(middle(browser.picture("oblique"), 1 / 3))) == {0, 255}
    wait_until(lambda: browser.text("value") == str(big))


@pytest.mark.parametrize(("unit", "text"), [(None, "7"), ("Bq/ml", "7 Bq/ml")])
def test_a_unit_is_named_only_if_the_scan_has_one(client, gateway, browser, unit, text):
    client.ingest("units", np.full((8, 8, 8), 7, "u1"), unit=unit, replace=True)
    browser.dispatch_mouse("mouseMoved", 1, 1)
    browser.show(gateway, "units")
    wait_until(lambda: browser.text("value") == text)


def test_a_tiny_window_is_shown_in_full(store, gateway, browser):
    store("tiny", np.full((8, 8, 8), 1.2345e-5, "f4"))
    browser.show(gateway, "tiny", window=[-1.2345e-5, 2.5e-8])
    assert "W 2.5e-8  L -1.2345e-5" in browser.label("axial")
    for name, text in ("width", "2.5e-8"), ("centre", "-1.2345e-5"):
        field = browser.by_id(name)
        assert field.get_attribute("value") == text
        assert field.get_property("scrollWidth") <= field.get_property("clientWidth")


def test_a_rulers_label_stays_inside_the_pane(store, gateway, browser):
    store("plain", np.zeros((8, 8, 8), "u1"))
    browser.show(gateway, "plain", **PLAIN)
    browser.press("m")
    inks = []
    for end in 300, browser.picture("axial").shape[1] - 2:
        browser.drag("axial", (end - 200, 150), (end, 150))
        inks.append((browser.picture("axial")[130:146, :, 1] > 128).sum())
        browser.press("\ue017")  # Delete
    assert inks[1] == pytest.approx(inks[0], rel=0.1)
    assert inks[0] > 50


def test_rulers_are_lost_only_on_purpose(store, gateway, browser):
    store("measured", stack(12), sides=(2, 2, 5))
    browser.show(gateway, "measured", ruler=[5, 5, 30, 30, 30, 30])
    browser.press(UP)
    browser.press("\ue017R")  # Delete, and a capital that resets the view.
    browser.find_element("css selector", "#scans a[aria-current=true]").click()
    browser.settle()
    assert has_ruler(browser.picture("axial"))
    browser.press("\ue017")
    assert not has_ruler(browser.picture("axial"))


@pytest.mark.parametrize("removed", [False, True])
def test_another_version_inherits_no_rulers_or_greys(cluster, store, gateway, browser, removed):
    name = f"reused-{removed}"
    store(name, stack(12), sides=(2, 2, 5))
    browser.show(gateway, name, ruler=[5, 5, 30, 30, 30, 30], window=[7, 9], flags="invert", only="axial")
    assert has_ruler(browser.picture("axial"))
    browser.link()
    old_link = browser.current_url
    if removed:
        cluster("rm", name)
        browser.settle("failed")
    store(name, stack(12)[::-1], sides=(2, 2, 5))
    for notice in "The rulers were removed", "This link was made for version 1":
        wait_until(lambda notice=notice: notice in browser.text("notice"))
        browser.settle()
        link = browser.link()
        assert "ruler" not in link
        assert link["window"] != "7,9"
        assert "invert" not in link["flags"]
        assert not has_ruler(browser.picture("axial"))
        assert notice in browser.text("notice"), "copying the link must leave it"
        browser.get("about:blank")
        browser.get(old_link)


def test_no_frame_shows_a_pane_of_another_scan_or_version(store, gateway, browser):
    for name in "first", "second":
        store(name, stack(12), sides=(2, 2, 5))
    browser.show(gateway, "first")
    browser.press("f")
    store("first", stack(12), sides=(2, 2, 5))
    wait_until(lambda: "version 2" in browser.label("axial"))
    browser.execute_script(RECORD_FRAMES)
    browser.press("f")
    browser.press("f")
    browser.find_element("css selector", "#scans a[title=second]").click()
    wait_until(lambda: all("second" in browser.label(pane) for pane in PANES))
    for title, labels in browser.execute_script("return window.frames_seen"):
        expected = "first, Version 2" if title.startswith("first") else "second, Version 1"
        assert all(expected in label for label in labels if "Version" in label)


def test_keys_and_touch_reach_every_pane(store, gateway, browser):
    store("keys", stack(12), sides=(2, 2, 5))
    browser.show(gateway, "keys")
    start = browser.link()
    browser.by_id("preset").send_keys("CT l")
    browser.press(RIGHT + UP)
    ActionChains(browser).key_down(SHIFT).send_keys(RIGHT).key_up(SHIFT).perform()
    moved = browser.link()
    assert np.abs(numbers(moved["at"]) - numbers(start["at"])) == pytest.approx([0, 2, 0])
    assert moved["coronal"] != start["coronal"]

    box = browser.by_id("axial").rect
    browser.touch(*([(box["x"] + 250 + side * gap, box["y"] + 200) for side in (-1, 1)] for gap in (40, 80)))
    browser.settle()
    assert numbers(browser.link()["axial"])[3] == pytest.approx(2)
    assert browser.link()["at"] == moved["at"]
    browser.press("c")
    browser.drag("axial", (200, 200), (200, 186))
    assert "Slice 9 of 12" in browser.label("axial")
