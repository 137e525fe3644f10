"""Every slice ends, in time and for a true reason, however many of its client's are in flight."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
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


def test_a_command_without_a_quorum_gives_up_early_enough_to_end_in_time(start_cluster):
    cluster = start_cluster()
    cluster.pause(0, 1)
    try:
        assert "within 1450 ms" in cluster("info", "a", status=3).stderr
    finally:
        cluster.resume(0, 1)
