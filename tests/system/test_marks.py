"""Marks on a real cluster. tests/control/marks_test.cpp has their life beside random faults."""

import csv
import io
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

import numpy as np
import pytest
from conftest import Program, wait_until
from test_python import mt
from web import Gateway

FORM = {"Content-Type": "application/x-www-form-urlencoded"}
AFFINE = np.array([[0.0, -0.8, 0.1, 40], [0.7, 0, 0, -11], [0, 0.05, 2.5, 3], [0, 0, 0, 1]])
VOXELS = np.random.default_rng(1).integers(0, 4000, (70, 90, 100), np.uint16)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(nodes=3, disks=1, gateway=True)


def phantom(cluster, name, *options, seed=1):
    cluster("ingest", f"phantom:{seed}", "--name", name, "--dims", "8,8,8", *options)


def apply(program, name, changes, **options):
    return program.json("marks", "apply", name, "-", input=json.dumps(changes), **options)


def point(text):
    return {"do": "add", "kind": "point", "points": [[1, 2, 3]], "text": text}


def marks(program, name):
    return program.json("marks", "list", name)["marks"]


def texts(program, name):
    return sorted(mark["text"] for mark in marks(program, name))


def person(cluster, name, *rights):
    file = cluster.dir.parent / f"{name}.json"
    cluster("token", "create", name, *rights, "-o", file)
    return Program(file)


def region_values(voxels, corners):
    """By the definition in docs/marks.md, from corners in voxels."""
    normal = np.linalg.svd(corners - corners.mean(0))[2][-1]
    deep = np.abs(normal).argmax()
    across, down = (axis for axis in range(3) if axis != deep)
    dims = voxels.shape[::-1]
    x, y = np.meshgrid(np.arange(dims[across]), np.arange(dims[down]))
    inside = np.zeros(x.shape, bool)
    for a, b in zip(corners, np.roll(corners, 1, 0), strict=True):
        if a[down] != b[down]:
            edge = a[across] + (y - a[down]) * (b[across] - a[across]) / (b[down] - a[down])
            inside ^= ((a[down] <= y) != (b[down] <= y)) & (x >= edge)
    z = np.floor((normal @ corners[0] - normal[across] * x - normal[down] * y) / normal[deep] + 0.5).astype(
        int
    )
    inside &= (z >= 0) & (z < dims[deep])
    index = {across: x[inside], down: y[inside], deep: z[inside]}
    return voxels[index[2], index[1], index[0]].astype(float)


def test_regions_and_rulers_agree_with_numpy(cluster):
    with mt.connect(cluster.dir) as client:
        client.ingest("ct", VOXELS, slope=0.5, intercept=-1024, affine=AFFINE)
    random = np.random.default_rng(2)
    shapes = [np.array([[10.0, 20, 5], [80, 20, 5], [80, 85, 5], [10, 85, 5]])]  # On the voxels' centres.
    for count in range(3, 40):  # Oblique, crossing themselves, and reaching out of the scan.
        axes = np.linalg.qr(random.normal(size=(3, 2)))[0].T
        shapes.append(random.uniform(0, 80, 3) + random.uniform(-70, 70, (count, 2)) @ axes)
    in_mm = [(shape @ AFFINE[:3, :3].T + AFFINE[:3, 3]).tolist() for shape in shapes]
    made = apply(cluster, "ct", [{"do": "add", "kind": "region", "points": points} for points in in_mm])[
        "marks"
    ]
    assert made[0]["statistics"]["mean"] == pytest.approx(VOXELS[5, 20:85, 10:80].mean() / 2 - 1024)
    assert made[0]["area"] == pytest.approx(70 * 0.7 * 65 * np.hypot(0.8, 0.05))
    for shape, mark in zip(shapes, made, strict=True):
        values = region_values(VOXELS, shape) / 2 - 1024
        figures = [mark["statistics"][key] for key in ("voxels", "mean", "deviation", "min", "max")]
        expected = [f(values) if values.size else None for f in (np.mean, np.std, np.min, np.max)]
        assert figures == pytest.approx([values.size, *expected], rel=1e-12)
    assert sum(mark["statistics"]["voxels"] > 500 for mark in made) > 20

    moved = apply(cluster, "ct", [{"do": "edit", "id": made[0]["id"], "revision": 1, "points": in_mm[1]}])
    assert moved["marks"][0]["statistics"] == made[1]["statistics"]
    ruler = cluster.json("marks", "add", "ct", "ruler", "--at", "-1,0,0", "--at", "2,4,0")["marks"][0]
    assert (ruler["length"], ruler["coordinates"], ruler["version"]) == (5, "lps_mm", 1)
    angle = cluster.json("marks", "add", "ct", "angle", "--at=1,0,0", "--at=0,0,0", "--at=1,1,0")["marks"][0]
    assert angle["degrees"] == pytest.approx(45)


def test_short_changes_to_the_longest_marks(cluster):
    phantom(cluster, "long")
    turns = np.linspace(0, 6, 256)
    region = {
        "do": "add",
        "kind": "region",
        "points": np.c_[np.cos(turns), np.sin(turns), 0 * turns].tolist(),
    }
    made = apply(cluster, "long", [region | {"text": '"' * 2000}] * 100)["marks"]
    gone = apply(cluster, "long", [{"do": "remove", "id": mark["id"], "revision": 1} for mark in made])[
        "marks"
    ]
    assert [mark["id"] for mark in gone] == [mark["id"] for mark in made]
    assert marks(cluster, "long") == []


def test_readers_keep_their_own_marks_and_are_audited(cluster):
    phantom(cluster, "own")
    ann, bo = (person(cluster, name, "--grant", "mark:own") for name in ("ann", "bo"))
    assert apply(ann, "own", [point("x") | {"author": "bo"}], status=2)["error"] == "invalid"
    mark = ann.json("marks", "add", "own", "point", "--at=1,2,3", "--text", "nodule")["marks"][0]
    assert mark["author"] == "ann"
    assert 'is by "ann"' in bo("marks", "remove", "own", mark["id"], "--revision", 1, status=1).stderr

    def edit(text):
        return ann(
            "marks", "edit", "own", mark["id"], "--revision", 1, "--text", text, status=None
        ).returncode

    with ThreadPoolExecutor(6) as pool:
        outcomes = dict(zip("abcdef", pool.map(edit, "abcdef"), strict=True))
        list(pool.map(lambda text: apply(bo, "own", [point(text)]), "uvwxyz"))
    assert sorted(outcomes.values()) == [0, 2, 2, 2, 2, 2]
    assert texts(bo, "own") == [min(outcomes, key=outcomes.get), *"uvwxyz"]
    undone = cluster.json("marks", "undo", "own", mark["id"], "--revision", 2)["marks"][0]
    assert (undone["text"], undone["author"], undone["changed_by"]) == ("nodule", "ann", "admin")

    events = cluster.json("audit", "--scan", "own")["events"]
    assert {("ann", "marked"), ("bo", "read-marks")} <= {(one["user"], one["action"]) for one in events}
    assert "nodule" not in json.dumps(events)
    cluster("rename", "own", "closed")
    assert ann.json("marks", "list", "closed", status=1)["error"] == "denied"
    assert len(marks(cluster, "closed")) == 7


def test_text_stays_text(cluster):
    phantom(cluster, "=scan")
    cells = {
        "=1+1": "'=1+1",
        " @SUM(A1)": "' @SUM(A1)",
        "-3": "'-3",
        "'x": "''x",
        'a;"+b\n=c\t-d': "a;'\"+b\n'=c\t'-d",
        'say "é",\u202e <b>': 'say "é",\u202e <b>',
    }
    apply(cluster, "=scan", list(map(point, cells)))
    assert texts(cluster, "=scan") == sorted(cells)
    table = cluster("marks", "list", "=scan", "--csv").stdout.removeprefix("\ufeff")
    rows = list(csv.DictReader(io.StringIO(table)))
    assert {(row["scan"], row["text"]) for row in rows} == {("'=scan", cell) for cell in cells.values()}
    shown = cluster("marks", "list", "=scan").stdout
    assert len(shown.splitlines()) == 1 + len(cells)
    assert "\u202e" not in shown
    for text in "\x1b[2J", "x" * 2001:
        assert apply(cluster, "=scan", [point("good"), point(text)], status=2)["error"] == "invalid"
    assert len(marks(cluster, "=scan")) == len(cells)


def test_a_viewer_follows_changes_over_http(cluster):
    phantom(cluster, "web")
    gateway = Gateway.of(cluster)

    def read(**params):
        return json.loads(gateway.get(f"/v1/scans/web/marks?{urlencode(params)}").body)

    def change(*changes, **params):
        form = urlencode({"changes": json.dumps(changes), **params})
        answer = gateway.get("/v1/scans/web/marks/change", token, "POST", form, **FORM)
        return answer.status, json.loads(answer.body)

    token = cluster.json("token", "create", "cy", "--role", "mark")["token"]
    region = {"do": "add", "id": "a" * 16, "kind": "region", "points": [[0, 0, 1], [5, 0, 1], [0, 5, 1]]}
    start = read()
    assert gateway.get(f"/v1/scans/web/marks/change?{urlencode({'changes': '[]'})}", token).status == 405
    status, made = change(region, point("other"))
    assert (status, made["marks"][0]["author"]) == (200, "cy")
    assert made["marks"][0]["statistics"]["voxels"] > 0
    assert change(region) == (200, {"marks": made["marks"][:1]})
    assert change(point("late"), version=2)[0] == 409
    assert change(*[point("")] * 257)[0] == 400
    both = read(since=start["cursor"])
    assert (both["whole"], both["marks"]) == (False, marks(cluster, "web"))
    assert read(since=both["cursor"])["marks"] == []
    _, removal = change({"do": "remove", "id": "a" * 16, "revision": 1})
    assert read(since=both["cursor"])["marks"] == removal["marks"]
    phantom(cluster, "web", "--replace", seed=2)
    after = read(since=both["cursor"])
    assert (after["whole"], [(mark["version"], mark["outdated"]) for mark in after["marks"]]) == (
        True,
        [(1, True)],
    )


@pytest.mark.parametrize("way", ["nodes", "gateway"])
def test_python(cluster, way):
    gateway = Gateway.of(cluster)
    voxels = np.arange(2 * 4 * 5 * 6, dtype=np.float32).reshape(2, 4, 5, 6)
    voxels[1, 2, 0, 0] = np.nan
    with mt.connect(cluster.dir) as client:
        client.ingest(way, voxels, axes="tzyx")
        token = json.loads((cluster.dir / "client.json").read_text())["token"]
    with mt.connect(cluster.dir) if way == "nodes" else mt.connect(gateway.url, token=token) as client:
        own = client.marks(way, version=1)
        region = own.add("region", np.array([[-1, -1, 2], [9, -1, 2], [9, 9, 2], [-1, 9, 2]]), "é", time=1)
        figures = region["statistics"]
        assert (figures["voxels"], figures["not_finite"], figures["mean"]) == (
            30,
            1,
            np.nanmean(voxels[1, 2]),
        )
        edited = own.edit(region, text="two")
        with pytest.raises(mt.ConflictError, match="revision 2"):
            own.remove(region)
        assert own.undo(own.undo(edited))["removed"]
        with pytest.raises(mt.InvalidError, match="first [1-9][0-9]* changes were made"):
            own.apply([*[point("é" * 900)] * 300, point("") | {"time": 2}])
        with pytest.raises(mt.InvalidError):
            own.add("point", [[0, 0, np.nan]])
        assert own.list() == marks(cluster, way)
        assert own.csv().replace("\r", "") == cluster("marks", "list", way, "--csv").stdout
        with pytest.raises(mt.ConflictError):
            client.marks(way, version=2).list()


def test_a_backup_holds_marks(cluster, start_cluster, tmp_path):
    phantom(cluster, "b-old")
    phantom(cluster, "b-plain")
    saver = person(cluster, "saver", "--prefix", "b-")
    folder = tmp_path / "backup"
    saver("backup", folder)
    assert json.loads((folder / "microtome-backup.json").read_text()) == {"format": 1}
    first = apply(cluster, "b-old", [point(str(number)) for number in range(300)])["marks"][0]
    saver("backup", folder)
    assert json.loads((folder / "microtome-backup.json").read_text()) == {"format": 2}
    shutil.copytree(folder, tmp_path / "earlier")
    cluster("marks", "remove", "b-old", first["id"], "--revision", 1)
    phantom(cluster, "b-old", "--replace", seed=2)
    cluster("rename", "b-old", "b-new")
    apply(cluster, "b-new", [point("later")])
    saver("backup", folder, "--prune", "--verify")

    fresh = start_cluster(nodes=3, disks=1)
    fresh("restore", folder)
    assert marks(fresh, "b-new") == marks(cluster, "b-new")
    assert sum(mark["outdated"] for mark in marks(fresh, "b-new")) == 299
    cluster("rename", "b-new", "b-old")
    cluster("restore", tmp_path / "earlier")
    assert len(marks(cluster, "b-old")) == 300, "an older backup undid a removal"

    shutil.copytree(folder, tmp_path / "ahead")  # As if the cluster had lost a mark.
    fresh("rm", "b-new", "--purge")
    lost = apply(cluster, "b-plain", [point("kept")])["marks"]
    saver("backup", tmp_path / "ahead")
    assert (
        "lacks 1 of its marks"
        in fresh("backup", tmp_path / "ahead", "--adopt", "--prune", status=None).stderr
    )
    fresh("restore", tmp_path / "ahead", "b-plain")
    assert marks(fresh, "b-plain") == lost

    (file,) = folder.glob("b-new-*/*.zarr/marks.json")
    file.write_text(file.read_text().replace("later", "latex"))
    assert "its marks were not restored" in fresh("restore", folder, "b-new", status=1).stderr


def test_marks_outlast_a_node_and_the_catalog_and_go_with_a_purge(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    cluster("settings", "--grace-s", 1)
    phantom(cluster, "a")
    before = apply(cluster, "a", [point(f"Zebedee {number}") for number in range(400)])["marks"]
    cluster.kill_all()
    cluster.wipe(0)
    for node in 1, 2:
        shutil.rmtree(cluster.node_dir(node) / "catalog")
    cluster.up()
    assert {mark["id"]: mark for mark in marks(cluster, "a")} == {mark["id"]: mark for mark in before}

    def holders():
        found = []
        for path in cluster.dir.rglob("*"):
            try:
                found += [path] if path.is_file() and b"Zebedee" in path.read_bytes() else []
            except FileNotFoundError:
                continue
        return found

    assert holders()
    cluster("rm", "a", "--purge")
    wait_until(lambda: not holders(), 120, "the erasure", 2)
