"""What becomes of a scan that has been renamed, replaced or purged: in listings, for tokens, and in the nodes' files."""

import contextlib
import json
import shutil
import struct
import subprocess
import time

import numpy as np
import protocol
import pytest
from conftest import Program, freeze, wait_until
from test_disk_faults import mount  # noqa: F401 - a fixture
from test_etcd_trouble import ETCD, script
from test_python import mt


def ingest(cluster, name, *options):
    cluster("ingest", "phantom:1", "--name", name, "--dims", "8,8,8", *options)


def inbox_token(cluster, folder):
    cluster("token", "create", "inbox", "--prefix", "inbox-", "-o", folder / "inbox.json")
    return json.loads((folder / "inbox.json").read_text())["token"]


def ask(link, name, nonce):
    with link.makefile("rb") as stream:
        link.sendall(protocol.ask(1, "fetch", name, nonce, None, None, [0]))
        return protocol.read_answer(stream)[0]


def test_a_token_with_a_prefix_commits_an_ingest_in_shares(cluster, tmp_path):
    key, raw, out = tmp_path / "key.json", tmp_path / "in.raw", tmp_path / "out.raw"
    cluster("token", "create", "sharing", "--role", "ingest", "--prefix", "shared-", "-o", key)
    np.random.default_rng(1).integers(0, 2**16, (300, 100, 100), np.uint16).tofile(raw)
    described = ["--dims", "100,100,300", "--type", "uint16", "--spacing", "1,1,1"]
    for share in ("0/2", "1/2"):
        Program(key)("ingest", raw, *described, "--name", "shared-a", "--share", share)
    cluster("export", "shared-a", "-o", out)
    assert out.read_bytes() == raw.read_bytes()


def test_a_listing_shows_a_scan_that_is_renamed_meanwhile(cluster):
    for name in ("page-b", "page-c", "page-d"):
        ingest(cluster, name)
    first = cluster.json("ls", "page-", "--limit", 1)
    cluster("rename", "page-c", "page-a")
    cluster("rename", "page-b", "page-e")
    following = ["ls", "page-", "--after", "page-b", "--since", first["since"]]
    second = cluster.json(*following)
    assert {name: len(rows) for name, rows in second["revised"].items()} == {"page-a": 1, "page-b": 0}
    assert [scan["name"] for scan in second["scans"]] == ["page-d", "page-e"]
    assert [line.split()[0] for line in cluster(*following).stdout.splitlines()[1:]] == [
        "page-a",
        "page-d",
        "page-e",
    ]


@pytest.mark.xfail(reason="nothing says when the page before was read", raises=AssertionError, strict=True)
def test_a_bare_after_shows_a_scan_that_is_renamed_meanwhile(cluster):
    for name in ("bare-b", "bare-c"):
        ingest(cluster, name)
    first = cluster.json("ls", "bare-", "--limit", 1)["scans"]
    cluster("rename", "bare-c", "bare-a")
    assert len(first + cluster.json("ls", "bare-", "--after", "bare-b")["scans"]) == 2


def test_a_tag_reaches_what_stayed_under_a_former_name(cluster):
    tags = ("--tag", "consent=given", "--tag", "patient_name=Roe")
    for options in ((), ("--replace",)):
        ingest(cluster, "former", *tags, *options)
    cluster("rename", "former", "present")
    cluster("set", "present", "--tag", "consent=withdrawn", "--tag", "patient_name=")
    assert cluster.json("undelete", "former")["attributes"] == {"consent": "withdrawn"}


def test_a_token_with_a_prefix_reads_only_what_has_the_name_now(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2)
    names = ["inbox-kept", "inbox-renamed", "inbox-removed", "inbox-replaced"]
    for name in names:
        ingest(cluster, name)
    nonces = {name: protocol.record_of(cluster, name)["nonce"] for name in names}
    token = inbox_token(cluster, tmp_path)

    def fetch(name):
        with protocol.connect(cluster, 0, token) as link:
            return ask(link, name, nonces[name])

    served = fetch("inbox-kept")
    assert served not in {"not_found", "overloaded", "denied"}
    cluster("ingest", "phantom:2", "--name", "inbox-replaced", "--dims", "8,8,8", "--replace")
    cluster("rename", "inbox-renamed", "study-1")
    cluster("rm", "inbox-removed")
    assert served not in {fetch("inbox-renamed"), fetch("inbox-removed")}
    for name in names[1:]:
        wait_until(lambda name=name: fetch(name) == "not_found")
    cluster("undelete", "inbox-removed")
    assert fetch("inbox-removed") == served
    cluster.down()
    cluster.up()
    cluster("export", "inbox-kept", "-o", tmp_path / "kept.nii", "--cluster", tmp_path / "inbox.json")
    wait_until(lambda: fetch("inbox-renamed") == fetch("inbox-replaced") == "not_found")


def test_a_read_outlasts_a_replacement_and_a_rename_within_its_prefix(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2)
    names = ["inbox-replaced", "inbox-renamed"]
    for name in names:
        ingest(cluster, name)
    nonces = {name: protocol.record_of(cluster, name)["nonce"] for name in names}
    token = inbox_token(cluster, tmp_path)

    def fetch(name):
        with protocol.connect(cluster, 0, token) as other:
            return ask(other, name, nonces[name])

    with protocol.connect(cluster, 0, token) as link:
        wait_until(lambda: all(ask(link, name, nonces[name]) == "served" for name in names))
        ingest(cluster, "inbox-replaced", "--replace")
        cluster("rename", "inbox-renamed", "inbox-moved")
        wait_until(
            lambda: (
                ask(link, "inbox-renamed", nonces["inbox-renamed"]) and fetch("inbox-replaced") == "not_found"
            )
        )
        assert [ask(link, name, nonces[name]) for name in names] == ["served"] * 2


def test_a_token_with_a_prefix_follows_its_name_to_another_scan(cluster, tmp_path):
    inbox_token(cluster, tmp_path)
    plane = {"origin": (0, 0, 0), "u": (1, 0, 0), "v": (0, 1, 0), "size": (4, 4)}
    with mt.connect(cluster.dir) as admin, mt.connect(tmp_path / "inbox.json") as reader:
        admin.ingest("inbox-1", np.zeros((4, 4, 4), "u1"))
        scan = reader.open("inbox-1")
        for value in range(1, 6):
            scan.slice(**plane)
            admin.remove("inbox-1")
            admin.ingest("inbox-1", np.full((4, 4, 4), value, "u1"))
            assert scan.slice(**plane)[0, 0] <= value  # It may lag by a second, but not fail.


@pytest.mark.parametrize("away", [False, True])
def test_a_node_with_no_catalog_keeps_a_renamed_scan_from_a_prefix(start_cluster, tmp_path, away):
    cluster = start_cluster(nodes=3, disks=1)
    cluster("settings", "--copies", 3)
    names = ["inbox-renamed", "inbox-removed", "inbox-kept", "inbox-moved", "inbox-corrected"]
    for name in names:
        ingest(cluster, name)
    nonces = {name: protocol.record_of(cluster, name)["nonce"] for name in names}
    token = inbox_token(cluster, tmp_path)
    if away:
        cluster.kill(2)
    cluster("rename", "inbox-renamed", "study-1")
    cluster("rm", "inbox-removed")
    cluster("rename", "inbox-moved", "inbox-2")
    cluster("set", "inbox-corrected", "--spacing", "1,1,2")
    freeze(cluster.etcd_pid(0), cluster.etcd_pid(1))
    starting = cluster.popen("up", "--dir", cluster.dir)

    def fetch(name):
        with contextlib.suppress(OSError, struct.error), protocol.connect(cluster, 2, token) as link:
            return ask(link, name, nonces[name])

    try:
        wait_until(lambda: fetch(names[0]) in {"served", "overloaded"})
        until = time.monotonic() + 4  # The catalog is given up after 2 s.
        while time.monotonic() < until:
            assert "served" not in map(fetch, names[:2])
            time.sleep(0.1)
        wait_until(lambda: all(fetch(name) == "served" for name in names[2:]))
    finally:
        cluster.resume(0, 1)
        starting.wait(120)


@pytest.mark.xfail(reason="nobody in reach knows of the rename", raises=pytest.fail.Exception, strict=True)
def test_nodes_that_all_missed_a_rename_keep_the_scan_from_a_prefix(start_cluster, tmp_path):
    """They are two, since a node that starts alone refuses every token."""
    cluster = start_cluster(nodes=6, disks=1)
    ingest(cluster, "inbox-1")
    nonce = protocol.record_of(cluster, "inbox-1")["nonce"]
    token = inbox_token(cluster, tmp_path)

    def served(node):
        with contextlib.suppress(OSError, struct.error), protocol.connect(cluster, node, token) as link:
            return ask(link, "inbox-1", nonce) == "served"

    holders = [node for node in range(6) if any(cluster.disk_dir(node, 0).glob("segments/*"))]
    away = [holders[0], next(node for node in range(6) if node not in holders)]
    wait_until(lambda: served(away[0]))
    wait_until(lambda: cluster("status", "--check", status=None).returncode == 0, timeout=60)
    cluster.kill(*away)
    wait_until(lambda: cluster("ls", status=None).returncode == 0, timeout=60)
    cluster("rename", "inbox-1", "study-1")
    cluster.kill_all()
    nodes = [cluster.popen("node", "--dir", cluster.node_dir(node)) for node in away]
    try:
        with contextlib.suppress(AssertionError):  # The wait ends so once this is fixed.
            wait_until(lambda: served(away[0]), timeout=60)
            pytest.fail("the node served it")
    finally:
        for node in nodes:
            node.kill()
            node.wait()


def test_a_purge_erases_a_scans_attributes_from_the_nodes_files(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    ingest(cluster, "other", "--tag", "donor=Stays")
    for name in ("purged", "reused", "renamed"):
        ingest(cluster, name, "--tag", "donor=Quillfeather")
    cluster("rm", "reused")
    cluster.kill(2)
    cluster("rename", "renamed", "moved")
    for name in ("purged", "reused", "moved"):
        cluster("rm", name, "--purge")
    ingest(cluster, "reused")
    cluster.up()
    cluster("settings", "--grace-s", 1)

    def holders():
        search = ["grep", "-rlF", "-D", "skip", "Quillfeather", cluster.dir]
        return subprocess.run(search, capture_output=True, text=True, check=False).stdout.split()

    assert holders()
    wait_until(lambda: not holders(), timeout=150, period=2)
    cluster.down()
    cluster.up()
    assert cluster.json("info", "other")["attributes"] == {"donor": "Stays"}
    assert [scan["name"] for scan in cluster.json("ls")["scans"]] == ["other", "reused"]


def test_erasure_ends_with_an_etcd_that_shows_no_snapshot_files(start_cluster, tmp_path, monkeypatch):
    """This etcd keeps only its log in the member's folder."""
    aside = """
        for word; do case $word in --data-dir=*) data=${word#*=};; esac; done
        [ -z "$data" ] || { mkdir -p $data/member/snap; set -- "$@" --data-dir=$data/aside --wal-dir=$data/member/wal; }
    """
    monkeypatch.setenv("MICROTOME_ETCD", script(tmp_path / "etcd", f'{aside}exec {ETCD} "$@"'))
    cluster = start_cluster(nodes=2, disks=1)
    ingest(cluster, "a", "--tag", "donor=Quillfeather")
    cluster("rm", "a", "--purge")
    cluster("settings", "--grace-s", 1)
    folder = cluster.node_dir(0) / "catalog"
    first = min(folder.glob("member/wal/*.wal"))
    wait_until(lambda: (folder / "erased.json").exists() and not first.exists(), timeout=150)
    assert not list(folder.glob("member/snap/*"))


@pytest.mark.parametrize("silent", [False, True])
def test_no_voter_fills_the_log_of_one_that_is_short_of_space(start_cluster, mount, tmp_path, silent):  # noqa: F811
    cluster = start_cluster(nodes=3, disks=1)
    cluster.down()
    folder = cluster.node_dir(2) / "catalog"
    shutil.copytree(folder, tmp_path / "catalog")
    mount(folder, "300m")
    shutil.copytree(tmp_path / "catalog", folder, dirs_exist_ok=True)
    cluster.up()
    ingest(cluster, "a")
    cluster("rm", "a", "--purge")
    if silent:
        freeze(cluster.pid(2))
    try:
        cluster("settings", "--grace-s", 1)
        log = cluster.node_dir(0) / "node.log"
        wait_until(lambda: "erase" in log.read_text(), timeout=60)
        assert len(list(folder.glob("member/wal/*.wal"))) == 1
    finally:
        cluster.resume(2)
