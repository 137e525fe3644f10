"""The usual scans are too small to have cubes. These are just large enough, and are seen whole."""

import contextlib
import functools
import re
import struct

import numpy as np
import protocol
from conftest import Program
from workload import NAMES, Workload

STRIPED = NAMES[1::2]


def large_plane(rng):
    """An ordinary slice through many cubes. Some are magnified, and some lie on the seams."""
    u, v = np.linalg.qr([[rng.gauss(0, 1) for _ in range(2)] for _ in range(3)])[0].T
    centre = np.array([rng.uniform(30, 130) for _ in range(3)])
    if rng.random() < 0.2:
        u, v = np.eye(3)[rng.sample(range(3), 2)]
        centre = np.round(centre / 15.5) * 15.5
    size, step = [rng.randint(100, 220) for _ in range(2)], rng.choice([0.3, 1, 1, 1.6])
    origin = centre - step * (u * (size[0] // 2) + v * (size[1] // 2))
    plane = {"origin": origin.tolist(), "u": (step * u).tolist(), "v": (step * v).tolist(), "size": size}
    return plane | {"interp": rng.choice(["linear", "nearest"]), "fill": 7, "level": int(rng.random() < 0.1)}


class CubeWorkload(Workload):
    """`earlier` is a program of release 0.7.2. It stores some of the scans, whose later copies are then striped."""

    USUAL_DIMS, SIDES = (190, 200, 130), (188, 200)

    def __init__(self, cluster, seed, earlier=None):
        super().__init__(cluster, seed)
        self.earlier = None
        if earlier:
            self.earlier = Program(cluster.dir)
            self.earlier.binary = earlier
        viewer = functools.partial(self.python_viewer, new_plane=large_plane)
        self.more_clients |= {"large-0": viewer, "large-1": viewer, "counter": self.counter}
        self.pieces = 0

    def ingest(self, name, rng, client=None, **options):
        if self.earlier and name in STRIPED:
            options.pop("token", None)  # That program has the cluster's own.
            return super().ingest(name, rng, program=self.earlier, **options)
        return super().ingest(name, rng, client=client, **options)

    def counter(self, *_):
        """A node counts afresh when it restarts, so this finds too few."""
        last = {}
        while True:
            yield 1
            for node in range(self.cluster.nodes):
                with contextlib.suppress(AssertionError, OSError, struct.error):
                    text = protocol.call(self.cluster, node, "node.metrics", {})["text"]
                    count = sum(map(int, re.findall(r"^microtome_pieces_total (\d+)$", text, re.MULTILINE)))
                    self.pieces += max(count - last.get(node, count), 0)
                    last[node] = count

    def slices_came_in_pieces(self):
        print(f"     the nodes sent at least {self.pieces} pieces")
        if self.pieces == 0:
            yield "no node sent a piece"
