"""Times each kind of image, of each voxel type, through every way in. See journal/real-scans.md.

usage: real_scans.py CLUSTER_DIR CT_FOLDER [WORD...]

It keeps the rows whose labels have all of the words. The other scans are those of Debian's mricron-data.
"""

import statistics
import sys
import time
import zlib
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import microtome
import numpy as np
from run import new_cluster, row
from ways import SCAN, WAYS

# isort: split
import numpy_model

TEMPLATES = Path("/usr/share/mricron/templates")
SIDE = 1024
TURNS = 7


def volumes(client: microtome.Client, ct_folder: Path) -> Iterator[tuple[str, Any]]:
    def read(path: Path) -> Any:
        return client.ingest(path.name, path)[:, :, :]

    ct = read(ct_folder)
    yield "CT", np.pad(ct, [(0, max(0, 320 - len(ct))), (0, 0), (0, 0)], "reflect").astype("i2")
    yield "MR", read(TEMPLATES / "ch2better.nii.gz")
    monkey = read(TEMPLATES / "inia19-t1-brain.nii.gz")
    yield "MR", monkey
    yield "MR", (monkey * (4095 / monkey.max())).astype("u2")
    atlas, head = read(TEMPLATES / "aal.nii.gz"), read(TEMPLATES / "ch2.nii.gz")
    yield "atlas", atlas.astype("u4") * 65537
    yield "stained MR", np.stack([head, head // 2 + atlas, head // 2], -1)


def images(dims: Any) -> Iterator[tuple[str, dict[str, Any]]]:
    """Each fills a window with the scan, as a viewer does."""
    step = float(dims.max() / SIDE * 0.9)

    def plane(u: Any, v: Any, size: int = SIDE) -> dict[str, Any]:
        u, v = (np.rint(np.multiply(axis, step * SIDE / size) * 2**16) / 2**16 for axis in (u, v))
        origin = dims // 2 - (u + v) * size / 2
        return {"origin": origin.tolist(), "u": u.tolist(), "v": v.tolist(), "size": (size, size)}

    tilted = (0.8, 0.48, 0.36), (-0.6, 0.64, 0.48)
    for name, flat, w in (
        ("axial", plane((1, 0, 0), (0, 1, 0)), (0, 0, 1)),
        ("oblique", plane(*tilted), (0, -0.625, 0.75)),
    ):
        yield f"{name} slice", flat
        for mode in "max", "mean":
            yield f"{name} {mode} of 33", flat | {"slab": mode, "samples": 33, "w": w}
    yield "sagittal slice", plane((0, 1, 0), (0, 0, 1))
    yield "level 1, 128²", plane(*tilted, 128) | {"level": 1}
    turns = np.linspace(0, 1, 12)
    path = np.transpose([0.5 + 0.1 * np.cos(5 * turns), 0.1 + 0.8 * turns, 0.5 + 0.1 * np.sin(5 * turns)])
    yield "curved", {"path": (path * dims).tolist(), "size": (SIDE, SIDE), "pixel": step}


def right_crc(scan: microtome.Scan, volume: Any, asked: dict[str, Any]) -> int:
    """Compares a row with the model's, where that has one."""
    image = scan.slice(**asked)
    if not ({"path", "level"} & asked.keys() or ("slab" in asked and volume.dtype.kind == "f")):
        one = asked | {"origin": np.add(asked["origin"], np.multiply(asked["v"], 500)), "size": (SIDE, 1)}
        one["interp"] = "nearest" if scan.info.labels else "linear"
        assert (numpy_model.cut(volume, **one) == image[500]).all(), "the model disagrees"
    return zlib.crc32(image.data)


def costs(scan: microtome.Scan, asked: dict[str, Any], pids: list[int]) -> str:
    """The median CPU ms of all nodes, and of this client."""

    def now() -> Any:
        return np.array([sum(time.clock_gettime(~pid << 3 | 2) for pid in pids), time.process_time()])

    readings = [now()]
    for _ in range(TURNS):
        scan.slice(**asked)
        readings.append(now())
    return " | ".join(f"{1000 * statistics.median(side):.1f}" for side in np.diff(readings, axis=0).T)


def main() -> None:
    print("| Scan | Image | Nodes' CPU | Client's CPU |", " | ".join(way.__name__ for way in WAYS), "|")
    with new_cluster() as cluster, ExitStack() as stack, microtome.connect(cluster.dir) as client:
        pids = [cluster.pid(node) for node in range(cluster.nodes)]
        out = cluster.dir / "out.raw"
        for name, volume in volumes(client, Path(sys.argv[2])):
            scan = client.ingest(SCAN, volume, replace=True, metadata="drop")
            ways = [way(cluster, stack) for way in WAYS]
            for kind, asked in images(np.array(volume.shape[2::-1])):
                label = f"{name}, {'rgb8' if volume.ndim == 4 else volume.dtype} | {kind}"
                if all(word in label for word in sys.argv[3:]):
                    right = right_crc(scan, volume, asked)
                    label += " | " + costs(scan, asked, pids)
                    row(label, ways, "cut", lambda way: way.cut(asked, out), right, TURNS)  # noqa: B023
            stack.close()


if __name__ == "__main__":
    main()
