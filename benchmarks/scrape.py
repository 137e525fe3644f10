"""Times a scrape of a local cluster's controller, of another voter and of its last node.

Usage: scrape.py PROGRAM CLUSTER_DIR
"""

import json
import statistics
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

SCRAPES = 7
REST_FACTOR = 5  # A node repeats its last figures if it is scraped again any sooner.


def main(program: str, folder: str) -> None:
    token = json.loads((Path(folder) / "client.json").read_text())["token"]
    status = json.loads(subprocess.check_output([program, "status", "--json", "--cluster", folder]))
    addresses = {node["id"]: node["address"] for node in status["nodes"] if node["state"] == "up"}
    controller = status["controller"]
    others = sorted(addresses.keys() - {controller})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for role, node in ("controller", controller), ("voter", others[0]), ("other", others[-1]):
        host, port = addresses[node].split(":")
        url = f"http://{host}:{int(port) + 3}/metrics"
        times_s = []
        for _ in range(SCRAPES):
            start = time.perf_counter()
            with opener.open(
                urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
            ) as page:
                size = len(page.read())
            times_s.append(time.perf_counter() - start)
            time.sleep(REST_FACTOR * times_s[-1])
        print(
            f"{role}: median {1000 * statistics.median(times_s):.1f} ms, slowest {1000 * max(times_s):.1f} ms, {size} bytes"
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
