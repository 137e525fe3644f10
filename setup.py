"""Builds the Python package's native module with the project's own CMake files.

Without the project's compiler, or with MICROTOME_NATIVE=0, the package is pure Python and reads through a gateway.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext


class BuildWithCMake(build_ext):  # type: ignore[misc, unused-ignore]  # Older setuptools has no types.
    def build_extension(self, ext: Extension) -> None:
        folder = Path(self.build_temp).resolve()
        options = [
            "-DMICROTOME_TESTS=OFF",
            f"-DPython_EXECUTABLE={sys.executable}",
            f"-DCMAKE_PREFIX_PATH={';'.join(sys.path)}",  # Where pip puts pybind11.
        ]
        subprocess.run(["cmake", "-S", Path(__file__).parent, "-B", folder, "-GNinja", *options], check=True)
        subprocess.run(["cmake", "--build", folder, "--target", "python_package"], check=True)
        target = Path(self.get_ext_fullpath(ext.name))
        self.mkpath(str(target.parent))
        self.copy_file(str(folder / "python/microtome" / target.name), str(target))


can_build = (
    sys.platform == "linux" and shutil.which("ninja") and any(map(shutil.which, ["clang++-19", "g++-14"]))
)
native = os.environ.get("MICROTOME_NATIVE", "1" if can_build else "0") != "0"

setup(
    ext_modules=[Extension("microtome._native", sources=[])] if native else [],
    cmdclass={"build_ext": BuildWithCMake},
    options={"build": {"build_base": "build/wheel"}},
)
