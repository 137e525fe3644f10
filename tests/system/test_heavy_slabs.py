"""A slab of very many samples takes only what viewers leave."""

import numpy as np
from test_python import mt
from test_render import metric


def test_only_a_heavy_slab_is_background_work(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    volume = np.random.default_rng(1).integers(1, 255, (40, 40, 40), dtype=np.uint8)
    with mt.connect(cluster.dir) as client:
        scan = client.ingest("a", volume)

        def background_extents(samples):
            before = metric(cluster, "background_extents_total")
            axes = {"origin": (0, 0, 19.5), "u": (1, 0, 0), "v": (0, 1, 0), "w": (0, 0, 1)}
            slab = scan.slice(**axes, size=(2048, 2048), slab="max", samples=samples)
            np.testing.assert_array_equal(
                slab[:40, :40], volume[20 - samples // 2 : 20 + samples // 2].max(axis=0)
            )
            return metric(cluster, "background_extents_total") - before

        assert background_extents(20) == 0
        assert background_extents(22) > 0
