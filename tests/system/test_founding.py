"""Only a command creates a catalog, and no node is taken for another."""

import json
import shutil
import signal
import subprocess
import time

import pytest
from conftest import Cluster, Program, wait_until
from test_catalog_backups import ask_etcd
from test_machines import SMALL, addresses, grow, is_whole


def test_everything_that_waits_for_the_founding_names_its_command(deployment):
    command = "microtome catalog found --dir"
    deployment.init(founders=3, found=False)
    assert command in deployment.enrol(3, "--wait-s", 0, status=3)["message"]
    for machine in range(3):
        deployment.join(machine)
    wait_until(lambda: command in deployment("info", "a", status=3).stderr)
    wait_until(lambda: deployment.json("status")["catalog"] == "not founded")
    assert command in deployment("status", "--check", status=1).stdout
    assert command in deployment.enrol(3, "--wait-s", 5, status=3)["message"]  # Past any node's patience.
    wait_until(lambda: all(command in deployment.log(machine) for machine in range(3)))
    assert deployment.json("catalog")["generation"] == "0"
    assert not any(map(deployment.etcd_pid, range(3)))

    assert deployment.found(2) == {"new": True, "created": True}
    assert deployment.join(3) == 3
    deployment.await_health(4)
    generation = deployment.json("catalog")["generation"]
    assert deployment.found(3) == {"new": False, "created": False}
    assert deployment.json("catalog")["generation"] == generation


def test_founding_waits_for_the_first_nodes_and_may_run_on_all_at_once(deployment):
    deployment.init(founders=3, found=False)
    for machine in range(3):
        deployment.enrol(machine)
    for machine in range(2):
        deployment.start(machine)
    wait_until(lambda: deployment.address(2) in deployment.found(0, "--wait-s", 0, status=3)["message"])
    commands = [deployment.popen("catalog", "found", "--dir", deployment.home(k) / "node") for k in range(3)]
    deployment.start(2)
    assert [command.wait() for command in commands] == [0, 0, 0]
    deployment.await_health(3)


def test_founding_needs_a_nodes_folder(deployment):
    deployment.init(founders=1)
    assert "--dir" in deployment("catalog", "found", status=2).stderr
    assert "not a node's folder" in deployment.found(0, status=2)["message"]


def test_founding_a_replaced_lone_seed_leaves_the_running_catalog_alone(deployment):
    deployment.init(founders=1)
    for machine in range(3):
        deployment.join(machine)
    deployment.await_health(3)
    generation = deployment.json("catalog")["generation"]
    deployment.lose(0)
    deployment.env["XDG_CACHE_HOME"] = str(deployment.folder / "no-cache")
    deployment.join(0)
    assert deployment.found() == {"new": False, "created": False}
    deployment.await_health(3)
    assert deployment.json("catalog")["generation"] == generation


def as_joined_before_the_founding(deployment, machine, wrong_id):
    """Release 0.4 left such a folder."""
    file = deployment.home(machine) / "node/node.json"
    fields = json.loads(file.read_text())
    file.write_text(json.dumps(fields | {"format": 1, "join_nonce": "a1", "id": wrong_id}))
    return file


def test_an_unconfirmed_id_of_an_earlier_release_is_settled_by_the_cluster_or_the_disks(deployment):
    deployment.init(founders=1)
    deployment.join(0)
    deployment.enrol(1)
    file = as_joined_before_the_founding(deployment, 1, wrong_id=0)
    unconfirmed = file.read_text()
    deployment.start(1)
    deployment.join(2)
    deployment.await_health(3)
    assert json.loads(file.read_text())["format"] == 2  # Which that release refuses.
    deployment.kill(0, 1)  # The backup knows only of node 0.
    file.write_text(unconfirmed)
    deployment.start(1, XDG_CACHE_HOME=str(deployment.folder / "no-cache"))
    wait_until(lambda: deployment("ls", status=None).returncode == 0, timeout=60)


def test_up_founds_a_cluster_whose_nodes_ran_before_it_could(start_cluster):
    """As after an `up` that was interrupted."""
    cluster = start_cluster(nodes=3)
    cluster.down()
    for path in cluster.dir.glob("node-*/*"):
        if path.name != "node.json":
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        if path.name.startswith("disk-"):
            path.mkdir()
    with cluster.popen("node", "--dir", cluster.node_dir(0)) as node:
        try:
            wait_until((cluster.node_dir(0) / "roster.json").exists)
            cluster.up()
            cluster("ingest", "phantom:1", "--name", "a", *SMALL)
        finally:
            node.kill()


def test_blank_first_nodes_of_a_local_cluster_wait_too(start_cluster):
    cluster = start_cluster(nodes=5)
    cluster.pause(3, 4)
    cluster.wipe(0, 1, 2)
    starting = cluster.popen("up", "--dir", cluster.dir)
    try:
        wait_until(lambda: "remembers no cluster" in cluster("info", "a", status=None).stderr)
    finally:
        starting.kill()
        starting.wait()


def test_up_fails_if_every_disk_is_blank_and_serves_once_they_are_back(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    cluster("ingest", "phantom:1", "--name", "a", "--dims", "8,8,8")
    cluster.down()
    disks = [cluster.disk_dir(node, 0) for node in range(3)]
    for disk in disks:
        disk.rename(disk.with_name("away"))
        disk.mkdir()
    refused = cluster("up", "--dir", cluster.dir, status=3)
    assert "remembers no cluster" in refused.stderr
    assert not refused.stdout
    cluster.down()
    for disk in disks:
        shutil.rmtree(disk)
        disk.with_name("away").rename(disk)
    cluster.up()
    assert cluster.json("info", "a")["version"] == 1


def test_reinstalled_nodes_do_not_wait_for_a_retired_founder(deployment):
    grow(deployment, 4)
    deployment.kill(0)
    deployment("drain", 0, "--forget")
    deployment.reinstall(1, 2, 3)
    for machine in (1, 2, 3):
        deployment.join(machine)
    deployment.found_again(3)
    deployment.await_health(3)


def test_reinstalled_nodes_do_not_wait_for_one_dead_founder(deployment):
    grow(deployment, 4)
    deployment("ingest", "phantom:1", "--name", "a", *SMALL)
    deployment.kill(0)
    deployment.reinstall(1, 2, 3)
    for machine in (1, 2, 3):
        deployment.join(machine)
    deployment.found_again(1)
    wait_until(lambda: is_whole(deployment, "a"))


def test_reinstalled_nodes_do_not_wait_for_one_dead_node_once_the_founder_is_retired(deployment):
    deployment.init(founders=1)
    for machine in range(4):
        deployment.join(machine)
    deployment.await_health(4)
    deployment("drain", 0)
    wait_until(lambda: deployment.voters() == {1, 2, 3}, timeout=60)
    deployment("drain", 0, "--forget")
    deployment("ingest", "phantom:1", "--name", "a", *SMALL)
    deployment.kill(0, 2)  # The second has the lowest address that remains.
    deployment.reinstall(1, 3)
    for machine in (1, 3):
        deployment.join(machine)
    deployment.found_again(1)
    wait_until(lambda: is_whole(deployment, "a"), timeout=60)


def test_reinstalled_nodes_do_not_wait_for_one_that_missed_the_founders_retirement(deployment):
    grow(deployment, 5)
    deployment.kill(3)  # Its address sorts before that of the founder that stays.
    for machine in (0, 2):
        deployment("drain", machine)
    wait_until(lambda: 4 in deployment.voters(), timeout=60)
    for machine in (0, 2):
        deployment("drain", machine, "--forget")
    deployment("ingest", "phantom:1", "--name", "a", *SMALL)
    deployment.kill(0, 2)
    deployment.reinstall(1, 3, 4)
    for machine in (3, 1, 4):
        deployment.join(machine)
    deployment.found_again(1)
    wait_until(lambda: is_whole(deployment, "a"), timeout=60)


def test_reinstalled_nodes_do_not_wait_for_a_blank_founder_that_awaits_a_retired_one(deployment):
    grow(deployment, 4)
    deployment.kill(0)
    deployment("drain", 0, "--forget")
    deployment.lose(2)  # It has the lowest address of the founders that stay.
    deployment.reinstall(1, 3)
    for machine in (2, 1, 3):
        deployment.join(machine)
    deployment.found_again(2)
    deployment.await_health(3)


def test_reinstalled_nodes_do_not_wait_for_two_blank_founders_that_await_a_retired_one(deployment):
    grow(deployment, 4)
    deployment.kill(0)
    deployment("drain", 0, "--forget")
    for machine in (1, 2):
        deployment.lose(machine)
    deployment.reinstall(3)
    for machine in (1, 2, 3):
        deployment.join(machine)
    deployment.found_again(1)
    wait_until(lambda: deployment.voters() == {1, 2, 3}, timeout=60)


def test_reinstalled_nodes_do_not_wait_for_a_node_that_missed_two_retirements(deployment):
    deployment.init(founders=1)
    for machine in range(6):
        deployment.join(machine)
    deployment.await_health(6)
    deployment("drain", 3)  # Only the two that are retired have lower addresses.
    wait_until(lambda: deployment.voters() == {0, 1, 2, 4, 5}, timeout=60)
    deployment.kill(3)
    for machine in (0, 2):
        deployment("drain", machine)
    wait_until(lambda: deployment.voters() == {1, 4, 5}, timeout=60)
    for machine in (0, 2):
        deployment("drain", machine, "--forget")
    deployment("ingest", "phantom:1", "--name", "a", *SMALL)
    deployment.kill(0, 2)
    deployment.reinstall(1, 3, 4, 5)
    for machine in (3, 1, 4, 5):
        deployment.join(machine)
    deployment.found_again(1)
    wait_until(lambda: is_whole(deployment, "a"), timeout=60)


def test_blank_founders_beside_a_reinstalled_one_found_nothing(deployment):
    grow(deployment, 5)
    wait_until(lambda: (deployment.home(0) / "node/roster.json").read_text().count('"active"') == 5)
    deployment.kill(3, 4)
    deployment.reinstall(0)  # It has the lowest address.
    for machine in (1, 2):
        deployment.lose(machine)
    for machine in (1, 2, 0):
        deployment.join(machine)
    time.sleep(5)  # Past the founders' patience.
    assert deployment.json("catalog")["generation"] == "0"


def test_an_address_that_a_machine_has_left_does_not_give_its_id(deployment):
    grow(deployment, 4)
    assert deployment.enrol(4, at=5)["id"] == 4
    assert deployment.enrol(4)["id"] == 4
    assert deployment.enrol(5)["id"] == 5
    deployment.kill(3)
    assert deployment.enrol(3, at=7)["id"] == 3
    assert deployment.enrol(6, at=3)["id"] == 6
    assert deployment.enrol(3)["id"] == 3  # The move is taken back, and then the machine is replaced.
    shutil.rmtree(deployment.home(3))
    assert deployment.enrol(3)["id"] == 3


def replace_first_machines(deployment):
    """Of a cluster of five, whose other two machines hold the scan "a" and stay down. Returns its voxels."""
    grow(deployment, 5)
    for machine in range(3):
        deployment("drain", machine)
    deployment("ingest", "phantom:1", "--name", "a", *SMALL)
    stored = voxels(deployment, "a")
    deployment.kill(3, 4)
    for machine in (3, 4):  # Given time, the drains move a quorum of the voters here.
        shutil.rmtree(deployment.home(machine) / "node/catalog", ignore_errors=True)
    for machine in range(3):
        deployment.lose(machine)
    for machine in range(3):
        deployment.join(machine)
    wait_until(lambda: state_of_catalog(deployment) == "not founded")
    return stored


def state_of_catalog(program):
    return program.json("status", status=None).get("catalog")


def voxels(deployment, name):
    return (deployment.folder / "out.raw").read_bytes() if is_whole(deployment, name) else None


def found_once_remembered(deployment):
    wait_until(lambda: state_of_catalog(deployment) == "no quorum")
    deployment.found_again()


def test_blank_first_machines_wait_for_the_others(deployment):
    stored = replace_first_machines(deployment)
    deployment("status", status=None)
    deployment("rebuild", status=3)
    deployment("info", "a", status=3)
    deployment.start(3)
    deployment.start(4)
    found_once_remembered(deployment)
    wait_until(lambda: voxels(deployment, "a") == stored, timeout=60)


def test_blank_first_machines_give_no_id_that_is_in_use(deployment):
    stored = replace_first_machines(deployment)
    deployment.enrol(5, "--wait-s", 0, status=3)
    deployment.start(4)  # The other is known only from its roster.
    found_once_remembered(deployment)
    for machine in (5, 6, 7):
        deployment.join(machine)
    wait_until(lambda: len(deployment.json("status")["nodes"]) == 8, timeout=60)
    deployment.start(3)
    wait_until(lambda: voxels(deployment, "a") == stored, timeout=60)
    known = addresses(deployment)
    assert [known[3], known[4]] == [deployment.address(3), deployment.address(4)]
    assert sorted(known.values()) == sorted(map(deployment.address, range(8)))
    assert all(process.poll() is None for process in deployment.processes.values())


def test_blank_first_machines_give_no_id_of_a_machine_that_has_yet_to_start(deployment):
    grow(deployment, 4)
    assert deployment.enrol(4)["id"] == 4
    wait_until(lambda: (deployment.home(3) / "node/roster.json").read_text().count('"active"') == 4)
    deployment.reinstall(3)  # It then knows of no catalog that would replace the blank machines'.
    for machine in range(3):
        deployment.lose(machine)
    for machine in range(3):
        deployment.join(machine)
    wait_until(lambda: state_of_catalog(deployment) == "not founded")
    deployment.enrol(5, "--wait-s", 0, status=3)
    deployment.join(3)
    found_once_remembered(deployment)
    assert [deployment.join(machine) for machine in (5, 6)] == [5, 6]
    deployment.await_health(6)
    assert 4 not in addresses(deployment)


def test_the_sides_of_a_forced_split_give_different_ids(deployment):
    grow(deployment, 5)
    deployment.kill(3, 4)
    first = deployment.enrol(5)["id"]
    deployment.kill(0, 1, 2)
    for machine in (3, 4):
        deployment.start(machine)
    seed = ("--seed", deployment.address(3))
    wait_until(lambda: deployment("catalog", "reset", *seed, status=None).returncode == 0)
    wait_until(lambda: deployment("rebuild", "--force", *seed, status=None).returncode == 0)
    assert deployment.enrol(6, *seed)["id"] in range(first + 16, 256)


def test_an_unused_copy_of_the_files_does_not_found_the_cluster_again(deployment):
    """Release 0.4 left this file beside admin.json and in a first node's folder."""
    replace_first_machines(deployment)
    deployment.kill(0)
    for folder in (deployment.folder / "files", deployment.home(0) / "node"):
        (folder / "unfounded").write_text(str(int(time.time())))
    deployment.start(0)
    wait_until(lambda: deployment.json("status")["nodes"][0]["state"] != "down")
    assert deployment.json("status")["catalog"] == "not founded"
    deployment("info", "a", status=3)


def assert_founds_nothing(program, deployment):
    program("catalog", "found", status=2)
    assert "--dir" in program("catalog", "reset", status=3).stderr
    program("rebuild", "--force", status=3)
    assert "declared the cluster new" not in deployment.log(0)
    assert deployment.json("status")["catalog"] == "not founded"
    assert deployment.json("catalog")["generation"] == "0"


def test_no_token_founds_blank_first_machines(deployment):
    """They vouch for one another's lists of tokens, which lack every revocation."""
    replace_first_machines(deployment)
    assert_founds_nothing(deployment, deployment)


def replace_lone_seed(deployment, revoked):
    """With a blank machine, while the other nodes stay down. Returns a second admin."""
    deployment.init(founders=1)
    for machine in range(3):
        deployment.join(machine)
    deployment.await_health(3)
    second = Program(file := deployment.folder / "second.json")
    deployment("token", "create", "second", "--role", "admin", "-o", file)
    deployment("token", "revoke", revoked)
    deployment.kill(1, 2)
    deployment.lose(0)
    deployment.join(0)
    wait_until(lambda: second.json("status", status=None).get("catalog") == "not founded")
    return second


def test_a_revoked_token_does_not_found_a_blank_lone_seed(deployment):
    assert_founds_nothing(replace_lone_seed(deployment, "second"), deployment)


def test_the_first_admin_token_does_not_found_a_blank_lone_seed_once_it_is_revoked(deployment):
    replace_lone_seed(deployment, "admin")
    assert_founds_nothing(deployment, deployment)


def test_a_second_founding_replaces_no_scan_and_loses_none(deployment):
    first = replace_first_machines(deployment)
    assert deployment.found()["new"]
    deployment("ingest", "phantom:2", "--name", "a", *SMALL)
    second = voxels(deployment, "a")
    assert second != first
    deployment.start(3)
    deployment.start(4)
    deployment.found_again()

    def names():
        return [scan["name"] for scan in deployment.json("ls", status=None).get("scans", [])]

    wait_until(lambda: len(names()) == 2, timeout=60)
    wait_until(lambda: deployment("status", "--check", status=None).returncode == 0, timeout=60)
    assert [voxels(deployment, name) for name in names()] == [first, second]
    assert names()[0] == "a"


def test_a_machine_whose_id_a_second_founding_gave_away_joins_again_with_its_disks(deployment):
    stored = replace_first_machines(deployment)
    deployment.found()
    for machine in (5, 6):
        deployment.join(machine)
    deployment.await_health(5)
    for machine in (3, 4):
        deployment.start(machine)
        assert deployment.processes[machine].wait(30) != 0
        assert "clone" in deployment.log(machine)
    deployment.reinstall(3, 4)
    for machine in (3, 4):
        deployment.join(machine)
    wait_until(lambda: voxels(deployment, "a") == stored, timeout=60)


def test_a_frozen_node_beside_the_leading_member_is_replaced(deployment):
    grow(deployment, 4, lambda machine: ("--replace-after-s", 4))

    def leads(machine):
        status = ask_etcd(deployment, machine, "maintenance/status", {})
        return status.get("leader") == status["header"]["member_id"]

    [frozen] = wait_until(lambda: [machine for machine in deployment.voters() if leads(machine)])
    deployment.processes[frozen].send_signal(signal.SIGSTOP)
    wait_until(lambda: deployment.voters() == {0, 1, 2, 3} - {frozen}, timeout=60)


def test_voters_that_missed_a_reset_hear_of_it_though_the_founder_is_retired(deployment):
    deployment.init(founders=1)
    for machine in range(9):
        deployment.join(machine)
    deployment.await_health(9)
    deployment("drain", 0)
    wait_until(lambda: len(voters := deployment.voters()) == 5 and 0 not in voters, timeout=60)
    deployment("drain", 0, "--forget")
    deployment.kill(0)
    old = wait_until(deployment.voters)
    others = sorted(set(range(1, 9)) - old)

    def catalog_at(machine):
        shown = deployment.json("catalog", "--seed", deployment.address(machine), status=None)
        return shown.get("quorum") and shown["generation"]

    deployment.kill(*old)
    deployment("catalog", "reset", "--seed", deployment.address(others[0]))
    new = wait_until(lambda: catalog_at(others[0]), timeout=60)
    for machine in others:
        deployment.processes[machine].send_signal(signal.SIGSTOP)
    for machine in old:
        deployment.start(machine)
    assert wait_until(lambda: catalog_at(min(old)), timeout=60) < new
    for machine in others:
        deployment.processes[machine].send_signal(signal.SIGCONT)
    wait_until(lambda: all(catalog_at(machine) == new for machine in old), timeout=60)


def test_a_copy_of_a_local_cluster_neither_joins_nor_reaches_the_original(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    cluster("ingest", "phantom:1", "--name", "a", *SMALL)
    cluster.down()
    copy = Cluster(tmp_path / "copy")
    subprocess.run(["cp", "-a", "--sparse=always", cluster.dir, copy.dir], check=True)
    cluster.up()
    cluster.kill(2)
    try:
        assert "clone" in copy("up", "--dir", copy.dir, status=None).stderr
        assert not any(copy.pid(node) for node in range(3))
        copy("rm", "a", status=3)
        cluster("info", "a")
    finally:
        copy.down()
        shutil.rmtree(copy.dir)


@pytest.mark.xfail(reason="two nodes have no quorum after one loss", raises=AssertionError, strict=True)
def test_a_cluster_of_two_opens_a_scan_after_one_loss(start_cluster):
    cluster = start_cluster(nodes=2)
    cluster("ingest", "phantom:1", "--name", "a", *SMALL)
    cluster.kill(1)
    cluster("info", "a")


@pytest.mark.xfail(reason="the other rack may only be cut off", raises=AssertionError, strict=True)
def test_a_cluster_of_two_racks_opens_a_scan_without_the_rack_that_has_two_voters(deployment):
    grow(deployment, 3, lambda machine: ("--rack", 1 + machine // 2))
    deployment("ingest", "phantom:1", "--name", "a", *SMALL)
    deployment.kill(0, 1)
    deployment("info", "a")


@pytest.mark.parametrize(("nodes", "moved"), [(2, [0]), (2, [1]), (4, [0, 2])])
def test_scans_open_after_voters_that_the_quorum_needs_change_their_addresses(deployment, nodes, moved):
    deployment.init(founders=min(nodes, 3))
    for machine in range(nodes):
        deployment.join(machine)
    wait_until(lambda: len(deployment.voters()) == min(nodes, 3), timeout=60)
    wait_until(lambda: deployment("ls", status=None).returncode == 0)
    deployment("ingest", "phantom:1", "--name", "a", *SMALL)
    stored = voxels(deployment, "a")
    deployment.stop(*moved)
    for machine in moved:
        assert deployment.join(machine, at=machine + 10) == machine
    deployment.found_again(moved[0])
    wait_until(lambda: voxels(deployment, "a") == stored, timeout=60)
    assert deployment.json("info", "a")["version"] == 1


def test_scans_open_after_two_voters_change_their_addresses_in_turn(deployment):
    deployment.init(founders=1)  # A founder's former address counts as forgotten in any case.
    for machine in range(3):
        deployment.join(machine)
    deployment.await_health(3)
    deployment("ingest", "phantom:1", "--name", "a", *SMALL)
    for machine in (1, 2):
        deployment.stop(machine)
        deployment.join(machine, at=machine + 10)
        if machine == 2:  # Needed unless the first had its vote back by now.
            deployment.found()
        moved = deployment.address(machine + 10)
        wait_until(lambda moved=moved: moved in (deployment.home(0) / "node/roster.json").read_text(), 60)
    wait_until(lambda: deployment.voters() == {0, 11, 12}, timeout=60)
    wait_until(lambda: is_whole(deployment, "a"), timeout=60)


def test_a_cluster_of_two_is_mended_with_a_third_machine(deployment):
    """Follows "Restore the catalog" in docs/recovery.md."""
    deployment.init(founders=2)
    for machine in range(2):
        deployment.join(machine)
    wait_until(lambda: deployment("ls", status=None).returncode == 0)
    deployment("ingest", "phantom:1", "--name", "a", *SMALL)
    deployment.lose(1)
    assert "catalog reset" in deployment.enrol(2, "--wait-s", 0, status=3)["message"]
    assert "--dir" in deployment("catalog", "reset", status=3).stderr
    deployment("catalog", "reset", "--dir", deployment.home(0) / "node")
    deployment.join(2)
    deployment("rebuild")
    wait_until(lambda: is_whole(deployment, "a"), timeout=60)
