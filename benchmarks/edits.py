"""Times edits of random 64³ boxes of a label scan, and then its slices against those of a fresh ingest."""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import microtome
import numpy as np
from numpy.typing import NDArray

BOX = 64
PITCH = 344


def ball(side: int) -> NDArray[Any]:
    away = (np.arange(side) - side // 2) ** 2
    return np.asarray(away + away[:, None] + away[:, None, None] < (0.4 * side) ** 2, "uint32")


def written_bytes(pids: list[int]) -> int:
    """By the nodes and their etcd processes."""
    tasks = (task for pid in pids for task in Path(f"/proc/{pid}/task").glob("*/children"))
    children = [int(child) for task in tasks for child in task.read_text().split()]
    return sum(int(Path(f"/proc/{pid}/io").read_text().split()[11]) for pid in pids + children)


def spread(values: list[float]) -> str:
    return "median {:.3g}, p99 {:.3g}, worst {:.3g}, mean {:.3g}".format(
        *np.percentile(values, [50, 99, 100]), float(np.mean(values))
    )


def make_labels(client: microtome.Client, side: int) -> microtome.Scan:
    """64 balls, which fill a side of 1,376 voxels: 10 GB."""
    draft, inside = client.create("labels", (side,) * 3, "uint32"), ball(PITCH)
    for label, cell in enumerate(np.ndindex(4, 4, 4), 1):
        starts = [k * (side - PITCH) // 3 for k in cell]
        draft[tuple(slice(at, at + PITCH) for at in starts)] = inside * np.uint32(label)
    return draft.commit()


def compare_slices(scans: list[microtome.Scan], side: int) -> None:
    random = np.random.default_rng()
    millis: list[list[float]] = [[], []]
    for turn in range(600):
        plane: Any = {"centre": random.uniform(0.3, 0.7, 3) * side, "normal": random.normal(size=3)}
        images = []
        for k in (turn % 2, 1 - turn % 2):
            began = time.monotonic()
            images.append(scans[k].slice(**plane, size=(1024, 1024), level=0))
            millis[k].append(1000 * (time.monotonic() - began))
        assert np.array_equal(images[0], images[1])
    for scan, times in zip(scans, millis, strict=True):
        print(f"slices of {scan.name}, ms: {spread(times)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/bin/microtome")
    parser.add_argument("--side", type=int, default=4 * PITCH)
    parser.add_argument("--edits", type=int, default=1000)
    parser.add_argument("--slices", action=argparse.BooleanOptionalAction, default=True)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(
            [options.program, "up", "--dir", folder, "--nodes", "6", "--tls", "--no-gateway"], check=True
        )
        try:
            status = subprocess.check_output([options.program, "status", "--json", "--cluster", folder])
            pids = [node["pid"] for node in json.loads(status)["nodes"]]
            client, random, began = microtome.connect(folder), np.random.default_rng(), time.monotonic()
            scan, inside = make_labels(client, options.side), ball(BOX)
            print(
                f"{scan.nbytes / 1e9:.1f} GB from a blank draft in {time.monotonic() - began:.1f} s",
                flush=True,
            )
            seconds, written = [], [written_bytes(pids)]
            for label in range(100, 100 + options.edits):
                box = tuple(slice(at, at + BOX) for at in random.integers(options.side - BOX, size=3))
                began, draft = time.monotonic(), scan.edit()
                draft[box] = inside * np.uint32(label)
                scan = draft.commit()
                seconds.append(time.monotonic() - began)
                written.append(written_bytes(pids))
            megabytes = (np.diff(written) / 1e6).tolist()
            print(f"seconds: {spread(seconds)}; {sum(s > 0.5 for s in seconds)} over 0.5")
            print(f"MB written: {spread(megabytes)}; {sum(mb > 20 for mb in megabytes)} over 20", flush=True)
            if options.slices:
                fresh = client.ingest("fresh", scan)
                assert fresh.info.digest == scan.info.digest
                compare_slices([scan, fresh], options.side)
        finally:
            subprocess.run([options.program, "down", "--dir", folder], check=True)


if __name__ == "__main__":
    main()
