"""Times 10,000 marks through the commands, Python and HTTP, on a running local cluster with a gateway.

    PYTHONPATH=build/python python3 benchmarks/marks.py CLUSTER_DIR

It checks every list, and purges the scans that it makes. All times are in milliseconds.
"""

import json
import secrets
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import microtome
import numpy as np

PROGRAM = Path(__file__).parents[1] / "build/bin/microtome"
COUNT = 10_000
RANDOM = np.random.default_rng()


def command(*words: str, given: object = None) -> Any:
    line = [str(PROGRAM), *words, "--json", "--cluster", sys.argv[1]]
    return json.loads(subprocess.check_output(line, input=json.dumps(given).encode()))


def ruler() -> dict[str, Any]:
    points = RANDOM.uniform(0, 200, (2, 3)).tolist()
    return {"do": "add", "kind": "ruler", "points": points, "text": secrets.token_hex(12)}


def region(radius: float) -> dict[str, Any]:
    axes = np.linalg.qr(RANDOM.normal(size=(3, 2)))[0].T
    turns = np.linspace(0, 2 * np.pi, 32, endpoint=False)
    points = RANDOM.uniform(100, 150, 3) + radius * np.c_[np.cos(turns), np.sin(turns)] @ axes
    return {"do": "add", "kind": "region", "points": points.tolist()}


def report(what: str, work: Callable[[], object], repeats: int = 1, threads: int = 1) -> None:
    def timed(_: int) -> float:
        start = time.perf_counter()
        work()
        return 1000 * (time.perf_counter() - start)

    with ThreadPoolExecutor(threads) as pool:
        times = list(pool.map(timed, range(repeats)))
    print(f"  {what:42} median {np.median(times):8.1f}  slowest {max(times):8.1f}", flush=True)


def measure(apply: Callable[[list[Any]], list[Any]], read: Callable[[], list[Any]]) -> None:
    made: list[Any] = []
    report("add one, with none", lambda: made.extend(apply([ruler()])), 50)
    rulers = [ruler() for _ in range(COUNT)]
    report("add 10,000", lambda: made.extend(apply(rulers)))
    report("add one, with 10,000", lambda: made.extend(apply([ruler()])), 200)
    report("the same, by 16 at once", lambda: made.extend(apply([ruler()])), 160, 16)
    report("add an oblique region 20 voxels wide", lambda: made.extend(apply([region(10)])), 20)
    report("add one 200 wide", lambda: made.extend(apply([region(100)])), 10)
    report("list all", read, 5)
    assert {mark["id"]: mark for mark in read()} == {mark["id"]: mark for mark in made}


def run(way: str) -> None:
    print(way)
    url = command("status")["gateway"].split("#")[0].rstrip("/")
    token = json.loads((Path(sys.argv[1]) / "client.json").read_text())["token"]
    name = f"marks-{secrets.token_hex(4)}"
    command("ingest", "phantom:1", "--name", name, "--dims", "256,256,256", "--spacing", "1,1,1")
    with microtome.connect(url, token=token) if way == "http" else microtome.connect(sys.argv[1]) as client:
        if way == "commands":
            measure(
                lambda changes: command("marks", "apply", name, "-", given=changes)["marks"],
                lambda: command("marks", "list", name)["marks"],
            )
        else:
            report("open the scan, for comparison", lambda: client.open(name), 200)
            measure(client.marks(name).apply, client.marks(name).list)
    if way == "http":
        since = command("marks", "list", name)["cursor"]
        poll = urllib.request.Request(
            f"{url}/v1/scans/{name}/marks?since={since}", headers={"Authorization": f"Bearer {token}"}
        )
        report("ask what has changed", lambda: urllib.request.urlopen(poll).read(), 200)
    command("rm", name, "--purge")


if __name__ == "__main__":
    for interface in "commands", "python", "http":
        run(interface)
