"""The five ways in. Each has a method for each feature that it offers, which returns seconds and an answer.

The answer is the CRC-32 of the pixels or voxels, or the names that were listed. Checks are not timed.
"""

import json
import subprocess
import sys
import time
import zlib
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import microtome
import numpy as np

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/system"))
from conftest import BINARY, Cluster
from scans import as_options
from web import Gateway, query

Timed = tuple[float, Any]
Triple = tuple[int, int, int]  # x, y, z
SCAN = "scan"


def timed(work: Callable[[], Any], answer: Callable[[Any], Any]) -> Timed:
    started = time.perf_counter()
    result = work()
    return time.perf_counter() - started, answer(result)


def file_crc(path: Path) -> int:
    return zlib.crc32(np.memmap(path, mode="r").data)


def for_gateway(plane: dict[str, Any]) -> dict[str, Any]:
    return {"viewport" if key == "size" else key: value for key, value in plane.items()}


class CommandLine:
    def __init__(self, cluster: Cluster, _: ExitStack) -> None:
        self.cluster = cluster

    def ingest(self, raw: Path, dims: Triple) -> Timed:
        words = ["ingest", raw, "--name", SCAN, *as_options({"dims": dims, "type": "uint16"})]
        return timed(lambda: self.cluster.json(*words), lambda info: info["voxels_crc32"])

    def export(self, out: Path, *options: str) -> Timed:
        return timed(lambda: self.cluster("export", SCAN, "-o", out, *options), lambda _: None)

    def box(self, start: Triple, size: Triple, out: Path) -> Timed:
        return self.export(out, *as_options({"start": start, "size": size}))[0], file_crc(out)

    def cut(self, plane: dict[str, Any], out: Path) -> Timed:
        return timed(
            lambda: self.cluster("slice", SCAN, *as_options(plane), "-o", out), lambda _: file_crc(out)
        )

    def list(self) -> Timed:
        return timed(
            lambda: self.cluster("ls"), lambda done: [row.split()[0] for row in done.stdout.splitlines()[1:]]
        )


class Cpp:
    def __init__(self, cluster: Cluster, stack: ExitStack) -> None:
        program, pipe = BINARY.with_name("feature_client"), subprocess.PIPE
        self.process = stack.enter_context(
            subprocess.Popen([program], stdin=pipe, stdout=pipe, env=cluster.env, text=True)
        )

    def ask(self, do: str, **job: object) -> Timed:
        assert self.process.stdin and self.process.stdout
        print(json.dumps({"do": do, "scan": SCAN, **job}, default=str), file=self.process.stdin, flush=True)
        seconds, answer = json.loads(self.process.stdout.readline())
        return seconds, answer

    def ingest(self, raw: Path, dims: Triple) -> Timed:
        return self.ask("ingest", path=raw, dims=dims)

    def export(self, out: Path) -> Timed:
        return self.ask("export", path=out)

    def box(self, start: Triple, size: Triple, _: Path) -> Timed:
        return self.ask("box", start=start, size=size)

    def cut(self, plane: dict[str, Any], _: Path) -> Timed:
        return self.scrub([plane], 1)

    def scrub(self, planes: list[Any], ahead: int) -> Timed:
        return self.ask("cut", planes=planes, ahead=ahead)

    def list(self) -> Timed:
        return self.ask("list")


class Python:
    def __init__(self, cluster: Cluster, stack: ExitStack) -> None:
        self.client = stack.enter_context(microtome.connect(cluster.dir))

    def ingest(self, raw: Path, dims: Triple) -> Timed:
        array = np.fromfile(raw, "<u2").reshape(dims[::-1])
        return timed(lambda: self.client.ingest(SCAN, array), lambda scan: scan.info.crc32)

    def export(self, out: Path) -> Timed:
        return timed(lambda: self.client.export(SCAN, out), lambda _: None)

    def box(self, start: Triple, size: Triple, _: Path) -> Timed:
        scan = self.client.open(SCAN)
        return timed(lambda: scan[as_index(start, size)], zlib.crc32)

    def cut(self, plane: dict[str, Any], _: Path) -> Timed:
        return self.scrub([plane], 1)

    def scrub(self, planes: list[Any], ahead: int) -> Timed:
        scan = self.client.open(SCAN)
        started = time.perf_counter()
        for image in scan.slices(planes, ahead):
            last = image
        return time.perf_counter() - started, zlib.crc32(last.data)

    def list(self) -> Timed:
        return timed(self.client.list, lambda scans: [scan.name for scan in scans])


class Http:
    def __init__(self, cluster: Cluster, _: ExitStack) -> None:
        self.gateway = Gateway.of(cluster)

    def cut(self, plane: dict[str, Any], _: Path) -> Timed:
        flat = {key: np.ravel(value).tolist() for key, value in plane.items()}
        return timed(lambda: self.gateway.slice(SCAN, **for_gateway(flat)).body, zlib.crc32)

    def list(self) -> Timed:
        started, names, more = time.perf_counter(), [""], True
        while more:
            page = json.loads(self.gateway.get("/v1/scans?" + query(after=names[-1])).body)
            names += [scan["name"] for scan in page["scans"]]
            more = page["more"]
        return time.perf_counter() - started, names[1:]


class WebSocket:
    def __init__(self, cluster: Cluster, stack: ExitStack) -> None:
        self.stream = stack.enter_context(Gateway.of(cluster).stream(read_limit=2**26))

    def cut(self, plane: dict[str, Any], _: Path) -> Timed:
        return timed(lambda: self.stream.slice(SCAN, id=1, **for_gateway(plane))["pixels"], zlib.crc32)


def as_index(start: Triple, size: Triple) -> tuple[slice, ...]:
    return tuple(slice(first, first + count) for first, count in zip(start, size))[::-1]


WAYS: list[Any] = [CommandLine, Cpp, Python, Http, WebSocket]
