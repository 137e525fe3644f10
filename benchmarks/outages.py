"""Times service through restarts in turn, the loss of a rack, and a power cut.

python3 benchmarks/outages.py build/bin/microtome DIR nodes|racks|kill|pause|cut [--nodes 9] [--viewers 6]
python3 benchmarks/outages.py build/bin/microtome DIR power [--nodes 240]

`nodes` and `racks` stop and start every node, or every rack, in turn. `kill`, `pause` and `cut` take away the
rack of node 0, which is nearly always the controller, and bring it back. `cut` needs root. DIR must be new.
"""

import argparse
import json
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

CALM_UNTIL_MS = 11_000
WARM_UP_MS = 3_000
WINDOW_MS = 5_000


def run(options: argparse.Namespace, *words: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    return subprocess.run([options.program, *map(str, words)], capture_output=True, text=True, check=check)


def events_of(options: argparse.Namespace) -> list[dict[str, Any]]:
    racks = [list(range(rack, options.nodes, options.racks)) for rack in range(options.racks)]
    groups, leave, back, away_ms = {
        "nodes": ([[node] for node in range(options.nodes)], "stop", "restart", 1500),
        "racks": (racks, "stop", "restart", 2500),
        "kill": (racks[:1], "kill", "restart", 7000),
        "pause": (racks[:1], "pause", "resume", 7000),
        "cut": (racks[:1], "cut", "heal", 7000),
    }[options.fault]
    return [
        {"t_ms": CALM_UNTIL_MS + (2.5 * turn + step) * away_ms, "do": action, "node": node}
        for turn, group in enumerate(groups)
        for step, action in enumerate((leave, back))
        for node in group
    ]


def describe(waits: list[float]) -> str:
    waits = sorted(waits)
    late = sum(wait > 200 for wait in waits)
    return f"{len(waits)} slices, p99 {waits[len(waits) * 99 // 100]:.0f} ms, worst {waits[-1]:.0f}, {late} over 200"


def time_slices(options: argparse.Namespace) -> None:
    events = events_of(options)
    end_ms = events[-1]["t_ms"] + WINDOW_MS
    folder, out = options.dir / "scenario", options.dir / "out"
    sizes = ["--nodes", options.nodes, "--viewers", options.viewers, "--seconds", end_ms / 1000]
    run(options, "bench", "generate", options.scenario, "--seed", options.seed, *sizes, "--out", folder)
    scenario = json.loads((folder / "scenario.json").read_text())
    scenario["racks"] = options.racks
    scenario["events"] = sorted(scenario["events"] + events, key=lambda event: event["t_ms"])
    (folder / "scenario.json").write_text(json.dumps(scenario))
    run(options, "bench", "run", folder, "--tls", "--work", options.dir / "work", "--out", out, check=False)

    history = [json.loads(line) for line in (out / "history.jsonl").read_text().splitlines()]
    waits = [
        (op["start_ms"], op["end_ms"] - op["start_ms"] if op["status"] == "ok" else float("inf"))
        for op in history
        if op["op"] == "slice"
    ]
    windows = {"calm": (WARM_UP_MS, CALM_UNTIL_MS), "meanwhile": (CALM_UNTIL_MS, end_ms)}
    if options.fault not in ("nodes", "racks"):
        windows |= {"gone": (CALM_UNTIL_MS, CALM_UNTIL_MS + WINDOW_MS), "back": (end_ms - WINDOW_MS, end_ms)}
    for name, (start, end) in windows.items():
        print(f"{name}: {describe([wait for at, wait in waits if start <= at < end])}")
    print("errors:", [op for op in history if op.get("status", "ok") not in ("ok", "superseded")][:5])


def time_power_cuts(options: argparse.Namespace) -> None:
    folder = options.dir / "cluster"
    os.environ["MICROTOME_CLUSTER"] = str(folder)
    ingest = ("ingest", "phantom:1", "--name", "a", "--dims", "128,128,64", "--replace")
    sizes = ["--nodes", options.nodes, "--racks", options.racks, "--cache-mb", 4, "--threads", 1]
    try:
        for missing in (range(2), range(0, options.nodes, options.racks)):
            run(options, "up", "--dir", folder, *sizes, "--tls", "--no-gateway")
            run(options, *ingest)
            run(options, "can-stop", "--rack", 1, "--wait-s", 120)
            for node in json.loads(run(options, "status", "--json").stdout)["nodes"]:
                os.kill(node["pid"], signal.SIGKILL)
            run(options, "down", "--dir", folder)
            start = time.monotonic()
            for node in sorted(set(range(options.nodes)) - set(missing)):
                subprocess.Popen([options.program, "node", "--dir", folder / f"node-{node}"])
            for command in (("info", "a"), ("ls",), ingest):
                while (done := run(options, *command, check=False)).returncode != 0:
                    assert time.monotonic() < start + 120, done.stderr
                    time.sleep(0.2)
                print(
                    f"without {len(missing)}: {command[0]} after {time.monotonic() - start:.1f} s", flush=True
                )
    finally:
        run(options, "down", "--dir", folder)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("dir", type=Path)
    parser.add_argument("fault", choices=["nodes", "racks", "kill", "pause", "cut", "power"])
    parser.add_argument("--scenario", default="small")
    for name, default in {"nodes": 9, "racks": 3, "viewers": 6, "seed": 1}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    (time_power_cuts if options.fault == "power" else time_slices)(options)


if __name__ == "__main__":
    main()
