"""Times `import` of many DICOM series against one large `ingest`, in turns, and the receiver.

Usage: importing.py NEW_FOLDER [--series 300] [--slices 100] [--turns 3]
The series are 512 x 512 CT slices of a phantom. The large scan is the same slices as one DICOM series, and as
one raw file. The folder needs about four times their size.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

ROOT = Path(__file__).parents[1]
sys.path.append(str(ROOT / "tests/system"))
from dicoms import write_series  # noqa: E402

PROGRAM = ROOT / "build/bin/microtome"
LARGE_SERIES = 40  # The large scan is as deep as this many series, at most.


def run(*words: object) -> tuple[float, float, float]:
    """Seconds, seconds of CPU, and the peak memory in MB."""
    start = time.monotonic()
    process = subprocess.Popen([PROGRAM, *map(str, words)], stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, words
    return time.monotonic() - start, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1000


def on_new_cluster(folder: Path, size: int, steps: dict[str, list[object]]) -> None:
    run("up", "--dir", folder, "--nodes", 4, "--disks", 2, "--cache-mb", 64, "--no-gateway")
    try:
        for label, words in steps.items():
            seconds, cpu_s, peak_mb = run("--cluster", folder, *words)
            print(
                f"{label}: {seconds:.2f} s, {size / seconds / 1e6:.0f} MB/s, {cpu_s / size * 1e9:.2f} CPU s/GB, "
                f"peak {peak_mb:.0f} MB, load {os.getloadavg()[0]:.0f}",
                flush=True,
            )
    finally:
        run("down", "--dir", folder)
        shutil.rmtree(folder)


def time_receiver(folder: Path, series: list[Path]) -> None:
    command: list[str | Path] = [PROGRAM.with_name("microtome-receive"), folder, "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as receiver:
        assert receiver.stderr
        port = re.findall(r"\d+", receiver.stderr.readline())[-1]
        start = time.monotonic()
        senders = [subprocess.Popen(["storescu", "+sd", "127.0.0.1", port, one]) for one in series]
        assert not any(map(subprocess.Popen.wait, senders))
        rate = len(list(folder.glob("*/*.dcm"))) / (time.monotonic() - start)
        receiver.terminate()
    print(f"receive from {len(series)} senders: {rate:.0f} images/s, load {os.getloadavg()[0]:.0f}")
    shutil.rmtree(folder)


def phantom(folder: Path, slices: int) -> NDArray[np.int16]:
    path = folder / "phantom.raw"
    ingest: list[object] = ["ingest", "phantom:1", "--dims", f"512,512,{slices}", "--name", "a"]
    on_new_cluster(folder / "cluster", 2**19 * slices, {"make": ingest, "save": ["export", "a", "-o", path]})
    return np.fromfile(path, np.int16).reshape(slices, 512, 512)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    for name, default in {"series": 300, "slices": 100, "turns": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    folder: Path = options.folder
    folder.mkdir()
    try:
        volume = phantom(folder, options.slices)
        for series in range(1, options.series + 1):
            write_series(folder / f"archive/{series}", series, volume)
        copies = min(options.series, LARGE_SERIES)
        write_series(folder / "large", 0, [*volume] * copies)
        with (folder / "large.raw").open("wb") as raw:
            raw.writelines([volume.data] * copies)
        shape = ["--dims", f"512,512,{options.slices * copies}", "--type", "int16"]
        large: dict[str, list[object]] = {
            "large DICOM ingest": ["ingest", folder / "large", "--name", "a"],
            "large raw ingest": ["ingest", folder / "large.raw", "--name", "b", *shape],
        }
        importing: list[object] = ["import", folder / "archive"]
        for _ in range(options.turns):
            on_new_cluster(folder / "cluster", volume.nbytes * copies, large)
            steps = {"import": importing, "import again": importing}
            on_new_cluster(folder / "cluster", volume.nbytes * options.series, steps)
        for senders in (1, 10):
            time_receiver(folder / "inbox", sorted((folder / "archive").iterdir())[:senders])
    finally:
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
