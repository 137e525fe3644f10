"""A cluster always has an admin, or a way to get one."""

import os
import subprocess

import protocol
from conftest import Program, wait_until
from test_machines import grow


def test_the_join_file_gives_an_admin_token_when_none_is_left(deployment, tmp_path):
    grow(deployment, 3)
    brief, new = tmp_path / "brief.json", tmp_path / "new.json"
    deployment("token", "create", "brief", "--role", "admin", "--expires", "5s", "-o", brief)
    keys = ("--cluster", tmp_path / "files/join.json")
    deployment("token", "revoke", "admin")
    wait_until(lambda: "expired" in Program(brief)("ls", status=None).stderr)
    deployment("token", "create", "new", "--role", "admin", "-o", new, *keys)
    assert Program(new).json("status")["catalog"] == "ok"


def test_two_admins_cannot_both_be_revoked_at_once(start_cluster):
    cluster = start_cluster(nodes=3)
    survivor = "admin"
    for turn in range(25):
        names = [survivor, f"admin-{turn}"]
        keys = ("--cluster", cluster.dir / "cluster.json")
        cluster("token", "create", names[1], "--role", "admin", *keys)
        commands = [
            cluster.popen("token", "revoke", name, *keys, stdout=subprocess.DEVNULL) for name in names
        ]
        codes = [command.wait() for command in commands]
        assert sorted(codes) == [0, 2]
        survivor = names[codes.index(2)]


def test_two_silent_nodes_may_know_a_token_that_the_others_do_not(start_cluster):
    cluster = start_cluster(nodes=4)
    cluster.kill(3)
    assert "no token has" in cluster("token", "revoke", "ann", status=2).stderr
    cluster.kill(2)
    assert "nodes are silent" in cluster("token", "revoke", "ann", status=3).stderr


def test_no_output_replaces_a_file_of_keys(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    cluster("ingest", "phantom:1", "--name", "a", "--dims", "8,8,8")
    join_file = cluster.json("init", "--dir", tmp_path, "--seed", "127.0.0.1")["join"]
    cluster("certificate", "--host", "127.0.0.1", "--dir", tmp_path)
    keys = [tmp_path / join_file, tmp_path / "ca-key.pem", cluster.dir / "cluster.json"]
    keys.append(cluster.node_dir(0) / "node.json")
    before = [file.read_bytes() for file in keys]
    os.mkfifo(tmp_path / "pipe")
    for command in (
        ("token", "create", "ann", "-o"),
        ("client-file", "-o"),
        ("slice", "a", "--normal", "0,0,1", "-o", tmp_path / "a.raw", "--trace"),
    ):
        for file in keys:
            assert "holds keys" in cluster(*command, file, status=2).stderr
        assert "not an ordinary file" in cluster(*command, tmp_path / "pipe", status=2).stderr
        cluster(*command, tmp_path / "viewer.json")
    assert [file.read_bytes() for file in keys] == before
    assert [token["name"] for token in cluster.json("token", "list")["tokens"]].count("ann") == 1


def test_init_keeps_an_admin_file_whose_join_file_was_put_away(microtome, tmp_path):
    init = ("init", "--dir", tmp_path, "--seed", "127.0.0.1")
    microtome(*init)
    before = (tmp_path / "admin.json").read_bytes()
    (tmp_path / "join.json").unlink()
    assert "admin.json" in microtome(*init, status=2).stderr
    assert (tmp_path / "admin.json").read_bytes() == before


def test_a_late_repeat_of_a_revocation_spares_the_names_next_token(cluster):
    old = cluster.json("token", "create", "ann")["id"]
    request = {"token": "ann", "standing": [old]}
    for node in 0, 1:
        assert [token["id"] for token in protocol.call(cluster, node, "token.revoke", request)["tokens"]] == [
            old
        ]
        cluster("token", "create", "ann")
    assert [token["revoked"] for token in cluster.json("token", "revoke", "ann")["tokens"]] == [True] * 3
