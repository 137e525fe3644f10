"""A presenter's views reach followers on any gateway, and guests get no more than the one scan."""

import contextlib
import json
import re

import pytest
from conftest import wait_until
from web import Gateway, another_gateway, query

PLANE = {"origin": [0, 0, 20.5], "u": [0.5, 0, 0.1], "v": [0, 0.5, 0], "viewport": [120, 120]}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=4, disks=1, gateway=True)
    for name in "a", "ab":
        cluster("ingest", "phantom:1", "--name", name, "--dims", "64,64,64")
    cluster("set", "a", "--tag", "patient_name=DOE^JANE")
    return cluster


@pytest.fixture(scope="module")
def gateway(cluster):
    return Gateway.of(cluster)


def begin(gateway, token=None, **params):
    return json.loads(gateway.get(f"/v1/scans/a/present?{query(**params)}", token).body)


def end(gateway, made, key=None):
    return gateway.get(f"/v1/presentation/end?key={key or made['key']}", made["token"]).status


@contextlib.contextmanager
def follower(gateway, made):
    with gateway.stream(made["token"]) as stream:
        stream.send(type="follow")
        yield stream


def hear(stream, **expected):
    """The first message with these fields."""
    while True:
        message = stream.receive()
        if expected.items() <= message.items():
            return message


def test_views_pass_between_gateways_through_a_restart_and_any_nodes_freeze(cluster, gateway):
    made = begin(gateway)
    with gateway.stream(made["token"]) as presenter, follower(gateway, made) as near:

        def show(number):
            presenter.send(type="present", key=made["key"], number=number, view=f"<{number}>")
            return {"number": number, "view": f"<{number}>", "live": True}

        shown = show(1)
        for _ in range(2):
            with another_gateway(cluster, gateway.token) as other, follower(other, made) as latecomer:
                hear(latecomer, **shown)
                latecomer.send(type="follow", following=False)
                hear(presenter, joined=2, following=1)
                hear(latecomer, **(shown := show(shown["number"] + 1)))
            hear(presenter, joined=1, following=1)
        for frozen in (0, 1, 2), (1, 2, 3), (0, 2, 3):
            cluster.pause(*frozen)
            try:
                hear(near, **(shown := show(shown["number"] + 1)))
            finally:
                cluster.resume(*frozen)
        presenter.socket.transport.abort()
        presenter.loop.run_until_complete(presenter.socket.wait_closed())
        assert hear(near, live=False)["view"] == shown["view"]


def test_only_the_presenter_steers_or_ends_it(gateway):
    made, other = begin(gateway), begin(gateway)
    with follower(gateway, made) as guest:
        for key, view, error in (other["key"], "x", "denied"), (made["key"], "x" * 12_289, "invalid"):
            with gateway.stream(made["token"]) as pretender:
                pretender.send(type="present", key=key, number=9, view=view)
                assert hear(pretender, type="error")["error"] == error
        with gateway.stream() as stranger:
            stranger.send(type="follow")
            assert stranger.receive()["error"] == "invalid"
        assert end(gateway, made, other["key"]) == 403
        with gateway.stream(made["token"]) as presenter:
            presenter.send(type="present", key=made["key"], number=1, view="true")
            assert hear(guest, live=True, number=1)["view"] == "true"
        assert end(gateway, made) == 200
        assert hear(guest, type="error")["error"] == "denied"
    assert gateway.slice("a", made["token"], **PLANE).status in (401, 403)
    assert gateway.slice("a", other["token"], **PLANE).status == 200


def test_a_guests_link_reads_one_scan_expires_and_is_revoked(cluster, gateway):
    teacher = cluster.json("token", "create", "teacher", "--prefix", "a")
    brief = begin(gateway, teacher["token"], expires_s=2)
    by_id, by_maker = (begin(gateway, teacher["token"]) for _ in range(2))
    token = by_id["token"]
    described = gateway.get("/v1/scans/a", token)
    assert described.status == 200
    assert b"DOE" not in described.body
    for path in "", "/ab", "/a/link", "/a/present":
        assert gateway.get(f"/v1/scans{path}", token).status == 403
    assert re.search(rf"{by_id['id']} +valid .* read:a \(presentation\)", cluster("token", "list").stdout)

    def ends(made):
        wait_until(lambda: gateway.get("/v1/token", made["token"]).status == 401)

    ends(brief)
    cluster("token", "revoke", by_id["id"])
    ends(by_id)
    assert gateway.get("/v1/token", by_maker["token"]).status == 200
    cluster("token", "revoke", teacher["id"])
    ends(by_maker)


def test_followers_share_a_cut_once_each_is_in_the_audit_log(cluster, gateway):
    def cuts():
        return int(re.search(rb"gateway_slice_seconds_count (\d+)", own.get("/metrics").body)[1])

    made = begin(gateway)
    with another_gateway(cluster, gateway.token) as own, contextlib.ExitStack() as stack:
        streams = [
            stack.enter_context(own.stream(made["token"], extra_headers={"X-Forwarded-For": f"192.0.2.{k}"}))
            for k in range(12)
        ]
        for stream in streams:
            stream.slice("a", **PLANE)
        assert cuts() == len(streams)
        plane = PLANE | {"origin": [0, 0, 30.5]}
        for stream in streams:
            stream.send(type="credit", slices=1)
            stream.send(type="slice", scan="a", **plane)
        # The first follower never reads its answer.
        assert {stream.receive()["pixels"] for stream in streams[1:]} == {gateway.slice("a", **plane).body}
        assert cuts() < 1.5 * len(streams)
        assert streams[1].slice("ab", **plane)["error"] == "denied"

    def viewers():
        logs = "".join(log.read_text() for log in cluster.dir.glob("node-*/node.log"))
        return set(re.findall(rf'viewed "a"; token "{made["id"]}".*192\.0\.2\.(\d+)', logs))

    wait_until(lambda: len(viewers()) == len(streams))


def test_a_presenter_has_fifty_and_they_end_with_the_right_of_the_group(cluster, gateway):
    cluster("group", "set", "staff", "--prefix", "a")
    token = cluster.json("token", "create", "member", "--group", "staff")["token"]
    made = wait_until(lambda: begin(gateway, token).get("token"))
    assert gateway.slice("a", made, **PLANE).status == 200
    assert gateway.slice("ab", made, **PLANE).status == 403
    answers = [begin(gateway, token) for _ in range(50)]
    assert ["token" in answer for answer in answers] == [True] * 49 + [False]
    cluster("group", "set", "staff", "--prefix", "ab")
    wait_until(lambda: gateway.get("/v1/token", made).status == 401)
