"""A class that follows a presenter. No two guests share a cut, so the gateway declares a crowd. They ask too seldom
for a holder to find one, so on over eight nodes any loan comes from that declaration."""

import functools
import json

import model
from workload import RefusedError, for_web

NAME = "lesson"
GUESTS, VIEWS = 16, 8


def plane_of(view, guest):
    plane = {"origin": [3, 5, 7 * view + 2], "u": [0.125, 0, 0.01], "v": [0, 0.125, 0.02]}
    return plane | {"size": [240 + guest, 240], "interp": "linear", "fill": 0}


class Lesson:
    def __init__(self, workload):
        self.workload, self.link, self.number = workload, None, 0
        workload.more_clients["presenter"] = self.presenter
        workload.more_clients |= {f"guest-{k}": functools.partial(self.guest, k) for k in range(GUESTS)}

    def presenter(self, _, rng):
        self.workload.ingest(NAME, rng)
        self.link = json.loads(self.workload.gateway.get(f"/v1/scans/{NAME}/present").body)
        while True:
            yield 0.3
            with self.workload.gateway.stream(self.link["token"]) as stream:
                while stream.greeting["type"] == "ready":
                    self.number += 1
                    stream.send(type="present", key=self.link["key"], number=self.number, view="")
                    yield 0.3

    def guest(self, k, me, _):
        while True:
            yield 0.5
            if self.link:
                with self.workload.gateway.stream(self.link["token"]) as stream:
                    if stream.greeting["type"] == "ready":
                        yield from self.follow(me, stream, k)

    def follow(self, me, stream, k):
        stream.send(type="follow", following=True)
        shown = 0
        while True:
            while shown == self.number:
                yield 0.02
            shown = self.number
            plane = plane_of(shown % VIEWS, k)
            with self.workload.record(me, "slice", NAME, plane=plane) as entry:
                answer = stream.slice(NAME, id=1, **for_web(plane))
                while answer.get("type") == "view":
                    answer = stream.receive()
                if "error" in answer:
                    raise RefusedError(answer["error"], answer["message"])
                entry.update(version=answer["version"], crc=model.crc(answer["pixels"]))
