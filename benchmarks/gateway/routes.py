#!/usr/bin/python3
"""Times a gateway's routes on a small scan, a usual CT, and two of ten times that size.

Each figure is the median of five turns. With --other, that program's gateway takes turns with this build's.
Further options go to `microtome up`.
"""

import argparse
import contextlib
import statistics
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/system"))
from conftest import Cluster, Program
from web import Gateway, another_gateway

SCANS = {"small": (64, 64, 64), "usual": (512, 512, 150), "deep": (512, 512, 1500), "wide": (2520, 2520, 62)}
CHUNK_SIDE = 62
TURNS = 5


def fetch(gateway: Gateway, path: str) -> None:
    with contextlib.closing(gateway.connect()) as connection:
        connection.request("GET", path, headers={"Authorization": f"Bearer {gateway.token}"})
        answer = connection.getresponse()
        block = bytearray(min(1 << 20, answer.length))
        while answer.readinto(block):
            pass
        if answer.status != 200 or answer.length:
            raise RuntimeError(f"{path} failed with status {answer.status}")


def fetch_all(gateway: Gateway, paths: list[str]) -> None:
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(partial(fetch, gateway), paths))


def routes(dims: tuple[int, int, int]) -> dict[str, list[str]]:
    x, y, z = dims
    across, down = x // CHUNK_SIDE, y // CHUNK_SIDE
    chunks = [f"0/c/{z // 2 // CHUNK_SIDE}/{k // 8 * down // 8}/{k % 8 * across // 8}" for k in range(64)]
    return {
        "export": ["export?format=nii"],
        "64 Zarr chunks": [f"zarr/1/{chunk}" for chunk in chunks],
        "zarr.json": ["zarr/1/zarr.json"],
        "box of 60^3": [f"voxels?version=1&start={x // 2 - 30},{y // 2 - 30},0&size=60,60,60"],
        "reformat": [f"slice?path=9,9,9,{x // 2},{y // 3},{z // 2},{x - 9},{y - 9},{z - 9}&width=64"],
        "link": ["link"],
    }


def report(row: str, ways: dict[str, Callable[[], object]]) -> None:
    times: dict[str, list[float]] = {way: [] for way in ways}
    for _ in range(TURNS):
        for way, run in ways.items():
            start = time.perf_counter()
            run()
            times[way].append(time.perf_counter() - start)
    print(
        f"{row:28}",
        *(f"{way} {1000 * statistics.median(own):.0f} ms " for way, own in times.items()),
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="A new folder for the cluster")
    parser.add_argument("--other", type=Path)
    args, up_options = parser.parse_known_args()
    cluster = Cluster(args.dir)
    programs: dict[str, Program] = {"this": cluster}
    if args.other:
        programs["other"] = Program(cluster.dir)
        programs["other"].binary = args.other
    with contextlib.ExitStack() as stack:
        cluster.up("--nodes", 3, "--disks", 2, "--cache-mb", 128, *up_options)
        stack.callback(cluster.down)
        token = Gateway.of(cluster).token
        gateways = {way: stack.enter_context(another_gateway(each, token)) for way, each in programs.items()}
        for name, dims in SCANS.items():
            cluster("ingest", "phantom:7", "--name", name, "--dims", ",".join(map(str, dims)), timeout=900)
            for route, ends in routes(dims).items():
                paths = [f"/v1/scans/{name}/{end}" for end in ends]
                ways: dict[str, Callable[[], object]] = {
                    way: partial(fetch_all, gateway, paths) for way, gateway in gateways.items()
                }
                if route == "export":
                    ways["command"] = partial(
                        cluster, "export", name, "-o", cluster.dir.with_name("scan.nii")
                    )
                report(f"{name}: {route}", ways)
        cluster.dir.with_name("scan.nii").unlink()


if __name__ == "__main__":
    main()
