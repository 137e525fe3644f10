"""Access that had ended by the last backup stays ended after a loss of every disk."""

import json
import time

import protocol
import pytest
from conftest import wait_until


def test_ended_sessions_and_their_links_stay_ended(start_cluster, tmp_path):
    cluster, folder = start_cluster(nodes=2, disks=1), tmp_path / "backup"

    def call(token, method, **fields):
        return protocol.call(cluster, 0, method, fields, token)

    def working(tokens):
        def works(token):
            config = json.loads((cluster.dir / "client.json").read_text())
            (file := tmp_path / "user.json").write_text(json.dumps(config | {"token": token}))
            answer = cluster.json("info", "a", "--cluster", file, status=None)
            assert answer.get("error", "denied") == "denied"
            return "error" not in answer

        return [name for name, token in tokens.items() if works(token)]

    def refusal_to_link(token):
        with pytest.raises(AssertionError, match="denied") as refused:
            call(token, "token.link", name="a", version=1, life_s=3600)
        return str(refused.value)

    def begin(name, gateway="gateway", group="lab", life_s=3600):
        order = {"name": name, "subject": name, "groups": [group], "life_s": life_s}
        return call(gateways[gateway], "session.begin", **order)

    cluster("ingest", "phantom:1", "--dims", "8,8,8", "--name", "a")
    for group in "lab", "narrowed":
        cluster("group", "set", group, "--role", "read")
    gateways = {
        name: cluster.json("token", "create", name, "--grant", "sign-on")["token"]
        for name in ("gateway", "stolen", "stolen later")
    }
    tokens = {name: begin(name)["token"] for name in ("stays", "barred", "signed out")}
    tokens["by a revoked gateway"] = begin("ann", gateway="stolen")["token"]
    tokens["by one revoked after the restore"] = begin("cy", gateway="stolen later")["token"]
    tokens["in a narrowed group"] = begin("bo", group="narrowed")["token"]
    links = {
        name: call(token, "token.link", name="a", version=1, life_s=3600)["token"]
        for name, token in tokens.items()
    }
    classes = {
        name: call(token, "presentation.begin", name="a", version=1, life_s=3600)["token"]
        for name, token in tokens.items()
    }
    assert working(links) == working(classes) == working(tokens) == list(tokens)

    brief = begin("brief", life_s=1)
    call(tokens["signed out"], "session.end")
    for name in "barred", "stolen", "brief":
        cluster("token", "revoke", name)
    cluster("group", "set", "narrowed", "--prefix", "b")
    wait_until(lambda: time.time() > brief["expires_unix_s"] + 2)
    cluster("backup", folder)

    cluster.wipe(0, 1)
    cluster.up()
    cluster("backup", folder)
    cluster("restore", folder)
    refusal_to_link(gateways["stolen later"])  # The cluster lists a token once it has been used.
    wait_until(lambda: "error" not in cluster.json("token", "revoke", "stolen later", status=None))
    # The links come first, while the cluster has not seen their makers.
    wait_until(lambda: working(links) == ["stays"], what="the end of all other links")
    wait_until(lambda: working(classes) == ["stays"], what="the end of all other presentations")
    # A link made from one now could not name the gateway, and so would outlive its revocation.
    wait_until(lambda: "has not seen the token" in refusal_to_link(links["stays"]), what="the node's groups")
    wait_until(lambda: working(tokens) == ["stays"], what="the end of all other sessions")
    ended = json.loads((folder / "cluster.json").read_text())["session_ends"]
    assert sorted(each.startswith("p-") for each in ended) == [False] * 2 + [True] * 3
