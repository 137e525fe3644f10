"""A scan takes about its own size, along whichever axis it is thin."""

import numpy_model
import pytest
from scans import assert_slice, exported, ingest_array, oblique_plane


def stored(cluster):
    return sum(disk["used_bytes"] for node in cluster.status()["nodes"] for disk in node["disk_status"])


@pytest.mark.parametrize("dims", [(1, 700, 600), (700, 1, 600), (700, 600, 1), (3, 700, 600)])
def test_a_thin_scan_takes_less_than_twice_its_voxels_with_both_copies(cluster, dims):
    name, volume, before = "x".join(map(str, dims)), numpy_model.phantom(5, dims), stored(cluster)
    ingest_array(cluster, name, volume)
    assert stored(cluster) - before < 1.8 * volume.nbytes
    assert exported(cluster, name) == volume.tobytes()
    assert_slice(cluster, name, volume, level=0, **oblique_plane(volume, 1))
    u, v = ([int(axis == along) for axis in range(3)] for along in range(3) if dims[along] > 3)
    assert_slice(cluster, name, volume, level=0, origin=(0.2, 0.3, 0.1), u=u, v=v, size=(700, 600))
