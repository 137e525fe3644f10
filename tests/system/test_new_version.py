"""A viewer in motion has a new version read ahead, and then moves to it."""

import json
import re
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from conftest import wait_until
from test_local_cluster import port_of
from test_python import mt

SHAPE = (8, 248, 248)
PLANE = {"origin": (0, 0, 3), "u": (1, 0, 0), "v": (0, 1, 0), "size": (248, 248)}


def reads_ahead(cluster):
    token = json.loads((cluster.dir / "client.json").read_text())["token"]
    request = urllib.request.Request(
        f"http://127.0.0.1:{port_of(cluster, 0) + 3}/metrics", headers={"Authorization": f"Bearer {token}"}
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as reply:
        return float(re.search(r"^microtome_cache_prefetches_total (\S+)", reply.read().decode(), re.M)[1])


def test_a_new_version_is_read_ahead(cluster):
    with mt.connect(cluster.dir) as writer, mt.connect(cluster.dir) as reader, ThreadPoolExecutor(1) as pool:
        writer.ingest("replaced", np.full(SHAPE, 1, np.uint8))
        scan = reader.open("replaced")
        seen = [scan.slice(**PLANE).version]

        def look():
            image = scan.slice(**PLANE)
            assert image.version >= seen[-1]
            assert (image == image.version).all()
            seen.append(image.version)
            return image.version

        def replace():
            version = seen[-1] + 1
            ingest = pool.submit(writer.ingest, "replaced", np.full(SHAPE, version, np.uint8), replace=True)
            wait_until(lambda: look() == version, what="the move to the new version")
            ingest.result()
            return reads_ahead(cluster)

        # Nothing else reads ahead for a still plane. A viewer that pauses skips it, so this may repeat.
        assert reads_ahead(cluster) == 0
        wait_until(replace, what="a read ahead")
