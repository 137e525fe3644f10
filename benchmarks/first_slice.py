#!/usr/bin/env python3
"""Times a newcomer's first slice in the middle of `microtome bench run`, and prints the waits in ms.

    PYTHONPATH=build/python benchmarks/first_slice.py SCENARIO_DIR WORK_DIR OUT_DIR

It starts the run. Each newcomer connects, opens a scan and asks for a plane that a viewer will only later
jump to, so its extents are as cold as a jump's. The pixels must equal that viewer's, which the run checks.
"""

import argparse
import json
import statistics
import subprocess
import time
import zlib
from pathlib import Path
from typing import Any

import microtome
from plot_latency import read_lines

PROGRAM = Path(__file__).parent.parent / "build/bin/microtome"
AHEAD_MS = 2000
PAUSE_S = 0.2


def arrive(cluster: Path, request: dict[str, Any]) -> tuple[dict[str, float], int]:
    """The time of each step, and the slice's CRC-32."""
    start = time.perf_counter()
    client = microtome.connect(cluster)
    connected = time.perf_counter()
    scan = client.open(request["scan"])
    opened = time.perf_counter()
    image = scan.slice(origin=request["origin"], u=request["u"], v=request["v"], size=request["size"])
    end = time.perf_counter()
    steps = {"connect": connected - start, "open": opened - connected, "slice": end - opened}
    return steps | {"all": end - start}, zlib.crc32(image.data)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name in ("scenario", "work", "out"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--tls", action="store_true")
    args = parser.parse_args()
    trace = read_lines(args.scenario / "trace.jsonl")
    warmup_s = json.loads((args.scenario / "scenario.json").read_text())["warmup_ms"] / 1000
    command = [PROGRAM, "bench", "run", args.scenario, "--work", args.work, "--out", args.out]
    times, checksums = [], {}
    with subprocess.Popen(
        command + ["--tls"] * args.tls, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as run:
        assert run.stdout
        started = next(line for line in run.stdout if line.startswith("started"))
        cluster = Path(started.strip().split(" in ", 1)[1])
        next(line for line in run.stdout if line.startswith("replaying"))
        zero = time.monotonic()
        time.sleep(warmup_s)
        for line, request in enumerate(trace):
            if request["motion"] == "jump" and request["t_ms"] > 1000 * (time.monotonic() - zero) + AHEAD_MS:
                steps, checksums[line] = arrive(cluster, request)
                times.append(steps)
                time.sleep(PAUSE_S)
        print(run.stdout.read())
    if run.returncode != 0:
        raise SystemExit("the run failed")
    checked = {row.get("line"): row.get("crc32") for row in read_lines(args.out / "history.jsonl")}
    if any(checked[line] != checksum for line, checksum in checksums.items()):
        raise SystemExit("a newcomer's slice differs from the viewer's")
    for step in times[0]:
        waits = [1000 * steps[step] for steps in times]
        print(f"{step:8} median {statistics.median(waits):6.1f}, longest {max(waits):6.1f} of {len(waits)}")


if __name__ == "__main__":
    main()
