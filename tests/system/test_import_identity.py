"""How `microtome import` knows a volume whose files were copied, moved, sent again or split."""

import shutil

import numpy as np
import pytest
from dicoms import volume_of, write_series
from scans import exported
from test_import import depths, names, stored, write_nrrd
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
    ("series", "parts"), [(253, [range(4), range(4, 8)]), (254, [[0, 1, 2], [6, 7], [3, 4, 5]])]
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the same folder is compared with the scan"
)
def test_a_folder_that_goes_to_another_disk_and_grows_at_once_stays_one_scan(cluster, tmp_path):
    volume = volume_of(255).astype(np.uint8)
    write_pictures(tmp_path / "a", volume, range(6))
    first = imported(cluster, tmp_path)
    write_pictures(tmp_path / "b", volume, range(8))
    shutil.rmtree(tmp_path / "a")
    assert imported(cluster, tmp_path) == first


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
