"""Files that other libraries wrote go in, and exports come out through other libraries, unchanged."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from scans import ingest_array

PEER_PYTHON = os.environ.get("MICROTOME_PEER_PYTHON")
PEERS = Path(__file__).parents[1] / "formats/peers.py"
FRAME_PEERS = PEERS.with_name("frame_peers.py")

pytestmark = pytest.mark.skipif(
    not PEER_PYTHON,
    reason="set MICROTOME_PEER_PYTHON to a Python with the packages in tests/formats/peers.txt",
)


def run_peer(action, folder, script=PEERS):
    subprocess.run([PEER_PYTHON, script, action], cwd=folder, check=True)


@pytest.fixture(scope="module")
def written(tmp_path_factory):
    folder = tmp_path_factory.mktemp("written")
    run_peer("write", folder)
    return folder


def fault_of(cluster, folder, case):
    name = case["name"]
    done = cluster("ingest", folder / case["path"], "--name", name, "--json", *case["options"], status=None)
    if done.returncode != 0 or any(not line.startswith("note: ") for line in done.stderr.splitlines()):
        return f"{name}: {done.stderr}"
    info, expected = json.loads(done.stdout), np.load(folder / f"{name}.npy")
    cluster("export", name, "-o", folder / f"{name}.out.raw")
    voxels = np.fromfile(folder / f"{name}.out.raw", info["type"].replace("rgb8", "uint8"))
    if tuple(info["dims"]) != expected.shape[2::-1] or voxels.size != expected.size:
        return f"{name}: size {info['dims']}"
    if np.abs(voxels.astype(float) - expected.ravel()).max() > case.get("tolerance", 0):
        return f"{name}: wrong voxels"
    for key in {"affine", "spacing_mm"} & case.keys():
        if (
            (info[key] is None) != (case[key] is None)
            or case[key]
            and not np.allclose(info[key], case[key], atol=1e-6)
        ):
            return f"{name}: {key} is {info[key]}"
    return None


def test_files_from_other_libraries_give_their_voxels_and_geometry(cluster, written):
    cases = json.loads((written / "cases.json").read_text())
    assert len(cases) > 200
    with ThreadPoolExecutor(4) as pool:
        faults = pool.map(lambda case: fault_of(cluster, written, case), cases)
    assert "\n".join(filter(None, faults)) == ""


@pytest.mark.parametrize("dtype", ["uint8", "int16", "uint16", "float32", "rgb8"])
def test_nibabel_and_zarr_read_exports_back_equal(cluster, tmp_path, dtype):
    shape = (70, 131, 601, 3) if dtype == "rgb8" else (70, 131, 601)
    volume = np.random.default_rng(1).integers(0, 30000, shape).astype(dtype.replace("rgb8", "uint8"))
    levels = ingest_array(cluster, dtype, volume, "--spacing", "0.5,1,2")["levels"]
    for ending in ["nii", "nii.gz", "zarr"]:
        cluster("export", dtype, "-o", tmp_path / f"all.{ending}")
        cluster("export", dtype, "-o", tmp_path / f"box.{ending}", "--start", "3,40,1", "--size", "90,70,66")
    run_peer("read", tmp_path)
    for ending in ["nii", "nii.gz", "zarr"]:
        np.testing.assert_array_equal(np.load(tmp_path / f"all.{ending}.npz")["arr_0"], volume, strict=True)
        np.testing.assert_array_equal(
            np.load(tmp_path / f"box.{ending}.npz")["arr_0"], volume[1:67, 40:110, 3:93]
        )
    pyramid = np.load(tmp_path / "all.zarr.npz")
    assert len(pyramid["steps"]) == levels > 1
    assert pyramid["steps"][1].tolist() == [[2, 1, 1], [0, 0, 0.25]]  # Only x, the finest axis, is halved.
    assert pyramid["arr_1"].shape[:3] == (70, 131, 301)
    means = volume[:, :, :600].reshape(70, 131, 300, 2, *shape[3:]).mean(axis=3)
    assert np.abs(pyramid["arr_1"][:, :, :300] - means).max() <= 0.5


def test_nibabel_finds_a_sheared_box_in_its_place(cluster, written, tmp_path):
    affine = np.array(cluster.json("ingest", written / "raw-i2.nrrd", "--name", "sheared")["affine"])
    cluster("export", "sheared", "-o", tmp_path / "box.nii", "--start", "3,4,1", "--size", "9,7,2")
    run_peer("read", tmp_path)
    box = np.load(tmp_path / "box.nii.npz")
    np.testing.assert_allclose(box["affine"][:, :3], affine[:, :3], atol=1e-6)
    np.testing.assert_allclose(box["affine"][:, 3], affine @ [3, 4, 1, 1], atol=1e-5)


def test_time_points_and_channels_come_from_other_libraries_and_go_back(cluster, tmp_path):
    run_peer("write", tmp_path, FRAME_PEERS)
    for number, case in enumerate(json.loads((tmp_path / "cases.json").read_text())):
        path, expected = tmp_path / case.pop("path"), np.load(tmp_path / f"{number}.npy")
        info = cluster.json("ingest", path, "--name", f"frames-{path.name}")
        assert (info["time_points"], info["channels"], *info["dims"][::-1]) == expected.shape, path
        info |= {f"{key}s": [each[key] for each in info["channel_info"]] for key in ("name", "colour")}
        assert {key: info[key] for key in case} == case, path
        cluster("export", info["name"], "-o", tmp_path / "out.raw")
        assert np.array_equal(np.fromfile(tmp_path / "out.raw", info["type"]), expected.ravel()), path

    for ending in "nii.gz", "nrrd", "zarr":
        cluster("export", "frames-v2.zarr", "-o", tmp_path / f"all.{ending}")
    cluster("export", "frames-v2.zarr", "-o", tmp_path / "channel.nrrd", "--channel", 1)
    run_peer("read", tmp_path, FRAME_PEERS)
    found, voxels = np.load(tmp_path / "found.npz"), np.load(tmp_path / "0.npy")
    for reader in "nifti", "nrrd", "zarr":
        np.testing.assert_array_equal(found[reader], voxels, strict=True)
    np.testing.assert_array_equal(found["itk"], voxels[:, 1])
    assert [*found["steps"], *found["units"], *found["names"]] == [
        0.25,
        0.25,
        "sec",
        "second",
        "DAPI",
        "A & B",
    ]
