"""DICOMweb from a gateway, as a DICOM viewer sees it. pydicom reads the answers."""

import email
import io
import json
import subprocess
from urllib.parse import urlencode, urlsplit

import dicoms
import numpy as np
import numpy_model
import pydicom
import pytest
from conftest import wait_until
from test_python import mt
from web import Gateway, another_gateway

TILTED = [[0.6, -0.4, 0.3, 1 / 3], [0.8, 0.3, 0, -20], [0, 0, -2, 30], [0, 0, 0, 1]]
PRIOR = {0x0020000D: ("UI", "1.2.3"), 0x00080020: ("DA", "20190507"), 0x00081030: ("LO", "Old [knee]")}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=3, gateway=True)


@pytest.fixture(scope="module")
def client(cluster):
    with mt.connect(cluster.dir) as client:
        yield client


@pytest.fixture(scope="module")
def gateway(cluster, tmp_path_factory):
    scaled = {0x00281052: ("DS", "-1024"), 0x00281053: ("DS", "2"), 0x00200052: ("UI", "1.2.9")}
    series = {"a-ct": scaled, "b-mr": {0x00080060: ("CS", "MR")}, "b-prior": PRIOR}
    for number, (name, more) in enumerate(series.items(), 1):
        folder = tmp_path_factory.mktemp(name)
        dicoms.write_series(folder, number, dicoms.volume_of(number, (35, 24, 40)), more=more)
        cluster("ingest", folder, "--name", name, "--keep-patient")
    return Gateway.of(cluster)


def search(gateway, path, token=None, **keys):
    answer = gateway.get(f"/dicom-web/{path}?{urlencode(keys)}", token)
    assert answer.status == (200 if answer.body else 204), answer.body
    return [pydicom.Dataset.from_json(each) for each in json.loads(answer.body or "[]")]


def path_of(found):
    return urlsplit(found.RetrieveURL).path


def parts_of(answer):
    assert answer.status == 200, answer.body
    message = email.message_from_string(f"Content-Type: {answer.headers['Content-Type']}")
    first, *parts, last = (b"\r\n" + answer.body).split(b"\r\n--" + message.get_boundary().encode())
    assert (first, last) == (b"", b"--\r\n")
    return [part.split(b"\r\n\r\n", 1)[1] for part in parts]


def files_of(gateway, found):
    return [pydicom.dcmread(io.BytesIO(part)) for part in parts_of(gateway.get(path_of(found)))]


def test_a_study_gathers_its_series_and_a_patient_has_a_prior(gateway):
    now, prior = search(gateway, "studies", PatientID=dicoms.PATIENT[1])
    assert (now.StudyInstanceUID, now.StudyDate, now.ModalitiesInStudy) == (
        "2.25.7",
        "20240301",
        ["CT", "MR"],
    )
    assert (now.NumberOfStudyRelatedSeries, now.NumberOfStudyRelatedInstances) == (2, 70)
    assert (prior.StudyInstanceUID, prior.PatientName) == ("1.2.3", dicoms.PATIENT[0])
    assert search(gateway, "studies", ModalitiesInStudy="MR") == [now]
    assert [each.Modality for each in search(gateway, "studies/2.25.7/series")] == ["CT", "MR"]


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ({"StudyDate": "20190507"}, ["1.2.3"]),
        ({"StudyDate": "20190508-"}, ["2.25.7"]),
        ({"00080020": "-20240301"}, ["2.25.7", "1.2.3"]),
        ({"PatientName": "qu?ll*"}, ["2.25.7", "1.2.3"]),
        ({"PatientName": "Quill"}, []),
        ({"PatientID": "Head routine"}, []),
        ({"StudyDescription": "*[knee]"}, ["1.2.3"]),
        ({"StudyInstanceUID": "1.2.3,1.2"}, ["1.2.3"]),
        ({"ModalitiesInStudy": "MR,PT", "includefield": "all"}, ["2.25.7"]),
        ({"AccessionNumber": "7"}, []),
        ({"PatientID": "MRN*", "offset": 1, "limit": 1}, ["1.2.3"]),
    ],
)
def test_a_search_matches_as_the_standard_says(gateway, keys, expected):
    assert [study.StudyInstanceUID for study in search(gateway, "studies", **keys)] == expected


def test_images_have_the_sources_values_and_places_and_uids_of_their_own(gateway):
    (series,) = search(gateway, "studies/2.25.7/series", Modality="CT")
    files = files_of(gateway, series)
    volume = dicoms.volume_of(1, (35, 24, 40))
    assert np.array_equal([file.pixel_array for file in files], volume)
    assert [list(file.ImagePositionPatient) for file in files] == [[0, 0, 2 * z] for z in range(35)]
    assert len({file.SOPInstanceUID for file in files}) == 35
    first = files[0]
    assert (first.RescaleSlope, first.RescaleIntercept, first.FrameOfReferenceUID) == (2, -1024, "1.2.9")
    assert (first.SOPClassUID, first.ImageType[0]) == (dicoms.CT_CLASS, "DERIVED")
    assert not first.SeriesInstanceUID.startswith("2.25.7.")
    for file, metadata in zip(
        files, json.loads(gateway.get(path_of(series) + "/metadata").body), strict=True
    ):
        pixels = urlsplit(metadata.pop("7FE00010")["BulkDataURI"]).path
        assert parts_of(gateway.get(pixels)) == [file.PixelData]
        del file.PixelData
        assert file.to_json_dict() == metadata


@pytest.mark.parametrize("kind", ["uint8", "int16", "uint16", "float32", "rgb8", "uint32"])
def test_any_scan_is_a_study_that_any_gateway_finds_and_that_reads_back(cluster, client, gateway, kind):
    volume = numpy_model.noise(kind.replace("uint32", "float32"), 5, (33, 7, 34))
    volume = volume.view("u4") if kind == "uint32" else volume
    client.ingest(kind, volume, affine=TILTED)
    (study,) = search(gateway, "studies", StudyDescription=kind)
    with another_gateway(cluster, gateway.token) as other:
        files = files_of(other, study)
    assert np.array_equal([file.pixel_array for file in files], volume, equal_nan=kind == "float32")
    for z, file in enumerate(files):
        x, y = np.reshape(file.ImageOrientationPatient, (2, 3))
        corner = file.ImagePositionPatient + 32 * file.PixelSpacing[1] * x + 6 * file.PixelSpacing[0] * y
        assert np.allclose(corner, np.dot(TILTED, [32, 6, z, 1])[:3], atol=1e-9)


def test_planes_with_askew_rows_claim_no_geometry(client, gateway):
    client.ingest("askew", np.ones((2, 3, 4), "i2"), affine=[[1, 0.3, 0, 0], *np.eye(4)[1:].tolist()])
    file = files_of(gateway, *search(gateway, "series", SeriesDescription="askew"))[0]
    assert not {"PixelSpacing", "ImagePositionPatient", "ImageOrientationPatient"} & set(file.dir())


def test_a_validator_finds_no_error(client, gateway, tmp_path):
    tags = {
        "series_description": "a\\" + "é" * 99,
        "modality": "micro-ct",
        "study_date": "May",
        "study_uid": "x",
    }
    client.ingest("odd", np.ones((2, 3, 5), "u1"), tags=tags)
    found = search(gateway, "instances", InstanceNumber=2, StudyDate="20240301")
    found += search(gateway, "instances", InstanceNumber=2, Modality="MICRO_CT")
    assert len(found) == 3
    for instance in found:
        (tmp_path / "file").write_bytes(*parts_of(gateway.get(path_of(instance))))
        report = subprocess.run(["dciodvfy", tmp_path / "file"], capture_output=True, text=True, check=False)
        assert "Image" in report.stderr
        assert [line for line in report.stderr.splitlines() if "Error" in line] == []


def test_a_replaced_scan_has_new_uids_and_the_old_give_nothing(client, gateway):
    def store(value):
        client.ingest("changing", np.full((2, 2, 2), value, "u1"), replace=True)
        return path_of(search(gateway, "instances", SeriesDescription="changing")[0])

    old = store(1)
    assert parts_of(gateway.get(old + "/frames/1")) == [b"\1" * 4]
    new = store(2)
    assert parts_of(gateway.get(new + "/frames/1")) == [b"\2" * 4]
    assert [gateway.get(old + end).status for end in ("/frames/1", "", "/metadata")] == [404] * 3


def test_uids_last_through_a_rename_and_a_restore(cluster, client, gateway, start_cluster, tmp_path):
    def uids(of):
        return [path_of(each) for each in search(of, "instances", Modality="XA")]

    volumes = dicoms.volume_of(9, (2, 1, 3, 4))
    client.ingest("early-0", volumes[0], tags={"modality": "XA"})
    client.ingest("early-1", volumes[1], tags={"modality": "XA", "study_uid": "1.2.77"})
    before = uids(gateway)
    assert len(before) == 2
    for number, image in enumerate(before):
        assert parts_of(gateway.get(image + "/frames/1")) == [volumes[number].tobytes()]
        cluster("rename", f"early-{number}", f"late-{number}")
        client.ingest(f"early-{number}", volumes[number] + 1)  # Another scan takes the name.
        for end in "/frames/1", "":
            assert parts_of(gateway.get(image + end))[0].endswith(volumes[number].tobytes())
    assert uids(gateway) == before
    cluster("backup", tmp_path / "backup")
    other = start_cluster(nodes=3, disks=1, gateway=True)
    other("restore", tmp_path / "backup", "late-0", "late-1")
    assert parts_of(Gateway.of(other).get(before[0] + "/frames/1")) == [volumes[0].tobytes()]
    assert uids(Gateway.of(other)) == before


def test_the_audit_trail_says_who_saw_which_scan(cluster, gateway):
    def trail(user):
        events = cluster.json("audit", "--user", user)["events"]
        return {(event["action"], event["scan"]) for event in events if event["scan"]}

    (image,) = search(gateway, "instances", Modality="MR", InstanceNumber=1)
    expected = {
        "/dicom-web/studies/2.25.7/metadata": {("opened", "a-ct"), ("opened", "b-mr")},
        path_of(image) + "/frames/1": {("opened", "b-mr"), ("viewed", "b-mr")},
        path_of(image): {("opened", "b-mr"), ("copied", "b-mr")},
    }
    for number, path in enumerate(expected):
        assert gateway.get(path, cluster("token", "create", f"user-{number}").stdout.strip()).status == 200
    wait_until(lambda: [trail(f"user-{number}") for number in range(3)] == list(expected.values()))


def test_a_reader_sees_nothing_of_a_patient_but_what_its_own_scans_say(cluster, gateway, tmp_path):
    dicoms.write_series(tmp_path, 4)
    cluster("ingest", tmp_path, "--name", "c-plain")
    token = cluster("token", "create", "reader", "--role", "read", "--prefix", "c-").stdout.strip()
    (study,) = search(gateway, "studies", token)
    pseudonym = cluster.json("info", "a-ct")["attributes"]["pseudonym"]
    assert (study.ModalitiesInStudy, study.PatientID, study.PatientName) == ("CT", pseudonym, pseudonym)
    assert (study.StudyInstanceUID, study.NumberOfStudyRelatedSeries) == ("2.25.7", 1)
    assert search(gateway, "studies", token, PatientID=pseudonym) == [study]
    assert search(gateway, "studies", token, PatientID=dicoms.PATIENT[1]) == []
    for end in "", "/metadata", "/instances":
        body = gateway.get(path_of(study) + end, token).body
        assert pseudonym.encode() in body
        assert not any(text.encode() in body for text in dicoms.PATIENT)
    cluster("rm", "c-plain")
    hidden = path_of(search(gateway, "instances", Modality="MR")[0])
    for end in "", "/metadata", "/frames/1":
        assert [gateway.get(hidden + end, each).status for each in (None, token, "bad")] == [200, 404, 401]


def test_two_patients_with_one_study_uid_are_two_results(client, gateway):
    for patient in "Ann", "Bo":
        client.ingest(patient, np.ones((1, 2, 2), "u1"), tags={"study_uid": "1.2.88", "patient_id": patient})
    assert [each.PatientID for each in search(gateway, "studies", StudyInstanceUID="1.2.88")] == ["Ann", "Bo"]
    assert len({each.SeriesInstanceUID for each in search(gateway, "studies/1.2.88/series")}) == 2


def test_a_study_is_given_in_part_beside_a_scan_that_dicom_cannot_hold(client, gateway):
    ids, study = np.full((3, 4, 4), 2**60, "u8"), "/dicom-web/studies/1.2.78"
    client.ingest("wide", ids, labels=True, tags={"study_uid": "1.2.78"})
    assert b"64 bits" in gateway.get(f"{study}/metadata").body
    client.ingest("narrow", np.ones((2, 4, 4), "u1"), tags={"study_uid": "1.2.78"})
    metadata, files = gateway.get(f"{study}/metadata"), gateway.get(study)
    assert (metadata.status, files.status, len(json.loads(metadata.body))) == (206, 206, 2)
    assert "1 series" in files.headers["Warning"]
    assert len(parts_of(files._replace(status=200))) == 2
    for name in "wide", "narrow":
        client.remove(name)


def test_bad_requests_are_named(gateway):
    image = path_of(search(gateway, "instances", Modality="MR")[0])
    statuses = {
        "/dicom-web/studies?StudyDate=2024": 400,
        "/dicom-web/studies?Modality=CT": 400,
        "/dicom-web/studies/x/series": 400,
        "/dicom-web/studies/1.2.4": 404,
        "/dicom-web/studies/2.25.1.0/metadata": 404,
        image + "99": 404,
        image + "/frames/2": 404,
        image + "/rendered": 404,
    }
    assert {path: gateway.get(path).status for path in statuses} == statuses
    bare = 'multipart/related; type="application/octet-stream"; transfer-syntax='
    accepts = {
        bare + "*": 200,
        bare + "1.2.840.10008.1.2.4.80": 406,
        "image/jpeg": 406,
        "image/jpeg, */*": 200,
    }
    assert {each: gateway.get(image + "/frames/1", Accept=each).status for each in accepts} == accepts
    assert gateway.get("/dicom-web/instances?limit=1").headers["Warning"].startswith("299")


def test_only_an_allowed_site_may_read_it(cluster, gateway):
    site = "https://ohif.example"
    with another_gateway(cluster, gateway.token, "--allow-origin", site) as own:
        for method in "GET", "OPTIONS":
            answers = [
                own.get("/dicom-web/studies", method=method, Origin=each) for each in (site, site + "s")
            ]
            assert [answer.headers["Access-Control-Allow-Origin"] for answer in answers] == [site, None]


def test_each_time_point_and_channel_is_a_series(gateway, client):
    voxels = dicoms.volume_of(56, (3, 2, 4, 5, 6))
    client.ingest("frames", voxels, axes="tczyx", affine=TILTED, tags={"study_uid": "1.2.56"})
    found = search(gateway, "studies/1.2.56/series")
    assert found[3].SeriesDescription == "time 1, channel 1, frames"
    images = [image for series in found for image in files_of(gateway, series)]
    assert b"".join(image.PixelData for image in images) == voxels.tobytes()
    assert len({image.SOPInstanceUID for image in images}) == 24
    assert len({image.FrameOfReferenceUID for image in images}) == 1
    last = f"{path_of(found[-1])}/instances/{images[-1].SOPInstanceUID}/frames/1"
    assert parts_of(gateway.get(last)) == [voxels[-1, -1, -1].tobytes()]
