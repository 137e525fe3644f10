"""Times slices before and during the repair of a rack, with a cap on what each node sends.

python3 benchmarks/rack_repair.py build/bin/microtome DIR [--mbit 120] [--buffer 8mb] [--bands] [--seed 1]

Run it as root, in a network namespace of its own. DIR must be new. `--mbit 0` caps nothing.
"""

import argparse
import contextlib
import itertools
import json
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from statistics import fmean
from typing import Any

from outages import FIRST_GROUP, LEAD_S, Cluster

KILL_AT_S = 6
LOST_AT_S = 14
LATE_MS = 200
WINDOW_S = 5
COPYING_ABOVE_BYTES = 500_000  # Between two looks, a second apart.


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
                link, ours = f"1:{node + 1}", f" meta skgid {FIRST_GROUP + node}"
                rate = f"{options.mbit}mbit quantum 65536"
                tc(f"class add dev lo parent 1: classid {link} htb rate {rate}")
                for band in (2, 1) if options.bands else (1,):
                    leaf = f"1:{1000 * band + node}"
                    tc(
                        f"class add dev lo parent {link} classid {leaf} htb prio {band} rate 8kbit ceil {rate}"
                    )
                    tc(f"qdisc add dev lo parent {leaf} bfifo limit {options.buffer}")
                    marked = ' meta priority "0:2"' if band == 2 else ""
                    rules += f'{ours}{marked} meta priority set "{leaf}" accept;'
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


def late_percent(slices: list[Any], start_s: float) -> float:
    asked = [op for op in slices if start_s <= op["start_ms"] / 1000 < start_s + WINDOW_S]
    late = sum(op["status"] != "ok" or op["end_ms"] - op["start_ms"] > LATE_MS for op in asked)
    return 100 * late / max(len(asked), 1)


def written_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/io").read_text().split()[3])


def measure(cluster: Cluster, options: argparse.Namespace) -> None:
    folder, load, replay, out = (options.dir / name for name in ("scenario", "load", "replay", "out"))
    sizes = ["--nodes", options.nodes, "--viewers", options.viewers, "--seconds", options.seconds]
    sizes += ["--scans-gb", options.scans_gb, "--largest-gb", options.largest_gb, "--ingest-mb-per-s", 0]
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
        rack = cluster.racks[(controller + 1) % options.racks]
        cluster.act("kill", rack)
        pids = [cluster.processes[node].pid for node in cluster.nodes if node not in rack]
        time.sleep(zero + LOST_AT_S - time.time())
        looks = [list(map(written_bytes, pids))]
        while json.loads(cluster.run("status", "--json"))["under_replicated"]:
            time.sleep(1)
            looks.append(list(map(written_bytes, pids)))
        whole_at = time.time() - zero
        viewers.wait()
    cluster.run("bench", "merge", folder, load, replay, "--out", out)
    history = map(json.loads, (out / "history.jsonl").read_text().splitlines())
    slices = [op for op in history if op["op"] == "slice"]
    print("before:", describe(slices, LOST_AT_S - 5, LOST_AT_S))
    print(f"repair, for {whole_at - LOST_AT_S:.0f} s:", describe(slices, LOST_AT_S, whole_at + 1))
    copying = [
        sum(new - old > COPYING_ABOVE_BYTES for old, new in zip(*pair)) for pair in itertools.pairwise(looks)
    ]
    rate = (sum(looks[-1]) - sum(looks[0])) / 1e6 / (whole_at - LOST_AT_S)
    print(f"{rate:.0f} MB/s, with {fmean(copying):.0f} of {len(pids)} nodes copying at a time")
    starts = range(LOST_AT_S - WINDOW_S, min(int(whole_at) + 1, options.seconds), WINDOW_S)
    print(f"late % by {WINDOW_S} s, from before it:", *(f"{late_percent(slices, at):.1f}" for at in starts))
    print("wrong:", sum(op["crc32"] != op.get("reference_crc32") for op in slices if "crc32" in op))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--buffer", default="8mb", help="of each link; more is dropped")
    parser.add_argument(
        "--bands", action="store_true", help="links send bulk packets last, as pfifo_fast does"
    )
    defaults = {"nodes": 12, "racks": 4, "viewers": 12, "seconds": 40, "mbit": 120, "seed": 1}
    defaults |= {"scans-gb": 3, "largest-gb": 1}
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
