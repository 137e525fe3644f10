"""What a version keeps about itself, and finding scans by it."""

import json
import shutil
import sys
import urllib.request

import pytest
from conftest import BINARY, wait_until
from dicoms import PATIENT, write_series

SECRETS = ["Quillfeather", "Ottoline", "774411"]


@pytest.fixture(scope="module")
def cluster(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster(gateway=True)
    folder = tmp_path_factory.mktemp("dicom")
    write_series(folder / "head", 1)
    knee = {0x00080020: ("DA", "20250704"), 0x00080060: ("CS", "MR"), 0x0008103E: ("LO", "Knee PD")}
    write_series(folder / "knee", 2, more=knee)
    cluster("ingest", folder / "head", "--name", "a", "--tag", "Cohort=pilot=1", "--tag", "body_part=")
    cluster("ingest", folder / "knee", "--name", "b", "--keep-patient")
    cluster("ingest", "phantom:1", "--dims", "8,8,8", "--name", "c-knee")
    return cluster


def found(cluster, *where):
    return [scan["name"] for scan in cluster.json("ls", *(f"--where={one}" for one in where))["scans"]]


def test_a_version_keeps_attributes_and_tags_but_not_the_patient(cluster):
    assert cluster.json("info", "a")["attributes"] == {
        "pseudonym": cluster.json("info", "b")["attributes"]["pseudonym"],
        "cohort": "pilot=1",
        "modality": "CT",
        "series_description": "Head routine",
        "series_number": "1",
        "series_uid": "2.25.7.1",
        "study_date": "2024-03-01",
        "study_uid": "2.25.7",
    }
    assert "modality=CT" in cluster("info", "a").stdout
    assert cluster.json("info", "c-knee")["attributes"] == {}


def test_a_patients_id_finds_their_scans_and_no_dry_run_shows_it(cluster, tmp_path):
    assert {"a", "b"} <= set(found(cluster, f"patient_key={PATIENT[1]}"))
    assert found(cluster, "patient_key=another") == []
    write_series(tmp_path, 1)
    for options in ([], ["--json"]):
        assert PATIENT[1] not in cluster("ingest", tmp_path, "--dry-run", *options).stdout


def test_a_kept_patient_reaches_no_log_or_export(cluster, tmp_path):
    attributes = cluster.json("info", "b")["attributes"]
    assert (attributes["patient_name"], attributes["patient_id"]) == PATIENT
    assert found(cluster, f"patient_id={PATIENT[1]}") == ["b"]
    for name in ("b.zarr", "b.nii"):
        cluster("export", "b", "-o", tmp_path / name)
    files = [*cluster.dir.rglob("*.log"), *filter(lambda path: path.is_file(), tmp_path.rglob("*"))]
    assert len(files) > 6
    assert not [path for path in files for secret in SECRETS if secret.encode() in path.read_bytes()]


@pytest.mark.parametrize(
    ("where", "names"),
    [
        (["modality=ct"], ["a"]),
        (["modality=C"], []),
        (["modality=*"], ["a", "b"]),
        (["modality="], ["c-knee"]),
        (["series_description=*ad r*ne"], ["a"]),
        (["study_date=2024-03..2024"], ["a"]),
        (["study_date=2024-03-02.."], ["b"]),
        (["study_date=20240101..20251231"], ["a", "b"]),
        (["study_date=2024-3..2024-5"], ["a"]),
        (["series_description=KNÉE*"], ["b"]),
        (["study_uid=2.25.7", "modality=MR"], ["b"]),
        (["*=*knee*"], ["b", "c-knee"]),
        (["*=*25.7*"], []),
    ],
)
def test_filters(cluster, where, names):
    assert found(cluster, *where) == names


def test_filters_over_http(cluster):
    address, _, token = cluster.status()["gateway"].partition("#token=")
    request = urllib.request.Request(
        f"{address.rstrip('/')}/v1/scans?where=study_uid%3D2.25.7&where=modality%3DMR",
        headers={"Authorization": f"Bearer {token}"},
    )
    with urllib.request.urlopen(request) as reply:
        assert [scan["attributes"]["modality"] for scan in json.load(reply)["scans"]] == ["MR"]


def test_python_tags_and_filters_through_the_nodes_and_a_gateway(cluster, tmp_path):
    sys.path.append(str(BINARY.parents[1] / "python"))
    mt = pytest.importorskip("microtome", reason="this build has no Python package")
    address, _, token = cluster.status()["gateway"].partition("#token=")
    volume = write_series(tmp_path, 3)
    with mt.connect(cluster.dir) as direct, mt.connect(address, token=token) as remote:
        info = direct.ingest("file", tmp_path, tags={"visit": 2, "note": "a,b"}, keep_patient=True).info
        direct.ingest("array", volume, tags={"visit": 2})
        assert info.attributes["patient_id"] == PATIENT[1]
        assert PATIENT[1] not in repr(info)
        for client in (direct, remote):
            assert [scan.name for scan in client.list(where={"visit": 2})] == ["array", "file"]
            assert client.list(where={"visit": 2, "note": "a,b"}) == [info]
            with pytest.raises(mt.InvalidError):
                client.list(where={"a b": "c"})
        for name in ("array", "file"):
            direct.remove(name)


def test_pythons_info_follows_tags(cluster):
    mt = pytest.importorskip("test_python").mt
    cluster("ingest", "phantom:1", "--dims", "8,8,8", "--name", "retagged", "--tag", "side=left")
    with mt.connect(cluster.dir) as direct, mt.connect(cluster.status()["gateway"]) as remote:
        scans = [client.open("retagged") for client in (direct, remote)]
        cluster("set", "retagged", "--tag", "side=right")
        wait_until(
            lambda: {scan.slice(normal=(0, 0, 1)).info.attributes["side"] for scan in scans} == {"right"},
            timeout=10,
        )
        assert [scan.info.attributes["side"] for scan in scans] == ["right", "right"]
    cluster("rm", "retagged")


@pytest.mark.parametrize("tag", ["plain", "=x", "a b=x", "a=x\ny", "a=" + "x" * 1025])
def test_a_bad_tag_is_refused(cluster, tag):
    cluster("ingest", "phantom:1", "--dims", "8,8,8", "--name", "bad", "--tag", tag, status=2)


def test_a_bad_filter_is_refused(cluster):
    assert "KEY=VALUE" in cluster("ls", "--where", "modality", status=2).stderr


@pytest.mark.parametrize(
    ("character_set", "written", "kept"),
    [
        ("ISO_IR 100", "Schädel".encode("latin-1"), "Schädel"),
        ("", "Schädel".encode("latin-1"), "Schädel"),
        ("ISO_IR 144", "Голова".encode("iso8859-5"), "Голова"),
        ("\\ISO 2022 IR 87", "頭部".encode("iso2022-jp"), "頭部"),
        ("\\ISO 2022 IR 149", b"\x1b$)C" + "머리".encode("euc-kr"), "머리"),
        ("ISO_IR 192", b"a\xff\x1b[0m", "a??[0m"),
        ("", b"QUILLFEATHER, o. mrn-774411 head", "#, o. # head"),
    ],
)
def test_descriptions_are_utf8_without_the_patient(microtome, tmp_path, character_set, written, kept):
    write_series(tmp_path, 1, more={0x00080005: ("CS", character_set), 0x0008103E: ("LO", written)})
    assert microtome.json("ingest", tmp_path, "--dry-run")["attributes"]["series_description"] == kept


def test_attributes_survive_the_loss_of_the_catalog(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    write_series(tmp_path, 1)
    before = cluster.json("ingest", tmp_path, "--name", "a", "--tag", "cohort=pilot")
    cluster.kill_all()
    folders = list(cluster.dir.glob("node-*/catalog"))
    assert len(folders) == 3
    for folder in folders:
        shutil.rmtree(folder)
    cluster.up()
    wait_until(lambda: cluster("info", "a", status=None).returncode == 0)
    assert cluster.json("ls", "--where", "cohort=pilot")["scans"] == [before]


def test_a_search_is_current_and_needs_no_controller(start_cluster):
    cluster = start_cluster()
    for number in range(4):
        tag = f"odd={number % 2}"
        cluster("ingest", "phantom:1", "--dims", "8,8,8", "--name", f"s{number}", "--tag", tag)
        assert f"s{number}" in found(cluster, tag)
    cluster("ingest", "phantom:1", "--dims", "8,8,8", "--name", "s0", "--tag", "odd=1", "--replace")
    cluster("rm", "s1")
    assert found(cluster, "odd=1") == ["s0", "s3"]
    page = cluster.json("ls", "--where", "odd=*", "--after", "s0", "--limit", 1)
    assert ([scan["name"] for scan in page["scans"]], page["more"]) == (["s2"], True)
    cluster.kill(cluster.status()["controller"])
    wait_until(lambda: cluster("ls", status=None).returncode == 0)
    assert found(cluster, "odd=1") == ["s0", "s3"]


def test_a_search_finds_more_scans_than_one_request_to_etcd_can_name(start_cluster):
    own, names = start_cluster(nodes=3), [f"s{number:03}" for number in range(130)]
    own("ingest", "phantom:1", "--dims", "2,2,2", "--name", "s050-other")
    for name in names:
        own("ingest", "phantom:1", "--dims", "2,2,2", "--name", name, "--tag", "arm=a")
    assert found(own, "arm=a") == names


def test_a_range_takes_a_tag_that_starts_with_a_date(start_cluster):
    own = start_cluster(nodes=2)
    dates = ["2024-03-01Z", "2024-03-01_1200", "202403"]
    for date in dates:
        own("ingest", "phantom:1", "--dims", "8,8,8", "--name", date, "--tag", f"scan_date={date}")
    assert found(own, "scan_date=2024..2025") == dates
