"""Times slices before and during the repair of a rack, with a cap on what each node sends.

python3 benchmarks/rack_repair.py build/bin/microtome DIR [--mbit 120] [--buffer 8mb] [--seed 1]

Run it as root, in a network namespace of its own. DIR must be new. `--mbit 0` caps nothing.
"""

import argparse
import contextlib
import json
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from outages import FIRST_GROUP, LEAD_S, Cluster

KILL_AT_S = 6
LOST_AT_S = 14


@contextlib.contextmanager
def capped_links(options: argparse.Namespace) -> Iterator[None]:
    """The packet filter tells nodes apart by their processes' group ids."""

    def tc(words: str) -> None:
        subprocess.check_call(["tc", *words.split()])

    with contextlib.ExitStack() as undo:
        if options.mbit:
            tc("qdisc add dev lo root handle 1: htb")
            undo.callback(tc, "qdisc del dev lo root")
            rules = "type filter hook output priority 0;"
            for node in range(options.nodes):
                tc(
                    f"class add dev lo parent 1: classid 1:{node + 1} htb rate {options.mbit}mbit quantum 65536"
                )
                tc(f"qdisc add dev lo parent 1:{node + 1} bfifo limit {options.buffer}")
                rules += f' meta skgid {FIRST_GROUP + node} meta priority set "1:{node + 1}";'
            subprocess.check_call(["nft", f"table ip caps {{ chain out {{ {rules} }}; }}"])
            undo.callback(subprocess.check_call, ["nft", "delete table ip caps"])
        yield


def describe(slices: list[Any], start_s: float, end_s: float) -> str:
    asked = [op for op in slices if start_s <= op["start_ms"] / 1000 < end_s]
    waits = sorted(op["end_ms"] - op["start_ms"] for op in asked if op["status"] == "ok")
    return (
        f"{len(asked) - len(waits)} of {len(asked)} dropped or failed; the others' p50 "
        f"{waits[len(waits) // 2]:.0f} ms, p99 {waits[len(waits) * 99 // 100]:.0f}, worst {waits[-1]:.0f}"
    )


def measure(cluster: Cluster, options: argparse.Namespace) -> None:
    folder, load, replay, out = (options.dir / name for name in ("scenario", "load", "replay", "out"))
    sizes = ["--nodes", options.nodes, "--viewers", options.viewers, "--seconds", options.seconds]
    sizes += ["--scans-gb", 3, "--largest-gb", 1, "--ingest-mb-per-s", 0]
    cluster.run("bench", "generate", "small", "--seed", options.seed, *sizes, "--out", folder)
    cluster.create("--disks", 8, "--cache-mb", 48, "--disk-mb-per-s", 50, "--disk-latency-ms", 0.2)
    cluster.settle()
    cluster.run("settings", "--lost-after-s", LOST_AT_S - KILL_AT_S)
    cluster.run("bench", "load", folder, "--out", load)
    cluster.down()
    cores = cluster.viewer_cores
    for node in cluster.nodes:
        words = ["node", "--dir", cluster.folder / f"node-{node}"]
        cluster.processes[node] = cluster.spawn(cores, *words, group=FIRST_GROUP + node)
    cluster.settle()
    controller = json.loads(cluster.run("status", "--json"))["controller"]
    with capped_links(options):
        zero = time.time() + LEAD_S
        viewers = cluster.spawn(cores, "bench", "replay", folder, "--start-at", zero, "--out", replay)
        time.sleep(zero + KILL_AT_S - time.time())
        cluster.act("kill", cluster.racks[(controller + 1) % options.racks])
        time.sleep(zero + LOST_AT_S - time.time())
        while json.loads(cluster.run("status", "--json"))["under_replicated"]:
            time.sleep(1)
        whole_at = time.time() - zero
        viewers.wait()
    cluster.run("bench", "merge", folder, load, replay, "--out", out)
    history = map(json.loads, (out / "history.jsonl").read_text().splitlines())
    slices = [op for op in history if op["op"] == "slice"]
    print("before:", describe(slices, LOST_AT_S - 5, LOST_AT_S))
    print(f"repair, for {whole_at - LOST_AT_S:.0f} s:", describe(slices, LOST_AT_S, whole_at + 1))
    print("wrong:", sum(op["crc32"] != op.get("reference_crc32") for op in slices if "crc32" in op))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--buffer", default="8mb", help="of each link; more is dropped")
    defaults = {"nodes": 12, "racks": 4, "viewers": 12, "seconds": 40, "mbit": 120, "seed": 1}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.set_defaults(shared_cores=True)
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    cluster = Cluster(options)
    try:
        measure(cluster, options)
    finally:
        cluster.down()


if __name__ == "__main__":
    main()
