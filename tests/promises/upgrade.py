"""Moves a cluster from an older release to this build, under load. Commands are run by both programs at
random, and the gateway stays old. For old Python clients too, put the old package on PYTHONPATH."""

import time

from conftest import BINARY, Program


def assert_whole(workload, names):
    for name in names:
        assert (op := workload.export(name))["status"] == "ok", op


def roll(faults, all_at_once):
    cluster, workload = faults.cluster, faults.workload
    old = Program(cluster.dir)
    old.binary, cluster.binary = cluster.binary, BINARY
    workload.programs.append(old)
    kept = [workload.ingest(f"kept-old-{k}", faults.rng)["name"] for k in range(10)]
    time.sleep(3)
    steps = [faults.everyone] if all_at_once else [[node] for node in faults.pick(cluster.nodes)]
    for nodes in steps:
        with faults.fault("upgrade", nodes):
            cluster.kill(*nodes)
        time.sleep(2)
        if not all_at_once:  # It is not restarted, so an old node stays old.
            faults.freeze_one()
            time.sleep(2)
        assert_whole(workload, kept)
    faults.rebuild()  # As the changelog asks.
    assert_whole(workload, kept)
