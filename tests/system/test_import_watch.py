"""Which changes `microtome import --watch` sees, and which files it deletes."""

import contextlib
import ctypes
import os
import select

from conftest import Program, wait_until
from dicoms import volume_of, write_series
from scans import exported
from test_import import depths, stored, watching

DELETING = ("--quiet-s", 0, "--remove-after-s", 0)


def write_metaimage(header, data, seed):
    header.parent.mkdir(exist_ok=True)
    data.write_bytes(volume_of(seed).tobytes())
    header.write_text(
        f"NDims = 3\nDimSize = 32 24 8\nElementType = MET_SHORT\nElementDataFile = {data.name}\n"
    )


def test_files_are_kept_if_a_copy_has_rotted(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2)
    folder = tmp_path / "inbox"
    write_series(folder, 1, volume_of(1, (8, 512, 512)))
    cluster("import", folder)
    with next(cluster.node_dir(1).glob("disk-*/segments/*.seg")).open("r+b") as segment:
        segment.seek(16)
        segment.write(b"rotten")
        segment.flush()
        os.fsync(segment.fileno())
    with watching(cluster, folder, *DELETING) as printed:
        wait_until(lambda: "its files are kept" in printed() or not list(folder.iterdir()))
    assert "its files are kept" in printed()


def test_second_copies_go_with_their_series(cluster, tmp_path):
    folder = tmp_path / "inbox"
    write_series(folder / "a", 220)
    for z in range(4):
        write_series(folder / "b", 220, planes=[z], more={0x00080018: ("UI", f"2.25.9.{z}")})
    with watching(cluster, folder, *DELETING):
        wait_until(lambda: not list(folder.iterdir()))
    assert depths(cluster, 220) == [(1, 8)]


def test_a_transfer_that_resumes_after_the_deletion_is_stored(cluster, tmp_path):
    folder = tmp_path / "inbox"
    for planes in (range(4), range(3, 8)):
        volume = write_series(folder, 221, planes=planes)
        with watching(cluster, folder, *DELETING) as printed:
            wait_until(lambda: "lacks" in printed() or not list(folder.iterdir()))
    parts = {exported(cluster, scan["name"]) for scan in stored(cluster, 221)}
    assert parts == {volume[:4].tobytes(), volume[3:].tobytes()}


def test_what_stays_incomplete_is_reported_when_the_wait_ends(cluster, tmp_path):
    folder = tmp_path / "inbox"
    write_series(folder / "gap", 228, planes=[0, 1, 2, 4, 5])
    write_series(folder / "cut", 229)
    os.truncate(folder / "cut/229-7.dcm", 900)
    with watching(cluster, folder, "--quiet-s", 0, "--incomplete-s", 2) as printed:
        wait_until(lambda: printed().count("failed  ") == 2)
    assert "229-7.dcm: is truncated" in printed()


def test_it_outlasts_the_nodes_that_it_first_knew(deployment, tmp_path):
    deployment.init(founders=2)
    for machine in (0, 1):
        deployment.join(machine)
    wait_until(lambda: deployment("ls", status=None).returncode == 0)
    importer = Program(tmp_path / "files/admin.json")
    importer.env["XDG_CACHE_HOME"] = str(cache := tmp_path / "importer")
    (folder := tmp_path / "inbox").mkdir()

    def arrives(series):
        write_series(tmp_path / "sent", series)
        (tmp_path / "sent").rename(folder / str(series))
        wait_until(lambda: f"ct-{series} version 1" in printed(), timeout=90)

    with watching(importer, folder, "--quiet-s", 0, "--name", "ct-{series_number}") as printed:
        wait_until(lambda: list(cache.rglob("nodes-*.json")))
        for machine in range(2, 6):
            deployment.join(machine)
        deployment.await_health(6)
        arrives(1)
        deployment.stop(0, 1)
        arrives(2)


def test_a_change_to_the_file_that_a_header_names_is_seen(cluster, tmp_path):
    folder = tmp_path / "inbox"
    write_metaimage(folder / "scan.mhd", folder / "data.raw", 222)
    with watching(cluster, folder, "--quiet-s", 0) as printed:
        wait_until(lambda: "imported" in printed())
        (tmp_path / "next").write_bytes(volume_of(223).tobytes())
        (tmp_path / "next").rename(folder / "data.raw")
        wait_until(lambda: printed().count("imported") == 2)


def test_files_that_share_the_start_of_a_name_do_not_hold_each_other_up(cluster, tmp_path):
    folder = tmp_path / "inbox"
    write_metaimage(folder / "1.3.6.1.mhd", folder / "1.3.6.1.raw", 224)
    with watching(cluster, folder, "--quiet-s", 2) as printed:

        def stored_while_another_arrives():
            write_metaimage(folder / "1.3.6.2.mhd", folder / "1.3.6.2.raw", 225)
            return "imported" in printed()

        wait_until(stored_while_another_arrives)


def test_a_look_opens_no_unchanged_image(cluster, tmp_path):
    """An importer that does not own a file, as in the package, would have to sync it."""
    folder = tmp_path / "inbox"
    write_series(folder, 226)
    with contextlib.ExitStack() as stack:
        printed = stack.enter_context(watching(cluster, folder, "--quiet-s", 0))
        wait_until(lambda: "imported" in printed())
        libc = ctypes.CDLL(None)
        events, on_open = libc.inotify_init1(os.O_NONBLOCK), 0x20
        stack.callback(os.close, events)
        assert libc.inotify_add_watch(events, bytes(folder / "226-0.dcm"), on_open) >= 0
        write_series(tmp_path / "next", 227)
        (tmp_path / "next").rename(folder / "next")
        wait_until(lambda: printed().count("imported") == 2)
        assert select.select([events], [], [], 0)[0] == []
