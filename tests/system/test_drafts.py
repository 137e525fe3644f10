"""Ingests that resume, and shares of one scan."""

import collections
import gzip
import json
import os
import re
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
import protocol
import pytest
from conftest import freeze, wait_until
from scans import exported
from segments import extents_in
from test_python import mt

SHAPE = (500, 70, 130)


def voxels(seed=1):
    return np.random.default_rng(seed).integers(-1000, 3000, SHAPE, dtype=np.int16)


class Planes:
    """A lazy array that notes which planes are read, and calls `midway` before it first reads past plane 300."""

    shape, dtype = SHAPE, np.dtype(np.int16)

    def __init__(self, midway=None):
        self.voxels, self.midway, self.read = voxels(), midway, set()

    def __getitem__(self, box):
        if box[0].stop > 300 and self.midway:
            midway, self.midway = self.midway, None
            midway()
        self.read |= set(range(box[0].start, box[0].stop))
        return self.voxels[box]


def assert_like_a_single_ingest(cluster, name, volume):
    with mt.connect(cluster.dir) as client:
        single = client.ingest(f"single-{name}", volume)
        for level, expected in zip(client.open(name).levels, single.levels, strict=True):
            assert np.array_equal(level[:], expected[:])
    info, expected = cluster.json("info", name), cluster.json("info", f"single-{name}")
    for key in ("voxels_crc32", "digest", "window"):
        assert info[key] == expected[key]


@contextmanager
def waiting_midway(cluster):
    """A process whose ingest has reached plane 300, and goes on when its input ends."""
    script = (
        "import sys, test_drafts\n"
        "planes = test_drafts.Planes(lambda: (print(flush=True), sys.stdin.read()))\n"
        "test_drafts.mt.connect(sys.argv[1]).ingest('a', planes, fingerprint='planes')"
    )
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, "-c", script, cluster.dir]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment) as process:
        try:
            assert process.stdout.readline() == b"\n"
            yield process
        finally:
            process.kill()


def pending_ingests(cluster):
    status = cluster.status()
    return status["pending_ingests"] if status["catalog"] == "ok" else None


def received_bytes(cluster, node):
    """A node holds back the latest, to write them in order."""
    text = protocol.call(cluster, node, "node.metrics", {})["text"]
    return sum(map(int, re.findall(r"^microtome_ingested_bytes_total (\d+)$", text, re.MULTILINE)))


def drafts(cluster, name):
    return cluster.json("ls", "--drafts", name)["drafts"]


def raw_file(path, seed=1):
    voxels(seed).tofile(path)
    return ["ingest", path, "--dims", "130,70,500", "--type", "int16"]


def held_when_killed(cluster, nodes):
    """The extents on each node's disks, before repair can add any."""
    cluster.kill_all()
    folders = map(cluster.node_dir, range(nodes))
    return [{e for path in f.glob("disk-*/segments/*.seg") for e in extents_in(path)} for f in folders]


def fewest_copies(held):
    return min(collections.Counter(e for some in held for e in some).values())


def test_a_killed_ingest_resumes_after_every_node_has_restarted(start_cluster):
    cluster = start_cluster()
    with waiting_midway(cluster):
        wait_until(lambda: any(draft["saved_bytes"] for draft in drafts(cluster, "a")), 120, period=0.5)
    saved = drafts(cluster, "a")[0]["saved_bytes"] // (2 * 130 * 70)
    cluster.kill_all()
    cluster.up()
    cluster("info", "a", status=4)
    planes = Planes()
    with mt.connect(cluster.dir) as client:
        assert client.ingest("a", planes, fingerprint="planes").info.version == 1
        assert client.drafts() == []
    assert len(planes.read) <= 500 - saved + 16  # Layers overlap, and may have been saved out of order.
    assert_like_a_single_ingest(cluster, "a", voxels())


def test_a_token_with_a_prefix_resumes_a_draft(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1)
    key = tmp_path / "key.json"
    cluster("token", "create", "resuming", "--role", "ingest", "--prefix", "a", "-o", key)
    with waiting_midway(cluster):
        wait_until(lambda: any(draft["saved_bytes"] for draft in drafts(cluster, "a")), 120, period=0.5)
    planes = Planes()
    with mt.connect(key) as client:
        client.ingest("a", planes, fingerprint="planes")
    assert len(planes.read) < 500
    assert_like_a_single_ingest(cluster, "a", voxels())


@pytest.mark.parametrize("replaced", [False, True])
def test_an_ingest_that_slept_goes_on_unless_the_name_has_changed(start_cluster, replaced):
    cluster = start_cluster(nodes=3)
    with waiting_midway(cluster) as ingest:
        wait_until(lambda: pending_ingests(cluster) == 1, 60, period=0.2)
        freeze(ingest.pid)
        cluster("settings", "--abandon-after-s", 6, "--keep-drafts-s", 3600)
        wait_until(lambda: pending_ingests(cluster) == 0, 60, period=0.5)
        if replaced:
            cluster("ingest", "phantom:1", "--dims", "8,8,8", "--name", "a")
            cluster("rm", "a")
        else:
            cluster("settings", "--abandon-after-s", 600)
        ingest.send_signal(signal.SIGCONT)
        ingest.communicate(timeout=120)
    assert ingest.returncode == replaced
    if replaced:
        cluster("info", "a", status=4)
    else:
        assert exported(cluster, "a") == voxels().tobytes()


@pytest.mark.parametrize("fingerprint", ["planes", ""])
def test_a_restart_of_every_node_is_outlived_if_the_source_can_be_read_again(start_cluster, fingerprint):
    cluster = start_cluster(nodes=3)
    restarted = threading.Event()
    with mt.connect(cluster.dir) as client, ThreadPoolExecutor() as pool:
        ingest = pool.submit(client.ingest, "a", Planes(restarted.wait), fingerprint=fingerprint)
        try:
            wait_until(lambda: sum(received_bytes(cluster, node) for node in range(3)) > 6e6, 120)
            cluster.kill_all()
            cluster.up()
        finally:
            restarted.set()
        if (
            not fingerprint and ingest.exception()
        ):  # It lives only if a stalled node had made it seal everything.
            assert isinstance(ingest.exception(), mt.UnavailableError)
            assert client.list() == []
            return
        assert ingest.result().info.version == 1
    assert_like_a_single_ingest(cluster, "a", voxels())


def test_shares_of_a_stream_end_in_any_order_and_can_be_repeated(cluster, tmp_path):
    header = b"NRRD0004\ntype: int16\ndimension: 3\nsizes: 130 70 500\nendian: little\nencoding: gzip\n\n"
    (tmp_path / "a.nrrd").write_bytes(header + gzip.compress(voxels().tobytes(), 0))
    command = ["ingest", tmp_path / "a.nrrd", "--name", "stream", "--share"]
    assert "Nothing is committed yet; shares still to end: 0-1" in cluster(*command, "2/3").stdout
    for _ in range(2):
        answer = cluster.json("ingest", "a.nrrd", *command[2:], "0/3", cwd=tmp_path)
        assert answer == {"name": "stream", "version": None, "committed": False, "missing_shares": [1]}
    cluster("info", "stream", status=4)
    assert "2 of 3" in cluster("ls", "--drafts", "stream").stdout
    for share in ("1/3", "2/3"):
        assert cluster.json(*command, share)["version"] == 1
    assert drafts(cluster, "stream") == []
    assert_like_a_single_ingest(cluster, "stream", voxels())


def test_shares_that_run_at_once_commit_one_version(cluster, tmp_path):
    command = [*raw_file(tmp_path / "a.raw"), "--name", "crowd", "--json", "--share"]
    shares = [cluster.popen(*command, f"{k}/5", stdout=subprocess.PIPE) for k in (0, 1, 2, 3, 4, 2)]
    answers = [json.loads(share.communicate(timeout=120)[0]) for share in shares]
    assert {answer.get("version", 0) for answer in answers} == {None, 1}, answers
    assert_like_a_single_ingest(cluster, "crowd", voxels())


def test_a_share_reads_only_its_part_and_needs_a_fingerprint(cluster):
    with mt.connect(cluster.dir) as client:
        for options in ({"share": (0, 2)}, {"share": (2, 2), "fingerprint": "x"}):
            with pytest.raises(mt.InvalidError, match="share"):
                client.ingest("parts", voxels(), **options)
        for share in (3, 0, 2, 1):
            planes = Planes()
            scan = client.ingest("parts", planes, share=(share, 4), fingerprint="planes")
            assert (scan is None) == (share != 1)
            assert len(planes.read) <= 500 / 4 + 32
            if share == 0:
                assert client.drafts("parts")[0].missing_shares == (1, 2)
    assert_like_a_single_ingest(cluster, "parts", voxels())


def test_shares_may_outnumber_a_scans_layers(cluster):
    command = ["ingest", "phantom:1", "--dims", "9,9,9", "--name", "thin", "--share"]
    assert [cluster.json(*command, f"{k}/3")["version"] for k in range(3)] == [None, None, 1]
    for share in ("3/3", "1", "-1/2", "0/0", "0/1025"):
        cluster(*command[:-1], f"--share={share}", status=2)


def test_a_changed_source_is_never_mixed_with_an_earlier_draft(cluster, tmp_path):
    path = tmp_path / "a.raw"
    command = [*raw_file(path), "--name", "changed", "--share"]
    cluster(*command, "0/2")
    before = path.stat()
    raw_file(path, seed=2)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert "several drafts" in cluster(*command, "1/2").stderr
    cluster("info", "changed", status=4)
    cluster(*command, "0/2")
    assert len(drafts(cluster, "changed")) == 1
    cluster("rm", "--drafts", "changed")
    assert drafts(cluster, "changed") == []
    assert exported(cluster, "changed") == voxels(2).tobytes()


def test_the_last_share_makes_again_what_the_nodes_have_lost(start_cluster, tmp_path):
    cluster = start_cluster(nodes=5)
    command = [*raw_file(tmp_path / "a.raw"), "--name", "a", "--share"]
    cluster(*command, "0/2")
    cluster.wipe(3, 4)
    cluster.up()
    assert cluster.json(*command, "1/2")["version"] == 1
    assert_like_a_single_ingest(cluster, "a", voxels())


def test_a_draft_is_acknowledged_with_the_copies_that_are_wanted_now(start_cluster, tmp_path):
    cluster = start_cluster(nodes=4)
    command = [*raw_file(tmp_path / "a.raw"), "--name", "a", "--share"]
    cluster(*command, "0/2")
    cluster("settings", "--copies", 3)
    assert cluster.json(*command, "1/2")["version"] == 1
    assert fewest_copies(held_when_killed(cluster, 4)) >= 3
    cluster.up()
    assert exported(cluster, "a") == voxels().tobytes()


def test_a_running_ingest_gets_the_third_copy_that_is_set_meanwhile(start_cluster):
    cluster = start_cluster(nodes=4)
    with mt.connect(cluster.dir) as client:
        client.ingest("a", Planes(lambda: cluster("settings", "--copies", 3)))
        assert fewest_copies(held_when_killed(cluster, 4)) >= 3


def test_an_ingest_that_waits_for_a_third_node_is_not_abandoned(start_cluster):
    cluster = start_cluster(nodes=3)
    reboot = threading.Timer(12, cluster.up)

    def lose_the_third():
        cluster("settings", "--copies", 3, "--abandon-after-s", 6)
        cluster.kill((cluster.status()["controller"] + 1) % 3)
        reboot.start()

    try:
        with mt.connect(cluster.dir) as client:
            assert client.ingest("a", Planes(lose_the_third)).version == 1
    finally:
        reboot.join()
    assert not any("abandoned" in log.read_text() for log in cluster.dir.glob("node-*/node.log"))
    assert fewest_copies(held_when_killed(cluster, 3)) >= 3


@pytest.mark.parametrize("lacking", ["rack", "copy"])
def test_a_draft_gains_the_node_that_was_down_when_it_began(start_cluster, tmp_path, lacking):
    cluster = start_cluster("--racks", 2, nodes=3)
    command = [*raw_file(tmp_path / "a.raw"), "--name", "a", "--share"]
    cluster.kill(1)  # The only node of its rack.
    wait_until(lambda: cluster(*command, "0/2", status=None).returncode == 0, 60)
    cluster.up()
    wait_until(lambda: {node["state"] for node in cluster.status()["nodes"]} == {"up"})
    if lacking == "copy":
        cluster("settings", "--copies", 3)
    assert cluster.json(*command, "1/2")["version"] == 1
    held = held_when_killed(cluster, 3)
    assert held[1] == held[0] | held[2]
    cluster.up()
    assert exported(cluster, "a") == voxels().tobytes()


def test_repeated_shares_store_a_scan_that_has_been_changed_or_damaged(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    command = [
        *raw_file(tmp_path / "a.raw"),
        "--name",
        "a",
        "--spacing",
        "1,1,1",
        "--tag",
        "arm=b",
        "--replace",
    ]

    def store():
        assert not cluster.json(*command, "--share", "0/2")["committed"]
        scan = cluster.json(*command, "--share", "1/2")
        assert (scan["spacing_mm"], scan["attributes"]) == ([1, 1, 1], {"arm": "b"})

    store()
    for change in (["--spacing", "2,2,2"], ["--tag", "arm=c"]):
        cluster("set", "a", *change)
        store()
    cluster.kill_all()
    for segment in cluster.dir.glob("node-*/disk-*/segments/*.seg"):
        segment.unlink()
    cluster.up()
    store()
    assert exported(cluster, "a") == voxels().tobytes()


def test_a_source_that_is_away_when_a_share_ends_costs_no_other_share(cluster, tmp_path):
    link = tmp_path / "link.raw"
    voxels().tofile(tmp_path / "a.raw")
    link.symlink_to("a.raw")
    options = {"dims": SHAPE[::-1], "type": "int16"}
    with mt.connect(cluster.dir) as client:
        client.ingest("away", link, share=(0, 2), **options)
        with pytest.raises(mt.InvalidError):
            client.ingest(
                "away", link, share=(1, 2), progress=lambda *_: link.unlink(missing_ok=True), **options
            )
        link.symlink_to("a.raw")
        client.ingest("away", link, share=(1, 2), **options)
    assert exported(cluster, "away") == voxels().tobytes()


def test_a_share_that_is_repeated_while_a_node_is_down_reports_the_version(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    command = [*raw_file(tmp_path / "a.raw"), "--name", "a", "--share"]
    cluster(*command, "0/2")
    cluster(*command, "1/2")
    cluster.kill(2)
    assert cluster.json(*command, "0/2")["version"] == 1


def test_a_file_joins_the_draft_that_drops_metadata_and_no_refusal_discards_it(cluster, tmp_path):
    """Every draft that 0.6.0 made of a file is of that kind."""
    header = b"NRRD0004\ntype: uchar\ndimension: 3\nsizes: 6 5 4\nspacings: 1 1 1\nencoding: raw\n\n"
    (tmp_path / "a.nrrd").write_bytes(header + bytes(range(120)))
    command = ["ingest", tmp_path / "a.nrrd", "--name", "dropping", "--replace"]
    drop = ["--metadata", "drop"]
    cluster(*command, "--share", "0/2", *drop)
    assert cluster.json(*command, "--share", "1/2")["version"] == 1
    cluster(*command, "--labels")
    cluster(*command, "--share", "0/2", *drop)
    assert "labels flag" in cluster(*command, "--share", "1/2", status=2).stderr
    assert cluster.json(*command, "--share", "1/2", *drop)["version"] == 3
