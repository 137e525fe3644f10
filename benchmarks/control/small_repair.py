"""Times the repair of many small scans after the loss of a node, three times, in one cell of local nodes.

Usage: small_repair.py PROGRAM FOLDER SCANS DIMS
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

NODES = 15
LOST_AFTER_S = 3


def processor_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def children(pid: int) -> list[int]:
    return [
        int(each)
        for path in Path(f"/proc/{pid}/task").glob("*/children")
        for each in path.read_text().split()
    ]


def main(program: str, folder: str, scans: str, dims: str) -> None:
    def run(*words: object) -> Any:
        command = [program, "--cluster", folder, "--json", *map(str, words)]
        return json.loads(subprocess.run(command, check=True, capture_output=True).stdout)

    def ingest(number: int) -> None:
        run("ingest", f"phantom:{number}", "--name", number, "--dims", dims)

    def lose(node: int) -> None:
        status = run("status")
        pids = {each["id"]: each["pid"] for each in status["nodes"] if each["state"] == "up"}
        versions = {path.name[:16] for path in Path(folder).glob(f"node-{node}/disk-*/segments/*.seg")}
        os.kill(pids.pop(node), signal.SIGKILL)
        groups = {"etcd": [child for pid in pids.values() for child in children(pid)]}
        groups |= {
            "the controller's node": [pids.pop(status["controller"])],
            "the others": list(pids.values()),
        }
        log = Path(folder) / f"node-{status['controller']}/node.log"
        while f"node {node} is lost" not in log.read_text():
            time.sleep(0.02)
        start = time.monotonic()
        before = {name: sum(map(processor_s, group)) for name, group in groups.items()}
        while run("status")["under_replicated"]:
            time.sleep(0.2)
        took = time.monotonic() - start
        spent = {name: sum(map(processor_s, group)) - before[name] for name, group in groups.items()}
        print(
            f"{len(versions)} scans in {took:.1f} s, {len(versions) / took:.0f} a second; CPU ms for each:",
            ", ".join(f"{name} {1000 * seconds / len(versions):.1f}" for name, seconds in spent.items()),
            flush=True,
        )

    sizes = ["--nodes", NODES, "--disks", 8, "--cache-mb", 16, "--threads", 1]
    run("up", "--dir", folder, *sizes, "--tls", "--no-gateway")
    try:
        run("settings", "--lost-after-s", LOST_AFTER_S)
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(ingest, range(int(scans))))
        for node in range(NODES - 3, NODES):
            time.sleep(5)
            lose(node)
    finally:
        run("down", "--dir", folder)
        shutil.rmtree(folder)


if __name__ == "__main__":
    main(*sys.argv[1:])
