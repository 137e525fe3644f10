"""Measures what the start of a rack's repair costs the nodes, and how long it holds up the controller's node.

python3 benchmarks/repair_start.py build/bin/microtome DIR [--nodes 36] [--voter] [--spinners 2]

Run it as root on at least four cores, in a network namespace of its own, whose counts of connections it reads. DIR
must be new. The controller's node and its etcd get two cores, and the other nodes share the rest. Small slices are
asked of that node alone, so no hedge hides a wait. `--voter` takes a rack that has one of the catalog's voters.
`--spinners` keeps the controller's cores full with so many loops at the serving threads' priority. `--spare-voters`
puts the other voters on those cores too, so that opens do not wait for the crowded ones.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests/system"))
import protocol

SIDE = 2800
EXTENTS_IN_A_LAYER = (SIDE // 32) ** 2
MISSING = 0xFFFFFFFF
LOST_AFTER_S = 8

Waits = list[tuple[float, float]]  # When each request began, and how many ms it took.


def connections_opened() -> int:
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in line
    )
    counts = dict(zip(names, values, strict=True))
    return int(counts["ActiveOpens"]) - int(counts["AttemptFails"])


def cpu_ms(pid: int) -> float:
    return 1000 * time.clock_gettime(~pid << 3 | 2)


def resident_mb(pid: int) -> float:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") / 1e6


def family(pid: int) -> list[int]:
    """A node, and its etcd if it has one."""
    children = " ".join(file.read_text() for file in Path(f"/proc/{pid}/task").glob("*/children"))
    return [pid, *map(int, children.split())]


def pin(pid: int, cores: list[int]) -> None:
    for process in family(pid):
        for thread in Path(f"/proc/{process}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)


def probe(folder: Path, node: int, depth: int, opens: bool, until: float) -> Waits:
    """Asks one node for a tile, or to open a scan, again and again. It never waits for a core itself."""
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    cluster = SimpleNamespace(dir=folder)
    record = protocol.record_of(cluster, "scan-0", node)
    info = SimpleNamespace(dims=(SIDE, SIDE, depth), type="uint8", levels=record["info"]["levels"])
    plane = {"origin": (0, 0, 5), "u": (1, 0, 0), "v": (0, 1, 0), "size": (SIDE, SIDE)}
    flags = protocol.CALLS_ONLY if opens else b""
    with protocol.connect(cluster, node, flags=flags) as link, link.makefile("rb") as stream:

        def holds(extent: int) -> bool:
            link.sendall(protocol.ask(extent, "slice", "scan-0", record["nonce"], info, plane, [extent]))
            outcome, body = protocol.read_answer(stream)
            return outcome == "served" and struct.unpack_from("<I", body, body[4] + 4)[0] != MISSING

        def can_open() -> bool:
            return "record" in protocol.call_on(
                link, stream, "scan.open", {"name": "scan-0", "format_level": 2}
            )

        request = can_open if opens else partial(holds, next(filter(holds, range(EXTENTS_IN_A_LAYER))))
        waits = []
        while (began := time.monotonic()) < until:
            assert request()
            waits.append((began, 1000 * (time.monotonic() - began)))
            time.sleep(0.05 if opens else 0.002)
    return waits


@contextlib.contextmanager
def spinning(count: int, cores: list[int]) -> Iterator[None]:
    spinners = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(count)]
    try:
        for spinner in spinners:
            os.sched_setaffinity(spinner.pid, cores)
        yield
    finally:
        for spinner in spinners:
            spinner.kill()
            spinner.wait()


def describe(waits: Waits, start: float, end: float) -> str:
    some = sorted(ms for at, ms in waits if start <= at < end)
    return f"p50 {some[len(some) // 2]:.2f} ms, p99 {some[len(some) * 99 // 100]:.1f}, longest {some[-1]:.1f}"


def measure(options: argparse.Namespace, folder: Path) -> None:
    def run(*words: object) -> str:
        command = [options.program, "--cluster", folder, *map(str, words)]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=words[0] != "status").stdout

    def elections() -> int:
        return sum(log.read_text().count("elected controller") for log in folder.glob("node-*/node.log"))

    sizes = [
        "--nodes",
        options.nodes,
        "--racks",
        options.racks,
        "--disks",
        1,
        "--cache-mb",
        8,
        "--threads",
        2,
    ]
    run("up", "--dir", folder, *sizes, "--tls", "--no-gateway", "--replace-after-s", LOST_AFTER_S)
    run("settings", "--lost-after-s", LOST_AFTER_S)
    with (blank := options.dir / "blank.raw").open("wb") as file:
        file.truncate(SIDE * SIDE * options.depth)
    for scan in range(options.scans):
        run(
            "ingest",
            blank,
            "--type",
            "uint8",
            "--dims",
            f"{SIDE},{SIDE},{options.depth}",
            "--name",
            f"scan-{scan}",
        )
    status = json.loads(run("status", "--json"))
    nodes: list[Any] = status["nodes"]
    controller = nodes[status["controller"]]
    with_voters = {node["rack"] for node in nodes if node["address"] in status["catalog_health"]["running"]}
    rack = max(
        {n["rack"] for n in nodes if (n["rack"] in with_voters) == options.voter} - {controller["rack"]}
    )
    others = [node["pid"] for node in nodes if node["rack"] != rack and node is not controller]
    cores = sorted(os.sched_getaffinity(0))
    for node in nodes:
        spared = node is controller or (options.spare_voters and len(family(node["pid"])) > 1)
        pin(node["pid"], cores[:2] if spared else cores[2:])
    os.sched_setaffinity(0, cores[2:])

    elected, killed_at = elections(), time.monotonic() + 2
    calm_at, repair_at = killed_at + 2, killed_at + LOST_AFTER_S - 1
    end_at = repair_at + options.seconds
    with spinning(options.spinners, cores[:2]), ProcessPoolExecutor(2) as pool:
        asked = [
            pool.submit(probe, folder, controller["id"], options.depth, opens, end_at)
            for opens in (False, True)
        ]
        time.sleep(killed_at - time.monotonic())
        for pid in (pid for node in nodes if node["rack"] == rack for pid in family(node["pid"])):
            os.kill(pid, signal.SIGKILL)
        marks = []
        for moment in (calm_at, repair_at, end_at):
            time.sleep(moment - time.monotonic())
            marks.append((connections_opened(), sum(map(cpu_ms, others))))
        slices, opens = (each.result() for each in asked)
    (_, cpu_calm), (opened_before, cpu_before), (opened, cpu) = marks
    opened -= opened_before
    cpu -= cpu_before + (cpu_before - cpu_calm) * options.seconds / (repair_at - calm_at)
    print(
        f"a node opened {opened / (len(others) + 1):.1f} connections, and used {cpu / len(others):.0f} ms more CPU"
    )
    print("slices before the repair:", describe(slices, calm_at, repair_at))
    print("slices in the repair:", describe(slices, repair_at, end_at))
    print("opens in the repair:", describe(opens, repair_at, end_at))
    usual_mb = statistics.median(map(resident_mb, others))
    print(
        f"memory: {resident_mb(controller['pid']):.0f} MB at the controller, {usual_mb:.0f} MB at the median node"
    )
    status = json.loads(run("status", "--json"))
    voters = len(status["catalog_health"]["running"])
    print(f"{status['under_replicated']} extents short, {voters} voters, {elections() - elected} elections")
    bystander = statistics.median_low(node["id"] for node in nodes if node["pid"] in others)
    opened_before = connections_opened()
    protocol.call(SimpleNamespace(dir=folder), bystander, "cluster.status", {})
    print(f"`status` through node {bystander} opened {connections_opened() - opened_before} connections")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--voter", action="store_true")
    parser.add_argument("--spare-voters", action="store_true")
    for name, default in {
        "nodes": 36,
        "racks": 12,
        "scans": 8,
        "depth": 64,
        "seconds": 10,
        "spinners": 0,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    folder = options.dir.resolve() / "cluster"
    try:
        measure(options, folder)
    finally:
        subprocess.check_call([options.program, "down", "--dir", folder], stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
