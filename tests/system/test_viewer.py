"""The viewer in a headless browser, on a real cluster."""

import gzip
import json
import os
import signal
import struct
from pathlib import Path

import numpy as np
import pytest
from browsers import CTRL, PANES, SHIFT, watched_browser
from conftest import freeze, wait_until
from dicoms import write_series
from PIL import Image
from proxies import line_to_gateway, viewers_gateway
from web import another_gateway

TEMPLATES = Path("/usr/share/mricron/templates")
PLAIN = {"flags": ""}  # No crosshair and no interpolation.
UNLOADED = {"slab": "mean", "thickness": 0.1}  # Slabs are not loaded ahead until they have been scrolled.


def write_nifti(path, voxels, ras_rows):
    """Writes (z, y, x) int16 voxels with an sform, in millimetres."""
    header = bytearray(352)
    struct.pack_into("<i", header, 0, 348)
    struct.pack_into("<8h", header, 40, 3, *voxels.shape[::-1], 1, 1, 1, 1)
    struct.pack_into("<2h", header, 70, 4, 16)
    struct.pack_into("<4f", header, 76, 1, *np.linalg.norm(np.array(ras_rows)[:, :3], axis=0))
    struct.pack_into("<3f", header, 108, 352, 2, -100)  # real value = 2 * stored - 100
    header[123] = 2
    struct.pack_into("<h", header, 254, 1)
    struct.pack_into("<12f", header, 280, *np.ravel(ras_rows))
    header[344:348] = b"n+1\0"
    path.write_bytes(header + voxels.astype("<i2").tobytes())
    return path


def ingest_marked(cluster, tmp_path, name, axes, background=0):
    """A 120 mm cube that is bright in the patient's left, front, upper corner, whatever its voxel order."""
    axes = np.array(axes)
    counts = (120 / np.abs(axes).sum(axis=0)).astype(int)
    offset = -axes @ ((counts - 1) / 2)
    ras = np.einsum("ri,izyx->rzyx", axes, np.indices(counts[::-1])[::-1]) + offset[:, None, None, None]
    voxels = np.where((ras[0] < -10) & (ras[1] > 10) & (ras[2] > 10), 500, background)
    path = write_nifti(tmp_path / "marked.nii", voxels, np.column_stack([axes, offset]))
    cluster("ingest", path, "--name", name, "--replace")


def middle(picture, share=3 / 4):
    """The square that the scan fills, less the annotations at its edges."""
    height, width, _ = picture.shape
    half = int(min(height, width) * share) // 2
    return picture[height // 2 - half : height // 2 + half, width // 2 - half : width // 2 + half, 1]


def bright_side(picture):
    rows, columns = np.nonzero(middle(picture) > 200)
    centre = len(middle(picture)) / 2
    return "top" if rows.mean() < centre else "bottom", "left" if columns.mean() < centre else "right"


def numbers(text):
    return np.array(text.split(","), float)


@pytest.fixture(scope="module")
def cluster(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster(gateway=True)
    cluster("ingest", TEMPLATES / "ch2.nii.gz", "--name", "brain")
    ingest_marked(cluster, tmp_path_factory.mktemp("marked"), "cube", np.diag([2, 2, 2]))
    return cluster


gateway = pytest.fixture(scope="module")(viewers_gateway)
browser = pytest.fixture(scope="module")(watched_browser)
line = pytest.fixture(line_to_gateway)


@pytest.mark.parametrize(
    "axes", [np.diag([2, 2, 2]), np.diag([-2, 2, -3]), [[0, 0, 3], [-2, 0, 0], [0, 1, 0]]], ids=range(3)
)
def test_left_is_left_in_any_voxel_order(cluster, gateway, browser, tmp_path, axes):
    ingest_marked(cluster, tmp_path, "marked", axes)
    browser.show(gateway, "marked", at=[30, -30, 30], window=[400, 1000], **PLAIN)
    for pane, side, letters in [
        ("axial", ("top", "right"), "right is L, down is P"),
        ("coronal", ("top", "right"), "right is L, down is I"),
        ("sagittal", ("top", "left"), "right is P, down is I"),
    ]:
        assert bright_side(browser.picture(pane)) == side
        assert letters in browser.label(pane)
    browser.show(gateway, "marked", at=[30, -30, 30], window=[400, 1000], plane=[-1, 0, 0, 0, -1, 0], **PLAIN)
    assert bright_side(browser.picture("oblique")) == ("bottom", "left")
    assert "right is R, down is A" in browser.label("oblique")


def test_left_is_left_in_a_real_atlas(cluster, gateway, browser):
    names = dict(
        line.split()[1::-1] for line in (TEMPLATES / "aal.nii.txt").read_text().splitlines() if line.strip()
    )
    cluster("ingest", TEMPLATES / "aal.nii.gz", "--name", "atlas", "--labels")
    for region, side in [("Putamen_L", "right"), ("Putamen_R", "left")]:
        label = int(names[region])
        pictures = []
        for threshold in (label - 0.5, label + 0.5):
            browser.show(gateway, "atlas", at=[0, 0, 2], window=[threshold, 0.1], flags="fullResolution")
            pictures.append(browser.picture("axial"))
        assert bright_side(pictures[0] - pictures[1])[1] == side


def test_the_value_under_the_pointer_is_the_stored_voxels(gateway, browser):
    voxels = np.frombuffer(
        gzip.decompress((TEMPLATES / "ch2.nii.gz").read_bytes())[-181 * 217 * 181 :], np.uint8
    )
    browser.show(gateway, "brain")
    browser.mouse("mouseMoved", "axial", 330, 170)
    browser.settle()
    x, y, z = numbers(browser.text("voxel")).astype(int)
    assert x < 90
    assert browser.text("position").startswith("L ")
    wait_until(lambda: browser.text("value") == str(voxels.reshape(181, 217, 181)[z, y, x]))
    browser.mouse("mouseMoved", "axial", -100, 300)
    browser.show(gateway, "cube", at=[30, -30, 30])
    wait_until(lambda: browser.text("value") == "900")


@pytest.mark.skipif("MICROTOME_SAMPLE_SCANS" not in os.environ, reason="needs the sample scans")
@pytest.mark.parametrize("name", ["ct-phantom", "ct-phantom-tilted"])
def test_known_points_of_a_real_ct(cluster, gateway, browser, name):
    samples = Path(os.environ["MICROTOME_SAMPLE_SCANS"])
    cluster("ingest", samples / name, "--name", name)
    browser.dispatch_mouse("mouseMoved", 1, 1)  # Off the panes, so that the crosshair is read.
    for point in json.loads((samples / "expected.json").read_text())[name]["points"][:3]:
        at, value = point["lps_mm"], point["value"]
        browser.show(gateway, name, at=at, coronal=[*at, 40], window=[value, 2], **PLAIN)
        wait_until(lambda text=f"{value:.0f} HU": browser.text("value") == text)
        picture = browser.picture("coronal")
        assert picture[len(picture) // 2, picture.shape[1] // 2, 0] == 128


def test_window_and_level_need_no_new_slice(line, browser):
    browser.show(line, "cube", at=[0, 0, -30], window=[0, 400], **PLAIN)
    line.withhold_slices = True
    line.asked.clear()
    assert (middle(browser.picture("axial")) == 64).all()  # -100 is a quarter of the way up.
    browser.press("2")
    assert (middle(browser.picture("axial")) == 213).all()  # The lung window: 1500 wide about -600.
    browser.press("i")
    assert (middle(browser.picture("axial"), 2 / 3) == 43).all()  # Clear of the word "Inverted".
    browser.drag("axial", (200, 200), (300, 230), button="right")
    assert numbers(browser.link()["window"]) == pytest.approx([-450, 1500 * np.exp(0.5)])
    assert (browser.picture("axial")[100:150, 20:60] == 0).all()  # Outside the scan.
    assert all(request.get("background") for request in line.asked), line.asked  # Fetching ahead may go on.


def test_navigation_and_a_link_that_restores_it(gateway, browser):
    browser.show(gateway, "brain")
    start = browser.link()
    browser.mouse("mouseWheel", "axial", 100, 100, deltaX=0, deltaY=-120)
    wait_until(lambda: browser.link()["at"] != start["at"])
    browser.press("\ue013\ue00e")  # Up, then Page Up.
    assert numbers(browser.link()["at"]) - numbers(start["at"]) == pytest.approx([0, 0, 12])
    browser.drag("coronal", (300, 180), (330, 160))
    browser.drag("oblique", (300, 200), (360, 240))
    browser.drag("sagittal", (300, 200), (330, 210), modifiers=SHIFT)
    browser.mouse("mouseWheel", "axial", 250, 200, deltaX=0, deltaY=-200, modifiers=CTRL)
    wait_until(lambda: browser.link()["axial"] != start["axial"])
    browser.settle()
    moved = browser.link()
    assert {key for key in start if moved[key] != start[key]} >= {"at", "plane", "sagittal", "axial"}
    assert gateway.token not in browser.current_url
    pictures = [browser.picture(pane) for pane in PANES]

    url, first_tab = browser.current_url, browser.current_window_handle
    browser.switch_to.new_window("tab")  # It gets the token from the first.
    browser.resize()
    browser.get(url)
    browser.settle()
    for pane, picture in zip(PANES, pictures, strict=True):
        assert np.abs(browser.picture(pane).astype(int) - picture).max() <= 3
    browser.close()
    browser.switch_to.window(first_tab)


def test_the_ruler_measures_millimetres_and_the_png_is_the_pane(gateway, browser, tmp_path):
    browser.show(gateway, "cube", window=[-500, 100], **PLAIN)
    inside = np.nonzero(browser.picture("axial")[150, :, 0] == 255)[0]
    browser.press("m")
    browser.drag("axial", (int(inside[0]), 150), (int(inside[-1]) + 1, 150))
    ends = numbers(browser.link()["ruler"])
    assert np.linalg.norm(ends[3:] - ends[:3]) == pytest.approx(120, abs=0.5)
    saved = browser.downloads(tmp_path) / "cube-v1-axial.png"
    browser.press("s")
    wait_until(lambda: saved.exists() and saved.stat().st_size)
    assert (np.array(Image.open(saved).convert("RGB")) == browser.picture("axial")).all()


def test_slabs_and_levels(cluster, gateway, browser):
    for link, lit in [
        ({}, False),
        ({"slab": "max", "thickness": 16}, False),
        ({"slab": "max", "thickness": 26}, True),
    ]:
        browser.show(gateway, "cube", at=[0, 0, 0], window=[400, 1000], **link, **PLAIN)
        assert (middle(browser.picture("axial")).max() == 255) == lit  # The corner starts 10 mm above.
    cluster("ingest", "phantom:1", "--name", "wide", "--dims", "1800,1800,1")
    browser.show(gateway, "wide", only="axial")
    assert "level 1" in browser.label("axial")
    browser.press("++++")
    assert "level 0" in browser.label("axial")


@pytest.mark.parametrize(
    ("kind", "value", "colour"), [("float32", [0.25], [64] * 3), ("rgb8", [9, 99, 199], [9, 99, 199])]
)
def test_floats_and_colours(cluster, gateway, browser, tmp_path, kind, value, colour):
    np.tile(np.array(value, "<f4" if kind == "float32" else "u1"), 8**3).tofile(tmp_path / "flat.raw")
    cluster("ingest", tmp_path / "flat.raw", "--name", kind, "--dims", "8,8,8", "--type", kind)
    browser.show(gateway, kind, **({"window": [0.5, 1]} if kind == "float32" else {}), **PLAIN)
    assert list(browser.picture("axial")[200, 280]) == colour
    assert "right is +x" in browser.label("axial")  # No orientation is claimed.


def test_the_scans_own_window_has_its_curve(cluster, gateway, browser, tmp_path):
    sigmoid = {0x00281050: ("DS", "0"), 0x00281051: ("DS", "400"), 0x00281056: ("CS", "SIGMOID")}
    write_series(tmp_path, 1, np.full((8, 32, 32), 200, "i2"), more=sigmoid)
    cluster("ingest", tmp_path, "--name", "sigmoid")
    for link, grey in ({}, 255 / (1 + np.exp(-2))), ({"window": [0, 800]}, 191):
        browser.show(gateway, "sigmoid", **link, **PLAIN)
        assert browser.picture("axial")[200, 280, 0] == pytest.approx(grey, abs=1.1)


def test_search_and_names_stay_text(cluster, gateway, browser):
    name = "<img src=x onerror=alert(1)> & é#1"
    cluster("ingest", "phantom:1", "--name", name, "--dims", "8,8,8")
    browser.show(gateway, "brain")
    browser.by_id("search").send_keys("ONERROR")
    wait_until(lambda: browser.text("scans").splitlines()[::2] == [name])
    browser.find_element("css selector", "#scans a").click()
    wait_until(lambda: browser.text("details-name") == name)
    browser.settle()
    resources = browser.execute_script(
        "return performance.getEntriesByType('resource').map(each => each.name)"
    )
    assert all(url.startswith(gateway.url) and not url.endswith("/x") for url in resources)


def test_a_new_version_and_a_removal_reach_a_viewer_at_rest(cluster, gateway, browser, tmp_path):
    ingest_marked(cluster, tmp_path, "changing", np.diag([2, 2, 2]))
    browser.show(gateway, "changing", at=[30, -30, 30], window=[400, 1000], **PLAIN)
    ingest_marked(cluster, tmp_path, "changing", np.diag([-3, -3, 3]))
    wait_until(lambda: browser.text("notice") == "Version 2 has replaced version 1.")
    browser.settle()
    assert all("version 2" in browser.label(pane) for pane in PANES)
    cluster("rm", "changing")
    browser.settle("failed")


def test_a_late_or_failed_frame_is_marked_and_recovers(cluster, gateway, browser):
    with another_gateway(cluster, gateway.token) as own:
        browser.show(own, "cube", only="axial", window=[-500, 100], **PLAIN, **UNLOADED)
        freeze(own.pid)
        browser.mouse(
            "mouseWheel", "axial", 100, 100, deltaX=0, deltaY=-120, modifiers=SHIFT
        )  # Past the cache.
        wait_until(lambda: "Out of date" in browser.label("axial"))
        assert np.median(middle(browser.picture("axial"))) < 128  # It was white.
        os.kill(own.pid, signal.SIGCONT)
        browser.settle()
    browser.settle("failed")
    assert "Not current" in browser.label("axial")
    with another_gateway(cluster, gateway.token, listen="{}:{}".format(*own.address)):
        browser.settle()


def test_signing_in_and_out(gateway, browser):
    browser.get("about:blank")
    browser.get(f"{gateway.url}#token=forged&scan=brain")
    wait_until(lambda: browser.text("login-reason"))
    browser.by_id("token").send_keys(gateway.token + "\ue007")
    browser.settle()
    assert browser.get_cookies() == []
    browser.by_id("sign-out").click()
    wait_until(lambda: browser.execute_script("return document.getElementById('login')?.open"))
    assert browser.states() == {"empty"}


def test_a_ruler_whose_plane_was_tilted_away_can_be_found_and_removed(gateway, browser):
    browser.show(gateway, "cube")
    browser.press("m")
    browser.drag("oblique", (250, 150), (330, 220))
    browser.press("n")
    browser.drag("oblique", (300, 200), (360, 240))
    browser.press("\ue017")  # Delete
    assert "ruler" in browser.link()
    browser.press("j")
    browser.press("\ue017")
    assert "ruler" not in browser.link()


def test_a_double_click_only_enlarges_and_a_reload_keeps_the_active_pane(gateway, browser):
    browser.show(gateway, "cube")
    before = browser.link()
    for kind in ("mouseMoved", *["mousePressed", "mouseReleased"] * 2):
        browser.mouse(kind, "coronal", 230, 150, button="left", clickCount=1)
    # Whether a browser joins two clicks depends on the time between them.
    browser.execute_script(
        "if (!document.querySelector('.single')) coronal.dispatchEvent(new Event('dblclick'))"
    )
    assert browser.link() == before | {"only": "coronal"}
    for keys, only in ("ff", "coronal"), ("f", None), ("f", "coronal"):
        browser.refresh()
        browser.settle()
        browser.press(keys)
        assert browser.link().get("only") == only


def test_enter_opens_the_sole_match(cluster, gateway, browser):
    for name in "study-437-knee", "study-437-hip":
        cluster("ingest", "phantom:1", "--name", name, "--dims", "8,8,8")
    browser.show(gateway, "cube")
    browser.by_id("search").send_keys("437 knee\ue007")
    wait_until(lambda: browser.text("details-name") == "study-437-knee")
