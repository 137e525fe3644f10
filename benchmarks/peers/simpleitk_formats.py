"""Ingest rate and peak memory for each file format, against SimpleITK merely reading the same files.

    simpleitk_formats.py make FOLDER [FORMAT...]    writes the same voxels in each format
    simpleitk_formats.py ingest FOLDER [FORMAT...]  starts a cluster in MICROTOME_CLUSTER for each ingest
    simpleitk_formats.py peer FOLDER [FORMAT...]    SimpleITK

DIMS=X,Y,Z gives their size, with Z a multiple of 64. RUNS is 3 by default.
Needs the packages in tests/formats/peers.txt. Files are in the page cache for both sides.
"""

import gzip
import json
import os
import shutil
import statistics
import subprocess
import sys
import zipfile
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any

import imagecodecs
import nibabel
import numpy as np
import pydicom
import tifffile
import zarr
from numpy.typing import NDArray

MICROTOME = os.environ.get("MICROTOME_BIN", str(Path(__file__).parents[2] / "build/bin/microtome"))
WIDTH, HEIGHT, DEPTH = map(int, os.environ.get("DIMS", "512,512,4096").split(","))
DISTINCT = 64
MEGABYTES = 2 * WIDTH * HEIGHT * DEPTH / 1e6

# Prints the seconds that reading took, without Python's start.
SIMPLEITK = """
import glob, os, sys, time, SimpleITK as itk
path, began = sys.argv[1], time.monotonic()
if "dicom" in os.path.basename(path) and os.path.isdir(path):
    path = itk.ImageSeriesReader.GetGDCMSeriesFileNames(path)
elif os.path.isdir(path):
    path = sorted(glob.glob(path + "/*"))
assert itk.ReadImage(path).GetSize() == tuple(map(int, sys.argv[2:]))
print(time.monotonic() - began)
"""


def make_block() -> NDArray[np.uint16]:
    """The planes that every file repeats: ramps with six bits of noise, as in the phantom."""
    z, y, x = np.ogrid[:DISTINCT, :HEIGHT, :WIDTH]
    noise = np.random.default_rng(1).integers(0, 64, (DISTINCT, HEIGHT, WIDTH))
    return np.array(4 * abs(x % 512 - 256) + 3 * abs(y % 512 - 256) + 2 * z + noise, dtype=np.uint16)


BLOCK = make_block()


def write_dicom(folder: Path, syntax: str, encode: Callable[[NDArray[np.uint16]], bytes] | None) -> None:
    folder.mkdir()
    image = pydicom.Dataset()
    image.SOPClassUID, image.SeriesInstanceUID, image.Modality = pydicom.uid.CTImageStorage, "1.2.3", "CT"
    image.set_pixel_data(BLOCK[0], "MONOCHROME2", 16)
    image.file_meta.TransferSyntaxUID = syntax
    image.ImageOrientationPatient, image.PixelSpacing = [1, 0, 0, 0, 1, 0], [0.5, 0.5]
    frames = [pydicom.encaps.encapsulate([encode(plane)]) if encode else plane.tobytes() for plane in BLOCK]
    for z in range(DEPTH):
        image.SOPInstanceUID, image.ImagePositionPatient = f"1.2.3.{z + 1}", [0, 0, z / 2]
        image.PixelData = frames[z % DISTINCT]
        image["PixelData"].VR = "OB" if encode else "OW"
        image.save_as(folder / f"{z}.dcm", enforce_file_format=True)


def write_tiff_folder(folder: Path, compression: str | None) -> None:
    folder.mkdir()
    for z in range(DEPTH):
        file = folder / f"{z:04}.tif"
        if z < DISTINCT:
            tifffile.imwrite(file, BLOCK[z], compression=compression, predictor=bool(compression))
        else:
            file.write_bytes((folder / f"{z % DISTINCT:04}.tif").read_bytes())


def volume() -> NDArray[np.uint16]:
    return np.tile(BLOCK, (DEPTH // DISTINCT, 1, 1))


def write_gzip(path: Path, before: bytes, inside: bytes) -> None:
    """One gzip member. The block is compressed once, and its deflate blocks repeated."""
    packer = zlib.compressobj(6, wbits=-15)
    head = packer.compress(inside) + packer.flush(zlib.Z_FULL_FLUSH)
    body = packer.compress(BLOCK.tobytes()) + packer.flush(zlib.Z_FULL_FLUSH)
    crc, size = zlib.crc32(volume().data, zlib.crc32(inside)), len(inside) + 2 * WIDTH * HEIGHT * DEPTH
    with path.open("wb") as file:
        file.writelines(
            [before, gzip.compress(b"")[:10], head, *[body] * (DEPTH // DISTINCT), packer.flush()]
        )
        file.write(np.array([crc, size], "<u4").tobytes())


def nifti_header() -> bytes:
    header = nibabel.Nifti1Header()
    header.set_data_shape((WIDTH, HEIGHT, DEPTH))
    header.set_data_dtype("u2")
    header["vox_offset"] = 352
    return bytes(header.binaryblock) + bytes(4)


def write_zarr(path: Path, version: int, side: int = 64, **layout: Any) -> None:
    group = zarr.create_group(path, zarr_format=version)
    group.create_array("0", data=volume(), chunks=(side,) * 3, **layout)
    ome = {"multiscales": [{"axes": [{"name": axis} for axis in "zyx"], "datasets": [{"path": "0"}]}]}
    group.attrs.update(ome if version == 2 else {"ome": ome})


def write_metaimage(path: Path, compressed: bool = False) -> None:
    header = f"NDims = 3\nDimSize = {WIDTH} {HEIGHT} {DEPTH}\nElementType = MET_USHORT\nBinaryData = True\n"
    data = zlib.compress(volume().data, 1) if compressed else volume().data
    if compressed:
        header += f"CompressedData = True\nCompressedDataSize = {len(data)}\n"
    with path.open("wb") as file:
        file.writelines([f"{header}ElementDataFile = LOCAL\n".encode(), data])


def write_zip(path: Path) -> None:
    """Zips the format that has the same name without .zip."""
    inside = path.with_suffix("")
    if not inside.exists():
        WRITERS[inside.name](inside)
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
        for file in sorted(inside.iterdir()) if inside.is_dir() else [inside]:
            archive.write(file, file.name)


NRRD = f"NRRD0004\ntype: uint16\ndimension: 3\nsizes: {WIDTH} {HEIGHT} {DEPTH}\nendian: little\nencoding: gzip\n\n"
WRITERS: dict[str, Callable[[Path], object]] = {
    "dicom": lambda path: write_dicom(path, pydicom.uid.ExplicitVRLittleEndian, None),
    "dicom-jpeg": lambda path: write_dicom(
        path,
        pydicom.uid.JPEGLosslessSV1,
        lambda plane: imagecodecs.jpeg8_encode(plane, lossless=True, predictor=1, bitspersample=16),
    ),
    "tiff": lambda path: write_tiff_folder(path, None),
    "tiff-lzw": lambda path: write_tiff_folder(path, "lzw"),
    "pages.tif": lambda path: tifffile.imwrite(path, volume(), bigtiff=True),
    "plain.nii": lambda path: path.write_bytes(nifti_header() + volume().tobytes()),
    "gzip.nii.gz": lambda path: write_gzip(path, b"", nifti_header()),
    "gzip.nrrd": lambda path: write_gzip(path, NRRD.encode(), b""),
    "blosc.zarr": lambda path: write_zarr(path, 2, compressors={"id": "blosc", "cname": "lz4"}),
    "sharded.zarr": lambda path: write_zarr(path, 3, shards=(256, 256, 256)),
    "dask.zarr": lambda path: write_zarr(path, 2, side=406, compressors={"id": "blosc", "cname": "lz4"}),
    "plain.mha": write_metaimage,
    "zlib.mha": lambda path: write_metaimage(path, compressed=True),
    "plain.mha.zip": write_zip,
    "dicom.zip": write_zip,
}


def measure(*command: str | Path) -> tuple[str, float, float]:
    """A command's output, wall seconds and peak resident megabytes."""
    done = subprocess.run(
        ["/usr/bin/time", "-f", "%e %M", *command], capture_output=True, text=True, check=True
    )
    seconds, kibibytes = done.stderr.split()[-2:]
    return done.stdout, float(seconds), int(kibibytes) * 1024 / 1e6


def ingest(path: Path, crc: int) -> tuple[float, float]:
    cluster = Path(os.environ["MICROTOME_CLUSTER"])
    assert not cluster.exists(), "name a new folder for the cluster"
    try:
        measure(MICROTOME, "up", "--dir", cluster, "--no-gateway")
        output, seconds, peak_mb = measure(MICROTOME, "ingest", path, "--name", "scan", "--json")
    finally:
        measure(MICROTOME, "down", "--dir", cluster)
        shutil.rmtree(cluster)
    assert json.loads(output)["voxels_crc32"] == crc
    return seconds, peak_mb


def peer(path: Path, _crc: int) -> tuple[float, float]:
    output, _, peak_mb = measure(sys.executable, "-c", SIMPLEITK, path, *map(str, (WIDTH, HEIGHT, DEPTH)))
    return float(output), peak_mb


def report(action: str, path: Path, crc: int) -> None:
    subprocess.run(
        ["find", path, "-type", "f", "-exec", "cat", "{}", "+"], stdout=subprocess.DEVNULL, check=True
    )
    runs = [
        {"ingest": ingest, "peer": peer}[action](path, crc) for _ in range(int(os.environ.get("RUNS", 3)))
    ]
    seconds = statistics.median(run[0] for run in runs)
    print(
        f"{path.name}: {seconds:.2f} s, {MEGABYTES / seconds:.0f} MB/s, {max(run[1] for run in runs):.0f} MB"
    )


def main(action: str, folder: str, *formats: str) -> None:
    crc = 0
    for _ in range(DEPTH // DISTINCT):
        crc = zlib.crc32(BLOCK.data, crc)
    for name in formats or WRITERS:
        if action == "make":
            WRITERS[name](Path(folder, name))
        else:
            report(action, Path(folder, name), crc)


if __name__ == "__main__":
    main(*sys.argv[1:])
