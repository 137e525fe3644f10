"""The colour, the status bar, the pixels and a click all mean the same point."""

import numpy as np
import pytest
from browsers import watched_browser
from conftest import wait_until
from proxies import viewers_gateway
from test_python import mt
from test_viewer_curves import click, colour_at, grid, keys, labelled, path_of, place
from test_viewer_pictures import UP

GREY = (100, 100, 100)

browser = pytest.fixture(scope="module")(watched_browser)
gateway = pytest.fixture(scope="module")(viewers_gateway)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=2, gateway=True)


@pytest.fixture(scope="module", autouse=True)
def client(cluster):
    with mt.connect(cluster.dir) as client:
        affine, _ = grid(np.eye(3), (101, 101, 101))
        client.ingest("cube", np.full((101, 101, 101), 100, "u1"), affine=affine, window=(127.5, 255))
        affine, (x, y, _) = grid(np.diag([0.7, 1.3, 3]), (150, 80, 9))
        client.ingest("half", (x > y).astype("u1"), affine=affine, labels=True)
        yield client


def test_labels_lie_on_their_own_side_of_a_diagonal_path(gateway, browser):
    for end in 14, 15:  # For the second, the labels' grid rounds to another main axis.
        browser.show(gateway, "cube", labels="half", path=[-20, -20, 0, end, end, 0], flags="")
        wait_until(lambda: "Labels: half" in browser.label("curved"))
        browser.settle()
        picture = browser.picture("curved")
        row, middle = picture[len(picture) * 2 // 3], picture.shape[1] // 2
        on_the_right = "L" in browser.label("curved").partition("right is ")[2][:2]
        coloured = [tuple(row[middle + side]) != GREY for side in (-60, 60)]
        assert coloured == [not on_the_right, on_the_right], end


def test_the_pointer_names_the_label_that_is_drawn_between_two_layers(client, gateway, browser):
    affine = np.diag([0.7, 0.7, 0.7, 1])
    affine[:3, 3] = -33.3, 12.1, 71.9
    client.ingest("fine", np.full((40, 40, 40), 100, "u1"), affine=affine, window=(127.5, 255))
    stripes = (np.indices((20, 20, 20))[0] % 2).astype("u1")
    client.ingest("coarse", stripes, affine=affine @ np.diag([2, 2, 2, 1]), labels=True)
    browser.show(gateway, "fine", labels="coarse", flags="", only="axial")
    labelled(browser, "Labels: coarse")
    browser.mouse("mouseMoved", "axial", *place(browser, "axial", 10, 10))
    browser.press(UP)
    for _ in range(8):
        named = wait_until(lambda: (text := browser.text("label")) in ("1", "none") and text)
        assert (named == "none") == (colour_at(browser, "axial", 10, 10) == GREY)
        browser.press(UP * 2)


@pytest.mark.parametrize("key", "fv")
def test_the_status_bar_follows_panes_that_move_under_a_still_pointer(gateway, browser, key):
    browser.show(gateway, "cube", active="coronal")
    box = browser.by_id("coronal").rect
    x, y = round(box["x"]) + 100, round(box["y"]) + 200
    browser.dispatch_mouse("mouseMoved", x, y)
    keys(browser, key)
    wait_until(lambda: browser.by_id("coronal").get_attribute("data-state") == "current")
    still = browser.text("position")
    for aside in 5, 0:
        browser.dispatch_mouse("mouseMoved", x + aside, y)
    keys(browser, "")
    assert still == browser.text("position")


def test_each_click_on_a_vessel_that_crosses_the_slices_adds_a_point(gateway, browser):
    browser.show(gateway, "cube", path=[-30, 0, -40, 30, 0, -40])
    browser.press("v")
    for _ in range(4):  # The first is over the line, and the others over points too.
        click(browser, "axial", *place(browser, "axial", 10, 0))
        browser.press(UP)
    assert np.allclose(path_of(browser)[2:], [(10, 0, z) for z in range(4)], atol=0.5)


def test_a_click_chooses_the_right_point_of_a_path_that_repeats_one(gateway, browser):
    browser.show(gateway, "cube", path=[-30, 0, 0, -30, 0, 0, 0, 0, 0, 30, 0, 0])
    browser.press("v")
    box = browser.by_id("curved").rect
    click(browser, "curved", box["width"] / 2 + 3, box["height"] / 2)
    browser.by_id("remove-point").click()
    assert path_of(browser)[:, 0].tolist() == [-30, -30, 30]


def test_new_labels_are_not_invisible(gateway, browser):
    browser.show(gateway, "cube", labels="cube", opacity=0)
    overlay = (
        "const button = document.querySelector('a[title=half] + .overlay'); button?.click(); return !!button"
    )
    wait_until(lambda: browser.execute_script(overlay))
    labelled(browser, "Labels: half")
    assert colour_at(browser, "axial", 20, -10) != GREY


def test_nan_has_the_shade_of_the_lowest_values(client, gateway, browser):
    volume = np.zeros((9, 9, 9), "f4")
    volume[:, :, 5:] = np.nan
    client.ingest("holes", volume, affine=np.eye(4), window=(0.5, 1))
    browser.show(gateway, "holes", flags="")
    for shade in 0, 255:
        assert colour_at(browser, "axial", 25, 10) == colour_at(browser, "axial", -25, 10) == (shade,) * 3
        browser.press("i")


def test_zooming_in_on_a_plane_across_the_finest_axis_reaches_full_resolution(client, gateway, browser):
    client.ingest("fine-z", np.zeros((1500, 1500, 4), "u1"), spacing=(4, 4, 1))
    browser.show(gateway, "fine-z", only="axial")
    browser.press("+" * 12)
    assert "level 0," in browser.label("axial")


def test_a_label_that_its_scaling_leaves_a_little_off_has_its_number(client, gateway, browser):
    affine = client.open("cube").info.affine
    client.ingest("scaled", np.full((101, 101, 101), 73, "u1"), affine=affine, slope=7 / 255, labels=True)
    browser.show(gateway, "cube", labels="scaled")
    assert wait_until(lambda: (text := browser.text("label"))[:1].isdigit() and text) == "2"


@pytest.mark.parametrize("slip", [4, 15])
def test_a_click_that_slips_leaves_the_points_of_other_slices(gateway, browser, slip):
    browser.show(gateway, "cube", path=[-30, 0, -9, 10, 0, -9])
    browser.press("v")
    x, y = place(browser, "axial", 10, 0)
    browser.drag("axial", (x, y), (x + slip, y))
    assert np.allclose(path_of(browser), [(-30, 0, -9), (10, 0, -9), (10, 0, 0)], atol=0.5)


@pytest.mark.parametrize(
    ("slab", "pane", "kind", "slope"),
    [("max", "axial", "i2", 1), ("min", "coronal", "f4", 1), ("max", "coronal", "u1", -1)],
)
def test_a_path_on_a_slab_follows_its_vessel_in_depth(client, gateway, browser, slab, pane, kind, slope):
    affine, (x, y, z) = grid(np.eye(3), (101, 101, 101))
    down, depth = (y, z) if pane == "axial" else (-z, y)
    vessel = np.hypot(down - 10, depth - 25 * np.sin(x / 20)) < 2.5
    contrast = 60 * slope * (1 if slab == "max" else -1)
    volume = 100 + contrast * vessel + np.random.default_rng(1).integers(-9, 9, vessel.shape)
    name = f"vessel-{kind}"
    client.ingest(name, volume.astype(kind), affine=affine, slope=slope)
    browser.show(gateway, name, slab=slab, thickness=70, active=pane)
    click(browser, pane, *place(browser, pane, -40, 10))
    keys(browser, "vd")
    for along in -20, 0, 20, 30:
        click(browser, pane, *place(browser, pane, along, 10))
    browser.settle()
    browser.drag(pane, place(browser, pane, 30, 10), place(browser, pane, 45, 10))
    path = path_of(browser)
    assert np.allclose(path[:, 0], [-40, -20, 0, 20, 45], atol=0.6)
    assert np.allclose(path[:, 2 if pane == "axial" else 1], 25 * np.sin(path[:, 0] / 20), atol=1)


def test_no_point_is_placed_at_a_depth_that_is_not_known(gateway, browser):
    for slab, reason in ("mean", "shows no depth"), ("max", "could not be read"):
        browser.show(gateway, "cube", slab=slab, thickness=30, path=[-30, 0, 0, 0, 0, 0])
        browser.press("v")
        browser.execute_script("window.fetch = () => Promise.reject()")
        click(browser, "axial", *place(browser, "axial", 20, 20))
        wait_until(lambda reason=reason: reason in browser.text("toast"))
        assert len(path_of(browser)) == 2


@pytest.mark.parametrize("kind", ["u1", "i2", "f4"])
def test_a_scan_that_is_not_of_labels_lies_over_another_by_its_values(client, gateway, browser, kind):
    affine, (x, _, _) = grid(4 * np.eye(3), (25, 25, 25))
    client.ingest(f"pet-{kind}", np.maximum(x, 0).astype(kind), affine=affine, window=(12, 24))
    browser.show(gateway, "cube", labels=f"pet-{kind}", flags="", opacity=1)
    labelled(browser, f"Overlay: pet-{kind}")
    assert "0 to 48" in browser.label("axial")
    assert colour_at(browser, "axial", -20, 10) == GREY
    brightness = [sum(colour_at(browser, "axial", x, 10)) for x in range(4, 49, 4)]
    assert (np.diff(brightness) > 0).all()
    browser.mouse("mouseMoved", "axial", *place(browser, "axial", 20, 10))
    wait_until(lambda: browser.text("label-reading") == "Overlay 20")
