"""Compares slices of a stored phantom, up to 16,384 deep, with the formula of docs/slice-definition.md.

python3 benchmarks/check_phantom.py build/bin/microtome NAME SEED [--slices 24]

Every slice runs through the whole depth at a random place, so it meets every layer of extents and every cut
between shares. The finest seven levels take turns. MICROTOME_CLUSTER names the cluster.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile

import numpy as np
from numpy.typing import NDArray

Ints = NDArray[np.int64]

SOURCE_VOXELS = 2**24  # Behind one slice of a coarse level, unless a single column has more.
MOST_LEVELS = 7  # A column of the next would take many seconds to compute.


def phantom(seed: int, x: Ints, y: Ints, z: Ints) -> Ints:
    h = (0x9E3779B1 * x + 0x85EBCA77 * y + 0xC2B2AE3D * z + 0x27D4EB2F * seed).astype(np.uint32)
    for shift, factor in (15, 0x2C1B3C6D), (12, 0x297A2D39):
        h ^= h >> np.uint32(shift)
        h *= np.uint32(factor)
    voxels: Ints = (h >> 26) + 1200 * ((x + y + z + seed) % 192 < 12)
    for gain, t in (4, x + seed), (3, y + 3 * seed), (2, z + 5 * seed):
        voxels += gain * abs(t % 512 - 256)
    return voxels


def expected(seed: int, dims: list[int], steps: Ints, points: Ints) -> Ints:
    """A level's voxels at rows of (x, y, z). Each row of `steps` has 1 for the axes that a level halves."""
    axes = []
    for indices, side, halves in zip(points.T, dims, steps.T, strict=True):
        sources = indices[:, None]
        for finer in reversed(range(len(steps))):
            pairs = (sources[..., None] << halves[finer]) + np.array([0, halves[finer]])
            sources = np.minimum(pairs, (side - 1) >> halves[:finer].sum()).reshape(len(points), -1)
        axes.append(sources)
    block = phantom(seed, axes[0][:, None, None, :], axes[1][:, None, :, None], axes[2][:, :, None, None])
    for _ in steps:
        half = block.shape[1] // 2
        block = (block.reshape(-1, half, 2, half, 2, half, 2).sum((2, 4, 6)) + 4) >> 3
    return block.ravel()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("name")
    parser.add_argument("seed", type=int)
    parser.add_argument("--slices", type=int, default=24)
    options = parser.parse_args()
    info = json.loads(subprocess.check_output([options.program, "--json", "info", options.name]))
    levels = min(info["levels"], MOST_LEVELS)
    halved = info.get("halved_axes", []) + ["xyz"] * levels
    steps = np.array([[axis in axes for axis in "xyz"] for axes in halved], np.int64)
    pixels = wrong = 0
    for number in range(options.slices):
        level = number % levels
        scale = 2 ** steps[:level].sum(0)
        last = (np.array(info["dims"]) - 1) // scale
        along, height = random.randrange(2), last[2] + 1
        width = np.clip(SOURCE_VOXELS // (height * 8**level), 1, min(last[along] + 1, 2048))
        origin, u, v = np.zeros((3, 3), np.int64)
        u[along] = v[2] = 1
        v[1 - along] = random.randrange(2) if last[1 - along] >= last[2] else 0
        origin[:2] = [random.randint(0, room) for room in (last - (width - 1) * u - last[2] * v)[:2]]
        with tempfile.NamedTemporaryFile(suffix=".npy") as file:
            full = {"origin": (origin + 0.5) * scale - 0.5, "u": u * scale, "v": v * scale}
            plane = [f"--{key}={x},{y},{z}" for key, (x, y, z) in full.items()]
            plane += [f"--size={width}x{height}", f"--level={level}", "--interp=nearest"]
            subprocess.check_output([options.program, "slice", options.name, *plane, "-o", file.name])
            image = np.load(file.name)
        points = origin + np.arange(width)[:, None] * u + np.arange(height)[:, None, None] * v
        rows = [expected(options.seed, info["dims"], steps[:level], row) for row in points]
        errors = int(np.count_nonzero(image != np.array(rows)))
        if errors:
            print(f"{errors} wrong pixels:", *plane)
        pixels += image.size
        wrong += errors
    print(f"{options.slices} slices of {levels} levels, {pixels} pixels, {wrong} wrong")
    sys.exit(wrong > 0)


if __name__ == "__main__":
    main()
