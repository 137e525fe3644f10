"""A resumed or shared ingest gives the doubts and the refusals of a single one."""

import gzip
import io
import os
import signal
import struct
import subprocess
import time

import dicoms
import numpy as np
import pytest
from conftest import freeze, wait_until
from PIL import Image
from test_drafts import drafts
from test_python import mt


def slice_deeper_than_its_header(pixels, header):
    """The first file of series 1, in JPEG 2000. Only decoding it shows that it has more bits than it says."""
    coded = io.BytesIO()
    Image.fromarray(pixels).save(coded, "JPEG2000", no_jp2=True)
    stream = coded.getvalue() + bytes(coded.tell() % 2)
    meta = dicoms.element(0x00020002, "UI", dicoms.CT_CLASS)
    meta += dicoms.element(0x00020010, "UI", "1.2.840.10008.1.2.4.90")
    content = bytes(128) + b"DICM" + dicoms.element(0x00020000, "UL", struct.pack("<I", len(meta))) + meta
    content += dicoms.data_set(pixels, 1, 0, header | {0x7FE00010: ("OB", b"")})[:-4] + b"\xff" * 4
    for tag, item in ((0xE000, b""), (0xE000, stream), (0xE0DD, b"")):
        content += struct.pack("<HHI", 0xFFFE, tag, len(item)) + item
    return content


@pytest.mark.filterwarnings("ignore:.*more than the 12 bits")
def test_a_doubt_about_a_slice_outlives_the_run_that_decoded_it(cluster, tmp_path):
    words = {0x00280101: 12, 0x00280102: 11, 0x00280103: 0}
    header = {tag: ("US", struct.pack("<H", value)) for tag, value in words.items()}
    dicoms.write_series(tmp_path, 1, np.ones((70, 32, 32), np.uint16), more=header)
    (tmp_path / "1-0.dcm").write_bytes(
        slice_deeper_than_its_header(np.full((32, 32), 9000, np.uint16), header)
    )

    def stop_once_saved(_done, _total):
        wait_until(lambda: any(draft["saved_bytes"] for draft in drafts(cluster, "resumed")), 120, period=0.5)
        raise ZeroDivisionError

    with mt.connect(cluster.dir) as client:
        expected = client.ingest("single", tmp_path).info.doubts
        assert any("more than the 12 bits" in doubt for doubt in expected)
        with pytest.raises(ZeroDivisionError):
            client.ingest("resumed", tmp_path, progress=stop_once_saved)
        assert client.ingest("resumed", tmp_path).info.doubts == expected
        client.ingest("shared", tmp_path, share=(0, 2))
        assert client.ingest("shared", tmp_path, share=(1, 2)).info.doubts == expected


def assert_refused_whole_and_in_shares(cluster, tmp_path, cause, *source):
    command = ["ingest", *source, "--name", tmp_path.name]
    assert cause in cluster(*command, status=2).stderr
    shares = [cluster(*command, "--share", share, status=None) for share in ("1/2", "0/2")]
    assert any(share.returncode == 2 and cause in share.stderr for share in shares), shares
    cluster("info", tmp_path.name, status=4)


@pytest.mark.parametrize(("kind", "between"), [("png", "nothing"), ("png", "no alpha"), ("tif", "nothing")])
def test_shares_refuse_an_alpha_that_differs_between_them(cluster, tmp_path, kind, between):
    """Two shares of 125 planes meet at plane 62."""
    for z in range(125):
        picture = Image.new("RGBA", (8, 8), (z, 2, 3, 255 if z < 62 else 100))
        if between == "nothing" or not 60 <= z < 66:
            picture.save(tmp_path / f"{z:03}.{kind}")
        else:
            picture.convert("RGB").save(tmp_path / f"{z:03}.{kind}")
    assert_refused_whole_and_in_shares(cluster, tmp_path, "the last varies", tmp_path, "--resample")


@pytest.mark.parametrize("fault", ["checksum", "length"])
def test_shares_refuse_a_stream_whose_end_shows_a_fault(cluster, tmp_path, fault):
    header = b"NRRD0004\ntype: uint8\ndimension: 3\nsizes: 64 64 125\nencoding: gzip\n\n"
    stream = bytearray(gzip.compress(bytes(64 * 64 * (125 + (fault == "length"))), 0))
    stream[100] ^= fault == "checksum"
    (tmp_path / "a.nrrd").write_bytes(header + stream)
    assert_refused_whole_and_in_shares(cluster, tmp_path, "damaged", tmp_path / "a.nrrd")


def test_a_share_at_another_path_is_told_why_it_joins_no_draft(cluster, tmp_path):
    (tmp_path / "here").mkdir()
    (tmp_path / "here/a.raw").write_bytes(bytes(8 * 8 * 125))
    (tmp_path / "there").symlink_to("here")
    options = ["--dims", "8,8,125", "--type", "uint8", "--name", "mounts", "--share"]
    assert "several drafts" not in cluster("ingest", tmp_path / "here/a.raw", *options, "0/3").stderr
    said = cluster("ingest", tmp_path / "there/a.raw", *options, "1/3").stderr
    assert said.count(f"at the same path on every machine. This one reads {tmp_path}/there/a.raw") == 1
    with mt.connect(cluster.dir) as client, pytest.warns(UserWarning, match="at the same path"):
        client.ingest("mounts", tmp_path / "there/a.raw", dims=(8, 8, 125), type="uint8", share=(2, 3))


def test_ctrl_c_near_the_commit_loses_no_share(start_cluster):
    """A frozen node delays the last share until the catalog is frozen, so that the signal meets its commit."""
    cluster = start_cluster(nodes=3)
    command = ["ingest", "phantom:1", "--dims", "200,200,9", "--name", "a", "--share"]
    cluster(*command, "0/2")
    members = [cluster.etcd_pid(node) for node in range(3)]
    freeze(cluster.pid(2))
    with cluster.popen(*command, "1/2", stdout=subprocess.PIPE) as last:
        try:
            wait_until(lambda: not any(draft["missing_shares"] for draft in drafts(cluster, "a")), 120)
            time.sleep(0.1)
            freeze(*members)
            os.kill(cluster.pid(2), signal.SIGCONT)
            time.sleep(1)
            last.send_signal(signal.SIGINT)
            time.sleep(0.5)
        finally:
            cluster.resume(0, 1, 2)
        last.communicate(timeout=60)
    wait_until(lambda: cluster("status", "--check", status=None).returncode == 0, 60)
    assert cluster.json(*command, "1/2")["version"] == 1
