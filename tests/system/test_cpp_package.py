"""The installed C++ library is enough to build and run the example."""

import subprocess
from pathlib import Path

import numpy_model
import pytest
from conftest import BINARY

BUILD = BINARY.parents[1]


@pytest.mark.skipif(not (BUILD / "lib/libmicrotome.so").exists(), reason="this build has no shared library")
def test_the_example_builds_against_the_installed_package(cluster, tmp_path):
    example = Path(__file__).parents[2] / "examples/cpp"
    for arguments in (
        ["--install", BUILD, "--component", "library", "--prefix", tmp_path / "prefix"],
        ["-S", example, "-B", tmp_path, "-GNinja", f"-DCMAKE_PREFIX_PATH={tmp_path}/prefix"],
        ["--build", tmp_path],
    ):
        subprocess.run(["cmake", *arguments], check=True)
    cluster("ingest", "phantom:3", "--name", "a", "--dims", "90,80,70", "--spacing", "1,1,2")
    pixels = subprocess.check_output([tmp_path / "cut_slice", "a"], env=cluster.env)
    volume = numpy_model.phantom(3, (90, 80, 70))
    assert pixels == numpy_model.cut(volume, (0, 0, 17.5), (1, 0, 0), (0, 1, 0.5), (90, 80)).tobytes()
    subprocess.run([tmp_path / "save_files", "a"], env=cluster.env, cwd=tmp_path, check=True)
    cluster("slice", "a", "--normal", "0,0,1", "--pixel", 2, "--slab", "max", "-o", tmp_path / "command.nii")
    cluster("export", "a", "--level", 1, "-o", tmp_path / "command.nrrd")
    assert (tmp_path / "slab.nii").read_bytes() == (tmp_path / "command.nii").read_bytes()
    assert (tmp_path / "coarse.nrrd").read_bytes() == (tmp_path / "command.nrrd").read_bytes()
