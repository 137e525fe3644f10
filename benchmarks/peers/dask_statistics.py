"""Times statistics for each label against dask on a local Zarr, by turns, and compares the answers.

It needs dask and zarr. Run it in a network namespace of its own, since it counts the bytes on loopback.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import dask
import numpy as np
import zarr

CHUNK = 128


def loopback_bytes() -> int:
    lines = Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == "lo:")


def write_labels(path: Path, side: int, pitch: int) -> None:
    """Balls on a lattice, each with its own label, in a background of 0."""
    cell, offset = np.divmod(np.arange(side, dtype="int32"), pitch)
    away, across = (offset - pitch // 2) ** 2, cell[-1] + 1
    ids, in_plane = (1 + cell + across * cell[:, None]).astype("uint16"), away + away[:, None]
    with path.open("wb") as file:
        for z in range(side):
            inside = in_plane < int((0.4 * pitch) ** 2) - away[z]
            file.write(((ids + np.uint16(cell[z] * across**2)) * inside).tobytes())


def to_zarr(raw: Path, dtype: str, side: int) -> Any:
    shape = (side,) * 3
    array = zarr.create_array(f"{raw}.zarr", shape=shape, chunks=(CHUNK,) * 3, dtype=dtype, overwrite=True)
    voxels = np.memmap(raw, dtype, "r", shape=shape)
    for z in range(0, side, CHUNK):
        array[z : z + CHUNK] = voxels[z : z + CHUNK]
    raw.unlink()
    return array


def with_dask(scan: Any, labels: Any, count: int) -> Any:
    """Only each label's count and sum, which is less than `microtome stats` finds."""

    def sums(corner: tuple[int, ...]) -> Any:
        ids = labels.blocks[corner].ravel().astype(np.intp)
        return np.stack([np.bincount(ids, None, count), np.bincount(ids, scan.blocks[corner].ravel(), count)])

    return sum(dask.compute(*map(dask.delayed(sums), np.ndindex(scan.cdata_shape))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/bin/microtome")
    parser.add_argument("--side", type=int, default=1024)
    parser.add_argument("--pitches", type=int, nargs="+", default=[512, 64], help="voxels between balls")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder, dims = Path(name), ",".join([str(args.side)] * 3)
        cluster = folder / "cluster"

        def run(*words: object) -> Any:
            command = [args.program, "--json", "--cluster", cluster, *map(str, words)]
            return json.loads(subprocess.check_output(command))

        def timed(*words: str) -> tuple[Any, str]:
            before, start = loopback_bytes(), time.monotonic()
            result = run("stats", "scan", *words)
            share = (loopback_bytes() - before) / (2 * args.side**3)
            return result, f"{time.monotonic() - start:.2f} s, moving {share:.2%} of the scan"

        run("up", "--dir", cluster, "--nodes", 4, "--cache-mb", 64)
        try:
            run("ingest", "phantom:11", "--name", "scan", "--dims", dims)
            run("export", "scan", "-o", folder / "scan.raw")
            scan = to_zarr(folder / "scan.raw", run("info", "scan")["type"], args.side)
            for _ in range(3):
                print(f"no labels: {timed()[1]}; 256 bins: {timed('--bins=256', '--range=0,4096')[1]}")
            for pitch in args.pitches:
                raw = folder / "labels.raw"
                write_labels(raw, args.side, pitch)
                run("ingest", raw, "--name", pitch, "--dims", dims, "--type", "uint16", "--labels")
                labels = to_zarr(raw, "uint16", args.side)
                for _ in range(3):
                    ours, report = timed(f"--labels={pitch}")
                    start = time.monotonic()
                    counts, sums = with_dask(scan, labels, max(map(int, ours["labels"])) + 1)
                    print(
                        f"{len(counts)} labels: {report}; dask {time.monotonic() - start:.2f} s", flush=True
                    )
                    for label, region in ours["labels"].items():
                        count, total = counts[int(label)], sums[int(label)]
                        assert (region["voxels"], region["mean"]) == (count, total / count)
        finally:
            run("down", "--dir", cluster)


if __name__ == "__main__":
    main()
