"""A short run of tests/promises, whose clients and reference share nothing with the benchmark's."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from test_chaos import can_cut_the_network

PROMISES = Path(__file__).parents[1] / "promises"
pytestmark = [
    pytest.mark.skipif(not can_cut_the_network(), reason="it needs root, ip and nft"),
    pytest.mark.timed,
]


def check_promises(tmp_path, *options, script="run.py"):
    command = [sys.executable, PROMISES / script, "--seed", "1", "--seconds", "20", *options]
    # Linux can share the cores equally among sessions. Each node has its own, and the clients that are timed
    # must not have to share one with every other test.
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen(command, env=environment, start_new_session=True) as process:
        try:
            assert process.wait(600) == 0
        finally:
            process.send_signal(signal.SIGINT)  # It then stops its cluster.


def test_the_promises_hold_from_outside(tmp_path):
    """The runs with outages and with splits have scans too small for cubes."""
    check_promises(tmp_path, "--cubes")


def test_the_promises_hold_through_outages_with_tls(tmp_path):
    """A count of faults, so that a fast machine and a slow one meet the same."""
    check_promises(tmp_path, "--outages", "--tls", "--stats", "--seconds", "0", "--faults", "3")


def test_edits_follow_the_manual_while_nodes_fail(tmp_path):
    check_promises(tmp_path, script="edits.py")
