"""Inputs and requests whose cost or whose message once went out of all proportion."""

import itertools
import json
import re
import resource
import struct
import zlib

import numpy as np
import numpy_model
import pytest
from protocol import call
from scans import exported
from test_python import mt


def write_zarr(folder, volume, chunk):
    folder.mkdir()
    array = {
        "zarr_format": 2,
        "shape": volume.shape,
        "chunks": chunk,
        "dtype": volume.dtype.str,
        "order": "C",
    }
    array |= {"compressor": {"id": "zlib"}, "fill_value": 0, "filters": None}
    (folder / ".zarray").write_text(json.dumps(array))
    padded = np.pad(volume, [(0, side) for side in chunk])
    for key in itertools.product(
        *(range(-(-size // side)) for size, side in zip(volume.shape, chunk, strict=True))
    ):
        box = tuple(slice(at * side, (at + 1) * side) for at, side in zip(key, chunk, strict=True))
        (folder / ".".join(map(str, key))).write_bytes(zlib.compress(padded[box].tobytes(), 1))


def bytes_read(cluster, *command):
    """What the command reads from its input and from temporary files, as the kernel counts it."""

    def count():
        with open("/proc/self/io") as counts:  # It takes in the children that have ended.
            return int(counts.readline().split()[1])

    before = count()
    cluster(*command)
    return count() - before


@pytest.mark.parametrize("chunk", [(66, 128, 128), (20, 250, 250)])
def test_chunks_are_decoded_once_though_a_layer_does_not_fit(cluster, tmp_path, chunk):
    volume = numpy_model.noise("uint16", 1, (700, 270, 70))
    write_zarr(tmp_path / "a.zarr", volume, chunk)
    read = bytes_read(cluster, "ingest", tmp_path / "a.zarr", "--name", "a", "--replace", "--memory-mb", 100)
    assert exported(cluster, "a") == volume.tobytes()
    assert read < 4 * volume.nbytes


def test_deflated_frames_are_inflated_once(cluster, tmp_path):
    def element(group, number, vr, value):
        return struct.pack("<HH2s" + ("xxI" if vr == b"OW" else "H"), group, number, vr, len(value)) + value

    volume = numpy_model.noise("uint16", 2, (128, 128, 300))
    body = element(0x28, 8, b"IS", b"300 ")
    for number, value in (0x10, 128), (0x11, 128), (0x100, 16):
        body += element(0x28, number, b"US", struct.pack("<H", value))
    body += element(0x7FE0, 0x10, b"OW", volume.tobytes())
    head = bytes(128) + b"DICM" + element(2, 0x10, b"UI", b"1.2.840.10008.1.2.1.99")
    (tmp_path / "a.dcm").write_bytes(head + zlib.compress(body, 1, -15))
    assert bytes_read(cluster, "ingest", tmp_path / "a.dcm", "--name", "frames") < 8 * volume.nbytes
    assert exported(cluster, "frames") == volume.tobytes()


def test_long_json_and_long_file_patterns_are_cheap(microtome, tmp_path):
    write_zarr(tmp_path / "a.zarr", np.zeros((8, 8, 8), "u1"), (8, 8, 8))
    (tmp_path / "a.zarr/.zattrs").write_text(json.dumps({"[": '\\"[' * 99, "list": [{"a": 1}] * 200_000}))
    header = "NRRD0004\ntype: uint8\ndimension: 3\nsizes: 1 1 1000000\nencoding: raw\n"
    (tmp_path / "a.nhdr").write_text(header + "data file: a%0255d.raw 1 1000000 1\n")

    def limit():  # The first once took minutes.
        resource.setrlimit(resource.RLIMIT_CPU, (30, 30))

    microtome("ingest", tmp_path / "a.zarr", "--dry-run", preexec_fn=limit)
    microtome("ingest", tmp_path / "a.nhdr", "--dry-run", preexec_fn=limit, status=2)


def test_a_sparse_grid_reads_few_extents_and_a_box_is_cached(cluster):
    cluster("ingest", "phantom:1", "--name", "wide", "--dims", "410,410,210")
    scan = mt.connect(cluster.dir).open("wide")

    def counters(node):
        text = call(cluster, node, "node.metrics", {})["text"]
        names = "tiles", "cache_hits", "cache_misses"
        return np.array(
            [sum(map(int, re.findall(rf"(?m)^microtome_{name}_total (\d+)", text))) for name in names]
        )

    before = sum(map(counters, range(cluster.nodes)))
    (voxels,) = {scan[::100, ::100, ::100].size for _ in range(10)}
    extents, hits, misses = sum(map(counters, range(cluster.nodes))) - before
    # The scan has 18 times as many extents as the grid has voxels. Either holder of each may be asked, or both.
    assert 10 * voxels <= extents <= 2 * 10 * voxels
    assert misses >= voxels
    assert hits >= (10 - 2) * voxels


@pytest.mark.parametrize("control", "\x1b\n\x9b\x85\u2028\u202e")
def test_controls_reach_neither_names_nor_the_terminal(cluster, tmp_path, control):
    folder = tmp_path / f"a{control}b.zarr"
    write_zarr(folder, np.zeros((8, 8, 8), "u1"), (8, 8, 8))
    cluster("ingest", "phantom:1", "--dims", "8,8,8", "--name", "plain", "--replace")
    commands = [
        ("ingest", folder, "--dry-run"),
        ("ingest", folder / "absent", "--dry-run"),
        ("export", "plain", "-o", folder / "absent/a.raw"),
        ("ls", "--cluster", folder),
        ("ingest", folder, "--name", folder.name),
    ]
    for command in commands:
        done = cluster(*command, status=None)
        assert f"a{control}b" not in done.stdout + done.stderr, command
    assert done.returncode == 2


def test_a_client_files_fault_is_named_without_its_token(microtome, tmp_path):
    (tmp_path / "a.json").write_text('{"format": 1,\n"token": "secret\n}')
    message = microtome("ls", "--cluster", tmp_path / "a.json", status=2).stderr
    assert ("line 3" in message, "secret" in message) == (True, False)


def test_an_admin_with_a_prefix_may_call_nothing_of_the_whole_clusters(cluster):
    token = cluster.json("token", "create", "confined", "--role", "admin", "--prefix", "a")["token"]
    for method in "cache.drop", "node.usage", "catalog.card", "catalog.health", "token.list":
        with pytest.raises(AssertionError, match="limited to a prefix"):
            call(cluster, 0, method, {}, token)
