"""Times VTK's vtkImageReslice beside Microtome's kernel, with the volume in RAM.

    micromamba create -y -p peers-vtk -c conda-forge vtk-base numpy
    peers-vtk/bin/python benchmarks/peers/vtk.py build/benchmarks/kernel_bench [--cores N]

Both cut 1024 x 1024 trilinear slices and 32-sample maximum slabs of 16-bit voxels, one voxel a pixel,
in random orientations, wholly inside the volume. Each core cuts slices of its own. It needs 7 GB of memory.
"""

import argparse
import multiprocessing
import statistics
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from typing import Any

import numpy as np
from vtkmodules.util.numpy_support import numpy_to_vtk, vtk_to_numpy
from vtkmodules.vtkCommonCore import vtkSMPTools, vtkVersion
from vtkmodules.vtkCommonDataModel import vtkImageData
from vtkmodules.vtkImagingCore import vtkImageReslice

SIDE = 1500
PIXELS = 1024
SLAB_SAMPLES = 32


@cache
def shared_volume() -> Any:
    sheet = np.random.default_rng(1).integers(1, 4096, SIDE * SIDE, dtype=np.uint16)
    volume = vtkImageData()
    volume.SetDimensions(SIDE, SIDE, SIDE)
    volume.GetPointData().SetScalars(numpy_to_vtk(np.tile(sheet, SIDE)))
    return volume


def vtk_cpu_ms(samples: int, turns: int, seed: int) -> float:
    random = np.random.default_rng(seed)
    reslice = vtkImageReslice()
    reslice.SetInputData(shared_volume())
    reslice.SetEnableSMP(False)
    reslice.SetNumberOfThreads(1)
    reslice.SetInterpolationModeToLinear()
    reslice.SetOutputSpacing(1, 1, 1)
    reslice.SetOutputOrigin(-PIXELS / 2, -PIXELS / 2, 0)
    reslice.SetOutputExtent(0, PIXELS - 1, 0, PIXELS - 1, 0, 0)
    reslice.SetResliceAxesOrigin(SIDE / 2, SIDE / 2, SIDE / 2)
    reslice.SetSlabModeToMax()
    reslice.SetSlabNumberOfSlices(samples)
    times = []
    for _ in range(turns):
        axes = np.linalg.qr(random.normal(size=(3, 3)))[0]
        reslice.SetResliceAxesDirectionCosines(*axes.flatten().tolist())
        start = time.process_time()
        reslice.Update()
        times.append(time.process_time() - start)
        if not vtk_to_numpy(reslice.GetOutput().GetPointData().GetScalars()).all():
            raise SystemExit("a slice left the volume")
    return 1000 * statistics.mean(times)


def microtome_cpu_ms(kernel_bench: str, case: str, cores: int) -> tuple[float, float]:
    """The time to plan, cut and code a slice; and the time with the client's merge too."""
    command = [kernel_bench, case, "--seconds", "2", "--pool-mib", "2048", "--threads", str(cores)]
    # The last row is what a client asks for: pieces, if the case has them.
    row = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()[-1]
    plan, cut, _, total = (float(cell) for cell in row.split()[3:7])
    return plan + cut, total


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kernel_bench", help="the path of the built kernel_bench")
    parser.add_argument("--cores", type=int, default=1, help="how many to keep busy")
    arguments = parser.parse_args()
    vtkSMPTools.SetBackend("Sequential")
    shared_volume()  # Before the workers fork, so that there is one copy.
    for name, case, samples, turns in (("slice", "1024", 1, 40), ("slab", "slab-max", SLAB_SAMPLES, 6)):
        with ProcessPoolExecutor(arguments.cores, multiprocessing.get_context("fork")) as pool:
            theirs = statistics.mean(pool.map(partial(vtk_cpu_ms, samples, turns), range(arguments.cores)))
        cut, total = microtome_cpu_ms(arguments.kernel_bench, case, arguments.cores)
        print(
            f"{name}: VTK {vtkVersion.GetVTKVersion()} {theirs:.1f} ms; "
            f"Microtome {cut:.2f} ms ({theirs / cut:.1f} times less), "
            f"{total:.2f} ms with the merge ({theirs / total:.1f} times less)"
        )


if __name__ == "__main__":
    main()
