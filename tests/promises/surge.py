"""More viewers than the cluster can serve, all on one plane of a scan that keeps being replaced. Slices are
then dropped, and on over eight nodes extents are borrowed."""

import functools

import model
from workload import RefusedError, for_web

NAME = "surge"
VIEWERS = 16
BURST = 4
# Slabs cost the nodes much, and the clients little. They are few, so that the reference cuts each only once.
SLAB = {"u": [0.3, 0, 0], "v": [0, 0.3, 0], "w": [0, 0, 0.4], "size": [200, 200], "samples": 12}
SLAB |= {"slab": "max", "interp": "linear", "fill": 0}
PLANES = [SLAB | {"origin": [2, 2, 30 + k]} for k in range(BURST)]


class Surge:
    def __init__(self, workload):
        self.workload = workload
        workload.more_clients["surge writer"] = self.writer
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
