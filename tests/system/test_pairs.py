"""Two scans that are used together, as labels or on one grid, are checked against each other."""

import contextlib
import threading
import warnings

import numpy as np
import pytest
from test_python import mt
from web import Gateway

MASK = np.arange(8**3, dtype="u1").reshape(8, 8, 8) % 3
TAGS = {"patient_id": "A1", "patient_name": "LEE^ZOE^M", "frame_of_reference_uid": "1.2.3"}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=3, gateway=True)


@pytest.fixture(scope="module")
def clients(cluster, tmp_path_factory):
    gateway = Gateway.of(cluster)
    with mt.connect(cluster.dir) as client, mt.connect(gateway.url, token=gateway.token) as remote:
        client.ingest("array", MASK, affine=np.eye(4))
        file = tmp_path_factory.mktemp("ct") / "ct.nii"  # Unlike an array, it names the scanner's space.
        client.export("array", file)
        client.ingest("ct", file, tags=TAGS)
        yield client, remote


@pytest.mark.parametrize(
    ("tags", "space", "doubt"),
    [
        ({"patient_id": "B2"}, None, "different patients"),
        ({"patient_name": "Bea Lee"}, None, "different patients"),
        ({"patient_name": "Zoë Lee"}, None, None),
        ({"patient_name": "Zoe Roe", "patient_id": "A1"}, None, None),
        ({"frame_of_reference_uid": "4.5"}, None, "frames of reference"),
        ({}, 4, "different spaces"),
        (TAGS, 2, None),
        ({}, None, None),
    ],
)
def test_a_stranger_is_served_with_a_warning(cluster, clients, tmp_path, tags, space, doubt):
    file, name = tmp_path / "mask.nii", tmp_path.name
    clients[0].export("ct", file)
    content = bytearray(file.read_bytes())
    content[252:256] = bytes([0, 0, space or 1, 0])  # The codes of the qform and the sform.
    file.write_bytes(content)
    cluster("ingest", file, "--name", name, *(f"--tag={key}={value}" for key, value in tags.items()))

    said = []
    for words in ["stats", "ct", "--labels", name], ["slice", name, "--like", "ct", "-o", tmp_path / "a.npy"]:
        said += [cluster(*words).stderr, cluster.json(*words).get("doubt", "")]
    for client in clients:
        with warnings.catch_warnings(record=True) as caught:
            warnings.simplefilter("always")
            client.stats("ct", labels=name)
            client.open(name).slice(like="ct")
        doubts = [str(each.message) for each in caught if each.category is mt.DoubtWarning]
        assert len(doubts) == (2 if doubt else 0)
        said += doubts
    assert all(doubt in text if doubt else not text for text in said), said


def test_a_mask_that_takes_its_scans_affine_is_no_stranger(clients):
    client = clients[0]
    client.ingest("atlas", MASK, affine=np.eye(4))
    affine = client.correct("atlas", affine=np.eye(4), space="mni").info.affine
    client.ingest("drawn", MASK, affine=affine, labels=True)
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        client.stats("atlas", labels="drawn")
    client.ingest("elsewhere", MASK, affine=np.diag([2, 2, 2, 1]))
    with pytest.warns(mt.DoubtWarning, match="different spaces"):
        client.open("elsewhere").slice(like="atlas")


def test_labels_with_another_spacing_or_origin_are_refused(clients, tmp_path):
    client = clients[0]
    client.ingest("bare", MASK, spacing=(1, 1, 1))
    client.ingest("thick", MASK, spacing=(1, 1, 3))
    client.ingest("unknown", MASK)
    for name, x in ("left", 1), ("right", 4):
        client.export("bare", tmp_path / f"{name}.zarr", start=(x, 0, 0), size=(4, 8, 8))
        assert client.ingest(name, tmp_path / f"{name}.zarr").info.origin == (x, 0, 0)
    for image, labels in ("bare", "thick"), ("ct", "thick"), ("thick", "ct"), ("left", "right"):
        with pytest.raises(mt.InvalidError, match="same grid"):
            client.stats(image, labels=labels)
    for image, labels in ("ct", "bare"), ("thick", "unknown"):
        assert list(client.stats(image, labels=labels)["labels"]) == [0, 1, 2]


def test_a_scan_that_is_its_own_labels_is_measured_in_one_version(clients):
    client, remote = clients

    def paint(labels):
        for label in labels:
            client.ingest("painted", np.full((2, 2, 2), label, "u1"), labels=True, replace=True)

    paint([1])
    painter = threading.Thread(target=paint, args=[range(2, 60)])
    painter.start()
    answers = []
    while painter.is_alive() or not answers:
        with contextlib.suppress(mt.ConflictError):
            answers.append(remote.stats("painted", labels="painted"))
    assert [answer for answer in answers if answer["version"] != answer["labels_version"]] == []
