"""Tokens, and a deployment with TLS on loopback addresses of its own."""

import json
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from conftest import Program, wait_until
from test_python import mt

SMALL = ("--dims", "40,40,40")


def holder(cluster, folder, name, *options):
    """The program, run with a new token."""
    cluster("token", "create", name, "-o", folder / f"{name}.json", *options)
    return Program(folder / f"{name}.json")


def is_refused(program, why):
    done = program("ls", status=None)
    return done.returncode == 1 and why in done.stderr


def through(client_file, node):
    """The same token, with one node as its only seed."""
    config = json.loads(client_file.read_text())
    path = client_file.with_suffix(f".{node}")
    path.write_text(json.dumps(config | {"seeds": [config["seeds"][node]]}))
    return Program(path)


def test_roles_and_prefixes(cluster, tmp_path):
    cluster("ingest", "phantom:1", "--name", "secret", *SMALL)
    reader = holder(cluster, tmp_path, "reader")
    writer = holder(cluster, tmp_path, "writer", "--role", "ingest", "--prefix", "trial-")
    confined = holder(cluster, tmp_path, "confined", "--role", "admin", "--prefix", "trial-")

    reader("info", "secret")
    for command in (["rm", "secret"], ["ingest", "phantom:1", "--name", "x", *SMALL], ["token", "list"]):
        reader(*command, status=1)
    writer("ingest", "phantom:1", "--name", "trial-1", *SMALL)
    writer("ingest", "phantom:1", "--name", "other", *SMALL, status=1)
    writer("info", "secret", status=1)
    assert "secret" not in writer("ls").stdout
    writer("token", "create", "x", status=1)
    confined("token", "create", "x", status=1)
    confined("catalog", "reset", status=1)
    assert {"reader", "writer"} <= {token["name"] for token in cluster.json("token", "list")["tokens"]}


def test_a_token_expires(cluster, tmp_path):
    brief = holder(cluster, tmp_path, "brief", "--expires", "1s")
    wait_until(lambda: is_refused(brief, "expired"))


@pytest.mark.parametrize(
    "arguments",
    [
        ["create", "a\nb"],
        ["create", "x" * 300],
        ["create", "x", "--role", "node"],
        ["create", "x", "--expires", "soon"],
        ["revoke", "nobody"],
        ["revoke", "admin"],
    ],
)
def test_bad_token_requests_are_refused(cluster, arguments):
    assert len(cluster("token", *arguments, status=2).stderr.splitlines()) == 1


def test_a_refusal_names_the_role_that_is_needed(cluster, tmp_path):
    reader = holder(cluster, tmp_path, "reader-of-refusals")
    assert "role ingest, and this token has the role read" in reader("rm", "a", status=None).stderr
    assert "role admin" in reader("rebuild", status=None).stderr


def test_revocation_needs_no_quorum_and_outlasts_restarts(start_cluster, tmp_path):
    cluster = start_cluster(nodes=5)
    holder(cluster, tmp_path, "ann")("ls")
    ann = [through(tmp_path / "ann.json", node) for node in range(5)]
    old = cluster.snapshot(0)
    cluster.kill(0, 1)
    cluster("token", "revoke", "ann")
    wait_until(lambda: all(is_refused(ann[node], "revoked") for node in (2, 3, 4)), timeout=10)

    cluster.kill_all()
    alone = cluster.popen("node", "--dir", cluster.node_dir(4))
    wait_until(lambda: is_refused(ann[4], "revoked"))
    cluster.roll_back(0, old)
    cluster.wipe(3)
    cluster.up()
    wait_until(lambda: all(is_refused(program, "revoked") for program in ann), timeout=10)
    cluster.down()
    assert alone.wait() == 0


def test_revoke_itself_tells_every_node_and_names_those_that_it_could_not(start_cluster, tmp_path):
    """So nodes that are cut off from the others, but not from clients, need no word from the others."""
    cluster = start_cluster(nodes=10)
    ann = holder(cluster, tmp_path, "ann", "--role", "admin")
    holder(cluster, tmp_path, "bo")
    cluster.kill(9)
    assert cluster.json("token", "revoke", "bo")["untold_nodes"] == [9]
    cluster.kill(0, 1, 2)
    for node in range(3, 9):
        assert is_refused(through(tmp_path / "bo.json", node), "has been revoked")
    assert ann.json("token", "revoke", "ann")["untold_nodes"] == [0, 1, 2, 9]


def test_a_node_with_an_old_folder_admits_no_reader_until_it_has_reached_another(start_cluster, tmp_path):
    cluster = start_cluster()
    holder(cluster, tmp_path, "ann")("ls")
    ann = through(tmp_path / "ann.json", 3)
    old = cluster.snapshot(3)
    cluster("token", "revoke", "ann")
    cluster.kill_all()
    cluster.roll_back(3, old)
    alone = cluster.popen("node", "--dir", cluster.node_dir(3))
    wait_until(lambda: "which tokens are revoked" in ann("ls", status=None).stderr, timeout=10)
    cluster.up()
    wait_until(lambda: is_refused(ann, "revoked"), timeout=10)
    cluster.down()
    assert alone.wait() == 0


def test_a_revoked_admin_can_do_no_harm_through_a_lone_node_with_an_old_folder(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster("ingest", "phantom:1", "--name", "secret", *SMALL)
    holder(cluster, tmp_path, "ann", "--role", "admin")
    holder(cluster, tmp_path, "bo", "--role", "admin")
    ann = through(tmp_path / "ann.json", 3)
    wait_until(lambda: "bo" in {token["name"] for token in ann.json("token", "list")["tokens"]})
    generation = cluster.json("catalog")["generation"]
    old = cluster.snapshot(3)
    cluster("token", "revoke", "ann")
    cluster.kill_all()
    cluster.roll_back(3, old)
    alone = cluster.popen("node", "--dir", cluster.node_dir(3))
    wait_until(lambda: ann("catalog", status=None).returncode == 0)

    assert ann.json("status")["catalog"] == "no quorum"
    ann("rebuild", "--force", status=3)
    harms = (["token", "revoke", "bo"], ["token", "list"], ["ls"], ["info", "secret"], ["rm", "secret"])
    harms += (
        ["catalog", "reset"],
        ["settings", "--grace-s", 1],
        ["drain", 0, "--forget"],
        ["rebuild", "--force", "--discard-unmarked"],
    )
    with ThreadPoolExecutor(len(harms)) as pool:
        for done in pool.map(lambda command: ann(*command, status=3), harms):
            assert "which tokens are revoked" in done.stderr

    cluster.up()
    wait_until(lambda: is_refused(ann, "has been revoked"), timeout=10)
    assert cluster.etcd_pid(3) is None
    assert cluster.json("catalog")["generation"] == generation
    assert Program(tmp_path / "bo.json").json("info", "secret")["version"] == 1
    assert cluster.json("ingest", "phantom:1", "--name", "secret", "--replace", *SMALL)["version"] == 2
    cluster.down()
    assert alone.wait() == 0


def test_a_node_that_is_left_alone_changes_no_token(start_cluster, tmp_path):
    cluster = start_cluster()
    bo = holder(cluster, tmp_path, "bo")
    cluster.kill(1, 2, 3)
    cluster("token", "revoke", "bo", status=3)
    cluster.up()
    assert not any(token["revoked"] for token in cluster.json("token", "list")["tokens"])
    bo("ls")


def is_served(scan):
    try:
        return scan.slice(origin=(0, 0, 0), u=(1, 0, 0), v=(0, 1, 0), size=(4, 4)).all()
    except mt.UnavailableError:
        return False


def test_a_node_that_is_left_alone_stops_serving_unless_it_is_one_of_two(start_cluster):
    """It cannot tell the others' death from a cut, behind which they may be revoking tokens."""
    pair, trio = start_cluster(nodes=2), start_cluster(nodes=3)
    volume = np.ones((8, 8, 8), np.uint8)  # One extent, so two scans in three are whole on any one node.
    with mt.connect(pair.dir) as pairs, mt.connect(trio.dir) as trios:
        of_two = pairs.ingest("a", volume)
        scans = [trios.ingest(str(number), volume) for number in range(16)]
        assert all(map(is_served, [of_two, *scans]))
        pair.kill(0)
        trio.kill(0, 1)
        of_three = next(filter(is_served, scans))
        wait_until(lambda: not is_served(of_three), timeout=60, what="the lone node's refusal")
        assert trio.status()["catalog"] == "no quorum"
        assert is_served(of_two)

        trio.up()
        wait_until(lambda: is_served(of_three))
        assert is_served(of_two)


def test_a_lost_node_does_not_make_a_cluster_one_of_two(start_cluster):
    """It may have returned behind the cut, and be the second to store a revocation."""
    cluster = start_cluster(nodes=3)
    cluster("settings", "--lost-after-s", 1)
    cluster.kill(2)
    wait_until(lambda: cluster.status()["nodes"][2]["state"] == "lost")
    with mt.connect(cluster.dir) as client:
        scan = client.ingest("a", np.ones((8, 8, 8), np.uint8))
        wait_until(lambda: '"lost":true' in (cluster.node_dir(1) / "roster.json").read_text())
        cluster.kill(0)
        assert is_served(scan)
        wait_until(lambda: not is_served(scan), timeout=60, what="the lone node's refusal")


def test_machines_join_at_once_and_serve_over_tls(deployment, tmp_path):
    deployment.init(founders=3)
    with ThreadPoolExecutor(8) as pool:
        ids = list(pool.map(deployment.join, range(8)))
    assert ids[:3] == [0, 1, 2]
    assert sorted(ids) == list(range(8))
    deployment.await_health(8)
    deployment("ingest", "phantom:3", "--name", "a", *SMALL)
    viewer = Program(tmp_path / "files/viewer.json")
    plane = ("--origin", "1,2,3", "--u", "1,0,0.5", "--v", "0,1,0", "--size", "30x30")
    viewer("slice", "a", *plane, "-o", tmp_path / "a.raw")
    assert (tmp_path / "a.raw").stat().st_size == 1800
    viewer("rm", "a", status=1)

    deployment.lose(5)
    assert deployment.join(5) == ids[5]
    deployment.await_health(8)

    config = json.loads((tmp_path / "files/admin.json").read_text())
    with socket.create_connection(("127.0.0.2", deployment.port)) as plain:
        context = ssl.create_default_context(cadata=config["ca_pem"])
        assert context.wrap_socket(plain, server_hostname="127.0.0.2").version() == "TLSv1.3"
    deployment("init", "--dir", tmp_path / "other", "--seed", deployment.address(0))
    foreign = json.loads((tmp_path / "other/admin.json").read_text())
    for change in ({"ca_pem": ""}, {"ca_pem": foreign["ca_pem"]}, {"token": foreign["token"]}):
        (tmp_path / "wrong.json").write_text(json.dumps(config | change))
        assert Program(tmp_path / "wrong.json")("ls", status=None).returncode in (1, 3)


def test_a_catalog_grows_from_one_seed_and_outlasts_it(deployment):
    deployment.init(founders=1)
    assert [deployment.join(machine) for machine in range(3)] == [0, 1, 2]
    deployment.await_health(3)
    deployment("ingest", "phantom:3", "--name", "a", *SMALL)
    founded = deployment.json("catalog")["generation"]
    deployment.lose(0)
    assert deployment.join(3, "--seed", deployment.address(2)) == 3
    assert deployment.join(0) == 0
    deployment.await_health(4)
    assert deployment.json("catalog")["generation"] == founded
    assert deployment.json("info", "a")["version"] == 1


def test_an_admin_mends_a_cluster_from_its_last_node(deployment):
    deployment.init(founders=2)
    assert [deployment.join(machine) for machine in range(2)] == [0, 1]
    wait_until(lambda: deployment("ls", status=None).returncode == 0)
    deployment("ingest", "phantom:3", "--name", "a", *SMALL)
    deployment.processes[1].kill()
    deployment.processes[1].wait()
    deployment.lose(0)
    deployment.processes[1] = deployment.popen("node", "--dir", deployment.folder / "machine-1/node")
    wait_until(lambda: deployment("status", status=None).returncode == 0)
    deployment("catalog", "reset", "--dir", deployment.home(1) / "node")
    founded = deployment.json("catalog")["generation"]
    deployment("rebuild")
    assert deployment.join(2) == 2
    wait_until(lambda: deployment("info", "a", status=None).returncode == 0)
    assert deployment.json("catalog")["generation"] == founded


def test_set_up_refuses_mistakes(deployment, tmp_path):
    deployment.init(founders=3)
    files = tmp_path / "files"
    assert all(path.stat().st_mode & 0o077 == 0 for path in files.iterdir())
    deployment("init", "--dir", files, "--seed", deployment.address(0), status=2)
    node = ("--dir", tmp_path / "node", "--disk", tmp_path / "disk")
    deployment("join", files / "viewer.json", *node, "--address", deployment.address(0), status=2)
    deployment("join", files / "join.json", *node, "--address", "127.0.0.2:99999", status=2)
    deployment("join", files / "join.json", *node, *node[2:], "--address", deployment.address(0), status=2)
    deployment(
        "join", files / "join.json", *node, "--address", deployment.address(4), "--wait-s", 0, status=3
    )
    assert not (tmp_path / "node").exists()

    deployment("join", files / "join.json", *node, "--address", deployment.address(0))
    authority_key = json.loads((files / "join.json").read_text())["authority"]["key_pem"]
    assert json.dumps(authority_key) not in (tmp_path / "node/node.json").read_text()
    deployment("join", files / "join.json", *node, "--address", deployment.address(2), status=2)
