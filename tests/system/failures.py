"""Keeps what a failed test recorded, and says whether the machine stalled meanwhile. conftest.py loads it."""

import contextlib
import os
import re
import tarfile
import time
from pathlib import Path

import pytest
import stalls

KEPT = Path(os.environ.get("MICROTOME_FAILURES", Path(__file__).parents[2] / "build/test-results/failures"))
RECORDS = ("*.jsonl", "*.jsonl.zst", "*.log", "summary.json", "scenario.json")
MOST_BYTES = 256 << 20  # For one test, before compression.
BEGAN = pytest.StashKey()


def records_of(item):
    """The files in the test's own folder, and then in those of its clusters."""
    fixtures = item.funcargs or {}
    clusters = [cluster for fixture in fixtures.values() for cluster in getattr(fixture, "made_clusters", ())]
    folders = filter(None, [fixtures.get("tmp_path"), *(cluster.dir for cluster in clusters)])
    return [path for folder in folders for name in RECORDS for path in folder.rglob(name)]


def keep(item, when):
    KEPT.mkdir(parents=True, exist_ok=True)
    name = re.sub(r"[^\w.-]+", "-", f"{item.path.stem}-{item.name}")[:150]
    archive = KEPT / f"{name}-{when}-{time.time_ns()}.tar.gz"
    room, count = MOST_BYTES, 0
    with tarfile.open(archive, "w:gz", compresslevel=1) as packed:
        for path in records_of(item):
            with contextlib.suppress(OSError):  # Its cluster still runs, or the test has made it unreadable.
                if path.is_file() and (size := path.stat().st_size) <= room:
                    packed.add(path)
                    room, count = room - size, count + 1
    return f"{count} histories and logs are in {archive}"


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """It runs before the fixtures remove their clusters."""
    report = (yield).get_result()
    began = item.stash.setdefault(BEGAN, call.start)
    if not report.failed:
        return
    lines = []
    try:
        lines.append(keep(item, call.when))
    except OSError as error:
        lines.append(f"The histories and logs could not be kept: {error}")
    if log := os.environ.get("MICROTOME_STALLS"):
        time.sleep(1.1)  # Until the last second has been written.
        lines.append(stalls.describe(log, began, call.stop))
    report.sections.append(("what the failure left", "\n".join(lines)))
