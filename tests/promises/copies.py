"""Counts copies in the nodes' files, as docs/stored-formats.md describes them, without asking any node."""

import collections
import hashlib
import math
import struct

from segments import extents_in


def version_id(name, nonce):
    return int.from_bytes(hashlib.sha256(struct.pack("<Q", nonce) + name.encode()).digest()[:8], "little")


def extent_count(dims):
    """Over all levels. Neighbouring extents share a layer of voxels."""
    count = math.prod(max(1, math.ceil((side - 1) / 31)) for side in dims)
    return count + (extent_count([-(-side // 2) for side in dims]) if max(dims) > 64 else 0)


def held(folder, version):
    return {e for path in folder.glob(f"disk-*/segments/{version:016x}-*.seg") for e in extents_in(path)}


def short_of(wanted, cluster, nodes, version, dims):
    """How many extents are on fewer than `wanted` of these nodes. A node that rewrites a segment can hide it
    from one look, so each is looked at twice."""
    folders = map(cluster.node_dir, nodes)
    holders = collections.Counter(e for f in folders for e in held(f, version) | held(f, version))
    return extent_count(dims) - sum(count >= wanted for count in holders.values())
