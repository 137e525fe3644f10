"""Viewers of a cluster that is past its capacity, some of whom accept coarse pictures. One machine cannot be
overloaded and timed at once, so the strain comes from votes such as suffering viewers send."""

import contextlib
import functools
import struct
import time

import model
import protocol
from workload import NAMES, RefusedError, for_web

VOTE = protocol.frame(130, struct.pack("<I", 2500))
# Large enough to be coarsened by 2 and by 4. They are few, so that the reference cuts each only once.
PLANES = [
    {"origin": [1, 2, 30.5], "u": [1 / 4, 0, 1 / 64], "v": [0, 2, 1 / 8], "size": [257, 33]},
    {"origin": [-4, 40, 0], "u": [1 / 2, 1 / 32, 0], "v": [0, 1 / 4, 1], "size": [514, 21]},
]
PLANES = [plane | {"interp": "linear", "fill": 3} for plane in PLANES]


def coarsened(plane, factor, level):
    """Each pixel lies in the middle of so many by so many of the plane's."""
    axes = zip(plane["origin"], plane["u"], plane["v"], strict=True)
    coarse = {"origin": [at + (u + v) * (factor - 1) / 2 for at, u, v in axes], "level": level}
    coarse |= {key: [factor * step for step in plane[key]] for key in "uv"}
    return plane | coarse | {"size": [-(-side // factor) for side in plane["size"]]}


class Turns:
    def __init__(self, workload):
        self.workload = workload
        exact = functools.partial(workload.python_viewer, new_plane=lambda rng: rng.choice(PLANES))
        workload.more_clients |= {"voter": self.voter, "program": exact, "web program": self.web_program}
        for k, when_busy in enumerate(["coarsen", "coarsen", "tell", "wait", None, "mixed"]):
            workload.more_clients[f"{when_busy}-{k}"] = functools.partial(self.viewer, when_busy=when_busy)

    def voter(self, _, rng):
        """Surges come and go."""
        cluster = self.workload.cluster
        while True:
            yield rng.choice([0, 0, 3])
            with contextlib.ExitStack() as stack:
                links, end = [], time.monotonic() + 4
                for node in range(cluster.nodes):
                    with contextlib.suppress(OSError):
                        links.append(stack.enter_context(protocol.connect(cluster, node, timeout=0.3)))
                while time.monotonic() < end:
                    for link in links:
                        with contextlib.suppress(OSError):
                            link.sendall(VOTE * 4)
                    yield 0.02

    def web_program(self, me, rng):
        seen, plane = {}, lambda rng: rng.choice(PLANES)
        while True:
            yield 0.1
            self.workload.web_slice(me, rng, seen, self.workload.get, may_lag=True, new_plane=plane)

    def viewer(self, me, rng, when_busy):
        """A `mixed` one moves and rests, and must get the exact slice each time that it rests."""
        seen = {}
        while True:
            yield 0.5
            with self.workload.gateway.stream() as stream:
                while stream.greeting["type"] == "ready":
                    choice = rng.choice(["coarsen", None]) if when_busy == "mixed" else when_busy
                    self.slice(me, stream, seen, rng.choice(NAMES), rng.choice(PLANES), choice)
                    yield 0.1

    def slice(self, me, stream, seen, name, plane, when_busy):
        """The recorded plane is the one that the answer claims to show."""
        asked = for_web(plane) | ({"when_busy": when_busy} if when_busy else {})
        with self.workload.record(me, "slice", name, plane=plane, when_busy=when_busy) as entry:
            answer = stream.slice(name, id=1, min_version=seen.get(name, 0), **asked)
            if "error" in answer:
                raise RefusedError(answer["error"], answer["message"])
            seen[name] = answer["version"]
            entry.update(version=answer["version"], crc=model.crc(answer["pixels"]))
            entry |= {key: answer[key] for key in ("coarsening", "out_of_turn", "busy") if key in answer}
            if "coarsening" in answer:
                entry["plane"] = coarsened(plane, answer["coarsening"], answer["level"])


def only_those_who_accept_it_get_a_coarse_picture(record):
    """One that does not say that it is coarse is compared with the exact slice."""
    return (op for op in record.reads("ok") if "coarsening" in op and op["when_busy"] != "coarsen")


def turns_were_taken(record):
    coarse = sum("coarsening" in op for op in record.reads("ok"))
    exact = sum(op.get("busy", False) and op["when_busy"] != "coarsen" for op in record.reads("ok"))
    print(f"     {coarse} pictures were coarse, and {exact} had to be exact while the cluster was busy")
    if not coarse or not exact:
        yield "the run shows nothing about turns"


ALL = [only_those_who_accept_it_get_a_coarse_picture]
