"""Default pictures hide nothing, and say where their pixels are: through the command and HTTP alike."""

import io
import json

import numpy as np
import pytest
from PIL import Image
from scans import as_options, exported, ingest_array, oblique_plane, sliced
from web import Gateway, query

BRAIN = "/usr/share/mricron/templates/ch2.nii.gz"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(gateway=True)


def served(cluster, name, accept="application/x-npy", **plane):
    if "size" in plane:
        plane["viewport"] = plane.pop("size")
    plane = {key: value if np.isscalar(value) else np.ravel(value).tolist() for key, value in plane.items()}
    answer = Gateway.of(cluster).get(f"/v1/scans/{name}/slice?{query(**plane, accept=accept)}")
    assert answer.status == 200, answer.body
    body = io.BytesIO(answer.body)
    return np.array(Image.open(body)) if accept == "image/png" else np.load(body), answer.headers


def both(cluster, name, **plane):
    """The pixels on which the command and the gateway agree, with what each says of them."""
    pixels, answer = sliced(cluster, name, **{key.replace("_", "-"): value for key, value in plane.items()})
    over_http, headers = served(cluster, name, **plane)
    assert (over_http.dtype, over_http.tobytes()) == (pixels.dtype, pixels.tobytes())
    return pixels, answer, headers


def test_a_slab_takes_in_every_layer_or_says_that_it_is_coarse(cluster):
    spots = np.zeros((1500, 1, 1500), "int16")
    spots[range(1500), 0, range(1500)] = 1000
    ingest_array(cluster, "spots", spots, "--spacing", "1,1,2")
    for centre, layers in (700, 4), (700.5, 7), (700.3, 600), (3, 20):
        plane = {"origin": (0, 0, centre), "u": (1, 0, 0), "v": (0, 1, 0), "size": (1500, 1), "slab": "max"}
        for thickness in {"thickness": 2 * layers}, {"thickness_voxels": layers}:
            pixels, answer, headers = both(cluster, "spots", **plane, **thickness)
            assert np.array_equal(pixels[0], 1000 * (abs(np.arange(1500) - centre) <= layers / 2))
            assert (answer["coarse"], headers["Microtome-Coarse"]) == (False, "false")
    _, answer, headers = both(cluster, "spots", **plane, thickness=9000)
    assert (answer["coarse"], headers["Microtome-Coarse"]) == (True, "true")


def test_wide_labels_survive_and_are_not_blended(cluster):
    ids = np.uint32([0, 16_777_217, 614_454_277, 2**32 - 1])
    atlas = np.random.default_rng(1).choice(ids, (40, 50, 70))
    assert ingest_array(cluster, "atlas", atlas, "--labels")["type"] == "uint32"
    assert exported(cluster, "atlas") == atlas.tobytes()
    plane = oblique_plane(atlas, 1)
    for more in {}, {"level": 1}, {"slab": "max", "thickness_voxels": 2}:
        assert np.array_equal(np.unique(both(cluster, "atlas", **plane, **more)[0]), ids)
    assert len(np.unique(both(cluster, "atlas", **plane, interp="linear")[0])) > 100


def test_a_sheet_among_nan_shows_unless_linear_is_named(cluster):
    masked = np.full((9, 9, 9), np.nan, "float32")
    masked[:, :, 4] = 5
    ingest_array(cluster, "masked", masked)
    plane = {"origin": (0.05, 0.05, 4), "u": (0.1, 0, 0), "v": (0, 0.1, 0), "size": (80, 80)}
    assert (both(cluster, "masked", **plane)[0] == 5).sum() == 800
    assert np.isnan(both(cluster, "masked", **plane, interp="linear")[0]).all()


def test_the_outside_of_a_png_is_black_unless_a_fill_is_given(cluster):
    ingest_array(cluster, "water", np.zeros((9, 9, 9), "int16"))
    plane = {"origin": (-1, 0, 0), "u": (1, 0, 0), "v": (0, 1, 0), "size": (2, 1), "window": (0, 400)}
    assert served(cluster, "water", "image/png", **plane)[0].tolist() == [[0, 128]]
    assert served(cluster, "water", "image/png", **plane, fill=0)[0].tolist() == [[128, 128]]


@pytest.mark.parametrize("slab", [{}, {"slab": "max", "samples": 3, "w": (4, 0, 1)}])
def test_the_outside_is_black_even_if_no_stored_value_is(cluster, tmp_path, slab):
    ingest_array(cluster, "unsigned", np.zeros((9, 9, 2), "uint16"), "--replace")
    plane = {
        "origin": (-5, -1, 4),
        "u": (1, 0, 0),
        "v": (0, 1, 0),
        "size": (12, 2),
        "window": (0, 400),
        **slab,
    }
    inside = [0, 1, 1, 0, 0, 1, 1, 0, 0, 1, 1, 0] if slab else [0] * 5 + [1, 1] + [0] * 5
    expected = [[0] * 12, [128 * flag for flag in inside]]
    assert served(cluster, "unsigned", "image/png", **plane)[0].tolist() == expected
    cluster("slice", "unsigned", *as_options(plane), "-o", tmp_path / "a.png")
    assert np.array(Image.open(tmp_path / "a.png")).tolist() == expected
    assert served(cluster, "unsigned", "image/png", **plane, fill=0)[0].min() == 128


def test_pixels_come_with_their_place_in_the_patient(cluster):
    cluster("ingest", BRAIN, "--name", "brain")
    plane = {"view": "coronal", "position": 12, "pixel": 4, "level": "auto"}
    pixels, answer, headers = both(cluster, "brain", **plane)
    affine = np.array(answer["pixel_affine"])
    assert answer["level"] == 2
    assert np.array_equal(json.loads(f"[{headers['Microtome-Affine']}]"), affine.ravel())
    assert json.loads(f"[{headers['Microtome-Plane']}]") == answer["origin"] + answer["u"] + answer["v"]
    assert np.allclose(affine[:3, :3].T, [[4, 0, 0], [0, 0, -4], [0, 1, 0]])
    middle = (np.array(pixels.shape[::-1]) - 1) / 2
    assert np.allclose(affine @ [*middle, 0, 1], [0, 12, 19, 1])


def test_a_curved_png_is_black_just_where_it_is_outside_the_scan(cluster, tmp_path):
    ingest_array(cluster, "tall", np.full((60, 12, 12), 100, "int16"))
    curve = {"path": (3, 5, 0, 6, 6, 30, 8, 4, 59), "width": 20}
    inside = served(cluster, "tall", **curve)[0] == 100
    assert inside[20:].any()
    assert not inside.all()
    assert np.array_equal(served(cluster, "tall", "image/png", **curve, window=(0, 400))[0] > 0, inside)
    cluster("slice", "tall", *as_options(curve), "--window=0,400", "-o", tmp_path / "a.png")
    assert np.array_equal(np.array(Image.open(tmp_path / "a.png")) > 0, inside)


def test_a_slab_through_the_whole_scan_is_of_the_full_resolution(cluster):
    voxels = np.zeros((9, 130, 130), "int16")
    voxels[4, 40, 40] = 3000
    ingest_array(cluster, "speck", voxels)
    plane = {"origin": (0, 0, 4), "u": (2, 0, 0), "v": (0, 2, 0), "size": (65, 65), "slab": "max"}
    for thickness in {}, {"thickness": np.inf}, {"thickness_voxels": np.inf}:
        pixels, answer, _ = both(cluster, "speck", **plane, **thickness)
        assert (pixels.max(), answer["level"]) == (3000, 0)
