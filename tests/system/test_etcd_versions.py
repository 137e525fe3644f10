"""Changing etcd under a cluster. MICROTOME_OTHER_ETCD names a second etcd, at most a minor version away."""

import os
import re
import shutil
import subprocess

import pytest
from conftest import wait_until
from test_etcd_trouble import ETCD, posing_as, script

OTHER = os.environ.get("MICROTOME_OTHER_ETCD")
needs_other = pytest.mark.skipif(not OTHER, reason="MICROTOME_OTHER_ETCD is not set")


def version_of(etcd):
    text = subprocess.run([etcd, "--version"], capture_output=True, text=True, check=True).stdout
    return [int(number) for number in re.findall(r"\d+", text)[:3]]


@pytest.mark.parametrize("version", ["3.4.15", "3.3.27"])
def test_an_old_etcd_is_refused_by_name(deployment, tmp_path, version):
    deployment.env["MICROTOME_ETCD"] = posing_as(version, ETCD, tmp_path)
    deployment.init(founders=1)
    deployment.enrol(0)
    for command in (["node", "--dir", deployment.home(0) / "node"], ["up", "--dir", tmp_path / "local"]):
        assert f"is etcd {version}, and 3.4.16 or later" in deployment(*command, status=2, timeout=30).stderr


def test_no_flags_are_guessed_for_an_etcd_that_fails_to_tell_its_version(deployment, tmp_path):
    failed, log = tmp_path / "failed", tmp_path / "arguments"
    text = f'echo "$*" >>{log}; mkdir {failed} 2>/dev/null || mkdir {failed}/again 2>/dev/null || exec {ETCD} "$@"'
    deployment.env["MICROTOME_ETCD"] = script(tmp_path / "shy", text)
    deployment.init(founders=1)
    deployment.join(0)
    starts = [line for line in log.read_text().splitlines() if line != "--version"]
    assert len(starts) == 1
    assert "gave no version" in deployment.log(0)


@needs_other
def test_etcd_is_upgraded_a_node_at_a_time_and_taken_back_by_a_rebuild(deployment, tmp_path):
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
    deployment.found_again()
    wait_until(lambda: deployment("rebuild", status=None).returncode == 0)
    ingest()
