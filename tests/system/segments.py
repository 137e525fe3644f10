"""Reads segment files as docs/stored-formats.md describes them, without asking any node."""

import bisect
import struct

BLOCK = 4096


def padded(size):
    return -(-size // BLOCK) * BLOCK


def extents_in(path):
    """One for each record that has not been freed. None if the file has just been removed."""
    _, _, size, count = (int(field, 16) for field in path.stem.split("-"))
    try:
        with path.open("rb") as file:
            file.seek(size)
            index = file.read(8 * count)
            file.seek(padded(size + 8 * count + 44 + (count // 4 + 256 if count > 4096 else 0)))
            lists = file.read()
    except FileNotFoundError:
        return []
    freed = []
    while lists and (end := 8 + 16 * struct.unpack_from("<I", lists, 4)[0]) <= len(lists):
        freed += struct.iter_unpack("<QQ", lists[8:end])
        lists = lists[padded(end + 4) :]
    bounds = sorted(offset for pair in freed for offset in pair)
    extents, offset = [], 0
    for extent, length in struct.iter_unpack("<II", index):
        if bisect.bisect_right(bounds, offset) % 2 == 0:
            extents.append(extent)
        offset += 4 + length
    return extents
