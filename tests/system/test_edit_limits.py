"""A removal on a node that has no space, and the numbers that a rename gives."""

import contextlib

from test_disk_faults import mount  # noqa: F401 - a fixture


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


def test_a_corrected_scan_keeps_its_number_under_a_used_name(cluster):
    for name in ("used", "corrected"):
        ingest(cluster, name)
    cluster("rm", "used")
    cluster("set", "corrected", "--spacing", "1,1,2")
    assert cluster.json("rename", "corrected", "used")["version"] == 2
    _, earlier = cluster.json("ls", "--deleted", "used")["scans"]
    back = cluster.json("undelete", "used", "--version", earlier["version"])
    assert (back["version"], back["spacing_mm"]) == (3, earlier["spacing_mm"])
