"""`microtome audit` gives one event for each use, outlasts nodes and the cluster, and says what it may lack."""

import json

import protocol
import pytest
from conftest import Program, wait_until
from web import Gateway

PHANTOM = ("phantom:1", "--dims", "200,200,40")


def deeds(answer):
    return [(event["user"], event["action"], event["scan"]) for event in answer["events"]]


def test_each_use_through_any_interface_is_one_event(start_cluster, tmp_path):
    cluster = start_cluster(disks=1, gateway=True)
    gateway = Gateway.of(cluster)
    tokens = {
        name: cluster.json("token", "create", name, "--prefix", "a", "-o", tmp_path / name)["token"]
        for name in ("ann", "bo", "cy")
    }
    cluster("ingest", *PHANTOM, "--name", "a")
    for normal in "0,0,1", "0,1,0":
        cluster("slice", "a", "--normal", normal, "-o", tmp_path / "a.raw", "--cluster", tmp_path / "ann")
        assert gateway.slice("a", tokens["bo"], normal=normal).status == 200
    cluster("export", "a", "-o", tmp_path / "a.raw", "--cluster", tmp_path / "ann")
    assert gateway.slice("b", tokens["bo"], normal="0,0,1").status == 403
    link = json.loads(gateway.get("/v1/scans/a/link", tokens["cy"]).body)["path"]
    assert gateway.get(link + "0/c/0/0/0").status == 200
    for command in "rename a b", "rm b", "undelete b", "protect b", "protect b --lift", "rm b --purge":
        cluster(*command.split())

    answer = cluster.json("audit", "--scan", "a")
    assert answer["complete"], answer["gaps"]
    by_user = {name: sorted(action for user, action, _ in deeds(answer) if user == name) for name in tokens}
    assert (by_user["ann"], by_user["bo"]) == (["copied", "opened", "viewed"], ["opened", "viewed"])
    assert any("by a link" in event["detail"] and event["user"] == "cy" for event in answer["events"])
    assert (
        deeds(answer).count(("admin", "ingested", "a")) == deeds(answer).count(("admin", "renamed", "a")) == 1
    )
    later = [action for _, action, _ in deeds(cluster.json("audit", "--scan", "b")) if action != "opened"]
    assert later == ["refused", "renamed", "deleted", "undeleted", "protected", "unprotected", "purged"]
    assert len(cluster("audit", "--user", "bo").stdout.splitlines()) == 1 + 3
    assert cluster.json("audit", "--until", "2020-01-01")["events"] == []
    assert "role admin" in cluster("audit", "--cluster", tmp_path / "ann", status=1).stderr
    cluster("audit", "--since", "yesterday", status=2)
    for method in "audit.parts", "audit.fetch":
        with pytest.raises(AssertionError, match="limited to a prefix"):
            protocol.call(cluster, 0, method, {}, tokens["ann"])


def test_the_trail_outlasts_a_crash_of_all_nodes_and_the_loss_of_each_in_turn(start_cluster):
    def audit():
        return wait_until(
            lambda: (got := cluster.json("audit", "--scan", "a", status=None)).get("since") and got
        )

    def lines_on(nodes):
        files = cluster.dir.glob(f"node-{nodes}/audit/*.log")
        return {line for path in files for line in path.read_bytes().split(b"\n")[:-1]}

    cluster = start_cluster(nodes=3, disks=1)
    cluster("ingest", "phantom:1", "--dims", "8,8,8", "--name", "a")
    cluster.kill_all()
    for node in range(3):  # As a power cut may leave it.
        with open(cluster.node_dir(node) / "node.log", "a") as log:
            log.write("2026-03-01T14:30:00.000Z info half a li")
    cluster.up()
    cluster("protect", "a")
    wait_until(lambda: audit()["complete"])
    before = deeds(audit())
    assert before.count(("admin", "ingested", "a")) == before.count(("admin", "protected", "a")) == 1
    for node in range(3):
        wait_until(
            lambda: all(lines_on(each) == lines_on("*") for each in range(3)), 60, "three whole copies"
        )
        cluster.wipe(node)
        answer = audit()
        assert deeds(answer) == before
        assert f"node {node} has not handed over its latest events" in answer["gaps"]
        cluster.up()
    wait_until(lambda: "handed over" not in str(audit()["gaps"]))
    assert sorted(gap[:19] for gap in audit()["gaps"]) == [f"node {node} lost its log" for node in range(3)]
    assert "may be incomplete" in cluster("audit").stdout


def test_a_readers_backup_holds_a_trail_that_it_cannot_read_and_a_restore_brings_it_back(
    start_cluster, tmp_path
):
    cluster, folder = start_cluster(nodes=3, disks=1), tmp_path / "backup"
    cluster("ingest", "phantom:1", "--dims", "8,8,8", "--name", "a")
    cluster("token", "create", "nightly", "-o", tmp_path / "nightly.json")
    nightly = Program(tmp_path / "nightly.json")
    assert "once with an admin's token" in nightly("backup", folder).stderr
    assert "once with an admin's token" in Program()("audit", "--backup", folder, status=1).stderr
    cluster("backup", folder)
    cluster("ingest", "phantom:2", "--dims", "8,8,8", "--name", "b")
    cluster("rm", "b", "--purge")
    assert nightly("backup", folder, "--prune").stderr == ""
    for part in folder.glob("audit/*/*.*"):
        part.write_bytes(part.read_bytes()[::-1])
    assert not Program().json("audit", "--backup", folder)["complete"]
    nightly("backup", folder, "--verify")
    cluster.down()

    saved = Program().json("audit", "--backup", folder)
    assert saved["complete"]
    assert {("admin", "ingested", "a"), ("nightly", "copied", "a"), ("admin", "purged", "b")} <= set(
        deeds(saved)
    )
    fresh = start_cluster(nodes=3, disks=1)
    for _ in range(2):
        assert fresh("restore", folder).stderr == ""
    fresh("backup", folder, "--adopt")
    for answer in fresh.json("audit"), Program().json("audit", "--backup", folder):
        assert answer["events"][: len(saved["events"])] == saved["events"]
        assert deeds(answer).count(("admin", "ingested", "a")) == 2
