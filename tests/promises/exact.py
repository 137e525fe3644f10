"""Every voxel type in every texture, cut through caches that cannot hold them all."""

import itertools

import microtome
import model
import numpy as np

PLANES_PER_SCAN = 60


def face_plane(rng, dims):
    """Along a face of the scan, or tilted a little across it, and past all four edges."""
    across, down, normal = rng.sample(range(3), 3)
    origin, u, v = np.zeros((3, 3))
    origin[[across, down]] = -2.25
    origin[normal] = rng.choice([0, dims[normal] - 1]) + rng.choice([-0.51, -0.5, -0.3, 0, 0.3, 0.49, 0.5])
    u[across] = v[down] = step = rng.choice([1, 1, 0.8, 3.1])
    u[normal] = rng.choice([0, 0, 0.004, -0.02])
    size = [int(dims[axis] / step) + 6 for axis in (across, down)]
    return {"origin": origin.tolist(), "u": u.tolist(), "v": v.tolist(), "size": size}


def oblique_plane(rng, dims):
    axes = np.linalg.qr([[rng.gauss(0, 1) for _ in range(3)] for _ in range(3)])[0]
    u, v = axes[:2] * rng.choice([0.1, 0.5, 1, 1, 1, 2.3])
    origin = np.array([rng.uniform(0.2, 0.8) * side for side in dims]) - 80 * (u + v)
    return {"origin": origin.tolist(), "u": u.tolist(), "v": v.tolist(), "size": [161, 157]}


def new_plane(rng, kind, dims):
    if rng.random() < 0.3:
        return model.random_plane(rng)
    plane = rng.choice([face_plane, oblique_plane])(rng, dims)
    plane |= {"interp": rng.choice(["linear", "linear", "nearest"]), "fill": 7}
    if rng.random() < 0.2:  # The model's mean of floats is too slow for an image of this size.
        plane["slab"] = rng.choice(["max", "min"] + ["mean"] * (kind != "float32"))
        plane |= {"samples": rng.randint(2, 5), "w": [rng.uniform(-1.5, 1.5) for _ in range(3)]}
    return plane


def every_texture_is_cut_exactly(cluster, rng):
    scans = {}
    with microtome.connect(cluster.dir) as client:
        for kind, texture in itertools.product(model.TYPES, model.TEXTURES):
            dims = tuple(rng.choice([94, 125, 126, 156, rng.randint(65, 160)]) for _ in range(3))
            content = (rng.getrandbits(48), kind, dims, texture)
            data = model.voxels(*content)
            scans[content] = client.ingest(f"exact-{len(scans)}", data if kind == "rgb8" else data[..., 0])
        for content in rng.sample(list(scans) * PLANES_PER_SCAN, len(scans) * PLANES_PER_SCAN):
            plane = new_plane(rng, *content[1:3])
            if model.crc(scans[content].slice(**plane)) != model.crc(model.cut(content, plane)):
                yield content, plane
        for content, scan in scans.items():
            if model.crc(scan[...]) != model.crc(model.voxels(*content)):
                yield content, "the whole scan"
            client.remove(scan.name)
