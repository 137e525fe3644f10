"""Labels keep their names, their colours and all 64 bits of their ids, through every way in and out."""

import json

import numpy as np
import numpy_model
import pytest
from browsers import watched_browser
from conftest import wait_until
from proxies import viewers_gateway
from scans import exported, oblique_plane
from test_python import mt
from test_viewer_curves import colour_at, labelled, place
from web import Gateway

# A double takes the first two for one, and the third has the first one's low half.
IDS = np.array([2**60 + 1, 2**60 + 2, 2**59 + 1, 2**64 - 1, 0, 7], "u8")
NAME = '<img src=x onerror="alert(1)"> größer, \\n'
TABLE = {
    7: {"name": "cyst"},
    2**60 + 1: {"name": NAME, "colour": "#ff8000"},
    2**64 - 1: {"colour": "#00007f"},
}

browser = pytest.fixture(scope="module")(watched_browser)
gateway = pytest.fixture(scope="module")(viewers_gateway)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=3, gateway=True)


@pytest.fixture(scope="module")
def ids():
    """Some extents have one id, some a few, and some any bits at all."""
    random = np.random.default_rng(87)
    ids = IDS[random.integers(0, len(IDS), (40, 70, 270))]
    ids[:, :, :70], ids[:, :, 70:140] = IDS[:2]
    ids[:10, :20, 250:] = random.integers(0, 2**64, (10, 20, 20), "u8")
    return ids


@pytest.fixture(scope="module")
def owner(cluster, ids):
    with mt.connect(cluster.dir) as client:
        client.ingest("ids", ids, label_table=TABLE, affine=np.eye(4))
        client.ingest("ramp", np.indices(ids.shape, "u2")[2], affine=np.eye(4))
        yield client


@pytest.fixture(params=["nodes", "gateway"])
def client(request, cluster, owner):
    gateway = Gateway.of(cluster)
    direct = request.param == "nodes"
    with mt.connect(cluster.dir) if direct else mt.connect(gateway.url, token=gateway.token) as client:
        yield client


def test_slices_and_boxes_have_whole_ids(client, ids):
    scan = client.open("ids")
    assert (scan.dtype, scan.info.labels, scan.info.label_table) == (np.uint64, True, TABLE)
    assert np.array_equal(scan[...], ids)
    assert np.array_equal(scan[3, ::2, 250:], ids[3, ::2, 250:])
    for seed in range(4):
        plane = oblique_plane(ids, seed)
        low, high = (
            numpy_model.cut(half.astype("u4"), interp="nearest", **plane) for half in (ids, ids >> 32)
        )
        assert np.array_equal(scan.slice(level=0, **plane), high.astype("u8") << 32 | low)
    assert {*scan.slice(view="axial", level=1).ravel().tolist()} <= {*ids.ravel().tolist()}
    for blended in {"interp": "linear"}, {"slab": "max"}:
        with pytest.raises(mt.InvalidError, match="ids of labels"):
            scan.slice(view="axial", **blended)


def test_statistics_tell_neighbouring_ids_apart_and_name_them(cluster, client, ids):
    measured, own = (client.stats(name, labels="ids")["labels"] for name in ("ramp", "ids"))
    counts = dict(zip(*(each.tolist() for each in np.unique(ids, return_counts=True)), strict=True))
    assert [{key: each["voxels"] for key, each in both.items()} for both in (measured, own)] == [counts] * 2
    for label in IDS:
        assert measured[int(label)]["mean"] == pytest.approx(np.nonzero(ids == label)[2].mean())
        assert measured[int(label)].items() >= TABLE.get(int(label), {}).items()
        assert own[int(label)]["max"] is None
    lines = cluster("stats", "ramp", "--labels", "ids").stdout.splitlines()
    assert [line.split()[0] for line in lines if line.endswith(NAME)] == [str(IDS[0])]


@pytest.mark.parametrize("ending", ["zarr", "nii.gz", "nrrd"])
def test_an_export_comes_back_the_same(owner, tmp_path, ending):
    owner.export("ids", path := tmp_path / f"a.{ending}")
    back = owner.ingest(ending, path, replace=True).info
    assert (back.digest, back.label_table) == (owner.open("ids").info.digest, TABLE)


def test_a_link_states_them_as_ome_zarr_does(cluster, owner):
    group = json.loads(Gateway.of(cluster).get("/v1/scans/ids/zarr/1/zarr.json").body)
    stated = group["attributes"]["ome"]["image-label"]
    assert {"label-value": 2**60 + 1, "rgba": [255, 128, 0, 255]} in stated["colors"]
    assert {"label-value": 2**60 + 1, "name": NAME} in stated["properties"]


def test_a_backup_has_the_latest_names(start_cluster, ids, tmp_path):
    cluster = start_cluster(nodes=2)
    with mt.connect(cluster.dir) as client:
        client.ingest("ids", ids, labels=True)
        cluster("backup", tmp_path / "backup")
        digest = client.correct("ids", label_table=TABLE).info.digest
    cluster("backup", tmp_path / "backup", "--verify")
    other = start_cluster(nodes=2)
    other("restore", tmp_path / "backup")
    assert exported(other, "ids") == ids.tobytes()
    with mt.connect(other.dir) as client:
        assert (client.open("ids").info.digest, client.open("ids").info.label_table) == (digest, TABLE)


def test_a_table_names_a_stored_scan_and_is_not_lost_unasked(cluster, owner, tmp_path, request):
    name, mask = request.node.name, np.arange(8, dtype="u1").reshape(2, 2, 2)
    owner.ingest(name, mask, replace=True, metadata="drop")
    (atlas := tmp_path / "atlas.txt").write_text(
        "".join(f"{i} Region-{i} 0 0 127 0\n" for i in range(6, 3000))
    )
    assert "marked as labels" in cluster("set", name, "--label-table", atlas, status=2).stderr
    assert "2992 labels" in cluster("set", name, "--labels", "--label-table", atlas).stderr
    table = {i: {"name": f"Region-{i}", "colour": "#00007f"} for i in (6, 7)}
    assert "6 #00007f Region-6" in cluster("info", name).stdout
    assert owner.ingest(name, mask, labels=True, replace=True).info.label_table == table

    mask.tofile(raw := tmp_path / "a.raw")
    (header := tmp_path / "a.nhdr").write_text(
        f"NRRD0004\ntype: uint8\ndimension: 3\nsizes: 2 2 2\nencoding: raw\ndata file: {raw.name}\n"
    )
    with pytest.raises(mt.InvalidError, match="names and colours"):
        owner.ingest(name, header, labels=True, replace=True)
    for bad in {"name": "a\nb"}, {"colour": "red"}, {"color": "#000000"}, {"name": "x" * 70_000}, "liver":
        with pytest.raises(mt.InvalidError):
            owner.correct(name, label_table={1: bad})
    assert "label_table" not in cluster.json("set", name, "--no-label-table")


def test_the_viewer_shows_each_id_with_its_name_and_colour(owner, gateway, browser):
    quarters = np.repeat(np.repeat(IDS[:4].reshape(1, 2, 2), 50, 1), 50, 2)
    affine = np.diag([1.0, 1, 101, 1])
    affine[:2, 3] = -49.5
    owner.ingest("quarters", quarters, affine=affine, label_table=TABLE, replace=True)
    affine = np.eye(4)
    affine[:3, 3] = -50
    owner.ingest("cube", np.zeros((101,) * 3, "u1"), affine=affine, window=(127.5, 255), replace=True)
    corners = [(x, y) for y in (-20, 20) for x in (-20, 20)]
    for scan, reading, link in (
        ("cube", "label", {"labels": "quarters", "opacity": 1}),
        ("quarters", "value", {}),
    ):
        browser.show(gateway, scan, flags="", **link)
        labelled(browser, "Labels: quarters" if link else "Labels in colour")
        colours = [colour_at(browser, "axial", *corner) for corner in corners]
        assert (colours[0], colours[3], len({*colours})) == ((255, 128, 0), (0, 0, 127), 4)
        for corner, text in zip(corners, [f"{IDS[0]} {NAME}", *map(str, IDS[1:4])], strict=True):
            browser.mouse("mouseMoved", "axial", *place(browser, "axial", *corner))
            wait_until(lambda: browser.text(reading) == text, what=text)  # noqa: B023


@pytest.mark.xfail(reason="to keep it out would stop its backups", raises=AssertionError, strict=True)
def test_release_07_cannot_rewrite_a_backup_without_its_names(start_cluster, tmp_path):
    """That release opens format 1, and drops the fields that it does not know."""
    cluster = start_cluster(nodes=2, disks=1)
    with mt.connect(cluster.dir) as client:
        client.ingest("mask", np.ones((2, 2, 2), "u1"), label_table={1: {"name": "liver"}})
    cluster("backup", tmp_path)
    assert json.loads((tmp_path / "microtome-backup.json").read_text())["format"] != 1
