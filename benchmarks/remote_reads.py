#!/usr/bin/env python3
"""Times each way of reading a small scan and a large one, and what a Zarr reader costs another token.

PYTHONPATH=build/python benchmarks/remote_reads.py CLUSTER VIEWER_LINK ZARR_PYTHON
"""

import os
import pickle
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial

import microtome

SIZES = {"small": (256, 256, 128), "large": (1100, 1100, 650)}  # The large one is ten clinical CTs.
READERS = {
    "zarr-python": "import zarr; read = lambda: zarr.open_group(url, mode='r')['0'][...]",
    "TensorStore": "import tensorstore as t; "
    "read = lambda: t.open({'driver': 'zarr3', 'kvstore': url + '0/'}).result().read().result()",
}
TIMED = "import sys, time; url = sys.argv[1]; {}; start = time.perf_counter(); read(); print(time.perf_counter() - start)"


def timed(work: Callable[[], object], runs: int = 3) -> float:
    times = []
    for _ in range(runs):
        start = time.perf_counter()
        work()
        times.append(time.perf_counter() - start)
    return statistics.median(times)


def operations(scan: microtome.Scan) -> dict[str, Callable[[], object]]:
    return {
        "whole scan": lambda: scan[...],
        "one plane": lambda: scan[50],
        "every 100th voxel": lambda: scan[::100, ::100, ::100],
        "512 x 512 slice": lambda: scan.slice(normal=(1, 2, 3), size=(512, 512)),
        "pickle and load": lambda: pickle.loads(pickle.dumps(scan)),
    }


def main(cluster: str, gateway: str, zarr_python: str) -> None:
    clients = {"nodes": microtome.connect(cluster), "gateway": microtome.connect(gateway)}
    for size, dims in SIZES.items():
        clients["nodes"].ingest(size, "phantom:1", dims=dims, replace=True)
        for way, client in clients.items():
            for what, work in operations(client.open(size)).items():
                print(f"{size:6} {way:12} {what:18} {1000 * timed(work):8.1f} ms", flush=True)
        scan = clients["gateway"].open(size)
        for library, code in READERS.items():
            seconds = float(subprocess.check_output([zarr_python, "-c", TIMED.format(code), scan.link()]))
            print(f"{size:6} {library:12} {'whole scan':18} {1000 * seconds:8.1f} ms", flush=True)

    viewer = partial(timed, operations(scan)["512 x 512 slice"], 200)
    alone = viewer()
    endless = TIMED.format(READERS["TensorStore"]) + "\nwhile True: read()"
    with subprocess.Popen([zarr_python, "-uc", endless, scan.link()], stdout=subprocess.PIPE) as reader:
        assert reader.stdout
        reader.stdout.readline()
        beside = viewer()
        reader.kill()
    print(f"a slice takes {1000 * alone:.1f} ms alone, and {1000 * beside:.1f} beside TensorStore")
    print(f"load {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")


if __name__ == "__main__":
    main(*sys.argv[1:])
