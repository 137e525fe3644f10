"""Moves a cluster from an older release to this build, under load. Commands are run by both programs at
random, and the gateway stays old. For old Python clients too, put the old package on PYTHONPATH.

A cluster that is wide enough for sides must have no old clients once its last node is new."""

import os
import signal
import time

import sides
from conftest import BINARY, Program, lock_holder, wait_until


def assert_whole(workload, names):
    for name in names:
        assert (op := workload.export(name))["status"] == "ok", op


def renew_gateway(cluster):
    lock = cluster.dir / "gateway.lock"
    os.kill(lock_holder(lock), signal.SIGKILL)
    wait_until(lambda: not lock_holder(lock), what="the old gateway's end")
    Program().run("up", "--dir", cluster.dir)


def roll(faults, all_at_once):
    cluster, workload = faults.cluster, faults.workload
    old = Program(cluster.dir)
    old.binary, cluster.binary = cluster.binary, BINARY
    workload.programs.append(old)
    kept = [workload.ingest(f"kept-old-{k}", faults.rng)["name"] for k in range(10)]
    time.sleep(3)
    wide = cluster.nodes >= sides.LEAST_NODES
    steps = [faults.everyone] if all_at_once else [[node] for node in faults.pick(cluster.nodes)]
    for step, nodes in enumerate(steps):
        last = nodes is steps[-1]
        if wide and last:
            kept.append(workload.ingest("kept-mixed", faults.rng)["name"])
            assert not sides.has_sides(cluster, "kept-mixed"), "a scan got sides beside an old node"
            workload.programs.remove(old)
            time.sleep(3)  # For its commands to end.
        with faults.fault("upgrade", nodes):
            cluster.kill(*nodes)
        if wide and step % 14 and not last:  # Or it takes too long.
            continue
        time.sleep(2)
        if not all_at_once:  # It is not restarted, so an old node stays old.
            faults.freeze_one()
            time.sleep(2)
        assert_whole(workload, kept)
    if wide:
        kept.append(workload.ingest("kept-new", faults.rng)["name"])
        assert sides.has_sides(cluster, "kept-new"), "a scan got no sides after the upgrade"
        path = workload.scratch()
        refusal = old.run("export", "kept-new", "-o", path, status=None)
        assert refusal.returncode != 0 and not path.exists(), "an old client read a scan with sides"
        print("     an old client is told:", refusal.stderr.strip())
    faults.rebuild()  # As the changelog asks.
    assert_whole(workload, kept)
