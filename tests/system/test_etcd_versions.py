"""Changing etcd under a cluster. MICROTOME_OTHER_ETCD names a second etcd, at most a minor version away."""

import os
import re
import shutil
import subprocess

import pytest
from conftest import wait_until
from test_etcd_trouble import ETCD

OTHER = os.environ.get("MICROTOME_OTHER_ETCD")
pytestmark = pytest.mark.skipif(not OTHER, reason="MICROTOME_OTHER_ETCD is not set")


def version_of(etcd):
    text = subprocess.run([etcd, "--version"], capture_output=True, text=True, check=True).stdout
    return [int(number) for number in re.findall(r"\d+", text)[:3]]


def test_etcd_is_upgraded_a_node_at_a_time_and_taken_back_by_a_rebuild(deployment):
    older, newer = sorted(map(str, (ETCD, OTHER)), key=version_of)
    names = []

    def ingest():
        deployment.await_health(3)
        names.append(f"scan-{len(names)}")
        deployment("ingest", "phantom:1", "--name", names[-1], "--dims", "8,8,8")
        assert [scan["name"] for scan in deployment.json("ls")["scans"]] == names

    deployment.env["MICROTOME_ETCD"] = older
    deployment.init(founders=3)
    for machine in range(3):
        deployment.join(machine)
    ingest()
    generation = deployment.json("catalog")["generation"]
    for machine in range(3):
        deployment.kill(machine)
        deployment.start(machine, MICROTOME_ETCD=newer)
        ingest()
        assert "set the member aside" not in deployment.log(machine)
    assert deployment.json("catalog")["generation"] == generation

    deployment.kill(0, 1, 2)
    for machine in range(3):
        shutil.rmtree(deployment.home(machine) / "node/catalog")
        deployment.start(machine, MICROTOME_ETCD=older)
    wait_until(lambda: deployment("catalog", "reset", status=None).returncode == 0)
    wait_until(lambda: deployment("rebuild", status=None).returncode == 0)
    ingest()
