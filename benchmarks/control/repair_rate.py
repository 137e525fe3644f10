"""Times the repair of one of 15 local nodes that share many tiny scans.

Usage: repair_rate.py PROGRAM FOLDER SCANS

The first run only loads the scans, and keeps the cluster in FOLDER. Each later run repairs a copy of it.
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


def main(program: str, folder: str, scans: str) -> None:
    cluster, saved = Path(folder, "cluster"), Path(folder, "saved")

    def run(*words: object) -> Any:
        return json.loads(
            subprocess.check_output([program, "--cluster", cluster, "--json", *map(str, words)])
        )

    def ingest(number: int) -> None:
        run("ingest", f"phantom:{number}", "--name", number, "--dims", "128,96,16")

    def repair() -> None:
        run("can-stop", 14, "--wait-s", 60)
        os.kill(run("status")["nodes"][14]["pid"], signal.SIGKILL)
        run("drain", 14, "--forget")
        start, moves = time.monotonic(), 0
        while (status := run("status"))["under_replicated"]:
            moves = max(moves, status["repair"]["jobs"])
            time.sleep(0.5)
        took = time.monotonic() - start
        print(f"repaired at least {moves} scans in {took:.1f} s, {moves / took:.0f} a second")

    if saved.exists():
        subprocess.check_call(["cp", "-a", saved, cluster])
    run("up", "--dir", cluster, "--nodes", 15, "--cache-mb", 16, "--threads", 1, "--no-gateway")
    try:
        if saved.exists():
            repair()
        else:
            with ThreadPoolExecutor(16) as pool:
                list(pool.map(ingest, range(int(scans))))
    finally:
        run("down", "--dir", cluster)
        if saved.exists():
            shutil.rmtree(cluster)
        else:
            cluster.rename(saved)


if __name__ == "__main__":
    main(*sys.argv[1:])
