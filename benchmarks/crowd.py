#!/usr/bin/env python3
"""A crowd on one plane, on many local nodes that each have a capped link.

    unshare --net benchmarks/crowd.py build/bin/microtome DIR --step 0.2

It needs root, ip and tc, and a network namespace of its own. The cap keeps a hot node from borrowing what its
neighbours leave idle. Outside the crowd all scans are equally popular, so only the crowd is uneven. With
`--mbit 0 --no-crowd` it measures the cost of ordinary slices.
"""

import argparse
import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

SCAN_GB = 0.1764  # Of the scenario `small`.
ONSET_MS = 5000
LATE_MS = 200


def run(*command: object, text: str | None = None) -> str:
    words = [str(word) for word in command]
    return subprocess.run(words, input=text, check=True, stdout=subprocess.PIPE, text=True).stdout


def read_lines(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def cap_links(ports: list[int], mbit: float) -> None:
    rules = ["qdisc add dev lo root handle 1: htb"]
    for number, port in enumerate(ports, 1):
        rules += [
            f"class add dev lo parent 1: classid 1:{number:x} htb rate {mbit}mbit burst 128k cburst 128k quantum 65536",
            f"qdisc add dev lo parent 1:{number:x} bfifo limit 256m",
            f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip sport {port} 0xffff flowid 1:{number:x}",
        ]
    run("tc", "-batch", "-", text="\n".join(rules) + "\n")


def write_scenario(args: argparse.Namespace, folder: Path) -> float:
    """Returns the time at which the crowd gathers."""

    def generate(*options: object) -> list[dict[str, Any]]:
        common = [
            "--seed",
            args.seed,
            "--nodes",
            args.nodes,
            "--viewers",
            args.viewers,
            "--seconds",
            args.seconds,
        ]
        scans = ["--scans-gb", args.scans * SCAN_GB, "--ingest-mb-per-s", 0]
        run(args.program, "bench", "generate", "small", *common, *scans, *options, "--out", folder)
        return read_lines(folder / "trace.jsonl")

    usual = generate()
    for request in usual:
        # Every third scan has the same shape.
        number = int(request["scan"].removeprefix("scan-"))
        request["scan"] = f"scan-{(number + 3 * (request['viewer'] // 4)) % args.scans}"
    crowded = generate("--variant", args.variant, "--step", args.step)
    start_ms = float(json.loads((folder / "scenario.json").read_text())["events"][0]["t_ms"])

    def follows(request: dict[str, Any]) -> bool:
        return bool(args.crowd and request["viewer"] % 4 != 3 and request["t_ms"] >= start_ms)

    trace = [request for request in usual if not follows(request)] + list(filter(follows, crowded))
    trace.sort(key=lambda request: request["t_ms"])
    (folder / "trace.jsonl").write_text("".join(json.dumps(request) + "\n" for request in trace))
    return start_ms


def report(scenario: Path, result: Path, start_ms: float) -> None:
    trace = read_lines(scenario / "trace.jsonl")
    waits: dict[str, list[float]] = {"before": [], "crowd, first 5 s": [], "crowd, after": [], "the rest": []}
    for line in read_lines(result / "history.jsonl"):
        if line.get("op") != "slice":
            continue
        request = trace[line["line"]]
        since = request["t_ms"] - start_ms
        if since < -start_ms / 2:
            continue
        part = "crowd, first 5 s" if since < ONSET_MS else "crowd, after"
        group = "before" if since < 0 else "the rest" if request["viewer"] % 4 == 3 else part
        waits[group].append(line["end_ms"] - request["t_ms"] if line["status"] == "ok" else float("inf"))
    for group, values in waits.items():
        values.sort()
        if values:
            p50, p99 = values[len(values) // 2], values[len(values) * 99 // 100]
            late = sum(wait > LATE_MS for wait in values) / len(values)
            print(f"{group}: p50 {p50:.0f} ms, p99 {p99:.0f} ms, {late:.1%} late or dropped")
    summary = json.loads((result / "summary.json").read_text())
    keys = (
        "wrong_slices",
        "errors",
        "dropped",
        "cpu_ms_per_slice",
        "nodes_per_slice",
        "disk_reads_per_slice",
    )
    print({key: summary.get(key) for key in keys})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("folder", type=Path, help="It must not exist, and is removed afterwards")
    parser.add_argument("--nodes", type=int, default=48)
    parser.add_argument("--viewers", type=int, default=60)
    parser.add_argument("--scans", type=int, default=9, choices=range(3, 97, 3))
    parser.add_argument("--mbit", type=float, default=100, help="Each node's link; 0 is unlimited")
    parser.add_argument("--step", type=float, default=1, help="The crowd's voxels a pixel")
    parser.add_argument("--variant", choices=("crowd", "class", "classes"), default="crowd")
    parser.add_argument("--seconds", type=float, default=16)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--crowd", action=argparse.BooleanOptionalAction, default=True)
    args = parser.parse_args()
    if json.loads(run("ip", "-json", "link", "show", "up")) not in ([], [{}]):
        parser.error("run it in a new network namespace")
    run("ip", "link", "set", "lo", "up")
    args.folder.mkdir()
    scenario, cluster, parts, result = (
        args.folder / name for name in ("scenario", "cluster", "parts", "result")
    )
    start_ms = write_scenario(args, scenario)
    microtome = [args.program, "--cluster", cluster]
    try:
        nodes = ["--nodes", args.nodes, "--threads", 1, "--cache-mb", 256]
        run(args.program, "up", "--dir", cluster, *nodes, "--tls", "--no-gateway")
        run(*microtome, "bench", "load", scenario, "--out", parts)
        if args.mbit > 0:
            members = json.loads(run(*microtome, "--json", "status"))["nodes"]
            cap_links([int(node["address"].rpartition(":")[2]) for node in members], args.mbit)
        run(*microtome, "bench", "replay", scenario, "--out", parts)
        subprocess.run(
            [args.program, "bench", "merge", scenario, parts, "--out", result],
            stdout=subprocess.DEVNULL,
            check=False,
        )
        report(scenario, result, start_ms)
    finally:
        run(args.program, "down", "--dir", cluster)
        shutil.rmtree(args.folder)


if __name__ == "__main__":
    main()
