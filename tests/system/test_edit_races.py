"""Two users of one name do not undo each other's tags, or get each other's scans."""

import numpy as np
import pytest
from test_python import Lazy, mt

VOXELS = np.ones((4, 5, 6), "u1")


@pytest.fixture(scope="module")
def client(cluster):
    with mt.connect(cluster.dir) as client:
        yield client


@pytest.mark.parametrize("metadata", ["keep", None])
def test_a_replacement_keeps_a_tag_that_is_set_during_its_upload(cluster, client, metadata):
    name = f"tagged-{metadata}"
    client.ingest(name, VOXELS, tags={"consent": "given", "patient_name": "Doe"})

    def read(box):
        cluster("set", name, "--tag", "consent=withdrawn", "--tag", "patient_name=")
        return VOXELS[box]

    scan = client.ingest(name, Lazy(VOXELS.shape, read), replace=True, metadata=metadata, tags={"pass": "2"})
    assert scan.info.attributes == {"consent": "withdrawn", "pass": "2"}


def test_a_replacement_by_another_patient_inherits_no_identity(client):
    client.ingest("case", VOXELS, tags={"patient_key": "1", "patient_name": "Doe", "arm": "a"})
    other = client.ingest("other", VOXELS, tags={"patient_key": "2"}).info.attributes
    scan = client.ingest("case", VOXELS, replace=True, metadata="keep", tags={"patient_key": "2"})
    assert scan.info.attributes == {**other, "arm": "a"}


@pytest.mark.parametrize("metadata", ["keep", None])
def test_a_replacement_keeps_the_name_only_of_the_same_patient(client, metadata):
    name, patient = f"again-{metadata}", {"patient_key": "1", "patient_name": "Doe"}
    before = client.ingest(name, VOXELS, tags=patient).info.attributes
    other = client.ingest(f"{name}-2", VOXELS, tags={"patient_key": "2"}).info.attributes
    for key, attributes in (("1", before), ("2", other)):
        scan = client.ingest(name, VOXELS, replace=True, metadata=metadata, tags={"patient_key": key})
        assert scan.info.attributes == attributes


def test_a_search_gives_only_scans_that_match_beside_replacements(client, monkeypatch):
    for name in ("trial-1", "trial-2"):
        client.ingest(name, VOXELS, tags={"arm": "placebo"})
    transport = type(client._connection.transport)
    read_page = transport.page

    def overtaken_page(*arguments):
        monkeypatch.undo()
        page = read_page(*arguments)
        client.ingest("trial-1", VOXELS, replace=True, tags={"arm": "drug"})
        client.ingest("trial-2", VOXELS, replace=True)
        return page

    monkeypatch.setattr(transport, "page", overtaken_page)
    found = client.list("trial-", where={"arm": "placebo"})
    assert [(scan.name, scan.version) for scan in found] == [("trial-2", 2)]
