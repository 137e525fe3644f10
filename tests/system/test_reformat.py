"""Curved reformats through the command, Python and HTTP: exact, true to their geometry, and under faults."""

import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import numpy_model
import pytest
import reformat_model
import test_python
from conftest import wait_until
from test_python import DIMS, mt
from web import Gateway

AFFINE = np.array([[-0.5, 0.1, 0, 10], [0, 0.6, 0.2, -20], [0.05, 0, 1.5, 30], [0, 0, 0, 1]])
STEPS = AFFINE[:3, :3].T
PATH = [(5, 10, 3), (40.5, 60, 30), (120, 50.25, 50), (100, 120, 70), (30, 90, 99)]

client, volume = test_python.client, test_python.volume


def expected(volume, path, steps=STEPS, *, interp="linear", fill=0, level=0, **shape):
    rows, columns = reformat_model.rows(path, steps, **shape)
    for _ in range(level):
        volume = numpy_model.halved(volume)
    rows = np.rint(np.ldexp(rows, 24 - level)).astype(int)
    points = rows[:, :1] + np.arange(columns)[:, None] * rows[:, 1:] + (2**23 >> level) - 2**23
    values, inside = numpy_model._sample(volume, points, interp)
    return np.where(inside.reshape(inside.shape + (1,) * (volume.ndim - 3)), values, fill).astype(
        volume.dtype
    )


def flat(path):
    return np.ravel(path).tolist()


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(gateway=True)


@pytest.fixture(scope="module")
def scan(client, volume):
    return client.ingest("noise", volume, affine=AFFINE)


@pytest.mark.parametrize(
    "options",
    [
        {"width": 40},
        {"width": 300, "pixel": 0.7, "angle": -112.5, "fill": -9},
        {"width": 30, "pixel": 2, "level": 1, "interp": "nearest"},
        {"size": (300, 400), "pixel": 0.01, "start": 70, "offset": 3, "angle": 400},
        {"size": (1, 900), "start": -30},
    ],
)
def test_every_way_gives_the_defined_bytes(cluster, scan, volume, options, tmp_path):
    want = expected(volume, PATH, **options)
    image = scan.slice(path=np.array(PATH), **options)
    assert np.array_equal(image, want)
    assert image.affine is None

    flags = [
        f"--{key}={'{}x{}'.format(*value) if key == 'size' else value}" for key, value in options.items()
    ]
    np.savetxt(tmp_path / "path.txt", PATH)
    np.savetxt(tmp_path / "path.csv", PATH, '"%g"', ",")
    for path in (
        tmp_path / "path.txt",
        tmp_path / "path.csv",
        ";".join(",".join(map(str, point)) for point in PATH),
    ):
        answer = cluster.json("slice", "noise", "--path", path, *flags, "-o", tmp_path / "out.npy")
        assert np.array_equal(np.load(tmp_path / "out.npy"), want)
        assert (answer["size"], answer["origin"]) == (list(want.shape[::-1]), None)

    gateway = Gateway.of(cluster)
    with mt.connect(gateway.url, token=gateway.token) as remote:
        assert np.array_equal(remote.open("noise").slice(path=np.array(PATH), **options), want)
    web = {"viewport" if key == "size" else key: value for key, value in options.items()}
    answer = gateway.slice("noise", path=flat(PATH), **web)
    assert (answer.body, answer.headers["Microtome-Size"]) == (want.tobytes(), "{1},{0}".format(*want.shape))
    if "size" in options:
        with gateway.stream() as stream:
            answer = stream.slice("noise", id=1, path=flat(PATH), **web)
        assert (answer["pixels"], answer["curved"]) == (want.tobytes(), True)


@pytest.mark.parametrize("voxel_type", numpy_model.DTYPES)
def test_each_type_along_a_dense_path_with_repeated_points(client, voxel_type):
    volume = numpy_model.noise(voxel_type, 2, (70, 66, 40))
    t = np.linspace(0, 20, 600).repeat(2)
    helix = np.stack([35 + 25 * np.cos(t), 33 + 25 * np.sin(t), 2 * t], axis=1)
    image = client.ingest(voxel_type, volume).slice(path=helix, width=45, angle=30)
    assert np.array_equal(image, expected(volume, helix, None, width=45, angle=30))


def test_a_straight_path_gives_the_stored_voxels(client, volume):
    scan = client.ingest("plain", volume)
    path = [(70, 10, 40), (70, 50, 40), (70, 110, 40)]
    assert np.array_equal(scan.slice(path=path, width=21), volume[40, 10:111, 60:81])
    assert np.array_equal(scan.slice(path=path, width=21, angle=90), volume[50:29:-1, 10:111, 70].T)


def test_a_bent_tube_comes_out_straight_and_to_scale_at_any_angle(client):
    """A ring of radius 30 mm and thickness 8 mm, in voxels that are far from cubes."""
    affine = np.array([[0.5, 0, 0, -40], [0, 0.8, 0, -40], [0, 0, 1.25, -10], [0, 0, 0, 1]])
    z, y, x = np.indices((17, 101, 161)) * np.array([1.25, 0.8, 0.5])[:, None, None, None]
    from_line = np.hypot(np.hypot(x - 40, y - 40) - 30, z - 10).astype(np.float32)
    scan = client.ingest("ring", from_line, affine=affine)
    turns = np.radians(np.arange(0, 271, 30))
    path = np.stack([30 * np.cos(turns), 30 * np.sin(turns), 0 * turns], axis=1)
    for angle in 0, 37, 90:
        image = scan.slice(path=path, mm=True, width=16.5, pixel=0.5, angle=angle)
        assert abs(len(image) * 0.5 - 45 * np.pi) < 1
        assert np.allclose(image, abs(np.arange(-16, 17) * 0.5), atol=0.45)
        middles = (image.rows[:, 0] + 16 * image.rows[:, 1]) @ affine[:3, :3].T + affine[:3, 3]
        assert np.allclose(np.linalg.norm(middles, axis=1), 30, atol=0.02)


def test_the_level_follows_the_pixel(client, volume):
    scan = client.ingest("levels", volume)
    with pytest.raises(mt.InvalidError, match="level"):
        scan.levels[1].slice(path=PATH, width=40)
    assert [scan.slice(path=PATH, width=40, pixel=pixel, level="auto").level for pixel in (1, 2)] == [0, 1]


@pytest.mark.parametrize(
    ("path", "options", "reason"),
    [
        ([(1, 2, 3)], {}, "too short"),
        ([(1, 2, 3)] * 3, {}, "too short"),
        ([(1, 2, 3), (1, 2, 3.01)], {}, "too short"),
        ([(0, 0, 0), (0, 0, 20000)], {}, "too long"),
        (PATH, {"pixel": 1e-300}, "too long"),
        ([(k, 0, 0) for k in range(2049)], {}, "too long|header"),
        ([(0, 0, 0), (1, np.nan, 0)], {}, "point 2 .* finite"),
        ([(0, 0, 0), (1, 1, 1), (-np.inf, 0, 0)], {}, "point 3 .* finite"),
        ([(0, 0, 0), (1e300, 0, 0)], {}, "point 2 is beyond"),
        ([(0, 0, 0), (9, 0, 0), (0, 0, 0)], {}, "straight back"),
        (PATH, {"angle": np.inf}, "finite"),
        (PATH, {"offset": 1e12}, "beyond the limit"),
        (PATH, {"width": 1e9}, "each side must be"),
        (PATH, {"width": -1}, "width must be above 0"),
        (PATH, {"slab": "max", "thickness": 3}, "cannot be a slab"),
        (PATH, {"view": "axial"}, "does not go with"),
    ],
)
def test_a_bad_path_is_refused_with_its_reason(cluster, scan, path, options, reason, tmp_path):
    options = {"width": 20} | options
    with pytest.raises(mt.InvalidError, match=reason) as refusal:
        scan.slice(path=path, **options)
    flags = [f"--{key}={value}" for key, value in options.items()]
    points = ",".join(map(str, flat(path)))
    done = cluster("slice", "noise", f"--path={points}", *flags, "-o", tmp_path / "out.raw", status=2)
    answer = Gateway.of(cluster).slice("noise", path=points, **options)
    assert answer.status in (400, 431)
    for message in done.stderr, json.loads(answer.body)["message"]:
        refusal.value.args = (message,)
        refusal.match(reason)
    assert not (tmp_path / "out.raw").exists()


def test_reformats_are_whole_and_of_one_version_while_the_scan_is_replaced(client):
    volumes = [numpy_model.noise("uint16", seed, DIMS) for seed in (1, 2)]
    scan = client.ingest("replaced", volumes[0])
    wants = [expected(volume, PATH, None, width=90) for volume in volumes]
    versions = []
    with ThreadPoolExecutor() as pool:
        writer = pool.submit(
            lambda: [client.ingest("replaced", volumes[k % 2], replace=True) for k in (1, 2, 3)]
        )
        while not writer.done() or versions[-1] < 4:
            for image in scan.slices([{"path": PATH, "width": 90}] * 4):
                assert np.array_equal(image, wants[(image.version - 1) % 2])
                versions.append(image.version)
    assert len(writer.result()) == 3
    assert versions == sorted(versions)


@pytest.mark.timed
def test_one_lost_node_costs_nothing_and_lost_copies_fail_in_time(start_cluster, volume):
    cluster = start_cluster(nodes=5)
    scan = mt.connect(cluster.dir).ingest("noise", volume, affine=AFFINE)
    asked = [{"path": PATH, "width": 200, "angle": angle} for angle in (0, 60, 120)]
    wants = [expected(volume, **each) for each in asked]
    with ThreadPoolExecutor() as pool:
        killer = pool.submit(cluster.kill, 4)
        for count, image in enumerate(scan.slices(itertools.cycle(asked))):
            assert np.array_equal(image, wants[count % 3])
            if count > 30 and killer.done():
                break
    assert np.array_equal(scan.slice(**asked[0]), wants[0])

    cluster.kill(3, 2, 1)
    began = time.monotonic()
    with pytest.raises(mt.UnavailableError):
        scan.slice(**asked[0])
    assert time.monotonic() - began < 2

    def comes_back():
        try:
            return np.array_equal(scan.slice(**asked[1]), wants[1]) or pytest.fail("wrong pixels")
        except mt.UnavailableError:
            return False

    cluster.up()
    wait_until(comes_back)
