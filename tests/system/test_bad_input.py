"""Bad input gets one clear line and the right exit status, and changes nothing."""

import gzip
import shlex

import numpy_model
import pytest
from scans import ingest_array

PLANE = "--origin 0,0,0 --u 1,0,0 --v 0,1,0 --size 8x8"
CASES = [
    ("ingest short.raw --name new --dims 90,80,70 --type int16", 2, "short.raw"),
    ("ingest whole.raw --name new --dims 90,80,69 --type int16", 2, "whole.raw"),
    ("ingest short.nii --name new", 2, "short.nii"),
    ("ingest short.nii.gz --name new", 2, "short.nii.gz"),
    ("ingest short.nii.gz --name old --replace", 2, "short.nii.gz"),
    ("ingest absent.nii --name new", 2, "absent.nii"),
    ("ingest whole.raw --name new", 2, "--dims"),
    ("ingest whole.raw --name new --dims 90,80 --type int16", 2, "X,Y,Z"),
    ("ingest whole.raw --name new --dims 90,80,-70 --type int16", 2, "X,Y,Z"),
    ("ingest whole.raw --name new --dims 90,80,70 --type int64", 2, "int64"),
    ("ingest phantom:1 --name new --dims 0,8,8", 2, "each side"),
    ("ingest phantom:1 --name new --dims 1000000,1000000,1000000", 2, "too large"),
    ("ingest phantom:x --name new --dims 8,8,8", 2, "seed"),
    ("ingest phantom:1 --name new", 2, "--dims"),
    ("ingest phantom:1 --name new --dims 8,8,8 --spacing 1,0,-1", 2, "spacing"),
    ("ingest phantom:1 --dims 8,8,8", 2, "--name"),
    ("ingest phantom:1 --name a/b --dims 8,8,8", 2, "slashes"),
    ("ingest phantom:1 --name '' --dims 8,8,8", 2, "name"),
    ("ingest phantom:1 --name old --dims 8,8,8", 2, "replace"),
    ("slice old --origin 0,0,0 --u 1,0,0 --v -2,0,0 --size 8x8 -o out.raw", 2, "parallel"),
    ("slice old --origin nan,0,0 --u 1,0,0 --v 0,1,0 --size 8x8 -o out.raw", 2, "finite"),
    ("slice old --origin 1e9,0,0 --u 1,0,0 --v 0,1,0 --size 8x8 -o out.raw", 2, "origin"),
    ("slice old --origin 0,0,0 --u 1,0,0 --v 0,1,0 --size 0x8 -o out.raw", 2, "width"),
    ("slice old --origin 0,0,0 --u 1,0,0 --v 0,1,0 --size 16385x8 -o out.raw", 2, "16384"),
    ("slice old --origin 0,0,0 --u 1,0,0 -o out.raw", 2, "go together"),
    ("slice old --normal 0,0,0 -o out.png", 2, "normal"),
    ("slice old --view axial -o out.png", 2, "orientation"),
    (f"slice old {PLANE} --level 9 -o out.raw", 2, "level"),
    (f"slice old {PLANE} --fill 40000 -o out.raw", 2, "fill"),
    (f"slice old {PLANE} --slab max --samples 3 -o out.raw", 2, "samples"),
    (f"slice old {PLANE} --interp cubic -o out.raw", 2, "cubic"),
    (f"slice old {PLANE} -o out.jpg", 2, ".png"),
    (f"slice old {PLANE} --trace trace.json -o absent/out.raw", 2, "absent"),
    (f"slice new {PLANE} -o out.raw", 4, "new"),
    ("export new -o out.raw", 4, "new"),
    ("export old -o out.raw --start 89,0,0 --size 2,1,1", 2, "box"),
    ("export old -o out.doc", 2, ".nii"),
    ("info new", 4, "new"),
    ("info ../old", 2, "slashes"),
    ("rm new", 4, "new"),
]


@pytest.fixture(scope="module")
def folder(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("inputs")
    volume = numpy_model.noise("int16", 1, (90, 80, 70))
    ingest_array(cluster, "old", volume)
    cluster("export", "old", "-o", folder / "whole.nii")
    nifti = (folder / "whole.nii").read_bytes()
    (folder / "whole.raw").write_bytes(volume.tobytes())
    (folder / "short.raw").write_bytes(volume.tobytes()[:-1])
    (folder / "short.nii").write_bytes(nifti[:-1])
    (folder / "short.nii.gz").write_bytes(gzip.compress(nifti)[:-100_000])
    return folder


def assert_one_line(done, words):
    assert done.stdout == ""
    assert len(done.stderr.splitlines()) == 1
    assert words in done.stderr


@pytest.mark.parametrize(("command", "status", "words"), CASES)
def test_refusal(cluster, folder, command, status, words):
    before = cluster.json("ls"), set(folder.iterdir())
    assert_one_line(cluster(*shlex.split(command), status=status, cwd=folder), words)
    assert (cluster.json("ls"), set(folder.iterdir())) == before


def test_a_cluster_that_is_not_running(start_cluster, tmp_path):
    stopped = start_cluster(nodes=3)
    stopped.down()
    commands = ["ingest phantom:1 --name a --dims 8,8,8", f"slice a {PLANE} -o a.raw", "export a -o a.raw"]
    for command in [*commands, "ls", "info a", "rm a"]:
        assert_one_line(stopped(*command.split(), status=3, cwd=tmp_path), "microtome: ")
    assert not list(tmp_path.iterdir())
