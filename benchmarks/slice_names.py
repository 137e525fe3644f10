"""Counts how folders of slices, named as instruments name them, are read: right, refused or wrong.

Usage: slice_names.py PROGRAM... [--seed 1] [--rounds 20]
Each program gets a cluster of its own. After a refusal, each option that the message names is tried, and the
folder counts as settled if one of them gives the right scan.
"""

import argparse
import collections
import random
import re
import shutil
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path

import numpy as np
from PIL import Image

# The names of the wanted slices in order, and those of any other files.
Layout = tuple[list[str], list[str]]

COUNTS = [
    "jaw__rec{:08}",
    "SEM Image - SliceImage - {:03}",
    "Series012_z{:02}_ch00",
    "exp-01_z{:03}c1",
    "img_channel000_position000_time000000000_z{:03}",
    "10-58-33_brain_UltraII[00 x 00]_C00_xyz-Table Z{:04}",
    "s_C001Z{:03}",
    "ZSeries-03052024-1058-001_Cycle00001_Ch2_{:06}",
    "r01c01f01p{:02}-ch1sk1fk1fl1",
    "C0001234_{:05}",
    "a_vm1{:03}",
    "img-{:03}",
    "Untitled-1-{:04}",
    "sample 4x 80kV_Export{:04}",
    "scan ({})",
    "volume.{}",
]
POSITIONS = ["bregma_{:.2f}", "AP{:.1f}", "sec_{:.0f}", "sec{:.0f}um", "z={:.1f}", "Z{:.0f}", "s_{:.0f}um"]
SETS = [
    "Ex_{2}_{0:04}",
    "tile{1}_{0:04}",
    "Pos{1}_z{0:03}",
    "brain_C{1:02}_Z{0:04}",
    "img_t{1:03}_{0:03}",
    "{2}000_285610_{0:06}",
    "view{1}-{0:03}",
    "cam{1}_{0}",
]


def counted(rng: random.Random) -> list[str]:
    name, first = rng.choice(COUNTS), rng.choice([0, 1, 1, 40])
    return [name.format(first + z) for z in range(rng.randint(8, 24))]


def ordinary(rng: random.Random) -> Layout:
    return counted(rng), rng.choice([[], [], ["preview"]])


def negative(rng: random.Random) -> Layout:
    name, step, last = rng.choice(POSITIONS), rng.choice([1, 2, 25]), rng.choice([-3, -176])
    return [name.format(last - step * z) for z in range(rng.randint(8, 24))][::-1], []


def rounded(rng: random.Random) -> Layout:
    step = rng.choice([2.5, 6.25, 16.25, 40.625])
    return [f"412340_285610_{int(step * z):06}" for z in range(rng.randint(8, 24))], []


def several_volumes(rng: random.Random) -> Layout:
    name, depth, runs_on = rng.choice(SETS), rng.randint(8, 12), rng.choice([0, 1])
    sets = range(rng.randint(2, 4))
    names = [name.format(z + runs_on * n * depth, n, 405 + 78 * n) for n in sets for z in range(depth)]
    return names[:depth], names[depth:]


def one_plane(rng: random.Random) -> Layout:
    name = rng.choice(["sample_ch{:03}", "cell_t{:03}", "s_C{:03}", "embryo_time{}"])
    names = [name.format(n) for n in range(rng.randint(4, 24))]
    return names[:1], names[1:]


def renamed_end(rng: random.Random) -> Layout:
    names = counted(rng)
    names[rng.choice([0, -1])] += rng.choice(["_fixed", " copy", " (1)", "b"])
    return names, []


KINDS: list[Callable[[random.Random], Layout]] = [
    ordinary,
    negative,
    rounded,
    several_volumes,
    one_plane,
    renamed_end,
]


def verdict(program: str, work: Path, layout: Layout, extension: str) -> str:
    wanted, others = layout
    folder = work / "slices"
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    planes = np.random.default_rng(0).integers(0, 256, (len(wanted + others), 6, 8), np.uint8)
    for name, plane in zip(wanted + others, planes, strict=True):
        Image.fromarray(plane).save(folder / f"{name}.{extension}")

    def run(*words: str | Path) -> subprocess.CompletedProcess[str]:
        command: list[str | Path] = [program, "--cluster", work / "cluster", *words]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def is_right() -> bool:
        run("export", "scan", "-o", work / "out.raw").check_returncode()
        return (work / "out.raw").read_bytes() == planes[: len(wanted)].tobytes()

    ingest: list[str | Path] = ["ingest", folder, "--name", "scan", "--replace"]
    done = run(*ingest)
    if done.returncode == 0:
        return "right" if is_right() else "wrong"
    named = re.findall(r"(--series) (.+?) \((?:TIFF|pictures)|(--\w+) (\w+)", done.stderr)
    works = any(run(*ingest, *filter(None, option)).returncode == 0 and is_right() for option in named)
    return "settled" if works else "refused"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--extension", choices=["tif", "png", "bmp"], default="tif")
    options = parser.parse_args()
    for program in options.programs:
        with tempfile.TemporaryDirectory() as work:
            cluster = ["--dir", f"{work}/cluster"]
            up = [program, "up", *cluster, "--nodes", "3", "--disks", "1", "--no-gateway"]
            subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
            try:
                rng = random.Random(options.seed)
                for kind in KINDS:
                    found = collections.defaultdict(list)
                    for _ in range(options.rounds):
                        layout = kind(rng)
                        found[verdict(program, Path(work), layout, options.extension)].append(layout[0][0])
                    counts = ", ".join(
                        f"{len(names)} {word} ({names[0]})" for word, names in sorted(found.items())
                    )
                    print(f"{program} {kind.__name__}: {counts}", flush=True)
            finally:
                subprocess.run([program, "down", *cluster], check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
