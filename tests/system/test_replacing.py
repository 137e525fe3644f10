"""No array or file ever replaces a scan and loses its scaling, geometry or labels flag unasked."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from dicoms import write_series
from test_python import AFFINE, Lazy, mt

VOXELS = np.arange(4 * 5 * 6, dtype="u1").reshape(4, 5, 6)
FACTS = {"affine": AFFINE, "slope": 2, "intercept": -1024, "labels": True}
EXTRAS = {"unit": "HU", "window": (40, 400), "tags": {"project": "knee"}}


@pytest.fixture(scope="module")
def client(cluster):
    with mt.connect(cluster.dir) as client:
        yield client


@pytest.fixture
def ct(client, request):
    return client.ingest(request.node.name, VOXELS, **FACTS, **EXTRAS)


def facts(scan):
    info = scan.info
    return info.slope, info.intercept, info.affine, info.spacing, info.labels, info.unit, info.attributes


@pytest.mark.parametrize("kind", ["array", "lazy", "raw"])
def test_bare_voxels_are_refused_until_the_caller_chooses(client, ct, kind, tmp_path):
    edited = ~ct[...]
    edited.tofile(tmp_path / "a.raw")
    data = {"array": edited, "lazy": Lazy(edited.shape, edited.__getitem__), "raw": tmp_path / "a.raw"}[kind]
    options = {"replace": True} | ({"dims": (6, 5, 4), "type": "uint8"} if kind == "raw" else {})
    with pytest.raises(mt.InvalidError, match=r'intercept of -1024.*metadata="keep" or metadata="drop"'):
        client.ingest(ct.name, data, **options)
    assert client.open(ct.name).info == ct.info
    kept = client.ingest(ct.name, data, metadata="keep", **options)
    assert (facts(kept), kept.info.window) == (facts(ct), (40, 400))
    assert np.array_equal(kept, edited)
    dropped = client.ingest(ct.name, data, metadata="drop", **options)
    assert facts(dropped) == (1, 0, None, None, False, None, {})
    assert client.ingest(ct.name, data, **options).version == 4


def test_the_command_refuses_any_file_that_would_lose_something(cluster, client, ct, tmp_path):
    VOXELS.tofile(tmp_path / "a.raw")
    ingest = (
        "ingest",
        tmp_path / "a.raw",
        "--name",
        ct.name,
        "--dims",
        "6,5,4",
        "--type",
        "uint8",
        "--replace",
    )
    assert "--metadata keep" in cluster(*ingest, status=2).stderr
    assert "its affine" in cluster(*ingest, "--spacing", "0.5,0.5,2", "--labels", status=2).stderr
    cluster(*ingest, "--metadata", "keep")
    assert facts(client.open(ct.name)) == facts(ct)
    header = b"NRRD0004\ntype: uchar\ndimension: 3\nsizes: 6 5 4\nspacings: 1 1 1\nencoding: raw\n\n"
    (tmp_path / "a.nrrd").write_bytes(header + VOXELS.tobytes())
    ingest = ("ingest", tmp_path / "a.nrrd", "--name", ct.name, "--replace")
    refusal = cluster(*ingest, status=2).stderr
    assert all(loss in refusal for loss in ("intercept of -1024", "affine", "labels flag", "tag project"))
    assert "only for stored values" in refusal
    assert cluster.json(*ingest, "--metadata", "drop")["intercept"] == 0


def test_a_dicom_series_states_its_scaling_but_neither_loses_nor_inherits_a_tag(cluster, client, tmp_path):
    client.ingest("series", VOXELS, affine=AFFINE, intercept=-1024, tags={"consent": "given"})
    write_series(tmp_path, 7)
    ingest = ("ingest", tmp_path, "--name", "series", "--replace")
    assert "would lose its tag consent;" in cluster(*ingest, status=2).stderr
    kept = cluster.json(*ingest, "--metadata", "keep")
    assert (kept["intercept"], kept["attributes"]["consent"]) == (0, "given")
    assert "consent" not in cluster.json(*ingest, "--tag", "consent=")["attributes"]
    assert cluster.json(*ingest)["version"] == 4


def test_an_edited_import_keeps_its_attributes_but_is_no_longer_taken_for_its_files(
    cluster, client, tmp_path
):
    write_series(tmp_path, 1)
    cluster("import", tmp_path, "--name", "imported")
    scan = client.open("imported")
    edited = client.ingest("imported", ~scan[...], replace=True, metadata="keep")
    own = {key: value for key, value in scan.info.attributes.items() if not key.startswith("import_")}
    assert "pseudonym" in own
    assert facts(edited) == (*facts(scan)[:-1], own)
    cluster("import", tmp_path, "--name", "imported")
    assert client.list("imported") == [edited.info]


@pytest.mark.parametrize("forgotten", FACTS)
def test_stating_only_some_is_refused(client, ct, forgotten):
    with pytest.raises(mt.InvalidError, match=f"its {forgotten}"):
        client.ingest(ct.name, VOXELS, replace=True, **FACTS | {forgotten: None})
    assert facts(client.ingest(ct.name, VOXELS, replace=True, **FACTS)) == facts(ct)


def test_what_is_stated_overrules_what_is_kept(client, ct):
    stated = {"intercept": 0, "labels": False, "spacing": (1, 1, 1), "tags": {"project": None}}
    info = client.ingest(ct.name, VOXELS, replace=True, metadata="keep", **stated).info
    assert (info.slope, info.intercept, info.labels, info.attributes) == (2, 0, False, {})
    assert np.array_equal(info.affine, np.array(AFFINE) @ np.diag([2, 2, 0.5, 1]))


def test_what_may_not_suit_another_shape_or_type_must_be_stated(client, ct):
    keep = {"replace": True, "metadata": "keep"}
    with pytest.raises(mt.InvalidError, match="state the new affine"):
        client.ingest(ct.name, VOXELS[1:], **keep)
    with pytest.raises(mt.InvalidError, match="state the scaling"):
        client.ingest(ct.name, VOXELS.astype("f4") * 2 - 1024, **keep)
    for cropped in VOXELS[1:], VOXELS[1:].astype("f4"):
        with pytest.raises(mt.InvalidError, match="intercept"):
            client.ingest(ct.name, cropped, replace=True, affine=np.eye(4), labels=True)
    assert client.ingest(ct.name, VOXELS[1:], affine=np.eye(4), **keep).info.intercept == -1024


def test_integers_of_a_new_type_shape_and_place_must_state_their_scaling(client, ct):
    new = {"data": np.ones((2, 2, 2), "i2"), "replace": True, "affine": np.eye(4), "labels": False}
    with pytest.raises(mt.InvalidError, match="intercept of -1024"):
        client.ingest(ct.name, **new)
    assert client.ingest(ct.name, **new, slope=1, intercept=0).info.intercept == 0


def test_a_crop_that_is_cast_to_another_integer_type_does_not_lose_its_intercept(client):
    ct = client.ingest("cast", VOXELS.astype("u2") + 1000, affine=AFFINE, intercept=-1024)
    moved = np.array(AFFINE, float)
    moved[:, 3] += moved[:, 2]
    with pytest.raises(mt.InvalidError, match="intercept of -1024"):
        client.ingest(ct.name, ct[1:].astype("i2"), replace=True, affine=moved)


@pytest.mark.parametrize("exists", [True, False])
def test_a_rival_that_commits_during_the_ingest_is_guarded_too(cluster, client, exists):
    name, rivals = f"raced-{exists}", []

    def read(key):
        if not rivals:
            rivals.append(mt.connect(cluster.dir).ingest(name, VOXELS, replace=True, intercept=-1024))
        return VOXELS[key]

    if exists:
        client.ingest(name, VOXELS)
    with pytest.raises(mt.InvalidError, match="intercept of -1024"):
        client.ingest(name, Lazy(VOXELS.shape, read), replace=True)
    assert client.open(name).info == rivals[0].info


def test_rivals_that_lose_nothing_all_commit(client):
    with ThreadPoolExecutor(6) as pool:
        versions = pool.map(
            lambda _: client.ingest("crowded", VOXELS, replace=True, **FACTS).version, range(18)
        )
        assert sorted(versions) == list(range(1, 19))


@pytest.mark.parametrize(
    ("message", "expected"),
    [
        ("if they are slices, give --depth channel", 'if they are slices, give depth="channel"'),
        ("give --order rising or --order signed.", 'give order="rising" or order="signed".'),
        ("give --absent-is-blank if so", "give absent_is_blank=True if so"),
        ("needs both --dims X,Y,Z and --type", "needs both dims=(X, Y, Z) and type="),
        ("give --time 3, or --series 2", 'give time=3, or series="2"'),
        ("leave out --dims and --type", "leave out dims= and type="),
        ("/a/--time/b --time.nii: --unknown", "/a/--time/b --time.nii: --unknown"),
    ],
)
def test_a_message_names_keywords_and_not_the_commands_options(message, expected):
    assert mt._keywords.with_keywords(message) == expected


def test_python_takes_every_reading_option_of_the_command(microtome, client, tmp_path):
    words = {
        word.strip("-,").replace("-", "_")
        for word in microtome("ingest", "--help").stdout.split()
        if word.startswith("--")
    }
    of_the_job = {"share", "name", "replace", "metadata", "dry_run", "tag", "memory_mb"}
    assert words - of_the_job == mt.FileOptions.__optional_keys__
    assert mt.FileOptions.__optional_keys__ <= set(dir(mt._native.OpenOptions))
    VOXELS.tofile(tmp_path / "a.raw")
    with pytest.raises(mt.InvalidError, match=r"dims=\(X, Y, Z\)"):
        client.ingest("raw", tmp_path / "a.raw")
