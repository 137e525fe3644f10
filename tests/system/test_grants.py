"""A token may have several grants and groups, and the role `add` only adds. test_rights.py tries every call."""

import json

import protocol
import pytest
from conftest import Program, wait_until
from dicoms import write_series
from test_departed_scans import ask
from test_gateway import LAYER
from web import Gateway

PHANTOM = ("phantom:1", "--dims", "8,8,8")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=3, disks=1, gateway=True)
    for name in "a-1", "a-2", "b-1", "c-1":
        cluster("ingest", *PHANTOM, "--name", name)
    return cluster


class Person(Program):
    def __init__(self, cluster, file, *options):
        super().__init__(file)
        self.token = cluster.json("token", "create", file.stem, *options, "-o", file)["token"]

    def names(self, *options):
        return [scan["name"] for scan in self.json("ls", *options)["scans"]]

    def refused(self, *arguments):
        return self(*arguments, status=1).stderr


@pytest.fixture
def person(cluster, tmp_path):
    return lambda name, options: Person(cluster, tmp_path / f"{name}.json", *options.split())


def test_each_grant_gives_its_role_on_its_own_prefix_only(cluster, person):
    ann = person("ann", "--prefix c- --prefix a- --prefix a-1 --grant ingest:d- --grant admin:e-")
    pages = [ann.json("ls", "--limit", 2, *after) for after in ([], ["--after", "a-1"], ["--after", "a-2"])]
    assert [([scan["name"] for scan in page["scans"]], page["more"]) for page in pages] == [
        (["a-1", "a-2"], True),
        (["a-2", "c-1"], False),
        (["c-1"], False),
    ]
    assert (ann.names("--prefix", "c"), ann.names("--prefix", "b"), ann.names("--contains", "1")) == (
        ["c-1"],
        [],
        ["a-1", "c-1"],
    )
    assert "limited to" in ann.refused("rm", "a-1")
    ann("ingest", *PHANTOM, "--name", "d-1")
    assert "limited to" in ann.refused("rename", "d-1", "a-3")
    ann("protect", "d-1")
    assert "only an admin" in ann.refused("protect", "d-1", "--lift")
    assert "read:c- read:a- read:a-1 ingest:d- admin:e-" in cluster("token", "list").stdout


def test_a_slip_makes_no_token(cluster):
    for slip in (
        ["--grant", "read:"],
        ["--prefix", "a", "--prefix", ""],
        ["--grant", "node"],
        ["--group", "none"],
        ["--grant", "a-"],
    ):
        cluster("token", "create", "slip", *slip, status=2)
    cluster("group", "set", "slip", status=2)
    cluster("group", "remove", "slip", status=2)
    assert "slip" not in cluster("token", "list").stdout + cluster("group", "list").stdout


def test_the_role_add_replaces_only_its_own_scans_and_reads_none(cluster, person, tmp_path):
    one = person("ct-1", "--role add --prefix f- --prefix a-")
    two = person("ct-2", "--grant add:f- --grant read:c- --grant ingest:g-")
    one("ingest", *PHANTOM, "--name", "f-1", "--tag", "added_by=ct-2")
    assert one.json("ingest", *PHANTOM, "--name", "f-1", "--replace")["version"] == 2
    assert (one.names(), one.names("--deleted"), two.names(), two.names("--deleted")) == (
        ["f-1"],
        ["f-1"],
        ["c-1"],
        [],
    )
    assert "only adds" in two.refused("ingest", *PHANTOM, "--name", "f-1", "--replace", "--metadata", "drop")
    assert "only adds" in one.refused("info", "a-1")
    for command in (
        ["rm"],
        ["rm", "--purge"],
        ["undelete"],
        ["protect"],
        ["set", "--tag", "a=b"],
        ["set", "--spacing", "2,2,2"],
    ):
        assert "only adds" in one.refused(command[0], "f-1", *command[1:])
    assert "only adds" in one.refused("rename", "f-1", "f-3")
    assert "only adds" in one.refused("export", "f-1", "-o", tmp_path / "f.raw")
    assert Gateway.of(cluster).slice("f-1", one.token, normal="0,0,1").status == 403

    two("ingest", *PHANTOM, "--name", "g-1")
    assert "only adds" in two.refused("rename", "g-1", "f-4")
    again = ("ingest", *PHANTOM, "--name", "f-2", "--replace")
    two(*again)
    assert "limited to" in two.refused("export", "f-2", "-o", tmp_path / "f.raw")
    cluster(*again)
    assert "only adds" in two.refused(*again)
    cluster("rm", "f-2")
    assert "only adds" in two.refused(*again)


def test_an_adder_cannot_commit_over_a_scan_that_came_during_its_upload(cluster, person):
    token = person("ct-4", "--role add --prefix i-").token
    ingest = protocol.call(cluster, 0, "ingest.begin", {"name": "i-1", "replace": True}, token)["ingest"]
    cluster("ingest", *PHANTOM, "--name", "i-1")
    record = protocol.record_of(cluster, "i-1")
    with pytest.raises(AssertionError, match="only adds"):
        protocol.call(cluster, 0, "ingest.commit", {"ingest": ingest, "info": record["info"]}, token)
    assert protocol.record_of(cluster, "i-1") == record


def test_the_role_add_imports_a_series_as_it_grows_and_files_as_they_move(cluster, person, tmp_path):
    scanner, folder = person("ct-3", "--role add --prefix h- --prefix j-"), tmp_path / "in"
    write_series(folder, 2, planes=range(5))
    scanner("import", folder)
    write_series(folder, 2)
    (grown,) = scanner.json("import", folder)["imported"]
    assert (grown["name"][:2], grown["version"]) == ("h-", 2)
    assert len(scanner.json("import", folder)["skipped"]) == 1
    cluster("rm", grown["name"])
    assert scanner.json("import", folder)["imported"] == []

    files, options = tmp_path / "files", ("--project", "j-", "--name", "j-{file}")
    files.mkdir()
    cluster("ingest", "phantom:7", "--dims", "9,9,9", "--name", "source")
    cluster("export", "source", "-o", files / "x.nrrd")
    cluster("ingest", *PHANTOM, "--name", "j-x")
    (stored,) = scanner.json("import", files, *options)["imported"]
    assert stored["name"].startswith("j-x-")
    (files / "x.nrrd").rename(files / "y.nrrd")
    assert [one["name"] for one in scanner.json("import", files, *options)["skipped"]] == [stored["name"]]


def test_a_listing_follows_a_rename_from_one_prefix_to_another(cluster, person):
    for name in "k-2", "l-1", "l-2", "m-1":
        cluster("ingest", *PHANTOM, "--name", name)
    reader = person("kim", "--prefix k- --prefix l-")
    first = reader.json("ls", "--limit", 1)
    cluster("rename", "l-1", "k-1")
    cluster("rename", "m-1", "b-2")
    second = reader.json("ls", "--after", "k-2", "--since", first["since"])
    assert {name: len(rows) for name, rows in second["revised"].items()} == {"k-1": 1}
    assert [scan["name"] for scan in second["scans"]] == ["l-2"]


@pytest.mark.parametrize("rights", ["--prefix n- --prefix o-", "--prefix n- --grant add"])
def test_a_scan_that_leaves_the_prefixes_is_not_served_and_stays_in_the_backup(
    cluster, person, tmp_path, rights
):
    name = f"n-{rights[-1]}"
    cluster("ingest", *PHANTOM, "--name", name)
    reader, nonce = person("noa", rights), protocol.record_of(cluster, name)["nonce"]
    reader("backup", tmp_path / "backup", status=None)
    assert len(list(tmp_path.glob("backup/n-*/*.zarr"))) == 1
    cluster("rename", name, "p" + name)

    def answers():
        for node in range(3):
            with protocol.connect(cluster, node, reader.token) as link:
                yield ask(link, name, nonce)

    wait_until(lambda: set(answers()) == {"not_found"})
    reader("backup", tmp_path / "backup", "--prune", status=None)
    assert len(list(tmp_path.glob("backup/n-*/*.zarr"))) == 1


def test_an_admin_of_one_prefix_learns_no_former_name_under_another(cluster, person, tmp_path):
    write_series(tmp_path / "in", 3)
    cluster("import", tmp_path / "in", "--name", "q-secret")
    cluster("rm", "q-secret", "--purge")
    token = person("quin", "--grant admin:r- --grant read:q-").token
    with pytest.raises(AssertionError, match="only an admin"):
        protocol.call(cluster, 0, "scan.former_imports", {}, token)
    (alias,) = protocol.call(cluster, 0, "scan.former_imports", {"aliases": True}, token)["names"]
    assert alias.startswith("q-removed-")


def test_a_change_of_a_group_reaches_open_connections_and_links(cluster, person):
    cluster("group", "set", "trial", "--prefix", "a-", "--prefix", "c-")
    member, gateway = person("sam", "--group trial"), Gateway.of(cluster)
    assert member.names() == ["a-1", "a-2", "c-1"]
    nonce = protocol.record_of(cluster, "a-1")["nonce"]
    link = json.loads(gateway.get("/v1/scans/a-1/link", member.token).body)["path"] + "0/c/0/0/0"
    with protocol.connect(cluster, 0, member.token) as node, gateway.stream(member.token) as stream:

        def reads():
            return [
                ask(node, "a-1", nonce) != "denied",
                "pixels" in stream.slice("a-1", **LAYER),
                gateway.get(link).status == 200,
            ]

        assert all(reads())
        cluster("group", "set", "trial", "--prefix", "b-", "--prefix", "c-")
        wait_until(lambda: not any(reads()))
        assert "pixels" in stream.slice("b-1", **LAYER)
    assert not protocol.call(cluster, 0, "scan.state", {"name": "b-1"}, member.token)["history"]["sees_all"]
    assert cluster.json("group", "list")["groups"][0]["grants"] == ["read:b-", "read:c-"]
    cluster("group", "remove", "trial")
    assert "no longer exist" in member.refused("ls")


def test_a_node_that_missed_a_groups_change_learns_it_before_it_serves(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks=1)
    cluster("group", "set", "trial", "--role", "read")
    token = Person(cluster, tmp_path / "tia.json", "--group", "trial").token
    cluster.kill(2)
    assert cluster.json("group", "set", "trial", "--prefix", "a-")["untold_nodes"] == [2]
    cluster.up()
    assert protocol.call(cluster, 2, "token.scope", {}, token)["prefixes"] == ["a-"]


@pytest.mark.xfail(reason="the token cannot tell a rename from a removal", raises=AssertionError, strict=True)
def test_a_series_that_grows_after_it_left_the_prefix_is_not_skipped(cluster, person, tmp_path):
    scanner = person("ct-5", "--role add --prefix t-")
    write_series(tmp_path / "in", 5, planes=range(5))
    scanner("import", tmp_path / "in", "--name", "t-early")
    cluster("rename", "t-early", "u-early")
    write_series(tmp_path / "in", 5)
    assert scanner.json("import", tmp_path / "in", "--name", "t-early", status=None)["skipped"] == []
