"""A crowd on one plane is served by nodes that borrow its extents, and every slice stays exact."""

import contextlib
import json
import re
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
from conftest import wait_until
from test_python import mt
from web import Gateway

NODES = 10
VIEWERS = 24
# Steps between pixels. The narrow plane has so few extents that four teams take turns at it. An extent's holders
# are in two of them at most, so the others must borrow it. The wide plane is dealt to one team of all the nodes,
# and in a few placements its holders have room for all of it.
NARROW, WIDE = 0.075, 0.2


def cut(scan, viewer, step):
    origin = (20 + viewer / 8, 30, 45 + viewer / 16)
    return scan.slice(origin=origin, u=(step, 0, 0), v=(0, step, 0), size=(768, 768))


def test_a_crowd_gets_exact_slices_from_borrowed_extents(start_cluster):
    cluster = start_cluster("--tls", nodes=NODES, disks=1)
    token = json.loads((cluster.dir / "client.json").read_text())["token"]
    ports = [int(node["address"].split(":")[1]) + 3 for node in cluster.status()["nodes"]]
    cluster("ingest", "phantom:1", "--name", "ct", "--dims", "320,320,190")
    with mt.connect(cluster.dir) as alone:  # One client is never a crowd, so holders cut these.
        expected = {
            step: [cut(alone.open("ct"), viewer, step).data for viewer in range(VIEWERS)]
            for step in (NARROW, WIDE)
        }

    def borrowed():
        pages = "".join(
            Gateway(f"http://127.0.0.1:{port}", token).get("/metrics").body.decode() for port in ports
        )
        return sum(map(float, re.findall(r"\nmicrotome_borrowed_extents_total (\S+)", pages)))

    def look_together(step):
        """The nodes are held until the asks have gathered, so that a slow machine makes a crowd too."""
        cluster.pause(*range(NODES))
        asked = [pool.submit(cut, scan, viewer, step) for viewer, scan in enumerate(scans)]
        wait(asked, timeout=0.1)
        cluster.resume(*range(NODES))
        for viewer, future in enumerate(asked):
            with contextlib.suppress(mt.UnavailableError):  # The pause may have been long.
                assert np.array_equal(future.result().data, expected[step][viewer])
        return borrowed()

    with contextlib.ExitStack() as stack:
        pool = stack.enter_context(ThreadPoolExecutor(VIEWERS))
        clients = [stack.enter_context(mt.connect(cluster.dir)) for _ in range(VIEWERS)]
        scans = [client.open("ct") for client in clients]
        wait_until(lambda: look_together(NARROW), timeout=60, what="a loan")
        for step in NARROW, WIDE, WIDE, WIDE:
            look_together(step)
