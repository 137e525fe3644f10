"""What `init` and `join` make of their options."""

import json


def test_an_unstarted_machines_id_outlasts_another_nodes_change_of_address(deployment):
    deployment.init(founders=3)
    for machine in range(4):
        deployment.join(machine)
    assert deployment.enrol(4)["id"] == 4
    deployment.await_health(4)
    deployment.stop(3)
    deployment.join(3, at=13)
    deployment.await_health(4)
    deployment.start(4)
    deployment.await_health(5)
    assert [node["id"] for node in deployment.json("status")["nodes"]] == list(range(5))


def test_a_repeated_join_keeps_the_rack(deployment):
    deployment.init(founders=1)
    for options, rack in [(["--rack", 3], 3), ([], 3), (["--rack", 4], 4), (["--rack", 0], 0)]:
        deployment.enrol(0, *options)
        assert json.loads((deployment.home(0) / "node/node.json").read_text())["rack"] == rack


def test_ipv6_seeds_need_no_port(microtome, tmp_path):
    microtome("init", "--dir", tmp_path / "files", "--seed", "[::1],[::2]", "--seed", "[::3]")
    seeds = json.loads((tmp_path / "files/admin.json").read_text())["seeds"]
    assert seeds == ["[::1]:7470", "[::2]:7470", "[::3]:7470"]


def test_a_join_takes_an_ipv6_seed_without_a_port(deployment):
    deployment.init(founders=1)
    deployment.enrol(0, "--seed", "[::1]")
    assert json.loads((deployment.home(0) / "node/node.json").read_text())["seeds"] == ["[::1]:7470"]
