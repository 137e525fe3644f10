"""What a failed test leaves behind."""

import os
import re
import subprocess
import sys
import tarfile
from pathlib import Path

HERE = Path(__file__).parent
FAILING = """
import os, signal, time
from conftest import freeze

def test_fails(start_cluster, tmp_path):
    start_cluster(nodes=2, disks=1)
    (tmp_path / "history.jsonl").write_text("what happened")
    freeze(os.getppid())  # To the watcher, the machine stands still.
    time.sleep(0.5)
    os.kill(os.getppid(), signal.SIGCONT)
    assert False

def test_passes(tmp_path):
    (tmp_path / "history.jsonl").touch()
"""


def test_a_failure_keeps_its_history_and_tells_of_a_stall_and_still_fails(tmp_path):
    (tmp_path / "test_inner.py").write_text(FAILING)
    watched = [
        sys.executable,
        "-m",
        "pytest",
        "-p",
        "conftest",
        "--basetemp",
        tmp_path / "temp",
        "test_inner.py",
    ]
    done = subprocess.run(
        [HERE / "stalls.py", tmp_path / "stalls.log", *watched],
        env=os.environ | {"PYTHONPATH": str(HERE), "MICROTOME_FAILURES": str(tmp_path / "kept")},
        cwd=tmp_path,
        capture_output=True,
        text=True,
    )
    assert done.returncode == 1, done.stdout + done.stderr
    section = done.stdout.split("what the failure left")[1].split("short test summary")[0]
    assert max(map(int, re.findall(r"a sleeper woke late \((\d+) ms\)", section))) >= 450
    (archive,) = (tmp_path / "kept").iterdir()
    with tarfile.open(archive) as kept:
        names = kept.getnames()
        assert kept.extractfile(names[0]).read() == b"what happened"
    assert sum(name.endswith("/node.log") for name in names) == 2
