"""Undoing, citing and correcting."""

import json
import shutil

import numpy as np
import protocol
import pytest
from conftest import Program, wait_until
from test_python import mt
from web import Gateway

DIMS = (150, 90, 70)
AFFINE = [[0, -2, 0, 10], [1.5, 0, 0, -20], [0, 0, 3, 5], [0, 0, 0, 1]]


@pytest.fixture
def store(cluster, tmp_path):
    def ingest(name, seed, *options, program=cluster, **how):
        voxels = np.random.default_rng(seed).integers(0, 9, DIMS[::-1], "<u2")
        voxels.tofile(tmp_path / "in.raw")
        shape = ["--dims", ",".join(map(str, DIMS)), "--type", "uint16"]
        program("ingest", tmp_path / "in.raw", "--name", name, *shape, *options, **how)
        return voxels.tobytes()

    return ingest


@pytest.fixture
def voxels(cluster, tmp_path):
    def export(name, program=cluster):
        program("export", name, "-o", tmp_path / "out.raw")
        return (tmp_path / "out.raw").read_bytes()

    return export


def deleted(cluster, name):
    return [scan["version"] for scan in cluster.json("ls", "--deleted", name)["scans"]]


def test_a_removal_and_a_replacement_can_be_undone(cluster, store, voxels):
    first, second = store("undo", 1), store("undo", 2, "--replace")
    assert cluster.json("undelete", "undo")["version"] == 3
    assert voxels("undo") == first
    cluster("rm", "undo")
    assert "undelete" in cluster("info", "undo", status=4).stderr
    assert cluster.json("ls", "undo")["scans"] == []
    assert deleted(cluster, "undo") == [2, 3]
    kept = cluster.json("ls", "--deleted", "undo", "--limit", 1)["scans"]
    assert [scan["kept_until_unix_ms"] - scan["deleted_unix_ms"] for scan in kept] == [86_400_000] * 2
    assert cluster.json("undelete", "undo", "--version", 2)["version"] == 4
    assert voxels("undo") == second
    cluster("undelete", "undo", "--version", 2, status=4)
    cluster("rm", "undo", "--purge")
    assert deleted(cluster, "undo") == []
    cluster("undelete", "undo", status=4)
    cluster("rm", "undo", "--purge", status=4)


def test_a_protected_scan_changes_only_after_an_admin_lifts_that(cluster, store, voxels, tmp_path):
    store("cited", 1)
    data = store("cited", 2, "--replace")
    cluster("token", "create", "writer", "--role", "ingest", "-o", tmp_path / "writer.json")
    writer = Program(tmp_path / "writer.json")
    writer("protect", "cited", "--expect-version", 1, status=2)
    writer("protect", "cited")
    changes = [["rm"], ["rm", "--purge"], ["undelete"], ["set", "--labels"], ["set", "--spacing", "1,2,3"]]
    for command, *options in [*changes, ["rename", "other"]]:
        assert "is protected" in cluster(command, "cited", *options, status=2).stderr
    store("cited", 3, "--replace", status=2)
    writer("set", "cited", "--tag", "doi=10.1/x")
    writer("protect", "cited", "--lift", status=1)
    info = cluster.json("info", "cited", "--expect-version", 2)
    assert (info["protected"], info["attributes"]) == (True, {"doi": "10.1/x"})
    assert voxels("cited") == data
    cluster("protect", "cited", "--lift")
    writer("rm", "cited")


def test_the_digest_follows_voxels_and_geometry_and_nothing_else(cluster, store):
    def digest(name):
        return cluster.json("info", name)["digest"]

    store("one", 1)
    store("same", 1, "--tag", "a=b", "--memory-mb", 64)
    store("spaced", 1, "--spacing", "1,2,3")
    store("different", 2)
    assert digest("one") == digest("same")
    assert len({digest(name) for name in ("one", "spaced", "different")}) == 3
    cluster("set", "same", "--spacing", "1,2,3")
    assert digest("same") == digest("spaced")
    cluster("ingest", "phantom:1", "--name", "fixed", "--dims", "40,33,35")
    assert (
        digest("fixed") == "mt1-9414597e602258a5dee11bbd6db7635a"
    )  # Papers cite these, so no release may change one.


def test_a_correction_is_a_new_version_that_sends_no_voxels(cluster, store, voxels):
    data = store("fix", 1)
    affine = ",".join(str(number) for row in AFFINE[:3] for number in row)
    info = cluster.json("set", "fix", "--affine", affine, "--space", "mni")
    assert (info["version"], info["affine"], info["spacing_mm"], info["space"]) == (
        2,
        AFFINE,
        [1.5, 2, 3],
        "mni",
    )
    assert cluster.json("set", "fix", f"--affine={affine}", "--space", "mni")["version"] == 2
    assert cluster.json("set", "fix", "--tag", "arm=b")["version"] == 2
    assert cluster.json("set", "fix", "--spacing", "3,2,3")["affine"][1] == [3, 0, 0, -20]
    for bad in (
        ["--affine", "1,2,3"],
        ["--affine", "0," * 11 + "0"],
        ["--spacing", "1,0,1"],
        ["--space", "mni"],
        [],
    ):
        cluster("set", "fix", *bad, status=2)
    cluster("set", "absent", "--labels", status=4)
    assert cluster.json("undelete", "fix", "--version", 1)["affine"] is None
    assert voxels("fix") == data


def test_a_scan_that_becomes_labels_offers_no_averaged_level(cluster, store, tmp_path):
    store("mask", 1)
    levels = cluster.json("info", "mask")["levels"]
    coarse = [
        "slice",
        "mask",
        "--origin",
        "0,0,8",
        "--u",
        "4,0,0",
        "--v",
        "0,4,0",
        "--size",
        "9x9",
        "-o",
        tmp_path / "a.raw",
    ]
    assert cluster.json("set", "mask", "--labels")["levels"] == 1 < levels
    assert cluster.json("set", "mask", "--tag", "a=b")["labels"]
    assert cluster.json(*coarse, "--level", "auto")["level"] == 0
    cluster(*coarse, "--level", 1, status=2)
    assert cluster.json("set", "mask", "--no-labels")["levels"] == levels
    cluster(*coarse, "--level", 1)


def test_a_renamed_scan_belongs_to_the_tokens_of_its_new_name(cluster, store, voxels, tmp_path):
    data = store("inbox-smith", 1, "--tag", "arm=b")
    store("study-taken", 2)
    users = {}
    for prefix in ("inbox-", "study-"):
        cluster("token", "create", prefix, "--role", "ingest", "--prefix", prefix, "-o", tmp_path / prefix)
        users[prefix] = Program(tmp_path / prefix)
        users[prefix]("rename", "inbox-smith", "study-1", status=1)
    cluster("rename", "inbox-smith", "study-taken", status=2)
    cluster("rename", "inbox-smith", "a/b", status=2)
    renamed = cluster("rename", "inbox-smith", "study-1", "--json").stdout
    assert "smith" not in renamed
    assert '"arm":"b"' in renamed
    assert voxels("study-1", users["study-"]) == data
    record = protocol.record_of(cluster, "study-1")
    for prefix, claim, refused in [
        ("study-", f"study-1/{record['pass']}", False),
        ("study-", "study-1/", True),
        ("inbox-", f"study-1/{record['pass']}", True),
        ("inbox-", f"inbox-1/{record['pass']}", True),
    ]:
        token = json.loads((tmp_path / prefix).read_text())["token"]
        with protocol.connect(cluster, 0, token) as link, link.makefile("rb") as stream:
            link.sendall(protocol.ask(1, "fetch", claim, record["nonce"], None, None, [0]))
            assert (protocol.read_answer(stream)[0] == "denied") == refused, claim
    lines = "".join(log.read_text() for log in cluster.dir.glob("node-*/node.log")).splitlines()
    reads = [line for line in lines if 'audit: "study-" copied' in line]
    assert reads
    assert all('copied "study-1"' in line for line in reads)
    cluster("info", "inbox-smith", status=4)
    store("inbox-smith", 3)
    assert cluster.json("info", "inbox-smith")["version"] == 2


def test_edited_and_deleted_scans_outlast_a_drain_and_the_loss_of_the_catalog(start_cluster, store, voxels):
    own = start_cluster(nodes=5)
    own("settings", "--grace-s", 1)
    data = {name: store(name, seed, program=own) for seed, name in enumerate(["gone", "old", "mask"])}
    own("rm", "gone")
    own("rename", "old", "new")
    own("set", "mask", "--labels")
    own("protect", "mask")
    for node in (3, 4):
        own("drain", node)
    own.wipe(3, 4)
    own.kill_all()
    for node in range(3):
        shutil.rmtree(own.node_dir(node) / "catalog")
    own.up()
    wait_until(lambda: own("undelete", "gone", status=None).returncode == 0, what="the rebuild")
    own("rm", "mask", status=2)
    own("protect", "mask", "--lift")
    own("set", "mask", "--no-labels")
    assert [voxels(name, own) for name in ("gone", "new", "mask")] == list(data.values())
    wait_until(lambda: own.status()["under_replicated"] == 0, what="the first count of copies")


def test_python_undoes_cites_and_corrects(cluster, tmp_path):
    client = mt.connect(cluster.dir)
    data = np.arange(70 * 40 * 30, dtype="<u2").reshape(30, 40, 70)
    first = client.ingest("py", data)
    following, cited = client.open("py"), client.open("py", version=1)
    assert client.correct("py", affine=np.array(AFFINE), tags={"arm": "b"}).info.spacing == (1.5, 2, 3)
    assert following.slice(view="axial").version == 2
    for read in (
        lambda: cited.slice(view="axial"),
        lambda: cited[0],
        lambda: client.open("py", version=1),
        lambda: client.export("py", tmp_path / "a.raw", version=1),
    ):
        with pytest.raises(mt.ConflictError):
            read()
    with pytest.raises(mt.InvalidError):
        client.correct("py", affine=np.eye(3))
    client.remove("py")
    assert [(info.version, bool(info.deleted)) for info in client.list("py", deleted=True)] == [
        (1, True),
        (2, True),
    ]
    assert client.undelete("py", version=1).levels[1].info.digest == first.info.digest
    assert client.rename("py", "py-2").version == 3
    assert client.protect("py-2").info.protected
    with pytest.raises(mt.ConflictError):
        client.remove("py-2")
    assert np.array_equal(client.open("py-2")[:], data)
    client.protect("py-2", lift=True)
    client.remove("py-2", purge=True)
    assert client.list("py-2", deleted=True) == []


def test_a_read_that_expects_another_version_fails(start_cluster, store, tmp_path):
    own = start_cluster(nodes=3, gateway=True)
    gateway = Gateway.of(own)
    plane = {"normal": [0, 0, 1], "viewport": [9, 9]}
    store("a", 1, program=own)
    assert gateway.slice("a", **plane, version=1).status == 200
    own("set", "a", "--spacing", "1,2,3")
    assert [gateway.slice("a", **plane, version=k, min_version=1).status for k in (1, 2, 3, 0)] == [
        409,
        200,
        409,
        400,
    ]
    assert gateway.get("/v1/scans/a?version=1").status == 409
    assert json.loads(gateway.get("/v1/scans/a?version=2").body)["digest"] == own.json("info", "a")["digest"]
    assert [scan["version"] for scan in json.loads(gateway.get("/v1/scans?deleted=true").body)["scans"]] == [
        1
    ]
    output = ["-o", tmp_path / "never.raw"]
    for command in (["info"], ["export", *output], ["slice", "--normal", "0,0,1", *output]):
        assert "at version 2" in own(*command, "a", "--expect-version", 1, status=2).stderr
    assert not output[1].exists()
    own("rename", "a", "b")
    assert gateway.slice("b", **plane, version=2).status == 200
    assert gateway.get("/v1/scans/a").status == 404


def test_a_restored_scan_has_its_digest_and_its_protection(start_cluster, store, tmp_path):
    old, new = start_cluster(nodes=3), start_cluster(nodes=3)
    store("a", 1, program=old)
    old("set", "a", "--spacing", "1,2,3")
    digest = old.json("protect", "a")["digest"]
    old("backup", tmp_path / "backup")
    new("restore", tmp_path / "backup")
    info = new.json("info", "a")
    assert (info["version"], info["digest"], info["protected"]) == (2, digest, True)
