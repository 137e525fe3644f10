"""Whatever has happened to a cluster, no backup leaves its folder able to restore less than before."""

import json
import os
import random
import resource
import shutil
import signal
import subprocess
import uuid
import zlib
from contextlib import ExitStack

import numpy_model
import pytest
from conftest import BINARY, wait_until
from scans import exported, ingest_array
from test_import import write_nrrd
from test_viewer import write_nifti

SCANNER = ("--role", "ingest", "--prefix", "scanner-")


def voxels(seed):
    return numpy_model.noise("int16", seed, (9, 8, 7))


@pytest.fixture(scope="module")
def clusters(start_module_cluster):
    return [start_module_cluster(nodes=2) for _ in range(2)]


@pytest.fixture
def old(clusters):
    for cluster in clusters:
        for scan in cluster.json("ls")["scans"]:
            cluster("rm", scan["name"])
    return clusters[0]


@pytest.fixture
def new(clusters, old):
    return clusters[1]


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "backup"


def store(cluster, name, seed, *options):
    return ingest_array(cluster, name, voxels(seed), "--replace", "--tag", f"seed={seed}", *options)


def seeds(cluster):
    return {scan["name"]: int(scan["attributes"]["seed"]) for scan in cluster.json("ls")["scans"]}


def copies(folder):
    return sorted(copy.name.split("-")[0] for copy in folder.glob("*/*.zarr"))


def token(cluster, path, *options):
    path.parent.mkdir(exist_ok=True)
    cluster("token", "create", path.stem, "-o", path, *options)
    return "--cluster", path


def files_of_at_most(size):
    """For `preexec_fn`. A longer write fails, as on a full disk."""

    def limit():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (size, size))

    return limit


def fail_to_save(cluster, folder, name, *options):
    """A backup that fails for a name which is new to the folder, since a file stands in place of its home."""
    trial = folder.with_name("trial")
    cluster("backup", trial)
    home = folder / next(trial.glob(f"{name}-{'?' * 16}")).name
    shutil.rmtree(trial)
    home.touch(exist_ok=False)
    cluster("backup", folder, *options, status=1)
    home.unlink()


def test_a_cluster_that_is_behind_its_backup_is_an_error(old, new, folder, tmp_path):
    store(old, "behind", 1)
    old("backup", tmp_path / "weekly")
    store(old, "behind", 2)
    old("backup", folder)
    new("restore", tmp_path / "weekly")
    for command in ["restore", folder], ["backup", folder, "--adopt", "--prune"]:
        assert "restore DIR NAME --replace" in new(*command, status=2).stderr
    new("rm", "behind", "--purge")
    for command in ["restore", folder], ["backup", folder, "--prune"]:
        assert "behind the backup" in new(*command, status=2).stderr
    assert seeds(new) == {}
    new("restore", folder, "behind")
    assert exported(new, "behind") == voxels(2).tobytes()
    new("backup", folder, "--prune")


def test_a_version_that_the_cluster_passed_over_is_never_pruned(old, new, folder):
    store(old, "passed", 1)
    old("backup", folder)
    for seed in 2, 3, 4:
        store(new, "passing", seed)
    new("rename", "passing", "passed")
    assert "is kept" in new("backup", folder, "--adopt", "--prune").stderr
    store(new, "passed", 5)
    new("backup", folder, "--prune")
    assert copies(folder) == ["v1", "v4"]


def test_a_renamed_scan_outlasts_a_backup_that_saved_only_its_old_name(old, new, folder):
    store(old, "head", 1)
    old("backup", folder)
    old("rename", "head", "baseline")
    store(old, "head", 2)
    fail_to_save(old, folder, "baseline", "--prune")
    new("restore", folder)
    assert seeds(new) == {"baseline": 1, "head": 2}
    old("rm", "baseline", "--purge")
    assert not old.json("restore", folder)["restored"]
    old("backup", folder, "--prune")
    assert copies(folder) == ["v2"]


def test_a_scan_that_left_the_tokens_prefix_keeps_its_copy(old, new, folder, tmp_path):
    team = token(old, tmp_path / "team.json", "--prefix", "trial-")
    for seed in 1, 2:
        store(old, f"trial-{seed}", seed)
    old("backup", folder)
    for seed in 1, 2:
        old("rename", f"trial-{seed}", f"archive-{seed}")
    store(old, "trial-2", 3)
    old("backup", folder, "--prune", *team)
    new("restore", folder)
    assert seeds(new) == {"trial-1": 1, "trial-2.v1": 2, "trial-2": 3}


def test_a_failed_copy_under_a_reused_name_revives_nothing_and_leaves_no_part(old, new, folder):
    store(old, "withdrawn", 1)
    old("backup", folder)
    old("rm", "withdrawn", "--purge")
    old("backup", folder)
    ingest_array(old, "withdrawn", numpy_model.noise("int16", 2, (64, 64, 64)))
    old("backup", folder, status=1, preexec_fn=files_of_at_most(20_000))
    assert "holds no copy of version 2" in new("restore", folder, status=4).stderr
    assert seeds(new) == {}
    assert not list(folder.glob("*/*.part"))


def test_no_key_for_pseudonyms_is_missed_or_lost(old, new, folder, tmp_path):
    def set_key(cluster, digit):
        (tmp_path / "key").write_text(digit * 64)
        cluster("settings", "--load-pseudonym-key", tmp_path / "key", "--force")

    nightly = token(old, tmp_path / "nightly.json")
    old("backup", folder)
    for digit in "ab":
        old("backup", folder, *nightly)
        set_key(old, digit)
        refused = old("backup", folder, *nightly, status=None)
        assert refused.returncode != 0 and "admin's token" in refused.stderr
        old("backup", folder)
    set_key(new, "c")
    assert "another key" in new("backup", folder, "--adopt").stderr
    origin = json.loads((folder / "cluster.json").read_text())
    assert [*origin["former_pseudonym_keys"], origin["pseudonym_key"]] == [digit * 64 for digit in "abc"]


def test_adoption_adds_to_the_record_of_purged_imports(old, new, folder):
    for seed, cluster in enumerate([old, new]):
        store(cluster, "review", seed, "--tag", f"import_id={seed}")
        cluster("rm", "review", "--purge")
        cluster("backup", folder, "--adopt")
    assert len(json.loads((folder / "cluster.json").read_text())["former_imports"]["review"]) == 2


def test_a_purged_scan_is_pruned_after_an_adoption(old, new, folder):
    store(old, "purged", 1)
    old("backup", folder)
    old("rm", "purged", "--purge")
    old("backup", folder)
    new("restore", folder)
    new("backup", folder, "--adopt", "--prune")
    assert copies(folder) == []


def test_a_restore_compares_no_voxels_with_a_copy_that_was_pruned(old, folder):
    store(old, "again", 1)
    old("backup", folder)
    old("rm", "again", "--purge")
    old("backup", folder, "--prune")
    store(old, "again", 1)
    done = old("restore", folder)
    assert "1 skipped" in done.stdout
    assert "other voxels" not in done.stdout + done.stderr


@pytest.mark.parametrize("adopted_first", [False, True])
def test_a_scan_that_was_renamed_and_purged_after_a_restore_stays_purged(old, new, folder, adopted_first):
    name = f"reused-{adopted_first}"
    store(old, name, 1)
    old("backup", folder)
    new("restore", folder)
    if adopted_first:
        new("backup", folder, "--adopt")
    new("rename", name, "mistake")
    new("rm", "mistake", "--purge")
    store(new, name, 2)
    new("backup", folder, "--adopt")
    assert "holds no copy" in new("restore", folder, f"{name}.v1", status=4).stderr


def test_a_later_rename_revives_no_purged_scan_for_a_token_with_a_prefix(old, new, folder, tmp_path):
    team = token(old, tmp_path / "ward.json", "--prefix", "ward-")
    store(old, "ward-new", 1)
    old("backup", folder)
    old("rm", "ward-new", "--purge")
    store(old, "ward-new", 2)
    old("rename", "ward-new", "ward-7")
    old("backup", folder, *team)
    new("restore", folder)
    assert seeds(new) == {"ward-7": 2}


def test_a_scan_that_fails_keeps_no_other_rename_from_being_noted(old, new, folder):
    store(old, "jane-doe", 1)
    old("backup", folder)
    old("rename", "jane-doe", "case-7")
    store(old, "failing", 2)
    fail_to_save(old, folder, "failing")
    new("restore", folder)
    assert seeds(new) == {"case-7": 1}


@pytest.mark.parametrize("file", [".zattrs", "0/.zattrs"])
def test_verify_replaces_a_copy_whose_metadata_has_rotted(old, folder, file):
    scaled = write_nifti(folder.with_suffix(".nii"), voxels(1), [[1, 0, 0, 0], [0, 1, 0, 0], [0, 0, 1, 0]])
    old("ingest", scaled, "--name", "scaled")
    old("backup", folder)
    assert not old.json("backup", folder, "--verify")["copied"]
    path = next(folder.glob("*/*.zarr")) / file
    sound = path.read_text()
    path.write_text(sound.replace("-100", "-110"))
    assert len(old.json("backup", folder, "--verify")["copied"]) == 1
    assert path.read_text() == sound


def test_verify_reads_the_disk_and_not_the_cache(old, folder):
    ingest_array(old, "cached", numpy_model.noise("int16", 2, (128, 128, 64)))
    old("backup", folder)
    if subprocess.check_output(["stat", "-fc%T", folder], text=True).strip() not in ("ext2/ext3", "xfs"):
        pytest.skip("this file system may not count its reads")
    size = sum(len(path.read_bytes()) for path in folder.glob("*/*.zarr/0/*/*/*"))
    before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_inblock
    old("backup", folder, "--verify")
    assert 512 * (resource.getrusage(resource.RUSAGE_CHILDREN).ru_inblock - before) >= size


def test_pruning_needs_no_room(old, folder):
    store(old, "unwanted", 1)
    old("backup", folder)
    old("rm", "unwanted")
    old("backup", folder, "--prune", status=1, preexec_fn=files_of_at_most(0))
    assert copies(folder) == []


def test_a_folder_that_exists_is_closed_to_others(old, folder):
    folder.mkdir()
    folder.chmod(0o755)
    old("backup", folder)
    assert folder.stat().st_mode & 0o077 == 0


SEEDS = range(int(os.environ.get("MICROTOME_HISTORIES", "2")))


def random_steps(cluster, folder, rng, prefix, live, steps):
    """Keeps `live`, the seed of each name's voxels, up to date. Returns the seeds that the last backup saved."""
    names, saved = [f"{prefix}-{letter}" for letter in "abc"], set()
    for step in steps:
        name, prune = rng.choice(names), ["--prune"] * rng.randrange(2)
        free = [other for other in names if other not in live]
        action = (
            rng.choice(["store", "rename", "rename", "purge", "correct", "backup"])
            if name in live
            else "store"
        )
        if action == "store":
            store(cluster, name, step, "--metadata", "drop")
            live[name] = step
        elif action == "rename":
            live[target := rng.choice([*free, f"{prefix}-{step}"])] = live.pop(name)
            cluster("rename", name, target)
        elif action == "purge":
            cluster("rm", name, "--purge")
            del live[name]
        elif action == "correct":
            cluster("set", name, "--spacing", f"1,1,{step}")
        if action == "backup" or step == 16:
            cluster("backup", folder, *prune)
            saved = set(live.values())
    return saved


def rebuild_from(cluster, snapshots):
    """Leaves only what nodes 0 and 1 once knew. The others are given up, and then return blank."""
    cluster.kill_all()
    cluster.wipe(2, 3)
    with ExitStack() as stack:
        for node, snapshot in enumerate(snapshots):
            cluster.roll_back(node, snapshot)
            process = cluster.popen("node", "--dir", cluster.node_dir(node), stderr=subprocess.DEVNULL)
            stack.enter_context(process)
            stack.callback(process.kill)
        wait_until(lambda: cluster("token", "list", status=None).returncode == 0, 60)
        wait_until(lambda: cluster("rebuild", "--force", status=None).returncode == 0, 60)
    cluster.kill_all()
    cluster.up()
    wait_until(lambda: cluster("status", "--check", status=None).returncode == 0, 60)


@pytest.mark.parametrize("seed", SEEDS[1:])
def test_random_histories_lose_no_saved_scan_to_a_forced_rebuild(start_cluster, new, folder, seed):
    rng, live, cluster = random.Random(seed), {}, start_cluster(nodes=4, disks=1)
    cluster("settings", "--copies", 3)
    random_steps(cluster, folder, rng, f"r{seed}", live, range(1, 7))
    snapshots, earlier = [cluster.snapshot(node) for node in (0, 1)], dict(live)
    random_steps(cluster, folder, rng, f"r{seed}", live, range(7, 17))
    rebuild_from(cluster, snapshots)
    assert seeds(cluster) == earlier
    store(cluster, f"r{seed}-later", 99)
    assert cluster.json("info", f"r{seed}-later")["version"] > 10**12
    if rng.randrange(2):
        cluster("restore", folder, status=None)
    cluster("backup", folder, "--prune", "--verify", status=None)
    new("restore", folder, status=None)
    restored = seeds(new)
    assert restored.items() >= (live | {f"r{seed}-later": 99}).items()
    # The rebuilt cluster has brought back what it still had, and nothing else may return.
    assert set(restored.values()) <= {*live.values(), *earlier.values(), 99}
    assert all(exported(new, name) == voxels(restored[name]).tobytes() for name in restored)


@pytest.mark.parametrize("seed", SEEDS)
def test_random_histories_restore_every_living_scan_and_no_ended_one(old, new, folder, seed):
    live = {}
    old("backup", folder)
    saved = random_steps(old, folder, random.Random(seed), f"h{seed}", live, range(1, 25))
    # The last backup fails for one scan that the one before has saved under another name.
    name = next((name for name in live if live[name] in saved), None)
    if name:
        live[last := f"h{seed}-last"] = live[name]
        old("rename", name, last)
        store(old, name, 99)
        live[name] = 99
        fail_to_save(old, folder, last, "--prune")
    else:
        old("backup", folder)
    new("restore", folder)
    assert sorted(seeds(new).values()) == sorted(live.values())
    new("backup", folder, "--adopt", "--prune")
    assert len(copies(folder)) == len(live)


def test_a_read_tokens_backup_notes_an_import_that_was_purged_the_same_day(old, new, folder, tmp_path):
    old("backup", folder)
    write_nrrd(tmp_path / "archive/a.nrrd", voxels(1))
    old(
        "import",
        tmp_path / "archive",
        "--name",
        "scanner-jane-doe",
        *token(old, tmp_path / "a/in.json", *SCANNER),
    )
    old("rm", "scanner-jane-doe", "--purge")
    old("backup", folder, *token(old, tmp_path / "reader.json", "--prefix", "scan"))
    assert "scanner-jane" not in (folder / "cluster.json").read_text()
    new("restore", folder)
    report = new.json("import", tmp_path / "archive", *token(new, tmp_path / "b/in.json", *SCANNER))
    assert (report["imported"], report["skipped"][0]["removed"]) == ([], True)


@pytest.mark.parametrize("ending", [["--purge"], [], None])
def test_a_token_with_a_prefix_notes_the_purge_of_a_renamed_scan(old, new, folder, tmp_path, ending):
    prefix = f"lab{len(str(ending))}-"
    store(old, f"{prefix}1", 1)
    old("backup", folder)
    old("set", f"{prefix}1", "--spacing", "1,2,3")
    old("rename", f"{prefix}1", f"{prefix}2")
    old("rename", f"{prefix}2", f"outside-{prefix}")
    if ending is not None:
        old("rm", f"outside-{prefix}", *ending)
    old("backup", folder, "--prune", *token(old, tmp_path / f"{prefix}.json", "--prefix", prefix))
    new("restore", folder)
    assert seeds(new) == ({f"{prefix}1": 1} if ending is None else {})


def test_verify_reads_the_copies_of_scans_that_the_cluster_lacks(old, new, folder):
    store(old, "lacked", 1)
    old("backup", folder)
    new("backup", folder, "--adopt", "--verify")
    next(folder.glob("*/*.zarr/0/*/*/*")).write_bytes(b"rot")
    new("backup", folder)
    assert "another backup" in new("backup", folder, "--verify", status=1).stderr


def test_a_restore_does_not_revive_a_scan_that_came_back_to_its_name_and_was_purged(old, folder, tmp_path):
    reader = token(old, tmp_path / "back.json", "--prefix", "back-")
    store(old, "back-1", 1)
    old("backup", folder)
    old("rename", "back-1", "away")
    store(old, "back-1", 2)
    old("backup", folder, *reader)
    old("rm", "back-1")
    old("rename", "away", "back-1")
    old("rm", "back-1", "--purge")
    old("restore", folder)
    assert seeds(old) == {}


def found_two(deployment):
    deployment.enrol(0)
    deployment.enrol(1)
    deployment.awaited = {0, 1}
    deployment.start(0)
    deployment.start(1)
    wait_until(lambda: deployment("status", "--check", status=None).returncode == 0, 60)


def lose_two(deployment):
    deployment.kill(0, 1)
    for machine in (0, 1):
        shutil.rmtree(deployment.home(machine))


def test_a_cluster_that_is_founded_again_prunes_only_its_own_versions(deployment, folder):
    def ingest(name, seed):
        deployment("ingest", f"phantom:{seed}", "--name", name, "--dims", "9,8,7", "--replace")

    deployment.init(founders=2)
    found_two(deployment)
    for seed, name in enumerate(("replaced", "removed", "restored")):
        ingest(name, seed)
    deployment("backup", folder)
    lost = sorted(folder.glob("re[mp]*/*.zarr"))
    lose_two(deployment)

    found_two(deployment)
    for seed, name in enumerate(("replaced", "replaced", "removed"), 10):
        ingest(name, seed)
    deployment("rm", "removed")
    deployment("restore", folder)
    deployment("backup", folder, "--prune")
    for seed, name in enumerate(("replaced", "restored"), 20):
        ingest(name, seed)
    assert "is kept" in deployment("backup", folder, "--prune").stderr
    assert [copy.exists() for copy in lost] == [True, True]
    assert copies(folder) == ["v1", "v1", "v2", "v3"]


@pytest.mark.parametrize("point", ["backup", "link"])
def test_a_backup_is_not_begun_beneath_a_missing_mount(old, folder, tmp_path, point):
    folder.mkdir()
    (tmp_path / "link").symlink_to(folder)
    (tmp_path / "fstab").write_text(f"nas:/backup {tmp_path / point} nfs nofail 0 0\n")
    script = """mount --bind "$1" /etc/fstab || exit 77
        "$0" backup "$2"; [ $? = 2 ] && rmdir "$2" && mkdir "$2" || exit 1
        mount -t tmpfs none "$2" && "$0" backup "$2"
    """
    command = [
        "unshare",
        "--map-root-user",
        "--mount",
        "sh",
        "-c",
        script,
        BINARY,
        tmp_path / "fstab",
        folder,
    ]
    done = subprocess.run(command, env=old.env, capture_output=True, text=True, timeout=100, check=False)
    if done.returncode == 77 or done.stderr.startswith("unshare"):
        pytest.skip("this user cannot mount a file system")
    assert done.returncode == 0, done.stderr
    assert "is not mounted" in done.stderr


def test_a_backup_to_no_folder_is_bad_input(old):
    old("backup", "", status=2)


def test_a_restore_leaves_out_no_scan_of_a_folder_that_cannot_tell_its_history(old, new, folder, tmp_path):
    """As when an earlier release wrote the folder, and the cluster was then founded again."""
    name = f"lost-{uuid.uuid4()}"  # Its numbers must start at 1.
    reader = token(old, tmp_path / "lost.json", "--prefix", "lost-")
    store(old, name, 1)
    old("backup", folder)
    old("rename", name, "elsewhere")
    store(old, name, 2)
    old("backup", folder, *reader)
    new("backup", tmp_path / "other")
    shutil.copy(tmp_path / "other/cluster.json", folder)
    record = next(folder.glob("*/scan.json"))
    fields = {
        key: value
        for key, value in json.loads(record.read_text()).items()
        if key not in ("origin_ms", "crc32")
    }
    checksum = zlib.crc32(json.dumps(fields, separators=(",", ":"), sort_keys=True).encode())
    record.write_text(json.dumps(fields | {"crc32": checksum}))
    for seed in 3, 4, 5:
        store(new, name, seed)
    new("restore", folder)
    assert seeds(new) == {name: 5, f"{name}.v1": 1}


def lose_a_tag(cluster, folder):
    """The backup has a tag that was set after the disks from which the cluster comes back."""
    store(cluster, "ct", 1)
    snapshots = [cluster.snapshot(node) for node in range(2)]
    cluster("set", "ct", "--tag", "consent=withdrawn")
    cluster("backup", folder)
    cluster.kill_all()
    for node, snapshot in enumerate(snapshots):
        cluster.roll_back(node, snapshot)
    cluster.up()


def test_a_backup_keeps_the_tags_that_the_cluster_has_lost(start_cluster, folder):
    cluster = start_cluster(nodes=2, disks=1)
    lose_a_tag(cluster, folder)
    for reader in "ann", "bob":
        cluster("set", "ct", "--tag", f"reader={reader}")
    for command in "backup", "restore":
        assert "restore DIR NAME --replace" in cluster(command, folder, status=2).stderr
    cluster("restore", folder, "ct", "--replace")
    assert cluster.json("info", "ct")["attributes"]["consent"] == "withdrawn"
    for changes in 1, 1, 7, 8, 9:
        for change in range(changes):
            cluster("set", "ct", "--tag", f"count={changes}-{change}", "--tag", "consent=")
        cluster("backup", folder)


def test_a_backup_keeps_the_tags_that_a_forced_rebuild_lost_however_many_edits_follow(start_cluster, folder):
    cluster = start_cluster(nodes=4, disks=1)
    cluster("settings", "--copies", 3)
    for seed, name in enumerate(["ct", "corrected", "sound", "renamed", "sound-renamed"]):
        store(cluster, name, seed)
    for name in "sound", "sound-renamed":
        cluster("set", name, "--tag", "consent=given")
    wait_until(lambda: cluster("status", "--check", status=None).returncode == 0, 60)
    snapshots = [cluster.snapshot(node) for node in (0, 1)]
    for name in "ct", "corrected", "renamed":
        cluster("set", name, "--tag", "consent=withdrawn")
    cluster("backup", folder)
    rebuild_from(cluster, snapshots)
    for name in "corrected", "sound":
        cluster("set", name, "--spacing", "2,2,2", "--tag", "reader=ann")

    def edit_often(key):
        for value in range(9):
            cluster("set", "ct", "--tag", f"{key}={value}")

    edit_often("reader")
    for name in "renamed", "sound-renamed":
        cluster("rename", name, f"{name}-2")
        cluster("set", f"{name}-2", "--tag", "reader=ann")

    def failed(command, *options):
        return sorted(entry["name"] for entry in cluster.json(command, folder, *options, status=2)["failed"])

    assert failed("backup") == failed("backup", "--prune") == ["corrected", "ct", "renamed"]
    assert failed("restore") == ["corrected", "ct"]
    cluster("rename", "renamed-2", "renamed")
    cluster("restore", folder, "ct", "corrected", "renamed", "--replace")
    for name in "ct", "corrected", "renamed":
        assert cluster.json("info", name)["attributes"]["consent"] == "withdrawn"
    for key in "first", "second":
        edit_often(key)
        cluster("backup", folder)


def test_a_backup_keeps_lost_tags_though_another_scan_has_taken_the_name(start_cluster, folder):
    cluster = start_cluster(nodes=4, disks=1)
    cluster("settings", "--copies", 3)
    for seed, name in enumerate(["lost", "sound", "sound-a", "sound-b"]):
        store(cluster, name, seed)
        cluster("set", name, "--tag", "consent=given")
    wait_until(lambda: cluster("status", "--check", status=None).returncode == 0, 60)
    snapshots = [cluster.snapshot(node) for node in (0, 1)]
    cluster("set", "lost", "--tag", "consent=withdrawn")
    cluster("backup", folder)
    rebuild_from(cluster, snapshots)
    for seed, name in enumerate(["lost", "sound"], 4):
        cluster("rename", name, f"{name}-2")
        store(cluster, name, seed)
    for old, new in ("sound-a", "spare"), ("sound-b", "sound-a"), ("spare", "sound-b"):
        cluster("rename", old, new)
    for name in "sound-2", "sound-a", "sound-b":
        cluster("set", name, "--tag", "reader=ann")

    assert [entry["name"] for entry in cluster.json("backup", folder, "--prune", status=2)["failed"]] == [
        "lost"
    ]
    cluster("rename", "lost", "newcomer")
    cluster("rename", "lost-2", "lost")
    cluster("restore", folder, "lost", "--replace")
    assert cluster.json("info", "lost")["attributes"]["consent"] == "withdrawn"
    cluster("backup", folder)


@pytest.mark.xfail(reason="a name remembers only eight edits", raises=AssertionError, strict=True)
def test_a_backup_keeps_lost_tags_though_the_scan_was_edited_eight_times_since(start_cluster, folder):
    cluster = start_cluster(nodes=2, disks=1)
    lose_a_tag(cluster, folder)
    for reader in range(8):
        cluster("set", "ct", "--tag", f"reader={reader}")
    cluster("backup", folder, status=None)
    assert "withdrawn" in next(folder.glob("*/scan.json")).read_text()


def test_a_restore_brings_back_revocations_after_a_second_founding(deployment, folder, tmp_path):
    deployment.init(founders=2)
    found_two(deployment)
    ann, bob = (token(deployment, tmp_path / f"{name}.json") for name in ("ann", "bob"))
    deployment("token", "revoke", "ann")
    deployment("backup", folder, *bob)
    lose_two(deployment)
    found_two(deployment)
    deployment("backup", folder, *bob)
    deployment("restore", folder)
    wait_until(lambda: all("revoked" in deployment("ls", *ann, status=None).stderr for _ in range(5)))
    deployment("ls", *bob)


def test_a_restore_brings_back_groups_unless_they_were_set_since(deployment, folder, tmp_path):
    def groups():
        return {group["name"]: group["grants"] for group in deployment.json("group", "list")["groups"]}

    deployment.init(founders=2)
    found_two(deployment)
    for name in "kept", "narrowed", "removed":
        deployment("group", "set", name, "--role", "ingest")
    deployment("group", "remove", "removed")
    deployment("token", "create", "ann", "--group", "kept", "-o", tmp_path / "ann.json")
    deployment("token", "create", "limited", "--prefix", "a-", "-o", tmp_path / "limited.json")
    deployment("backup", tmp_path / "partial", "--cluster", tmp_path / "limited.json")
    assert "kept" not in (tmp_path / "partial/cluster.json").read_text()
    bob = token(deployment, tmp_path / "bob.json")
    deployment("backup", folder, *bob)
    lose_two(deployment)
    found_two(deployment)
    deployment("backup", folder, *bob)
    assert groups() == {}
    deployment("group", "set", "narrowed", "--prefix", "a-")
    deployment("restore", folder)
    assert groups() == {"kept": ["ingest"], "narrowed": ["read:a-"]}
    deployment("ls", "--cluster", tmp_path / "ann.json")
