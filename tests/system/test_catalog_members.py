"""Catalog members that return with empty, old or foreign folders, or never."""

import json
import os
import random
import shutil
import signal
import time

from conftest import wait_until


def ingest(cluster, seed):
    arguments = ("--name", "scan", "--dims", "64,64,40", "--replace")
    return cluster.json("ingest", f"phantom:{seed}", *arguments)["version"]


def version(cluster):
    return cluster.json("info", "scan")["version"]


def log(cluster, node):
    return (cluster.node_dir(node) / "node.log").read_text()


def generation(cluster):
    return cluster.json("catalog")["generation"]


def has_three_voters(cluster):
    members = cluster.json("catalog")["members"]
    return [(member["role"], member["state"]) for member in members] == [("voter", "running")] * 3


def assert_rejoined_as_learner(cluster, node):
    """It has a vote again, shown by the catalog serving without another member."""
    assert "took a seat as a learner" in log(cluster, node)
    assert has_three_voters(cluster)
    expected = version(cluster)
    cluster.kill((node + 1) % 3)
    wait_until(lambda: cluster("info", "scan", status=None).returncode == 0)
    assert version(cluster) == expected


def test_a_plain_restart_keeps_every_seat(start_cluster):
    cluster = start_cluster()
    ingest(cluster, 1)
    for nodes in ([0], [1, 2], [0, 1, 2, 3]):
        cluster.kill(*nodes)
        cluster.up()
        assert version(cluster) == 1
    assert not any("aside" in log(cluster, node) for node in range(4))


def test_an_open_outlasts_an_election_unless_the_vote_is_tied(start_cluster):
    cluster = start_cluster()
    ingest(cluster, 1)
    leader, term = cluster.await_leader()
    cluster.kill(leader)
    opened = cluster("info", "scan", status=None)
    tied = cluster.await_leader()[1] > term + 1
    assert opened.returncode == 0 or (opened.returncode == 3 and tied), opened.stderr


def test_an_empty_member_rejoins_as_a_learner(start_cluster):
    cluster = start_cluster()
    ingest(cluster, 1)
    founded = generation(cluster)
    cluster.wipe(0)
    cluster.up()
    assert generation(cluster) == founded
    assert_rejoined_as_learner(cluster, 0)


def test_an_old_member_does_not_make_a_quorum_with_one_that_lags(start_cluster):
    """Version 2 is on members 0 and 1 alone. If 1 forgot it and voted with 2, version 1 would be served."""
    cluster = start_cluster(nodes=5)
    ingest(cluster, 1)
    old = cluster.snapshot(1)
    cluster.kill(1)
    cluster.up()  # Member 2 sees 1 start again.
    cluster.kill(2)
    assert ingest(cluster, 2) == 2
    cluster.kill_all()
    cluster.roll_back(1, old)

    nodes = [cluster.popen("node", "--dir", cluster.node_dir(node)) for node in (1, 2, 3, 4)]
    wait_until(lambda: "its folder is older" in log(cluster, 1))
    cluster("info", "scan", status=3)
    assert cluster.etcd_pid(1) is None
    cluster.up()
    assert version(cluster) == 2
    assert_rejoined_as_learner(cluster, 1)
    cluster.down()
    for node in nodes:
        node.wait()


def test_a_folder_copied_while_running_is_old_too(start_cluster):
    cluster = start_cluster()
    old = cluster.snapshot(2)
    ingest(cluster, 1)
    seat = "catalog/seat.json"
    copied = (old / seat).read_text()
    wait_until(lambda: (cluster.node_dir(2) / seat).read_text() != copied)
    time.sleep(3)  # Peers hear of a mark, and then sync it, once a second.
    cluster.kill_all()
    cluster.roll_back(2, old)
    cluster.up()
    assert "its folder is older" in log(cluster, 2)
    assert_rejoined_as_learner(cluster, 2)


def test_a_foreign_member_is_set_aside(start_cluster):
    cluster, other = start_cluster(), start_cluster(nodes=3)
    ingest(cluster, 1)
    other.down()
    cluster.kill(1)
    shutil.rmtree(cluster.node_dir(1) / "catalog")
    shutil.copytree(other.node_dir(1) / "catalog", cluster.node_dir(1) / "catalog")
    cluster.up()
    assert (cluster.node_dir(1) / "catalog.old/member").exists()
    assert_rejoined_as_learner(cluster, 1)


def test_a_member_with_a_damaged_log_is_made_again(start_cluster):
    cluster = start_cluster()
    ingest(cluster, 1)
    cluster.kill(0)
    for wal in cluster.node_dir(0).glob("catalog/member/wal/*.wal"):
        with wal.open("r+b") as file:
            file.seek(40)
            file.write(b"\xff" * 100)
    cluster.up()
    assert_rejoined_as_learner(cluster, 0)


def test_a_full_restart_without_a_member_serves_and_replaces_it(start_cluster):
    cluster = start_cluster("--replace-after-s", 2, nodes=5)
    ingest(cluster, 1)
    founded = generation(cluster)
    cluster.kill_all()
    returning = cluster.snapshot(0)
    cluster.lose(0)
    assert "node 0" in cluster.up().stderr
    assert version(cluster) == 1
    wait_until(lambda: has_three_voters(cluster))
    assert generation(cluster) == founded
    assert cluster.etcd_pid(3) or cluster.etcd_pid(4)

    cluster.node_dir(0).unlink()  # It was not lost after all, but its seat has gone.
    returning.rename(cluster.node_dir(0))
    cluster.up()
    wait_until(lambda: "it has been replaced" in log(cluster, 0))
    assert cluster.etcd_pid(0) is None
    cluster.kill(1)
    assert ingest(cluster, 2) == 2


def test_wiped_catalog_folders_give_an_empty_catalog_to_rebuild(start_cluster):
    cluster = start_cluster()
    ingest(cluster, 1)
    for wiped in ([0, 2], [0, 1, 2]):
        founded, expected = generation(cluster), version(cluster)
        cluster.kill(*wiped)
        for node in wiped:
            shutil.rmtree(cluster.node_dir(node) / "catalog")
        cluster.up()
        cluster("rebuild")
        assert generation(cluster) != founded
        assert has_three_voters(cluster)
        assert version(cluster) == expected
        assert ingest(cluster, 2) > expected


def test_reset_needs_a_lost_quorum_and_outlasts_the_old_members(start_cluster):
    cluster = start_cluster(nodes=5)
    ingest(cluster, 1)
    assert "quorum" in cluster("catalog", "reset", status=2).stderr
    cluster.kill(0, 1)
    assert not cluster.json("catalog")["quorum"]
    cluster("catalog", "reset")
    wait_until(lambda: has_three_voters(cluster))
    founded = generation(cluster)
    cluster.up()
    cluster("rebuild")
    assert generation(cluster) == founded
    assert cluster.etcd_pid(0) is None
    assert cluster.etcd_pid(1) is None
    assert version(cluster) == 1


def test_two_nodes_outlast_the_loss_of_either(start_cluster):
    cluster = start_cluster(nodes=2)
    ingest(cluster, 1)
    cluster.wipe(0)
    cluster.up()
    cluster("rebuild")
    assert version(cluster) == 1
    wait_until(lambda: cluster.status()["under_replicated"] == 0, timeout=60)
    cluster.lose(1)
    assert "fewer than two" in cluster("up", "--dir", cluster.dir, status=3).stderr
    cluster.up("--add-nodes", 1)
    cluster("rebuild")
    cluster("export", "scan", "-o", cluster.dir / "scan.raw")
    assert version(cluster) == 1


def test_random_single_faults_never_cost_the_catalog(start_cluster):
    """MICROTOME_MEMBER_FAULTS sets how many. The catalog is never founded again, so no rebuild hides a loss."""
    cluster = start_cluster(nodes=4)
    founded, draw = generation(cluster), random.Random(1)
    copies = {node: cluster.snapshot(node) for node in range(3)}
    for fault in range(int(os.environ.get("MICROTOME_MEMBER_FAULTS", "4"))):
        assert ingest(cluster, fault) == fault + 1
        node, action = draw.randrange(3), draw.choice(["kill", "wipe", "roll back"])
        cluster.kill(*draw.choice([[node], range(4)]))
        folder = cluster.node_dir(node) / "catalog"
        if action == "roll back":
            shutil.rmtree(folder)
            shutil.copytree(copies[node] / "catalog", folder)
        elif action == "wipe":
            shutil.rmtree(folder)
        else:
            shutil.rmtree(copies[node])
            copies[node] = cluster.snapshot(node)
        cluster.up()
        assert (generation(cluster), version(cluster)) == (founded, fault + 1), f"{action} of {node}"
        assert has_three_voters(cluster)
    assert not any("rebuilt" in log(cluster, node) for node in range(4))


def test_a_pause_of_every_node_costs_no_voter_its_seat(start_cluster):
    """The leader's own pause is no time in which the others were unwell. Its etcd runs on, and keeps the lead."""
    cluster = start_cluster("--replace-after-s", 10, nodes=3)
    time.sleep(2)  # The leader has seen them well.
    pids = [cluster.pid(node) for node in range(3)]
    for how, seconds in ((signal.SIGSTOP, 11), (signal.SIGCONT, 3)):
        for pid in pids:
            os.kill(pid, how)
        time.sleep(seconds)
    assert not any("removing the member" in log(cluster, node) for node in range(3))
    wait_until(lambda: has_three_voters(cluster))


def test_six_new_nodes_open_without_two_as_soon_as_the_check_has_passed(deployment):
    deployment.init(3)
    for machine in range(6):
        deployment.join(machine)

    def passes():
        done = deployment.run("status", "--check", "--json", status=None)
        return done.returncode == 0 and len(json.loads(done.stdout)["nodes"]) == 6

    wait_until(passes, timeout=120)
    deployment.kill(*range(6))
    for machine in range(2, 6):
        deployment.start(machine)
    wait_until(lambda: deployment.run("ls", status=None).returncode == 0, timeout=60)
