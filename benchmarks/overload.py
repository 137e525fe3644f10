"""Loads six local TLS nodes past their capacity, with the nodes and the viewers on separate cores.

python3 benchmarks/overload.py build/bin/microtome ramp surge
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

COMMON = "small --size 1280x1024 --seed 4903"
DISKS = "--scans-gb 2 --largest-gb 0 --disk-mb-per-s 15"
SURGE = "--viewers 30 --peak-viewers 200 --gap-s 4 --surge-s 12"
# Each row has a node's cache in MB, and the options of `bench generate`.
ROWS = {
    "ramp": (256, "--variant ramp --viewers 30 --peak-viewers 130 --gap-s 3"),
    "surge": (256, f"--variant surge {SURGE}"),
    "rush": (256, f"--variant rush {SURGE}"),
    "cold-start": (256, "--variant cold-start --viewers 40 --seconds 6 --disk-mb-per-s 400"),
    "training": (256, "--variant training --viewers 40"),
    "disk-ramp": (100, f"{DISKS} --variant ramp --viewers 4 --peak-viewers 24 --gap-s 3"),
    "disk-surge": (100, f"{DISKS} --variant surge --viewers 6 --peak-viewers 32 --gap-s 4 --surge-s 20"),
}


def play(options: argparse.Namespace, row: str, work: Path) -> None:
    def command(first: int, last: int, words: str) -> list[str]:
        cores = f"{options.first_core + first}-{options.first_core + last}"
        return ["taskset", "-c", cores, options.program, "--cluster", f"{work}/cluster", *words.split()]

    def run(first: int, last: int, words: str, check: bool = True) -> str:
        return subprocess.run(
            command(first, last, words), check=check, stdout=subprocess.PIPE, text=True
        ).stdout

    cache_mb, recipe = ROWS[row]
    run(0, 9, f"bench generate {COMMON} {recipe} --cache-mb {cache_mb} --out {work}/trace")
    # With the nodes on two cores, each ingest would be an overload of its own.
    scenario = json.loads((work / "trace/scenario.json").read_text())
    scenario["events"] = [event for event in scenario["events"] if event["do"] != "ingest"]
    (work / "trace/scenario.json").write_text(json.dumps(scenario))
    replay = f"bench replay {work}/trace --out {work}/replayed"
    try:
        run(0, 1, f"up --dir {work}/cluster --tls --no-gateway --threads 1 --cache-mb {cache_mb}")
        run(2, 9, f"bench load {work}/trace --out {work}/loaded")
        if options.gateway:
            serve = command(2, 5, "gateway --listen 127.0.0.1:0")
            with subprocess.Popen(serve, stdout=subprocess.PIPE, text=True) as gateway:
                assert gateway.stdout
                try:
                    run(6, 9, f"{replay} --gateway {gateway.stdout.readline()}")
                finally:
                    gateway.terminate()
        else:
            run(2, 9, replay)
    finally:
        run(0, 9, f"down --dir {work}/cluster")
    report = run(
        0, 9, f"bench merge {work}/trace {work}/loaded {work}/replayed --out {work}/all", check=False
    )
    shown = ("capacity", "surge ", "bulk", "CPU", "disks", "checked", "all ", "  before any")
    print(row, *(" ".join(line.split()) for line in report.splitlines() if line.startswith(shown)), sep="\n ")
    print(" timely", *json.loads((work / "all/summary.json").read_text())["timely_by_second"], flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("rows", nargs="+", choices=ROWS)
    parser.add_argument("--first-core", type=int, default=0, help="of the ten that it uses")
    parser.add_argument("--gateway", action="store_true", help="put the viewers behind one")
    options = parser.parse_args()
    for row in options.rows:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as work:
            play(options, row, Path(work))


if __name__ == "__main__":
    main()
