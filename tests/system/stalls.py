#!/usr/bin/python3
"""Runs a command, and records when the machine stalled meanwhile. If the command fails, it shows those times.

Usage: stalls.py LOG COMMAND...

It explains a failure and never excuses one: its exit status is the command's.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

NAP_S = 0.02
NOTABLE_MS = 100  # In one second.
MOST_SHOWN = 30


def stolen_ms():
    """For each core, what its host has given to others."""
    cores = [
        line.split() for line in Path("/proc/stat").read_text().splitlines()[1:] if line.startswith("cpu")
    ]
    return [int(core[8]) * 1000 / os.sysconf("SC_CLK_TCK") for core in cores]


def blocked_ms(resource):
    """The time for which all tasks with work waited for it. Not every kernel counts that."""
    path = Path("/proc/pressure", resource)
    try:
        return int(path.read_text().rsplit("total=", 1)[1]) / 1000
    except OSError:
        return 0


def watch_second(child):
    """Returns the second's stalls in ms. This process has nothing else to do, so a late nap is the machine's."""
    stolen, blocked = stolen_ms(), {resource: blocked_ms(resource) for resource in ("io", "memory")}
    woke = began = time.monotonic()
    latest_s = 0
    while woke < began + 1 and child.poll() is None:
        time.sleep(NAP_S)
        slept, woke = woke, time.monotonic()
        latest_s = max(latest_s, woke - slept - NAP_S)
    return {
        "a sleeper woke late": 1000 * latest_s,
        "the host took a core": max(now - then for then, now in zip(stolen, stolen_ms())),
        **{f"all waited for {resource}": blocked_ms(resource) - then for resource, then in blocked.items()},
    }


def describe(log, start, end):
    """The stalls between two times, in seconds since 1970. A line is for the time that ended at its own."""
    rows = [line.split(" ", 2) for line in Path(log).read_text().splitlines()]
    rows = [(int(worst), float(at), what) for at, worst, what in rows if start <= float(at) <= end + 1]
    if not rows:
        return f"The machine had no stall of {NOTABLE_MS} ms."
    worst = sorted(sorted(rows)[-MOST_SHOWN:], key=lambda row: row[1])
    lines = [
        f"{time.strftime('%T', time.gmtime(at))} UTC, {at - start:.0f} s in: {what}" for _, at, what in worst
    ]
    return "\n".join([f"The machine stalled in {len(rows)} of {end - start:.0f} seconds. The worst:", *lines])


def main(log, *command):
    start = time.time()
    environment = os.environ | {"MICROTOME_STALLS": log}
    with open(log, "w", buffering=1) as lines, subprocess.Popen(command, env=environment) as child:
        while child.poll() is None:
            stalls = {what: ms for what, ms in watch_second(child).items() if ms >= NOTABLE_MS}
            if stalls:
                text = "; ".join(f"{what} ({ms:.0f} ms)" for what, ms in stalls.items())
                print(f"{time.time():.2f} {max(stalls.values()):.0f} {text}", file=lines)
    if child.returncode != 0:
        print(describe(log, start, time.time()))
    return child.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
