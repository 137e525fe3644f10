"""Open faults of an ingest. Each test calls pytest.fail on its fault, so that no other failure is excused."""

import os
import subprocess

import numpy as np
import pytest
from conftest import wait_until
from PIL import Image
from test_backups import copies
from test_drafts import raw_file
from test_python import mt


def known(reason):
    return pytest.mark.xfail(reason=reason, raises=pytest.fail.Exception, strict=True)


@known("holders answer from their indexes")
def test_a_repeated_share_does_not_report_a_rotten_scan_as_committed(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    command = [*raw_file(tmp_path / "a.raw"), "--name", "a", "--replace", "--share"]
    cluster(*command, "0/2")
    cluster(*command, "1/2")
    places = copies(cluster)
    for extent, path, offset in places:
        if extent == min(places)[0]:
            with path.open("r+b") as file:
                byte = os.pread(file.fileno(), 1, offset)[0]
                os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)
    if cluster.json(*command, "0/2")["committed"]:
        pytest.fail("every copy of an extent is bad")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
@known("only a file's owner can ask whether it has a writer")
def test_another_users_paused_copy_does_not_look_finished(cluster, tmp_path):
    path = tmp_path / "a.raw"
    with path.open("wb", 0) as copy:
        copy.truncate(64**3)
        copy.write(b"a" * 4096)
        os.chown(path, 65534, 65534)
        ingest = [cluster.binary, "ingest", path, "--dims", "64,64,64", "--type", "uint8", "--dry-run"]
        done = subprocess.run(
            ["setpriv", "--bounding-set", "-lease", "--inh-caps", "-lease", *ingest],
            capture_output=True,
            text=True,
            check=False,
        )
    if "open for writing" not in done.stdout + done.stderr:
        assert done.returncode == 0, done.stderr
        pytest.fail("there is no refusal and no doubt")


@known("a count from 1 has the same names")
def test_positions_that_end_at_minus_one_are_stored_rising(cluster, tmp_path):
    for z in range(3):
        Image.new("L", (8, 8), z).save(tmp_path / f"sec{z - 3}.png")
    cluster("ingest", tmp_path, "--name", "sections")
    with mt.connect(cluster.dir) as client:
        if list(client.open("sections")[:, 0, 0]) != [0, 1, 2]:
            pytest.fail("they are reversed")


@known("a Scan is taken to state everything")
def test_a_scan_with_no_spacing_does_not_replace_one_with_it_unasked(cluster):
    voxels = np.ones((4, 4, 4), "u1")
    with mt.connect(cluster.dir) as client:
        bare = client.ingest("bare", voxels)
        client.ingest("spaced", voxels, spacing=(1, 1, 2))
        with pytest.raises(mt.InvalidError):
            client.ingest("spaced", bare, replace=True)


@known("an expired draft leaves no trace")
def test_a_share_fails_if_the_others_draft_has_expired(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    command = [*raw_file(tmp_path / "a.raw"), "--name", "a", "--share"]
    cluster(*command, "0/2")
    cluster("settings", "--keep-drafts-s", 0, "--abandon-after-s", 6)
    with mt.connect(cluster.dir) as client:
        wait_until(lambda: not client.drafts(), 90)
    if cluster(*command, "1/2", status=None).returncode == 0:
        pytest.fail("both shares have succeeded, and nothing is stored")
