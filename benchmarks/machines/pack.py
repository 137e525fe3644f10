#!/usr/bin/python3
"""Fills a folder with all that a run on many machines needs, beside Python and this system's C library.

On an existing folder it replaces the programs that it is given, and keeps the keys and the other builds.
"""

import argparse
import re
import shutil
import subprocess
from pathlib import Path

C_LIBRARY = re.compile(r"lib(c|m|dl|rt|pthread|resolv)\.so")


def place(source: Path, target: Path) -> None:
    target.parent.mkdir(parents=True, exist_ok=True)
    target.unlink(missing_ok=True)  # It may be running.
    shutil.copy2(source, target)


def place_program(source: Path, target: Path, libraries: Path) -> None:
    place(source, target)
    linked = subprocess.run(["ldd", source], capture_output=True, text=True).stdout
    for name, path in re.findall(r"(\S+) => (/\S+)", linked):
        if not C_LIBRARY.match(name):
            place(Path(path), libraries / name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("builds", nargs="+", metavar="NAME=PROGRAM", help="Each build's `microtome`")
    parser.add_argument("--hosts", required=True, help="The machines' names, with {} for the index")
    parser.add_argument("--etcd", type=Path, required=True)
    parser.add_argument("--computed-disks", action="store_true", help="For `step.py --computed`")
    parser.add_argument(
        "--apart", action="append", default=[], metavar="NAME", help="This build gets a cluster of its own"
    )
    arguments = parser.parse_args()
    folder: Path = arguments.folder
    builds = dict(build.split("=", 1) for build in arguments.builds)
    zstd = shutil.which("zstd")
    if zstd is None:
        raise SystemExit("the program zstd is needed, to read the clients' histories")
    programs = {f"builds/{name}/microtome": program for name, program in builds.items()}
    for target, source in (programs | {"zstd": zstd, "etcd": arguments.etcd}).items():
        place_program(Path(source), folder / target, folder / "lib")
    for script in Path(__file__).parent.glob("*.py"):
        place(script, folder / script.name)
    founders = {folder: next(iter(builds.values()))}
    founders |= {folder / "apart" / name: builds[name] for name in arguments.apart}
    seeds = ",".join(arguments.hosts.format(index) for index in range(3))
    for cluster, founder in founders.items():
        if not (cluster / "keys").exists():
            init = [founder, "init", "--dir", cluster / "keys", "--seed", seeds]
            init += ["--computed-disks"] if arguments.computed_disks else []
            subprocess.run(init, check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
