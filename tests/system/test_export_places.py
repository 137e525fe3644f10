"""Other tools find each value of an export in the place where the scan has it, whatever its orientation."""

import itertools
import json
import struct
import subprocess
from pathlib import Path

import numpy as np
import numpy_model
import pytest
from test_format_peers import PEER_PYTHON
from test_python import mt

PEERS = Path(__file__).parents[1] / "export/peers.py"
needs_peers = pytest.mark.skipif(not PEER_PYTHON, reason="set MICROTOME_PEER_PYTHON")

UPRIGHT = [
    np.eye(3)[:, order] * signs
    for order in itertools.permutations(range(3))
    for signs in itertools.product((1, -1), repeat=3)
]


def random_affine(random, directions):
    affine = np.eye(4)
    affine[:3, :3] = directions * random.uniform(0.3, 3, 3)
    affine[:3, 3] = random.uniform(-200, 200, 3)
    return affine


def random_voxels(random):
    """Two sides pass a chunk's, and are seldom a multiple of it."""
    dims = random.permutation([random.integers(65, 200), random.integers(60, 80), random.integers(2, 6)])
    return random.integers(0, 30000, dims).astype(random.choice(["uint8", "int16", "uint16", "float32"]))


def export_whole_and_box(cluster, name, voxels, path, random):
    """Returns how many voxels each has, by its file's name."""
    dims = np.array(voxels.shape[::-1])
    start = random.integers(0, dims // 2)
    size = random.integers(np.maximum(dims // 3, 2), dims - start + 1)
    box = path.with_name(path.name.replace(".", "-box.", 1))
    cluster("export", name, "-o", path)
    cluster(
        "export", name, "-o", box, "--start", ",".join(map(str, start)), "--size", ",".join(map(str, size))
    )
    return {path.name: voxels.size, box.name: size.prod()}


def assert_in_place(values, affine, voxels, true_affine):
    """Each of `values` lies on the centre of a voxel that equals it."""
    index = np.indices(values.shape)[::-1].reshape(3, -1)
    to_scan = np.linalg.inv(true_affine) @ affine
    exact = to_scan[:3, :3] @ index + to_scan[:3, 3:]
    x, y, z = nearest = np.rint(exact).astype(int)
    assert np.abs(exact - nearest).max() < 0.01
    assert nearest.min() >= 0
    np.testing.assert_array_equal(values.ravel(), voxels[z, y, x])


def seen_by_peers(folder):
    subprocess.run([PEER_PYTHON, PEERS], cwd=folder, check=True)
    return lambda name, reader, level=0: np.load(folder / f"{name}.{reader}.{level}.npz").values()


@needs_peers
def test_nibabel_simpleitk_and_ome_zarr_agree_with_the_scan_in_every_orientation(cluster, tmp_path):
    random, client = np.random.default_rng(1), mt.connect(cluster.dir)
    cases = {f"upright{i}": directions for i, directions in enumerate(UPRIGHT)}
    cases |= {f"oblique{i}": np.linalg.qr(random.normal(size=(3, 3)))[0] * (-1) ** i for i in range(6)}
    cases["sheared"] = np.array([[1, 0, 0], [0, 1, 0.2], [0, 0, 1]])
    expected = []
    for name, directions in cases.items():
        voxels, affine = random_voxels(random), random_affine(random, directions)
        client.ingest(name, voxels, affine=affine, slope=0.5, intercept=-1024)
        nifti = tmp_path / (name + random.choice([".nii", ".nii.gz"]))
        for file, count in export_whole_and_box(cluster, name, voxels, nifti, random).items():
            for reader in ["nibabel"] if name == "sheared" else ["nibabel", "simpleitk"]:
                expected.append((file, reader, count, voxels * 0.5 - 1024, affine))
        zarr = tmp_path / f"{name}.zarr"
        if name.startswith("upright"):
            for file, count in export_whole_and_box(cluster, name, voxels, zarr, random).items():
                expected.append((file, "ome_zarr", count, voxels, affine))
        else:
            assert ".nii" in cluster("export", name, "-o", zarr, status=2).stderr
            assert not zarr.exists()

    seen = seen_by_peers(tmp_path)
    for file, reader, count, voxels, true_affine in expected:
        print(file, reader)
        values, affine = seen(file, reader)
        assert values.size == count
        assert_in_place(values, affine, voxels, true_affine)


@needs_peers
def test_the_levels_of_a_mirrored_zarr_are_in_their_places(cluster, tmp_path):
    random = np.random.default_rng(2)
    voxels = numpy_model.noise("uint16", 1, (1101, 133, 7))
    affine = random_affine(random, np.array([[0, 0, 1], [-1, 0, 0], [0, -1, 0]]))
    mt.connect(cluster.dir).ingest("levels", voxels, affine=affine)
    cluster("export", "levels", "-o", tmp_path / "a.zarr", "--memory-mb", 32)
    seen = seen_by_peers(tmp_path)
    info = cluster.json("info", "levels")
    assert info["levels"] > 2
    for level, axes in enumerate([*info["halved_axes"], ""]):
        assert_in_place(*seen("a.zarr", "ome_zarr", level), voxels, affine)
        voxels = numpy_model.halved(voxels, axes)
        x, y, z = (name in axes for name in "xyz")
        affine = affine @ [[1 + x, 0, 0, x / 2], [0, 1 + y, 0, y / 2], [0, 0, 1 + z, z / 2], [0, 0, 0, 1]]


@needs_peers
def test_a_box_of_a_scan_with_no_orientation_keeps_its_place_and_gains_none(cluster, tmp_path):
    random = np.random.default_rng(3)
    voxels, spacing = random_voxels(random), [0.5, 2, 3]
    mt.connect(cluster.dir).ingest("unoriented", voxels, spacing=spacing)
    for ending in "nii", "zarr":
        path = tmp_path / f"a.{ending}"
        cluster("export", "unoriented", "-o", path, "--start", "1,1,1", "--size", "1,1,1")
        again = cluster.json("ingest", path, "--dry-run")
        assert (again["affine"], again["spacing_mm"], again["origin_mm"]) == (None, spacing, spacing)
        export_whole_and_box(cluster, "unoriented", voxels, path, random)
    seen = seen_by_peers(tmp_path)
    for file, reader in [
        ("a.nii", "simpleitk"),
        ("a-box.nii", "simpleitk"),
        ("a-box.nii", "nibabel"),
        ("a.zarr", "ome_zarr"),
        ("a-box.zarr", "ome_zarr"),
    ]:
        assert_in_place(*seen(file, reader), voxels, np.diag([*spacing, 1]))


@pytest.mark.parametrize("directions", UPRIGHT[3::11])
def test_a_reordered_zarr_is_ingested_into_the_same_place(cluster, tmp_path, directions):
    random, client = np.random.default_rng(4), mt.connect(cluster.dir)
    voxels, affine = random.integers(0, 256, (3, 70, 130, 3), "uint8"), random_affine(random, directions)
    client.ingest("colour", voxels, affine=affine, replace=True)
    client.export("colour", tmp_path / "a.zarr")
    again = cluster.json("ingest", tmp_path / "a.zarr", "--name", "again", "--replace")
    assert again["doubts"] == []
    values = client.open("again")[...]
    for channel in range(3):
        assert_in_place(values[..., channel], np.array(again["affine"]), voxels[..., channel], affine)


@pytest.mark.parametrize("code", [1, 2, 3, 4, 5])
def test_a_nifti_stays_in_its_space_also_by_way_of_a_zarr(cluster, tmp_path, code):
    nifti, zarr, codes_at = tmp_path / "a.nii", tmp_path / "a.zarr", 252
    mt.connect(cluster.dir).ingest("space", np.ones((3, 4, 5), "uint8"), affine=np.eye(4), replace=True)
    cluster("export", "space", "-o", nifti)
    content = bytearray(nifti.read_bytes())
    struct.pack_into("<hh", content, codes_at, code, code)
    nifti.write_bytes(content)
    for source, output in (nifti, zarr), (zarr, nifti):
        cluster("ingest", source, "--name", "space", "--replace")
        cluster("export", "space", "-o", output)
    assert struct.unpack_from("<hh", nifti.read_bytes(), codes_at) == (code, code)


def test_a_zarr_states_its_scaling_for_readers_that_apply_one(cluster, tmp_path):
    mt.connect(cluster.dir).ingest("scaled", np.ones((3, 4, 5), "uint16"), slope=2, intercept=-1024)
    cluster("export", "scaled", "-o", tmp_path / "a.zarr")
    assert json.loads((tmp_path / "a.zarr/0/.zattrs").read_text()) == {"scale_factor": 2, "add_offset": -1024}
    again = cluster.json("ingest", tmp_path / "a.zarr", "--dry-run")
    assert (again["slope"], again["intercept"]) == (2, -1024)
