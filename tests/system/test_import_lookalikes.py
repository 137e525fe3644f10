"""`microtome import` neither skips nor replaces a scan for looking like another."""

import json
import shutil

import numpy as np
import pytest
from conftest import wait_until
from dicoms import volume_of, write_series
from scans import exported
from test_import import depths, names, stored, watching, write_nrrd
from test_import_again import refusal
from test_python import mt


@pytest.mark.parametrize("series", [260, 261], ids=["grown", "corrected"])
def test_a_scan_that_was_given_an_imported_scans_attributes_is_not_replaced(cluster, tmp_path, series):
    volume = write_series(tmp_path, series, planes=range(6))
    (name,) = names(cluster.json("import", tmp_path), "imported")
    with mt.connect(cluster.dir) as client:
        info = client.open(name).info
        client.ingest(f"denoised-{series}", volume[:6] // 2, affine=info.affine, tags=info.attributes)
    if series == 260:
        write_series(tmp_path, series, planes=[6, 7])
    else:
        write_series(tmp_path, series, volume_of(1), planes=range(6))
    assert names(cluster.json("import", tmp_path, "--replace-changed"), "imported") == [name]
    assert exported(cluster, f"denoised-{series}") == (volume[:6] // 2).tobytes()


def derive(cluster, name, path, volume, older):
    """Ingests the volume with the scan's attributes, which lack the checksum in `older` releases."""
    if older:
        stamp = cluster.json("info", name)["attributes"]["import_stamp"]
        cluster("set", name, "--tag", "import_stamp=" + ".".join(stamp.split(".")[:2]))
    write_nrrd(path, volume)
    tags = [f"--tag={key}={value}" for key, value in cluster.json("info", name)["attributes"].items()]
    cluster("ingest", path, "--name", path.stem, *tags)


def test_neither_of_two_scans_that_name_one_file_is_replaced_on_a_guess(cluster, tmp_path):
    archive = tmp_path / "archive"
    write_nrrd(archive / "scan.nrrd", volume_of(262))
    (name,) = names(cluster.json("import", archive), "imported")
    derive(cluster, name, tmp_path / "edited-263.nrrd", volume_of(263), older=True)
    write_nrrd(archive / "scan.nrrd", volume_of(264))
    assert (
        "edited-263" in cluster.json("import", archive, "--replace-changed", status=2)["failed"][0]["message"]
    )
    cluster("set", "edited-263", "--tag", "import_source=")
    assert names(cluster.json("import", archive, "--replace-changed"), "imported") == [name]


def write_mask(folder, place, value):
    """A Zarr of two chunks, of which only the one at `place` is there. Returns that."""
    chunk = np.pad(np.full((4, 4, 4), value, np.uint8), 2)
    array = {"zarr_format": 2, "shape": [8, 8, 16], "chunks": [8, 8, 8], "dtype": "|u1", "order": "C"}
    folder /= f"{place}.zarr"
    folder.mkdir(parents=True)
    (folder / ".zarray").write_text(json.dumps(array | {"compressor": None, "fill_value": 0}))
    (folder / f"0.0.{place}").write_bytes(chunk.tobytes())
    return chunk


def test_the_same_chunk_in_another_place_is_another_scan(cluster, tmp_path):
    for place in range(2):
        chunk = write_mask(tmp_path / "masks", place, 7)
    scans = names(cluster.json("import", tmp_path / "masks", "--jobs", 1), "imported")
    masks = {np.pad(chunk, [(0, 0), (0, 0), side]).tobytes() for side in [(0, 8), (8, 0)]}
    assert {exported(cluster, name) for name in scans} == masks
    moved = (tmp_path / "masks").rename(tmp_path / "moved")
    assert sorted(names(cluster.json("import", moved), "skipped")) == sorted(scans)
    cluster("rm", scans[1], "--purge")
    assert cluster.json("import", moved)["imported"] == []


def write_stack(folder, series, axis):
    directions = ["0\\1\\0\\0\\0\\-1", "1\\0\\0\\0\\0\\-1", "1\\0\\0\\0\\1\\0"][axis]
    for z in range(4):
        more = {
            0x00080018: ("UI", f"2.25.9.{series}.{axis}.{z}"),
            0x00200032: ("DS", "\\".join(str(z * (a == axis)) for a in range(3))),
            0x00200037: ("DS", directions),
        }
        write_series(folder / str(axis), series, volume_of(axis), [z], more)


def test_a_new_stack_is_not_taken_for_a_removed_one_of_the_same_size(cluster, tmp_path):
    for axis in range(2):
        write_stack(tmp_path, 265, axis)
    scans = names(cluster.json("import", tmp_path), "imported")
    for name in scans:
        cluster("rm", name, "--purge")
        assert len(cluster.json("import", tmp_path)["skipped"]) == 2
    write_stack(tmp_path, 265, 2)
    (name,) = names(cluster.json("import", tmp_path), "imported")
    assert exported(cluster, name) == volume_of(2)[:4].tobytes()
    cluster("rm", name, "--purge")
    assert (len(cluster.json("import", tmp_path)["skipped"]), stored(cluster, 265)) == (3, [])


def test_new_slices_are_stored_whatever_attributes_they_or_the_scan_have(cluster, tmp_path):
    write_series(tmp_path, 266, planes=range(4, 8))
    (name,) = names(cluster.json("import", tmp_path, "--keep-patient"), "imported")
    cluster("set", name, "--tag", "patient_name=Corrected", "--tag", "series_description=Mine")
    write_series(tmp_path, 266, planes=range(4), more={0x00180015: ("CS", "NECK")})
    cluster("import", tmp_path, "--keep-patient")
    assert depths(cluster, 266) == [(2, 8)]
    attributes = cluster.json("info", name)["attributes"]
    assert (attributes["patient_name"], attributes["series_description"]) == ("Corrected", "Mine")


def test_a_series_that_is_sent_again_grows_unless_its_earlier_slices_were_corrected(cluster, tmp_path):
    neck = {0x00180015: ("CS", "NECK")}
    write_series(tmp_path, 268, planes=range(4, 8))
    cluster("import", tmp_path)
    write_series(tmp_path, 268, more=neck)
    assert "other attributes" in cluster.json("import", tmp_path, status=2)["failed"][0]["message"]
    write_series(tmp_path, 268, planes=range(4, 8))
    cluster("import", tmp_path)
    assert depths(cluster, 268) == [(2, 8)]


def test_the_imports_own_tags_are_no_change_in_the_files(cluster, tmp_path):
    write_series(tmp_path / "series", 267)
    cluster("ingest", tmp_path / "series", "--name", "by-hand-267")
    with watching(cluster, tmp_path, "--quiet-s", 0, "--remove-after-s", 0, "--project", "p") as printed:
        wait_until(printed)
    assert "failed  " not in printed()
    assert list(tmp_path.rglob("*.dcm")) == []


def imported(cluster, *arguments):
    return names(cluster.json("import", *arguments), "imported")


def test_a_blank_mask_is_stored_though_another_subjects_was_purged(cluster, tmp_path):
    for subject in ("withdrawn", "next"):
        write_nrrd(tmp_path / f"a/{subject}/mask.nrrd", np.zeros((3, 4, 7), np.int16))
        assert imported(cluster, tmp_path / "a" / subject, "--name", subject) == [subject]
        cluster("rm", subject, "--purge")
    assert imported(cluster, (tmp_path / "a").rename(tmp_path / "b"), "--name", "blank-{path}") == []


def test_a_template_is_reported_if_another_subjects_was_purged(cluster, tmp_path):
    options = ("--name", "shared-{path}")
    write_nrrd(tmp_path / "a/1.nrrd", volume_of(273))
    cluster("rename", *imported(cluster, tmp_path / "a", *options), "shared-one")
    cluster("rm", "shared-one", "--purge")
    archive = shutil.copytree(tmp_path / "a", tmp_path / "other-disk")
    assert imported(cluster, archive, *options) == []
    write_nrrd(archive / "2.nrrd", volume_of(273))
    assert 'ingest --name "shared-2"' in refusal(cluster, archive, *options)
    cluster("ingest", archive / "2.nrrd", "--name", "shared-2")
    assert [imported(cluster, archive, *options) for _ in range(2)] == [[], []]
    cluster("rm", "shared-2", "--purge")
    assert imported(cluster, archive, *options) == []


def test_a_chunk_of_a_removed_scan_in_another_place_is_another_scan(cluster, tmp_path):
    for place in range(2):
        write_mask(tmp_path / "a", place, 9)
        (name,) = imported(cluster, tmp_path / "a")
        assert imported(cluster, tmp_path / "a") == []
        cluster("rm", name)
    (tmp_path / "a/0.zarr/done").touch()
    assert imported(cluster, shutil.copytree(tmp_path / "a", tmp_path / "b")) == []


def test_a_chunk_in_another_place_is_not_taken_for_an_earlier_releases_scan(cluster, tmp_path):
    write_mask(tmp_path / "a", 0, 11)
    (name,) = imported(cluster, tmp_path / "a", "--spacing", "1,2,3")
    cluster("set", name, "--tag", "import_chunks=")
    write_mask(tmp_path / "b", 1, 11)
    assert len(imported(cluster, tmp_path / "b")) == 1
    assert imported(cluster, (tmp_path / "a").rename(tmp_path / "c")) == []


def test_a_new_stack_is_reported_if_a_removed_ones_files_are_gone(cluster, tmp_path):
    for axis in range(2):
        write_stack(tmp_path, 269, axis)
    first = cluster.json("import", tmp_path)["imported"][0]["name"]
    axis = [volume_of(n)[:4].sum() for n in range(2)].index(
        np.frombuffer(exported(cluster, first), np.int16).sum()
    )
    cluster("rm", first)
    shutil.rmtree(tmp_path / str(axis))
    assert imported(cluster, tmp_path) == []
    write_stack(tmp_path, 269, 2)
    series = refusal(cluster, tmp_path).split("ingest --series ")[1]
    cluster("ingest", tmp_path, "--series", series, "--name", "stack-269")
    assert "stack-269" in names(cluster.json("import", tmp_path), "skipped")


@pytest.mark.parametrize("older", [False, True])
def test_a_scan_with_the_attributes_of_a_removed_import_is_not_replaced(cluster, tmp_path, older):
    seed = 274 + 3 * older
    archive, edited = tmp_path / "archive", f"edited-{seed}"
    write_nrrd(archive / "scan.nrrd", volume_of(seed))
    (name,) = imported(cluster, archive)
    derive(cluster, name, tmp_path / f"{edited}.nrrd", volume_of(seed + 1), older)
    cluster("rm", name)
    assert imported(cluster, archive, "--replace-changed") == []
    write_nrrd(archive / "scan.nrrd", volume_of(seed + 2))
    if older:
        assert "--tag import_source=" in refusal(cluster, archive, "--replace-changed")
        cluster("set", edited, "--tag", "import_source=")
    (new,) = imported(cluster, archive, "--replace-changed")
    assert [exported(cluster, scan) for scan in (edited, new)] == [
        volume_of(seed + n).tobytes() for n in (1, 2)
    ]
