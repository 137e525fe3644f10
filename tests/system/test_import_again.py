"""What `microtome import` does with files that resemble a scan which it has stored."""

import json
import shutil
import signal

import numpy as np
import pytest
from conftest import wait_until
from dicoms import volume_of, write_series
from PIL import Image
from scans import exported
from test_import import depths, names, stored, watching, write_nrrd
from test_python import mt


def patient(identifier):
    return {0x00100020: ("LO", identifier)}


def refusal(cluster, *arguments):
    report = cluster.json("import", *arguments, status=2)
    assert report["imported"] == []
    return report["failed"][0]["message"]


def write_pictures(folder, volume, planes):
    folder.mkdir(exist_ok=True)
    for z in planes:
        Image.fromarray(volume[z]).save(folder / f"s{z}.png")


def write_echo(folder, series, echo):
    for z in range(4):
        more = {0x00080018: ("UI", f"2.25.8.{echo}.{z}"), 0x00180086: ("IS", str(echo))}
        write_series(folder / str(echo), series, volume_of(echo), [z], more)


def test_other_voxels_at_a_known_path_are_another_scan(cluster, tmp_path):
    scans = []
    for seed in (200, 201):
        write_nrrd(tmp_path / "scan.nrrd", volume_of(seed))
        scans += cluster.json("import", tmp_path)["imported"]
    assert [exported(cluster, scan["name"]) for scan in scans] == [volume_of(n).tobytes() for n in (200, 201)]
    assert scans[0]["name"] in scans[1]["doubts"][-1]


def test_two_patients_with_the_same_uids_are_stored_and_purged_apart(cluster, tmp_path):
    scans = []
    for seed in (1, 2):
        write_series(tmp_path / str(seed), 202, volume_of(seed), more=patient(f"P-{seed}"))
        scans += names(cluster.json("import", tmp_path / str(seed)), "imported")
    assert [exported(cluster, name) for name in scans] == [volume_of(n).tobytes() for n in (1, 2)]
    assert len({scan["attributes"]["pseudonym"] for scan in stored(cluster, 202)}) == 2
    cluster("rm", scans[1], "--purge")
    assert cluster.json("import", tmp_path / "2")["imported"] == []


def test_a_processed_copy_with_the_same_uids_is_reported(cluster, tmp_path):
    for seed in (1, 2):
        write_series(tmp_path / "work", 203, volume_of(seed))
        shutil.make_archive(tmp_path / f"archive/{seed}", "zip", tmp_path / "work")
    cluster("import", tmp_path / "archive", "--jobs", 1, status=2)
    assert "other voxels" in refusal(cluster, tmp_path / "archive", "--replace-changed")
    assert depths(cluster, 203) == [(1, 8)]


def test_a_corrected_patient_id_is_reported_until_the_scan_has_it(cluster, tmp_path):
    folder = tmp_path / "inbox"
    write_series(folder, 204, more=patient("WRONG-1"))
    (name,) = names(cluster.json("import", folder), "imported")
    write_series(folder, 204, more=patient("RIGHT-2"))
    with watching(cluster, folder, "--quiet-s", 0, "--remove-after-s", 0) as printed:
        wait_until(printed)
    assert ("not its patient" in printed(), len(list(folder.iterdir()))) == (True, 8)
    cluster("set", name, "--tag", "patient_key=RIGHT-2")
    assert names(cluster.json("import", folder), "skipped") == [name]


def test_a_repeat_without_the_options_keeps_what_they_gave(cluster, tmp_path):
    volume = volume_of(205).astype(np.uint8)
    options = ("--order", "falling", "--spacing", "1,2,3", "--labels")
    write_pictures(tmp_path / "a", volume, range(6))
    (name,) = names(cluster.json("import", tmp_path, *options), "imported")
    assert names(cluster.json("import", tmp_path), "skipped") == [name]
    assert "options" in refusal(cluster, tmp_path, *options[2:])
    (tmp_path / "a").rename(tmp_path / "b")
    assert names(cluster.json("import", tmp_path), "skipped") == [name]
    write_pictures(tmp_path / "b", volume, [6, 7])
    assert "options" in refusal(cluster, tmp_path, *options[:2])
    assert names(cluster.json("import", tmp_path, *options), "imported") == [name]
    assert exported(cluster, name) == volume[::-1].tobytes()


def test_resampling_lets_a_gap_close_but_not_open(cluster, tmp_path):
    write_series(tmp_path, 206, planes=[0, 1, 2, 3, 6, 7])
    (name,) = names(cluster.json("import", tmp_path, "--resample"), "imported")
    volume = write_series(tmp_path, 206, planes=[4, 5])
    cluster("import", tmp_path, "--resample")
    (tmp_path / "206-2.dcm").unlink()
    assert "lacks slices" in refusal(cluster, tmp_path, "--resample")
    assert exported(cluster, name) == volume.tobytes()


def test_a_series_that_ingest_resampled_is_skipped(cluster, tmp_path):
    write_series(tmp_path, 207, planes=[0, 1, 2, 3, 5, 7])
    cluster("import", tmp_path, status=2)
    cluster("ingest", tmp_path, "--name", "uneven", "--resample")
    assert names(cluster.json("import", tmp_path), "skipped") == ["uneven"]


def test_a_large_file_is_known_by_all_of_its_bytes(cluster, tmp_path):
    mask = np.zeros((129, 512, 512), np.int16)
    for value in (0, 1):
        mask[0, 100, 0] = value
        write_nrrd(tmp_path / "mask.nrrd", mask)
        (name,) = names(cluster.json("import", tmp_path), "imported")
        cluster("rm", name, "--purge")
    assert names(cluster.json("import", tmp_path), "skipped") == [name]


def test_growth_undoes_no_tag(cluster, tmp_path):
    write_series(tmp_path, 208, planes=range(6))
    (name,) = names(cluster.json("import", tmp_path, "--keep-patient", "--tag", "consent=given"), "imported")
    tags = {"body_part": "KNEE", "series_description": "", "patient_name": "", "consent": "withdrawn"}
    cluster("set", name, *(f"--tag={key}={value}" for key, value in tags.items()))
    write_series(tmp_path, 208)
    cluster("import", tmp_path, "--keep-patient", "--tag", "consent=given")
    (scan,) = stored(cluster, 208)
    assert (scan["dims"][2], {key: scan["attributes"].get(key, "") for key in tags}) == (8, tags)


def test_purged_echoes_stay_purged_when_their_files_are_renamed(cluster, tmp_path):
    for echo in (1, 2):
        write_echo(tmp_path, 209, echo)
    first, second = names(cluster.json("import", tmp_path), "imported")
    for name in (first, second):
        cluster("rm", name, "--purge")
        for path in list(tmp_path.rglob("*.dcm")):
            path.rename(path.with_name("x" + path.name))
        assert names(cluster.json("import", tmp_path), "skipped") == [first, second]


def test_no_purge_is_forgotten_however_often_a_name_is_used(cluster, tmp_path):
    def import_and_purge(seed):
        write_nrrd(tmp_path / f"{seed}.nrrd", volume_of(seed))
        cluster("rm", *names(cluster.json("import", tmp_path, "--name", "review"), "imported"), "--purge")

    import_and_purge(214)
    with mt.connect(cluster.dir) as client:
        for number in range(31):  # These stand in for imports, which take longer to start.
            client.ingest("review", volume_of(0), replace=True, tags={"import_id": str(number)})
    cluster("rm", "review", "--purge")
    import_and_purge(215)
    assert cluster.json("import", tmp_path)["imported"] == []


def test_a_stalled_import_revives_no_purged_scan(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2)
    write_nrrd(tmp_path / "a/x.nrrd", volume_of(2, (200, 512, 512)))
    with cluster.popen("import", tmp_path / "a", "--name", "x") as process:
        try:
            wait_until(lambda: "1 arriving" in cluster("status").stdout or process.poll() is not None)
            process.send_signal(signal.SIGSTOP)
            cluster("import", tmp_path / "a", "--name", "x")
            cluster("rm", "x", "--purge")
        finally:
            process.send_signal(signal.SIGCONT)
    assert cluster.json("ls")["scans"] == []


def test_a_moved_file_is_known_and_its_twin_is_stored(cluster, tmp_path):
    write_nrrd(tmp_path / "new/a.nrrd", volume_of(210))
    cluster("import", tmp_path, "--name", "twin-{path}")
    (tmp_path / "new").rename(tmp_path / "done")
    assert names(cluster.json("import", tmp_path, "--name", "twin-{path}"), "skipped") == ["twin-new_a"]
    cluster("rename", "twin-new_a", "twin-a")
    write_nrrd(tmp_path / "b.nrrd", volume_of(210))
    assert names(cluster.json("import", tmp_path, "--name", "twin-{path}"), "imported") == ["twin-b"]


def test_a_corrected_origin_is_reported_or_stored_on_request(cluster, tmp_path):
    def write(z):
        steps = [{"type": "scale", "scale": [1] * 3}, {"type": "translation", "translation": [z, 0, 0]}]
        axes = [{"name": name, "type": "space", "unit": "millimeter"} for name in "zyx"]
        image = {
            "version": "0.4",
            "axes": axes,
            "datasets": [{"path": "0", "coordinateTransformations": steps}],
        }
        (tmp_path / "a.zarr/.zattrs").write_text(json.dumps({"multiscales": [image]}))

    array = {
        "zarr_format": 2,
        "shape": [4] * 3,
        "chunks": [4] * 3,
        "dtype": "|u1",
        "order": "C",
        "fill_value": 0,
    }
    (tmp_path / "a.zarr/0").mkdir(parents=True)
    (tmp_path / "a.zarr/0/.zarray").write_text(json.dumps(array | {"compressor": None, "filters": None}))
    (tmp_path / "a.zarr/0/0.0.0").write_bytes(bytes(range(64)))
    write(5)
    (name,) = names(cluster.json("import", tmp_path), "imported")
    write(55)
    assert "another geometry" in refusal(cluster, tmp_path)
    cluster("import", tmp_path, "--replace-changed")
    assert cluster.json("info", name)["origin_mm"] == [0, 0, 55]


def test_a_purge_lasts_though_the_file_was_rewritten_before_it(cluster, tmp_path):
    write_nrrd(path := tmp_path / "a.nrrd", volume_of(211))
    (name,) = names(cluster.json("import", tmp_path), "imported")
    path.write_bytes(path.read_bytes().replace(b"type:", b"# Edited.\ntype:", 1))
    assert names(cluster.json("import", tmp_path), "skipped") == [name]
    cluster("rm", name, "--purge")
    assert cluster.json("import", tmp_path)["imported"] == []


def test_the_purge_of_late_images_lasts(cluster, tmp_path):
    for start in (0, 4):
        write_series(tmp_path / str(start), 212, planes=range(start, start + 4))
        (name,) = names(cluster.json("import", tmp_path / str(start)), "imported")
    cluster("rm", name, "--purge")
    assert names(cluster.json("import", tmp_path / "4"), "skipped") == [name]


def test_a_second_echo_is_not_taken_for_the_removed_first(cluster, tmp_path):
    write_echo(tmp_path, 213, 1)
    (first,) = names(cluster.json("import", tmp_path), "imported")
    cluster("rm", first)
    write_echo(tmp_path, 213, 2)
    report = cluster.json("import", tmp_path)
    (second,) = names(report, "imported")
    assert (names(report, "skipped"), exported(cluster, second)) == ([first], volume_of(2)[:4].tobytes())
    assert names(cluster.json("import", tmp_path), "skipped") == sorted([first, second])


def test_echoes_are_reported_if_neither_has_the_voxels_of_the_removed_one(cluster, tmp_path):
    write_echo(tmp_path / "a", 244, 3)
    cluster("rm", *names(cluster.json("import", tmp_path / "a"), "imported"))
    for echo in (1, 2):
        write_echo(tmp_path / "b", 244, echo)
    assert "ingest --series" in refusal(cluster, tmp_path / "b")


def test_a_series_that_has_lost_both_ends_is_reported(cluster, tmp_path):
    write_series(tmp_path / "whole", 216)
    cluster("import", tmp_path / "whole")
    write_series(tmp_path / "copy", 216, planes=range(1, 7))
    assert "lacks slices" in refusal(cluster, tmp_path / "copy")


def test_a_corrected_patient_id_is_reported_though_its_first_half_was_stored(cluster, tmp_path):
    write_series(tmp_path, 217, more=patient("WRONG-1"))
    cluster("import", tmp_path)
    write_series(tmp_path, 217, planes=range(4), more=patient("RIGHT-2"))
    cluster("import", tmp_path, status=2)
    write_series(tmp_path, 217, more=patient("RIGHT-2"))
    assert "not its patient" in refusal(cluster, tmp_path)


def test_blank_masks_from_separate_imports_are_each_stored(cluster, tmp_path):
    for subject in ("blank-1", "blank-2"):
        write_nrrd(tmp_path / subject / "mask.nrrd", np.zeros((3, 4, 5), np.int16))
        assert names(cluster.json("import", tmp_path / subject, "--name", subject), "imported") == [subject]


def test_equal_masks_keep_their_own_scans_when_the_archive_moves(cluster, tmp_path):
    options = ("--name", "equal-{path}", "--jobs", 1, "--replace-changed")
    for subject in "123":
        write_nrrd(tmp_path / f"a/{subject}.nrrd", volume_of(230))
    cluster("import", tmp_path / "a", *options)
    moved = (tmp_path / "a").rename(tmp_path / "b")
    assert cluster.json("import", moved, *options)["imported"] == []
    write_nrrd(moved / "1.nrrd", volume_of(231))
    assert names(cluster.json("import", moved, *options), "imported") == ["equal-1"]


def test_a_correction_with_the_former_bytes_of_another_scan_is_reported(cluster, tmp_path):
    for status, seeds in ((0, (232, 233)), (2, (233, 232))):
        for subject, seed in enumerate(seeds):
            write_nrrd(tmp_path / f"{subject}.nrrd", volume_of(seed))
        report = cluster.json("import", tmp_path, "--jobs", 1, "--replace-changed", status=status)
    assert (report["skipped"], "ingest --replace" in report["failed"][0]["message"]) == ([], True)


@pytest.mark.parametrize(
    ("seed", "option"), [(234, "--order=falling"), (235, "--spacing=1,2,3"), (236, "--labels")]
)
def test_a_correction_needs_the_options_of_the_first_import(cluster, tmp_path, seed, option):
    write_pictures(tmp_path, volume_of(seed).astype(np.uint8), range(8))
    first = names(cluster.json("import", tmp_path, option), "imported")
    write_pictures(tmp_path, volume_of(0).astype(np.uint8), [3])
    assert "give the options" in refusal(cluster, tmp_path, "--replace-changed")
    assert names(cluster.json("import", tmp_path, "--replace-changed", option), "imported") == first


def test_an_interleaved_series_grows_though_all_of_it_is_sent_again(cluster, tmp_path):
    for planes in (range(1, 8, 2), range(8)):
        write_series(tmp_path, 237, planes=planes)
        cluster("import", tmp_path)
    assert depths(cluster, 237) == [(2, 8)]


def test_the_purge_of_late_images_lasts_though_they_grow(cluster, tmp_path):
    for folder, planes in (("early", [0, 1, 2]), ("late", [3, 4]), ("late", [5, 6])):
        write_series(tmp_path / folder, 238, planes=planes)
        (name,) = names(cluster.json("import", tmp_path / folder), "imported")
    cluster("rm", name, "--purge")
    for planes in ([], [7]):
        write_series(tmp_path / "late", 238, planes=planes)
        assert names(cluster.json("import", tmp_path / "late"), "skipped") == [name]


def test_an_unchanged_zip_is_skipped_though_its_scan_has_another_patient_now(cluster, tmp_path):
    write_series(tmp_path / "work", 239)
    shutil.make_archive(tmp_path / "archive/a", "zip", tmp_path / "work")
    (name,) = names(cluster.json("import", tmp_path / "archive"), "imported")
    cluster("set", name, "--tag", "patient_key=RIGHT-2")
    assert names(cluster.json("import", tmp_path / "archive"), "skipped") == [name]


def test_growth_undoes_no_corrected_space(cluster, tmp_path):
    write_series(tmp_path, 240, planes=range(6))
    (name,) = names(cluster.json("import", tmp_path), "imported")
    affine = ",".join(map(str, np.ravel(cluster.json("info", name)["affine"])))
    cluster("set", name, f"--affine={affine}", "--space", "mni")
    write_series(tmp_path, 240)
    assert "its correction" in refusal(cluster, tmp_path)
