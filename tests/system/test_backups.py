"""An export is a backup: it needs only the full resolution, keeps to its budget, and says what it cannot hold."""

import resource
import signal
import struct
import subprocess

import numpy as np
import numpy_model
import pytest
from conftest import wait_until
from scans import exported, ingest_array


def copies(cluster, node="*"):
    """The extent, the file and an offset within the blob, for each copy that the node holds."""
    places = []
    for path in cluster.dir.glob(f"node-{node}/disk-*/segments/*.seg"):
        size, count = (int(field, 16) for field in path.stem.split("-")[2:4])
        offset = 0
        for extent, length in struct.iter_unpack("<II", path.read_bytes()[size : size + 8 * count]):
            places.append((extent, path, offset + 4 + length // 2))
            offset += 4 + length
    return places


def rot_reduced_levels(cluster, extents_of_level_0):
    """Flips a bit in every copy of every third extent of the reduced levels, and of the last."""
    places = copies(cluster)
    reduced = sorted({extent for extent, _, _ in places})[extents_of_level_0:]
    assert reduced
    for extent, path, offset in places:
        if extent in [*reduced[::3], reduced[-1]]:
            data = bytearray(path.read_bytes())
            data[offset] ^= 1
            path.write_bytes(data)


def files_of(folder):
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("options", [[], ["--labels"]])
def test_lost_extents_of_reduced_levels_are_made_again(start_cluster, tmp_path, options):
    cluster = start_cluster(nodes=3, disks=1)
    ingest_array(cluster, "ct", np.random.default_rng(1).integers(0, 9, (67, 91, 149), "u2"), *options)
    cluster("export", "ct", "-o", tmp_path / "sound.zarr")
    cluster.down()
    rot_reduced_levels(cluster, 3 * 3 * 5)
    cluster.up()
    cluster(
        "slice",
        "ct",
        "--level",
        1,
        "--normal",
        "0,0,1",
        "--centre",
        "0,0,0",
        "-o",
        tmp_path / "a.npy",
        status=3,
    )
    cluster("export", "ct", "-o", tmp_path / "damaged.zarr")
    assert files_of(tmp_path / "damaged.zarr") == files_of(tmp_path / "sound.zarr")


def test_lost_extents_of_levels_that_keep_an_axis_are_made_again(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=1)
    voxels = np.random.default_rng(1).integers(0, 9, (20, 91, 300), "u2")
    ingest_array(cluster, "ct", voxels, "--spacing", "1,1,5")
    cluster.down()
    rot_reduced_levels(cluster, 10 * 3)
    cluster.up()
    for _ in range(3):
        voxels = numpy_model.halved(voxels, "xy")
    assert exported(cluster, "ct", "--level", 3) == voxels.tobytes()


def test_planes_that_outgrow_the_budget_are_refused_and_raw_says_what_it_lacks(cluster, tmp_path):
    ingest_array(cluster, "wide", np.zeros((1, 4000, 4000), "u2"))
    refusal = cluster("export", "wide", "-o", tmp_path / "a.nii.gz", "--memory-mb", 50, status=2).stderr
    assert "memory budget" in refusal and not list(tmp_path.iterdir())
    assert "microtome info" in cluster("export", "wide", "-o", tmp_path / "a.raw", "--memory-mb", 50).stderr


def test_an_export_that_runs_out_of_descriptors_leaves_nothing(cluster, tmp_path):
    def limit():
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))

    cluster("ingest", "phantom:1", "--name", "chunks", "--dims", "640,640,8")
    done = cluster("export", "chunks", "-o", tmp_path / "a.zarr", status=1, preexec_fn=limit)
    assert "Too many open files" in done.stderr and not list(tmp_path.iterdir())


def test_an_outage_is_not_blamed_on_a_new_version(start_cluster, tmp_path):
    cluster = start_cluster("--disk-mb-per-s", 1, nodes=5, disks=1, cache_mb=4)
    ingest_array(cluster, "ct", np.random.default_rng(1).integers(0, 65536, (200, 200, 200), "u2"))
    held = [{extent for extent, _, _ in copies(cluster, node)} for node in range(5)]
    partner = max(range(4), key=lambda node: len(held[node] & held[4]))
    export = cluster.popen(
        "export", "ct", "-o", tmp_path / "a.raw", "--memory-mb", 32, stderr=subprocess.PIPE
    )
    try:
        wait_until(lambda: list(tmp_path.iterdir()))
        export.send_signal(signal.SIGSTOP)  # So that it cannot finish, however long the ingest takes.
        cluster("ingest", "phantom:1", "--name", "ct", "--dims", "8,8,8", "--replace")
        cluster.pause(partner, 4)
        export.send_signal(signal.SIGCONT)
        message = export.communicate(timeout=60)[1]
    finally:
        export.kill()
    assert export.returncode == 3, message
