"""Scans that a client has stored or edited slice while the catalog has no quorum."""

import os
import signal

import numpy as np
from conftest import freeze
from test_python import mt


def test_ingested_and_edited_scans_slice_without_a_quorum(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    with mt.connect(cluster.dir) as client:
        scans = [client.ingest(f"scan-{number}", np.ones((8, 8, 8), "u1")) for number in range(10)]
        client.correct("scan-0", tags={"read": "yes"})
        member = cluster.etcd_pid(0)
        freeze(member)
        try:
            for scan in (scans[0], scans[-1]):
                assert scan[4].all()
        finally:
            os.kill(member, signal.SIGCONT)
