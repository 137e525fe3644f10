"""Ingest and export while nodes and clients die, freeze and race."""

import gzip
import json
import signal
import subprocess
import time
from contextlib import contextmanager, suppress

import numpy_model
import pytest
from conftest import wait_until
from scans import assert_slice, exported, oblique_plane

DIMS = (300, 280, 600)
INGEST = ["ingest", "phantom:2", "--dims", "300,280,600", "--memory-mb", 32, "--json", "--name"]
SLOW_DISKS = ["--disk-mb-per-s", 6]  # An ingest takes seconds, so a fault lands in the middle of it.


@pytest.fixture(scope="module")
def volume():
    return numpy_model.phantom(2, DIMS)


def disk_bytes(cluster):
    total = 0
    for path in cluster.dir.glob("node-*/disk-*/**/*"):
        with suppress(FileNotFoundError):
            total += path.stat().st_size if path.is_file() else 0
    return total


@contextmanager
def running(cluster, *args):
    with cluster.popen(*args, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_more_data(cluster, ingest, megabytes=12):
    enough = disk_bytes(cluster) + megabytes * 1e6
    wait_until(
        lambda: disk_bytes(cluster) > enough or ingest.poll() is not None, what="the ingest's progress"
    )
    assert ingest.poll() is None, ingest.communicate()


def outcome(process):
    out, _ = process.communicate(timeout=90)
    return process.returncode, json.loads(out)


def assert_two_copies(cluster, name, volume, holders):
    """Freezes each holder in turn, and reads every voxel from the others."""
    path = cluster.dir.with_name("copy.raw")
    others_out = sum(node["state"] != "up" for node in cluster.status()["nodes"])

    def export():
        # With two nodes out, an open is refused until the cluster has noticed. With one, it never is.
        done = cluster("export", name, "-o", path, status=None if others_out else 0)
        assert done.returncode == 0 or "marker" in done.stderr or "catalog" in done.stderr, done.stderr
        return done.returncode == 0

    for node in holders:
        cluster.pause(node)
        try:
            wait_until(export, what="an open")
            assert path.read_bytes() == volume.tobytes(), f"without node {node}"
        finally:
            cluster.resume(node)


def test_a_scan_survives_the_death_of_everything_and_then_of_each_node(start_cluster, volume):
    cluster = start_cluster()
    cluster(*INGEST, "a")
    cluster.kill_all()
    for node in range(cluster.nodes):
        cluster.up()
        cluster.kill(node)
        cluster.await_leader()
        assert_slice(cluster, "a", volume, **oblique_plane(volume, node))
        assert exported(cluster, "a") == volume.tobytes()


def test_nodes_that_have_just_died_are_left_out(start_cluster, volume):
    cluster = start_cluster(nodes=5)
    cluster.kill(3, 4)
    cluster(*INGEST, "a")
    assert_two_copies(cluster, "a", volume, [0, 1, 2])


@pytest.mark.parametrize("fault", ["kill", "pause", "restart", "wipe"])
def test_ingest_outlives_a_fault(start_cluster, volume, fault):
    cluster = start_cluster(*SLOW_DISKS, nodes=5)
    with running(cluster, *INGEST, "a") as ingest:
        wait_for_more_data(cluster, ingest)
        getattr(cluster, "kill" if fault == "restart" else fault)(4)
        if fault in ("restart", "wipe"):
            cluster.up()
        status, answer = outcome(ingest)
    assert (status, answer.get("version")) == (0, 1), answer
    assert_two_copies(cluster, "a", volume, [3])


def test_ingest_outlives_one_death_after_another(start_cluster, volume):
    cluster = start_cluster(*SLOW_DISKS, nodes=6)
    with running(cluster, *INGEST, "a") as ingest:
        wait_for_more_data(cluster, ingest, 8)
        cluster.kill(0)  # It holds a catalog member too.
        wait_for_more_data(cluster, ingest, 45)  # More than its share, so that share has been copied.
        cluster.kill(5)
        status, answer = outcome(ingest)
    assert status == 0, answer
    assert_two_copies(cluster, "a", volume, [3, 4])


def test_ingest_starts_again_after_losing_both_copies(start_cluster, volume):
    cluster = start_cluster(*SLOW_DISKS, nodes=5)
    with running(cluster, *INGEST, "a") as ingest:
        wait_for_more_data(cluster, ingest)
        cluster.kill(3, 4)
        status, answer = outcome(ingest)
    assert (status, answer.get("version")) == (0, 1), answer
    assert_two_copies(cluster, "a", volume, [0, 1, 2])


def test_a_stream_is_read_again_after_losing_both_copies(start_cluster, volume, tmp_path):
    header = b"NRRD0004\ntype: uint16\ndimension: 3\nsizes: 300 280 600\nendian: little\nencoding: gzip\n\n"
    (tmp_path / "a.nrrd").write_bytes(header + gzip.compress(volume.tobytes(), 0))
    cluster = start_cluster(*SLOW_DISKS, nodes=5)
    with running(
        cluster, "ingest", tmp_path / "a.nrrd", "--memory-mb", 32, "--json", "--name", "a"
    ) as ingest:
        wait_for_more_data(cluster, ingest)
        cluster.kill(3, 4)
        status, answer = outcome(ingest)
    assert (status, answer.get("version")) == (0, 1), answer
    assert_two_copies(cluster, "a", volume, [0, 1, 2])


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL])
def test_a_stopped_ingest_leaves_no_version_and_later_no_data(start_cluster, how):
    cluster = start_cluster(*SLOW_DISKS)
    cluster("settings", "--keep-drafts-s", 30)  # On a busy machine it may have saved a draft.
    with running(cluster, *INGEST, "a") as ingest:
        wait_for_more_data(cluster, ingest)
        ingest.send_signal(how)
        assert ingest.wait(10) != 0
    cluster("info", "a", status=4)
    wait_until(lambda: disk_bytes(cluster) < 1e6, timeout=90, what="reclaiming")
    assert cluster.json("ingest", "phantom:1", "--dims", "8,8,8", "--name", "a")["version"] == 1


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.timed
def test_an_export_fails_at_once_if_it_cannot_be_whole(start_cluster, tmp_path, fault):
    """The disks are so slow that the first block alone would take longer than the promise allows."""
    cluster = start_cluster("--disk-mb-per-s", 0.5, nodes=6, disks=1)
    cluster("ingest", "phantom:1", "--name", "a", "--dims", "372,310,32")
    getattr(cluster, fault)(4, 5)
    try:
        started = time.monotonic()
        failed = cluster("export", "a", "-o", tmp_path / "a.raw", status=3)
        assert time.monotonic() - started < 2
    finally:
        cluster.resume(4, 5)
    assert "unavailable" in failed.stderr
    assert not any(tmp_path.iterdir())


@pytest.mark.timed
def test_an_exports_two_seconds_include_a_slow_open(start_cluster, tmp_path):
    """In one of the turns, a frozen holder runs the catalog's leader."""
    cluster = start_cluster(nodes=6, disks=1)
    cluster("ingest", "phantom:1", "--name", "a", "--dims", "372,310,32")
    for member in range(3):
        cluster.pause(member, 5)
        try:
            started = time.monotonic()
            cluster("export", "a", "-o", tmp_path / "a.raw", status=3)
            assert time.monotonic() - started < 2
        finally:
            cluster.resume(member, 5)
        wait_until(lambda: cluster("export", "a", "-o", tmp_path / "a.raw", status=None).returncode == 0)


def test_a_stopped_export_leaves_no_file(start_cluster, tmp_path):
    cluster = start_cluster(*SLOW_DISKS)
    cluster(*INGEST, "a")
    with running(cluster, "export", "a", "-o", tmp_path / "a.raw") as export:
        wait_until(lambda: any(tmp_path.iterdir()), what="the start of the export")
        export.send_signal(signal.SIGINT)
        assert export.wait(10) == 1
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize("replace", [[], ["--replace"]])
def test_racing_ingests_are_ordered_or_refused(cluster, replace):
    name = f"race{len(replace)}"
    options = ["--dims", "200,200,100", "--name", name, "--json", *replace]
    racers = [
        cluster.popen("ingest", f"phantom:{seed}", *options, stdout=subprocess.PIPE) for seed in range(4)
    ]
    outcomes = list(map(outcome, racers))
    seeds = {answer["version"]: seed for seed, (status, answer) in enumerate(outcomes) if status == 0}
    refusals = [(status, answer["error"]) for status, answer in outcomes if status != 0]
    assert sorted(seeds) == ([1, 2, 3, 4] if replace else [1])
    assert refusals == [(2, "conflict")] * (4 - len(seeds))
    assert exported(cluster, name) == numpy_model.phantom(seeds[max(seeds)], (200, 200, 100)).tobytes()
