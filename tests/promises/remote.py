"""Clients that reach only the gateway: relayed tiles, Zarr chunks by a link, and Python. They run beside the
workload. Merging tiles needs Node.js."""

import base64
import ctypes
import functools
import json
import math
import subprocess
from pathlib import Path

import exact
import microtome
import model
import numpy as np
from holders import STEADY
from web import Gateway
from workload import NAMES, RefusedError

ZARR_ERRORS = {422: "conflict", 503: "unavailable"}  # Readers take a 403, 404 or 410 for zeros.


def large_plane(rng):
    """Its tiles fill several messages."""
    return exact.oblique_plane(rng, (90, 90, 90)) | {"interp": "linear", "fill": 7}


def unpack(chunk, array):
    """A Blosc chunk, as [z, y, x, channel]."""
    shape = array["chunk_grid"]["configuration"]["chunk_shape"]
    voxels = np.empty(shape, array["data_type"])
    room = ctypes.c_void_p(voxels.ctypes.data), ctypes.c_size_t(voxels.nbytes)
    if ctypes.CDLL("libblosc.so.1").blosc_decompress_ctx(chunk, *room, 1) != voxels.nbytes:
        raise RefusedError("bad chunk", "")
    return np.moveaxis(voxels.reshape(-1, *shape[-3:]), 0, -1)


class Remote:
    def __init__(self, workload):
        self.workload = workload
        token = json.loads((workload.cluster.dir / "client.json").read_text())["token"]
        self.gateway = Gateway(workload.gateway.url, token)
        connect = functools.partial(microtome.connect, self.gateway.url, token=token)
        workload.more_clients |= {
            "tiles": self.tile_viewer,
            "zarr": self.zarr_reader,
            "remote viewer": functools.partial(workload.python_viewer, connect=connect),
            "remote reader": functools.partial(workload.python_reader, connect=connect),
            "remote exporter": functools.partial(self.exporter, connect()),
        }

    def tile_viewer(self, me, rng):
        module, seen = self.workload.scratch(), {}
        module.write_bytes(self.gateway.get("/merge.wasm").body)
        command = ["node", Path(__file__).with_name("merge.mjs"), module]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as merger:
            while True:
                with self.gateway.stream(hello={"part_bytes": 16384}) as stream:
                    send = functools.partial(self.by_tiles, stream, merger)
                    while stream.greeting["type"] == "ready":
                        new_plane = rng.choice([model.random_plane] * 4 + [model.wide_plane, large_plane])
                        self.workload.web_slice(me, rng, seen, send, may_lag=True, new_plane=new_plane)
                        yield 0.05
                yield 0.5

    def by_tiles(self, stream, merger, name, **asked):
        """An earlier request that ended twice would show here by its id."""
        number = next(self.workload.serial)
        messages = [stream.slice(name, id=number, pane=0, tiles=3, **asked)]
        while not messages[-1].get("last") and "error" not in messages[-1]:
            messages.append(stream.receive())
        if any(message.get("id") != number for message in messages):
            raise RefusedError("another request's answer", str(messages[-1].get("message")))
        if "error" in messages[-1]:
            return messages[-1]
        first = messages[0]
        pieces = [first["pixels"][: first["cut_bytes"]], first["pixels"][first["cut_bytes"] :]]
        pieces += [message["pixels"] for message in messages[1:]]
        cut, *parts = (base64.b64encode(piece).decode() for piece in pieces)
        request = {"cut": cut, "curved": first.get("curved", False), "parts": parts}
        print(json.dumps(request), file=merger.stdin, flush=True)
        merged = json.loads(merger.stdout.readline())
        return merged if "error" in merged else first | {"pixels": base64.b64decode(merged["pixels"])}

    def zarr_reader(self, me, rng):
        """A link is used until its version is gone, or for a few chunks."""
        while True:
            name, level = rng.choice([*NAMES, STEADY]), rng.randrange(2)
            with self.workload.record(me, "link", name) as link:
                answer = json.loads(self.gateway.get(f"/v1/scans/{name}/link").body)
                if "error" in answer:
                    raise RefusedError(answer["error"], answer["message"])
            yield 0.05
            if link["status"] == "ok":
                version = int(answer["path"].rstrip("/").rpartition("/")[2])
                pinned = {"level": level, "pinned": True, "wanted": version}
                yield from self.read_chunks(me, rng, name, f"{answer['path']}{level}/", pinned)

    def read_chunks(self, me, rng, name, path, pinned):
        with self.workload.record(me, "box", name, **pinned) as entry:
            array = json.loads(self.get_key(path + "zarr.json"))
            entry["version"] = pinned["wanted"]
        if entry["status"] != "ok":
            return
        shape, sides = array["shape"], array["chunk_grid"]["configuration"]["chunk_shape"]
        for _ in range(20):
            index = [rng.randrange(math.ceil(n / side)) for n, side in zip(shape, sides, strict=True)]
            box = [(i * s, min(i * s + s, n)) for i, s, n in zip(index, sides, shape, strict=True)][-3:]
            with self.workload.record(me, "box", name, box=box, **pinned) as entry:
                voxels = unpack(self.get_key(path + "c/" + "/".join(map(str, index))), array)
                inside = voxels[tuple(slice(stop - start) for start, stop in box)]
                entry.update(version=pinned["wanted"], crc=model.crc(inside))
            if entry["status"] == "conflict":
                return
            yield 0.05

    def get_key(self, path):
        answer = self.gateway.get(path, "the link has its own token")
        if answer.status != 200:
            code = ZARR_ERRORS.get(answer.status, f"HTTP {answer.status}")
            raise RefusedError(code, answer.body.decode(errors="replace"))
        return answer.body

    def exporter(self, client, me, rng):
        while True:
            name, path = rng.choice(NAMES), self.workload.scratch()
            with self.workload.record(me, "export", name, fresh=True) as entry:
                entry["version"] = client.export(name, path).version
                entry["crc"] = model.crc(path.read_bytes())
            entry["left_file"] = "crc" not in entry and path.exists()
            path.unlink(missing_ok=True)
            yield 0.3
