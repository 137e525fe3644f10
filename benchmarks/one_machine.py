"""Times calm viewing, cold reads, one viewer, a gateway, capacity, a rolling stop, ingests and growth on one machine, and prints a line for each.

python3 benchmarks/one_machine.py build/bin/microtome /dev/shm

It needs 32 cores and about 100 GB of memory. `--small` rehearses it on two cores.
"""

import argparse
import contextlib
import json
import math
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

SEED = 61873
RACKS = 8
STOPS_S = {5: 7, 6: 14}  # When each rack stops, by its first node.
AWAY_S = 3
LEAD_S = 3
GROW_AT_S = 6
GROWTH_S = 22


class Trial:
    def __init__(self, program: Path, folder: Path, small: bool) -> None:
        self.program, self.folder, self.small = program, folder, small
        self.scenario, self.out, self.cluster = folder / "scenario", folder / "out", folder / "cluster"

    def command(self, *words: object) -> list[str]:
        return [str(word) for word in (self.program, "--cluster", self.cluster, *words)]

    def run(self, *words: object) -> str:
        return subprocess.run(self.command(*words), check=True, stdout=subprocess.PIPE, text=True).stdout

    def generate(self, *words: object) -> None:
        self.run("bench", "generate", *words, "--seed", SEED, "--out", self.scenario)

    def generate_tenth(self, viewers: int, seconds: int, scenario: str = "tenth", *words: object) -> None:
        sizes = ["small", "--viewers", 2] if self.small else [scenario, "--viewers", viewers]
        self.generate(*sizes, "--racks", RACKS, "--nodes", 24, "--seconds", seconds, *words)

    def play(self, *words: object) -> None:
        self.run(
            "bench", "run", self.scenario, "--work", self.folder / "work", "--out", self.out, "--tls", *words
        )

    @contextlib.contextmanager
    def running(self, *words: object) -> Iterator[None]:
        try:
            self.run("up", "--dir", self.cluster, "--tls", "--no-gateway", *words)
            yield
        finally:
            self.run("down", "--dir", self.cluster)

    def summary(self) -> Any:
        return json.loads((self.out / "summary.json").read_text())

    def waits(self, start_s: float, end_s: float) -> str:
        """The p50, p99 and longest wait of the slices asked for in that time."""
        history = map(json.loads, (self.out / "history.jsonl").read_text().splitlines())
        waits = sorted(
            op["end_ms"] - op["start_ms"] if op["status"] == "ok" else math.inf
            for op in history
            if op["op"] == "slice" and start_s <= op["start_ms"] / 1000 < end_s
        )
        shown = "/".join(f"{waits[math.ceil(len(waits) * share) - 1]:.1f}" for share in (0.5, 0.99, 1))
        return f"{start_s}-{end_s} s {shown} ms of {len(waits)}"

    def verdict(self) -> str:
        summary = self.summary()
        shown = {"late": summary["latency"]["over_200_ms"]}
        shown |= {key: summary[key] for key in ("dropped", "errors", "wrong_slices", "requests", "void")}
        shown |= {key: round(summary[f"{key}_per_slice"], 1) for key in ("cpu_ms", "disk_reads")}
        return f"{shown}, stolen {summary['client_machines'][0]['stolen_share']}"


def viewing(trial: Trial, viewers: int, scenario: str = "tenth", *words: object) -> str:
    trial.generate_tenth(viewers, 16, scenario)
    trial.play(*words)
    return f"{trial.waits(5, 16)}; {trial.verdict()}; {trial.summary()['cpu_ms_per_slice_of']}"


def calm(trial: Trial) -> str:
    return viewing(trial, 20)


def archive(trial: Trial) -> str:
    return viewing(trial, 16, "archive")


def alone(trial: Trial) -> str:
    return viewing(trial, 1)


def gateway(trial: Trial) -> str:
    return viewing(trial, 12, "tenth", "--gateways", 1)


def busy(trial: Trial) -> str:
    """More viewers than 32 cores can serve, so the slices that are on time show the capacity."""
    return viewing(trial, 70)


def capacity(trial: Trial) -> str:
    """The highest rate whose p99 is under 200 ms, as viewers join in ten steps."""
    ramp = "--variant", "ramp", "--gap-s", 4, "--peak-viewers", 4 if trial.small else 50
    trial.generate_tenth(20, 50, "tenth", *ramp)
    trial.play()
    summary = trial.summary()
    steps = " ".join(
        f"{step['requests_per_s']:.0f}:{step['p99_ms'] or math.inf:.0f}" for step in summary["ramp"]
    )
    return f"{summary['capacity_per_s']:.0f} a second; rate:p99 {steps}; {trial.verdict()}"


def stops(trial: Trial) -> str:
    trial.generate_tenth(viewers=30, seconds=19)
    file = trial.scenario / "scenario.json"
    scenario = json.loads(file.read_text())
    scenario["events"] += [
        {"t_ms": (at_s + after_s) * 1000, "do": action, "node": node}
        for first, at_s in STOPS_S.items()
        for action, after_s in (("stop", 0), ("restart", AWAY_S))
        for node in range(first, scenario["nodes"], RACKS)
    ]
    scenario["events"].sort(key=lambda event: event["t_ms"])
    file.write_text(json.dumps(scenario))
    trial.play()
    spans = [(5, 7), *((at_s, at_s + span_s) for at_s in STOPS_S.values() for span_s in (AWAY_S, 5))]
    return "; ".join([*(trial.waits(*span) for span in spans), trial.verdict()])


def ingests(trial: Trial) -> str:
    def seconds(seeds: range, dims: str) -> float:
        start = time.monotonic()
        for seed in seeds:
            trial.run("ingest", f"phantom:{seed}", "--name", f"scan-{seed}", "--dims", dims)
        return time.monotonic() - start

    with trial.running("--nodes", 6):
        many = seconds(range(1, 51), "64,64,64")
        large = seconds(range(51, 52), "300,300,120" if trial.small else "1500,1500,600")
    return f"50 small in {many:.2f} s; one large in {large:.2f} s"


def growth(trial: Trial) -> str:
    sizes = ["--viewers", 2] if trial.small else ["--viewers", 30, "--size", "1200x1000"]
    sizes += [] if trial.small else ["--scans-gb", 4, "--largest-gb", 4]
    disks = ["--disk-mb-per-s", 100]
    trial.generate("small", "--nodes", 20, *sizes, *disks, "--ingest-mb-per-s", 0, "--seconds", GROWTH_S)
    parts = trial.folder / "parts"
    with trial.running("--nodes", 20, "--racks", 5, "--cache-mb", 128, *disks, "--disk-latency-ms", 0.2):
        trial.run("bench", "load", trial.scenario, "--out", parts)
        zero = time.time() + LEAD_S
        replay = trial.command("bench", "replay", trial.scenario, "--start-at", zero, "--out", parts)
        with subprocess.Popen(replay, stdout=subprocess.DEVNULL):
            time.sleep(max(0, zero + GROW_AT_S - time.time()))
            trial.run("up", "--dir", trial.cluster, "--add-nodes", 5)
    trial.run("bench", "merge", trial.scenario, parts, "--out", trial.out)
    history = map(json.loads, (trial.out / "history.jsonl").read_text().splitlines())
    slices = [op for op in history if op["op"] == "slice" and op["status"] == "ok"]
    moved = min((op["start_ms"] / 1000 for op in slices if op["nodes"] > 20), default=math.inf)
    spans = f"{trial.waits(3, GROW_AT_S)}; {trial.waits(GROW_AT_S, GROWTH_S)}"
    return f"{spans}; over 20 nodes asked from {moved:.1f} s; {trial.verdict()}"


def main() -> None:
    trials = {
        measure.__name__: measure
        for measure in (calm, archive, alone, gateway, busy, capacity, stops, ingests, growth)
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--only", choices=trials, nargs="+")
    parser.add_argument("--small", action="store_true")
    options = parser.parse_args()
    for name in options.only or trials:
        with tempfile.TemporaryDirectory(dir=options.dir) as folder:
            print(f"{name}: {trials[name](Trial(options.program, Path(folder), options.small))}", flush=True)


if __name__ == "__main__":
    main()
