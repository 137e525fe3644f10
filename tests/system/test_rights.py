"""Every call of a node and every route of a gateway, against every kind of credential.

A new call or route needs a row in CALLS, OF_A_SCAN or ROUTES.
"""

import json
import struct
import time
from urllib.parse import quote

import protocol
import pytest
from conftest import wait_until
from test_gateway import LAYER
from web import Gateway

LADDER = ["metrics", "add", "read", "mark", "ingest", "admin", "node"]

# The calls that name no scan, by the least role. They concern the whole cluster, or filter their answers.
CALLS = {
    "metrics": "session.begin session.end token.scrape",
    "read": """audit.fetch audit.keepers audit.parts
        cluster.hello cluster.identity cluster.pseudonym_key_hash cluster.roster draft.list
        presentation.end presentation.show presentation.watch
        scan.former_imports scan.list tiles.count token.revocations token.scope""",
    "ingest": "scan.former_name",
    "admin": """audit.restore audit.search
        cache.drop catalog.card catalog.health catalog.reset cluster.drain cluster.maintenance
        cluster.pseudonym_key cluster.rebalance cluster.rebuild cluster.settings cluster.stamp cluster.status
        disk.throttle group.list group.set holdings.locate node.methods node.metrics node.status node.usage
        tiles.load token.create token.list token.notify token.revoke""",
    "node": """audit.flush audit.keep audit.list audit.offer audit.read
        catalog.found catalog.invite catalog.meet catalog.pending catalog.read catalog.room
        catalog.members catalog.register
        controller.make_room controller.page_end controller.report controller.search
        controller.statuses controller.succeed controller.vouch holdings.audit holdings.claim holdings.discard
        holdings.room holdings.shortfall holdings.trim marker.fence marker.fenced marker.fences
        marker.get marker.list marker.put marker.ranks node.adopt node.announce node.claim
        node.disks node.enrol node.ids node.learn node.ping node.process nodes.writable
        records.committed records.get records.list records.put records.ranks token.decide
        token.sync version.fill""",
}

NAME = {"name": "a"}
INGEST = {"ingest": NAME | {"nonce": 1, "layout": "LAYOUT"}}
WRITER = {"writer": NAME | {"nonce": 1, "session": 1}, "crc32": 1}
CHANGES = dict.fromkeys(("affine", "space", "spacing_mm", "labels")) | {"tags": {"import_x": "1"}}
# The calls that name a scan: the least role, and a request about the scan `a` that leaves it as it is.
OF_A_SCAN = {
    "presentation.begin": ("read", NAME | {"version": 1, "life_s": 3600}),
    "scan.hints": ("read", {"names": ["a"]}),
    "scan.marks": ("read", NAME),
    "scan.open": ("read", NAME),
    "scan.state": ("read", NAME),
    "token.link": ("read", NAME | {"version": 1, "life_s": 3600}),
    "version.lacks": ("read", {"scan": "a", "nonce": 1}),
    "scan.mark": ("mark", NAME | {"changes": []}),
    "draft.remove": ("ingest", NAME),
    "draft.save": ("ingest", INGEST),
    "ingest.abandon": ("ingest", INGEST),
    "ingest.begin": ("ingest", NAME | {"replace": False}),
    "ingest.commit": ("ingest", INGEST | {"info": "INFO"}),
    "ingest.discard": ("ingest", WRITER),
    "ingest.fill": ("ingest", {"record": "RECORD", "target": "LAYOUT"}),
    "ingest.open": ("ingest", WRITER),
    "ingest.put": ("ingest", WRITER),
    "ingest.renew": ("ingest", INGEST),
    "ingest.seal": ("ingest", WRITER),
    "ingest.widen": ("ingest", INGEST),
    "scan.begin_edit": ("ingest", NAME),
    "scan.copies": ("ingest", NAME | {"version": 1}),
    "scan.edit": (
        "ingest",
        NAME | {"ticket": {}, "edit": {"kind": 5, "version": 9, "new_name": "", "changes": CHANGES}},
    ),
    "scan.remove": ("ingest", NAME | {"version": 9}),
    "scan.version": ("ingest", NAME),
    "scan.restore_marks": ("admin", NAME),
    "scan.reserve": ("admin", NAME | {"up_to": 0}),
}
LEAST = {method: role for role, methods in CALLS.items() for method in methods.split()}
LEAST |= {method: role for method, (role, _) in OF_A_SCAN.items()}

# The role add may make these only about its own scans, and the next about any name under its prefixes.
OF_OWN_SCANS = {"ingest.begin", "scan.begin_edit", "scan.copies", "scan.edit", "scan.open"}
OF_ADD = OF_OWN_SCANS | set(
    """cluster.hello cluster.roster draft.save ingest.abandon ingest.commit ingest.discard ingest.fill ingest.open
    ingest.put ingest.renew ingest.seal ingest.widen scan.former_name scan.hints scan.list scan.state
    token.scope token.scrape""".split()
)
OF_LINKS = {"cluster.hello", "cluster.roster", "scan.hints", "scan.open", "token.link", "version.lacks"}
OF_LINKS |= {"presentation.end", "presentation.show", "presentation.watch"}

DICOM_PATHS = ["series", "instances", "{study}/series", "{study}/instances", "{series}/instances"]
DICOM_PATHS += [level + end for level in ("{study}", "{series}", "{image}") for end in ("", "/metadata")]
DICOM_PATHS += ["{image}/frames/1"]

# Who may use each route, and a query that it accepts. A description is also for the token that added the scan.
ROUTES = {
    "/healthz": ("anyone", ""),
    "/metrics": ("any role", ""),
    "/v1/token": ("any role on scans", ""),
    "/v1/sign-on": ("anyone", ""),
    "/v1/sign-out": ("any role on scans", ""),
    "/v1/presentation/end": ("any role on scans", ""),
    "/v1/scans": ("any role on scans", ""),
    "/v1/scans/{name}": ("reader", ""),
    "/v1/scans/{name}/export": ("reader", "format=nii"),
    "/v1/scans/{name}/levels": ("reader", ""),
    "/v1/scans/{name}/link": ("reader", ""),
    "/v1/scans/{name}/marks": ("lister", ""),
    "/v1/scans/{name}/marks/measure": ("reader", "points=" + quote("[[0,0,0],[3,0,0],[0,3,0]]")),
    "/v1/scans/{name}/marks/change": (
        "marker",
        'changes=[{"do":"undo","id":"0000000000000000","revision":1}]',
    ),
    "/v1/scans/{name}/present": ("lister", ""),
    "/v1/scans/{name}/render": ("reader", "viewport=8,8"),
    "/v1/scans/{name}/slice": ("reader", "normal=0,0,1"),
    "/v1/scans/{name}/stats": ("reader", ""),
    "/v1/scans/{name}/voxels": ("reader", "version=1&size=1,1,1"),
    "/v1/scans/{name}/watch": ("reader", "version=2&size=1,1,1"),  # With the right one it would wait.
    "/v1/scans/{name}/zarr/{version}/zarr.json": ("reader", ""),
    "/v1/scans/{name}/zarr/{version}/real/zarr.json": ("reader", ""),
    "/v1/scans/{name}/zarr/{version}/0/c/0/0/0": ("reader", ""),
    "/v1/stream": ("reader", ""),
    "/dicom-web/studies": ("lister", ""),
    **{f"/dicom-web/{path}": ("lister", "") for path in DICOM_PATHS},
}

# Each credential's grants, of which those on `z` are foreign to the scan `a`.
ROLES = LADDER[:-1]
GRANTS = {role: [role] for role in ROLES} | {f"foreign {role}": [f"{role}:z"] for role in ROLES[1:]}
GRANTS |= {f"{role} and foreign admin": [f"{role}:a", "admin:z"] for role in ROLES[1:-1]}
GRANTS |= {"foreign read and add": ["read:z", "add:a"], "several admins": ["admin:z", "admin:a"]}
GRANTS |= {f"group of {name}": grants for name, grants in GRANTS.items() if "read" in name or "add" in name}
GRANTS |= {"gateway": ["metrics"], "session": ["read:a"]}  # On scans, the grant sign-on is the role metrics.
ENDED = ["expired", "revoked", "in a removed group", "signed out"]
PERSON = {"name": "ann", "subject": "7", "groups": ["people"], "life_s": 3600}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=3, disks=1, gateway=True)
    cluster("ingest", "phantom:1", "--name", "a", "--dims", "8,8,8")
    return cluster


def new_session(cluster, tokens):
    return protocol.call(cluster, 0, "session.begin", PERSON, tokens["gateway"])["token"]


@pytest.fixture(scope="module")
def tokens(cluster):
    def create(name, **fields):
        return protocol.call(cluster, 0, "token.create", {"name": name, "grants": [], **fields})["token"]

    def in_group(name, grants):
        protocol.call(cluster, 0, "group.set", {"name": name, "grants": grants})
        return create(name, groups=[name])

    made = {"expired": create("expired", grants=["admin:a", "admin:z"], life_s=1)}
    expired_at = time.monotonic() + 2
    for name, grants in GRANTS.items():
        made[name] = in_group(name, grants) if name.startswith("group") else create(name, grants=grants)
    made["gateway"] = create("gateway", grants=["sign-on"])
    cluster("group", "set", "people", "--grant", "read:a")
    made |= {name: new_session(cluster, made) for name in ("session", "signed out")}
    protocol.call(cluster, 0, "session.end", {}, made["signed out"])
    made["link"] = protocol.call(cluster, 0, "token.link", OF_A_SCAN["token.link"][1])["token"]
    made["revoked"] = create("revoked", grants=["admin:a", "admin:z"])
    cluster("token", "revoke", "revoked")
    made["in a removed group"] = in_group("gone", ["admin"])
    cluster("group", "remove", "gone")
    time.sleep(max(0, expired_at - time.monotonic()))
    for node in range(3):  # A sign-out spreads as the nodes compare books.
        wait_until(
            lambda node=node: outcome(cluster, made["signed out"], "token.scrape", {}, node)[0] == "denied"
        )
    return made


def outcome(cluster, token, method, fields, node=0):
    """ "served", or the error's code and message."""
    with protocol.connect(cluster, node, token) as link, link.makefile("rb") as stream:
        request = bytes(4) + protocol.counted(method) + protocol.counted(json.dumps(fields))
        link.sendall(protocol.frame(protocol.CALL, request))
        kind = protocol.PONG
        while kind == protocol.PONG:
            kind, body = protocol.read_frame(stream)
    if kind == protocol.REPLY:
        return "served", ""
    end = 8 + struct.unpack_from("<I", body, 4)[0]
    return body[8:end].decode(), body[end + 4 :].decode()


def roles_of(credential, prefixes):
    """Its roles on any of those prefixes."""
    return {
        role for role, _, prefix in (one.partition(":") for one in GRANTS[credential]) if prefix in prefixes
    }


def may_call(credential, method, prefixes):
    if credential in ENDED or credential == "link":
        return credential == "link" and method in OF_LINKS
    if LEAST[method] == "admin" and method not in OF_A_SCAN:
        prefixes = [""]
    roles = roles_of(credential, prefixes)
    return any(LADDER.index(role) >= LADDER.index(LEAST[method]) for role in roles) or (
        "add" in roles and method in OF_ADD
    )


def test_the_tables_have_every_call_and_route(cluster):
    assert protocol.call(cluster, 0, "node.methods", {}) == LEAST
    assert set(json.loads(Gateway.of(cluster).get("/openapi.json").body)["paths"]) <= set(ROUTES)


@pytest.mark.parametrize("credential", [*GRANTS, "link", *ENDED])
def test_a_call_is_let_in_by_role(cluster, tokens, credential):
    # No node has this revision, so a call that is let in fails before it does anything.
    codes = {
        method: outcome(cluster, tokens[credential], method, {"needs_revision": 65535})[0] for method in LEAST
    }
    assert codes == {
        method: "unavailable" if may_call(credential, method, ["", "a", "z"]) else "denied"
        for method in LEAST
    }


@pytest.mark.parametrize("credential", [*GRANTS, "link", *ENDED])
def test_a_call_about_a_scan_needs_the_role_on_that_scan(cluster, tokens, credential):
    record = protocol.record_of(cluster, "a")
    denied, expected = set(), set()
    for method, (_, fields) in OF_A_SCAN.items():
        text = json.dumps(fields)
        for word, value in {"RECORD": record, "LAYOUT": record["layout"], "INFO": record["info"]}.items():
            text = text.replace(f'"{word}"', json.dumps(value))
        if outcome(cluster, tokens[credential], method, json.loads(text))[0] == "denied":
            denied.add(method)
        only_adds = credential in GRANTS and roles_of(credential, ["", "a"]) == {"add"}
        if not may_call(credential, method, ["", "a"]) or (only_adds and method in OF_OWN_SCANS):
            expected.add(method)
    assert denied == expected
    assert protocol.record_of(cluster, "a") == record


def test_only_the_grant_sign_on_begins_a_session(cluster, tokens):
    codes = {name: outcome(cluster, token, "session.begin", PERSON)[0] for name, token in tokens.items()}
    assert codes == dict.fromkeys(tokens, "denied") | {"gateway": "served"}


def is_served(gateway, path, query, token):
    if path.startswith("/dicom-web/"):  # It finds scans by a listing, so a foreign one is absent.
        url = json.loads(gateway.get("/dicom-web/instances?limit=1").body)[0]["00081190"]["Value"][0]
        image = url.split("/dicom-web/")[1]
        levels = {"study": image.split("/series")[0], "series": image.split("/instances")[0], "image": image}
        status = gateway.get(path.format(**levels), token).status
        assert status in (200, 204, 401, 403, 404), (path, status)
        return status == 200
    if path == "/v1/stream":
        with gateway.stream(token) as stream:
            answer = stream.greeting if "error" in stream.greeting else stream.slice("a", **LAYER)
            assert "pixels" in answer or answer["error"] == "denied", answer
            return "pixels" in answer
    if path.endswith("/change"):  # There is no such mark.
        status = gateway.get(f"{path.format(name='a')}?{quote(query, '=')}", token, "POST").status
        assert status in (404, 401, 403), (path, status)
        return status == 404
    status = gateway.get(f"{path.format(name='a', version=1)}?{query}", token).status
    served = 409 if path.endswith("/watch") else 200
    assert status in (served, 401, 403), (path, status)
    return status == served


@pytest.mark.parametrize("credential", [*GRANTS, "link", *ENDED])
def test_a_route_needs_the_role_on_its_scan(cluster, tokens, credential):
    anywhere = roles_of(credential, ["", "a", "z"]) if credential in GRANTS else set()
    here = roles_of(credential, ["", "a"]) if credential in GRANTS else set()
    allowed = {
        "anyone": True,
        "any role": bool(anywhere),
        "any role on scans": bool(anywhere - {"metrics"}),
        "marker": bool(here - {"metrics", "add", "read"}),
        "lister": bool(here - {"metrics", "add"}),
        "reader": bool(here - {"metrics", "add"}) or credential == "link",
    }
    expected = {path: allowed[who] for path, (who, _) in ROUTES.items()}
    for path in "/v1/token", "/v1/presentation/end":
        expected[path] |= credential == "link"
    gateway = Gateway.of(cluster)
    # A session would end at /v1/sign-out, so that route gets another.
    spare = {"/v1/sign-out": new_session(cluster, tokens)} if credential == "session" else {}
    served = {
        path: is_served(gateway, path, query, spare.get(path, tokens[credential]))
        for path, (_, query) in ROUTES.items()
    }
    assert served == expected
    listing = gateway.get("/v1/scans", tokens[credential]).body
    assert (b'"name":"a"' in listing) == allowed["lister"]


def test_a_group_from_a_backup_counts_only_as_it_was_sealed(cluster, tokens):
    saved = protocol.call(cluster, 0, "token.revocations", {}, tokens["read"])["groups"]["people"]
    for changes, expected in ({}, "served"), ({"grants": ["admin"]}, "invalid"), ({"name": "b"}, "invalid"):
        fields = {"notices": [], "groups": [saved | changes]}
        assert outcome(cluster, tokens["admin"], "token.notify", fields)[0] == expected
