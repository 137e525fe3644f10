"""`microtome import`: whole archives, second runs, and watched folders."""

import shutil
import signal
import struct
import subprocess
import zipfile
from contextlib import contextmanager

import numpy as np
import pytest
from conftest import wait_until
from dicoms import element, file_start, volume_of, write_series
from PIL import Image
from scans import exported, ingest_array


def names(report, kind):
    return sorted(entry["name"] for entry in report[kind])


def stored(cluster, series):
    return cluster.json("ls", "--where", f"series_uid=2.25.7.{series}")["scans"]


def depths(cluster, series):
    return [(scan["version"], scan["dims"][2]) for scan in stored(cluster, series)]


def write_nrrd(path, volume):
    sizes = " ".join(map(str, volume.shape[::-1]))
    header = f"NRRD0004\ntype: short\ndimension: 3\nsizes: {sizes}\nendian: little\nencoding: raw\n\n"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(header.encode() + volume.tobytes())


@contextmanager
def watching(cluster, folder, *options):
    """Yields a function that gives what it has printed."""
    log = folder.with_name(folder.name + ".log")
    with log.open("a") as out:
        process = cluster.popen("import", folder, "--watch", *options, stdout=out, stderr=out)
    try:
        yield log.read_text
        process.terminate()
        assert process.wait(30) == 0
    finally:
        process.kill()


def test_an_archive_of_every_format_is_stored_once(cluster, tmp_path):
    volumes = {f"ct-{n}": write_series(tmp_path / "flat", n) for n in (1, 2)}
    volumes["ct-3"] = write_series(tmp_path / "split/a", 3, planes=range(4))
    write_series(tmp_path / "split/b", 3, planes=range(4, 8))
    write_series(tmp_path / "flat", 4, planes=[0])
    first = cluster.json("import", tmp_path, "--name", "ct-{series_number}", "--tag", "site=north")
    assert (names(first, "imported"), first["skipped"], first["failed"]) == (sorted(volumes), [], [])
    assert [entry["series"] for entry in first["ignored"]] == ["2.25.7.4"]

    grey = volumes["split_png"] = volumes["split"] = volumes["stack"] = volume_of(5).astype(np.uint8)
    (tmp_path / "split/png").mkdir()
    planes = list(map(Image.fromarray, grey))
    for z, plane in enumerate(planes):
        plane.save(tmp_path / f"split/png/{z}.png")
        plane.save(tmp_path / f"split/{z}.tif")
    planes[0].save(tmp_path / "stack.tif", save_all=True, append_images=planes[1:])
    for name in ("one.nii.gz", "two.zarr"):
        cluster("export", "ct-1", "-o", tmp_path / name)
    volumes["one"] = volumes["two"] = volumes["ct-1"]
    volumes["pack.zip_x"] = volume_of(6)
    write_nrrd(tmp_path / "x.nrrd", volumes["pack.zip_x"])
    with zipfile.ZipFile(tmp_path / "pack.zip", "w") as pack:
        pack.write(tmp_path / "x.nrrd", "x.nrrd")
        for path in (tmp_path / "flat").glob("2-*"):
            pack.write(path, path.name)
    (tmp_path / "x.nrrd").unlink()
    (tmp_path / "README").write_text("notes")
    (tmp_path / "loop").symlink_to(tmp_path)

    second = cluster.json("import", tmp_path, "--name", "{path}")
    assert names(second, "skipped") == ["ct-1", "ct-2", "ct-2", "ct-3"]
    assert sorted({*names(second, "imported"), *names(second, "skipped")}) == sorted(volumes)
    for name, volume in volumes.items():
        assert exported(cluster, name) == volume.tobytes(), name
    assert cluster.json("import", tmp_path)["imported"] == []
    moved = shutil.copytree(tmp_path, tmp_path.with_name("moved"), symlinks=True, ignore=lambda *_: ["loop"])
    assert cluster.json("import", moved, "--name", "{path}")["imported"] == []
    assert cluster.json("info", "ct-3")["attributes"]["site"] == "north"


def test_it_goes_on_past_bad_series(cluster, tmp_path):
    for series in (10, 11):
        write_series(tmp_path / "flat", series)
    write_series(tmp_path / "flat", 12, planes=[0, 1, 2, 5, 6])
    write_series(tmp_path / "own", 13)
    cut = tmp_path / "flat/11-7.dcm"
    whole = cut.read_bytes()
    cut.write_bytes(whole[:-9])
    (tmp_path / "own/13-7.dcm").write_bytes(b"")
    (tmp_path / "bad.nii").write_bytes(b"nonsense")
    report = cluster.json("import", tmp_path, status=2)
    assert [entry["series"] for entry in report["imported"]] == ["2.25.7.10"]
    messages = "\n".join(entry["message"] for entry in report["failed"])
    assert len(report["failed"]) == 4
    assert all(name in messages for name in ("11-7.dcm", "12-5.dcm", "13-7.dcm", "bad.nii"))
    cut.write_bytes(whole)
    assert [entry["series"] for entry in cluster.json("import", tmp_path, status=2)["imported"]] == [
        "2.25.7.11"
    ]


def test_what_is_no_scan_is_no_failure(cluster, tmp_path):
    (tmp_path / "index.dcm").write_bytes(file_start("2.25.9") + element(0x00080060, "CS", "SR"))
    Image.new("L", (4, 4)).save(tmp_path / "logo.png")
    with zipfile.ZipFile(tmp_path / "papers.zip", "w") as pack:
        pack.writestr("a.txt", "text")
    report = cluster.json("import", tmp_path)
    assert (report["imported"], report["failed"], len(report["ignored"])) == ([], [], 3)


def test_usual_names_and_lines_hold_no_patient(cluster, tmp_path):
    write_series(tmp_path / "Quillfeather", 20)
    write_nrrd(tmp_path / "Quillfeather/Quillfeather.nrrd", volume_of(20))
    done = cluster("import", tmp_path)
    assert "import-32x24x8-" in done.stdout
    assert stored(cluster, 20)[0]["name"].startswith("import-CT-2024-03-01-20-")
    assert "Quill" not in done.stdout + done.stderr + str(cluster.json("ls"))
    for template in ("{patient_id}", "{patient_key}", "{modallity}", "{id", "a/{id}"):
        cluster("import", tmp_path, "--name", template, status=2)


def test_a_scan_from_elsewhere_is_never_replaced(cluster, tmp_path):
    for seed in (1, 2):
        write_nrrd(tmp_path / f"{seed}/t1.nrrd", volume_of(seed))
        cluster("import", tmp_path / str(seed), "--name", "{file}")
    scans = cluster.json("ls", "t1")["scans"]
    assert [exported(cluster, scan["name"]) for scan in scans] == [volume_of(n).tobytes() for n in (1, 2)]
    write_nrrd(tmp_path / "2/t1.nrrd", volume_of(3))
    (entry,) = cluster.json("import", tmp_path / "2", "--replace-changed")["imported"]
    assert (entry["name"], entry["version"]) == (scans[1]["name"], 2)

    for series in range(30, 36):
        write_series(tmp_path / "alike", series, volume_of(0))
    assert len(set(names(cluster.json("import", tmp_path / "alike", "--name", "same"), "imported"))) == 6


def test_a_series_never_shrinks(cluster, tmp_path):
    write_series(tmp_path / "a", 40, planes=range(4))
    cluster("import", tmp_path / "a")
    write_series(tmp_path / "b", 40, planes=range(2, 8))
    assert "lacks slices" in cluster.json("import", tmp_path / "b", status=2)["failed"][0]["message"]
    assert depths(cluster, 40) == [(1, 4)]
    write_series(tmp_path / "c", 40, planes=range(4, 8))
    assert "other images of this series" in cluster("import", tmp_path / "c").stdout
    assert depths(cluster, 40) == [(1, 4), (1, 4)]


def test_each_echo_is_a_scan_and_stays_itself(cluster, tmp_path):
    def write(planes):
        for echo in (1, 2):
            for z in planes:
                more = {0x00080018: ("UI", f"2.25.8.{echo}.{z}"), 0x00180086: ("IS", str(echo))}
                write_series(tmp_path / str(echo), 50, volume_of(echo), [z], more)

    write(range(2, 6))
    before = [entry["name"] for entry in cluster.json("import", tmp_path)["imported"]]
    write([0, 1, 6, 7])
    cluster("import", tmp_path)
    assert depths(cluster, 50) == [(2, 8), (2, 8)]
    assert [exported(cluster, name) for name in before] == [volume_of(n).tobytes() for n in (1, 2)]


def test_an_interrupted_run_is_finished_by_the_next(cluster, tmp_path):
    for series in range(100, 130):
        write_series(tmp_path, series)
    for ending in (signal.SIGINT, signal.SIGKILL):
        with cluster.popen(
            "import", tmp_path, "--name", "run-{id}", "--jobs", 2, stdout=subprocess.PIPE
        ) as run:
            next(line for line in run.stdout if line.startswith("imported"))
            run.send_signal(ending)
            assert run.wait() != 0
    report = cluster.json("import", tmp_path, "--name", "run-{id}")
    assert len(report["skipped"]) >= 2
    assert [scan["version"] for scan in cluster.json("ls", "run-")["scans"]] == [1] * 30


def test_a_watch_waits_for_a_whole_series_and_follows_its_growth(cluster, tmp_path):
    folder = tmp_path / "inbox"
    counted = {0x00201002: ("IS", "6")}
    volume = write_series(folder, 60, planes=range(4), more=counted)
    with watching(cluster, folder, "--quiet-s", 0.5) as printed:
        wait_until(lambda: "waiting" in printed())
        assert stored(cluster, 60) == []
        write_series(folder, 60, planes=[4, 5], more=counted)
        wait_until(lambda: depths(cluster, 60) == [(1, 6)])
        waits = printed().count("waiting")  # Two, if it looked between the last two files.
        write_series(folder, 60, planes=[7], more=counted)
        wait_until(lambda: printed().count("waiting") == waits + 1)
        write_series(folder, 60, planes=[6], more=counted)
        wait_until(lambda: depths(cluster, 60) == [(2, 8)])
    assert exported(cluster, stored(cluster, 60)[0]["name"]) == volume.tobytes()
    assert len(list(folder.iterdir())) == 8


def test_a_watch_deletes_only_what_is_committed(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    folder = tmp_path / "inbox"
    write_series(folder / "gap", 1, planes=[0, 1, 2, 5])
    write_series(folder / "single", 2, planes=[0])
    write_nrrd(folder / "other.nrrd", volume_of(0))
    kept = set(folder.rglob("*"))
    with watching(cluster, folder, "--quiet-s", 0.2, "--remove-after-s", 0) as printed:
        wait_until(lambda: "imported" in printed())
        cluster.kill_all()
        volume = write_series(folder / "late", 3)
        wait_until(lambda: "late" in printed())
        assert len(list((folder / "late").iterdir())) == 8
        cluster.up()
        wait_until(lambda: not (folder / "late").exists())
    assert set(folder.rglob("*")) == kept
    assert exported(cluster, stored(cluster, 3)[0]["name"]) == volume.tobytes()


def test_names_start_with_the_project_or_the_tokens_prefix(cluster, tmp_path):
    client = tmp_path / "lab.json"
    cluster("token", "create", "lab", "--role", "ingest", "--prefix", "lab-", "-o", client)
    for series, start, options in (
        (70, "heart-CT-", ["--project", "heart"]),
        (71, "lab-CT-", ["--cluster", client]),
        (72, "lab-heart-CT-", ["--cluster", client, "--project", "heart"]),
    ):
        write_series(tmp_path / str(series), series)
        cluster("import", tmp_path / str(series), *options)
        assert stored(cluster, series)[0]["name"].startswith(start)


def test_priors_share_a_pseudonym(cluster, tmp_path):
    for series, patient in ((73, "P-1"), (74, "P-1"), (75, "P-2")):
        more = {0x00100020: ("LO", patient), 0x0020000D: ("UI", f"2.25.{series}")}
        write_series(tmp_path, series, planes=range(4), more=more)
        cluster("import", tmp_path)
        write_series(tmp_path, series, planes=range(4, 8), more=more)  # The next import makes a version 2.
    pseudonym = stored(cluster, 73)[0]["attributes"]["pseudonym"]
    priors = cluster.json("ls", "--where", f"pseudonym={pseudonym}")["scans"]
    assert sorted(scan["attributes"]["series_number"] for scan in priors) == ["73", "74"]
    assert "P-1" not in str(priors)


def test_a_removal_lasts(cluster, tmp_path):
    archive = tmp_path / "a"
    write_series(archive, 80, planes=range(6))
    write_nrrd(archive / "x.nrrd", volume_of(80))
    removed = names(cluster.json("import", archive), "imported")
    cluster("rm", removed[0])
    cluster("rm", removed[1], "--purge")
    moved = shutil.copytree(archive, tmp_path / "b")
    (moved / "x.nrrd").rename(moved / "y.nrrd")
    write_series(moved, 80)
    for folder in (archive, moved):
        report = cluster.json("import", folder, "--project", "another")
        assert (report["imported"], names(report, "skipped")) == ([], removed)
    with watching(cluster, moved, "--quiet-s", 0, "--remove-after-s", 0) as printed:
        wait_until(lambda: printed().count("was removed") == 2)
    assert len(list(moved.iterdir())) == 9
    write_nrrd(archive / "x.nrrd", volume_of(81))
    assert len(cluster.json("import", archive)["imported"]) == 1


def test_a_removal_lasts_though_ingest_stored_the_scan(cluster, tmp_path):
    write_series(tmp_path, 84)
    cluster("ingest", tmp_path, "--name", "by-hand")
    assert names(cluster.json("import", tmp_path), "skipped") == ["by-hand"]
    cluster("rm", "by-hand", "--purge")
    assert cluster.json("import", tmp_path)["imported"] == []


def test_an_import_undoes_no_correction(cluster, tmp_path):
    write_series(tmp_path, 85, planes=range(6))
    (name,) = names(cluster.json("import", tmp_path), "imported")
    cluster("set", name, "--spacing", "1,2,3")
    assert names(cluster.json("import", tmp_path), "skipped") == [name]
    write_series(tmp_path, 85)
    assert "its correction" in cluster.json("import", tmp_path, status=2)["failed"][0]["message"]
    assert cluster.json("info", name)["spacing_mm"] == [1, 2, 3]


def test_an_import_undoes_no_undelete(cluster, tmp_path):
    for depth in (6, 8):
        write_series(tmp_path, 86, planes=range(depth))
        write_nrrd(tmp_path / "x.nrrd", volume_of(86)[:depth])
        imported = names(cluster.json("import", tmp_path), "imported")
    for name in imported:
        cluster("undelete", name)
    assert names(cluster.json("import", tmp_path), "skipped") == imported
    assert [exported(cluster, name) for name in imported] == [volume_of(86)[:6].tobytes()] * 2


def test_no_file_is_deleted_through_a_link(cluster, tmp_path):
    folder = tmp_path / "inbox"
    write_series(tmp_path / "elsewhere", 87)
    folder.mkdir()
    (folder / "link").symlink_to(tmp_path / "elsewhere")
    with watching(cluster, folder, "--quiet-s", 0, "--remove-after-s", 0) as printed:
        wait_until(lambda: "imported" in printed())
    assert len(list((tmp_path / "elsewhere").iterdir())) == 8


def test_a_scan_that_a_user_replaced_is_neither_overwritten_nor_taken_for_the_files(cluster, tmp_path):
    folder = tmp_path / "inbox"
    write_series(folder, 82, planes=range(6))
    (name,) = names(cluster.json("import", folder), "imported")
    edited = write_series(tmp_path / "edited", 82, volume_of(83)[:6])
    cluster("ingest", tmp_path / "edited", "--name", name, "--replace")
    write_series(folder, 82)
    with watching(cluster, folder, "--quiet-s", 0, "--remove-after-s", 0) as printed:
        wait_until(lambda: "skipped" in printed())
    assert (len(list(folder.iterdir())), exported(cluster, name)) == (8, edited.tobytes())


@pytest.mark.parametrize(("name", "length"), [("last.dcm", 0), ("last.dcm", 300), (".last.dcm.Xq81zA", 900)])
def test_a_half_written_end_slice_holds_its_series_back(cluster, tmp_path, name, length):
    series = 1000 + length
    for one in (series, series + 1):
        write_series(tmp_path, one)
    last = tmp_path / f"{series}-7.dcm"
    (tmp_path / name).write_bytes(last.read_bytes()[:length])
    last.unlink()
    assert name in str(cluster.json("import", tmp_path, status=2)["failed"])
    assert stored(cluster, series) == []


def test_files_are_kept_while_their_scan_lacks_a_copy(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    cluster("settings", "--lost-after-s", 3600)
    folder = tmp_path / "inbox"
    write_series(folder / "a", 1, volume_of(1, (8, 512, 512)))
    cluster("import", folder)
    cluster.kill(2)
    with watching(cluster, folder, "--quiet-s", 0, "--remove-after-s", 0) as printed:
        wait_until(lambda: "its files are kept" in printed())
        assert len(list((folder / "a").iterdir())) == 8
        cluster.up()
        wait_until(lambda: not (folder / "a").exists())


@pytest.mark.parametrize(("word", "starts"), [("part", [4]), ("p", [4, 8])])
def test_the_parts_of_a_stack_are_joined_on_request(cluster, tmp_path, word, starts):
    volume = volume_of(90, (9, 24, 32)).astype(np.uint8)
    for part, planes in enumerate(np.split(volume, starts)):
        first, *rest = map(Image.fromarray, planes)
        first.save(tmp_path / f"{word}{part}.tif", save_all=True, append_images=rest)
    report = cluster.json("import", tmp_path, status=2)
    assert (report["imported"], "--depth files" in report["failed"][0]["message"]) == ([], True)
    (name,) = names(cluster.json("import", tmp_path, "--depth", "files"), "imported")
    assert exported(cluster, name) == volume.tobytes()


@pytest.mark.parametrize("last", [["s4.tif", "s5.png"], ["s4_new.tif", "s5_new.tif"]])
def test_slices_that_ingest_refuses_are_not_imported(cluster, tmp_path, last):
    for name in ["s0.tif", "s1.tif", "s2.tif", "s3.tif", *last]:
        Image.new("L", (4, 4)).save(tmp_path / name)
    report = cluster.json("import", tmp_path, status=2)
    assert (report["imported"], "--series" in report["failed"][0]["message"]) == ([], True)


def test_an_import_overwrites_no_version_that_came_meanwhile(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2)
    write_nrrd(tmp_path / "x.nrrd", volume_of(1))
    cluster("import", tmp_path, "--name", "x")
    write_nrrd(tmp_path / "x.nrrd", volume_of(2, (200, 512, 512)))
    with cluster.popen("import", tmp_path, "--name", "x", "--replace-changed") as process:
        try:
            wait_until(lambda: "1 arriving" in cluster("status").stdout or process.poll() is not None)
            process.send_signal(signal.SIGSTOP)
            cluster(
                "ingest", "phantom:1", "--name", "x", "--dims", "8,8,8", "--replace", "--metadata", "drop"
            )
        finally:
            process.send_signal(signal.SIGCONT)
    assert cluster.json("info", "x")["dims"] == [8, 8, 8]


def test_a_disc_that_lacks_images_of_its_index_is_reported(cluster, tmp_path):
    records = [element(0x00041430, "CS", "SERIES") + element(0x0020000E, "UI", "2.25.7.91")]
    records += [element(0x00041430, "CS", "IMAGE")] * 8
    items = b"".join(struct.pack("<HHI", 0xFFFE, 0xE000, len(record)) + record for record in records)
    meta = element(0x00020002, "UI", "1.2.840.10008.1.3.10") + element(
        0x00020010, "UI", "1.2.840.10008.1.2.1"
    )
    start = bytes(128) + b"DICM" + element(0x00020000, "UL", struct.pack("<I", len(meta))) + meta
    (tmp_path / "DICOMDIR").write_bytes(start + struct.pack("<HH2s2xI", 4, 0x1220, b"SQ", len(items)) + items)
    write_series(tmp_path / "DICOM/1", 91, planes=range(5))
    assert "the DICOMDIR lists 8" in cluster("import", tmp_path, status=2).stdout
    write_series(tmp_path / "DICOM/1", 91)
    cluster("import", tmp_path)
    assert depths(cluster, 91) == [(1, 8)]


def test_an_odd_end_slice_is_reported_as_ingest_does(cluster, tmp_path):
    write_series(tmp_path, 92, planes=range(7))
    write_series(tmp_path, 92, planes=[7], more={0x00280030: ("DS", "0.51\\0.51")})
    (failed,) = cluster.json("import", tmp_path, status=2)["failed"]
    cluster("ingest", tmp_path, "--name", "without-its-end", "--series", failed["series"])
    assert names(cluster.json("import", tmp_path), "skipped") == ["without-its-end"]


def test_slices_beside_a_dicom_scout_are_stored(cluster, tmp_path):
    volume = write_series(tmp_path, 93, planes=[0]).astype(np.uint8)
    for z, plane in enumerate(volume):
        Image.fromarray(plane).save(tmp_path / f"rec{z}.tif")
    (name,) = names(cluster.json("import", tmp_path), "imported")
    assert exported(cluster, name) == volume.tobytes()


def test_the_labels_inside_a_zarr_are_stored(cluster, tmp_path):
    for seed, path in ((94, "a.zarr"), (95, "cells.zarr")):
        ingest_array(cluster, f"zarr-{seed}", volume_of(seed))
        cluster("export", f"zarr-{seed}", "-o", tmp_path / path)
    (tmp_path / "a.zarr/labels").mkdir()
    (tmp_path / "cells.zarr").rename(tmp_path / "a.zarr/labels/cells")
    found = {exported(cluster, name) for name in names(cluster.json("import", tmp_path), "imported")}
    assert found == {volume_of(seed).tobytes() for seed in (94, 95)}


def test_zip_files_wait_for_room_to_be_unpacked(cluster, tmp_path, monkeypatch):
    for seed in range(6):
        write_nrrd(tmp_path / "work/x.nrrd", np.full((8, 256, 256), seed, np.int16))
        shutil.make_archive(tmp_path / f"archive/{seed}", "zip", tmp_path / "work")
    if subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=2m", "none", tmp_path / "work"], check=False
    ).returncode:
        pytest.skip("cannot mount a file system here")
    try:
        monkeypatch.setitem(cluster.env, "TMPDIR", str(tmp_path / "work"))
        assert len(cluster.json("import", tmp_path / "archive")["imported"]) == 6
    finally:
        subprocess.run(["umount", "-l", tmp_path / "work"], check=True)


@pytest.mark.parametrize("parts", [1, 3])
def test_a_truncated_stack_is_reported_and_its_other_parts_are_no_scans(cluster, tmp_path, parts):
    for part in range(parts):
        first, *rest = map(Image.fromarray, volume_of(part).astype(np.uint8))
        first.save(tmp_path / f"kidney_part{part}.tif", save_all=True, append_images=rest)
    cut = tmp_path / "kidney_part0.tif"
    cut.write_bytes(cut.read_bytes()[: cut.stat().st_size // 2])
    assert cluster.json("import", tmp_path, status=2)["imported"] == []


def test_a_file_that_cannot_be_read_is_reported(cluster, tmp_path):
    (tmp_path / "IM001").symlink_to(tmp_path / "unmounted/IM001")
    assert "IM001" in cluster("import", tmp_path, status=2).stdout


def test_a_series_is_not_stored_without_its_unreadable_end(cluster, tmp_path):
    write_series(tmp_path / "dicom", 242, planes=range(7))
    for z, plane in enumerate(volume_of(242).astype(np.uint8)[:7]):
        Image.fromarray(plane).save(tmp_path / f"{z}.png")
    for name in ("7.png", "dicom/IM008"):
        (tmp_path / name).symlink_to(tmp_path / "unmounted")
    report = cluster.json("import", tmp_path, status=2)
    assert (report["imported"], report["ignored"]) == ([], [])
