"""Machines that are cloned, moved, reinstalled or retired."""

import contextlib
import json
import shutil
import time

import pytest
from conftest import Program, wait_until

SMALL = ("--dims", "70,70,40")


def grow(deployment, count, options=lambda machine: ()):
    deployment.init(founders=3)
    assert [deployment.join(machine, *options(machine)) for machine in range(count)] == list(range(count))
    deployment.await_health(count)


def is_whole(deployment, name):
    return deployment("export", name, "-o", deployment.folder / "out.raw", status=None).returncode == 0


def copy_while_running(folder, target, *left_out):
    """A file may go before it is copied."""

    def copy(*paths):
        with contextlib.suppress(FileNotFoundError):
            shutil.copy2(*paths)

    shutil.copytree(folder, target, ignore=shutil.ignore_patterns(*left_out), copy_function=copy)


def addresses(deployment):
    return {node["id"]: node["address"] for node in deployment.json("status")["nodes"]}


def test_folders_from_before_disks_were_added_use_all_the_disks(deployment):
    machines = range(3)
    grow(deployment, 3)
    deployment.stop(*machines)
    for machine in machines:
        home = deployment.home(machine)
        shutil.copytree(home / "node", home / "backup", ignore=shutil.ignore_patterns("catalog*"))
        deployment.join(machine, *(word for disk in "cdef" for word in ("--disk", home / disk)))
    deployment.await_health(3)
    names = list("abcdef")
    for name in names:
        deployment("ingest", "phantom:1", "--name", name, *SMALL)
    deployment.reinstall(*machines)
    for machine in machines:
        (deployment.home(machine) / "backup").rename(deployment.home(machine) / "node")
        deployment.start(machine)
    deployment.found_again()
    deployment.await_health(3)
    assert [name for name in names if is_whole(deployment, name)] == names
    for machine in machines:  # The folders no longer depend on their first disks for the list.
        assert len(json.loads((deployment.home(machine) / "node/node.json").read_text())["disks"]) == 6

    deployment.stop(2)
    deployment.join(2)  # A `join` may still leave disks out.
    deployment.await_health(3)
    assert [len(node["disks"]) for node in deployment.json("status")["nodes"]] == [6, 6, 2]


@pytest.mark.parametrize("alone", [False, True], ids=["beside the others", "before the others"])
def test_a_restored_folder_hears_from_other_nodes_where_its_disks_are(deployment, alone):
    grow(deployment, 3)
    home, far = deployment.home(2), deployment.folder / "far/disk"
    deployment.stop(2)
    backup = (home / "node/node.json").read_text()
    options = ("--dir", home / "node", "--address", deployment.address(2), "--disk", far)
    deployment("join", deployment.folder / "files/join.json", *options)
    deployment.start(2)
    deployment.await_health(3)
    wait_until(lambda: any(b"far/disk" in note.read_bytes() for note in deployment.home(0).glob("*/notes/*")))
    deployment.stop(*(range(3) if alone else [2]))
    (home / "node/node.json").write_text(backup)
    deployment.start(2)
    if alone:
        wait_until(deployment.have_started)
        deployment.start(0)
        deployment.start(1)
    wait_until(lambda: json.loads((home / "node/node.json").read_text())["disks"] == [str(far)])
    deployment.await_health(3)
    assert [disk["path"] for disk in deployment.json("status")["nodes"][2]["disk_status"]] == [str(far)]


def test_an_id_is_never_given_twice(deployment):
    grow(deployment, 4)
    deployment.kill(3)
    deployment("drain", 3, "--forget")
    assert "forgotten" in deployment.enrol(3, status=2)["message"]
    deployment.reinstall(3)
    assert deployment.enrol(3)["id"] == 4  # Both its address and its disks are the forgotten node's.
    assert deployment.enrol(4)["id"] == 5  # Neither has started, so no roster lists them.

    deployment.kill(0, 1, 2)
    for machine in range(3):
        shutil.rmtree(deployment.home(machine) / "node/catalog")
        deployment.start(machine)
    deployment.found_again()
    assert deployment.join(5) == 6
    deployment.await_health(4)

    deployment.kill(0)
    deployment("drain", 0, "--forget")
    deployment.lose(0)
    assert deployment.join(0) == 7
    deployment.await_health(4)


def test_a_machine_that_joins_again_without_its_folder_keeps_its_rack(deployment):
    def racks():
        return [node["rack"] for node in deployment.json("status")["nodes"]]

    grow(deployment, 4, lambda machine: ("--rack", machine + 1))
    deployment.lose(3)
    deployment.join(3)
    deployment.await_health(4)
    assert racks() == [1, 2, 3, 4]
    deployment.reinstall(*range(4))
    for machine in range(4):  # No node runs, so only the disks tell.
        deployment.enrol(machine)
    for machine in range(4):
        deployment.start(machine)
    deployment.found_again()
    deployment.await_health(4)
    assert racks() == [1, 2, 3, 4]


def test_a_clone_is_refused_by_name(deployment):
    grow(deployment, 4)
    founded = deployment.json("catalog")["generation"]
    for clone, original in ((10, deployment.json("status")["controller"] or 0), (11, 3)):
        copy_while_running(deployment.home(original), deployment.home(clone), "member")
        assert f"node {original} still runs" in deployment.enrol(clone, status=2)["message"]
        settings = deployment.home(clone) / "node/node.json"
        elsewhere = {"listen_ip": f"127.0.0.{clone + 2}", "disks": [str(deployment.home(clone) / "a")]}
        settings.write_text(json.dumps(json.loads(settings.read_text()) | elsewhere))
        refusal = deployment("node", "--dir", settings.parent, status=2, timeout=30).stderr
        assert f"node {original} already runs at {deployment.address(original)}" in refusal

    deployment.kill(3)  # A clone that starts while its original is down ends once that is back.
    deployment.start(11)
    wait_until(lambda: deployment.log(11).count("serves on") == 2)
    deployment.start(3)
    assert deployment.processes[11].wait(timeout=30) == 2
    deployment.await_health(4)
    assert deployment.json("catalog")["generation"] == founded


def test_machines_keep_their_ids_in_any_order_and_at_new_addresses(deployment):
    grow(deployment, 6)
    deployment("ingest", "phantom:1", "--name", "a", *SMALL)
    deployment.kill(3)
    assert deployment.join(3, at=13) == 3
    wait_until(lambda: addresses(deployment)[3] == deployment.address(13))

    deployment.reinstall(*range(6))
    places = {5: 4, 4: 15, 3: 3, 2: 0, 1: 1, 0: 2}
    assert [deployment.join(machine, at=at) for machine, at in places.items()] == list(places)
    deployment.found_again()
    deployment.await_health(6)
    assert addresses(deployment) == {machine: deployment.address(at) for machine, at in places.items()}
    wait_until(lambda: is_whole(deployment, "a"))


def test_a_whole_cluster_moves_to_new_addresses(deployment):
    grow(deployment, 4)
    deployment("ingest", "phantom:1", "--name", "a", *SMALL)
    deployment.kill(*range(4))
    seeds = ("--seed", ",".join(deployment.address(10 + machine) for machine in range(3)))
    assert [deployment.join(machine, *seeds, at=10 + machine) for machine in range(4)] == list(range(4))
    wait_until(lambda: deployment("catalog", "reset", *seeds, status=None).returncode == 0)
    wait_until(lambda: deployment("rebuild", *seeds, status=None).returncode == 0)
    deployment.await_health(4)
    wait_until(lambda: is_whole(deployment, "a"))


def test_reinstalled_founders_wait_for_the_nodes_that_their_disks_remember(deployment):
    grow(deployment, 5)
    deployment("ingest", "phantom:1", "--name", "a", *SMALL)
    deployment.kill(3, 4)
    deployment.reinstall(0, 1, 2)
    assert [deployment.join(machine) for machine in range(3)] == [0, 1, 2]
    wait_until(lambda: deployment("catalog", status=None).returncode == 0)
    deployment("info", "a", status=3)
    time.sleep(1)
    assert deployment.json("catalog")["generation"] == "0"
    deployment.found_again()
    deployment("info", "a", status=3)
    deployment.start(3)
    deployment.start(4)
    deployment.await_health(5)
    assert deployment.json("info", "a")["version"] == 1


def test_the_first_three_machines_can_be_retired(deployment, tmp_path):
    grow(deployment, 6)
    deployment("ingest", "phantom:1", "--name", "a", *SMALL)
    deployment("settings", "--grace-s", 1)
    deployment("token", "create", "early", "-o", tmp_path / "early.json")
    for machine in range(3):
        deployment("drain", machine)
        deployment("drain", machine, "--forget")
        wait_until(lambda gone=machine: len(voters := deployment.voters()) == 3 and gone not in voters)
        deployment.lose(machine)
    deployment.await_health(3)
    assert deployment.join(6) == 6
    deployment("token", "create", "late", "-o", tmp_path / "late.json")
    seeds = json.loads((tmp_path / "late.json").read_text())["seeds"]
    assert sorted(seeds) == sorted(map(deployment.address, (3, 4, 5)))

    def elsewhere(file):
        """The program on a machine that has never reached the cluster."""
        program = Program(file)
        program.env["XDG_CACHE_HOME"] = f"{file}.cache"
        return program

    elsewhere(tmp_path / "early.json")("info", "a")
    elsewhere(tmp_path / "late.json")("info", "a")
    admin = elsewhere(tmp_path / "files/admin.json")
    assert "--seed" in admin("catalog", status=3).stderr
    admin("catalog", "--seed", deployment.address(4))
    admin("info", "a")


def test_a_catalog_is_reset_after_the_seeds_have_gone_with_it(deployment):
    grow(deployment, 6)
    for machine in range(3):
        deployment.lose(machine)
    deployment("catalog", "reset")
    wait_until(lambda: deployment.voters() == {3, 4, 5})


def test_voters_spread_over_racks_and_follow_a_change(deployment):
    racks = [1, 1, 1, 2, 3]
    deployment.init(founders=3)
    for machine, rack in enumerate(racks):
        deployment.join(machine, "--rack", rack)

    def spread():
        return len(voters := deployment.voters()) == 3 and len({racks[voter] for voter in voters}) == 3

    wait_until(spread, timeout=60)
    assert [deployment.log(machine).count("as a learner") for machine in (3, 4)] == [1, 1]
    founded = deployment.json("catalog")["generation"]
    deployment("ingest", "phantom:1", "--name", "a", *SMALL)
    racks[4] = 2
    (spare, _) = {0, 1, 2} - deployment.voters()
    racks[spare] = 3
    for machine in (4, spare):
        deployment.kill(machine)
        deployment.join(machine, "--rack", racks[machine])
    wait_until(spread, timeout=60)
    deployment.kill(3, 4)
    wait_until(lambda: deployment("info", "a", status=None).returncode == 0)
    assert deployment.json("catalog")["generation"] == founded
