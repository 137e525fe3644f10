"""What a rename, a removal and a purge do not yet achieve. Each test is expected to reach its `pytest.fail`."""

import contextlib
import json

import protocol
import pytest
from test_disk_faults import mount  # noqa: F401 - a fixture


def known_issue(reason):
    return pytest.mark.xfail(reason=reason, raises=pytest.fail.Exception, strict=True)


def ingest(cluster, name, *options):
    cluster("ingest", "phantom:1", "--name", name, "--dims", "8,8,8", *options)


@known_issue("a listing is no snapshot")
def test_a_listing_shows_a_scan_that_is_renamed_meanwhile(cluster):
    for name in ("page-b", "page-c"):
        ingest(cluster, name)
    (first,) = cluster.json("ls", "page-", "--limit", 1)["scans"]
    cluster("rename", "page-c", "page-a")
    if not cluster.json("ls", "page-", "--after", first["name"])["scans"]:
        pytest.fail("the scan is on neither page")


@known_issue("a renamed version keeps the id that its first name and its nonce give")
def test_a_rename_shuts_out_a_token_that_had_opened_the_old_name(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2)
    ingest(cluster, "inbox-1")
    nonce = protocol.record_of(cluster, "inbox-1")["nonce"]
    cluster("token", "create", "inbox", "--prefix", "inbox-", "-o", tmp_path / "inbox.json")
    cluster("rename", "inbox-1", "study-1")
    token = json.loads((tmp_path / "inbox.json").read_text())["token"]
    with protocol.connect(cluster, 0, token) as link, link.makefile("rb") as stream:
        link.sendall(protocol.ask(1, "fetch", "inbox-1", nonce, None, None, [0]))
        if protocol.read_answer(stream)[0] != "denied":
            pytest.fail("the node did not refuse it")


@known_issue("etcd's log keeps earlier values")
def test_a_purge_erases_a_scans_attributes_from_the_nodes_files(cluster):
    ingest(cluster, "purged", "--tag", "donor=Quillfeather")
    cluster("rm", "purged", "--purge")
    if any(b"Quillfeather" in log.read_bytes() for log in cluster.dir.rglob("*.wal")):
        pytest.fail("a file still has the tag")


@known_issue("a disk's reserve is kept for commit records")
def test_a_replica_with_no_free_byte_stores_the_record_of_a_removal(start_cluster, mount):  # noqa: F811
    cluster = start_cluster(nodes=3, disks=1)
    cluster.down()
    disk = cluster.disk_dir(2, 0)
    mount(disk)
    cluster.up()
    with contextlib.suppress(OSError):
        (disk / "ballast").write_bytes(bytes(64 << 20))
    ingest(cluster, "a")
    cluster("rm", "a")
    if not any(disk.glob("records/*")):
        pytest.fail("the metadata replica has no record")


@known_issue("the description that a correction replaced needs a number of the new name too")
def test_a_corrected_scan_keeps_its_number_under_a_used_name(cluster):
    for name in ("used", "corrected"):
        ingest(cluster, name)
    cluster("rm", "used")
    cluster("set", "corrected", "--spacing", "1,1,2")
    if cluster.json("rename", "corrected", "used")["version"] != 2:
        pytest.fail("it got a higher number")
