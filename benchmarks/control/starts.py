"""Times two starts that grow with the archive: a new controller's load of the catalog, and a node's until it serves.

python3 benchmarks/control/starts.py DIR PROGRAM... [--entries 1000000] [--versions 100000] [--turns 3]

One cluster has four nodes, and entries that were planted in its catalog alone. In the other, a node has tiny planted scans with
their commit records. They stay in DIR for later runs, and take about 10 GB. It needs build/benchmarks/catalog_bench.
"""

import argparse
import contextlib
import re
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

PLANTER = Path(__file__).parents[2] / "build/benchmarks/catalog_bench"
PATIENCE_S = 200


def start(*words: object) -> "subprocess.Popen[bytes]":
    return subprocess.Popen([str(word) for word in words], stdout=subprocess.DEVNULL)


def run(*words: object) -> None:
    assert start(*words).wait() == 0


@contextlib.contextmanager
def starting(program: Path, cluster: Path) -> Iterator[None]:
    for log in cluster.glob("node-*/node.log"):
        log.unlink()
    up = start(program, "up", "--dir", cluster)
    try:
        yield
    finally:
        up.terminate()
        up.wait()
        run(program, "down", "--dir", cluster)


def await_line(cluster: Path, logs: str, pattern: str) -> str:
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        if found := re.search(pattern, "".join(log.read_text() for log in cluster.glob(logs))):
            return found[0]
        time.sleep(0.05)
    raise TimeoutError(pattern)


def time_node(program: Path, cluster: Path) -> str:
    with starting(program, cluster):
        began = time.monotonic()
        await_line(cluster, "node-0/node.log", "serves on")
        return f"a node served after {time.monotonic() - began:.1f} s"


def time_controller(program: Path, cluster: Path) -> str:
    """The search is one that only the controller can answer without reading every entry."""
    with starting(program, cluster):
        await_line(cluster, "node-*/node.log", "elected controller")
        elected = time.monotonic()
        while start(program, "--cluster", cluster, "ls", "--where", "study_uid=absent").wait() != 0:
            assert time.monotonic() < elected + PATIENCE_S
        searched_s = time.monotonic() - elected
        loaded = await_line(cluster, "node-*/node.log", r"the controller loaded .* s")
        return f"{loaded}, and a search was answered {searched_s:.1f} s after its election"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--entries", type=int, default=1_000_000)
    parser.add_argument("--versions", type=int, default=100_000)
    parser.add_argument("--turns", type=int, default=3)
    options = parser.parse_args()
    catalog, disks = options.dir / "catalog", options.dir / "disks"
    if not options.dir.exists():
        options.dir.mkdir()
        first, shape = (
            options.programs[0],
            ("--disks", 8, "--cache-mb", 16, "--threads", 4, "--tls", "--no-gateway"),
        )
        run(first, "up", "--dir", disks, "--nodes", 2, *shape)
        run(first, "down", "--dir", disks)
        planter = start(PLANTER, disks, "plant", options.versions, 0)
        run(first, "up", "--dir", catalog, "--nodes", 4, *shape)
        try:
            run(PLANTER, catalog, "entries", options.entries)
        finally:
            run(first, "down", "--dir", catalog)
        assert planter.wait() == 0
    for _ in range(options.turns):
        for program in options.programs:
            print(f"{program}: {time_node(program, disks)}; {time_controller(program, catalog)}", flush=True)


if __name__ == "__main__":
    main()
