#!/usr/bin/env python3
"""TensorStore fetching Zarr chunks from nginx, beside Microtome, on the same phantom and the same planes.

    tensorstore_zarr.py prepare --work DIR [--codec none] [--chunk 32]
    tensorstore_zarr.py tensorstore --work DIR [--codec none] [--chunk 32]
    tensorstore_zarr.py microtome --work DIR

Needs NumPy, TensorStore and nginx. The peer gets every advantage: it keeps 2 GB of decoded chunks, copies
none that it already holds, is not charged for working out which chunks it needs, and does not interpolate.
Microtome delivers finished slices, and is charged for its nodes and client, and not for its idle catalog.
"""

import argparse
import contextlib
import ctypes
import itertools
import json
import math
import os
import random
import socket
import subprocess
import time
from collections import OrderedDict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import tensorstore as ts

SEED = 7
CACHE_BYTES = 2 << 30
FRAME_MS = 1000 / 15
SLICES = {"scrub": 60, "rotate": 60, "jump": 15}  # Each after one slice that is not counted.
# The first run is not shown. It makes both sides touch their memory, which is slow in a virtual machine.
RUNS = ("jump", *SLICES)
SCRUB_VOXELS = 2.5
ROTATE_RADIANS = math.radians(0.5)
CODECS = {
    "none": None,
    "lz4": {"id": "blosc", "cname": "lz4", "clevel": 5, "shuffle": 1},
    "zstd": {"id": "blosc", "cname": "zstd", "clevel": 3, "shuffle": 1},
}
NGINX_CONFIG = """
daemon off; master_process off; pid {work}/nginx.pid; error_log {work}/nginx.log; events {{ }}
http {{
  client_body_temp_path {work}/nginx; proxy_temp_path {work}/nginx; fastcgi_temp_path {work}/nginx;
  uwsgi_temp_path {work}/nginx; scgi_temp_path {work}/nginx;
  access_log off; sendfile on; tcp_nopush on; keepalive_requests 1000000; open_file_cache max=500;
  server {{ listen 127.0.0.1:{port}; root {work}; }}
}}
"""

Chunk = tuple[int, int, int]  # z, y, x
Request = dict[str, Any]


def phantom(z0: int, y0: int, depth: int, side: int) -> npt.NDArray[np.uint16]:
    """One row of chunks of the phantom of docs/slice-definition.md."""
    z, y, x = (axis.astype(np.uint32) for axis in np.ogrid[z0 : z0 + depth, y0 : y0 + depth, 0:side])
    h = x * np.uint32(0x9E3779B1) + y * np.uint32(0x85EBCA77) + z * np.uint32(0xC2B2AE3D)
    h += np.uint32(SEED * 0x27D4EB2F % 2**32)
    h = (h ^ h >> 15) * np.uint32(0x2C1B3C6D)
    h = (h ^ h >> 12) * np.uint32(0x297A2D39)
    voxels: npt.NDArray[np.uint16] = (h >> 26).astype(np.uint16)
    for axis, weight, shift in ((x, 4, 1), (y, 3, 3), (z, 2, 5)):
        voxels += (weight * np.abs((axis.astype(np.int32) + shift * SEED) % 512 - 256)).astype(np.uint16)
    voxels[(x + y + z + SEED) % 192 < 12] += 1200
    return voxels


def trace(motion: str, side: int) -> list[Request]:
    rng = random.Random(SEED)
    requests = []
    for frame in range(SLICES[motion] + 1):
        yaw, pitch, depth = 0.5, 0.6, 0.0
        if motion == "scrub":
            depth = (frame - SLICES[motion] / 2) * SCRUB_VOXELS
        elif motion == "rotate":
            pitch += frame * ROTATE_RADIANS
        else:
            yaw, pitch, depth = rng.uniform(0, 6.28), rng.uniform(0.3, 1.3), rng.uniform(-0.1, 0.1) * side
        u = np.array([math.cos(yaw), math.sin(yaw), 0])
        v = np.array([-math.sin(yaw) * math.cos(pitch), math.cos(yaw) * math.cos(pitch), math.sin(pitch)])
        origin = side / 2 + depth * np.cross(u, v) - (side - 1) / 2 * (u + v)
        plane = {"origin": origin.tolist(), "u": u.tolist(), "v": v.tolist(), "size": [side, side]}
        t_ms = 1000 + frame * FRAME_MS if frame else 0
        requests.append({"t_ms": t_ms, "viewer": 0, "scan": "phantom", "interp": "linear"} | plane)
    return requests


def chunks_of(request: Request, side: int, chunk: int) -> set[Chunk]:
    """From every eighth pixel. That misses a few corners, in the peer's favour."""
    steps = np.arange(0, side, 8)
    points = request["origin"] + steps[:, None, None] * request["u"] + steps[None, :, None] * request["v"]
    inside = points[((points >= 0) & (points <= side - 1)).all(axis=-1)]
    count = side // chunk
    numbers = np.unique((inside // chunk).astype(int) @ [1, count, count**2]).tolist()
    return {(number // count**2, number // count % count, number % count) for number in numbers}


def zarr_name(args: argparse.Namespace) -> str:
    return f"phantom-{args.side}-{args.chunk}-{args.codec}.zarr"


def prepare(args: argparse.Namespace) -> None:
    metadata = {"shape": [args.side] * 3, "chunks": [args.chunk] * 3, "dtype": "<u2"}
    spec = {
        "driver": "zarr",
        "kvstore": {"driver": "file", "path": str(args.work / zarr_name(args)), "file_io_sync": False},
        "metadata": metadata | {"compressor": CODECS[args.codec]},
    }
    store = ts.open(spec, create=True, open=True).result()

    def write(corner: tuple[int, ...]) -> None:
        z, y = corner
        store[z : z + args.chunk, y : y + args.chunk] = phantom(z, y, args.chunk, args.side)

    with ThreadPoolExecutor() as pool:
        list(pool.map(write, itertools.product(range(0, args.side, args.chunk), repeat=2)))


@contextlib.contextmanager
def nginx(work: Path) -> Iterator[tuple[int, int]]:
    """Yields its port and its pid."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    (work / "nginx.conf").write_text(NGINX_CONFIG.format(work=work, port=port))
    with subprocess.Popen(["nginx", "-e", work / "nginx.log", "-c", work / "nginx.conf"]) as server:
        try:
            time.sleep(0.5)
            if server.poll() is not None:
                raise SystemExit("nginx did not start")
            yield port, server.pid
        finally:
            server.terminate()


def keep_freed_memory() -> None:
    trim_threshold, mmap_threshold = -1, -3  # glibc's numbers for these settings.
    ctypes.CDLL(None).mallopt(trim_threshold, -1)
    ctypes.CDLL(None).mallopt(mmap_threshold, 32 << 20)


def cpu_seconds(server_pid: int) -> float:
    return time.process_time() + int(Path(f"/proc/{server_pid}/schedstat").read_text().split()[0]) / 1e9


def measure_peer(args: argparse.Namespace, motion: str, port: int, server_pid: int) -> dict[str, float]:
    context = {
        "http_request_concurrency": {"limit": args.connections},
        "data_copy_concurrency": {"limit": args.threads},
    }
    url = f"http://127.0.0.1:{port}/{zarr_name(args)}/"
    store = ts.open({"driver": "zarr", "kvstore": url, "context": context}).result()
    held: OrderedDict[Chunk, Any] = OrderedDict()
    costs = []
    for request in trace(motion, args.side):
        needed = chunks_of(request, args.side, args.chunk)
        missing = sorted(needed - held.keys())
        views = [store[tuple(slice(i * args.chunk, (i + 1) * args.chunk) for i in at)] for at in missing]
        cpu_s, wall_s = cpu_seconds(server_pid), time.perf_counter()
        reads = [view.read() for view in views]
        held.update(zip(missing, [read.result() for read in reads], strict=True))
        cpu_s, wall_s = cpu_seconds(server_pid) - cpu_s, time.perf_counter() - wall_s
        files = [args.work / zarr_name(args) / ".".join(map(str, at)) for at in missing]
        costs.append((cpu_s * 1000, sum(file.stat().st_size for file in files) / 1e6, wall_s * 1000))
        for at in needed:
            held.move_to_end(at)
        while len(held) * 2 * args.chunk**3 > CACHE_BYTES:
            held.popitem(last=False)
    cpu_ms, mb, waits_ms = np.array(costs[1:]).T
    return {"cpu_ms": cpu_ms.mean(), "mb": mb.mean(), "p50_ms": float(np.median(waits_ms))}


def measure_microtome(args: argparse.Namespace) -> Iterator[tuple[str, dict[str, float]]]:
    cluster = args.work / "cluster"

    def run(*words: object) -> Any:
        command = [args.microtome, "--json", "--cluster", str(cluster), *map(str, words)]
        return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)

    scans = [{"name": "phantom", "dims": [args.side] * 3, "seed": SEED}]
    scenario = {"nodes": 4, "disks_per_node": 2, "warmup_ms": 1000, "scans": scans}
    loaded = cluster.exists()
    run("up", "--dir", cluster, "--nodes", 4, "--disks", 2, "--cache-mb", 512, "--no-gateway")
    try:
        if not loaded:
            run("ingest", f"phantom:{SEED}", "--name", "phantom", "--dims", ",".join([str(args.side)] * 3))
        for motion in RUNS:
            folder = args.work / motion
            folder.mkdir(exist_ok=True)
            (folder / "scenario.json").write_text(json.dumps(scenario))
            (folder / "trace.jsonl").write_text("\n".join(map(json.dumps, trace(motion, args.side))))
            run("bench", "replay", folder, "--out", folder)
            summary = run("bench", "merge", folder, folder, "--out", folder)
            cpu_ms = summary["cpu_ms_per_slice"] - summary["cpu_ms_per_slice_of"]["crc"]
            mb = summary["wire_bytes_per_slice"] / 1e6
            yield motion, {"cpu_ms": cpu_ms, "mb": mb, "p50_ms": summary["latency"]["p50_ms"]}
    finally:
        run("down", "--dir", cluster)


def show(name: str, motion: str, figures: dict[str, float]) -> None:
    print(
        f"{name:32}{motion:8}{figures['cpu_ms']:8.1f} ms of CPU{figures['mb']:8.1f} MB"
        f"{figures['p50_ms']:8.1f} ms median wait",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("step", choices=("prepare", "tensorstore", "microtome"))
    parser.add_argument("--work", type=lambda path: Path(path).resolve(), required=True)
    parser.add_argument("--side", type=int, default=2048, help="of the volume, and of a slice")
    parser.add_argument("--chunk", type=int, default=64)
    parser.add_argument("--codec", choices=CODECS, default="lz4")
    parser.add_argument("--connections", type=int, default=2)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--microtome", default=os.fspath(Path(__file__).parents[2] / "build/bin/microtome"))
    args = parser.parse_args()
    args.work.mkdir(parents=True, exist_ok=True)
    if args.step == "prepare":
        prepare(args)
    elif args.step == "tensorstore":
        keep_freed_memory()
        with nginx(args.work) as (port, pid):
            for motion, figures in [(motion, measure_peer(args, motion, port, pid)) for motion in RUNS][1:]:
                show(zarr_name(args), motion, figures)
    else:
        for motion, figures in list(measure_microtome(args))[1:]:
            show("microtome", motion, figures)


if __name__ == "__main__":
    main()
