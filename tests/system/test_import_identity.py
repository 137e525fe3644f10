"""How `microtome import` knows a volume whose files were copied, moved, sent again or split."""

import shutil
import subprocess

import numpy as np
import pytest
from conftest import wait_until
from dicoms import volume_of, write_series
from scans import exported
from test_import import depths, names, stored, watching, write_nrrd
from test_import_again import patient, refusal, write_pictures


def imported(cluster, *arguments):
    return names(cluster.json("import", *arguments), "imported")


def test_copies_of_a_template_from_separate_imports_are_each_stored(cluster, tmp_path):
    for subject in ("atlas-1", "atlas-2", "atlas-3"):
        write_nrrd(tmp_path / subject / "mask.nrrd", volume_of(243))
        assert imported(cluster, tmp_path / subject, "--name", subject) == [subject]
        if subject == "atlas-1":
            shutil.rmtree(tmp_path / subject)


@pytest.mark.parametrize("changed", ["first", "copy"])
def test_only_a_scans_own_file_replaces_it(cluster, tmp_path, changed):
    seed = 245 + (changed == "copy")
    for folder in ("first", "copy"):
        write_nrrd(tmp_path / folder / "mask.nrrd", volume_of(seed))
    (name,) = imported(cluster, tmp_path / "first")
    assert names(cluster.json("import", tmp_path / "copy"), "skipped") == [name]
    write_nrrd(tmp_path / changed / "mask.nrrd", volume_of(seed + 2))
    (holder,) = imported(cluster, tmp_path / changed, "--replace-changed")
    assert (holder == name) == (changed == "first")
    assert exported(cluster, holder) == volume_of(seed + 2).tobytes()


def test_a_file_is_followed_out_of_its_folder_and_onto_another_disk(cluster, tmp_path):
    template = ("--name", "followed-{path}")
    write_nrrd(tmp_path / "a/x.nrrd", volume_of(249))
    (name,) = imported(cluster, tmp_path / "a", *template)
    (tmp_path / "b").mkdir()
    (tmp_path / "a/x.nrrd").rename(tmp_path / "b/y.nrrd")
    assert imported(cluster, tmp_path / "b", *template) == []
    shutil.copy(tmp_path / "b/y.nrrd", tmp_path / "b/x.nrrd")
    (tmp_path / "b/y.nrrd").unlink()
    assert imported(cluster, tmp_path / "b", *template) == []
    cluster("rename", name, "followed")
    assert names(
        cluster.json("import", shutil.copytree(tmp_path / "b", tmp_path / "c"), *template), "skipped"
    ) == ["followed"]


def test_a_folder_of_pictures_that_moves_and_grows_at_once_stays_one_scan(cluster, tmp_path):
    volume = volume_of(218).astype(np.uint8)
    write_pictures(tmp_path / "a", volume, range(6))
    (name,) = imported(cluster, tmp_path)
    write_pictures((tmp_path / "a").rename(tmp_path / "b"), volume, [6, 7])
    assert imported(cluster, tmp_path) == [name]
    ((tmp_path / "b").rename(tmp_path / "c") / "s7.png").unlink()
    assert "lacks slices" in refusal(cluster, tmp_path)
    assert exported(cluster, name) == volume.tobytes()


def test_a_resampled_gap_closes_though_all_of_the_series_is_sent_again(cluster, tmp_path):
    for planes in ([0, 1, 2, 3, 6, 7], range(8)):
        write_series(tmp_path, 241, planes=planes)
        cluster("import", tmp_path, "--resample")
    assert depths(cluster, 241) == [(2, 8)]


def test_a_resampled_series_does_not_grow_over_a_changed_or_lost_slice(cluster, tmp_path):
    write_series(tmp_path, 250, planes=[0, 1, 2, 3, 6, 7])
    cluster("import", tmp_path, "--resample")
    write_series(tmp_path, 250)
    write_series(tmp_path, 250, volume_of(0), [2])
    refusal(cluster, tmp_path, "--resample")
    (tmp_path / "250-2.dcm").unlink()
    refusal(cluster, tmp_path, "--resample")
    assert depths(cluster, 250) == [(1, 8)]


def test_a_series_grows_by_another_scaling_though_all_of_it_is_sent_again(cluster, tmp_path):
    write_series(tmp_path, 251, planes=range(6))
    cluster("import", tmp_path)
    write_series(tmp_path, 251, planes=range(6))
    write_series(tmp_path, 251, planes=[6, 7], more={0x00281052: ("DS", "0"), 0x00281053: ("DS", "0.5")})
    cluster("import", tmp_path)
    assert depths(cluster, 251) == [(2, 8)]


def test_another_patient_with_the_uids_of_a_purged_series_is_stored(cluster, tmp_path):
    for seed in (1, 2):
        write_series(tmp_path / str(seed), 219, volume_of(seed), more=patient(f"P-{seed}"))
        (name,) = imported(cluster, tmp_path / str(seed))
        assert imported(cluster, tmp_path / str(seed)) == []
        cluster("rm", name, "--purge")
    assert imported(cluster, tmp_path / "1") == imported(cluster, tmp_path / "2") == []


def test_a_purge_outlasts_another_patient_id_and_the_same_patients_late_images(cluster, tmp_path):
    write_series(tmp_path / "first", 252, planes=range(2, 6), more=patient("P-1"))
    cluster("rm", *imported(cluster, tmp_path / "first"), "--purge")
    for number, (planes, who) in enumerate(
        [(range(2, 6), "P-2"), (range(2, 8), "P-2"), (range(8), "P-2"), ([6, 7], "P-1")]
    ):
        write_series(tmp_path / str(number), 252, planes=planes, more=patient(who))
        assert imported(cluster, tmp_path / str(number)) == []


@pytest.mark.parametrize(
    ("series", "parts"),
    [
        (253, [range(4), range(4, 8)]),
        (254, [[0, 1, 2], [6, 7], [3, 4, 5]]),
        (291, [[0], range(1, 8)]),
        (292, [range(7), [7]]),
    ],
)
def test_a_series_that_is_split_over_zips_is_one_scan(cluster, tmp_path, series, parts):
    for number, planes in enumerate(parts):
        volume = write_series(tmp_path / f"work/{number}", series, planes=planes)
        shutil.make_archive(tmp_path / f"archive/{number}", "zip", tmp_path / f"work/{number}")
    cluster("import", tmp_path / "archive")
    (scan,) = stored(cluster, series)
    assert exported(cluster, scan["name"]) == volume.tobytes()
    assert imported(cluster, tmp_path / "archive") == []
    cluster("rm", scan["name"], "--purge")
    assert imported(cluster, tmp_path / "archive") == []


def test_a_folder_that_goes_to_another_disk_and_grows_at_once_stays_one_scan(cluster, tmp_path):
    volume = volume_of(255).astype(np.uint8)
    write_pictures(tmp_path / "a", volume, range(6))
    first = imported(cluster, tmp_path)
    write_pictures(tmp_path / "b", volume, range(8))
    shutil.rmtree(tmp_path / "a")
    assert imported(cluster, tmp_path) == first
    assert exported(cluster, *first) == volume.tobytes()


def test_a_purged_folder_of_pictures_stays_out_though_it_grows(cluster, tmp_path):
    volume = volume_of(282).astype(np.uint8)
    write_pictures(tmp_path / "a", volume, range(6))
    cluster("rm", *imported(cluster, tmp_path), "--purge")
    write_pictures(tmp_path / "a", volume, [6, 7])
    name = refusal(cluster, tmp_path).split('"')[-2]
    cluster("ingest", tmp_path / "a", "--name", name)
    assert names(cluster.json("import", tmp_path), "skipped") == [name]


def test_what_may_be_part_of_a_purged_series_is_reported_under_another_patient_id(cluster, tmp_path):
    write_series(tmp_path / "whole", 256, more=patient("P-1"))
    cluster("rm", *imported(cluster, tmp_path / "whole"), "--purge")
    write_series(tmp_path / "part", 256, planes=range(6), more=patient("P-2"))
    assert "store it with ingest" in refusal(cluster, tmp_path / "part")
    cluster("ingest", tmp_path / "part", "--name", "wanted")
    assert names(cluster.json("import", tmp_path / "part"), "skipped") == ["wanted"]
    cluster("rm", "wanted", "--purge")
    assert imported(cluster, tmp_path / "part") == []


def test_a_scan_of_an_earlier_release_is_followed_once_it_has_been_seen(cluster, tmp_path):
    write_nrrd(tmp_path / "a.nrrd", volume_of(257))
    (name,) = imported(cluster, tmp_path, "--name", "earlier-{path}")
    cluster("set", name, "--tag", "import_home=")
    assert imported(cluster, tmp_path, "--name", "earlier-{path}") == []
    (tmp_path / "a.nrrd").rename(tmp_path / "b.nrrd")
    assert imported(cluster, tmp_path, "--name", "earlier-{path}") == []


@pytest.mark.parametrize(
    ("series", "purged", "later"),
    [
        (280, [0, 2, 4, 6], range(8)),
        (281, [0, 1, 2, 3, 6, 7], range(8)),
        (282, range(6), range(2, 8)),
    ],
    ids=["interleaved", "resampled", "shifted"],
)
def test_purged_images_do_not_return_among_others_under_another_patient_id(
    cluster, tmp_path, series, purged, later
):
    write_series(tmp_path / "purged", series, planes=purged, more=patient("P-1"))
    cluster("rm", *imported(cluster, tmp_path / "purged", "--resample"), "--purge")
    write_series(tmp_path / "later", series, planes=later, more=patient("P-2"))
    assert "store it with ingest" in refusal(cluster, tmp_path / "later")
    assert stored(cluster, series) == []


def write_zip(tmp_path, name, series, **options):
    write_series(tmp_path / "work" / name, series, **options)
    return shutil.make_archive(tmp_path / "archive" / name, "zip", tmp_path / "work" / name)


@pytest.mark.parametrize("purged", [0, 1])
def test_a_purged_part_of_a_series_does_not_return_inside_another_part(cluster, tmp_path, purged):
    series = 283 + purged
    zips = [write_zip(tmp_path, str(z), series, planes=range(z, z + 4)) for z in (0, 4)]
    scans = [name for part in zips for name in imported(cluster, part)]
    cluster("rm", scans[purged], "--purge")
    for folder in ("archive", "work"):
        assert scans[purged] in refusal(cluster, tmp_path / folder)
    assert depths(cluster, series) == [(1, 4)]


def test_a_part_of_a_series_grows_beside_a_purged_one(cluster, tmp_path):
    write_series(tmp_path / "first", 285, planes=range(3))
    write_series(tmp_path / "late", 285, planes=range(3, 6))
    (first,), (late,) = imported(cluster, tmp_path / "first"), imported(cluster, tmp_path / "late")
    cluster("rm", first, "--purge")
    write_series(tmp_path / "late", 285, planes=[6, 7])
    assert imported(cluster, tmp_path / "late") == [late]


def test_zips_with_other_images_for_the_same_places_are_scans_of_their_own(cluster, tmp_path):
    for seed in (1, 2):
        for z in range(8):
            image = {0x00080018: ("UI", f"2.25.9.{seed}.{z}")}
            write_zip(tmp_path, str(seed), 286, volume=volume_of(seed), planes=[z], more=image)
    scans = imported(cluster, tmp_path / "archive")
    assert {exported(cluster, name) for name in scans} == {volume_of(seed).tobytes() for seed in (1, 2)}
    assert imported(cluster, tmp_path / "archive") == []


def test_the_next_file_at_a_path_does_not_replace_one_that_went_to_another_disk(cluster, tmp_path):
    write_nrrd(tmp_path / "inbox/scan.nrrd", volume_of(287))
    (name,) = imported(cluster, tmp_path / "inbox")
    shutil.copytree(tmp_path / "inbox", tmp_path / "done")
    assert imported(cluster, tmp_path / "done") == []
    write_nrrd(tmp_path / "next.nrrd", volume_of(288))
    (tmp_path / "next.nrrd").replace(tmp_path / "inbox/scan.nrrd")
    assert len(imported(cluster, tmp_path / "inbox", "--replace-changed")) == 1
    assert exported(cluster, name) == volume_of(287).tobytes()


def test_files_that_swap_their_names_do_not_replace_each_others_scans(cluster, tmp_path):
    for seed in (289, 290):
        write_nrrd(tmp_path / f"{seed}.nrrd", volume_of(seed))
    scans = imported(cluster, tmp_path)
    for old, new in [(289, 0), (290, 289), (0, 290)]:
        (tmp_path / f"{old}.nrrd").rename(tmp_path / f"{new}.nrrd")
    assert names(cluster.json("import", tmp_path, "--replace-changed"), "skipped") == scans
    assert [cluster.json("info", name)["version"] for name in scans] == [1, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a scan keeps no checksum of a part of it")
def test_a_folder_that_loses_a_slice_on_its_way_to_another_disk_is_reported(cluster, tmp_path):
    volume = volume_of(7260).astype(np.uint8)
    write_pictures(tmp_path / "a", volume, range(8))
    imported(cluster, tmp_path / "a")
    write_pictures(tmp_path / "b", volume, range(7))
    assert cluster.json("import", tmp_path / "b", status=None)["imported"] == []


def test_zip_files_with_one_image_of_each_of_several_series_are_joined(cluster, tmp_path):
    for z in range(3):
        for series in (7270, 7271, 7272):
            write_zip(tmp_path, str(z), series, planes=[z])
    report = cluster.json("import", tmp_path / "archive")
    assert (len(report["imported"]), report["ignored"]) == (3, [])
    for series in (7270, 7271, 7272):
        assert exported(cluster, stored(cluster, series)[0]["name"]) == volume_of(series)[:3].tobytes()
    assert imported(cluster, tmp_path / "archive") == []


@pytest.mark.parametrize(
    ("series", "unzipped", "first"),
    [
        (7263, range(4, 8), ""),
        (7264, range(3, 5), ""),
        (7265, [7], ""),
        (7266, range(4, 8), "a.zip"),
        (7267, range(4, 8), "b"),
    ],
)
def test_a_series_that_is_partly_in_a_zip_file_is_one_scan(cluster, tmp_path, series, unzipped, first):
    write_zip(tmp_path, "a", series, planes=[z for z in range(8) if z not in unzipped])
    volume = write_series(tmp_path / "archive/b", series, planes=unzipped)
    cluster("import", tmp_path / "archive" / first)
    cluster("import", tmp_path / "archive")
    (scan,) = stored(cluster, series)
    assert (scan["version"], exported(cluster, scan["name"])) == (2 if first else 1, volume.tobytes())


def test_a_zip_file_and_a_folder_with_rival_images_stay_apart(cluster, tmp_path):
    write_zip(tmp_path, "a", 7268, more=patient("P-1"))
    for z in range(8):
        more = {0x00080018: ("UI", f"2.25.9.7268.{z}"), **patient("P-2")}
        write_series(tmp_path / "archive/b", 7268, volume_of(1), [z], more)
    assert len(imported(cluster, tmp_path / "archive")) == 2
    assert imported(cluster, tmp_path / "archive") == []


def test_a_watch_joins_a_folder_to_a_zip_file(cluster, tmp_path):
    write_zip(tmp_path, "a", 7269, planes=range(4))
    write_series(tmp_path / "b", 7269, planes=range(4, 8))
    with watching(cluster, tmp_path / "archive", "--quiet-s", 0.2):
        wait_until(lambda: depths(cluster, 7269))
        (tmp_path / "b").rename(tmp_path / "archive/b")
        wait_until(lambda: depths(cluster, 7269) == [(2, 8)])


def test_two_patients_in_a_zip_file_and_a_folder_keep_their_own_paths(cluster, tmp_path):
    write_zip(tmp_path, "a", 7273, planes=range(4), more=patient("P-1"))
    write_series(tmp_path / "archive/b", 7273, volume_of(1), range(4, 8), patient("P-2"))
    assert imported(cluster, tmp_path / "archive", "--name", "whose-{path}") == ["whose-a", "whose-b"]
    assert exported(cluster, "whose-a") == volume_of(7273)[:4].tobytes()
    assert exported(cluster, "whose-b") == volume_of(1)[4:].tobytes()


@pytest.mark.parametrize(
    ("series", "whole", "stray", "z", "rows"),
    [
        (7274, "archive", "work", 2, 24),
        (7275, "work", "archive", 2, 24),
        (7276, "work", "work", 2, 24),
        (7277, "work", "archive", 7, 24),
        (7278, "work", "archive", 5, 16),
    ],
)
def test_a_stray_image_elsewhere_does_not_keep_a_series_out(cluster, tmp_path, series, whole, stray, z, rows):
    volume = write_series(tmp_path / whole / "a", series, planes=range(5))
    image = {0x00080018: ("UI", f"2.25.9.{series}")}
    write_series(tmp_path / stray / "b", series, volume_of(1, (8, rows, 32)), [z], image)
    for folder in (tmp_path / "work").iterdir():
        shutil.make_archive(tmp_path / "archive" / folder.name, "zip", folder)
    (name,) = imported(cluster, tmp_path / "archive", "--jobs", 1)
    assert exported(cluster, name) == volume[:5].tobytes()
    assert imported(cluster, tmp_path / "archive") == []


def test_a_folder_is_not_passed_over_for_a_zip_file_that_goes_during_the_import(cluster, tmp_path):
    write_zip(tmp_path, "a", 7279, planes=range(4))
    write_series(tmp_path / "archive/b", 7279, planes=range(4, 8))
    for number in range(12):
        write_nrrd(tmp_path / f"archive/c{number}.nrrd", volume_of(7300 + number))
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    with cluster.popen("import", tmp_path / "archive", "--jobs", 1, **options) as process:
        assert "imported" in process.stdout.readline()
        (tmp_path / "archive/a.zip").unlink()
        printed = process.stdout.read()
    assert stored(cluster, 7279) or (process.returncode == 2 and "a.zip" in printed)


def test_two_patients_in_two_zip_files_keep_their_own_paths(cluster, tmp_path):
    write_zip(tmp_path, "a", 7290, planes=range(4), more=patient("P-1"))
    write_zip(tmp_path, "b", 7290, planes=range(4, 8), more=patient("P-2"), volume=volume_of(1))
    options = ("--name", "zipped-{path}", "--jobs", 1)
    assert imported(cluster, tmp_path / "archive", *options) == ["zipped-a", "zipped-b"]
    assert exported(cluster, "zipped-b") == volume_of(1)[4:].tobytes()
    report = cluster.json("import", tmp_path / "archive", *options)
    assert {entry["name"]: "b.zip" in entry["path"] for entry in report["skipped"]} == {
        "zipped-a": False,
        "zipped-b": True,
    }


@pytest.mark.parametrize(("series", "planes"), [(7291, [4, 5, 7, 8]), (7292, [4, 5, 6])])
def test_a_report_on_the_second_patients_zip_file_names_that_file(cluster, tmp_path, series, planes):
    """It has a gap, or has lost a slice since it was stored."""
    volume = volume_of(1, (9, 24, 32))
    write_zip(tmp_path, "a", series, planes=range(4), more=patient("P-1"))
    if len(planes) == 3:
        write_zip(tmp_path, "b", series, planes=range(4, 8), more=patient("P-2"), volume=volume)
        imported(cluster, tmp_path / "archive")
        shutil.rmtree(tmp_path / "work/b")
    write_zip(tmp_path, "b", series, planes=planes, more=patient("P-2"), volume=volume)
    (failed,) = cluster.json("import", tmp_path / "archive", status=2)["failed"]
    assert "b.zip" in failed["message"]
    assert len(planes) == 4 or "a.zip" not in failed["path"] + failed["message"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the spare part is compared by itself")
@pytest.mark.parametrize("series", [7298, 7299])
def test_a_spare_copy_of_a_part_of_a_series_does_not_fail_a_repeat(cluster, tmp_path, series):
    write_zip(tmp_path, "a", series, planes=range(4))
    if series == 7298:
        write_zip(tmp_path, "b", series, planes=range(4))
        write_zip(tmp_path, "c", series, planes=range(4, 8))
    else:
        write_series(tmp_path / "archive/whole", series)
    imported(cluster, tmp_path / "archive", "--jobs", 1)
    assert cluster.json("import", tmp_path / "archive", "--jobs", 1, status=None)["failed"] == []
