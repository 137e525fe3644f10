"""Times axial slices of small scans at their usual width, and spread over every node and disk.

python3 benchmarks/narrow_slices.py DIR [OPTION OF `up`]...

Two clusters of six nodes take turns, and every slice is checked. A scan's first slice is cold, and needs no handshake.
It needs build/python.
"""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

ROOT = Path(__file__).parents[1]
sys.path.append(str(ROOT / "build/python"))
import microtome  # noqa: E402

PROGRAM = ROOT / "build/bin/microtome"
SPREADS_MB = {"wide": "0", "narrow": "8"}
SHAPES = (40, 256, 256), (10, 512, 512), (40, 512, 512), (100, 512, 512)
SCANS = 9
SLICES = 30


def time_slices(client: microtome.Client, shape: tuple[int, int, int], number: int) -> list[float]:
    random = np.random.default_rng(number)
    volume = random.integers(0, 120, shape, dtype=np.uint16)
    name = f"{shape[0]}-{shape[1]}-{number}"
    client.ingest(name, volume)
    scan = client.open(name)
    times_ms = []
    for z in map(int, random.integers(0, shape[0], SLICES)):
        start = time.perf_counter()
        image = scan.slice(origin=(0, 0, z), u=(1, 0, 0), v=(0, 1, 0), size=(shape[2], shape[1]))
        times_ms.append(1000 * (time.perf_counter() - start))
        assert np.array_equal(image, volume[z])
        time.sleep(0.003)
    return times_ms


def main() -> None:
    folder = Path(sys.argv[1])
    folder.mkdir()
    sizes = "--nodes", "6", "--disks", "8", "--threads", "2", "--cache-mb", "256", "--no-gateway"
    try:
        for kind, mb in SPREADS_MB.items():
            command: list[str | Path] = [PROGRAM, "up", "--dir", folder / kind, *sizes, *sys.argv[2:]]
            subprocess.check_output(command, env=os.environ | {"MICROTOME_SPREAD_MB": mb})
        clients = {kind: microtome.connect(str(folder / kind)) for kind in SPREADS_MB}
        for shape in SHAPES:
            runs = np.array(
                [[time_slices(one, shape, number) for one in clients.values()] for number in range(SCANS)]
            )
            figures = [
                f"{kind}: first {np.median(runs[1:, k, 0]):.1f} ms, later {np.median(runs[:, k, 1:]):.2f}"
                for k, kind in enumerate(clients)
            ]
            print(shape, "; ".join(figures), flush=True)
    finally:
        for kind in SPREADS_MB:
            subprocess.run([PROGRAM, "down", "--dir", folder / kind], stdout=subprocess.DEVNULL, check=False)
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
