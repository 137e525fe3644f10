"""Disks that are mounted late, return, hang or change owners, and what `status --check` says of stuck work."""

import os
import pwd
import shutil
import signal
import subprocess
import tempfile

import numpy as np
import pytest
from conftest import wait_until
from scans import exported, ingest_array
from segments import extents_in
from test_control import noise
from test_disks import copy_counts


def problems(cluster):
    return " ".join(cluster.status()["problems"])


@pytest.fixture
def mount(tmp_path):
    """mount(folder, size) puts an empty tmpfs there, until the test ends."""
    mounted = []

    def mount_one(folder, size="64m"):
        command = ["mount", "-t", "tmpfs", "-o", f"size={size}", "none", folder]
        if subprocess.run(command, capture_output=True, check=False).returncode:
            pytest.skip("this user may not mount")
        mounted.append(folder)

    mount_one(tempfile.mkdtemp(dir=tmp_path))
    yield mount_one
    for folder in mounted:
        subprocess.run(["umount", "-l", folder], check=False)


def test_a_disk_that_was_away_leaves_no_duplicates(start_cluster):
    cluster, volume = start_cluster(), noise(1)
    cluster("settings", "--grace-s", 1)
    ingest_array(cluster, "a", volume)

    def blobs():
        return sum(len(extents_in(path)) for path in cluster.dir.glob("node-*/disk-*/segments/*"))

    before = blobs()
    disk = next(cluster.dir.glob("node-3/disk-*/segments/*")).parents[1]
    disk.rename(cluster.dir / "away")
    wait_until(lambda: blobs() == before, what="the refill")
    (cluster.dir / "away").rename(disk)
    wait_until(lambda: blobs() == before and copy_counts(cluster) == {2}, what="the trim")
    assert exported(cluster, "a") == volume.tobytes()


def test_a_scan_that_was_removed_while_a_disk_had_failed_is_freed_when_it_returns(start_cluster):
    cluster = start_cluster()
    cluster("settings", "--grace-s", 1)
    ingest_array(cluster, "a", noise(1))

    def segments():
        return list(cluster.dir.glob("node-*/disk-*/segments/*"))

    disk = segments()[0].parents[1]
    disk.rename(cluster.dir / "away")
    cluster("rm", "a", "--purge")
    wait_until(lambda: not segments(), what="the other disks' space")
    assert any(cluster.dir.glob("away/segments/*"))
    (cluster.dir / "away").rename(disk)
    wait_until(lambda: not segments(), what="that disk's space")
    assert cluster.json("ls")["scans"] == []


def test_a_commit_record_reaches_a_disk_that_was_away(start_cluster):
    cluster = start_cluster()
    disks = sorted(cluster.dir.glob("node-*/disk-1"))
    for disk in disks:
        disk.rename(disk.with_name("away"))
    ingest_array(cluster, "late-scan", noise(1))

    def keepers(disk):
        notes = cluster.dir.glob(f"node-*/{disk}/notes/*.note")
        return {path.parents[2] for path in notes if b"late-scan" in path.read_bytes()}

    assert keepers("disk-0")
    for disk in disks:
        disk.with_name("away").rename(disk)
    wait_until(lambda: keepers("disk-1") == keepers("disk-0"), what="the second copies of the notes")


def test_nothing_is_discarded_while_a_disk_is_away(start_cluster):
    cluster = start_cluster()
    ingest_array(cluster, "a", noise(1))
    segment = next(cluster.dir.glob("node-0/disk-*/segments/*"))
    stray = shutil.copy(segment, segment.with_name("1" * 16 + segment.name[16:]))  # Of no scan.
    cluster("settings", "--grace-s", 1)
    cluster.disk_dir(3, 1).rename(cluster.dir / "away")
    assert "nodes 3 are silent or lack a disk" in cluster("rebuild", "--discard-unmarked", status=3).stderr
    assert cluster.json("rebuild")["unmarked_versions"] == 1
    (cluster.dir / "away").rename(cluster.disk_dir(3, 1))
    wait_until(lambda: cluster("rebuild", "--discard-unmarked", status=None).returncode == 0)
    wait_until(lambda: not stray.exists(), what="the discard")


def test_a_node_whose_disk_hangs_can_be_stopped(start_cluster):
    cluster = start_cluster()
    os.mkfifo(cluster.dir / "pipe")  # Opening it waits for a writer.
    (cluster.dir / "pipe").rename(cluster.disk_dir(3, 1) / "label")

    def states():
        return [disk["state"] for disk in cluster.status()["nodes"][3]["disk_status"]]

    wait_until(lambda: states() == ["ok", "failed"], timeout=60)
    os.kill(cluster.pid(3), signal.SIGTERM)
    wait_until(lambda: cluster.pid(3) is None, timeout=60, what="the node's end")


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/fuse"), reason="it mounts through FUSE")
def test_a_node_starts_while_a_disk_hangs(deployment):
    deployment.init(1)
    deployment.enrol(0)
    disk = deployment.home(0) / "b"
    with open(
        "/dev/fuse", "r+b", buffering=0
    ) as device:  # Nobody serves it, so every look at the disk waits.
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        command = ["mount", "-i", "-t", "fuse", "-o", options, "none", disk]
        if subprocess.run(command, pass_fds=[device.fileno()], capture_output=True, check=False).returncode:
            pytest.skip("this user may not mount")

        def states():
            nodes = deployment.json("status", status=None).get("nodes", [])
            return [disk["state"] for node in nodes for disk in node["disk_status"]]

        try:
            deployment.start(0)
            wait_until(lambda: states() == ["ok", "failed"], timeout=60)
        finally:
            device.close()
            subprocess.run(["umount", "-l", disk], check=False)


def test_the_check_fails_when_there_is_no_room_to_drain_or_repair(start_cluster, mount):
    cluster = start_cluster(disks=1)
    cluster.down()
    for node in range(4):
        mount(cluster.disk_dir(node, 0))
    cluster.up()
    wait_until(lambda: [node["state"] for node in cluster.status()["nodes"]] == ["up"] * 4)
    ingest_array(cluster, "a", noise(1))
    wait_until(lambda: not problems(cluster), what="a clean check")
    for node in range(4):
        disk = cluster.disk_dir(node, 0)
        (disk / "ballast").write_bytes(bytes(shutil.disk_usage(disk).free - 4_000_000))
    wait_until(lambda: "room" in problems(cluster))
    cluster("drain", 3, "--no-wait")
    wait_until(lambda: "stuck" in problems(cluster))
    cluster("status", "--check", status=1)


def test_a_scan_is_read_from_swapped_disks_that_are_too_full_to_be_sorted_out(start_cluster, mount):
    cluster, volume = start_cluster(disks=1), noise(1)
    cluster.down()
    for node in range(4):
        mount(cluster.disk_dir(node, 0))
    cluster.up()
    wait_until(lambda: [node["state"] for node in cluster.status()["nodes"]] == ["up"] * 4)
    ingest_array(cluster, "a", volume)
    cluster.down()
    disks = [cluster.disk_dir(node, 0) for node in range(4)]
    shares = [sorted(disk.glob("segments/*")) for disk in disks]
    for node, disk in enumerate(disks):
        for segment in shares[node - 1]:
            shutil.move(segment, disk / "segments")
    for disk in disks:
        (disk / "ballast").write_bytes(bytes(shutil.disk_usage(disk).free - 500_000))
    cluster.up()
    wait_until(lambda: cluster.status()["unreachable"] > 0, what="extents that are on neither holder")
    assert exported(cluster, "a") == volume.tobytes()
    assert cluster.status()["unreachable"] > 0


@pytest.mark.parametrize("running", [True, False])
def test_what_was_stored_before_a_disk_was_mounted_is_moved_onto_it(start_cluster, mount, running):
    cluster, volume = start_cluster(nodes=3, disks=1), noise(1)
    ingest_array(cluster, "a", volume)
    if not running:
        cluster.down()
    for node in range(3):
        mount(cluster.disk_dir(node, 0))
    cluster.up()
    wait_until(lambda: copy_counts(cluster) == {2} and not problems(cluster), what="the move")
    assert exported(cluster, "a") == volume.tobytes()


@pytest.mark.xfail(reason="only root can look beneath a mount", raises=AssertionError, strict=True)
def test_a_node_that_may_not_mount_finds_what_a_mount_covered_while_it_was_stopped(start_cluster, mount):
    cluster = start_cluster(nodes=3, disks=1)
    ingest_array(cluster, "a", noise(1))
    cluster.down()
    for node in range(3):
        mount(cluster.disk_dir(node, 0))
    command = ["setpriv", "--bounding-set", "-sys_admin", cluster.binary, "up", "--dir", cluster.dir]
    up = subprocess.run(command, env=cluster.env, capture_output=True, check=False)

    def notes():
        return [disk["problem"] for node in cluster.status()["nodes"] for disk in node["disk_status"]]

    wait_until(lambda: len(notes()) == 3 and not any("being moved" in note for note in notes()))
    assert copy_counts(cluster) == {2}
    assert up.returncode == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files away")
def test_join_gives_a_used_disks_files_to_the_user_and_follows_no_link(deployment, tmp_path):
    deployment.init(1)
    deployment.join(0)
    disk = deployment.home(0) / "a"
    wait_until(lambda: any(disk.glob("notes/*")), what="a note")
    deployment.kill(0)
    (tmp_path / "other").touch()
    (disk / "segments/link").symlink_to(tmp_path / "other")
    deployment.enrol(0, "--user", "nobody")
    assert {path.lstat().st_uid for path in disk.rglob("*")} == {pwd.getpwnam("nobody").pw_uid}
    assert (tmp_path / "other").stat().st_uid == 0


def test_a_deleted_version_gives_way_to_an_ingest_that_would_not_fit_beside_it(start_cluster, mount):
    cluster = start_cluster(nodes=3, disks=1)
    cluster.down()
    for node in range(3):
        mount(cluster.disk_dir(node, 0), "32m")
    cluster.up()
    wait_until(lambda: [node["state"] for node in cluster.status()["nodes"]] == ["up"] * 3)
    cluster("settings", "--grace-s", 1)
    volume = np.random.default_rng(1).integers(0, 1 << 16, (220, 220, 220), "<u2")
    for name, voxels in ("large", volume), ("small", volume[:8, :8, :8]):
        ingest_array(cluster, name, voxels)
    cluster("rm", "large")
    cluster("rm", "small", "--purge")
    wait_until(lambda: cluster.status()["garbage_versions"] == 0, what="the end of the grace period")
    assert cluster.status()["deleted_versions"] == 1
    ingest_array(cluster, "next", volume)
    assert cluster.json("ls", "--deleted")["scans"] == []
