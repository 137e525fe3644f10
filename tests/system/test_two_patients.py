"""No scan is shown under the name of another scan's patient."""

import json

import pytest
from dicoms import PATIENT, write_series
from web import Gateway

OTHER = {0x00100010: ("PN", "Second^Patient"), 0x00100020: ("LO", "MRN-2")}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(gateway=True)


def store(cluster, folder, name, *options, more=None):
    write_series(folder, 1, more=more)
    cluster("ingest", folder, "--name", name, *options)
    return cluster.json("info", name)["attributes"]


def as_role(cluster, folder, role):
    cluster("token", "create", role, "--role", role, "-o", folder / "client.json")
    return "--cluster", folder / "client.json"


def test_a_replacement_that_names_its_patient_inherits_no_other(cluster, tmp_path):
    old = store(cluster, tmp_path, "replaced", "--keep-patient")
    new = store(cluster, tmp_path, "replaced", "--replace", "--metadata", "keep", more=OTHER)
    assert new["pseudonym"] != old["pseudonym"]
    assert not set(PATIENT) & set(new.values())


def test_a_replacement_without_the_grant_changes_no_kept_name(cluster, tmp_path):
    store(cluster, tmp_path / "in", "kept", "--keep-patient")
    cluster("export", "kept", "-o", tmp_path / "a.raw")
    replace = [
        "ingest",
        tmp_path / "a.raw",
        "--name",
        "kept",
        "--dims",
        "32,24,8",
        "--type",
        "int16",
        "--replace",
    ]
    replace += ["--metadata", "keep", *as_role(cluster, tmp_path, "ingest")]
    assert "identity" in cluster(*replace, "--tag", "patient_name=Wrong", status=None).stderr
    cluster(*replace)
    assert cluster.json("info", "kept")["attributes"]["patient_name"] == PATIENT[0]


def test_dicomweb_keeps_apart_two_patients_with_one_study_uid(cluster, tmp_path):
    for name, more in ("first", {}), ("second", OTHER):
        store(cluster, tmp_path, name, "--keep-patient", more=more | {0x0020000D: ("UI", "1.5")})
    for path, expected in {
        "studies/1.5/series": ["MRN-2", PATIENT[1]],
        "studies?StudyInstanceUID=1.5,1.6&PatientID=MRN-2": ["MRN-2"],
    }.items():
        found = json.loads(Gateway.of(cluster).get(f"/dicom-web/{path}").body)
        assert sorted(each["00100020"]["Value"][0] for each in found) == expected


@pytest.mark.xfail(reason="a draft does not hold its name", raises=AssertionError, strict=True)
def test_adding_a_scan_ends_nobodys_draft(cluster, tmp_path):
    ingest = ["ingest", "phantom:1", "--name", "shared", "--dims", "70,70,300"]
    cluster(*ingest, "--share", "0/2")
    cluster(
        "ingest",
        "phantom:2",
        "--name",
        "shared",
        "--dims",
        "9,9,9",
        *as_role(cluster, tmp_path, "add"),
        status=None,
    )
    cluster(*ingest, "--share", "1/2")
