"""A token may have several grants, the role `add` only adds, and a patient's identity is a grant of its own."""

import json

import pytest
from conftest import wait_until
from dicoms import write_series
from protocol import call
from web import Gateway

PATIENT = {0x00100010: ("PN", "Quill^Ada"), 0x00100020: ("LO", "MRN-7741")}
PHANTOM = ("phantom:1", "--dims", "8,8,8")
PLANE = {"origin": [0, 0, 1], "u": [1, 0, 0], "v": [0, 1, 0], "viewport": [4, 4]}


@pytest.fixture(scope="module")
def cluster(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster(nodes=3, gateway=True)
    wait_until(lambda: all(makes_new_tokens(cluster, node) for node in range(3)))
    folder = tmp_path_factory.mktemp("series")
    write_series(folder, 1, more=PATIENT)
    for name in "a-1", "a-2", "b-1", "c-1":
        cluster("ingest", folder, "--name", name, "--keep-patient")
    return cluster


def makes_new_tokens(cluster, node):
    return "grants" in call(
        cluster, node, "token.create", {"name": "probe", "role": "read", "grants": ["read"]}
    )


class Person:
    def __init__(self, cluster, file, *options):
        self.cluster, self.file = cluster, file
        self.token = cluster.json("token", "create", file.stem, *options, "-o", file)["token"]

    def __call__(self, *arguments, status=0):
        return self.cluster(*arguments, "--cluster", self.file, status=status)

    def json(self, *arguments):
        return json.loads(self(*arguments, "--json").stdout)

    def names(self, *options):
        return [scan["name"] for scan in self.json("ls", *options)["scans"]]

    def refused(self, *arguments):
        return self(*arguments, status=1).stderr


@pytest.fixture
def person(cluster, tmp_path):
    return lambda name, options: Person(cluster, tmp_path / f"{name}.json", *options.split())


def test_each_grant_gives_its_role_on_its_own_prefix_only(cluster, person):
    ann = person("ann", "--grant read:c- --grant read:a- --grant read:a-1 --grant ingest:d- --grant admin:e-")
    gateway = Gateway.of(cluster)
    pages = [
        call(cluster, 0, "scan.list", {"prefix": "", "contains": "", "after": after, "limit": 2}, ann.token)
        for after in ("", "a-1", "a-2")
    ]
    assert [([scan["name"] for scan in page["scans"]], page["more"]) for page in pages] == [
        (["a-1", "a-2"], True),
        (["a-2", "c-1"], False),
        (["c-1"], False),
    ]
    assert (ann.names("--prefix", "c"), ann.names("--prefix", "b")) == (["c-1"], [])
    assert [gateway.slice(name, ann.token, **PLANE).status for name in ("a-1", "b-1", "c-1")] == [
        200,
        403,
        200,
    ]
    assert "limited to" in ann.refused("rm", "a-1")
    assert "limited to" in ann.refused("ingest", *PHANTOM, "--name", "a-3")
    assert "cannot manage" in ann.refused("token", "list")
    ann("ingest", *PHANTOM, "--name", "d-1")
    assert "limited to" in ann.refused("rename", "d-1", "a-3")
    ann("protect", "d-1")
    assert "only an admin" in ann.refused("protect", "d-1", "--lift")


def test_the_role_add_replaces_only_its_own_scans_and_reads_none(cluster, person, tmp_path):
    one = person("ct-1", "--role add --prefix f- --prefix a-")
    two = person("ct-2", "--grant add:f- --grant read:c-")
    one("ingest", *PHANTOM, "--name", "f-1", "--tag", "added_by=ct-2")
    assert one.json("ingest", *PHANTOM, "--name", "f-1", "--replace")["version"] == 2
    assert (one.names(), two.names()) == (["f-1"], ["c-1"])
    assert "only adds" in two.refused("ingest", *PHANTOM, "--name", "f-1", "--replace")
    assert "only adds" in one.refused("info", "a-1")
    assert "only adds" in one.refused("rm", "f-1")
    assert "only adds" in one.refused("export", "f-1", "-o", tmp_path / "f.raw")
    one_more = ("ingest", *PHANTOM, "--name", "f-2", "--replace")
    two(*one_more)
    assert "limited to" in two.refused("export", "f-2", "-o", tmp_path / "f.raw")
    cluster(*one_more)
    assert "only adds" in two.refused(*one_more)


def test_the_role_add_imports_a_series_as_it_grows(person, tmp_path):
    scanner = person("ct-3", "--role add --prefix g-")
    write_series(tmp_path / "in", 2, planes=range(5))
    scanner("import", tmp_path / "in")
    write_series(tmp_path / "in", 2)
    (grown,) = scanner.json("import", tmp_path / "in")["imported"]
    assert (grown["name"][:2], grown["version"]) == ("g-", 2)
    assert len(scanner.json("import", tmp_path / "in")["skipped"]) == 1


def test_identity_is_neither_shown_nor_searched_without_its_grant(cluster, person):
    bob, eve = person("bob", ""), person("eve", "--role read --grant identity:b-")
    assert "Quill" not in bob("ls", "--json").stdout + bob("info", "a-1").stdout
    pseudonym = bob.json("info", "a-1")["attributes"]["pseudonym"]
    assert bob.names("a-", "--where", f"pseudonym={pseudonym}") == ["a-1", "a-2"]
    assert "grant identity" in bob.refused("ls", "--where", "Patient_ID=MRN*")
    assert bob.names("--where", "*=*quill*") == []
    for condition in "*=*quill*", "patient_id=MRN*":
        search = {"prefix": "", "contains": "", "after": "", "limit": 1, "where": [condition]}
        page = call(cluster, 0, "scan.list", search, eve.token)
        assert [(scan["name"], scan["attributes"]["patient_id"]) for scan in page["scans"]] == [
            ("b-1", "MRN-7741")
        ]
        assert not page["more"]
    earlier = call(cluster, 0, "token.create", {"name": "as-in-0.6.0", "role": "read"})["token"]
    assert "Quill" in str(call(cluster, 0, "scan.open", {"name": "a-1"}, earlier))


def test_a_writer_without_identity_neither_learns_nor_loses_it(cluster, person, tmp_path):
    cluster("ingest", *PHANTOM, "--name", "h-1", "--tag", "patient_name=Reed")
    kim = person("kim", "--role ingest --prefix h- --grant identity:h-open")
    assert (
        "Reed"
        not in kim("ingest", *PHANTOM, "--name", "h-1", "--replace", "--metadata", "keep", "--json").stdout
    )
    assert "Reed" not in kim("set", "h-1", "--tag", "arm=2", "--json").stdout
    assert "Reed" not in kim("ls", "--deleted", "--json").stdout
    assert "grant identity" in kim.refused("set", "h-1", "--tag", "patient_name=")
    assert "grant identity" in kim.refused("rename", "h-1", "h-open-1")
    done = kim("backup", tmp_path / "backup", status=1)
    assert "grant identity" in done.stdout + done.stderr
    assert cluster.json("info", "h-1")["attributes"] == {"patient_name": "Reed", "arm": "2"}
