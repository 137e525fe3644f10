#!/usr/bin/env python3
"""An ingest from a bucket, by turns with TensorStore's plain read of it, over a link that a proxy shapes.

    PEER_PYTHON benchmarks/bucket.py NEW_DIR --weed WEED [--layouts NAME...] [--shape Z Y X] [--mb-per-s R]

PEER_PYTHON has the packages in tests/formats/peers.txt, and WEED is SeaweedFS's program. Every ingest is
compared with the voxels that were written. NEW_DIR is removed at the end.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import time
import zlib
from pathlib import Path
from typing import Any

import numpy as np
import tensorstore as ts

ROOT = Path(__file__).parents[1]
sys.path.insert(0, str(ROOT / "tests/system"))
import buckets  # noqa: E402

PROGRAM = os.environ.get("MICROTOME_BIN", ROOT / "build/bin/microtome")
READ = """
import json, sys, time, tensorstore
began = time.monotonic()
tensorstore.open(json.loads(sys.argv[1])).result().read().result()
print(time.monotonic() - began)
"""


class WebFolder(buckets.Folder):
    """Its ETag is a file's time and size, as nginx's is. A hash would make each HEAD cost a GET's CPU."""

    @staticmethod
    def etag(path: Path) -> str:
        status = path.stat()
        return f'"{status.st_mtime_ns:x}-{status.st_size:x}"'


def spec_of(layout: str, shape: list[int], side: int) -> dict[str, Any]:
    schema: dict[str, Any] = {"dtype": "uint16", "domain": {"shape": shape}}
    schema["chunk_layout"] = {"chunk": {"shape": [side] * 3}}
    if layout == "sharded":
        schema["chunk_layout"] = {
            "read_chunk": {"shape": [side] * 3},
            "write_chunk": {"shape": [4 * side] * 3},
        }
        return {"driver": "zarr3", "schema": schema}
    if layout == "precomputed":
        schema |= {
            "domain": {"shape": [*shape[::-1], 1]},
            "chunk_layout": {"chunk": {"shape": [side] * 3 + [1]}},
        }
        return {"driver": "neuroglancer_precomputed", "schema": schema}
    if layout == "n5":
        return {"driver": "n5", "schema": schema | {"domain": {"shape": shape[::-1]}}}
    return {"driver": "zarr", "schema": schema, "metadata": {"dimension_separator": "/"}}


def write(spec: dict[str, Any], folder: Path, shape: list[int], side: int, top: int) -> int:
    """Noise below `top`, whose CRC it returns."""
    array = ts.open(spec | {"kvstore": f"file://{folder}"}, create=True).result()
    if array.rank == 4:
        array = array[..., 0]
    if spec["driver"] in ("n5", "neuroglancer_precomputed"):
        array = array.T
    crc, noise = 0, np.random.default_rng()
    for z in range(0, shape[0], side):
        layer = noise.integers(1, top, (min(side, shape[0] - z), *shape[1:]), np.uint16)
        array[z : z + len(layer)] = layer
        crc = zlib.crc32(layer.tobytes(), crc)
    return crc


def microtome(environment: dict[str, str], *words: object) -> float:
    """Returns its peak memory in MB."""
    command = ["/usr/bin/time", "-f", "%M", str(PROGRAM), *map(str, words)]
    done = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    if done.returncode != 0:
        sys.exit(done.stderr)
    return int(done.stderr.split()[-1]) / 1000


def crc_of_scan(environment: dict[str, str], shape: list[int], file: Path) -> int:
    crc = 0
    for z in range(0, shape[0], 64):
        size = f"{shape[2]},{shape[1]},{min(64, shape[0] - z)}"
        microtome(environment, "export", "scan", "--start", f"0,0,{z}", "--size", size, "-o", file)
        crc = zlib.crc32(file.read_bytes(), crc)
    return crc


def compare(options: argparse.Namespace, layout: str, front: Any, put: Any) -> None:
    folder, spec = options.dir / layout, spec_of(layout, options.shape, options.side)
    crc = write(spec, folder, options.shape, options.side, options.top)
    for path in filter(Path.is_file, folder.rglob("*")):
        put(f"scans/{layout}/{path.relative_to(folder)}", path.read_bytes())
    if layout != "web":
        shutil.rmtree(folder)
    front.behind = WebFolder(options.dir) if layout == "web" else front.upstream
    keys = {"AWS_ACCESS_KEY_ID": buckets.KEY_ID, "AWS_SECRET_ACCESS_KEY": buckets.SECRET}
    environment = buckets.aws_environment(front.url, MICROTOME_CLUSTER=str(options.dir / "cluster"), **keys)
    url = f"{front.url}/web" if layout == "web" else f"s3://scans/{layout}"
    store = {
        "driver": "s3",
        "bucket": "scans",
        "path": layout + "/",
        "endpoint": front.url,
        "aws_region": "us-east-1",
    }
    theirs = json.dumps({"driver": spec["driver"], "kvstore": url + "/" if layout == "web" else store})
    chunks = np.prod([-(-side // options.side) for side in options.shape])
    for _ in range(options.rounds):
        line = f"{layout}, {chunks} chunks:"
        if not options.alone:
            front.requests, front.sent_bytes = [], 0
            seconds = float(subprocess.check_output([sys.executable, "-c", READ, theirs], env=environment))
            line += f" TensorStore {seconds:.2f} s, {len(front.requests)} requests, {front.sent_bytes / 1e6:.0f} MB;"
        microtome(
            environment, "up", "--dir", options.dir / "cluster", "--nodes", 2, "--disks", 1, "--cache-mb", 16
        )
        try:
            front.requests, front.sent_bytes, began = [], 0, time.monotonic()
            peak_mb = microtome(environment, "ingest", url, "--name", "scan")
            line += f" ingest {time.monotonic() - began:.2f} s, {len(front.requests)} requests,"
            line += f" {front.sent_bytes / 1e6:.0f} MB, peak {peak_mb:.0f} MB"
            if crc_of_scan(environment, options.shape, options.dir / "out.raw") != crc:
                sys.exit("The voxels differ.")
        finally:
            microtome(environment, "down", "--dir", options.dir / "cluster")
            shutil.rmtree(options.dir / "cluster")
        print(line, flush=True)


def main() -> None:
    layouts = ["zarr", "sharded", "n5", "precomputed", "web"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=lambda text: Path(os.path.abspath(text)))
    parser.add_argument("--weed", required=True)
    parser.add_argument("--layouts", nargs="+", choices=layouts, default=layouts)
    parser.add_argument("--shape", type=int, nargs=3, default=[512, 768, 768])
    parser.add_argument("--side", type=int, default=64, help="of a chunk")
    parser.add_argument("--top", type=int, default=4096, help="of the values, which sets the compression")
    parser.add_argument("--mb-per-s", type=float, default=25, help="0 for no limit")
    parser.add_argument("--round-trip-ms", type=float, default=50)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument(
        "--alone", action="store_true", help="without TensorStore, which holds the whole scan"
    )
    options = parser.parse_args()
    options.dir.mkdir()
    link = {"round_trip_s": options.round_trip_ms / 1000, "bytes_per_s": options.mb_per_s * 1e6}
    try:
        with buckets.seaweed(options.weed, options.dir) as (port, put), buckets.Front(None, **link) as front:
            front.upstream = buckets.Upstream(port)
            for layout in options.layouts:
                compare(options, layout, front, put)
    finally:
        shutil.rmtree(options.dir)


if __name__ == "__main__":
    main()
