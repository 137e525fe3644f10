"""Times two starts that grow with the archive: a new controller's load of the catalog, and a node's until it serves.

python3 benchmarks/control/starts.py DIR PROGRAM... [--entries 1000000] [--versions 100000] [--turns 3]

One cluster has four nodes, and entries that were planted in its catalog alone. In the other, a node has tiny planted scans with
their commit records. They stay in DIR for later runs, and take about 10 GB. It needs build/benchmarks/catalog_bench.
"""

import argparse
import re
import subprocess
import time
from pathlib import Path

PLANTER = Path(__file__).parents[2] / "build/benchmarks/catalog_bench"
PATIENCE_S = 200


def start(*words: object) -> "subprocess.Popen[bytes]":
    return subprocess.Popen([str(word) for word in words], stdout=subprocess.DEVNULL)


def run(*words: object) -> None:
    assert start(*words).wait() == 0


def await_line(program: Path, cluster: Path, logs: str, pattern: str) -> tuple[str, float]:
    """Starts the cluster. Returns the first match in its logs, and the seconds until then."""
    for log in cluster.glob("node-*/node.log"):
        log.unlink()
    began = time.monotonic()
    up = start(program, "up", "--dir", cluster)
    try:
        while time.monotonic() < began + PATIENCE_S:
            if found := re.search(pattern, "".join(log.read_text() for log in cluster.glob(logs))):
                return found[0], time.monotonic() - began
            time.sleep(0.05)
        raise TimeoutError(pattern)
    finally:
        up.terminate()
        up.wait()
        run(program, "down", "--dir", cluster)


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
            _, serves_s = await_line(program, disks, "node-0/node.log", "serves on")
            loaded, _ = await_line(program, catalog, "node-*/node.log", r"the controller loaded .* s")
            print(f"{program}: a node served after {serves_s:.1f} s, and {loaded}", flush=True)


if __name__ == "__main__":
    main()
