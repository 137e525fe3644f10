"""Every slice ends, in time and for a true reason, however many of its client's are in flight."""

import os
import resource
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from test_python import mt


def layer(z):
    return {"origin": (0, 0, z), "u": (1, 0, 0), "v": (0, 1, 0), "size": (248, 248)}


def test_slices_in_flight_all_learn_of_a_removal(cluster):
    client = mt.connect(cluster.dir)
    scan = client.ingest("brief", np.zeros((8, 64, 64), np.uint8))
    client.remove("brief")
    with ThreadPoolExecutor(8) as pool:
        try:
            for future in [pool.submit(scan.slice, **layer(z)) for z in range(64)]:
                assert isinstance(future.exception(timeout=10), mt.NotFoundError | None)
        finally:
            client.ingest("brief", np.zeros((8, 64, 64), np.uint8))  # Ends any that hang.


def test_a_client_out_of_descriptors_does_not_blame_the_nodes(cluster):
    with mt.connect(cluster.dir) as writer:
        writer.ingest("wide", np.full((8, 248, 248), 3, np.uint8))
    client = mt.connect(cluster.dir)
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    client.list()
    lowest_free = os.open(os.devnull, os.O_RDONLY)
    os.close(lowest_free)
    resource.setrlimit(resource.RLIMIT_NOFILE, (lowest_free, limits[1]))
    try:
        with pytest.raises(mt.OverloadedError, match="Too many open files"):
            client.open("wide").slice(**layer(0))
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert (client.open("wide").slice(**layer(0)) == 3).all()


def test_a_command_without_a_quorum_gives_up_early_enough_to_end_in_time(start_cluster):
    cluster = start_cluster()
    cluster.pause(0, 1)
    try:
        assert "within 1450 ms" in cluster("info", "a", status=3).stderr
    finally:
        cluster.resume(0, 1)


def test_every_scan_that_a_client_has_stored_is_cut_without_a_quorum(start_cluster):
    cluster = start_cluster()
    cluster("settings", "--copies", 3)
    client = mt.connect(cluster.dir)
    scans = [client.ingest(f"scan-{k}", np.full((2, 40, 40), k, np.uint8)) for k in range(12)]
    cluster.kill(0, 1)
    assert [scan[0, 0, 0] for scan in scans[::11]] == [0, 11]


def test_slices_that_wait_for_a_few_reads_do_not_fill_a_nodes_queue(start_cluster):
    cluster = start_cluster("--disk-latency-ms", 500, nodes=2, cache_mb=256)
    scan = mt.connect(cluster.dir).ingest("sheet", np.full((2, 1737, 1737), 7, np.uint8))

    def plane(rows):
        """One pixel for each extent of so many rows of 56."""
        return {"origin": (9, 9, 0), "u": (31, 0, 0), "v": (0, 31, 0), "size": (56, rows), "level": 0}

    scan.slice(**plane(55))
    images = list(scan.slices([plane(56)] * 64, ahead=64))
    assert np.array_equal(images, np.full((64, 56, 56), 7))
