"""A small scan lies on two nodes, as it does by default. Other tests spread every scan."""

import numpy as np
import pytest
import segments
from conftest import wait_until
from scans import assert_slice, exported, ingest_array, oblique_plane

SHAPE = (40, 256, 256)  # 5 MB


@pytest.fixture
def narrow(start_cluster, monkeypatch):
    monkeypatch.delenv("MICROTOME_SPREAD_MB")
    return start_cluster(nodes=6, disks=4)


def store(cluster, name, shape=SHAPE):
    """Returns the voxels, and the id of their version."""
    before = set(files(cluster, "segments"))
    volume = np.random.default_rng(list(name.encode())).integers(0, 200, shape, dtype=np.uint16)
    ingest_array(cluster, name, volume)
    return volume, (set(files(cluster, "segments")) - before).pop().name[:16]


def files(cluster, kind, version=""):
    return list(cluster.dir.glob(f"node-*/disk-*/{kind}/{version}*"))


def holders(cluster, version):
    return {int(path.parts[-4].removeprefix("node-")) for path in files(cluster, "segments", version)}


def test_files_follow_the_size_and_go_with_a_purge(narrow):
    narrow("settings", "--grace-s", 1)
    notes = len(files(narrow, "notes"))
    _, small = store(narrow, "small")
    assert len(holders(narrow, small)) == 2
    assert len(files(narrow, "records")) + len(files(narrow, "notes")) - notes <= 12

    volume, larger = store(narrow, "larger", (40, 512, 512))  # 21 MB
    assert len(holders(narrow, larger)) == 4
    assert_slice(narrow, "larger", volume, **oblique_plane(volume, 1))

    narrow("rm", "--purge", "small")
    wait_until(lambda: not files(narrow, "segments", small), what="the freeing")
    assert exported(narrow, "larger") == volume.tobytes()


def test_scans_outlast_a_crash_a_flipped_bit_a_lost_disk_and_a_lost_node(narrow):
    narrow("settings", "--lost-after-s", 2, "--grace-s", 1)
    scans = {name: store(narrow, name) for name in "abcdef"}

    def settle():
        def whole():
            status = narrow.status()
            return status["controller"] is not None and not (
                status["under_replicated"] or status["moving_scans"]
            )

        wait_until(whole, timeout=90, what="the repair")
        for name, (volume, _) in scans.items():
            assert exported(narrow, name) == volume.tobytes()

    narrow.kill_all()
    version = scans["a"][1]
    damaged = files(narrow, "segments", version)[0]
    extents = len(segments.extents_in(damaged))
    with damaged.open("r+b") as file:
        file.seek(1000)
        flipped = file.read(1)[0] ^ 1
        file.seek(1000)
        file.write(bytes([flipped]))
    narrow.up()
    for name, (volume, _) in scans.items():
        assert exported(narrow, name) == volume.tobytes()

    for path in damaged.parent.iterdir():
        path.unlink()
    settle()
    assert sum(len(segments.extents_in(path)) for path in files(narrow, "segments", version)) >= 2 * extents

    narrow.lose(max(holders(narrow, scans["b"][1])))
    wait_until(lambda: len(holders(narrow, scans["b"][1])) == 2, timeout=90, what="a new holder")
    settle()
