"""`microtome audit` gives one event for each use, outlasts the loss of nodes, and says what it may lack."""

import json

from conftest import wait_until
from web import Gateway

PHANTOM = ("phantom:1", "--dims", "200,200,40")


def deeds(answer):
    return [(event["user"], event["action"], event["scan"]) for event in answer["events"]]


def test_each_use_through_any_interface_is_one_event(start_cluster, tmp_path):
    cluster = start_cluster(gateway=True)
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
    cluster("rename", "a", "b")

    answer = cluster.json("audit", "--scan", "a")
    assert answer["complete"], answer["gaps"]
    by_user = {name: sorted(action for user, action, _ in deeds(answer) if user == name) for name in tokens}
    assert by_user["ann"] == ["copied", "opened", "viewed"]
    assert by_user["bo"] == ["opened", "viewed"]
    assert any("by a link" in event["detail"] and event["user"] == "cy" for event in answer["events"])
    assert deeds(answer).count(("admin", "ingested", "a")) == 1
    assert deeds(cluster.json("audit", "--scan", "b")) == [("bo", "refused", "b"), ("admin", "renamed", "b")]
    assert len(cluster("audit", "--user", "bo").stdout.splitlines()) == 1 + 3
    assert cluster.json("audit", "--until", "2020-01-01")["events"] == []
    assert "role admin" in cluster("audit", "--cluster", tmp_path / "ann", status=1).stderr
    cluster("audit", "--since", "yesterday", status=2)
    assert cluster.json("settings", "--keep-audit-s", 220_752_000)["keep_audit_s"] == 220_752_000


def test_the_trail_outlasts_a_crash_of_all_nodes_and_the_loss_of_each_in_turn(start_cluster):
    def audit():
        return wait_until(
            lambda: (got := cluster.json("audit", "--scan", "a", status=None)).get("since") and got
        )

    def lines_on(nodes):
        return {
            line
            for path in cluster.dir.glob(f"node-{nodes}/audit/*.log")
            for line in path.read_bytes().split(b"\n")[:-1]
        }

    cluster = start_cluster(nodes=3)
    cluster("ingest", "phantom:1", "--dims", "8,8,8", "--name", "a")
    cluster.kill_all()
    cluster.up()
    wait_until(lambda: audit()["complete"])
    before = deeds(audit())
    assert before.count(("admin", "ingested", "a")) == 1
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
    assert sorted(gap[:20] for gap in audit()["gaps"]) == [f"node {node} may have lost" for node in range(3)]
    assert "may be incomplete" in cluster("audit").stdout
