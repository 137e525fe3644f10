"""A DICOM series' own curve gives the default picture, as DCMTK draws it."""

import io
import json
import struct
import subprocess

import numpy as np
import pytest
from dicoms import element, write_series
from PIL import Image
from test_python import mt
from web import Gateway

RAMP = np.tile(np.arange(-1024, 1024, dtype="i2").reshape(32, 64), (3, 1, 1))


def window(centre, width, function):
    return {0x00281050: ("DS", str(centre)), 0x00281051: ("DS", str(width)), 0x00281056: ("CS", function)}


def table(first, bits, entries):
    item = element(0x00283002, "SS", struct.pack("<HhH", len(entries), first, bits))
    item += element(0x00283006, "OW", np.asarray(entries, "<u2").tobytes())
    return {0x00283010: ("SQ", struct.pack("<HHI", 0xFFFE, 0xE000, len(item)) + item)}


RESCALED = {0x00281052: ("DS", "-100"), 0x00281053: ("DS", "2")}
CASES = {
    "sigmoid": window(40, 400, "SIGMOID"),
    "inverted": window(40, 400, "SIGMOID") | RESCALED | {0x00280004: ("CS", "MONOCHROME1")},
    "narrow": window(35, 8, "LINEAR"),
    "gamma": table(-500, 12, np.linspace(0, 1, 1200) ** 0.4 * 4095) | RESCALED,
    "two-windows": table(-900, 16, np.r_[np.linspace(0, 65535, 700), np.linspace(0, 65535, 400)]),
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(gateway=True)


@pytest.mark.parametrize("case", CASES)
def test_the_default_picture_is_dcmtks(cluster, tmp_path, case):
    write_series(tmp_path / "in", 1, RAMP, more=CASES[case])
    voi = "+Wl" if 0x00283010 in CASES[case] else "+Wi"
    subprocess.run(["dcm2pnm", voi, "1", tmp_path / "in/1-0.dcm", tmp_path / "right.pgm"], check=True)
    right = np.array(Image.open(tmp_path / "right.pgm"), int)
    cluster("ingest", tmp_path / "in", "--name", case)
    plane = ["--origin", "0,0,0", "--u", "1,0,0", "--v", "0,1,0", "--size", "64x32"]
    cluster("slice", case, *plane, "-o", tmp_path / "command.png")
    gateway = Gateway.of(cluster)
    query = "origin=0,0,0&u=1,0,0&v=0,1,0&viewport=64,32&accept=image/png"
    pictures = [tmp_path / "command.png", io.BytesIO(gateway.get(f"/v1/scans/{case}/slice?{query}").body)]
    with mt.connect(cluster.dir) as client:
        scans = [client.ingest(f"{case}-copy", client.open(case))]
        for extension in "nii", "zarr":
            client.export(case, tmp_path / f"a.{extension}")
            scans.append(client.ingest(f"{case}-{extension}", tmp_path / f"a.{extension}"))
        for scan in scans:
            pictures.append(tmp_path / f"{scan.info.name}.png")
            scan.save_slice(pictures[-1], origin=(0, 0, 0), u=(1, 0, 0), v=(0, 1, 0), size=(64, 32))
    for picture in pictures:
        assert np.abs(np.array(Image.open(picture)) - right).max() <= 2, picture


@pytest.mark.xfail(reason="to keep it out would stop its backups", raises=AssertionError, strict=True)
def test_release_07_cannot_rewrite_a_backup_without_its_curves(cluster, tmp_path):
    """That release opens format 1, and drops the fields that it does not know."""
    write_series(tmp_path / "in", 1, RAMP, more=CASES["sigmoid"])
    cluster("ingest", tmp_path / "in", "--name", "saved")
    cluster("backup", tmp_path / "backup")
    assert json.loads((tmp_path / "backup/microtome-backup.json").read_text())["format"] != 1
