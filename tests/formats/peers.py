"""Writes and reads files with other people's libraries, for tests/system/test_format_peers.py.

peers.py write    writes files here, each with the voxels it must give, and lists them in cases.json
peers.py read     reads every export here into NAME.npz
peers.py place    does so with SimpleITK, for real values and their places
"""

import io
import json
import sys
import zipfile
from functools import partial
from pathlib import Path

import imagecodecs
import nibabel
import nrrd
import numcodecs
import numpy as np
import pydicom
import SimpleITK
import tensorstore
import tifffile
import zarr
import zarr.codecs.numcodecs
from PIL import Image
from pydicom import uid
from pydicom.encaps import encapsulate

SHAPE = (5, 37, 41)  # z, y, x
RAS = np.array([[0, -0.8, 0.1, 30], [0.7, 0, 0, -20], [0, 0.2, 2.5, 5], [0, 0, 0, 1]])
FLIP = np.diag([-1, -1, 1, 1])
DICOM_AFFINE = [[0.5, 0, 0, 1], [0, 0.7, 0, 2], [0, 0, 3, 4], [0, 0, 0, 1]]
random = np.random.default_rng(1)
cases = []


def noise(dtype, shape=SHAPE, bits=None):
    dtype = np.dtype(dtype)
    if dtype.kind == "f":
        return random.normal(size=shape).astype("f4").astype(dtype)
    bits = bits or min(8 * dtype.itemsize, 16)
    low = -(1 << bits - 1) if dtype.kind == "i" else 0
    return random.integers(low, low + (1 << bits), shape).astype(dtype)


def expect(path, voxels, *options, **facts):
    name = f"{path}{''.join(options)}"
    np.save(f"{name}.npy", voxels)
    cases.append({"name": name, "path": path, "options": options, **facts})


def write_nifti():
    for dtype in "u1 i1 i2 u2 i4 u4 i8 f4 f8".split():
        for kind, order, ending in [
            (nibabel.Nifti1Image, "<", "nii"),
            (nibabel.Nifti2Image, ">", "nii.gz"),
            (nibabel.Nifti1Pair, ">", "img.gz"),
            (nibabel.Nifti2Pair, "<", "hdr"),
        ]:
            voxels, path = noise(dtype), f"{kind.__name__}-{dtype}.{ending}"
            kind(voxels.T, RAS, kind.header_class(endianness=order), dtype=dtype).to_filename(path)
            expect(path, voxels, affine=(FLIP @ RAS).tolist())
    voxels = noise("i2", (2, 3, *SHAPE))
    nibabel.Nifti1Image(voxels.T, RAS).to_filename("5d.nii.gz")
    expect("5d.nii.gz", voxels[1, 2], "--time=2", "--channel=1")
    mirrored = np.array([[0, 2, 0, 1], [3, 0, 0, 2], [0, 0, 4, 3], [0, 0, 0, 1]])
    image = nibabel.Nifti1Image(voxels[0, 0].T, None)
    image.set_qform(mirrored, 1)
    image.to_filename("qform.nii")
    expect("qform.nii", voxels[0, 0], affine=(FLIP @ mirrored).tolist())


def write_nrrd():
    space = {"space": "RAS", "space directions": RAS[:3, :3].T, "space origin": RAS[:3, 3]}
    for encoding in ["raw", "gzip", "bzip2", "ascii"]:
        for dtype, ending in [(">i2", "nrrd"), ("<f4", "nhdr"), (">u4", "nrrd")]:
            voxels, path = noise(dtype), f"{encoding}-{dtype[1:]}.{ending}"
            nrrd.write(path, voxels.T, {"encoding": encoding, **space})
            expect(path, voxels, affine=(FLIP @ RAS).tolist())
    colour = noise("u1", (*SHAPE, 3))
    for path in ["colour.nrrd", "colour.tif"]:
        SimpleITK.WriteImage(SimpleITK.GetImageFromArray(colour, isVector=True), path, useCompression=True)
        expect(path, colour)
    vectors = noise("i2", (*SHAPE, 2))
    SimpleITK.WriteImage(SimpleITK.GetImageFromArray(vectors, isVector=True), "vectors.nrrd")
    expect("vectors.nrrd", vectors[..., 1], "--channel=1")


def write_tiff():
    layouts = {
        "plain": {},
        "big": {"bigtiff": True, "byteorder": ">", "rowsperstrip": 7},
        "tiled": {"tile": (16, 32), "compression": "zlib", "predictor": True},
        "lzw": {"compression": "lzw", "rowsperstrip": 5, "metadata": None, "byteorder": ">"},
        "zstd": {"compression": "zstd"},
        "packbits": {"compression": "packbits"},
        "packbits-predictor": {"compression": "packbits", "predictor": True, "byteorder": ">"},
        "zlib-predictor": {"compression": "zlib", "predictor": True, "byteorder": ">", "rowsperstrip": 8},
        "lzw-predictor": {"compression": "lzw", "predictor": True},
        "lzma": {"compression": "lzma", "predictor": True},
        "lerc": {"compression": "lerc"},
        "truncated": {"truncate": True},
    }
    for name, layout in layouts.items():
        for dtype in ["u1", "i2", "f4", "i4"]:
            voxels = noise(dtype)
            tifffile.imwrite(f"{name}-{dtype}.tif", voxels, photometric="minisblack", **layout)
            expect(f"{name}-{dtype}.tif", voxels, affine=None, spacing_mm=None)
    for bits, dtype in [(1, "?"), (4, "u1"), (12, "u2")]:
        voxels = noise("u2", bits=bits).astype(dtype)
        tifffile.imwrite(f"{bits}-bit.tif", voxels, photometric="minisblack", bitspersample=bits)
        expect(f"{bits}-bit.tif", voxels)
    colour = noise("u1", (*SHAPE, 3))
    planes = np.moveaxis(colour, -1, 1)
    tifffile.imwrite("planar.tif", planes, photometric="rgb", planarconfig="separate", tile=(16, 16))
    expect("planar.tif", colour)
    for codec in ["zlib", "lerc"]:
        tifffile.imwrite(f"colour-{codec}.tif", colour, photometric="rgb", compression=codec, predictor=True)
        expect(f"colour-{codec}.tif", colour)
    with tifffile.TiffWriter("two.ome.tif") as writer:
        images = [noise("u2"), noise("u2", (3, 9, 8))]
        for image in images:
            writer.write(image, photometric="minisblack", metadata={"axes": "ZYX"})
    expect("two.ome.tif", images[1], "--series=1")
    expect("planar.tif", colour[..., 2], "--channel=2")
    hyper = noise("u2", (2, 5, 3, *SHAPE[1:]))
    imagej = {"axes": "TZCYX", "unit": "um", "spacing": 3}
    ome = {"axes": "TZCYX", "PhysicalSizeX": 0.5, "PhysicalSizeY": 0.25, "PhysicalSizeZ": 3}
    tifffile.imwrite("imagej.tif", hyper, imagej=True, resolution=(2, 4), metadata=imagej)
    tifffile.imwrite("flat.tif", hyper, imagej=True, resolution=(2, 4), metadata=imagej, truncate=True)
    tifffile.imwrite("hyper.ome.tif", hyper, photometric="minisblack", metadata=ome)
    for path in ["imagej.tif", "flat.tif", "hyper.ome.tif"]:
        expect(path, hyper[1, :, 2], "--time=1", "--channel=2", spacing_mm=[5e-4, 2.5e-4, 3e-3])


def write_shuffled_ome():
    """The pages are in the order of acquisition, and only the TiffData elements say which is which."""
    voxels = noise("u2", (2, *SHAPE))
    places = [(c, z) for c, z in random.permutation([(c, z) for c in range(2) for z in range(SHAPE[0])])]
    elements = [
        f'<TiffData FirstC="{c}" FirstZ="{z}" IFD="{i}"></TiffData>' for i, (c, z) in enumerate(places)
    ]
    sizes = " ".join(f'Size{axis}="{size}"' for axis, size in zip("TCZYX", (1, *voxels.shape)))
    xml = (
        '<OME xmlns="http://www.openmicroscopy.org/Schemas/OME/2016-06"><Image ID="Image:0">'
        f'<Pixels ID="Pixels:0" DimensionOrder="XYZCT" Type="uint16" {sizes}>{"".join(elements)}</Pixels></Image></OME>'
    )
    pages = np.array([voxels[place] for place in places])
    tifffile.imwrite("shuffled.ome.tif", pages, photometric="minisblack", description=xml, metadata=None)
    assert (tifffile.imread("shuffled.ome.tif") == voxels).all()
    expect("shuffled.ome.tif", voxels[1], "--channel=1")


def write_zarr():
    codecs = zarr.codecs
    layouts = {
        "blosc": {"zarr_format": 2, "compressors": numcodecs.Blosc("lz4", shuffle=2)},
        "zlib-f": {"zarr_format": 2, "compressors": numcodecs.Zlib(), "order": "F"},
        "lz4": {"zarr_format": 2, "compressors": numcodecs.LZ4()},
        "bare": {"zarr_format": 2, "compressors": None},
        "zstd": {"zarr_format": 3},
        "big": {"zarr_format": 3, "serializer": codecs.BytesCodec(endian="big")},
        "turned": {"zarr_format": 3, "filters": [codecs.TransposeCodec(order=(2, 0, 4, 1, 3))]},
        "checked": {"zarr_format": 3, "compressors": [codecs.GzipCodec(), codecs.Crc32cCodec()]},
        "sharded": {"zarr_format": 3, "shards": (2, 2, 8, 16, 32), "compressors": codecs.BloscCodec()},
        "index-first": {"zarr_format": 3, "shards": {"shape": (1, 4, 4, 32, 16), "index_location": "start"}},
    }
    for name, layout in layouts.items():
        for axes, dtype in [("tczyx", "u2"), ("ctxyz", "f4")]:
            voxels = noise(dtype, (2, 3, *SHAPE))
            voxels[..., :20, :20] = 7  # Makes some chunks absent.
            stored = voxels.transpose(["tczyx".index(axis) for axis in axes])
            path, version = f"{name}-{axes}.zarr", layout["zarr_format"]
            group = zarr.create_group(path, zarr_format=version)
            settings = {key: value for key, value in layout.items() if key != "zarr_format"}
            group.create_array("s0", data=stored, chunks=(1, 2, 4, 8, 16), fill_value=7, **settings)
            scale = [{"x": 2, "y": 3, "z": 4}.get(axis, 1) for axis in axes]
            image = {
                "axes": [{"name": axis} | ({"unit": "micrometer"} if axis in "xyz" else {}) for axis in axes],
                "datasets": [
                    {"path": "s0", "coordinateTransformations": [{"type": "scale", "scale": scale}]}
                ],
            }
            ome = {"multiscales": [image]}
            group.attrs.update(ome if version == 2 else {"ome": {"version": "0.5", **ome}})
            # Here the blank corner ends on a chunk's face, as a lost chunk would.
            blank = ["--absent-is-blank"] if axes == "ctxyz" else []
            expect(path, voxels[1, 2], "--time=1", "--channel=2", *blank, spacing_mm=[2e-3, 3e-3, 4e-3])


def store(driver, path, voxels, **spec):
    """TensorStore's first axis is x."""
    stored = tensorstore.open(
        {"driver": driver, "kvstore": {"driver": "file", "path": path}, **spec}, create=True
    ).result()
    stored.write(voxels.T).result()
    return stored


def write_n5():
    blosc = {"type": "blosc", "cname": "lz4", "clevel": 5, "shuffle": 1}
    codecs = [
        *({"type": name} for name in ("raw", "gzip", "bzip2", "xz", "zstd")),
        {"type": "gzip", "useZlib": True},
        blosc,
    ]
    for number, (codec, dtype) in enumerate(
        zip(codecs, ["u2", "i2", "u1", "f4", "u8", "f8", "u2"], strict=True)
    ):
        voxels = noise(dtype)
        metadata = {
            "dimensions": SHAPE[::-1],
            "blockSize": (16, 8, 3),
            "dataType": voxels.dtype.name,
            "compression": codec,
        }
        store(
            "n5",
            f"{number}.n5/raw/s0",
            voxels,
            metadata=metadata | {"resolution": [4, 5, 6], "units": ["um", "um", "mm"]},
        )
        expect(f"{number}.n5", voxels, spacing_mm=[4e-3, 5e-3, 6], affine=None)
    voxels = noise("u2", (5, 2, 37, 41))
    metadata |= {"dimensions": voxels.shape[::-1], "blockSize": (16, 8, 2, 3), "axes": [*"xycz"]}
    store("n5", "channels-n5", voxels, metadata=metadata)
    expect("channels-n5", voxels[:, 1], "--channel=1", spacing_mm=None)


def write_precomputed():
    shards = {
        "@type": "neuroglancer_uint64_sharded_v1",
        "preshift_bits": 1,
        "minishard_bits": 2,
        "shard_bits": 5,
    }
    gzipped = {"minishard_index_encoding": "gzip", "data_encoding": "gzip"}
    layouts = {
        "files": None,
        "identity": shards | {"hash": "identity"},
        "murmur": shards | gzipped | {"hash": "murmurhash3_x86_128"},
        "one-shard": shards | {"hash": "murmurhash3_x86_128", "minishard_bits": 0, "shard_bits": 0},
    }
    for name, sharding in layouts.items():
        for dtype, channels in [("u2", 1), ("f4", 2)]:
            voxels, path = noise(dtype, (channels, *SHAPE)), f"precomputed-{name}-{dtype}"
            scale = {
                "size": SHAPE[::-1],
                "chunk_size": (8, 16, 2),
                "resolution": (4000, 5000, 6000),
                "voxel_offset": (-9, 3, 0),
            }
            store(
                "neuroglancer_precomputed",
                path,
                voxels,
                multiscale_metadata={
                    "type": "image",
                    "data_type": voxels.dtype.name,
                    "num_channels": channels,
                },
                scale_metadata=scale | {"encoding": "raw", "sharding": sharding},
            )
            expect(path, voxels[-1], f"--channel={channels - 1}", spacing_mm=[4e-3, 5e-3, 6e-3])


def write_precomputed_encodings():
    """JPEG is lossy, so what TensorStore reads back is expected."""
    shards = {"@type": "neuroglancer_uint64_sharded_v1", "hash": "identity", "data_encoding": "gzip"}
    shards |= {"preshift_bits": 0, "minishard_bits": 1, "shard_bits": 1}
    blocks = "compressed_segmentation_block_size"
    kinds = [
        ("compressed_segmentation", "u4", 1, 32, {blocks: (8, 8, 8)}),
        ("compressed_segmentation", "u8", 2, 1, {blocks: (5, 3, 2)}),
        ("compressed_segmentation", "u8", 1, 2, {blocks: (64, 64, 64)}),
        ("compressed_segmentation", "u8", 1, 4, {blocks: (1, 1, 1)}),
        ("compressed_segmentation", "u4", 1, 4, {blocks: (8, 8, 2)}),
        ("jpeg", "u1", 1, 8, {"jpeg_quality": 100}),
        ("jpeg", "u1", 3, 8, {}),
        ("png", "u2", 1, None, {}),
        *(("png", "u1", channels, None, {}) for channels in (1, 2, 3, 4)),
    ]
    for number, (encoding, dtype, channels, bits, more) in enumerate(kinds):
        for sharding in None, shards:
            voxels, path = noise(dtype, (channels, *SHAPE), bits), f"{encoding}-{number}-{bool(sharding)}"
            scale = {"size": SHAPE[::-1], "chunk_size": (20, 24, 4), "resolution": (1, 1, 1)}
            kind = "segmentation" if bits == 32 else "image"
            stored = store(
                "neuroglancer_precomputed",
                path,
                voxels,
                multiscale_metadata={"type": kind, "data_type": voxels.dtype.name, "num_channels": channels},
                scale_metadata=scale | more | {"encoding": encoding, "sharding": sharding},
            )
            expect(path, stored.read().result().T[-1], f"--channel={channels - 1}")


def write_zarr_filters():
    delta, shuffle, wrapped = numcodecs.Delta, numcodecs.Shuffle, zarr.codecs.numcodecs
    big = zarr.codecs.BytesCodec(endian="big")
    layouts = [
        (2, "<u2", {"filters": [shuffle(2)], "compressors": numcodecs.Zlib()}),
        (2, "<f4", {"filters": [delta("<f4"), shuffle()], "compressors": numcodecs.BZ2()}),
        (2, ">i2", {"filters": [delta(">i2")], "compressors": None, "order": "F"}),
        (2, "<u2", {"filters": [delta("<u2", "<i8")]}),
        (2, "<i4", {"filters": [delta("<i4", ">i2")]}),
        (3, "u2", {"compressors": [wrapped.Shuffle(elementsize=2), wrapped.Zlib()]}),
        (3, "i2", {"filters": [wrapped.Delta(dtype="int16")], "compressors": wrapped.BZ2()}),
        (3, "u2", {"filters": [wrapped.Delta(dtype="<u2")], "serializer": big, "shards": (4, 32, 32)}),
    ]
    for number, (version, dtype, layout) in enumerate(layouts):
        path, voxels = f"filtered-{number}.zarr", noise(dtype, bits=12)
        zarr.create_array(path, data=voxels, chunks=(4, 16, 16), zarr_format=version, **layout)
        # A delta rounds floats. zarr-python misreads the big-endian differences that it wrote.
        expect(path, zarr.open_array(path)[...] if dtype == "<f4" else voxels)


def write_wide_stacks():
    """With so little memory, these are read by strips and tiles."""
    voxels = noise("u2", (2, 1030, 1100), bits=3) + np.arange(1100, dtype="u2")

    def jpeg_2000(path, plane, **options):
        Image.fromarray(plane).save(path, **options)

    writers = {
        "flat.tif": partial(tifffile.imwrite, byteorder=">"),
        "strips.tif": partial(tifffile.imwrite, compression="lzw", rowsperstrip=7, predictor=True),
        "tiles.tif": partial(tifffile.imwrite, compression="zlib", tile=(256, 208)),
        "packed.tif": partial(tifffile.imwrite, bitspersample=12, rowsperstrip=50),
        "tiles.jp2": partial(jpeg_2000, tile_size=(300, 256)),
    }
    for name, write in writers.items():
        (folder := Path(f"wide-{name}-stack")).mkdir()
        for z, plane in enumerate(voxels):
            write(folder / f"{z}-{name}", plane)
        read = [imagecodecs.imread(folder / f"{z}-{name}") for z in range(2)] if "jp2" in name else voxels
        expect(str(folder), np.array(read), "--memory-mb=100")


def dicom_image(pixels, bits, syntax, photometric):
    image = pydicom.Dataset()
    image.file_meta = pydicom.dataset.FileMetaDataset()
    image.file_meta.TransferSyntaxUID = syntax
    image.SOPClassUID, image.SOPInstanceUID = uid.CTImageStorage, uid.generate_uid()
    image.SeriesInstanceUID, image.PhotometricInterpretation = "1.2.3", photometric
    image.Rows, image.Columns = SHAPE[1:]
    image.SamplesPerPixel = 1 if photometric == "MONOCHROME2" else 3
    image.PlanarConfiguration = 0
    image.BitsAllocated, image.BitsStored, image.HighBit = 8 * pixels.itemsize, bits, bits - 1
    image.PixelRepresentation = int(pixels.dtype.kind == "i")
    return image


def place(image, z):
    image.ImagePositionPatient = [1, 2, 4 + 3 * z]
    return image


def with_plane(image):
    image.ImageOrientationPatient, image.PixelSpacing = [1, 0, 0, 0, 1, 0], [0.7, 0.5]
    return image


def item(**attributes):
    dataset = pydicom.Dataset()
    dataset.update(attributes)
    return dataset


def write_dicom_pair(name, voxels, bits, syntax, encode, photometric="MONOCHROME2", expected=None):
    """Writes a folder of classic files and one enhanced file, both with the slices reversed."""

    def save(image, planes, path):
        frames = [encode(plane, bits) for plane in planes]
        if syntax.is_compressed:
            pieces = 1 if syntax == uid.RLELossless else 2
            image.PixelData = encapsulate(frames, fragments_per_frame=pieces, has_bot=False)
        else:
            image.PixelData = b"".join(frames)
        image["PixelData"].VR = "OB" if voxels.itemsize == 1 or syntax.is_compressed else "OW"
        pydicom.dcmwrite(path, image, enforce_file_format=True)

    Path(name).mkdir()
    for z, plane in enumerate(voxels):
        save(with_plane(place(dicom_image(voxels, bits, syntax, photometric), z)), [plane], f"{name}/{9 - z}")
    image = dicom_image(voxels, bits, syntax, photometric)
    image.NumberOfFrames = len(voxels)
    image.SharedFunctionalGroupsSequence = [
        item(
            PlaneOrientationSequence=[item(ImageOrientationPatient=[1, 0, 0, 0, 1, 0])],
            PixelMeasuresSequence=[item(PixelSpacing=[0.7, 0.5])],
        )
    ]
    depths = reversed(range(len(voxels)))
    image.PerFrameFunctionalGroupsSequence = [item(PlanePositionSequence=[place(item(), z)]) for z in depths]
    save(image, voxels[::-1], f"{name}.dcm")
    for path in [name, f"{name}.dcm"]:
        expect(path, voxels if expected is None else expected, affine=DICOM_AFFINE)


def write_luts():
    for name, syntax in ("lut-implicit", uid.ImplicitVRLittleEndian), ("lut", uid.ExplicitVRLittleEndian):
        voxels, table, real = noise("i2", bits=10), noise("u2", 700), []
        Path(name).mkdir()
        for z, plane in enumerate(voxels):
            image = with_plane(place(dicom_image(voxels, 16, syntax, "MONOCHROME2"), z))
            image.ModalityLUTSequence = [item()]
            image.ModalityLUTSequence[0].add_new("LUTDescriptor", "SS", [len(table), -300, 16])
            image.ModalityLUTSequence[0].add_new("LUTData", "OW", table.tobytes())
            image.add_new("PixelData", "OW", plane.tobytes())
            pydicom.dcmwrite(f"{name}/{z}", image, enforce_file_format=True)
            real.append(pydicom.pixels.apply_modality_lut(plane, image))
        expect(name, np.array(real))


def write_dicom():
    def unsigned(plane, bits):
        return plane.view(f"u{plane.itemsize}") & (1 << bits) - 1

    def rle(plane, bits):
        image = dicom_image(
            plane, bits, uid.ExplicitVRLittleEndian, "RGB" if plane.ndim == 3 else "MONOCHROME2"
        )
        image.compress(uid.RLELossless, plane, encoding_plugin="pydicom")
        return next(pydicom.encaps.generate_frames(image.PixelData, number_of_frames=1))

    def jpeg(predictor):
        return lambda plane, bits: imagecodecs.jpeg8_encode(
            unsigned(plane, bits), lossless=True, predictor=predictor, bitspersample=bits
        )

    encoders = {
        uid.ImplicitVRLittleEndian: lambda plane, _: plane.tobytes(),
        uid.DeflatedExplicitVRLittleEndian: lambda plane, _: plane.tobytes(),
        uid.ExplicitVRBigEndian: lambda plane, _: plane.byteswap().tobytes(),
        uid.RLELossless: rle,
        uid.JPEGLosslessSV1: jpeg(1),
        uid.JPEGLossless: jpeg(6),
        uid.JPEGLSLossless: lambda plane, bits: imagecodecs.jpegls_encode(unsigned(plane, bits)),
        uid.JPEG2000Lossless: lambda plane, bits: imagecodecs.jpeg2k_encode(
            plane, codecformat="j2k", reversible=True, bitspersample=bits, mct=False
        ),
        uid.HTJ2KLossless: lambda plane, _: imagecodecs.htj2k_encode(plane, reversible=True, rgb=False),
    }
    for syntax, encode in encoders.items():
        for dtype, bits in [("u1", 8), ("u2", 12), ("i2", 12), ("i2", 16), ("u2", 16)]:
            write_dicom_pair(
                f"{syntax.keyword}-{dtype}-{bits}", noise(dtype, bits=bits), bits, syntax, encode
            )
        write_dicom_pair(f"{syntax.keyword}-rgb", noise("u1", (*SHAPE, 3)), 8, syntax, encode, "RGB")

    def lossy(plane, bits):
        return imagecodecs.jpeg8_encode(plane, level=90, bitspersample=bits, subsampling="444")

    for syntax, voxels, bits, photometric in [
        (uid.JPEGBaseline8Bit, noise("u1"), 8, "MONOCHROME2"),
        (uid.JPEGExtended12Bit, noise("u2", bits=12), 12, "MONOCHROME2"),
        (uid.JPEGBaseline8Bit, noise("u1", (*SHAPE, 3)), 8, "YBR_FULL_422"),
    ]:
        decoded = np.array([imagecodecs.jpeg8_decode(lossy(plane, bits)) for plane in voxels])
        write_dicom_pair(f"lossy-{bits}-{photometric}", voxels, bits, syntax, lossy, photometric, decoded)
        cases[-1]["tolerance"] = cases[-2]["tolerance"] = 1
    # The streams are JFIF, which is luminance and chroma, whatever the header says.
    write_dicom_pair("jfif-rgb", voxels, 8, uid.JPEGBaseline8Bit, lossy, "RGB", decoded)
    cases[-1]["tolerance"] = cases[-2]["tolerance"] = 1


def write_pictures():
    grey, deep, colour = noise("u1"), noise("u2"), noise("u1", (*SHAPE, 3))

    def stack(name, ending, voxels, encode, decode=None, *options):
        Path(name).mkdir()
        files = [encode(plane) for plane in voxels]
        for z, content in enumerate(files):
            Path(f"{name}/s{z + 8}.{ending}").write_bytes(content)
        expect(name, np.array([decode(file) for file in files]) if decode else voxels, *options)

    def pillow(mode, kind, **settings):
        def encode(plane):
            out = io.BytesIO()
            Image.fromarray(plane).convert(mode).save(out, kind, **settings)
            return out.getvalue()

        return encode

    def shown(mode):
        return lambda file: np.asarray(Image.open(io.BytesIO(file)).convert(mode))

    for kind in ["png", "bmp"]:
        for mode, voxels, result in [
            ("1", grey, "L"),
            ("L", grey, "L"),
            ("RGB", colour, "RGB"),
            ("RGBA", colour, "RGB"),
        ]:
            stack(f"{kind}-{mode}", kind, voxels, pillow(mode, kind), shown(result))
    stack("png-LA", "png", grey, pillow("LA", "png"))
    stack("png-16", "png", deep, imagecodecs.png_encode)
    wide = noise("u2", (*SHAPE, 3))
    stack(
        "png-48",
        "png",
        wide,
        imagecodecs.png_encode,
        lambda f: imagecodecs.png_decode(f)[..., 1],
        "--channel=1",
    )
    for name, voxels in [("grey", grey), ("deep", deep), ("signed", noise("i2")), ("colour", colour)]:
        for form in ["jp2", "j2k"]:
            stack(
                f"{form}-{name}",
                form,
                voxels,
                partial(imagecodecs.jpeg2k_encode, codecformat=form, reversible=True),
            )
    for mode, voxels in [("L", grey), ("RGB", colour)]:
        for progressive in [False, True]:
            encode = pillow(mode, "jpeg", progressive=progressive, subsampling=0)
            stack(f"jpeg-{mode}-{progressive}", "jpg", voxels, encode, shown(mode))
            cases[-1]["tolerance"] = 1
    for method in [zipfile.ZIP_DEFLATED, zipfile.ZIP_BZIP2]:
        with zipfile.ZipFile(f"{method}.zip", "w", method) as archive:
            for path in Path("png-16").iterdir():
                archive.write(path)
        expect(f"{method}.zip", deep)


def write_metaimage():
    turn = np.array([[0.6, -0.8, 0], [0.8, 0.6, 0], [0, 0, 1]])
    affine = np.eye(4)
    affine[:3] = np.c_[turn * [0.5, 0.7, 3], [1, 2, 4]]
    for dtype in "u1 i1 i2 u2 i4 u4 i8 f4 f8 rgb".split():
        for ending, compress in [("mha", False), ("mha", True), ("mhd", False), ("mhd", True)]:
            voxels = noise("u1", (*SHAPE, 3)) if dtype == "rgb" else noise(dtype)
            image, path = SimpleITK.GetImageFromArray(voxels), f"meta-{dtype}-{compress}.{ending}"
            image.SetSpacing([0.5, 0.7, 3])
            image.SetOrigin([1, 2, 4])
            image.SetDirection(turn.ravel())
            SimpleITK.WriteImage(image, path, compress)
            expect(path, voxels, affine=affine.tolist())
    voxels = noise("i2", (3, *SHAPE))
    SimpleITK.WriteImage(SimpleITK.GetImageFromArray(voxels, isVector=False), "meta-4d.mha")
    expect("meta-4d.mha", voxels[2], "--time=2")


def write_odd_layouts():
    voxels = noise("u2", (2, *SHAPE))
    for axes in ["ZYXC", "CXYZ", "YXZC", "XCZY"]:
        for compression in [None, "zlib"]:
            path, array = f"{axes}-{compression}.tif", voxels.transpose(["CZYX".index(a) for a in axes])
            tifffile.imwrite(
                path,
                array,
                photometric="minisblack",
                compression=compression,
                byteorder=">",
                metadata={"axes": axes},
            )
            expect(path, voxels[1], "--channel=1")
    for block in [voxels[0], voxels[1, :2]]:
        tifffile.imwrite("appended.tif", block, append=True, photometric="minisblack")
    expect("appended.tif", voxels.reshape(-1, *SHAPE[1:])[:7], "--depth=files")
    for name, layout in [("strips", {"rowsperstrip": 16}), ("tiles", {"tile": (16, 32)})]:
        tifffile.imwrite(f"j2k-{name}.tif", voxels[0], compression="jpeg2000", **layout)
        expect(f"j2k-{name}.tif", voxels[0])
    for axis in [1, 2]:
        for encoding in ["raw", "gzip"]:
            kinds = ["list" if i == axis else "space" for i in range(4)]
            path = f"inner-{axis}-{encoding}.nrrd"
            nrrd.write(path, np.moveaxis(voxels.T, 3, axis), {"kinds": kinds, "encoding": encoding})
            expect(path, voxels[1], "--time=1")
    group = zarr.open_group("named.zarr", mode="w", zarr_format=2)
    group.create_array(
        "0", data=voxels[0], chunks=(2, 16, 16), chunk_key_encoding={"name": "v2", "separator": "/"}
    )
    axes = [{"name": name, "type": "space"} for name in ["plane", "row", "column"]]
    group.attrs["multiscales"] = [{"axes": axes, "datasets": [{"path": "0"}]}]
    metadata = json.loads(Path("named.zarr/0/.zarray").read_text())
    del metadata["dimension_separator"]
    Path("named.zarr/0/.zarray").write_text(json.dumps(metadata))
    expect("named.zarr", voxels[0])


def read_exports():
    for path in sorted(Path().glob("*.nii*")):
        image = nibabel.load(path)
        stored = np.asarray(image.dataobj.get_unscaled()).T
        if stored.dtype.names:
            stored = np.stack([stored[channel] for channel in "RGB"], axis=-1)
        scaling = [image.dataobj.slope, image.dataobj.inter]
        np.savez(f"{path}.npz", stored, affine=FLIP @ image.affine, scaling=scaling)
    for path in Path().glob("*.zarr"):
        group = zarr.open_group(path, mode="r")
        datasets = group.attrs["multiscales"][0]["datasets"]
        levels = [group[dataset["path"]][:] for dataset in datasets]
        steps = [
            [step[step["type"]][-3:] for step in level["coordinateTransformations"]] for level in datasets
        ]
        np.savez(f"{path}.npz", *[np.moveaxis(v, 0, -1) if v.ndim == 4 else v for v in levels], steps=steps)


def place_exports():
    for path in sorted(Path().glob("out-*")):
        image = SimpleITK.ReadImage(path)
        axes = image.GetDimension()
        affine = np.eye(4)
        affine[:axes, :axes] = np.reshape(image.GetDirection(), (axes, axes)) * image.GetSpacing()
        affine[:axes, 3] = image.GetOrigin()
        if path.suffix == ".tif":
            with tifffile.TiffFile(path) as file:
                stated = np.array(json.loads(file.pages[0].description)["pixel_grid"])
            assert np.allclose(np.linalg.norm(stated[:3, :2], axis=0), image.GetSpacing())
            affine = stated
        np.savez(f"placed-{path}.npz", values=SimpleITK.GetArrayFromImage(image), affine=affine)


if __name__ == "__main__":
    if sys.argv[1] == "write":
        for write in (
            write_nifti,
            write_nrrd,
            write_tiff,
            write_shuffled_ome,
            write_zarr,
            write_n5,
            write_precomputed,
            write_precomputed_encodings,
            write_zarr_filters,
            write_wide_stacks,
            write_dicom,
            write_luts,
            write_pictures,
            write_metaimage,
            write_odd_layouts,
        ):
            write()
        Path("cases.json").write_text(json.dumps(cases))
    elif sys.argv[1] == "place":
        place_exports()
    else:
        read_exports()
