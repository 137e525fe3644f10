"""An upgrade, node by node, to a build that has further fields and a further stored format."""

import hashlib

from conftest import BINARY, Cluster, wait_until
from test_outages import SMALL, names, stop

NEXT = BINARY.parents[1] / "tests/microtome_next"  # See tests/next_release.


def test_an_upgrade_rolls_and_can_be_undone_until_its_last_node(start_cluster, tmp_path):
    old = start_cluster("--threads", 1, nodes=3, disks=1, cache_mb=16)
    new = Cluster(old.dir)
    new.binary = NEXT
    new.env["MICROTOME_BIN"] = str(NEXT)  # The program that `up` starts.
    assert old.status()["format_level"] == 2  # A new cluster does not have to rise to it.
    old("settings", "--lost-after-s", 3600)
    exports = set()

    def restart(node, release):
        release("can-stop", node, "--wait-s", 90)
        stop(old, node)
        release.up()

    def store_and_read(name, writer, reader):
        writer("ingest", "phantom:1", "--name", name, *SMALL)
        wait_until(
            lambda: reader("export", name, "-o", tmp_path / f"{name}.raw", status=None).returncode == 0
        )
        exports.add(hashlib.sha256((tmp_path / f"{name}.raw").read_bytes()).digest())

    def has_new_format():
        return any(b'"format":2' in note.read_bytes() for note in old.dir.glob("node-*/disk-*/notes/*"))

    store_and_read("a", old, new)
    assert old("--version").stdout.strip() in {node.get("release") for node in old.status()["nodes"]}
    for node in (0, 1):
        restart(node, new)
    store_and_read("b", new, old)
    assert old.status()["format_level"] == 2
    assert not has_new_format()
    restart(1, old)
    restart(2, new)
    store_and_read("c", old, new)
    assert not has_new_format()

    restart(1, new)
    wait_until(lambda: old.json("status", status=None).get("format_level") == 3, 60, "the new format")
    store_and_read("d", old, old)
    assert has_new_format()
    assert len(exports) == 1
    wait_until(lambda: names(old) == list("abcd"))
    stop(old, 2)
    assert "format level 3" in old("node", "--dir", old.node_dir(2), status=2).stderr
