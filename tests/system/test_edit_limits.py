"""A removal on a node that has no space, and what a rename does not yet achieve."""

import contextlib

import pytest
from test_disk_faults import mount  # noqa: F401 - a fixture


def known_issue(reason):
    return pytest.mark.xfail(reason=reason, raises=pytest.fail.Exception, strict=True)


def ingest(cluster, name, *options):
    cluster("ingest", "phantom:1", "--name", name, "--dims", "8,8,8", *options)


def test_a_replica_with_no_free_byte_stores_the_record_of_a_removal(start_cluster, mount):  # noqa: F811
    cluster = start_cluster(nodes=3, disks=1)
    cluster.down()
    disk = cluster.disk_dir(2, 0)
    mount(disk)
    cluster.up()
    with contextlib.suppress(OSError):
        (disk / "ballast").write_bytes(bytes(64 << 20))
    ingest(cluster, "a")
    cluster("rm", "a")
    assert any(disk.glob("records/*"))


@known_issue("the description that a correction replaced needs a number of the new name too")
def test_a_corrected_scan_keeps_its_number_under_a_used_name(cluster):
    for name in ("used", "corrected"):
        ingest(cluster, name)
    cluster("rm", "used")
    cluster("set", "corrected", "--spacing", "1,1,2")
    if cluster.json("rename", "corrected", "used")["version"] != 2:
        pytest.fail("it got a higher number")
