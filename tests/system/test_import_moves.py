"""What `microtome import` does when files are renamed, or an archive goes to another disk."""

import os
import shutil

import numpy as np
import pytest
from conftest import wait_until
from dicoms import volume_of
from scans import exported
from test_import import depths, names, stored, watching, write_nrrd
from test_import_again import refusal, write_pictures
from test_import_identity import imported, write_zip


def write(path, seed):
    """Writes a file, a zip file or a folder of pictures, as the suffix says, and returns the voxels."""
    volume = volume_of(seed) if path.suffix else volume_of(seed).astype(np.uint8)
    path.parent.mkdir(parents=True, exist_ok=True)
    if path.suffix == ".zip":
        write_nrrd(path.parent / ".work/x.nrrd", volume)
        shutil.make_archive(path.with_suffix(""), "zip", path.parent / ".work")
    elif path.suffix:
        write_nrrd(path, volume)
    else:
        write_pictures(path, volume, range(8))
    return volume.tobytes()


@pytest.mark.parametrize(("seed", "suffix"), [(7200, ".nrrd"), (7203, ".zip"), (7206, "")])
def test_a_new_file_at_a_renamed_files_path_is_another_scan(cluster, tmp_path, seed, suffix):
    options = (tmp_path, "--replace-changed", "--jobs", 1)
    path = tmp_path / f"m{suffix}"
    voxels = {}
    for number, renamed in enumerate("azb"):  # One comes before the path, and one after it.
        content = write(path, seed + number)
        (name,) = imported(cluster, *options)
        voxels[name] = content
        path.rename(path.with_stem(renamed))
    assert names(cluster.json("import", *options), "skipped") == sorted(voxels)
    assert {name: exported(cluster, name) for name in voxels} == voxels
    assert len(voxels) == 3


@pytest.mark.parametrize(
    ("seed", "how"), [(7240, "copied"), (7242, "linked"), (7244, "slices"), (7246, "member")]
)
def test_a_scan_is_not_replaced_while_its_bytes_lie_at_another_path(cluster, tmp_path, seed, how):
    work = tmp_path / "work"
    old, new = (work / (stem + ("" if how == "slices" else ".nrrd")) for stem in "mz")

    def import_all():
        root = shutil.make_archive(tmp_path / "all", "zip", work) if how == "member" else work
        return imported(cluster, root, "--replace-changed", "--jobs", 1)

    first = write(old, seed)
    if how == "linked":
        (tmp_path / "snapshot").hardlink_to(old)
    (name,) = import_all()
    if how == "slices":
        new.mkdir()
        for path in list(old.iterdir()):
            path.rename(new / path.name)
    else:
        (shutil.copy if how == "copied" else shutil.move)(old, new)
        old.unlink(missing_ok=True)
    second = write(old, seed + 1)
    assert [exported(cluster, scan) for scan in (name, *import_all())] == [first, second]
    assert import_all() == []


def test_a_watch_replaces_a_scan_only_if_its_bytes_have_gone(cluster, tmp_path):
    inbox = tmp_path / "inbox"
    first = write(inbox / "m.nrrd", 7248)
    write(inbox / "n.nrrd", 7249)
    assert imported(cluster, inbox, "--name", "watched-{path}") == ["watched-m", "watched-n"]
    shutil.copy(inbox / "m.nrrd", inbox / "z.nrrd")
    for seed, stem in ((7250, "m"), (7251, "n")):
        corrected = write(tmp_path / "new.nrrd", seed)
        (tmp_path / "new.nrrd").replace(inbox / f"{stem}.nrrd")
    with watching(cluster, inbox, "--quiet-s", 0, "--replace-changed", "--jobs", 1) as printed:
        wait_until(lambda: printed().count("imported") >= 3)  # The copy gets a scan too.
    assert [exported(cluster, f"watched-{stem}") for stem in "mn"] == [first, corrected]


def test_a_file_that_was_written_again_is_still_known_once_it_is_renamed(cluster, tmp_path):
    path = tmp_path / "a.nrrd"
    first = write(path, 7210)
    (name,) = imported(cluster, tmp_path)
    shutil.copy(path, tmp_path / "new").replace(path)
    assert imported(cluster, tmp_path) == []
    path.rename(tmp_path / "b.nrrd")
    write(path, 7211)
    assert len(imported(cluster, tmp_path, "--replace-changed", "--jobs", 1)) == 1
    assert exported(cluster, name) == first


def test_a_correction_that_is_renamed_over_its_file_replaces_the_scan(cluster, tmp_path):
    write(tmp_path / "a.nrrd", 7212)
    first = imported(cluster, tmp_path)
    corrected = write(tmp_path / "b.nrrd", 7213)
    (tmp_path / "b.nrrd").replace(tmp_path / "a.nrrd")
    assert imported(cluster, tmp_path, "--replace-changed") == first
    assert exported(cluster, *first) == corrected


def test_an_archive_that_lies_deeper_on_another_disk_is_skipped(cluster, tmp_path):
    options = ("--name", "copied-{path}")
    for number, name in enumerate(["s/a.nrrd", "b.zip", "c"]):
        write(tmp_path / "archive" / name, 7223 + number)
    scans = imported(cluster, tmp_path / "archive", *options)
    shutil.copytree(tmp_path / "archive", tmp_path / "disk/old", copy_function=shutil.copy)
    report = cluster.json("import", tmp_path / "disk", *options)
    assert (names(report, "skipped"), report["imported"], len(scans)) == (scans, [], 3)


@pytest.mark.parametrize(("seed", "option", "end"), [(7220, "--project", ""), (7221, "--name", "-{file}")])
def test_each_project_or_subject_gets_its_copy_of_an_atlas(cluster, tmp_path, seed, option, end):
    write(tmp_path / "template/atlas.nrrd", seed)
    os.utime(tmp_path / "template/atlas.nrrd", (1e9, 1e9))
    for owner in (f"first{seed}", f"second{seed}"):
        (name,) = imported(
            cluster, shutil.copytree(tmp_path / "template", tmp_path / owner), option, owner + end
        )
        assert name.startswith(owner)


@pytest.mark.parametrize(
    ("seed", "folder", "first", "second"),
    [
        (7226, "a", ("--name", "excerpt"), ("--name", "whole")),
        (7227, "a", ("--project", "excerpts"), ("--project", "wholes")),
        (7228, "b", (), ()),
        (7229, "a", (), ()),
    ],
)
def test_a_whole_folder_does_not_replace_an_excerpt_from_elsewhere(
    cluster, tmp_path, seed, folder, first, second
):
    volume = volume_of(seed).astype(np.uint8)
    write_pictures(tmp_path / "a", volume, range(2, 6))
    scans = imported(cluster, tmp_path / "a", *first)
    (tmp_path / "whole").mkdir()
    write_pictures(tmp_path / "whole" / folder, volume, range(8))
    scans += imported(cluster, tmp_path / "whole" / folder, *second)
    assert [exported(cluster, name) for name in scans] == [volume[2:6].tobytes(), volume.tobytes()]


@pytest.mark.parametrize("blank", [True, False])
def test_a_new_subjects_template_diverts_no_correction(cluster, tmp_path, blank):
    options = (tmp_path / "masks", "--name", f"masks{blank}-{{path}}", "--replace-changed")
    template = volume_of(7253) * (not blank)
    for subject in "a" if blank else "ab":
        write_nrrd(tmp_path / f"masks/{subject}.nrrd", template)
    imported(cluster, *options)
    corrected = write(tmp_path / "drawn.nrrd", 7254 + blank)
    (tmp_path / "drawn.nrrd").replace(tmp_path / "masks/a.nrrd")
    write_nrrd(tmp_path / "masks/c.nrrd", template)
    assert imported(cluster, *options, "--jobs", 1) == [f"masks{blank}-{subject}" for subject in "ac"]
    assert exported(cluster, f"masks{blank}-a") == corrected


def test_a_second_copy_of_a_folder_that_once_grew_is_stored(cluster, tmp_path):
    volume = volume_of(7256).astype(np.uint8)
    for folder, planes in (("a", range(6)), ("a", [6, 7]), ("b", range(8)), ("c", range(5))):
        write_pictures(tmp_path / folder, volume, planes)
        assert imported(cluster, tmp_path, "--name", "grew-{path}") == [f"grew-{folder}"]


def test_a_purge_does_not_count_for_an_equal_file_in_a_subfolder(cluster, tmp_path):
    options = (tmp_path, "--name", "below-{path}")
    write(tmp_path / "mask.nrrd", 7257)
    cluster("rm", *imported(cluster, *options), "--purge")
    write(tmp_path / "subject/mask.nrrd", 7257)
    assert "below-subject_mask" in refusal(cluster, *options)


def test_a_scan_with_no_room_for_another_attribute_moves_and_grows(cluster, tmp_path):
    volume = volume_of(7258).astype(np.uint8)
    write_pictures(tmp_path / "a", volume, range(6))
    (name,) = imported(cluster, tmp_path)
    room = 65 - len(cluster.json("info", name)["attributes"])
    cluster("set", name, "--tag", "import_signs=", *(f"--tag=key{i}=1" for i in range(room)))
    (tmp_path / "a").rename(tmp_path / "b")
    assert imported(cluster, tmp_path) == []
    write_pictures(tmp_path / "b", volume, [6, 7])
    assert imported(cluster, tmp_path) == [name]


def test_the_copies_of_a_template_are_each_stored_though_they_keep_its_time(cluster, tmp_path):
    write(tmp_path / "template/mask.nrrd", 7230)
    for root, subject, name in [
        ("1", "1/a", "kept-{path}"),
        ("2", "2/b", "kept-{path}"),
        ("3", "3/a", "kept"),
    ]:
        shutil.copytree(tmp_path / "template", tmp_path / subject)
        assert len(imported(cluster, tmp_path / root, "--name", name)) == 1


def test_a_longer_copy_beside_a_folder_is_another_scan(cluster, tmp_path):
    volume = volume_of(7231).astype(np.uint8)
    write_pictures(tmp_path / "a", volume, range(6))
    (first,) = imported(cluster, tmp_path)
    write_pictures(tmp_path / "b", volume, range(8))
    assert len(imported(cluster, tmp_path)) == 1
    assert exported(cluster, first) == volume[:6].tobytes()


def test_a_purged_folder_of_an_earlier_release_stays_out_on_another_disk(cluster, tmp_path):
    volume = volume_of(7232).astype(np.uint8)
    write_pictures(tmp_path / "a", volume, range(2, 6))
    (name,) = imported(cluster, tmp_path / "a")
    cluster("set", name, "--tag", "import_signs=")
    assert imported(cluster, tmp_path / "a") == []
    cluster("rm", name, "--purge")
    write_pictures(tmp_path / "b", volume, range(8))
    assert name in refusal(cluster, tmp_path / "b")


def test_folders_that_only_share_slices_with_a_purged_one_are_stored(cluster, tmp_path):
    volume = volume_of(7233).astype(np.uint8)
    write_pictures(tmp_path / "a", volume, range(6))
    cluster("rm", *imported(cluster, tmp_path), "--purge")
    volume[3] = 0
    write_pictures(tmp_path / "a", volume, range(8))
    assert len(imported(cluster, tmp_path)) == 1


def test_a_series_with_a_zip_file_for_each_image_is_stored_in_one_go(cluster, tmp_path):
    volume = volume_of(7234, (20, 24, 32))
    for z in range(20):
        for copy in "ab":
            write_zip(tmp_path, f"{copy}{z}", 7234, volume=volume, planes=[z])
    report = cluster.json("import", tmp_path / "archive")
    assert (len(report["imported"]), report["ignored"], depths(cluster, 7234)) == (1, [], [(1, 20)])
    assert exported(cluster, stored(cluster, 7234)[0]["name"]) == volume.tobytes()


def test_a_watch_joins_zip_files_as_they_come(cluster, tmp_path):
    (tmp_path / "archive").mkdir()
    with watching(cluster, tmp_path / "archive", "--quiet-s", 0.2):
        for start, end in ((0, 6), (6, 8)):
            for z in range(start, end):
                write_zip(tmp_path, str(z), 7235, planes=[z])
            wait_until(lambda end=end: [depth for _, depth in depths(cluster, 7235)] == [end])


def test_a_new_zip_part_that_is_opened_first_is_no_second_scan(cluster, tmp_path):
    for start in (4, 0):
        write_zip(tmp_path, str(start), 7236, planes=range(start, start + 4))
        cluster("import", tmp_path / "archive", "--jobs", 1)
    assert depths(cluster, 7236) == [(2, 8)]


def test_a_file_is_followed_when_it_is_renamed_on_another_disk(cluster, tmp_path):
    options = ("--name", "renamed-7237-{path}")
    write(tmp_path / "old/a.nrrd", 7237)
    imported(cluster, tmp_path / "old", *options)
    new = shutil.copytree(tmp_path / "old", tmp_path / "new")
    assert imported(cluster, new, *options) == []
    (new / "a.nrrd").rename(new / "b.nrrd")
    assert imported(cluster, new, *options) == []


def test_pictures_in_a_zip_file_grow_and_do_not_shrink(cluster, tmp_path):
    volume = volume_of(7238).astype(np.uint8)

    def pack(depth):
        write_pictures(tmp_path / str(depth), volume, range(depth))
        return shutil.make_archive(tmp_path / "archive/a", "zip", tmp_path / str(depth))

    first = imported(cluster, pack(6))
    assert imported(cluster, pack(8)) == first
    assert "lacks slices" in refusal(cluster, pack(5))


def test_single_images_in_zip_files_are_reported_if_they_have_rivals(cluster, tmp_path):
    for seed in (1, 2):
        for z in range(3):
            image = {0x00080018: ("UI", f"2.25.9.{seed}.{z}")}
            write_zip(tmp_path, f"{seed}{z}", 7239, volume=volume_of(seed), planes=[z], more=image)
    assert "which comes first" in refusal(cluster, tmp_path / "archive")


def test_a_purged_folder_of_pictures_stays_out_though_it_loses_a_slice(cluster, tmp_path):
    write(tmp_path / "a", 7252)
    (name,) = imported(cluster, tmp_path)
    cluster("rm", name, "--purge")
    for z in (0, 7):
        write(tmp_path / "a", 7252)
        (tmp_path / f"a/s{z}.png").unlink()
        assert name in (message := refusal(cluster, tmp_path))
    cluster("ingest", tmp_path / "a", "--name", message.split('"')[-2])
    assert imported(cluster, tmp_path) == []


@pytest.mark.parametrize("drawn", [0, 1])
def test_a_shorter_mask_that_shares_blank_slices_with_a_purged_one_is_stored(cluster, tmp_path, drawn):
    for depth in (8, 6):
        mask = np.zeros((depth, 9, 9 + drawn), np.uint8)
        mask[2, 2, 2] = depth * drawn
        write_pictures(tmp_path / str(depth), mask, range(depth))
        (name,) = imported(cluster, tmp_path / str(depth))
        cluster("rm", name, "--purge")


def test_the_next_zip_file_at_a_path_is_stored_though_it_has_fewer_pictures(cluster, tmp_path):
    voxels = {}
    for depth in (8, 6):
        volume = volume_of(7280 + depth)[:depth].astype(np.uint8)
        write_pictures(tmp_path / str(depth), volume, range(depth))
        (name,) = imported(cluster, shutil.make_archive(tmp_path / "download", "zip", tmp_path / str(depth)))
        voxels[name] = volume.tobytes()
    assert [exported(cluster, name) for name in voxels] == list(voxels.values())
    assert len(voxels) == 2


def test_a_folder_that_changes_on_its_way_to_another_disk_is_told_of_its_scan(cluster, tmp_path):
    volume = volume_of(7293).astype(np.uint8)
    write_pictures(tmp_path / "old", volume, range(6))
    (first,) = imported(cluster, tmp_path / "old")

    def is_told(folder, planes):
        write_pictures(tmp_path / folder, volume, planes)
        return f'shares a picture with "{first}"' in cluster("import", tmp_path / folder).stdout

    assert is_told("longer", range(8))
    assert is_told("start", range(3)) or is_told("end", range(3, 6))  # One has the slice that is looked up.


def import_in_turn(cluster, tmp_path, seed, zipped, *runs):
    """Imports each run of 14 pictures at one path, and returns the reports. The ends are blank."""
    volume = volume_of(seed, (14, 24, 32)).astype(np.uint8)
    volume[[0, -1]] = 0
    folder, reports = tmp_path / "a", []
    for planes in runs:
        shutil.rmtree(folder, ignore_errors=True)
        write_pictures(folder, volume, planes)
        path = shutil.make_archive(folder, "zip", folder) if zipped else folder
        reports.append(cluster.json("import", path, status=None))
    return reports


THIRDS = [range(start, start + 4) for start in (1, 5, 9)]  # One has neither of the remembered pictures.


@pytest.mark.parametrize("zipped", [0, 1])
def test_pictures_that_lose_both_ends_are_reported(cluster, tmp_path, zipped):
    whole, inner, *thirds = import_in_turn(
        cluster, tmp_path, 7320 + zipped, zipped, range(14), range(1, 13), *THIRDS
    )
    assert inner["imported"] == [] and "lacks slices" in inner["failed"][0]["message"]
    stored = next(entry for report in thirds for entry in report["imported"])
    assert whole["imported"][0]["name"] in stored["doubts"][-1]


@pytest.mark.parametrize("blank", [0, 255])
def test_the_next_subject_at_a_path_is_stored_though_both_have_a_blank_picture(cluster, tmp_path, blank):
    """Their hashes decide whether a scan remembers the blank one, so several pairs are tried."""
    for pair in range(5):
        folder = tmp_path / str(pair)
        for first, count in (10, 4), (20, 3):
            volume = volume_of(73300 + 20 * blank + first + pair, (24, 9 + pair, 32)).astype(np.uint8)
            volume[first] = blank
            shutil.rmtree(folder, ignore_errors=True)
            write_pictures(folder, volume, range(first, first + count))
            assert len(imported(cluster, folder)) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a scan remembers only two pictures")
def test_pictures_that_lose_both_ends_are_no_second_scan_whichever_they_keep(cluster, tmp_path):
    _, *thirds = import_in_turn(cluster, tmp_path, 7322, False, range(14), *THIRDS)
    assert not any(report["imported"] for report in thirds)


def test_a_replacement_by_another_file_says_how_to_undo_it(cluster, tmp_path):
    options = ("import", tmp_path / "inbox", "--replace-changed")
    write(tmp_path / "inbox/a.nrrd", 7295)
    (name,) = imported(cluster, tmp_path / "inbox")
    corrected = write(tmp_path / "inbox/a.nrrd", 7296)
    assert "undelete" not in cluster(*options).stdout
    (tmp_path / "inbox/a.nrrd").rename(tmp_path / "done.nrrd")
    write(tmp_path / "inbox/a.nrrd", 7297)
    assert "version 2 came from an earlier file" in cluster(*options).stdout
    cluster("undelete", name)
    assert exported(cluster, name) == corrected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells the first from an excerpt")
def test_an_archive_that_goes_to_another_disk_and_grows_at_once_keeps_its_scans(cluster, tmp_path):
    volume = volume_of(7281).astype(np.uint8)
    (tmp_path / "old").mkdir()
    write_pictures(tmp_path / "old/a", volume, range(6))
    first = imported(cluster, tmp_path / "old")
    write_pictures(shutil.copytree(tmp_path / "old", tmp_path / "new") / "a", volume, [6, 7])
    shutil.rmtree(tmp_path / "old")
    assert imported(cluster, tmp_path / "new") == first


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a removal remembers only two slices")
def test_a_purged_folder_of_pictures_stays_out_whichever_slices_it_loses(cluster, tmp_path):
    volume = volume_of(7282, (12, 24, 32)).astype(np.uint8)
    write_pictures(tmp_path / "a", volume, range(12))
    cluster("rm", *imported(cluster, tmp_path), "--purge")
    for start in (0, 4, 8):  # One of these thirds has neither.
        shutil.rmtree(tmp_path / "a")
        write_pictures(tmp_path / "a", volume, range(start, start + 4))
        assert cluster.json("import", tmp_path, status=None)["imported"] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a file that was overwritten")
def test_the_scan_of_a_file_that_left_unseen_is_not_replaced_by_the_next_at_its_path(cluster, tmp_path):
    first = write(tmp_path / "inbox/a.nrrd", 7283)
    (name,) = imported(cluster, tmp_path / "inbox")
    (tmp_path / "inbox/a.nrrd").rename(tmp_path / "done.nrrd")
    write(tmp_path / "inbox/a.nrrd", 7284)
    imported(cluster, tmp_path / "inbox", "--replace-changed")
    assert exported(cluster, name) == first


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like another subject's template")
@pytest.mark.parametrize(("seed", "option", "end"), [(7285, "--project", ""), (7287, "--name", "-{path}")])
def test_an_archive_on_another_disk_is_skipped_under_other_names(cluster, tmp_path, seed, option, end):
    write(tmp_path / "old/a.nrrd", seed)
    imported(cluster, tmp_path / "old", option, f"old{seed}{end}")
    shutil.copytree(tmp_path / "old", tmp_path / "new")
    shutil.rmtree(tmp_path / "old")
    assert imported(cluster, tmp_path / "new", option, f"new{seed}{end}") == []
