"""Planes in millimetres, and slices, levels and boxes as files, through each interface."""

import contextlib
import gzip
import itertools
import json
import sys
import time

import numpy as np
import pytest
from conftest import BINARY
from scans import as_options, ingest_array, sliced
from test_format_peers import PEER_PYTHON, run_peer
from web import Gateway, another_gateway, query

sys.path.append(str(BINARY.parents[1] / "python"))
mt = pytest.importorskip("microtome", reason="this build has no Python package")

RAMP = np.array([3.0, -2.0, 5.0])  # Every scan's real value is this much a millimetre, plus LEVEL.
LEVEL = 100
TURN = np.array([[0.6, -0.8, 0], [0.8, 0.6, 0], [0, 0, 1]])
OBLIQUE = {"normal": (1, 2, 3), "centre": (12.5, 20, 31), "mm": True, "size": (21, 17), "pixel": 0.7}


def affine_of(steps, origin):
    return np.vstack([np.c_[steps, origin], [0, 0, 0, 1]])


AFFINES = {
    "turned": affine_of(TURN * [0.5, 0.5, 1.5], [20, -25, 2]),
    "tilted": affine_of([[0.4, 0, 0], [0, 0.38, 0], [0, -0.125, 2]], [-5, 1, -3]),
    "spaced": affine_of(np.diag([0.5, 0.5, 2]), [0, 0, 0]),
}


def ramp(affine, shape):
    index = np.indices(shape)[::-1]
    return np.tensordot(RAMP @ affine[:3, :3], index, 1) + RAMP @ affine[:3, 3] + LEVEL


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(gateway=True)


@pytest.fixture(scope="module")
def clients(cluster):
    gateway = Gateway.of(cluster)
    with mt.connect(cluster.dir) as direct, mt.connect(gateway.url, token=gateway.token) as remote:
        for name, affine in AFFINES.items():
            stored = np.rint((ramp(affine, (40, 132, 140)) + 1024) * 16).astype("u2")
            place = {"spacing": np.diag(affine)[:3]} if name == "spaced" else {"affine": affine}
            direct.ingest(name, stored, slope=1 / 16, intercept=-1024, **place)
        yield direct, remote


def assert_on_ramp(values, affine):
    values = values.reshape(-1, *values.shape[-2:])
    np.testing.assert_allclose(values, ramp(np.array(affine), values.shape), atol=0.1)


@pytest.mark.parametrize("name", AFFINES)
def test_every_interface_cuts_in_millimetres_and_says_where(cluster, clients, name):
    pixels, answer = sliced(cluster, name, **OBLIQUE)
    assert_on_ramp(pixels / 16 - 1024, answer["pixel_grid"])
    np.testing.assert_allclose(np.array(answer["pixel_grid"])[:3] @ [10, 8, 0, 1], OBLIQUE["centre"])
    assert answer["coordinates"] == ("scan_mm" if name == "spaced" else "lps_mm")
    assert answer["pixel_affine"] == (None if name == "spaced" else answer["pixel_grid"])
    for client in clients:
        image = client.open(name).slice(**OBLIQUE)
        assert (image.grid, image.coordinates) == (answer["pixel_grid"], answer["coordinates"])
        np.testing.assert_array_equal(image, pixels)


def test_a_scan_with_no_spacing_has_only_voxels(cluster):
    ingest_array(cluster, "bare", np.zeros((3, 4, 5), "u1"))
    _, answer = sliced(cluster, "bare")
    assert (answer["coordinates"], answer["pixel_grid"][2][3]) == ("voxels", 1)
    refusal = cluster("slice", "bare", *as_options(OBLIQUE), "-o", cluster.dir.with_name("a.raw"), status=2)
    assert "spacing is unknown" in refusal.stderr


def test_two_scans_are_cut_on_one_grid(cluster, clients):
    view = {"view": "coronal", "centre": (12.5, 20, 31), "mm": True, "size": (15, 11), "pixel": 1}
    (first, here), (second, there) = (sliced(cluster, name, **view) for name in ("turned", "tilted"))
    np.testing.assert_allclose(here["pixel_grid"], there["pixel_grid"], atol=1e-9)
    np.testing.assert_allclose(first, second, atol=2)

    plane = {"normal": (0, 1, 1), "centre": (60, 70, 20)}  # In the voxels of `turned`, and covering it.
    own, here = sliced(cluster, "turned", **plane)
    other, there = sliced(cluster, "tilted", like="turned", **plane)
    np.testing.assert_allclose(here["pixel_grid"], there["pixel_grid"], atol=1e-9)
    assert own.shape == other.shape
    assert np.mean(np.abs(own.astype(int) - other)[(own > 0) & (other > 0)] <= 2) > 0.9
    for client in clients:
        np.testing.assert_array_equal(client.open("tilted").slice(like="turned", **plane), other)
        with pytest.raises(mt.InvalidError, match="both have an affine"):
            client.open("spaced").slice(like="turned", **plane)


def test_like_needs_the_right_to_read_the_other_scan(cluster, clients):
    token = cluster.json("token", "create", "narrow", "--role", "read", "--prefix", "til")["token"]
    assert Gateway.of(cluster).slice("tilted", token).status == 200
    assert Gateway.of(cluster).slice("tilted", token, like="turned").status == 403


@pytest.mark.parametrize("mode", ["max", "min", "mean"])
def test_a_slab_with_no_thickness_takes_in_the_whole_scan(cluster, clients, mode):
    volume = np.random.default_rng(1).integers(0, 4000, (2100, 9, 10)).astype("u2")
    for name, depth, level in [("few", 40, 0), ("many", 2100, 2)]:
        scan = clients[0].ingest(f"{name}-{mode}", volume[:depth])
        layers = clients[0].open(scan.name).levels[level]
        for client in clients:
            image = client.open(scan.name).slice(slab=mode)
            assert (image.level, image.coarse) == (level, level > 0)
            whole = client.open(scan.name).levels[level].slice(slab=mode)
            np.testing.assert_allclose(whole, getattr(np, mode)(layers[...], axis=0), atol=0.5)


def contents(path):
    return gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()


def test_every_interface_writes_the_same_files(cluster, clients, tmp_path):
    for ending in ["nii", "nii.gz", "nrrd", "tif", "png", "npy"]:
        cluster("slice", "tilted", *as_options(OBLIQUE), "-o", tmp_path / f"command.{ending}")
        for client in clients:
            client.open("tilted").save_slice(tmp_path / f"python.{ending}", **OBLIQUE)
            assert contents(tmp_path / f"python.{ending}") == contents(tmp_path / f"command.{ending}")
    parts = [{}, {"level": 1}, {"level": 1, "start": (3, 30, 1), "size": (40, 35, 9)}]
    for part, ending in itertools.product(parts, ["nii", "nii.gz", "nrrd", "raw"]):
        options = [f"--{key}={','.join(map(str, np.ravel(value)))}" for key, value in part.items()]
        cluster("export", "tilted", *options, "-o", tmp_path / f"command.{ending}")
        for client in clients:
            client.export("tilted", tmp_path / f"python.{ending}", **part)
            assert contents(tmp_path / f"python.{ending}") == contents(tmp_path / f"command.{ending}")
    assert (
        contents(tmp_path / "command.raw") == clients[0].open("tilted").levels[1][1:10, 30:65, 3:43].tobytes()
    )


def test_a_part_that_the_scan_lacks_is_refused_and_leaves_nothing(clients, tmp_path):
    for client in clients:
        for part in [
            {"level": 9},
            {"level": 1, "size": (140, 1, 1)},
            {"size": (0, 1, 1)},
            {"start": (1, 1, 1)},
            {"size": (-1, 1)},
        ]:
            with pytest.raises(mt.InvalidError):
                client.export("tilted", tmp_path / "a.nrrd", **part)
    assert not list(tmp_path.iterdir())


def test_nrrd_brings_back_a_tilted_ct_and_labels(cluster, clients, tmp_path):
    stored = np.random.default_rng(1).integers(0, 4096, (5, 6, 7)).astype("u2")
    clients[0].ingest("ct", stored, affine=AFFINES["tilted"], intercept=-1024, unit="HU")
    clients[0].ingest("mask", stored, spacing=(1, 2, 3), labels=True)
    for name, real in [("ct", stored - 1024.0), ("mask", stored)]:
        before = clients[0].export(name, tmp_path / "a.nrrd")
        after = clients[0].ingest(f"{name}-again", tmp_path / "a.nrrd").info
        for fact in ["affine", "labels", "unit", "dims"]:
            assert getattr(after, fact) == getattr(before, fact)
        np.testing.assert_allclose(after.spacing, before.spacing)
        np.testing.assert_array_equal(clients[0].open(after.name)[...], real)


def test_colour_and_curved_slices_come_back_from_their_files(cluster, clients, tmp_path):
    colours = np.random.default_rng(1).integers(0, 256, (3, 5, 7, 3)).astype("u1")
    scan = clients[0].ingest("colour", colours, spacing=(1, 1, 2))
    for ending in ["tif", "nrrd", "nii"]:
        scan.save_slice(tmp_path / f"a.{ending}")
        with pytest.warns(mt.DoubtWarning) if ending == "tif" else contextlib.nullcontext():
            again = clients[0].ingest(f"colour-{ending}", tmp_path / f"a.{ending}")
        np.testing.assert_array_equal(again[0], colours[1])
        assert again.info.affine is None
    curve = {"path": [(30, 30, 10), (60, 50, 20), (70, 90, 25)], "width": 8, "pixel": 0.5}
    clients[1].open("tilted").save_slice(tmp_path / "curve.nrrd", **curve)
    again = clients[0].ingest("curve", tmp_path / "curve.nrrd")
    assert (again.info.affine, again.info.spacing) == (None, (0.5, 0.5, 0.5))
    np.testing.assert_allclose(again[0], clients[0].open("tilted").slice(**curve) / 16 - 1024)


@pytest.mark.timed
def test_a_download_larger_than_the_gateways_memory_is_whole_or_visibly_short(cluster, clients):
    cluster("ingest", "phantom:1", "--name", "wide", "--dims", "3000,1600,9")
    expected = clients[0].open("wide")[...].tobytes()
    with another_gateway(cluster, Gateway.of(cluster).token, "--memory-mb", 64) as gateway:
        path = f"/v1/scans/wide/export?{query(format='raw')}"
        assert gateway.get(path).body == expected
        assert json.loads(gateway.get(f"{path}&version=7").body)["error"] == "conflict"
        with mt.connect(gateway.url, token=gateway.token) as client:
            output, replaced = cluster.dir.with_name("wide.raw"), []

            def replace_once(*_):
                if not replaced:
                    replaced.append(
                        cluster("ingest", "phantom:2", "--name", "wide", "--dims", "9,9,9", "--replace")
                    )
                    time.sleep(2)  # Each reader in a gateway follows a new version within about a second.

            with pytest.raises(mt.ConflictError, match="now at version 2"):
                client.export("wide", output, progress=replace_once)
            assert not output.exists()


@pytest.mark.skipif(not PEER_PYTHON, reason="set MICROTOME_PEER_PYTHON")
def test_simpleitk_finds_each_value_in_its_place(clients, tmp_path):
    client = clients[0]
    for name in AFFINES:
        for ending in ["nii", "nrrd", "tif"]:
            client.open(name).save_slice(tmp_path / f"out-{name}-slice.{ending}", **OBLIQUE)
        for ending in ["nrrd"] if name == "tilted" else ["nrrd", "nii.gz"]:  # ITK refuses a shear in NIfTI.
            client.export(name, tmp_path / f"out-{name}.{ending}")
            client.export(
                name, tmp_path / f"out-{name}-box.{ending}", level=1, start=(3, 4, 5), size=(9, 8, 7)
            )
    run_peer("place", tmp_path)
    placed = list(tmp_path.glob("placed-*"))
    assert len(placed) == 19
    for path in placed:
        assert_on_ramp(**np.load(path))
