"""More viewers than the cluster can serve, all on one plane of a scan that keeps being replaced. Slices are
then dropped, and on over eight nodes extents are borrowed."""

import contextlib
import functools
import json
import re

import model
from web import Gateway
from workload import RefusedError, for_web

NAME = "surge"
VIEWERS = 16
BURST = 4
# Slabs cost the nodes much, and the clients little. They are few, so that the reference cuts each only once.
SLAB = {"u": [0.3, 0, 0], "v": [0, 0.3, 0], "w": [0, 0, 0.4], "size": [200, 200], "samples": 12}
SLAB |= {"slab": "max", "interp": "linear", "fill": 0}
PLANES = [SLAB | {"origin": [2, 2, 30 + k]} for k in range(BURST)]
COUNTERS = ("borrowed_extents", "slices_dropped")


class Surge:
    def __init__(self, workload):
        self.workload, self.peaks = workload, dict.fromkeys(COUNTERS, 0)
        workload.more_clients |= {"surge writer": self.writer, "meter": self.meter}
        workload.more_clients |= {f"script-{k}": self.script for k in range(VIEWERS)}
        workload.more_clients |= {f"scrubber-{k}": self.scrubber for k in range(VIEWERS // 4)}

    def writer(self, _, rng):
        while True:
            self.workload.ingest(NAME, rng)
            yield 6

    def script(self, me, _):
        """Every one of its slices must be served."""
        client, scan = self.workload.connect(), None
        while scan is None:
            yield 0.5
            with self.workload.record(me, "open", NAME, fresh=True) as entry:
                scan = client.open(NAME)
                entry["version"] = scan.version
        while True:
            self.workload.scrub(me, scan, PLANES)
            yield 0.01

    def scrubber(self, me, _):
        while True:
            yield 0.5
            with self.workload.gateway.stream() as stream:
                while stream.greeting["type"] == "ready":
                    self.burst(me, stream)
                    yield 0.01

    def burst(self, me, stream):
        """Requests of one pane. Any but the last may get no answer."""
        begin = functools.partial(self.workload.begin, me, "slice", NAME)
        stream.send(type="credit", slices=BURST)
        waiting = {}
        for k, plane in enumerate(PLANES, 1):
            waiting[k] = begin(plane=plane)
            stream.send(type="slice", id=k, scan=NAME, **for_web(plane))
        while BURST in waiting:
            answer = stream.receive()
            with self.workload.ending(waiting.pop(answer["id"])) as entry:
                if "error" in answer:
                    raise RefusedError(answer["error"], answer["message"])
                entry.update(version=answer["version"], crc=model.crc(answer["pixels"]))
        for replaced in waiting.values():
            replaced.update(status="dropped", end=replaced["start"])

    def meter(self, *_):
        """A node's counters start again with it, so this keeps the highest that any has shown."""
        config = json.loads((self.workload.cluster.dir / "client.json").read_text())
        while True:
            yield 1
            for host, port in (seed.split(":") for seed in config["seeds"]):
                with contextlib.suppress(OSError):
                    page = Gateway(f"http://{host}:{int(port) + 3}", config["token"]).get("/metrics").body
                    for name, count in re.findall(r"\nmicrotome_(\w+)_total (\d+)", page.decode()):
                        if name in self.peaks:
                            self.peaks[name] = max(self.peaks[name], int(count))

    def the_surge_made_a_crowd(self):
        print("     the most that one node counted:", self.peaks)
        if self.workload.cluster.nodes > 8 and not self.peaks["borrowed_extents"]:
            yield "no extent was borrowed, so the run shows nothing about loans"
