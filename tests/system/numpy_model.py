"""docs/slice-definition.md on whole NumPy arrays, indexed [z, y, x]. It shares nothing with the product."""

import itertools

import numpy as np

UNIT = 2**24
DTYPES = {"uint8": "u1", "int16": "<i2", "uint16": "<u2", "float32": "<f4", "rgb8": "u1"}


def _hashes(dims, seed):
    z, y, x = np.indices(dims[::-1], np.uint32, sparse=True)
    factors = np.uint32([0x9E3779B1, 0x85EBCA77, 0xC2B2AE3D, seed * 0x27D4EB2F % 2**32])
    h = x * factors[0] + y * factors[1] + z * factors[2] + factors[3]
    for shift, factor in (15, 0x2C1B3C6D), (12, 0x297A2D39):
        h = (h ^ (h >> shift)) * np.uint32(factor)
    return h


def phantom(seed, dims):
    if seed >= 2**31:
        period = phantom(0, [min(side, 248) for side in dims])
        return period[np.ix_(*(np.arange(side) % 248 for side in dims[::-1]))] + np.uint16(seed % 32768)
    z, y, x = np.indices(dims[::-1], np.int32, sparse=True)
    voxels = (_hashes(dims, seed) >> 26).astype(np.int32) + 1200 * ((x + y + z + seed) % 192 < 12)
    for gain, t in (4, x + seed), (3, y + 3 * seed), (2, z + 5 * seed):
        voxels += gain * abs(t % 512 - 256)
    return voxels.astype("<u2")


def noise(voxel_type, seed, dims):
    h = _hashes(dims, seed).astype(np.int64)
    values = {
        "uint8": h >> 24,
        "uint16": h >> 16,
        "int16": (h >> 16) - 2**15,
        "float32": ((h >> 8) - 2**23) / 256,
        "rgb8": (h[..., None] >> [24, 16, 8]) & 255,
    }
    return values[voxel_type].astype(DTYPES[voxel_type])


def halved(volume, axes="xyz"):
    """The next level of an integer volume that is not a label map."""
    for axis, name in enumerate("zyx"):
        if name not in axes:
            volume = volume.repeat(2, axis)
    even = np.pad(volume, [(0, side % 2) for side in volume.shape[:3]] + [(0, 0)] * (volume.ndim - 3), "edge")
    corners = (even[z::2, y::2, x::2].astype(int) for z, y, x in itertools.product((0, 1), repeat=3))
    return ((sum(corners) + 4) // 8).astype(volume.dtype)


def _sample(volume, points, interp):
    """The values at fixed-point `points[row, column]`, and which of them are inside."""
    dims = np.array(volume.shape[2::-1])
    inside = ((points + UNIT // 2) // UNIT >= 0).all(-1) & ((points + UNIT // 2) // UNIT < dims).all(-1)
    points = points.clip(0, (dims - 1) * UNIT)

    def at(index):
        return volume[index[..., 2], index[..., 1], index[..., 0]]

    if interp == "nearest":
        return at((points + UNIT // 2) // UNIT), inside
    corners = itertools.product((0, 1), repeat=3)
    values = [at(np.minimum(points // UNIT + corner[::-1], dims - 1)) for corner in corners]
    for axis in range(3):
        w = (points[..., axis] % UNIT // 1024).reshape(inside.shape + (1,) * (volume.ndim - 3))
        pairs = zip(values[::2], values[1::2], strict=True)
        if volume.dtype.kind == "f":
            values = [np.where(w == 0, a, a + (b - a) * np.float32(w / 16384)) for a, b in pairs]
        else:
            values = [(a.astype(int) * (16384 - w) + b.astype(int) * w + 8192) // 16384 for a, b in pairs]
    return values[0].astype(volume.dtype), inside


def cut(
    volume,
    origin,
    u,
    v,
    size,
    interp="linear",
    fill=0,
    level=0,
    slab=None,
    samples=1,
    w=(0, 0, 0),
    halved_axes=(),
):
    """A slice; or, of an integer volume, also a slab or a slice of a level."""
    halvings = np.zeros(3, int)
    for axes in (*halved_axes, *["xyz"] * level)[:level]:
        volume = halved(volume, axes)
        halvings += [name in axes for name in "xyz"]
    origin, u, v, w = (np.rint(np.ldexp(np.float64(a), 24 - halvings)).astype(int) for a in (origin, u, v, w))
    origin += UNIT // 2 // 2**halvings - UNIT // 2 - w * (samples - 1) // 2
    rows, columns = np.indices(size[::-1])[..., None]
    planes = [_sample(volume, origin + columns * u + rows * v + k * w, interp) for k in range(samples)]
    values, inside = map(np.array, zip(*planes, strict=True))
    inside = inside.reshape(inside.shape + (1,) * (volume.ndim - 3))
    count = inside.sum(0)
    if slab == "mean":
        image = (2 * (values.astype(int) * inside).sum(0) + count) // np.maximum(2 * count, 1)
    elif slab:
        image = getattr(np.where(inside, values, -np.inf if slab == "max" else np.inf), slab)(0)
    else:
        image = values[0]
    return np.where(count > 0, image, fill).astype(volume.dtype)
