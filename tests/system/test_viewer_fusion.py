"""A PET lies over its CT, and every client reads the same SUV."""

import json
import struct
from datetime import datetime

import dicoms
import numpy as np
import pydicom
import pytest
from browsers import watched_browser
from conftest import wait_until
from proxies import viewers_gateway
from test_dicomweb import path_of, search
from test_python import mt
from test_viewer_comparison import choose
from test_viewer_curves import colour_at, labelled, place

browser = pytest.fixture(scope="module")(watched_browser)
gateway = pytest.fixture(scope="module")(viewers_gateway)

FRAME = {0x00200052: ("UI", "1.2.9")}
GREY = (100, 100, 100)


def write_pet(folder, series, more=None):
    """Voxels of 4 mm, with x reversed and a slope for each slice. It is hot only to the patient's left and front."""
    tracer = {0x00181072: ("TM", "231000"), 0x00181074: ("DS", "3.7e8"), 0x00181075: ("DS", "6586.2")}
    item = b"".join(dicoms.element(tag, *value) for tag, value in tracer.items())
    stored = np.full((25, 25, 25), 10, np.int16)
    stored[:, 5:10, 3:8] = 2000
    for z in range(25):
        own = FRAME | {
            0x00080021: ("DA", "20240301"),
            0x00080022: ("DA", "20240301"),
            0x00080031: ("TM", "001230"),
            0x00080032: ("TM", "001230"),
            0x00080060: ("CS", "PT"),
            0x00101030: ("DS", "81.5"),
            0x00200032: ("DS", f"48\\-48\\{4 * z - 48}"),
            0x00200037: ("DS", "-1\\0\\0\\0\\1\\0"),
            0x00280030: ("DS", "4\\4"),
            0x00280051: ("CS", "DECY\\ATTN"),
            0x00281053: ("DS", str(3 + z / 4)),
            0x00540016: ("SQ", struct.pack("<HHI", 0xFFFE, 0xE000, len(item)) + item),
            0x00541001: ("CS", "BQML"),
            0x00541102: ("CS", "START"),
        }
        dicoms.write_series(folder, series, stored, [z], own | (more or {}))
    return folder


def hottest_suv(file):
    """From the definition, by pydicom."""
    image = pydicom.dcmread(file)
    tracer = image.RadiopharmaceuticalInformationSequence[0]
    scanned, injected = (
        datetime.strptime(time, "%H%M%S") for time in (image.SeriesTime, tracer.RadiopharmaceuticalStartTime)
    )
    dose = tracer.RadionuclideTotalDose * 0.5 ** ((scanned - injected).seconds / tracer.RadionuclideHalfLife)
    return image.pixel_array.max() * image.RescaleSlope * image.PatientWeight * 1000 / dose


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=2, gateway=True)


@pytest.fixture(scope="module")
def suv(cluster, tmp_path_factory):
    """That of the hot spot in the middle slice."""
    top = tmp_path_factory.mktemp("fusion")
    for z in range(101):
        own = FRAME | {0x00200032: ("DS", f"-50\\-50\\{z - 50}"), 0x00280030: ("DS", "1\\1")}
        dicoms.write_series(top / "ct", 1, np.full((101, 101, 101), 100, np.int16), [z], own)
    write_pet(top / "pet", 2)
    write_pet(top / "no-weight", 3, {0x00101030: ("DS", "")})
    write_pet(top / "a-stranger", 4, {0x00100020: ("LO", "OTHER")})
    for folder in top.iterdir():
        cluster("ingest", folder, "--name", folder.name)
    return hottest_suv(top / "pet" / "2-12.dcm")


def test_every_client_reads_the_suv_and_other_voxels_do_not_inherit_it(
    cluster, start_cluster, gateway, suv, tmp_path
):
    with mt.connect(cluster.dir) as client:
        scan = client.open("pet")
        factor, activity = scan.info.suv_factor, scan[...]
        assert activity[12].max() * factor == pytest.approx(suv, rel=1e-6)
        with pytest.raises(ValueError, match="the files give no weight"):
            _ = client.open("no-weight").info.suv_factor
    assert f"SUV          real value x {factor:.9g}" in cluster("info", "pet").stdout
    assert float(json.loads(gateway.get("/v1/scans/pet").body)["attributes"]["suv_factor"]) == factor

    (series,) = search(gateway, "series", SeriesNumber=2)
    image = pydicom.Dataset.from_json(
        json.loads(gateway.get(f"{path_of(series)}/metadata").body)[12], lambda *_: b""
    )
    assert (image.Units, activity[12].max() * image.RescaleSlope) == ("GML", pytest.approx(suv, rel=1e-6))

    cluster("backup", tmp_path / "backup")
    other = start_cluster(nodes=2)
    other("restore", tmp_path / "backup")
    with mt.connect(other.dir) as client:
        assert client.open("pet").info.suv_factor == factor
        client.ingest("pet", activity * np.float32(factor), replace=True, metadata="keep")
        with pytest.raises(ValueError, match="stored without weight"):
            _ = client.open("pet").info.suv_factor
    assert "SUV          unknown: it was stored without" in other("info", "pet").stdout


def test_a_pet_is_offered_over_its_ct_and_a_link_keeps_the_fusion(gateway, browser, suv):
    browser.show(gateway, "ct", window=[127.5, 255], flags="smooth")
    wait_until(lambda: browser.text("fuse") == "Fuse with PET")
    choose(browser, "#fuse")
    labelled(browser, "Overlay: pet ")
    assert "SUV 0 to 6" in browser.label("axial")
    assert browser.text("suv-note").startswith("SUV by body weight: 81.5 kg, 370 MBq, 62.5 min")
    assert browser.text("labels-problem") == ""
    hot, edge = colour_at(browser, "axial", 28, -20), colour_at(browser, "axial", 18, -20)
    assert hot[0] > 200 and hot[1] > edge[1] and edge[0] > 150
    assert np.allclose([colour_at(browser, "axial", *at) for at in ((-28, -20), (28, 20))], GREY, atol=2)
    browser.mouse("mouseMoved", "axial", *place(browser, "axial", 28, -20))
    wait_until(lambda: browser.text("label") == f"SUV {suv:.2f} (12000 Bq/ml)")
    assert browser.text("value") == "100"

    browser.by_id("colour-map").send_keys("Ice")
    browser.execute_script("Object.assign(arguments[0], {value: 2.5}).onchange({})", browser.by_id("heat-to"))
    labelled(browser, "SUV 0 to 2.5")
    picture, link = browser.picture("axial"), browser.link()
    assert colour_at(browser, "axial", 28, -20)[2] > 200
    browser.show(gateway, **link)
    labelled(browser, "SUV 0 to 2.5")
    assert (browser.picture("axial") == picture).all()

    browser.show(gateway, "no-weight")
    wait_until(lambda: browser.text("fuse") == "Fuse with CT")
    choose(browser, "#fuse")
    labelled(browser, "Overlay: no-weight")
    assert ", ct," in browser.label("axial") and "No SUV" in browser.label("axial")
    assert browser.text("suv-note") == "No SUV: the files give no weight"


def test_scans_that_may_be_unrelated_are_never_fused_silently(cluster, gateway, browser, suv):
    with mt.connect(cluster.dir) as client:
        pet = client.open("pet")
        client.ingest("bare", pet[...], affine=pet.info.affine)
    for name, warning in ("a-stranger", "another patient"), ("bare", "share a frame of reference"):
        browser.show(gateway, "ct", labels=name)
        wait_until(lambda warning=warning: warning in browser.text("labels-problem"))


def test_a_pet_that_gains_slices_keeps_its_suv(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2)
    folder = write_pet(tmp_path / "archive/pet", 2)
    (folder / "2-0.dcm").rename(tmp_path / "late")
    cluster("import", folder.parent)
    (first,) = cluster.json("ls")["scans"]
    (tmp_path / "late").rename(folder / "2-0.dcm")
    cluster("import", folder.parent)
    (grown,) = cluster.json("ls")["scans"]
    assert grown["dims"][2] == first["dims"][2] + 1
    assert grown["attributes"].get("suv_factor") == first["attributes"]["suv_factor"]
