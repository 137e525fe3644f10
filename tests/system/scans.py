"""Putting arrays on a cluster and getting them back, through the program."""

import numpy as np
import numpy_model


def as_options(values):
    """{"size": (4, 3), "mm": True} becomes ["--size", "4x3", "--mm"]."""
    words = []
    for key, value in values.items():
        words.append("--" + key)
        if value is not True:
            words.append(("x" if key == "size" else ",").join(map(str, np.ravel(value).tolist())))
    return words


def ingest_array(cluster, name, volume, *options):
    path = cluster.dir.with_name(f"{name}.raw")
    volume.tofile(path)
    shape = {"dims": volume.shape[2::-1], "type": "rgb8" if volume.ndim == 4 else volume.dtype.name}
    return cluster.json("ingest", path, "--name", name, *as_options(shape), *options)


def exported(cluster, name, *options):
    path = cluster.dir.with_name("exported.raw")
    cluster("export", name, "-o", path, *options)
    return path.read_bytes()


def sliced(cluster, name, **plane):
    """The pixels, and what the command printed."""
    path = cluster.dir.with_name("slice.npy")
    answer = cluster.json("slice", name, *as_options(plane), "-o", path)
    return np.load(path), answer


def oblique_plane(volume, seed):
    """A random plane through the middle, larger than the volume."""
    dims = np.array(volume.shape[2::-1])
    u, v, _ = np.linalg.qr(np.random.default_rng(seed).normal(size=(3, 3)))[0]
    side = int(1.3 * dims.max())
    return {"origin": dims / 2 - side / 2 * (u + v), "u": u, "v": v, "size": (side, side - 7)}


def assert_slice(cluster, name, volume, **plane):
    pixels, _ = sliced(cluster, name, **plane)
    expected = numpy_model.cut(volume, **plane)
    assert (pixels.dtype, pixels.shape) == (expected.dtype, expected.shape)
    assert pixels.tobytes() == expected.tobytes()


def rendered(cluster, name, *words, **view):
    path = cluster.dir.with_name("view.npy")
    cluster("render", name, *words, *as_options(view), "-o", path)
    return np.load(path)


def assert_maximum(cluster, name, volume):
    """Seen along z with a pixel for each voxel, it is NumPy's. The scan has no spacing, and its values are 16-bit."""
    view = {
        "preset": "maximum",
        "from": (0, 0, -1),
        "up": (0, -1, 0),
        "pixel": 1,
        "size": volume.shape[:0:-1],
    }
    picture = rendered(cluster, name, "--point=0,0,0,0,0", "--point=8160,1,1,1,1", **view)
    assert np.array_equal(picture[..., 3], np.minimum((np.rint(volume.max(0) / 4) + 4) // 8, 255))
