"""A catalog whose members get little processor time is slow, and not lost."""

import contextlib
import itertools
import os
import signal
import threading
import time

import pytest
from conftest import freeze


@contextlib.contextmanager
def starved(pids):
    """Each runs for a moment in every 0.9 s, and no two together, so an entry of the log takes seconds."""
    ended = threading.Event()

    def take_turns():
        for pid in itertools.cycle(pids):
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.06)
            os.kill(pid, signal.SIGSTOP)
            if ended.wait(0.9 / len(pids) - 0.06):
                return

    freeze(*pids)
    thread = threading.Thread(target=take_turns)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


@pytest.mark.timed
def test_a_starved_catalog_is_awaited_and_a_frozen_one_is_not(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    cluster("ingest", "phantom:1", "--name", "scan", "--dims", "8,8,8")
    members = [cluster.etcd_pid(node) for node in range(3)]
    with starved(members):
        for _ in range(3):
            assert cluster.json("info", "scan")["version"] == 1
    freeze(*members[:2])
    began = time.monotonic()
    refusal = cluster("info", "scan", status=None)
    waited = time.monotonic() - began
    cluster.kill_all()
    assert refusal.returncode != 0
    assert "quorum" in refusal.stderr or "unavailable" in refusal.stderr
    assert waited < 2
