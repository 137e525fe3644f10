"""Writes small CT series as DICOM files, in explicit little-endian."""

import struct

import numpy as np

CT_CLASS = "1.2.840.10008.5.1.4.1.1.2"
PATIENT = ("Quillfeather^Ottoline", "MRN-774411")


def element(tag, vr, value):
    data = value.encode() if isinstance(value, str) else value
    data += (b"\0" if vr in ("UI", "OB") else b" ") * (len(data) % 2)
    length = struct.pack("<HI", 0, len(data)) if vr in ("OB", "OW", "SQ") else struct.pack("<H", len(data))
    return struct.pack("<HH", tag >> 16, tag & 0xFFFF) + vr.encode() + length + data


def data_set(pixels, series, z, more=None):
    """`more` maps a tag to (VR, value)."""
    rows, columns = pixels.shape
    words = {0x0002: 1, 0x0010: rows, 0x0011: columns, 0x0100: 16, 0x0101: 16, 0x0102: 15, 0x0103: 1}
    elements = {
        0x00080016: ("UI", CT_CLASS),
        0x00080018: ("UI", f"2.25.7.{series}.{z}"),
        0x00080020: ("DA", "20240301"),
        0x00080060: ("CS", "CT"),
        0x0008103E: ("LO", "Head routine"),
        0x00100010: ("PN", PATIENT[0]),
        0x00100020: ("LO", PATIENT[1]),
        0x00180015: ("CS", "HEAD"),
        0x0020000D: ("UI", "2.25.7"),
        0x0020000E: ("UI", f"2.25.7.{series}"),
        0x00200011: ("IS", str(series)),
        0x00200013: ("IS", str(z + 1)),
        0x00200032: ("DS", f"0\\0\\{2 * z}"),
        0x00200037: ("DS", "1\\0\\0\\0\\1\\0"),
        0x00280004: ("CS", "MONOCHROME2"),
        0x00280030: ("DS", "0.5\\0.5"),
        0x7FE00010: ("OW", pixels.astype("<i2").tobytes()),
        **{0x00280000 + tag: ("US", struct.pack("<H", value)) for tag, value in words.items()},
        **(more or {}),
    }
    return b"".join(element(tag, *elements[tag]) for tag in sorted(elements))


def file_start(instance_uid):
    meta = element(0x00020001, "OB", b"\0\1") + element(0x00020002, "UI", CT_CLASS)
    meta += element(0x00020003, "UI", instance_uid) + element(0x00020010, "UI", "1.2.840.10008.1.2.1")
    return bytes(128) + b"DICM" + element(0x00020000, "UL", struct.pack("<I", len(meta))) + meta


def volume_of(seed, shape=(8, 24, 32)):
    return np.random.default_rng(seed).integers(-1000, 2000, shape, dtype=np.int16)


def write_series(folder, series, volume=None, planes=None, more=None):
    """Writes the `planes` of a volume, or all of them, and returns the volume."""
    volume = volume_of(series) if volume is None else volume
    folder.mkdir(parents=True, exist_ok=True)
    for z in range(len(volume)) if planes is None else planes:
        content = file_start(f"2.25.7.{series}.{z}") + data_set(volume[z], series, z, more)
        (folder / f"{series}-{z}.dcm").write_bytes(content)
    return volume


def write_phases(folder, series, volumes):
    """Writes a gated series, whose phases are 100 ms apart."""
    folder.mkdir(parents=True, exist_ok=True)
    for number, (phase, z) in enumerate(np.ndindex(volumes.shape[:2]), 1):
        uid = f"2.25.7.{series}.{number}"
        more = {
            0x00080018: ("UI", uid),
            0x00181060: ("DS", str(100 * phase)),
            0x00200013: ("IS", str(number)),
        }
        content = file_start(uid) + data_set(volumes[phase, z], series, z, more)
        (folder / f"{series}-{number}.dcm").write_bytes(content)
