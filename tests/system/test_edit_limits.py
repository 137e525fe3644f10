"""What a removal does not yet achieve. Each test is expected to reach its `pytest.fail`."""

import contextlib

import pytest
from test_disk_faults import mount  # noqa: F401 - a fixture


def known_issue(reason):
    return pytest.mark.xfail(reason=reason, raises=pytest.fail.Exception, strict=True)


def ingest(cluster, name, *options):
    cluster("ingest", "phantom:1", "--name", name, "--dims", "8,8,8", *options)


@known_issue("a disk's reserve is kept for commit records")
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
    if not any(disk.glob("records/*")):
        pytest.fail("the metadata replica has no record")
