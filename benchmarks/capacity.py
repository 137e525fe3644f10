#!/usr/bin/env python3
"""Finds how many slices a second a local cluster delivers in time, with any release.

    benchmarks/capacity.py build/bin/microtome DIR archive --viewers 16 34 --step 2

Viewers join in steps. The capacity is the highest rate of a step in which under 1% of slices were dropped or
took over 200 ms. Nodes use TLS, no scans arrive, and every slice is checked.
"""

import argparse
import json
import shutil
import subprocess
from pathlib import Path

from crowd import LATE_MS, read_lines, run

WARM_UP_MS = 5000
STEP_MS = 3000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("folder", type=Path, help="It must not exist, and is removed afterwards")
    parser.add_argument("scenario")
    parser.add_argument("--viewers", type=int, nargs=2, required=True, help="At first, and at most")
    parser.add_argument("--step", type=int, default=1, help="How many join at once")
    parser.add_argument("--threads", type=int, default=1, help="Of each node")
    args, for_generate = parser.parse_known_args()
    counts = range(args.viewers[0], args.viewers[1] + 1, args.step)
    scenario, work, result = (args.folder / name for name in ("scenario", "work", "result"))

    def joins_at_ms(viewer: int) -> int:
        step = sum(viewer >= count for count in counts)
        return WARM_UP_MS + step * STEP_MS if step > 0 else 0

    args.folder.mkdir()
    try:
        length = ["--viewers", counts[-1], "--seconds", (WARM_UP_MS + len(counts) * STEP_MS) / 1000]
        options = [*length, "--ingest-mb-per-s", 0, *for_generate]
        run(args.program, "bench", "generate", args.scenario, *options, "--out", scenario)
        trace = [
            ask for ask in read_lines(scenario / "trace.jsonl") if ask["t_ms"] >= joins_at_ms(ask["viewer"])
        ]
        (scenario / "trace.jsonl").write_text("".join(json.dumps(ask) + "\n" for ask in trace))
        cluster = ["--work", work, "--tls", "--node-threads", str(args.threads)]
        # The last steps miss the scenario's targets on purpose.
        subprocess.run(
            [args.program, "bench", "run", scenario, *cluster, "--out", result],
            stdout=subprocess.DEVNULL,
            check=False,
        )
        timely: list[list[bool]] = [[] for _ in counts]
        for line in read_lines(result / "history.jsonl"):
            if line.get("op") == "slice" and (asked_ms := trace[line["line"]]["t_ms"]) >= WARM_UP_MS:
                step = min(int(asked_ms - WARM_UP_MS) // STEP_MS, len(counts) - 1)
                timely[step].append(line["status"] == "ok" and line["end_ms"] - asked_ms <= LATE_MS)
        summary = json.loads((result / "summary.json").read_text())
    finally:
        shutil.rmtree(args.folder)
    steps = [(sum(each) * 1000 / STEP_MS, 1 - sum(each) / len(each)) for each in timely]
    print(
        "; ".join(
            f"{count}: {rate:.0f}/s {late:.1%}" for count, (rate, late) in zip(counts, steps, strict=True)
        )
    )
    capacity = max((rate for rate, late in steps if late < 0.01), default=0)
    print(f"capacity {capacity:.0f} slices/s, {summary['wrong_slices']} wrong")


if __name__ == "__main__":
    main()
