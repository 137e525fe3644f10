"""3-D views through the command, Python and HTTP. tests/client/render_test.cpp compares them with the reference."""

import contextlib
import io
import re
import select

import numpy as np
import protocol
import pytest
from conftest import wait_until
from PIL import Image
from scans import assert_maximum, rendered
from test_python import mt
from web import Gateway, query

CENTRE, RADIUS, SPECK = (110, 130, 80), 60, (201, 33, 140)
EYE = (0.5, -1, 0.3)


def ball():
    """In Hounsfield units: bone in air, and one bright voxel."""
    z, y, x = np.indices((156, 249, 249), sparse=True)
    depth = RADIUS - np.sqrt((x - CENTRE[0]) ** 2 + (y - CENTRE[1]) ** 2 + (z - CENTRE[2]) ** 2)
    volume = (np.clip(depth * 900, -1000, 900) + (x * 7 + y * 13 + z * 29) % 16).astype("<i2")
    volume[SPECK[::-1]] = 3000
    return volume


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(disks=1, gateway=True)
    with mt.connect(cluster.dir) as client:
        client.ingest("ball", ball(), spacing=(1, 1, 1), unit="HU")
    return cluster


@pytest.fixture(scope="module")
def gateway(cluster):
    return Gateway.of(cluster)


@pytest.fixture(params=["nodes", "gateway"])
def client(request, cluster, gateway):
    with (
        mt.connect(cluster.dir)
        if request.param == "nodes"
        else mt.connect(gateway.url, token=gateway.token) as made
    ):
        yield made


def ask(gateway, **params):
    return gateway.get(f"/v1/scans/ball/render?{query(**params)}")


def test_every_client_gives_one_picture(cluster, client, tmp_path):
    scan = client.open("ball")
    options = {"preset": "translucent", "size": (90, 70), "pixel": 2.5, "step": 1, "depth": 3}
    clip = {"clip-start": (0, 100, 0), "clip-size": (249, 100, 156)}
    expected = rendered(cluster, "ball", **options, **clip, **{"from": EYE})
    view = options | {"eye": EYE, "clip_start": (0, 100, 0), "clip_size": (249, 100, 156)}
    picture = scan.render(**view)
    assert picture.any() and np.array_equal(picture, expected)
    assert (picture.version, picture.level, picture.coarse, picture.pixel) == (1, 1, False, 2.5)
    middle = np.add(picture.origin, np.multiply(picture.u, 44.5) + np.multiply(picture.v, 34.5))
    assert np.allclose(middle, (124, 124, 77.5)) and np.allclose(
        picture.ray, -np.divide(EYE, np.linalg.norm(EYE))
    )
    scan.save_rendering(tmp_path / "a.png", **view)
    assert np.array_equal(Image.open(tmp_path / "a.png"), expected[..., :3])
    coarse = scan.render(**view, coarse=True)
    assert (coarse.shape, coarse.level, coarse.coarse, coarse.pixel) == ((35, 45, 4), 2, True, 5)
    assert scan.render(**view, level=2).coarse
    red = scan.render(curve=[(0, 0, 1, 0, 0), (100, 1, 1, 0, 0)], lit=False, size=(9, 9))
    assert red[4, 4].tolist() == [255, 0, 0, 255]


def test_a_click_finds_the_surface_or_the_brightest_voxel(client):
    scan = client.open("ball")
    point = scan.pick(20, 30, eye=EYE, size=(64, 64), pixel=2, centre=CENTRE)
    assert abs(np.linalg.norm(np.subtract(point, CENTRE)) - RADIUS) < 2.5
    assert np.dot(np.subtract(point, CENTRE), EYE) > 0
    assert scan.pick(0, 0, size=(64, 64)) is None
    view = {"preset": "maximum", "eye": EYE, "size": (64, 64)}
    picture = scan.render(**view)
    assert picture.level == 2 and picture.max() == 255  # The stored level has a 64th of the speck.
    rows, columns = np.nonzero(picture[..., 0] == 255)
    points = [scan.pick(column, row, **view) for row, column in zip(rows, columns, strict=True)]
    assert all(point and np.linalg.norm(np.subtract(point, SPECK)) < 8 for point in points), points


@pytest.mark.parametrize(
    ("view", "words"),
    [
        ({"size": (5000, 8)}, "4096"),
        ({"preset": "<b>"}, "no preset"),
        ({"curve": [(1, 0, 0, 0, 0), (0, 1, 1, 1, 1)]}, "never fall"),
        ({"clip_size": (250, 4, 4)}, "clip box"),
        ({"clip_start": (1, 1, 1)}, "clip_size"),
        ({"time": 1}, "time point"),
        ({"eye": (0, 0, 0)}, "direction"),
        ({"colour": 1}, "unknown option"),
    ],
)
def test_a_bad_view_is_refused_with_the_reason(client, view, words):
    with pytest.raises(mt.InvalidError, match=words):
        client.open("ball").render(**view)


def test_the_command_asks_for_a_file_or_a_pixel(cluster):
    assert "a file with -o" in cluster("render", "ball", status=2).stderr


def test_the_route_describes_its_picture(gateway):
    answer = ask(gateway, viewport=(33, 20), coarse="true", accept="image/png")
    assert Image.open(io.BytesIO(answer.body)).size == (17, 10)
    assert (answer.headers["Microtome-Size"], answer.headers["Microtome-Coarse"]) == ("17,10", "true")
    own = ask(gateway, viewport=(33, 20), curve=answer.headers["Microtome-Curve"])
    assert own.body == ask(gateway, viewport=(33, 20)).body
    refused = [
        {"curve": "1,2,3"},
        {"curve": ""},
        {"pick": (600, 0)},
        {"u": 1},
        {"version": 2},
        {"min_version": 2},
    ]
    assert [ask(gateway, **params).status for params in refused] == [400] * 4 + [409] * 2


def metric(cluster, name):
    pages = "".join(protocol.call(cluster, node, "node.metrics", {})["text"] for node in range(cluster.nodes))
    return sum(map(int, re.findall(rf"(?m)^microtome_{name} (\d+)", pages)))


def test_views_past_the_limit_are_refused_and_abandoned_ones_are_cancelled(cluster, gateway):
    """Its disks are so slow that no view can end."""

    def throttle(latency_ms):
        for node in range(cluster.nodes):
            protocol.call(
                cluster, node, "disk.throttle", {"disk": 0, "latency_ms": latency_ms, "serial": True}
            )
            protocol.call(cluster, node, "cache.drop", {})

    assert ask(gateway, viewport=(8, 8), preset="maximum").status == 200
    assert metric(cluster, "render_kept_bytes") > 0
    throttle(1000)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(contextlib.closing(gateway.connect())) for _ in range(9)]
        for each in connections:
            each.request(
                "GET", "/v1/scans/ball/render?level=0", headers={"Authorization": f"Bearer {gateway.token}"}
            )
        (answered,), _, _ = select.select([each.sock for each in connections], [], [], 30)
        assert answered.recv(12) == b"HTTP/1.1 429"
        wait_until(lambda: metric(cluster, "asks_queued") > 0, what="asks")
    wait_until(lambda: metric(cluster, "asks_queued") == 0, timeout=15, what="their end")
    throttle(0)
    assert ask(gateway, viewport=(8, 8)).status == 200


def test_a_purged_scan_leaves_no_summaries(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    cluster("ingest", "phantom:1", "--name", "a", "--dims", "100,100,100")
    rendered(cluster, "a", preset="maximum", size=(16, 16))
    assert metric(cluster, "render_kept_bytes") > 0
    cluster("settings", "--grace-s", 1)
    cluster("rm", "a", "--purge")
    wait_until(lambda: metric(cluster, "render_kept_bytes") == 0, timeout=60)


def test_it_outlives_a_node_follows_a_version_and_is_unavailable_without_its_holders(start_cluster):
    cluster = start_cluster(disks=1)
    volume = (ball() + 1000).astype("<u2")
    with mt.connect(cluster.dir) as client:
        client.ingest("ball", volume)
        scan = client.open("ball")
        assert_maximum(cluster, "ball", volume)
        views = [
            {"preset": preset, "eye": EYE, "size": (80, 80), "level": 0} for preset in ("skin", "maximum")
        ]
        client.ingest("ball", volume[::-1], replace=True)
        expected = [scan.render(**view) for view in views]
        assert expected[0].version == 2
        assert_maximum(cluster, "ball", volume)
        cluster.kill(3)
        assert all(
            np.array_equal(scan.render(**view), each) for view, each in zip(views, expected, strict=True)
        )
        cluster.kill(1, 2)
        with pytest.raises(mt.UnavailableError):
            scan.render(**views[0])
