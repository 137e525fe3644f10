"""The levels of a wide stack and of a thick CT keep their slices apart, through every client."""

import json

import numpy as np
import numpy_model
import pytest
from scans import sliced
from test_pictures import both
from test_python import mt

SCANS = {"stack": ((8, 2048, 2048), {}), "ct": ((40, 512, 512), {"affine": np.diag([0.7, 0.7, 5, 1])})}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(gateway=True)


@pytest.fixture(scope="module", params=SCANS)
def stored(cluster, request):
    """A scan whose slice z has values from 500 z to 500 z + 99, with its voxels and those of level 2."""
    shape, geometry = SCANS[request.param]
    voxels = np.random.default_rng(1).integers(0, 100, shape, "uint16")
    voxels += 500 * np.arange(shape[0], dtype="uint16")[:, None, None]
    client = mt.connect(cluster.dir)
    client.ingest(request.param, voxels, **geometry)
    return client.open(request.param), voxels, numpy_model.halved(numpy_model.halved(voxels, "xy"), "xy")


def test_an_overview_shows_one_slice_from_few_extents(cluster, stored):
    scan, voxels, _ = stored
    step = voxels.shape[1] // 128
    for z in range(2, 6):
        plane = {"origin": (step / 2, step / 2, z), "u": (step, 0, 0), "v": (0, step, 0), "size": (128, 128)}
        pixels, answer, _ = both(cluster, scan.name, **plane, level="auto")
        assert 2 ** answer["level"] == step
        assert (pixels // 500 == z).all()
        assert answer["extents"] <= 25


def test_a_cut_of_a_level_follows_the_definition(cluster, stored):
    scan, voxels, _ = stored
    axes = cluster.json("info", scan.name)["halved_axes"]
    assert set(axes) == {"xy"}
    plane = {"origin": (90.3, 70.1, 0.4), "u": (3.1, 1.2, 0.03), "v": (-1.1, 2.9, 0.05), "size": (90, 70)}
    for more in {}, {"slab": "mean", "samples": 3, "w": (1, 2, 0.7)}:
        pixels, _ = sliced(cluster, scan.name, **plane, **more, level=2)
        assert np.array_equal(pixels, numpy_model.cut(voxels, **plane, **more, level=2, halved_axes=axes))


def test_a_level_in_python_has_every_slice(stored):
    scan, _, expected = stored
    level = scan.levels[2]
    assert np.array_equal(level[...], expected)
    plane = mt.Plane(origin=(0, 0, 5), u=(1, 0, 0), v=(0, 1, 0), size=level.info.dims[:2])
    assert np.array_equal(level.slice(**plane), expected[5])
    assert np.array_equal(level.slice(**plane, slab="max", thickness_voxels=2), expected[6])
    if scan.name == "ct":
        assert np.array(level.info.affine) @ [0, 0, 5, 1] == pytest.approx([1.05, 1.05, 25, 1])
        assert level.info.spacing == pytest.approx((2.8, 2.8, 5))


def test_an_exported_level_has_every_slice(cluster, stored, tmp_path):
    scan, _, expected = stored
    cluster("export", scan.name, "-o", tmp_path / "a.zarr")
    datasets = json.loads((tmp_path / "a.zarr/.zattrs").read_text())["multiscales"][0]["datasets"]
    scales = [np.array(dataset["coordinateTransformations"][0]["scale"]) for dataset in datasets]
    assert scales[2] / scales[0] == pytest.approx([1, 4, 4])
    cluster("ingest", tmp_path / "a.zarr/2", "--name", f"{scan.name}-2")
    assert np.array_equal(mt.connect(cluster.dir).open(f"{scan.name}-2")[...], expected)


@pytest.mark.parametrize("thickness", [{"thickness_voxels": 6}, {}])
@pytest.mark.parametrize("slab", ["max", "mean"])
def test_an_oblique_slab_of_a_level_is_that_of_its_copy(cluster, stored, slab, thickness):
    level = stored[0].levels[2]
    plane = {"origin": (30, 10, 1), "u": (0, 1, 0), "v": (0.5, 0, 0.5), "size": (20, 12), **thickness}
    with mt.connect(cluster.dir) as client:
        copy = client.ingest(f"copy of {level.name}", level, replace=True)
        np.testing.assert_allclose(level.slice(slab=slab, **plane), copy.slice(slab=slab, **plane), atol=1)


def test_the_first_of_the_levels_never_cuts_another(cluster):
    with mt.connect(cluster.dir) as client:
        scan = client.ingest("deep", np.zeros((2100, 4, 4), "uint8"))
        assert scan.slice(slab="max").level > 0
        assert scan.levels[0].slice(slab="max").level == 0
