"""Random scans, and docs/slice-definition.md in NumPy. It shares nothing with the other references."""

import functools
import json
import math
import zlib

import numpy as np
import reformat_model

TYPES = {"uint8": "u1", "int16": "<i2", "uint16": "<u2", "float32": "<f4", "rgb8": "u1"}
NAN = np.uint32(0x7FC00000).view(np.float32)
ONE = 1 << 24
TEXTURES = ("noise", "smooth", "edges", "near zero", "near a byte")


@functools.lru_cache(maxsize=48)
def voxels(seed, kind, dims, texture, level=0):
    """A content, as [z, y, x, channel]. Float noise spans 60 binary orders, with a few NaN and infinities."""
    if level > 0:
        return halve(voxels(seed, kind, dims, texture, level - 1))
    rng = np.random.default_rng(seed)
    shape = (*reversed(dims), 3 if kind == "rgb8" else 1)
    if texture != "noise":
        values = textured(rng, shape, texture)
        if kind != "float32":
            return values.astype(TYPES[kind])  # Wraps, so the type's limits lie side by side.
        if texture == "near a byte":  # Both halves of the bits are then near one.
            return ((0x4000 + values[::-1] % 4096) << 16 | values % 65536).astype("<u4").view("<f4")
        return values.astype("<f4") / 4
    if kind != "float32":
        limits = np.iinfo(TYPES[kind])
        return rng.integers(limits.min, limits.max, shape, np.dtype(TYPES[kind]), endpoint=True)
    data = np.ldexp(rng.standard_normal(shape, np.float32), rng.integers(-30, 30, shape, np.int8))
    data.flat[rng.integers(0, data.size, 400)] = np.tile(np.float32([NAN, np.inf, -np.inf, 0]), 100)
    return data


def textured(rng, shape, texture):
    """Integers whose neighbours differ by less than a byte's range, by just that, or by more."""
    z, y, x, channel = np.ogrid[tuple(map(slice, shape))]
    if texture == "near zero":
        return rng.integers(-130, 131, shape) >> (x // 20 % 4)
    if texture == "near a byte":
        patch = (z // 9 * 77 + y // 11 * 13 + x // 13 + channel) % 256
        base = rng.choice([0, 1, 255, 256, 32512, 32513, 32640, 32767, 65279, 65280, 65281, 65400], 256)
        return base[patch] + rng.integers(0, 2, shape) * rng.integers(253, 258, 256)[patch]
    slopes = rng.uniform(-30, 30, 3)
    ramp = (slopes[0] * x + slopes[1] * y + slopes[2] * z + 40 * channel).astype(int)
    smooth = ramp + rng.choice([0, 2000, 32768]) + rng.integers(0, 20, shape)
    if texture == "smooth":
        return smooth
    return smooth + 3001 * ((x + y + z) % 37 < 5) + 20000 * (rng.random(shape) < 0.002)


def tidy(values):
    return np.where(np.isnan(values), NAN, values) if values.dtype.kind == "f" else values


@np.errstate(all="ignore")
def halve(data):
    even = np.pad(data, [(0, side % 2) for side in data.shape[:3]] + [(0, 0)], mode="edge")

    def summed(wide):
        wide = wide[:, :, ::2] + wide[:, :, 1::2]
        wide = wide[:, ::2] + wide[:, 1::2]
        return wide[::2] + wide[1::2]

    if data.dtype.kind != "f":
        return ((summed(even.astype(np.int64)) + 4) >> 3).astype(data.dtype)
    wide, finite = even.astype(np.float64), np.isfinite(even)
    count = summed(finite.astype(np.int8))
    means = np.where(count > 0, summed(np.where(finite, wide, -0.0)) / count, summed(wide))
    return tidy(means.astype(data.dtype))


def blend(a, b, weight):
    weight = weight[..., None]
    if a.dtype.kind == "f":
        return np.where(weight == 0, a, a + (b - a) * (weight / 16384).astype(np.float32))
    return a + (((b.astype(np.int64) - a) * weight + 8192) >> 14)


def sample(data, points, interp):
    """The values at fixed-point positions, and which of those are inside."""
    sides = np.array(data.shape[2::-1])
    inside = ((points >= -ONE // 2) & (points < sides * ONE - ONE // 2)).all(axis=-1)
    points = np.clip(points, 0, (sides - 1) * ONE)
    if interp == "nearest":
        x, y, z = np.moveaxis((points + ONE // 2) >> 24, -1, 0)
        return data[z, y, x], inside
    xs, ys, zs = np.moveaxis(np.stack([points >> 24, np.minimum((points >> 24) + 1, sides - 1)]), -1, 0)
    wx, wy, wz = np.moveaxis((points >> 10) & 16383, -1, 0)
    planes = [blend(*(blend(*(data[z, y, x] for x in xs), wx) for y in ys), wy) for z in zs]
    return tidy(blend(*planes, wz)).astype(data.dtype), inside


def float_mean(values):
    if len(values) == 0 or not np.isfinite(values).all():
        return values.sum() if len(values) else NAN
    exponent = math.frexp(np.abs(values).max())[1] - 1
    quantum = 2.0 ** (32 * ((exponent + 149) // 32) - 181)
    return float(sum(int(float(value) / quantum) for value in values)) * quantum / len(values)


def reduce(values, inside, mode):
    """Combines [plane, row, column, channel] over the planes."""
    counted = inside[..., None] & (values == values)
    if mode != "mean":
        masked = np.where(counted, values.astype(np.float64), np.nan)
        return (np.fmax if mode == "max" else np.fmin).reduce(masked)
    if values.dtype.kind != "f":
        count = np.maximum(counted.sum(axis=0), 1)
        return (2 * np.where(counted, values.astype(np.int64), 0).sum(axis=0) + count) // (2 * count)
    means = np.empty(values.shape[1:])
    for pixel in np.ndindex(means.shape):
        means[pixel] = float_mean(values[:, *pixel][counted[:, *pixel]])
    return means


@np.errstate(all="ignore")
def cut(content, plane, spacing=(1, 1, 1)):
    level, count = plane.get("level", 0), plane.get("samples", 1)
    data = voxels(*content, level)
    if "path" in plane:  # Each row has an origin and a u of its own.
        shape = {key: plane[key] for key in ("size", "pixel", "angle", "start")}
        rows = reformat_model.rows(plane["path"], np.diag(spacing), **shape)[0]
        plane = plane | {"origin": rows[:, :1], "u": rows[:, 1:]}
    origin, u, v, w = (
        np.rint(np.array(plane.get(key, (0, 0, 0)), float) * (ONE >> level)).astype(np.int64)
        for key in ("origin", "u", "v", "w")
    )
    origin += (ONE >> level + 1) - ONE // 2 - ((count - 1) * w >> 1)
    k, j, i = (axis[..., None] for axis in np.ogrid[:count, : plane["size"][1], : plane["size"][0]])
    values, inside = sample(data, origin + i * u + j * v + k * w, plane["interp"])
    image = tidy(reduce(values, inside, plane["slab"]).astype(data.dtype)) if "slab" in plane else values[0]
    return np.where(inside.any(axis=0)[..., None], image, data.dtype.type(plane["fill"]))


@functools.lru_cache(maxsize=1024)
def crc_of_cut(content, arguments):
    return crc(cut(content, *json.loads(arguments)))


def expected_crc(write, asked):
    """`asked` has a `plane`, a `box` of (start, stop) on z, y and x at a `level`, or neither for all.
    A box's `maximum` is the value that is white in its 3-D view along z."""
    content = write["content"]
    if "plane" in asked:
        return crc_of_cut(content, json.dumps([asked["plane"], write.get("spacing", (1, 1, 1))]))
    box = tuple(slice(*span) for span in asked.get("box", ()))
    values = voxels(*content, asked.get("level", 0))[box]
    return crc(maximum(values, asked["maximum"]) if "maximum" in asked else values)


@np.errstate(all="ignore")
def maximum(values, white):
    """As docs/render-definition.md has it."""
    tones = np.nan_to_num(values[..., :1].astype(np.float32) * np.float32(2040 / white), nan=-7168)
    brightest = np.rint(np.clip(tones, -7168, 9215)).max(axis=0).astype(int)
    return np.clip((brightest + 4) >> 3, 0, 255).astype("u1").repeat(4, axis=-1)


def crc(data):
    return zlib.crc32(data if isinstance(data, bytes) else data.tobytes())


def wide_plane(rng):
    """A coarse slab through nearly every extent, so that it asks nearly every node."""
    plane = {"origin": [rng.uniform(0, 9), rng.uniform(0, 9), 50], "u": [20, 0, 0], "v": [0, 20, 0]}
    plane |= {"size": [7, 7], "interp": "linear", "fill": 0, "w": [0, 0, 24], "samples": 5}
    return plane | {"slab": rng.choice(["max", "mean", "mean"])}


def random_plane(rng):
    """For scans whose sides are 65 to 130. Most are oblique; some are zoomed, curved, slabs or of level 1."""

    def vector(length):
        direction = np.array([rng.gauss(0, 1) for _ in range(3)])
        return direction * length / np.linalg.norm(direction)

    slab = rng.random() < 0.25
    size = [rng.randint(1, 24 if slab else 80) for _ in range(2)]
    step = rng.choice([0.02, 0.7, 1.5, 2, 3, 6])
    u, v, centre = vector(step), vector(step), np.array([rng.uniform(0, 90) for _ in range(3)])
    if rng.random() < 0.15:  # On the seams between extents, and the faces.
        u, v, centre = np.array([1, 0, 0]), np.array([0, 0.5, 0]), np.round(centre / 15.5) * 15.5
    origin = centre - u * (size[0] // 2) - v * (size[1] // 2)
    plane = {"origin": origin.tolist(), "u": u.tolist(), "v": v.tolist(), "size": size}
    if not slab and rng.random() < 0.25:
        plane = {"path": [(centre + vector(50)).tolist() for _ in range(rng.randint(2, 5))], "size": size}
        plane |= {"pixel": step, "angle": rng.uniform(0, 360), "start": rng.uniform(-9, 40)}
    plane |= {"interp": rng.choice(["linear", "linear", "nearest"]), "fill": rng.randrange(200)}
    plane["level"] = int(rng.random() < 0.2)
    if slab:
        plane |= {"slab": rng.choice(["max", "min", "mean"]), "samples": rng.randint(2, 9)}
        plane["w"] = vector(rng.choice([0.5, 1, 9])).tolist()
    return plane
