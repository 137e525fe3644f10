"""Writes and reads scans with time points and channels through other projects' libraries.

`write` lists in cases.json what each file of the working folder must be stored as, and `read` saves what they
find in each export. Arrays are t, c, z, y, x.
"""

import itertools
import json
import sys
from pathlib import Path

import nibabel
import nrrd
import numpy as np
import SimpleITK
import tensorstore
import tifffile
import zarr

VOXELS = np.random.default_rng(56).integers(0, 4000, (3, 2, 35, 9, 11), dtype=np.uint16)
NAMED = {"names": ["DAPI", "A & B"], "colours": ["#0000ff", "#ff8000"]}
cases = []


def expect(path, voxels=VOXELS, **facts):
    np.save(f"{len(cases)}.npy", voxels)
    cases.append({"path": str(path), **facts})


def write_nifti():
    for path, voxels in ("a.nii", VOXELS), ("a.nii.gz", VOXELS), ("t.nii.gz", VOXELS[:, :1]):
        image = nibabel.Nifti1Image(voxels.transpose(4, 3, 2, 0, 1).squeeze(), np.eye(4))
        image.header.set_xyzt_units("mm", "msec")
        image.header["pixdim"][4] = 720
        nibabel.save(image, path)
        expect(path, voxels, times=[0, 0.72, 1.44])
    wide = VOXELS[:, :1] % 200 * np.array([1, 1, -0.5]).reshape(3, 1, 1, 1, 1)  # Only the last needs floats.
    nibabel.save(nibabel.Nifti1Image(wide[:, 0].T, np.eye(4)), "wide.nii.gz")
    expect("wide.nii.gz", wide)
    for name in "example4d.nii.gz", "functional.nii", "example_nifti2.nii.gz":  # Real scans.
        path = Path(nibabel.__file__).parent / "tests/data" / name
        expect(path, nibabel.load(path).dataobj.get_unscaled().T[:, None])


def write_itk():
    series = SimpleITK.JoinSeries([SimpleITK.GetImageFromArray(each) for each in VOXELS[:, 0]])
    vectors = SimpleITK.GetImageFromArray(np.moveaxis(VOXELS[0], 0, -1), isVector=True)
    for ending, compress in itertools.product(["nrrd", "mha", "nii"], [False, True]):
        for name, image, voxels in ("t", series, VOXELS[:, :1]), ("c", vectors, VOXELS[:1]):
            SimpleITK.WriteImage(image, path := f"itk-{name}-{compress}.{ending}", compress)
            expect(path, voxels)
    header = {"kinds": ["list", "domain", "domain", "domain"], "labels": ["time", "", "", ""]}
    nrrd.write("slicer.seq.nrrd", np.moveaxis(VOXELS[:, 0], 0, -1), header, index_order="C")
    expect("slicer.seq.nrrd", VOXELS[:, :1])


def write_tiff():
    ome = {
        "TimeIncrement": 2,
        "TimeIncrementUnit": "min",
        "Channel": {"Name": ["DAPI", "A & B"], "Color": [65535, -8388353]},
    }
    for axes in "TCZYX", "ZTCYX", "CZTYX":
        moved = VOXELS.transpose(["TCZYX".index(axis) for axis in axes])
        tifffile.imwrite(
            f"{axes}.ome.tif",
            moved,
            photometric="minisblack",
            compression="zlib",
            metadata={"axes": axes, **ome},
        )
        expect(f"{axes}.ome.tif", times=[0, 120, 240], **NAMED)
    tifffile.imwrite(
        "imagej.tif", VOXELS.swapaxes(1, 2), imagej=True, metadata={"axes": "TZCYX", "finterval": 0.5}
    )
    expect("imagej.tif", times=[0, 0.5, 1])
    for folder in "slices", "stacks":
        Path(folder).mkdir()
        expect(folder)
    for t, c in np.ndindex(VOXELS.shape[:2]):
        tifffile.imwrite(f"stacks/embryo_t{t:03}_ch{c}.tif", VOXELS[t, c])
        for z, plane in enumerate(VOXELS[t, c]):
            tifffile.imwrite(f"slices/embryo_t{t:03}_z{z:03}_ch{c}.tif", plane)


def write_chunks():
    axes = [{"name": "t", "type": "time", "unit": "millisecond"}, {"name": "c", "type": "channel"}]
    axes += [{"name": name, "type": "space", "unit": "micrometer"} for name in "zyx"]
    level = {"path": "0", "coordinateTransformations": [{"type": "scale", "scale": [250, 1, 2, 1, 1]}]}
    omero = {"channels": [{"label": "DAPI", "color": "0000FF"}, {"label": "A & B", "color": "FF8000"}]}
    for version, chunks in (2, (1, 1, 16, 8, 8)), (3, (2, 2, 16, 8, 8)):
        group = zarr.open_group(f"v{version}.zarr", mode="w", zarr_format=version)
        group.create_array("0", data=VOXELS, chunks=chunks)
        ome = {"multiscales": [{"axes": axes, "datasets": [level]}], "omero": omero}
        group.attrs.update(ome if version == 2 else {"ome": ome})
        expect(f"v{version}.zarr", times=[0, 0.25, 0.5], **NAMED)
    metadata = {"axes": list("xyzct"), "blockSize": [8, 8, 16, 1, 1], "compression": {"type": "gzip"}}
    spec = {"driver": "n5", "kvstore": {"driver": "file", "path": "a.n5"}, "metadata": metadata}
    tensorstore.open(spec, create=True, dtype="uint16", shape=VOXELS.T.shape).result()[...] = VOXELS.T
    expect("a.n5")


def read():
    nifti, group = nibabel.load("all.nii.gz"), zarr.open_group("all.zarr", mode="r")
    image = group.attrs["multiscales"][0]
    np.savez(
        "found.npz",
        nifti=np.asarray(nifti.dataobj).transpose(3, 4, 2, 1, 0),
        nrrd=nrrd.read("all.nrrd", index_order="C")[0],
        zarr=group["0"][...],
        itk=np.moveaxis(SimpleITK.GetArrayFromImage(SimpleITK.ReadImage("channel.nrrd")), -1, 0),
        steps=[nifti.header.get_zooms()[3], image["datasets"][0]["coordinateTransformations"][0]["scale"][0]],
        units=[nifti.header.get_xyzt_units()[1], image["axes"][0]["unit"]],
        names=[each["label"] for each in group.attrs["omero"]["channels"]],
    )


if sys.argv[1] == "read":
    read()
else:
    for write in write_nifti, write_itk, write_tiff, write_chunks:
        write()
    Path("cases.json").write_text(json.dumps(cases))
