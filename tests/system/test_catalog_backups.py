"""Catalog members whose folders are restored or rot, and the manual's steps for a backup."""

import base64
import json
import os
import re
import shutil
import signal

import pytest
from conftest import ask_member, freeze, wait_until
from test_machines import SMALL, copy_while_running, grow, is_whole

ALL = (0, 1, 2)


def ask_etcd(deployment, machine, path, fields):
    return ask_member(deployment.home(machine) / "node", path, fields)


def members_hold_the_same(deployment):
    """Compares their scans, with the revision of each."""
    start, end = (base64.b64encode(key).decode() for key in (b"scan/", b"scan0"))
    fields = {"key": start, "range_end": end, "serializable": True}
    try:
        held = [ask_etcd(deployment, machine, "kv/range", fields).get("kvs") for machine in ALL]
    except OSError:
        return False
    return held[0] and held[0] == held[1] == held[2]


def start(deployment, *machines):
    for machine in machines:
        deployment.start(machine)


def ingest(deployment, name, *options):
    return deployment.json("ingest", "phantom:1", "--name", name, *SMALL, *options)


def copy(deployment, machine, part):
    source, target = (deployment.home(machine) / top / part for top in ("node", "backup"))
    shutil.copytree(source, target, dirs_exist_ok=True)


def restore(deployment, machine, part):
    shutil.rmtree(deployment.home(machine) / "node" / part)
    shutil.copytree(deployment.home(machine) / "backup" / part, deployment.home(machine) / "node" / part)


def back_up_folder(deployment, machine):
    home = deployment.home(machine)
    copy_while_running(home / "node", home / "backup", "catalog*", ".*", "*.tmp*")


def restore_folders(deployment, machines):
    deployment.reinstall(*machines)
    for machine in machines:
        (deployment.home(machine) / "backup").rename(deployment.home(machine) / "node")
        deployment.start(machine)


def test_a_member_whose_database_is_ahead_of_its_log_is_replaced(deployment):
    """As after a backup that was copied from running members, one file after another."""
    grow(deployment, 3)
    ingest(deployment, "a")
    deployment.stop(*ALL)
    for machine in ALL:
        copy(deployment, machine, "catalog/member")
    start(deployment, *ALL)
    deployment.await_health(3)
    ingest(deployment, "b")
    deployment.stop(*ALL)
    copy(deployment, 2, "catalog/member/snap")
    for machine in ALL:
        restore(deployment, machine, "catalog/member")
    start(deployment, *ALL)
    wait_until(lambda: is_whole(deployment, "b"), timeout=60)
    ingest(deployment, "c")
    wait_until(lambda: members_hold_the_same(deployment), timeout=40)
    deployment.await_health(3)


def test_early_folders_of_release_02_beside_blank_disks_deny_no_scan(deployment):
    """Their nodes are killed once they have labelled the disks, and before they have saved a roster."""
    grow(deployment, 3)
    deployment.stop(*ALL)
    for machine in ALL:
        backup = deployment.home(machine) / "backup"
        copy_while_running(deployment.home(machine) / "node", backup, "mounts.json")
        roster = json.loads((backup / "roster.json").read_text())
        del roster["crc32"], roster["serial"]  # Release 0.2.0 had neither.
        (deployment.home(machine) / "roster.json").write_text(json.dumps(roster))
    start(deployment, *ALL)
    for machine in (3, 4, 5):
        deployment.join(machine)
    deployment.await_health(6)
    ingest(deployment, "a")
    deployment.kill(3, 4, 5)
    deployment.reinstall(*ALL)
    for machine in ALL:
        home = deployment.home(machine)
        for disk in "ab":
            shutil.rmtree(home / disk)
            (home / disk).mkdir()
        (home / "backup").rename(home / "node")
        shutil.copy(home / "roster.json", home / "node")
        deployment.start(machine)
        wait_until(lambda home=home: all((home / disk / "label").exists() for disk in "ab"))
        deployment.kill(machine)
        shutil.copy(home / "roster.json", home / "node")
        for notes in home.glob("[ab]/notes"):
            shutil.rmtree(notes)
    start(deployment, *ALL)
    wait_until(lambda: deployment.voters() == set(ALL), timeout=60)
    for _ in range(3):
        deployment("info", "a", status=3)
        await_beat(deployment, 0)


def await_beat(deployment, machine):
    def mark():
        return json.loads((deployment.home(machine) / "node/catalog/seat.json").read_text())["mark"]

    last = mark()
    wait_until(lambda: mark() != last)


@pytest.mark.parametrize("part", ["catalog", "catalog/member"])
def test_two_restored_members_that_ran_on_meet_the_third(deployment, part):
    """It has seen more elections, and they have the longer log. Only a whole folder shows that it is old.
    Otherwise the catalog must be reset if the third is elected, and if it is not, its member is replaced."""
    grow(deployment, 3, lambda _: ("--replace-after-s", 10))
    ingest(deployment, "a")
    deployment.stop(*ALL)
    for machine in (0, 1):
        copy(deployment, machine, part)
    for _ in range(4):
        start(deployment, *ALL)
        deployment.await_health(3)
        deployment.stop(*ALL)
    for machine in (0, 1):
        restore(deployment, machine, part)
    start(deployment, 0, 1)
    for _ in range(20):  # Until they have more beats than the third saw.
        await_beat(deployment, 0)
    for _ in range(10):
        ingest(deployment, "b", "--replace")
    start(deployment, 2)

    def is_reset_or_mended():
        """Only one reset is made, since another would end the new catalog as it starts."""
        return deployment("catalog", "reset", status=None).returncode == 0 or members_hold_the_same(
            deployment
        )

    if part != "catalog":
        wait_until(is_reset_or_mended, timeout=60)
    else:
        deployment.found_again()
    deployment.await_health(3)
    assert deployment.json("info", "b")["version"] == 10


@pytest.mark.parametrize("retired", [(0, 1), ALL], ids=["two", "all"])
def test_restored_folders_do_not_wait_for_voters_that_were_retired_since(deployment, retired):
    grow(deployment, 6)
    ingest(deployment, "a")
    staying = range(len(retired), 6)
    for machine in staying:
        back_up_folder(deployment, machine)
    for machine in retired:
        deployment("drain", machine)
        deployment("drain", machine, "--forget")
        wait_until(lambda gone=machine: gone not in (deployment.voters() or {gone}), timeout=60)
        deployment.kill(machine)
    restore_folders(deployment, staying)
    deployment.found_again(5)
    deployment.await_health(len(staying))
    assert is_whole(deployment, "a")


def forget_two_voters(deployment, stay_voters=False):
    """Machines 0 and 1, of four. They stay voters if the third is frozen."""
    grow(deployment, 4)
    deployment("settings", "--lost-after-s", 600)
    deployment.kill(3)  # So no voter has a successor.
    for machine in (0, 1):
        deployment("drain", machine)
    if stay_voters:
        freeze(deployment.etcd_pid(2))
    deployment("drain", 0, "--forget")
    assert "the change is made" in deployment("drain", 1, "--forget", status=3).stderr


def test_a_running_member_does_not_wait_for_two_retired_voters_of_three(deployment):
    forget_two_voters(deployment)
    wait_until(lambda: deployment.voters() == {2})
    deployment.kill(0, 1, 2)
    deployment.start(2)
    deployment.start(3)
    wait_until(lambda: deployment.voters() == {2, 3})
    assert "catalog: founding" not in deployment.log(2)


def test_the_last_voter_may_be_killed_as_it_removes_a_forgotten_one(deployment):
    """The kill mostly comes after etcd has made the change, and before the nodes have saved it."""

    def is_alone():
        return len(ask_etcd(deployment, 2, "cluster/member/list", {})["members"]) == 1

    grow(deployment, 4)
    deployment("settings", "--lost-after-s", 600)
    deployment.kill(3)
    for machine in (0, 1):
        deployment("drain", machine)
    deployment("drain", 0, "--forget")
    with deployment.popen("drain", 1, "--forget") as forgetting:
        try:
            wait_until(lambda: deployment.log(2).count("whose node is forgotten") >= 2, period=0.01)
            wait_until(is_alone, period=0.001)
            ask_etcd(
                deployment, 2, "kv/deleterange", {"key": "AA=="}
            )  # This entry makes the removal durable.
            deployment.kill(2)
        finally:
            forgetting.kill()
    deployment.start(2)
    deployment.start(3)
    wait_until(lambda: deployment.voters() == {2, 3})
    assert "catalog: founding" not in deployment.log(2)


def stop_two_forgotten_voters(deployment):
    forget_two_voters(deployment, stay_voters=True)
    deployment.kill(0, 1)
    os.kill(deployment.etcd_pid(2), signal.SIGCONT)
    deployment.start(3)


@pytest.mark.xfail(reason="they may be a quorum behind a cut", raises=AssertionError, strict=True)
def test_two_forgotten_voters_may_stop_before_they_have_given_up_their_votes(deployment):
    stop_two_forgotten_voters(deployment)
    wait_until(lambda: deployment.voters() == {2, 3}, timeout=10)


def test_founding_does_not_wait_for_two_retired_voters_of_three(deployment):
    stop_two_forgotten_voters(deployment)
    deployment.found_again(2)
    wait_until(lambda: deployment.voters() == {2, 3}, timeout=15)


def test_restored_folders_give_no_id_twice(deployment):
    grow(deployment, 3)
    for machine in ALL:
        back_up_folder(deployment, machine)
    assert deployment.enrol(3)["id"] == 3
    restore_folders(deployment, ALL)
    deployment.found_again()
    deployment.await_health(3)
    assert deployment.enrol(4)["id"] == 4


def test_members_from_before_a_voter_moved_become_three_again(deployment):
    """A node that is not restored remembers the move, from much further on in the log."""
    grow(deployment, 3)
    ingest(deployment, "a")
    deployment.stop(*ALL)
    for machine in ALL:
        shutil.copytree(deployment.home(machine) / "node", deployment.home(machine) / "backup")
    start(deployment, *ALL)
    for machine in (3, 4):
        deployment.join(machine)
    deployment.await_health(5)
    for _ in range(600):
        ask_etcd(deployment, 0, "kv/deleterange", {"key": "AQ=="})
    deployment("drain", 0)
    wait_until(lambda: deployment.voters() == {1, 2, 3})
    known = f"members-{json.loads((deployment.folder / 'files/join.json').read_text())['cluster_id']}.json"
    wait_until(lambda: deployment.address(0) not in (deployment.home(4) / "node" / known).read_text())
    deployment.kill(3, 4)
    shutil.rmtree(deployment.home(3) / "node/catalog")
    restore_folders(deployment, ALL)
    start(deployment, 3, 4)
    deployment.found_again()
    wait_until(lambda: len(deployment.voters()) == 3 and 0 not in deployment.voters())
    wait_until(lambda: is_whole(deployment, "a"))


def test_a_member_with_a_flipped_bit_is_not_believed_and_is_replaced(deployment):
    grow(deployment, 3)
    ingest(deployment, "a", "--spacing", "1,1,2.5")
    deployment.stop(*ALL)
    database = deployment.home(0) / "node/catalog/member/snap/db"
    rotten, flips = re.subn(rb"(?<=\[1\.0,1\.0,)2(?=\.5\])", b"3", database.read_bytes())
    assert flips > 0
    database.write_bytes(rotten)
    start(deployment, *ALL)

    def mended():
        info = deployment.json("info", "a", "--seed", deployment.address(0), status=None)
        assert info.get("spacing_mm", [1, 1, 2.5]) == [1, 1, 2.5]
        return "spacing_mm" in info and members_hold_the_same(deployment)

    wait_until(mended, timeout=40)
    deployment.await_health(3)


def test_nothing_goes_back_with_the_nodes_folders(deployment, tmp_path):
    """Follows "Restore a node's folder" in docs/recovery.md."""
    grow(deployment, 4)
    ingest(deployment, "a")
    deployment("token", "create", "bob", "-o", tmp_path / "bob.json")
    for machine in range(4):
        back_up_folder(deployment, machine)
    deployment("token", "revoke", "bob")
    settings = deployment.json("settings", "--grace-s", 900)
    deployment("drain", 3)
    assert ingest(deployment, "a", "--replace")["version"] == 2
    restore_folders(deployment, range(4))
    deployment.found_again()
    wait_until(lambda: deployment("status", "--check", status=None).returncode == 0, timeout=60)
    assert "revoked" in deployment("ls", "--cluster", tmp_path / "bob.json", status=1).stderr
    assert deployment.json("info", "a")["version"] == 2
    assert deployment.json("settings") == settings
    assert deployment.json("status")["nodes"][3]["duty"] == "draining"


def test_members_that_run_and_do_not_answer_can_be_reset(deployment):
    grow(deployment, 3)
    ingest(deployment, "a")
    freeze(*map(deployment.etcd_pid, (1, 2)))
    wait_until(lambda: deployment("catalog", "reset", status=None).returncode == 0)
    wait_until(lambda: is_whole(deployment, "a"), timeout=60)
