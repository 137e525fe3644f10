"""A backup holds every scan whole, whatever happens while it is made, and a restore stores only what is right."""

import contextlib
import json
import shutil
import signal
import subprocess
import threading
import zlib

import numpy as np
import numpy_model
import pytest
from conftest import freeze, wait_until
from dicoms import write_series
from scans import exported, ingest_array
from test_viewer import write_nifti

DIMS = (70, 33, 130)
LARGE = "256,256,1536"  # While someone views, three nodes give it up in 8 s.
SMALL = numpy_model.noise("int16", 1, DIMS)
OTHER = numpy_model.noise("int16", 2, DIMS)


@pytest.fixture(scope="module")
def clusters(start_module_cluster):
    return [start_module_cluster(nodes=3) for _ in range(2)]


@pytest.fixture
def old(clusters):
    """Both clusters start each test with no scans, but remember the names of earlier tests."""
    for cluster in clusters:
        for scan in cluster.json("ls")["scans"]:
            cluster("rm", "--", scan["name"])
    return clusters[0]


@pytest.fixture
def new(clusters, old):
    return clusters[1]


@pytest.fixture
def folder(tmp_path):
    yield tmp_path / "backup"
    shutil.rmtree(tmp_path)


def versions(answer, key):
    return {each["name"]: each["version"] for each in answer[key]}


def described(cluster):
    return [scan | {"created_unix_ms": 0} for scan in cluster.json("ls")["scans"]]


def stamps(folder):
    return {path: path.stat().st_mtime_ns for path in folder.rglob("*") if path.is_file()}


def flip(path, at):
    content = bytearray(path.read_bytes())
    content[at] ^= 1
    path.write_bytes(content)


@contextlib.contextmanager
def viewed(cluster, name):
    """Keeps cutting slices, which holds a backup or a restore to its slower rate."""
    done = threading.Event()

    def view():
        plane = ["--origin", "0,0,1", "--u", "1,0,0", "--v", "0,1,0", "--size", "8x8"]
        while not done.wait(0.05):
            cluster("slice", name, *plane, "-o", cluster.dir / "viewed.raw", status=None)

    viewer = threading.Thread(target=view)
    viewer.start()
    try:
        yield
    finally:
        done.set()
        viewer.join()


@contextlib.contextmanager
def midway(cluster, name, folder):
    """A backup that is frozen once it has written some whole planes of a large scan."""
    with cluster.popen("backup", folder, "--json", stdout=subprocess.PIPE) as backup:
        try:
            with viewed(cluster, name):
                wait_until(lambda: list(folder.glob("*/*.planes")), what="a note of progress")
                freeze(backup.pid)
            yield backup
        finally:
            backup.kill()


def test_a_new_cluster_gets_every_type_with_its_geometry_and_version(old, new, folder, tmp_path):
    volumes = {kind: numpy_model.noise(kind, 3, DIMS) for kind in numpy_model.DTYPES}
    volumes["float32"][0, 0, :3] = np.nan, -np.inf, -0.0
    volumes["uint32"] = volumes["uint8"].astype("u4")  # An ingest of the copy would choose a narrower type.
    volumes["one voxel"] = np.ones((1, 1, 1), "u1")
    for name in ("Case", "case", ".hidden: *?", "é" * 100):
        volumes[name] = numpy_model.noise("uint8", len(volumes), (5, 4, 3))
    for name, volume in volumes.items():
        ingest_array(old, name, volume, "--spacing", "0.1,0.7,3", *["--labels"] * (name == "uint32"))
    tilted = write_nifti(tmp_path / "t.nii", SMALL, [[0, -0.9, 0.2, 7], [1.1, 0, 0, -3], [0, 0.3, 2, 1]])
    for _ in range(3):
        old("ingest", tilted, "--name", "tilted", "--replace", "--tag", "patient_id=Zoë 7")

    assert len(old.json("backup", folder)["copied"]) == len(volumes) + 1
    old("protect", "tilted")
    assert not old.json("backup", folder)["copied"]
    assert folder.stat().st_mode & 0o077 == 0
    assert versions(new.json("restore", folder), "restored")["tilted"] == 3
    assert described(new) == described(old)
    for name, volume in (volumes | {"tilted": SMALL}).items():
        assert exported(new, name) == volume.tobytes(), name
    assert not new.json("restore", folder)["restored"]
    assert not new.json("backup", folder, "--adopt")["copied"]

    plain = new.json("ingest", next(folder.glob("tilted-*/*.zarr")), "--name", "plain")
    for key in ("affine", "slope", "intercept", "voxels_crc32"):
        assert plain[key] == old.json("info", "tilted")[key]
    for cluster in old, new:
        cluster("protect", "tilted", "--lift")


def test_only_changes_are_copied_and_only_pruning_deletes(old, new, folder):
    for name in ("kept", "replaced", "removed"):
        ingest_array(old, name, SMALL)
    old("backup", folder)
    before = stamps(folder)
    assert len(old.json("backup", folder)["skipped"]) == 3
    changed = {path for path, _ in stamps(folder).items() ^ before.items()}
    assert all(path.match("audit/*/*") for path in changed)  # The trail grows with each command.

    for name in ("replaced", "removed"):
        ingest_array(old, name, OTHER, "--replace")
    old("rm", "removed")
    assert not old.json("restore", folder)["restored"]
    assert versions(old.json("backup", folder), "copied") == {"replaced": 2}
    assert len(list(folder.glob("*/*.zarr"))) == 4
    assert versions(new.json("restore", folder), "restored") == {"kept": 1, "replaced": 2}
    assert ingest_array(new, "removed", OTHER)["version"] == 3

    assert versions(old.json("restore", folder, "removed"), "restored") == {"removed": 3}
    assert exported(old, "removed") == SMALL.tobytes()
    old("rm", "removed")
    old("backup", folder, "--prune")
    assert sorted(copy.name[:2] for copy in folder.glob("*/*.zarr")) == ["v1", "v2"]
    old("restore", folder, "removed", status=4)


def test_another_clusters_namesake_prunes_nothing(old, new, folder):
    for name in ("namesake", "gone-elsewhere", "only-here"):
        ingest_array(old, name, SMALL)
    old("backup", folder)
    before = stamps(folder)
    for name in ("namesake", "gone-elsewhere"):
        ingest_array(new, name, OTHER)
    new("rm", "gone-elsewhere")
    assert "another cluster" in new("backup", folder, "--prune", status=2).stderr
    assert stamps(folder) == before
    (folder / "cluster.json").unlink()
    assert "cluster.json is missing" in new("backup", folder, "--prune", status=1).stderr

    copies = set(folder.glob("*/*.zarr"))
    assert "behind the backup" in new("backup", folder, "--prune", "--adopt", status=2).stderr
    assert set(folder.glob("*/*.zarr")) == copies
    new("rename", "namesake", "own-name")
    new("backup", folder, "--prune")
    assert set(folder.glob("*/*.zarr")) > copies


def test_a_reserved_number_is_no_removal(old, new, folder):
    for volume in SMALL, OTHER:
        ingest_array(old, "reserved", volume, "--replace")
    old("backup", folder)
    # As if a third version could not be copied. A restore then reserves the copy's own number too.
    (file,) = folder.glob("reserved-*/scan.json")
    record = json.loads(file.read_text()) | {"last_version": 3}
    del record["crc32"]
    record["crc32"] = zlib.crc32(json.dumps(record, sort_keys=True, separators=(",", ":")).encode())
    file.write_text(json.dumps(record))
    chunk = next(folder.glob("*/*.zarr/0/0/0/0"))
    flip(chunk, 5000)
    assert not new.json("restore", folder, status=1)["restored"]
    flip(chunk, 5000)
    new("backup", folder, "--prune", "--adopt")
    assert new.json("restore", folder, "reserved")["restored"][0]["version"] == 4
    assert exported(new, "reserved") == OTHER.tobytes()


def test_a_renamed_scan_is_pruned_only_once_its_new_name_is_saved(old, folder):
    ingest_array(old, "after", OTHER)
    ingest_array(old, "before", SMALL)
    old("backup", folder)
    old("rm", "after")
    old("rename", "before", "after")
    assert not old.json("restore", folder)["restored"]
    next(folder.glob("after-*/scan.json")).write_text("{}")
    old("backup", folder, "--prune", status=1)
    assert list(folder.glob("before-*/*.zarr"))
    old("backup", folder, "--prune", "--verify")
    assert [copy.parent.name[:5] for copy in folder.glob("*/*.zarr")] == ["after"]


def test_a_reused_name_keeps_the_only_copy_of_a_renamed_scan(old, folder):
    ingest_array(old, "moved", OTHER)
    ingest_array(old, "reused", SMALL)
    old("backup", folder)
    old("rm", "moved")
    old("rename", "reused", "moved")
    ingest_array(old, "reused", OTHER)
    next(folder.glob("moved-*/scan.json")).write_text("{}")
    old("backup", folder, "--prune", status=1)
    assert list(folder.glob("reused-*/v1-*.zarr"))
    old("backup", folder, "--prune", "--verify")
    assert not list(folder.glob("*/v1-*.zarr"))


def test_pruning_first_checks_the_copy_that_stays(old, new, folder):
    for volume in SMALL, OTHER:
        ingest_array(old, "rotted", volume, "--replace")
        old("backup", folder)
    flip(next(folder.glob("*/v2-*.zarr/0/0/0/0")), 5000)
    assert versions(old.json("backup", folder, "--prune"), "copied") == {"rotted": 2}
    new("restore", folder)
    assert exported(new, "rotted") == OTHER.tobytes()


def test_a_patient_keeps_one_pseudonym_across_a_restore(old, start_cluster, folder):
    def pseudonym(cluster, name):
        ingest_array(cluster, name, SMALL, "--tag", "patient_key=4711")
        return cluster.json("info", name)["attributes"]["pseudonym"]

    first = pseudonym(old, "prior")
    old("backup", folder)
    fresh = start_cluster(nodes=2)
    assert "warning" not in fresh("restore", folder).stderr
    assert fresh.json("info", "prior")["attributes"]["pseudonym"] == first
    assert pseudonym(fresh, "follow-up") == first


def test_damage_to_a_backup_is_never_restored_and_can_be_mended(old, new, folder):
    harms = {
        "bit": lambda home: flip(next(home.glob("*.zarr/0/0/0/0")), 5000),
        "short": lambda home: next(home.glob("*.zarr/0/1/0/0")).write_bytes(b"\2\1"),
        "chunk": lambda home: next(home.glob("*.zarr/0/2/0/1")).unlink(),
        "array": lambda home: next(home.glob("*.zarr/0/.zarray")).write_text("[]"),
        "copy": lambda home: shutil.rmtree(next(home.glob("*.zarr"))),
        "slope": lambda home: flip(
            home / "scan.json", (home / "scan.json").read_bytes().index(b'"slope"') + 9
        ),
        "record": lambda home: (home / "scan.json").unlink(),
    }
    for name in (*harms, "sound"):
        ingest_array(old, name, SMALL)
    old("backup", folder)
    for name, harm in harms.items():
        harm(next(folder.glob(f"{name}-*")))
    answer = new.json("restore", folder, status=1)
    assert {each["name"].split("-")[0] for each in answer["failed"]} == set(harms)
    assert [scan["name"] for scan in described(new)] == ["sound"]

    assert set(versions(old.json("backup", folder, "--prune", status=1), "failed")) == {"slope", "record"}
    harms["copy"](next(folder.glob("copy-*")))
    assert set(versions(old.json("backup", folder, "--verify"), "copied")) == set(harms) - {"slope", "record"}
    new("restore", folder)
    assert described(new) == described(old)


@pytest.mark.parametrize("ending", ["kill", "power cut"])
def test_a_backup_goes_on_from_where_it_ended(old, new, folder, ending):
    name = ending.replace(" ", "")
    ingest_array(old, name, SMALL)
    old("backup", folder)
    old("ingest", "phantom:1", "--name", name, "--dims", LARGE, "--replace")
    with midway(old, name, folder) as backup:
        assert "another backup" in old("backup", folder, status=2).stderr
        backup.send_signal(signal.SIGKILL if ending == "kill" else signal.SIGINT)
        backup.send_signal(signal.SIGCONT)
        assert backup.wait() != 0
    if ending == "kill":
        assert versions(new.json("restore", folder), "restored") == {name: 3}
        assert exported(new, name) == SMALL.tobytes()

    first = next(folder.glob("*/*.part/0/0/3/3"))
    written = first.stat().st_mtime_ns
    if ending == "power cut":
        first.write_bytes(b"")  # It had not reached the disk.
    assert versions(old.json("backup", folder), "copied") == {name: 2}
    assert (next(folder.glob("*/v2*.zarr/0/0/3/3")).stat().st_mtime_ns == written) == (ending != "power cut")
    assert {path.suffix for path in folder.glob("*-*/*")} == {".json", ".zarr"}
    new("restore", folder, name, "--replace")
    assert new.json("info", name)["voxels_crc32"] == old.json("info", name)["voxels_crc32"]


@pytest.mark.parametrize("change", ["replace", "remove"])
def test_a_scan_may_change_during_its_backup(old, new, folder, change):
    old("ingest", "phantom:1", "--name", change, "--dims", LARGE)
    ingest_array(old, f"then-{change}", OTHER)
    with midway(old, change, folder) as backup:
        ingest_array(old, change, SMALL, "--replace") if change == "replace" else old("rm", change)
        backup.send_signal(signal.SIGCONT)
        assert not json.loads(backup.communicate()[0])["failed"]
        assert backup.returncode == 0
    old("backup", folder)
    assert not list(folder.glob("*/*.part"))
    new("restore", folder)
    assert described(new) == described(old)


def test_a_scan_that_is_renamed_during_its_backup_is_copied_under_its_new_name(old, new, folder):
    ingest_array(old, "taken", SMALL)
    old("ingest", "phantom:1", "--name", "first", "--dims", LARGE)
    old("ingest", "phantom:2", "--name", "leaving", "--dims", "256,256,960")
    with midway(old, "first", folder) as backup:
        old("rm", "taken")
        old("rename", "leaving", "taken")
        backup.send_signal(signal.SIGCONT)
        assert not json.loads(backup.communicate()[0])["failed"]
    new("restore", folder)
    assert described(new) == described(old)


def test_a_scan_that_comes_back_during_a_backup_is_copied(old, new, folder):
    ingest_array(old, "returns", SMALL)
    old("backup", folder)
    old("rm", "returns")
    old("ingest", "phantom:1", "--name", "long", "--dims", LARGE)
    with midway(old, "long", folder) as backup:
        ingest_array(old, "returns", OTHER)
        backup.send_signal(signal.SIGCONT)
        assert not json.loads(backup.communicate()[0])["failed"]
        assert backup.returncode == 0
    new("restore", folder, "returns")
    assert exported(new, "returns") == OTHER.tobytes()


def test_a_restore_that_is_killed_or_overtaken_changes_nothing(old, start_cluster, folder):
    new = start_cluster(nodes=3)
    new("settings", "--abandon-after-s", 600)  # So the killed restore stays pending.
    old("ingest", "phantom:1", "--name", "big", "--dims", "256,256,384")
    old("backup", folder)
    ingest_array(new, "seen", SMALL)

    def restore_midway(pending, *options):
        wait_until(
            lambda: new.status()["pending_ingests"] == pending
        )  # The count lags behind an ingest's end.
        restore = new.popen("restore", folder, *options, stderr=subprocess.PIPE)
        wait_until(lambda: new.status()["pending_ingests"] > pending)
        freeze(restore.pid)
        return restore

    with viewed(new, "seen"):
        with restore_midway(0) as restore:
            restore.kill()
        new("info", "big", status=4)
        overtaken = restore_midway(1)
    try:
        assert versions(new.json("restore", folder), "restored") == {"big": 1}
    finally:
        overtaken.send_signal(signal.SIGCONT)
    message = overtaken.communicate()[1]
    assert overtaken.returncode == 0, message
    with viewed(new, "seen"):
        restore = restore_midway(1, "big", "--replace")
        try:
            ingest_array(new, "big", OTHER, "--replace")
        finally:
            restore.send_signal(signal.SIGCONT)
    assert "no longer at version 1" in restore.communicate()[1]
    assert exported(new, "big") == OTHER.tobytes()


def test_only_damaged_scans_are_mended(start_cluster, folder):
    cluster = start_cluster(nodes=4)
    for name in ("mended", "changed"):
        cluster("ingest", "phantom:1", "--name", name, "--dims", "200,200,200")
    voxels = exported(cluster, "mended")
    cluster("backup", folder)
    cluster("ingest", "phantom:2", "--name", "changed", "--dims", "200,200,200", "--replace")
    cluster("protect", "mended")
    cluster.wipe(2, 3)
    cluster.up()
    wait_until(lambda: cluster.json("status", status=None).get("damaged_scans") == ["changed", "mended"])
    ingest_array(cluster, "sound", SMALL)
    answer = cluster.json("backup", folder, status=None)
    assert (set(versions(answer, "failed")), versions(answer, "copied")) == ({"changed"}, {"sound": 1})

    answer = cluster.json("restore", folder, status=2)
    assert (versions(answer, "restored"), versions(answer, "skipped")) == ({"mended": 2}, {"sound": 1})
    assert "--replace" in answer["failed"][0]["reason"]
    assert exported(cluster, "mended") == voxels
    assert cluster.json("info", "mended")["protected"]
    assert versions(cluster.json("restore", folder, "changed", "--replace"), "restored") == {"changed": 3}
    assert exported(cluster, "changed") == voxels
    assert cluster.status()["damaged_scans"] == []


def test_a_scan_is_mended_from_a_copy_under_another_name_or_number(start_cluster, folder):
    cluster, voxels = start_cluster(nodes=4), []
    for seed, name in enumerate(["before", "undone", "undone"]):
        cluster("ingest", f"phantom:{seed}", "--name", name, "--dims", "200,200,200", "--replace")
        voxels.append(exported(cluster, name))
        cluster("backup", folder)
    cluster("rename", "before", "after")
    cluster("undelete", "undone")
    cluster.wipe(2, 3)
    cluster.up()
    wait_until(lambda: cluster.json("status", status=None).get("damaged_scans") == ["after", "undone"])
    assert versions(cluster.json("restore", folder), "restored") == {"after": 2, "undone": 4}
    assert [exported(cluster, name) for name in ("after", "undone")] == voxels[:2]


def test_an_import_after_a_restore_brings_back_only_what_was_not_removed(old, new, folder, tmp_path):
    for series in (1, 2, 3, 4):
        write_series(tmp_path / "archive", series)
    options = ["import", tmp_path / "archive", "--name", "series-{series_number}"]
    old(*options)
    old("rm", "series-1", "--purge")
    old("backup", folder)
    ingest_array(old, "series-2", SMALL, "--replace", "--metadata", "drop")
    old("rm", "series-4", "--purge")
    old("token", "create", "nightly", "-o", tmp_path / "nightly.json")
    old("backup", folder, "--prune", "--cluster", tmp_path / "nightly.json")
    shutil.rmtree(next(folder.glob("series-3-*/*.zarr")))
    new("restore", folder, status=1)
    assert versions(new.json(*options), "imported") == {"series-3": 1}


def test_a_folder_that_is_not_a_backup_is_refused(old, folder):
    assert "is not a backup" in old("restore", folder, status=2).stderr
    folder.mkdir()
    (folder / "thesis.tex").touch()
    assert "holds other files" in old("backup", folder, status=2).stderr
    assert [path.name for path in folder.iterdir()] == ["thesis.tex"]


def test_a_killed_restore_leaves_no_scan_unprotected(start_cluster, folder):
    old, new = start_cluster(nodes=3), start_cluster(nodes=3)
    for number in range(5):
        old("ingest", "phantom:1", "--name", f"cited-{number}", "--dims", "8,8,8")
        old("protect", f"cited-{number}")
    old("backup", folder)
    logs = [new.node_dir(node) / "node.log" for node in range(3)]
    for number in range(5):
        with new.popen("restore", folder) as restore:
            while restore.poll() is None:
                if any(f'ingested "cited-{number}"' in log.read_text() for log in logs):
                    restore.kill()
        assert all(scan["protected"] for scan in new.json("ls")["scans"])
    new("restore", folder)
    assert [scan["protected"] for scan in new.json("ls")["scans"]] == [True] * 5


def test_a_scan_whose_rows_of_chunks_outgrow_the_memory_comes_back(old, new, folder):
    old("ingest", "phantom:1", "--name", "wide", "--dims", "1500,130,70")
    old("backup", folder, "--memory-mb", 32)
    new("restore", folder, "--memory-mb", 32)
    assert described(new) == described(old)
