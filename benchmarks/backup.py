#!/usr/bin/python3
"""The viewers' waits alone, beside a backup and beside a restore; and the speed of both with no viewers.

    benchmarks/backup.py NEW_DIR [--viewers N...] [--rounds N]

By default it runs the scenario `tenth`, with no arriving scans, and needs 70 GB in NEW_DIR, which it then removes.
"""

import argparse
import json
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/system"))
from conftest import Cluster

SECONDS = 20
LEAD_S = 6  # For the replay to empty the caches and connect.


def waits(cluster: Cluster, scenario: Path, command: list[object]) -> str:
    """Replays the trace with the command running from its first request to its last."""
    start = int(time.time()) + LEAD_S
    words = ["bench", "replay", scenario, "--start-at", start, "--out", scenario / "parts", "--json"]
    with cluster.popen(*words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as replay:
        time.sleep(start - time.time())
        if command:
            with cluster.popen(*command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as job:
                time.sleep(SECONDS)
                if job.poll() is not None:
                    print(f"{command[0]} ended early, with status {job.returncode}")
                job.terminate()
        latency = json.loads(replay.communicate()[0])
    return "p50 {p50_ms} p99 {p99_ms} errors {errors}".format(**latency)


def timed(cluster: Cluster, *command: object) -> None:
    start = time.monotonic()
    cluster(*command, timeout=3600)
    print(f"{command[0]} with no viewers: {time.monotonic() - start:.2f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--viewers", type=int, nargs="+", default=[30, 4])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--scans-gb", type=float, default=23)
    parser.add_argument("--scenario", default="tenth")
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--dims", default="2048,2048,1024", help="of the scan that is restored")
    args = parser.parse_args()
    args.dir.mkdir()
    cluster, whole, part = Cluster(args.dir / "cluster"), args.dir / "whole", args.dir / "part"
    commands: dict[str, list[object]] = {
        "alone": [],
        "backup": ["backup", part],
        "restore": ["restore", whole, "unseen", "--replace"],
    }
    try:
        for viewers in args.viewers:
            sizes = ["--viewers", viewers, "--seconds", SECONDS, "--scans-gb", args.scans_gb]
            cluster(
                "bench",
                "generate",
                args.scenario,
                *sizes,
                "--ingest-mb-per-s",
                0,
                "--out",
                args.dir / str(viewers),
            )
        cluster.up("--nodes", args.nodes, "--disks", 8, "--cache-mb", 640, "--no-gateway")
        # The version that the first restore replaces is freed at once, and not while waits are measured.
        cluster("settings", "--grace-s", 1, "--keep-deleted-s", 0)
        cluster("ingest", "phantom:5", "--name", "unseen", "--dims", args.dims, timeout=3600)
        for command in (["backup", whole], ["backup", whole], commands["restore"]):
            timed(cluster, *command)
        cluster("bench", "load", args.dir / str(args.viewers[0]), "--out", args.dir / "parts", timeout=3600)
        for viewers in args.viewers * args.rounds:
            for name, command in commands.items():
                print(
                    f"{viewers} viewers, {name}: {waits(cluster, args.dir / str(viewers), command)}",
                    flush=True,
                )
            shutil.rmtree(part)
    finally:
        cluster.run("down", "--dir", cluster.dir, status=None)
        shutil.rmtree(args.dir)


if __name__ == "__main__":
    main()
