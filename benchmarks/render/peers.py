"""Times our 3-D view, VTK's and OSPRay's by turns, with the same voxels, camera, step and curve.

    micromamba create -p ENV -c conda-forge vtk-base ospray numpy pillow
    ENV/bin/python peers.py build/benchmarks/render_bench SCAN.nii OUT_DIR --enlarge 512

SCAN.nii is a CT in Hounsfield units. Times are the CPU of all threads, in ms. Ours includes coding the
pieces, and the client's work. OUT_DIR gets the pictures side by side: ours, VTK's, OSPRay's.
"""

import argparse
import ctypes
import json
import re
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import vtkmodules.all as vtk
from PIL import Image
from vtkmodules.util.numpy_support import numpy_to_vtk, vtk_to_numpy


@dataclass
class Shot:
    """Lengths are in millimetres. A row of `curve` is a value, an opacity for 1 mm, and a colour."""

    preset: str
    side: int
    pixel: float
    centre: Any
    eye: Any
    step: float
    curve: Any
    nearest: bool


def read_scan(path: Path, side: int) -> tuple[Any, Any]:
    """The voxels as [z, y, x], and their spacing. With a side, they are enlarged to a cube, with new noise."""
    reader = vtk.vtkNIFTIImageReader(file_name=str(path))
    reader.Update()
    image = reader.GetOutput()
    if side:
        resize = vtk.vtkImageResize(output_dimensions=(side, side, side))
        resize.SetInputData(image)
        resize.Update()
        image = resize.GetOutput()
    stored = vtk_to_numpy(image.GetPointData().GetScalars()).reshape(image.GetDimensions()[::-1])
    voxels = np.empty(stored.shape, np.int16)
    random = np.random.default_rng(1)
    for z, sheet in enumerate(stored):
        noise = random.normal(0, 8, sheet.shape) if side else 0
        voxels[z] = np.rint(sheet * (reader.GetRescaleSlope() or 1) + reader.GetRescaleIntercept() + noise)
    return voxels, np.array(image.GetSpacing())


class Vtk:
    """Its CPU ray caster, driven below the window so that it needs no display."""

    def __init__(self, voxels: Any, spacing: Any) -> None:
        image = vtk.vtkImageData(dimensions=voxels.shape[::-1], spacing=tuple(spacing))
        image.GetPointData().SetScalars(numpy_to_vtk(voxels.ravel()))
        self.mapper = vtk.vtkFixedPointVolumeRayCastMapper(
            auto_adjust_sample_distances=0, intermix_intersecting_geometry=0, number_of_threads=1
        )
        self.mapper.SetInputData(image)
        self.volume = vtk.vtkVolume(mapper=self.mapper)
        self.renderer = vtk.vtkRenderer()
        self.renderer.AddVolume(self.volume)
        self.light = vtk.vtkLight()
        self.renderer.AddLight(self.light)
        self.window = vtk.vtkGenericOpenGLRenderWindow()
        self.window.AddRenderer(self.renderer)

    def aim(self, shot: Shot) -> None:
        self.side = shot.side
        self.window.SetSize(shot.side, shot.side)
        camera = self.renderer.GetActiveCamera()
        for thing in (camera, self.light):
            thing.SetPosition(*(shot.centre + 1000 * shot.eye))
            thing.SetFocalPoint(*shot.centre)
        camera.SetViewUp(0, 0, 1)
        camera.ParallelProjectionOn()
        camera.SetParallelScale(shot.pixel * shot.side / 2)
        camera.SetClippingRange(400, 1600)
        maximum = shot.preset == "maximum"
        opacity, colour = vtk.vtkPiecewiseFunction(), vtk.vtkColorTransferFunction()
        for value, share, *rgb in shot.curve:
            opacity.AddPoint(value, share)
            colour.AddRGBPoint(value, *((1, 1, 1) if maximum else rgb))
        look = vtk.vtkVolumeProperty(ambient=0.2, diffuse=0.8, specular=0.08, specular_power=16)
        look.SetShade(not maximum)
        look.SetInterpolationType(0 if shot.nearest else 1)
        look.SetScalarOpacity(opacity)
        look.SetColor(colour)
        self.volume.SetProperty(look)
        self.mapper.SetBlendMode(int(maximum))
        self.mapper.SetSampleDistance(shot.step)

    def draw(self) -> None:
        self.mapper.PerImageInitialization(self.renderer, self.volume, 0, [0.0] * 3, [0.0] * 3, [0] * 6)
        self.mapper.PerVolumeInitialization(self.renderer, self.volume)
        self.mapper.PerSubVolumeInitialization(self.renderer, self.volume, 0)
        self.mapper.RenderSubVolume()

    def picture(self) -> Any:
        cast = self.mapper.GetRayCastImage()
        address = int(cast.GetImage().split("_")[1], 16)
        shape = (*cast.GetImageMemorySize()[::-1], 4)
        words = np.ctypeslib.as_array(ctypes.cast(address, ctypes.POINTER(ctypes.c_uint16)), shape)
        (left, bottom), (width, height) = cast.GetImageOrigin(), cast.GetImageInUseSize()
        picture = np.zeros((self.side, self.side, 4), np.uint8)
        part = picture[bottom : bottom + height, left : left + width]
        part[:] = (words[: part.shape[0], : part.shape[1]] >> 7).clip(0, 255)
        return picture[::-1]


class Ospray:
    """Its `scivis` renderer, through the C interface."""

    def __init__(self, voxels: Any, spacing: Any) -> None:
        self.library = ctypes.CDLL(f"{sys.prefix}/lib/libospray.so", ctypes.RTLD_GLOBAL)
        header = Path(sys.prefix, "include/ospray/OSPEnums.h").read_text()
        self.types: dict[str, int] = {}
        number = 0
        listed = header[header.index("OSP_VOID_PTR") : header.index("OSP_UNKNOWN =")]
        for name, value in re.findall(r"^ +OSP_(\w+)(?: = ([^,]+))?", listed, re.MULTILINE):
            number = sum(int(term, 0) for term in value.split("+")) if value else number + 1
            self.types[name] = number
        self.library.ospInit(
            ctypes.byref(ctypes.c_int(2)), (ctypes.c_char_p * 2)(b"", b"--osp:num-threads=1")
        )
        self.kept: list[Any] = []
        self.spacing = spacing
        self.volume = self.make(
            "Volume", b"structuredRegular", data=self.share(voxels, "SHORT", 3), gridSpacing=spacing
        )

    def call(self, name: str, *arguments: Any) -> ctypes.c_void_p:
        function = getattr(self.library, "osp" + name)
        function.restype = ctypes.c_void_p
        return ctypes.c_void_p(function(*arguments))

    def share(self, array: Any, kind: str, axes: int = 1) -> tuple[str, Any]:
        self.kept.append(array)
        counts = [*array.shape[:axes][::-1], 1, 1][:3]
        layout = [ctypes.c_int64(number) for count in counts for number in (count, 0)]
        return "DATA", self.call(
            "NewSharedData", ctypes.c_void_p(array.ctypes.data), self.types[kind], *layout, None, None
        )

    def listing(self, handle: ctypes.c_void_p, kind: str) -> tuple[str, Any]:
        return self.share(np.array([handle.value], np.uint64), kind)

    def make(self, kind: str, *arguments: Any, **settings: Any) -> ctypes.c_void_p:
        """A setting is a type's name and a C value, or else floats."""
        handle = self.call("New" + kind, *arguments)
        for key, setting in settings.items():
            if isinstance(setting, tuple):
                name, value = setting
            else:
                floats = np.atleast_1d(setting)
                name, value = (
                    f"VEC{floats.size}F" if floats.size > 1 else "FLOAT",
                    (ctypes.c_float * floats.size)(*floats),
                )
            self.call("SetParam", handle, key.encode(), self.types[name], ctypes.byref(value))
        self.call("Commit", handle)
        return handle

    def aim(self, shot: Shot) -> None:
        values = np.linspace(-1024, 3071, 4096)
        opacity, *colour = (np.interp(values, shot.curve[:, 0], column) for column in shot.curve.T[1:])
        density = -np.log1p(-opacity.clip(max=1 - 1e-9))  # Even a short step is then opaque.
        curve = self.make(
            "TransferFunction",
            b"piecewiseLinear",
            color=self.share(np.stack(colour, 1).astype(np.float32), "VEC3F"),
            opacity=self.share((density / density.max()).astype(np.float32), "FLOAT"),
            value=("BOX1F", (ctypes.c_float * 2)(values[0], values[-1])),
        )
        model = self.make(
            "VolumetricModel",
            self.volume,
            transferFunction=("TRANSFER_FUNCTION", curve),
            densityScale=density.max(),
            gradientShadingScale=1,
        )
        instance = self.make("Instance", self.make("Group", volume=self.listing(model, "VOLUMETRIC_MODEL")))
        light = self.make("Light", b"distant", direction=-shot.eye, intensity=3)
        # Its step is the distance to the next cell, over the sampling rate.
        rate = (self.spacing / np.abs(shot.eye).clip(1e-9)).min() / shot.step
        self.side = shot.side
        self.scene = (
            self.call("NewFrameBuffer", shot.side, shot.side, 1, 1),  # RGBA8, and only colour.
            self.make("Renderer", b"scivis", volumeSamplingRate=rate),
            self.make(
                "Camera",
                b"orthographic",
                position=shot.centre + 1000 * shot.eye,
                direction=-shot.eye,
                up=[0, 0, 1],
                height=shot.pixel * shot.side,
            ),
            self.make(
                "World", instance=self.listing(instance, "INSTANCE"), light=self.listing(light, "LIGHT")
            ),
        )

    def draw(self) -> None:
        self.call("Wait", self.call("RenderFrame", *self.scene), 100000)  # Until the task has finished.

    def picture(self) -> Any:
        pixels = ctypes.cast(self.call("MapFrameBuffer", self.scene[0], 1), ctypes.POINTER(ctypes.c_uint8))
        return np.ctypeslib.as_array(pixels, (self.side, self.side, 4))[::-1].copy()


def compare(
    options: argparse.Namespace, ours: Any, peers: dict[str, Any], preset: str, size: Any, spacing: Any
) -> None:
    eye = np.array(options.eye) / np.linalg.norm(options.eye)
    pixel = (size * spacing).max() / options.side / options.zoom
    path = options.out / "ours.rgba"

    def draw() -> Any:
        print(preset, *eye, options.side, pixel, options.step, 0, 1, path, file=ours.stdin, flush=True)
        return json.loads(ours.stdout.readline())

    report = draw()
    step = np.linalg.norm(np.array(report["step"]) / 2**24 * spacing)
    shot = Shot(
        preset,
        options.side,
        pixel,
        (size - 1) / 2 * spacing,
        eye,
        float(step),
        np.array(report["curve"]),
        report["nearest"],
    )
    for peer in peers.values():
        peer.aim(shot)
        peer.draw()  # The first frame also prepares gradients and bounds.
    times: dict[str, list[int]] = {name: [] for name in ["ours", *peers]}
    for _ in range(options.turns):
        report = draw()
        times["ours"].append(round(report["node_ms"] + report["fold_ms"] + report["warp_ms"]))
        for name, peer in peers.items():
            start = time.process_time()
            peer.draw()
            times[name].append(round(1000 * (time.process_time() - start)))
    pictures = [np.fromfile(path, np.uint8).reshape(options.side, options.side, 4)]
    path.unlink()
    print(preset, times["ours"], {key: report[key] for key in report if key not in ("curve", "step")})
    for name, peer in peers.items():
        pictures.append(peer.picture())
        ratios = np.round(np.array(times[name]) / times["ours"], 1)
        apart = np.abs(pictures[-1][..., 3].astype(int) - pictures[0][..., 3]).mean()
        if apart > 8:
            raise SystemExit(f"{name} drew another picture, so its times mean nothing")
        print(
            f"  {name} {times[name]}, over ours {ratios}; mean opacity apart {apart:.2f} of 255", flush=True
        )
    Image.fromarray(np.hstack(pictures)[..., :3]).save(options.out / f"{options.scan.stem}-{preset}.png")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    for name in ("bench", "scan", "out"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--enlarge", type=int, default=0, help="to a cube of this side")
    parser.add_argument("--side", type=int, default=1024)
    parser.add_argument("--zoom", type=float, default=1)
    parser.add_argument("--step", type=float, default=1, help="in voxels")
    parser.add_argument("--eye", type=float, nargs=3, default=[0.5, -0.8, 0.33])
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--presets", nargs="+", default=["bone", "skin", "translucent", "maximum"])
    parser.add_argument("--target", default="best", help="our instruction set: best, avx2 or sse4")
    options = parser.parse_args()
    options.out.mkdir(parents=True, exist_ok=True)
    voxels, spacing = read_scan(options.scan, options.enlarge)
    size = np.array(voxels.shape[::-1])
    peers = {"VTK": Vtk(voxels, spacing), "OSPRay": Ospray(voxels, spacing)}
    with tempfile.NamedTemporaryFile() as raw:
        voxels.tofile(raw.name)
        command = [str(word) for word in (options.bench, raw.name, *size, *spacing, options.target)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as ours:
            for preset in options.presets:
                able = {"VTK": peers["VTK"]} if preset == "maximum" else peers
                compare(options, ours, able, preset, size, spacing)


if __name__ == "__main__":
    main()
