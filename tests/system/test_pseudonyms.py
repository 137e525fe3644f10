"""A patient's scans share a pseudonym, under a key that outlasts the catalog and can be carried elsewhere."""

import shutil

import pytest
from conftest import wait_until
from dicoms import write_series
from releases import unpacked

PATIENT_ID = 0x00100020


@pytest.fixture
def released(tmp_path):
    yield from unpacked("bd74e83", tmp_path)


@pytest.fixture
def pseudonym(tmp_path_factory):
    def ingest(cluster, patient):
        folder = tmp_path_factory.mktemp("series")
        write_series(folder, 1, more={PATIENT_ID: ("LO", patient)})
        cluster("ingest", folder, "--name", folder.name)
        return cluster.json("info", folder.name)["attributes"]["pseudonym"]

    return ingest


def test_a_cluster_of_the_last_release_gets_a_key_that_outlasts_its_catalog(released, pseudonym):
    released.up()
    first = pseudonym(released, "MRN-550011")
    assert pseudonym(released, "MRN-550022") != first
    released.kill_all()
    for folder in released.dir.glob("node-*/catalog"):
        assert not any(b"MRN-5500" in path.read_bytes() for path in folder.rglob("db"))
        shutil.rmtree(folder)
    released.up()
    wait_until(lambda: released.status()["catalog"] == "ok")
    assert pseudonym(released, "MRN-550011") == first
    assert len(released.json("ls", "--where", f"pseudonym={first}")["scans"]) == 2
    assert not any("MRN-5500" in log.read_text() for log in released.dir.glob("node-*/node.log"))


def test_an_admin_carries_the_key_to_another_cluster(start_cluster, pseudonym, tmp_path):
    old, new, key = start_cluster(nodes=3), start_cluster(nodes=3), tmp_path / "key"
    old("settings", "--save-pseudonym-key", key, status=2)
    first = pseudonym(old, "MRN-1")
    old("settings", "--save-pseudonym-key", key)
    assert key.stat().st_mode & 0o077 == 0
    assert pseudonym(new, "MRN-1") != first
    new("settings", "--save-pseudonym-key", key, status=2)
    assert "--force" in new("settings", "--load-pseudonym-key", key, status=2).stderr
    new("settings", "--load-pseudonym-key", key, "--force")
    assert pseudonym(new, "MRN-1") == first
    secret = key.read_text().strip()
    assert not any(secret in log.read_text() for one in (old, new) for log in one.dir.glob("node-*/node.log"))
