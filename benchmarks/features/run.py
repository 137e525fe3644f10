"""Times every feature through every way in, and checks the answers. See journal/runs/features.md.

usage: run.py CLUSTER_DIR FILES_DIR small|deep|wide ingest|export|cut
       run.py CLUSTER_DIR FILES_DIR list COUNT
       run.py CLUSTER_DIR FILES_DIR python
"""

import os
import shutil
import statistics
import sys
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import microtome
import numpy as np
from numpy.typing import NDArray
from ways import SCAN, WAYS, CommandLine, Cpp, Python, Timed, Triple, as_index, file_crc

# isort: split
import numpy_model
from conftest import Cluster

Voxels = NDArray[np.uint16]
TRANSFER_RUNS = int(os.environ.get("RUNS", 3))  # Of an ingest, an export or a box.

# The scan; a slice; a slab's size and samples; a box.
SIZES: dict[str, tuple[Triple, tuple[int, int], tuple[int, int], int, Triple]] = {
    "small": ((181, 217, 181), (160, 200), (160, 200), 8, (64, 64, 64)),
    "deep": ((1531, 1187, 907), (1500, 1150), (1000, 1000), 320, (1400, 1100, 700)),
    "wide": ((8231, 6421, 33), (8191, 6401), (4001, 4003), 12, (8000, 6000, 20)),
}


@contextmanager
def new_cluster() -> Iterator[Cluster]:
    cluster = Cluster(sys.argv[1])
    assert not cluster.dir.exists(), "name a new folder for the cluster"
    try:
        cluster.up("--nodes", 6, "--disks", 2, "--cache-mb", 1024)
        yield cluster
    finally:
        cluster.down()
        shutil.rmtree(cluster.dir)


def make_scan(raw: Path, dims: Triple) -> Voxels:
    """Ramps with six bits of noise. The file is kept for the next run."""
    if not raw.exists():
        y, x = np.ogrid[: dims[1], : dims[0]]
        ramps = (4 * abs(x % 512 - 256) + 3 * abs(y % 512 - 256)).astype("<u2")
        noise = np.random.default_rng(1).integers(0, 64, ramps.size + dims[2] ** 2, "<u2")
        with raw.open("wb") as file:
            for z in range(dims[2]):
                file.write((ramps + noise[z * z :][: ramps.size].reshape(ramps.shape) + 2 * z).data)
    return np.memmap(raw, "<u2", "r", shape=dims[::-1])


def row(
    label: str, ways: list[Any], method: str, run: Callable[[Any], Timed], right: Any, times: int
) -> None:
    """Prints each way's median in milliseconds. The ways take turns."""
    seconds: dict[Any, list[float]] = {way: [] for way in ways if hasattr(way, method)}
    for _ in range(times):
        for way, own in seconds.items():
            taken, answer = run(way)
            assert answer == right, f"{label}: {way} gave a wrong answer"
            own.append(taken)
    cells = [f"{1000 * statistics.median(seconds[way]):,.1f}" if way in seconds else "" for way in ways]
    print("|", " | ".join([label, *cells]), "|", flush=True)


def checked_crc(cluster: Cluster, volume: Voxels, plane: Any) -> int:
    """Cuts a plane whose rows each have one y, and compares some rows with the model's."""
    with microtome.connect(cluster.dir) as client:
        image = client.open(SCAN).slice(**plane)
    for j in np.linspace(0, len(image) - 1, 5, dtype=int):
        origin = np.add(plane["origin"], np.multiply(plane["v"], j))
        top = max(int(origin[1]) // 4 * 4 - 4, 0)
        one = plane | {"origin": origin - (0, top, 0), "size": (plane["size"][0], 1)}
        assert (numpy_model.cut(volume[:, top : top + 16], **one) == image[j]).all(), "the model disagrees"
    return zlib.crc32(image.data)


def plane_of(dims: Triple, size: tuple[int, int], step: int = 1, z: float = 0) -> dict[str, Any]:
    """It climbs through half of the scan's depth. Its steps are exact in the definition's fixed point."""
    climbs = [round(2**16 * dims[2] / 4 / side) / 2**16 for side in size]
    return {
        "origin": (3.25, 5.5, dims[2] / 4 + z),
        "u": (step, 0, step * climbs[0]),
        "v": (0, step, step * climbs[1]),
        "size": (size[0] // step, size[1] // step),
    }


def time_ingest(raw: Path, dims: Triple) -> None:
    def ingest(kind: Any) -> Timed:
        with new_cluster() as cluster, ExitStack() as stack:
            return kind(cluster, stack).ingest(raw, dims)

    row("Ingest", WAYS, "ingest", ingest, file_crc(raw), TRANSFER_RUNS)


def time_export(ways: list[Any], raw: Path, volume: Voxels, box: Triple) -> None:
    out = raw.with_name("out.raw")

    def fresh(work: Callable[[], Timed]) -> Timed:
        out.unlink(missing_ok=True)
        return work()

    row(
        "Export",
        ways,
        "export",
        lambda way: (fresh(lambda: way.export(out))[0], file_crc(out)),
        file_crc(raw),
        TRANSFER_RUNS,
    )
    start = (7, 11, 13)
    right = zlib.crc32(np.ascontiguousarray(volume[as_index(start, box)]).data)
    row("Box", ways, "box", lambda way: fresh(lambda: way.box(start, box, out)), right, TRANSFER_RUNS)
    out.unlink(missing_ok=True)


def time_size(files: Path, size: str, part: str) -> None:
    dims, image, slab, samples, box = SIZES[size]
    raw, out = files / f"{size}.raw", files / "out.raw"
    volume = make_scan(raw, dims)
    if part == "ingest":
        return time_ingest(raw, dims)
    with new_cluster() as cluster, ExitStack() as stack:
        ways = [way(cluster, stack) for way in WAYS]
        ways[0].ingest(raw, dims)
        if part == "export":
            return time_export(ways, raw, volume, box)
        for label, plane in {
            "Slice": plane_of(dims, image),
            "Slab": plane_of(dims, slab) | {"slab": "max", "samples": samples, "w": (0, 0, 1)},
            "Level 2": plane_of(dims, image, 4) | {"level": 2},
        }.items():
            right = checked_crc(cluster, volume, plane)
            row(label, ways, "cut", lambda way: way.cut(plane, out), right, 7)  # noqa: B023


def time_list(count: int) -> None:
    names = [f"scan-{number:06}" for number in range(count)]
    with new_cluster() as cluster, ExitStack() as stack:
        ways = [way(cluster, stack) for way in WAYS]
        with microtome.connect(cluster.dir) as client, ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda name: client.ingest(name, np.zeros((2, 2, 2), "u1")).version, names))
        row(f"List {count:,}", ways, "list", lambda way: way.list(), names, 5)


def compare_python(files: Path) -> None:
    """Each pair of turns has new clients, because where a client's threads land outweighs its language."""
    dims = (2600, 2100, 200)
    make_scan(raw := files / "peak.raw", dims)
    with new_cluster() as cluster:
        CommandLine(cluster, ExitStack()).ingest(raw, dims)
        for size, count in ((512, 512), 150), ((2560, 2048), 20):
            planes = [plane_of(dims, size, z=number / 4) for number in range(count)]
            right = checked_crc(cluster, np.memmap(raw, "<u2", "r", shape=dims[::-1]), planes[-1])
            for ahead in 1, 4:
                pairs = []
                for turn in range(16):
                    with ExitStack() as stack:
                        ways: list[Cpp | Python] = [Cpp(cluster, stack), Python(cluster, stack)]
                        order = ways[:: 1 if turn % 2 else -1]
                        timings = {way: way.scrub(planes, ahead) for way in 2 * order}  # The first warms up.
                    assert all(answer == right for _, answer in timings.values())
                    pairs.append([1000 * timings[way][0] / count for way in ways])
                cpp, python = np.transpose(pairs)
                low, middle, high = np.percentile(python / cpp - 1, [25, 50, 75])
                print(
                    f"| {size} | {ahead} | {np.median(cpp):.2f} | {middle:+.0%} | {low:+.0%} to {high:+.0%} |"
                )


if __name__ == "__main__":
    if sys.argv[3] == "list":
        time_list(int(sys.argv[4]))
    elif sys.argv[3] == "python":
        compare_python(Path(sys.argv[2]))
    else:
        time_size(Path(sys.argv[2]), *sys.argv[3:])
