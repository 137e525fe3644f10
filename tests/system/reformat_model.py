"""Where a curved reformat's pixels lie, from docs/slice-definition.md. It shares nothing with the product."""

import bisect
import math
from itertools import pairwise

import numpy as np

UNIT = 2**24


def _dot(a, b):
    return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]


def _norm(a):
    return math.sqrt(_dot(a, a))


def _unit(a):
    return a * (1 / _norm(a))


def _snap(x):
    return np.rint(np.float64(x) * UNIT) / UNIT


def stations(path, steps, angle=0):
    """A list of (distance, point, across), with one beyond each end. `steps` are the voxel axes in mm."""
    points = [_dot(_snap(point), steps) for point in path]
    points = [point for k, point in enumerate(points) if k == 0 or (point != points[k - 1]).any()]
    ways = [_unit(b - a) for a, b in pairwise(points)]
    tangents = [ways[0], *(_unit(a + b) for a, b in pairwise(ways)), ways[-1]]
    if len(points) > 2:
        for end, inner in (0, 1), (-1, -2):
            tangents[end] = ways[end] * (2 * _dot(tangents[inner], ways[end])) - tangents[inner]

    tangent = tangents[0]
    axis = np.eye(3)[int(np.argmax(abs(tangent)) == 0)]
    across = _unit(axis - tangent * _dot(axis, tangent))
    radians = math.fmod(angle, 360) * (math.pi / 180)
    across = across * _snap(math.cos(radians)) + np.cross(tangent, across) * _snap(math.sin(radians))
    found = [(-1, points[0] - tangent, across), (0, points[0], across)]
    chords = min(max(512 // len(ways), 1), 32)
    for (first, last), (leaving, arriving) in zip(pairwise(points), pairwise(tangents), strict=True):
        gap = last - first
        a = leaving * _norm(gap)
        c = a + arriving * _norm(gap) - gap * 2
        b = gap - a - c
        for t in np.arange(1, chords + 1) / chords:
            point = first + (a + (b + c * t) * t) * t
            before, tangent = tangent, _unit(a + (b * 2 + c * (3 * t)) * t)
            across = across - (before + tangent) * (_dot(across, tangent) / (1 + _dot(before, tangent)))
            found.append((found[-1][0] + _norm(point - found[-1][1]), point, across))
    return [*found, (found[-1][0] + 1, point + tangent, across)]


def rows(path, steps=None, *, size=None, width=None, pixel=None, angle=0, start=0, offset=0):
    """Each row's origin and u in voxels, as [row, 2, 3], and the image's width in pixels."""
    x, y, z = steps = np.eye(3) if steps is None else np.float64(steps)
    line = stations(path, steps, angle)
    distances = [station[0] for station in line]
    pixel = pixel or min(map(_norm, steps))
    columns, height = size or (
        math.ceil(width / pixel - 1e-4),
        int((distances[-2] - start) / pixel + 1e-4) + 1,
    )
    inverse = np.array([np.cross(y, z), np.cross(z, x), np.cross(x, y)]).T * (1 / _dot(x, np.cross(y, z)))
    found = []
    for distance in start + np.arange(height) * pixel:
        k = min(max(bisect.bisect_right(distances, distance), 1), len(line) - 1)
        (near, p, a), (far, q, b) = line[k - 1 : k + 1]
        t = (distance - near) / (far - near)
        across = _unit(a + (b - a) * t)
        origin = p + (q - p) * t + across * (offset - pixel * ((columns - 1) / 2))
        found.append([_dot(origin, inverse), _dot(across * pixel, inverse)])
    return np.array(found), columns
