"""What becomes of a scan that has been renamed, replaced or purged: in listings, for tokens, and in the nodes' files."""

import json
import subprocess

import protocol
from conftest import wait_until


def ingest(cluster, name, *options):
    cluster("ingest", "phantom:1", "--name", name, "--dims", "8,8,8", *options)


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


def test_a_token_with_a_prefix_reads_only_what_has_the_name_now(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2)
    names = ["inbox-kept", "inbox-renamed", "inbox-removed", "inbox-replaced"]
    for name in names:
        ingest(cluster, name)
    nonces = {name: protocol.record_of(cluster, name)["nonce"] for name in names}
    cluster("token", "create", "inbox", "--prefix", "inbox-", "-o", tmp_path / "inbox.json")
    token = json.loads((tmp_path / "inbox.json").read_text())["token"]

    def fetch(name):
        with protocol.connect(cluster, 0, token) as link, link.makefile("rb") as stream:
            link.sendall(protocol.ask(1, "fetch", name, nonces[name], None, None, [0]))
            return protocol.read_answer(stream)[0]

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
