"""Marks on a scan that keeps being replaced, set and listed through the nodes and through a gateway."""

import collections
import functools
import math

import microtome
from checks import is_in_doubt

NAME = "marked"


def state_of(mark):
    return {key: mark[key] for key in ("revision", "text", "points")} | {"removed": bool(mark.get("removed"))}


class Marking:
    def __init__(self, workload):
        self.workload = workload
        ways = {"nodes": workload.connect, "gateway": self.connect_to_gateway}
        workload.more_clients["marked writer"] = self.writer
        for way, connect in ways.items():
            workload.more_clients[f"marker by {way}"] = functools.partial(self.marker, connect=connect)
            workload.more_clients[f"marks by {way}"] = functools.partial(self.lister, connect=connect)

    def connect_to_gateway(self):
        token = self.workload.cluster.json(
            "token", "create", f"marker-{next(self.workload.serial)}", "--role", "mark"
        )
        return microtome.connect(self.workload.gateway.url, token=token["token"])

    def writer(self, _, rng):
        while True:
            self.workload.ingest(NAME, rng)
            yield 5

    def marker(self, me, rng, connect):
        """Each change has a text of its own. A mark is left alone once a change to it has failed."""
        marks, mine = connect().marks(NAME), []
        while True:
            yield 0.1
            change = {"do": "add", "kind": "point", "id": f"{rng.getrandbits(64):016x}"}
            state = {"revision": 1, "text": f"{me} {next(self.workload.serial)}", "removed": False}
            state["points"] = [[rng.randrange(60) for _ in range(3)]]
            if mine and rng.random() < 0.6:
                mark, before = mine.pop(rng.randrange(len(mine)))
                change = {
                    "do": rng.choice(["edit", "edit", "remove"]),
                    "id": mark,
                    "revision": before["revision"],
                }
                state = state if change["do"] == "edit" else before | {"removed": True}
                state["revision"] = before["revision"] + 1
            change |= {} if state["removed"] else {key: state[key] for key in ("text", "points")}
            with self.workload.record(me, "mark", NAME, mark=change["id"], state=state) as entry:
                marks.apply([change])
            if entry["status"] == "ok" and not state["removed"]:
                mine.append((change["id"], state))

    def lister(self, me, _, connect):
        client = connect()
        while True:
            yield 0.4
            self.list(me, client)

    def list(self, me, client):
        with self.workload.record(me, "marks", NAME) as entry:
            entry["marks"] = {mark["id"]: state_of(mark) for mark in client.marks(NAME).list(removed=True)}
        return entry

    def marks_are_listed_at_the_end(self):
        """The record's checks then judge that list."""
        with self.workload.connect() as client:
            if not (entry := self.list("last reader", client)).get("marks"):
                yield entry


def lists_of(record):
    return (op for op in record.groups[NAME, "marks"] if op["status"] == "ok")


def confirmed_marks_are_never_lost(record):
    """A list has each change that was confirmed, or that another list showed, before it was asked for."""
    confirmed = [op for op in record.groups[NAME, "mark"] if op["status"] == "ok"]
    news = [(op["end"], {op["mark"]: op["state"]}) for op in confirmed]
    news += [(op["end"], op["marks"]) for op in lists_of(record)]
    news, owed = collections.deque(sorted(news, key=lambda each: each[0])), {}
    for op in sorted(lists_of(record), key=lambda op: op["start"]):
        while news and news[0][0] < op["start"]:
            for mark, state in news.popleft()[1].items():
                owed[mark] = max(owed.get(mark, 0), state["revision"])
        if any(op["marks"].get(mark, {"revision": 0})["revision"] < owed[mark] for mark in owed):
            yield op
    stored = min(
        (op["end"] for op in record.groups[NAME, "ingest"] if op["status"] == "ok"), default=math.inf
    )
    asked = record.groups[NAME, "marks"] + record.groups[NAME, "mark"]
    yield from (op for op in asked if op["status"] == "not_found" and op["start"] > stored)


def listed_marks_were_asked_for(record):
    """By a change that was not refused."""
    changes = (op for op in record.ops if op["op"] == "mark")
    made = {
        (op["mark"], op["state"]["revision"]): op
        for op in changes
        if op.get("status") == "ok" or is_in_doubt(op)
    }
    for op in lists_of(record):
        for mark, state in op["marks"].items():
            change = made.get((mark, state["revision"]))
            if not change or change["state"] != state or change["start"] > op["end"]:
                yield op
                break


ALL = [confirmed_marks_are_never_lost, listed_marks_were_asked_for]
