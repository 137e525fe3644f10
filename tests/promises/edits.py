#!/usr/bin/python3
"""Edits, searches and backs up scans while nodes fail, and compares every answer with a model. It needs root.

    tests/promises/edits.py --seed 1 [--seconds 120] [--keep-deleted-s 5]

Each writer has three names to itself. After a failure it keeps every state that those names may be in, and an
answer is wrong if none of them explains it.
"""

import argparse
import collections
import contextlib
import itertools
import random
import shutil
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]
sys.path[1:1] = [str(ROOT / "tests/system"), str(ROOT / "build/python")]

import microtome as mt  # noqa: E402
import network  # noqa: E402
import numpy as np  # noqa: E402
from conftest import Cluster, wait_until  # noqa: E402

NODES = 5
MOST_DELETED = 30
MOST_FORMER = 32
NINE_DIGITS, UNNUMBERED = 10**8, 0  # A description whose number a rename could not keep.
OUTAGE = (mt.UnavailableError, mt.OverloadedError)


class Scan(NamedTuple):
    version: int
    seed: int
    spacing: float = 1
    arm: str = "0"
    protected: bool = False


class Name(NamedTuple):
    last: int = 0
    scan: Scan | None = None
    deleted: tuple = ()  # Pairs of a scan and the time at which its deletion was asked for.
    vacant_after: int = 0  # Its last number before a scan came that replaced none.
    former: tuple = ()  # That scan's former names, each with the numbers that it had there.

    def then(self, scan, asked):
        deleted = self.deleted + (((self.scan, asked),) if self.scan else ())
        last = max(self.last + 1, scan.version) if scan else self.last
        return self._replace(
            last=last, scan=scan and scan._replace(version=last), deleted=deleted[-MOST_DELETED:]
        )

    def admit(self, former=()):
        return self if self.scan else self._replace(vacant_after=self.last, former=former)

    def tagged(self, seeds, before, after):
        """No scan has a pseudonym, so a tag reaches the deleted versions that had the same value."""
        kept = (
            (old._replace(arm=after) if old.seed in seeds and old.arm == before else old, when)
            for old, when in self.deleted
        )
        return self._replace(deleted=tuple(kept))

    def seeds_left_at(self, numbers):
        newest = {old.seed: old.version for old, _ in self.deleted}
        current = self.scan and self.scan.seed
        return {seed for seed, version in newest.items() if version in numbers and seed != current}


def voxels(seed):
    return np.random.default_rng(seed).integers(0, 256, (33, 40, 70), np.uint8)


def scan_of(info):
    tags = info.attributes
    version = info.version if info.version < NINE_DIGITS else UNNUMBERED
    return Scan(version, int(tags["seed"]), (info.spacing or [1])[0], tags["arm"], info.protected)


def renamed(name, k, to, asked):
    """What becomes of the name at `k`, and of the vacant one to which its scan goes."""
    scan, last = name.scan, to.last
    stay = tuple(old for old in name.deleted if old[0].seed != scan.seed)
    left = ((k, range(name.vacant_after + 1, name.last + 1)),) if stay else ()
    to = to.admit((name.former + left)[-MOST_FORMER:])
    for old, when in name.deleted:
        if old.seed == scan.seed and old.version <= last < scan.version:
            unnumbered = (old._replace(version=UNNUMBERED), when)
            to = to._replace(deleted=(*to.deleted, unnumbered)[-MOST_DELETED:])
        elif old.seed == scan.seed:
            to = to.then(old, when).then(None, when)
    return name._replace(scan=None, deleted=stay), to.then(scan, asked)


def apply(state, request):
    """The manual's rules. Returns the next state, and the answer."""
    verb, k, value, asked = request
    name, scan = state[k], state[k].scan
    names = list(state)
    if verb == "undelete":
        found = [old for old in name.deleted if value in (None, old[0].version)]
    else:
        found = scan or verb == "ingest" or (verb == "purge" and name.deleted)
    if not found:
        return state, mt.NotFoundError
    if (scan and scan.protected and verb not in ("tag", "protect")) or (
        verb == "rename" and state[value].scan
    ):
        return state, mt.ConflictError
    if verb == "ingest":
        names[k] = name.admit().then(Scan(0, value), asked)
    elif verb == "remove":
        names[k] = name.then(None, asked)
    elif verb == "purge":
        names[k] = Name(name.last, vacant_after=name.vacant_after)
    elif verb == "undelete":
        rest = tuple(old for old in name.deleted if old != found[-1])
        names[k] = name._replace(deleted=rest).then(found[-1][0], asked)
    elif verb == "correct":
        names[k] = name.then(scan._replace(spacing=value), asked)
    elif verb == "rename":
        names[k], names[value] = renamed(name, k, state[value], asked)
        k = value
    elif verb == "tag":
        names[k] = name.tagged({old.seed for old, _ in name.deleted}, scan.arm, value)
        names[k] = names[k]._replace(scan=scan._replace(arm=value))
        for former, numbers in name.former:
            if former != k:
                names[former] = names[former].tagged(names[former].seeds_left_at(numbers), scan.arm, value)
    else:
        names[k] = name._replace(scan=scan._replace(protected=value))
    return tuple(names), names[k].scan


class Writer:
    VERBS = ("ingest", "ingest", "remove", "undelete", "undelete", "correct", "tag", "protect") + (
        "rename",
    ) * 5

    def __init__(self, run, number):
        self.run, self.client = run, mt.connect(run.cluster.dir)
        self.rng = random.Random(f"{run.options.seed}/{number}")
        self.part = f"-w{number}-"
        self.names = [f"{prefix}{self.part}{k}" for k, prefix in enumerate("aab")]
        # Pairs of a state, and the requests that failed and may still take effect.
        self.worlds = {((Name(),) * 3, frozenset())}
        self.log = []

    def successors(self, state, late):
        for request in late:
            yield apply(state, request)[0], late - {request}
        for k, name in enumerate(state):
            if name.deleted and time.time() > name.deleted[0][1] + self.run.options.keep_deleted_s:
                yield (*state[:k], name._replace(deleted=name.deleted[1:]), *state[k + 1 :]), late

    def explain(self, what, answer, step):
        self.log.append(f"{time.strftime('%T')} {what}: {answer}")
        fresh = self.worlds
        while fresh := {after for world in fresh for after in self.successors(*world)} - self.worlds:
            self.worlds |= fresh
        left = set()
        for state, late in self.worlds:
            after, expected = step(state)
            if expected == answer:  # A new version overtakes the failed edits of its name.
                lasts = (
                    one for one in late if one[0] == "ingest" or after[one[1]].last == state[one[1]].last
                )
                left.add((after, frozenset(lasts)))
        assert left, "\n".join([self.part, *self.log[-15:], *map(str, list(self.worlds)[:3])])
        self.worlds = left

    def send(self, verb, k, value, _):
        client, name = self.client, self.names[k]
        tags = {"seed": str(value), "arm": "0"}
        done = {
            "ingest": lambda: client.ingest(name, voxels(value), replace=True, metadata="drop", tags=tags),
            "remove": lambda: client.remove(name),
            "purge": lambda: client.remove(name, purge=True),
            "undelete": lambda: client.undelete(name, version=value),
            "rename": lambda: client.rename(name, self.names[value]),
            "correct": lambda: client.correct(name, spacing=(value, 1, 1)),
            "tag": lambda: client.correct(name, tags={"arm": value}),
            "protect": lambda: client.protect(name, lift=not value),
        }[verb]()
        return None if done is None else scan_of(done.info)

    def change(self):
        rng = self.rng
        verb, k = "purge" if rng.random() < 0.03 else rng.choice(self.VERBS), rng.randrange(3)
        state = next(iter(self.worlds))[0]
        if not state[k].scan and rng.random() < 0.7:
            verb = rng.choice(["ingest", "undelete"])
        kept = [old.version for old, _ in state[k].deleted if old.version != UNNUMBERED]
        value = {
            "undelete": rng.choice([None, *kept]),
            "rename": (k + rng.choice([1, 2])) % 3,
            "tag": rng.choice("012"),
            "protect": rng.random() < 0.2,
        }.get(verb, next(self.run.numbers))
        if verb == "rename" and state[value].scan and rng.random() < 0.8:
            verb, k = "remove", value
        request = (verb, k, value, time.time())
        try:
            answer = self.send(*request)
        except (mt.NotFoundError, mt.ConflictError, *OUTAGE) as error:
            self.log.append(repr(error))
            answer = type(error)
            if "cannot tell" in str(error):
                self.log.append(f"{time.strftime('%T')} {request}: unknown")
                self.run.counts["changes of unknown outcome"] += 1
                self.worlds = {(state, late | {request}) for state, late in self.worlds}
                return
            if isinstance(error, OUTAGE) or "start it again" in str(error):
                self.run.counts["changes that failed"] += 1  # A change that was refused is never made.
                return
        self.run.counts["refusals" if isinstance(answer, type) else verb] += 1
        self.explain(request, answer, lambda state: apply(state, request))

    def look(self):
        def listed(**how):
            return [scan_of(info) for info in patiently(lambda: self.client.list(contains=self.part, **how))]

        def current(state):
            return [name.scan for name in state if name.scan]

        for k, name in enumerate(self.names):
            scan = patiently(lambda name=name: self.run.read(self.client, name), mt.ConflictError)
            self.explain(f"read {k}", scan, lambda state, k=k: (state, state[k].scan))
        self.explain("ls", listed(), lambda state: (state, current(state)))
        found = listed(where={"arm": "1"})
        self.explain(
            "search", found, lambda state: (state, [one for one in current(state) if one.arm == "1"])
        )
        kept = listed(deleted=True)
        self.explain("deleted", kept, lambda state: (state, [old for one in state for old, _ in one.deleted]))
        self.run.counts["listings"] += 3

    def step(self):
        for _ in range(self.rng.randint(1, 12)):
            self.change()
        self.look()


def patiently(call, *also):
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        with contextlib.suppress(*OUTAGE, *also):
            return call()
        time.sleep(0.2)
    return call()


class Faults:
    KINDS = ("kill", "kill_all", "pause", "cut", "wipe", "roll_back", "lose_catalog", "old_catalog", "drain")

    def __init__(self, cluster, rng):
        self.cluster, self.rng = cluster, rng

    def some(self):
        return self.rng.sample(range(NODES), self.rng.choice([1, 2]))

    def last(self):
        time.sleep(self.rng.choice([1, 3, 7]))

    def heal(self):
        self.cluster.run("up", "--dir", self.cluster.dir, status=None)
        wait_until(self.is_healthy, 120, "health", 0.5)

    def is_healthy(self):
        check = self.cluster("status", "--check", status=None)
        if "--discard-unmarked" in check.stdout:  # An ingest was under way when the catalog was lost.
            self.cluster("rebuild", "--discard-unmarked", status=None)
        return check.returncode == 0

    def kill(self):
        self.cluster.kill(*self.some())
        self.last()

    def kill_all(self):
        self.cluster.kill_all()

    def pause(self):
        self.cluster.pause(*self.some())
        self.last()
        self.cluster.resume(*range(NODES))

    def cut(self):
        nodes = self.some()
        for node in nodes:
            self.cluster.kill(node)
            network.start(self.cluster, node)
        self.heal()
        with network.cut(self.cluster, nodes, both_ways=True):
            self.last()

    def wipe(self):
        self.cluster.wipe(self.rng.randrange(NODES))

    def roll_back(self):
        node = self.rng.randrange(NODES)
        copy = self.cluster.snapshot(node)
        self.last()
        self.heal()  # An ingest may have done without the node while it was frozen.
        self.cluster.roll_back(node, copy)

    def lose_catalog(self):
        self.cluster.kill_all()
        for folder in self.cluster.dir.glob("node-*/catalog"):
            shutil.rmtree(folder)

    def old_catalog(self):
        self.cluster.kill_all()
        folders = list(self.cluster.dir.glob("node-*/catalog"))
        copies = [shutil.copytree(one, self.cluster.dir.with_name(one.parent.name)) for one in folders]
        self.heal()
        self.last()
        self.lose_catalog()
        for copy, folder in zip(copies, folders, strict=True):
            copy.rename(folder)

    def drain(self):
        node = self.rng.randrange(NODES)
        self.cluster("drain", node)
        self.cluster.wipe(node)
        self.cluster.up()
        wait_until(lambda: self.cluster("drain", node, "--undo", status=None).returncode == 0)


class Run:
    def __init__(self, cluster, options):
        self.cluster, self.options = cluster, options
        self.backup = cluster.dir.with_name("backup")
        self.counts, self.numbers = collections.Counter(), itertools.count(2)
        self.shown, self.floors, self.winners = {}, collections.Counter(), {}
        self.done, self.failed = threading.Event(), False

    def read(self, client, name):
        floor = self.floors[name]
        try:
            opened = client.open(name)
            scan, got = scan_of(opened.info), opened[...]
        except mt.NotFoundError:
            return None
        assert np.array_equal(got, voxels(scan.seed)), f"{name} {scan} has other voxels"
        assert scan.version >= floor, f"{name} fell from version {floor} to {scan}"
        assert self.shown.setdefault((name, scan.version), scan[:3]) == scan[:3], f"{name} repeats {scan}"
        self.floors[name] = max(self.floors[name], scan.version)
        self.counts["exact reads"] += 1
        return scan

    def read_by_prefix(self, client, names):
        name = random.choice(names)
        try:
            self.read(client, name)
            assert name.startswith("a-"), f"a token for a- was answered about {name}"
        except mt.DeniedError:
            assert name.startswith("b-"), f"a token for a- was denied {name}"
        except (mt.ConflictError, *OUTAGE):
            pass

    def race(self, client):
        """Of the corrections that expect one version, at most one succeeds."""
        with contextlib.suppress(mt.ConflictError, *OUTAGE):
            version, spacing = client.open("raced").version, next(self.numbers)
            client.correct("raced", spacing=(spacing, 1, 1), version=version)
            assert self.winners.setdefault(version, spacing) == spacing, f"two corrected version {version}"
            self.counts["races won"] += 1
        self.done.wait(0.3 - time.time() % 0.3)

    def wander(self, client):
        """Renames one scan for ever. The names that it leaves are taken by others."""
        with contextlib.suppress(mt.NotFoundError, mt.ConflictError, *OUTAGE):
            for info in client.list(where={"arm": "wanderer"}):
                client.rename(info.name, f"wanderer-{next(self.numbers)}")
                client.ingest(info.name, voxels(0), tags={"seed": "0", "arm": "0"})
        self.done.wait(2)

    def back_up(self):
        status = self.cluster("backup", self.backup, "--prune", status=None).returncode
        self.counts["backups that failed" if status else "backups"] += 1
        assert any(self.backup.glob(f"*/v*-{self.wanderers_copy}")), (
            "the backup lost a scan that was only renamed"
        )
        self.done.wait(1)

    def repeat(self, step, *args):
        try:
            while not self.done.wait(0.03):
                step(*args)
        except Exception:
            traceback.print_exc()
            self.failed = True
            self.done.set()

    def work(self):
        cluster, rng = self.cluster, random.Random(self.options.seed)
        client, token = mt.connect(cluster.dir), cluster.dir / "a.json"
        client.ingest("wanderer", voxels(1), tags={"seed": "1", "arm": "wanderer"})
        cluster("backup", self.backup)
        self.wanderers_copy = next(self.backup.glob("*/*.zarr")).name.split("-")[1]
        client.ingest("raced", voxels(0), tags={"seed": "0", "arm": "0"})
        cluster("token", "create", "a", "--prefix", "a-", "-o", token)
        writers = [Writer(self, number) for number in range(4)]
        steps = [(writer.step,) for writer in writers] + [(self.back_up,), (self.wander, client)]
        steps += [(self.race, mt.connect(cluster.dir)) for _ in range(2)]
        steps += [(self.read_by_prefix, mt.connect(token), [name for one in writers for name in one.names])]
        threads = [threading.Thread(target=self.repeat, args=step, daemon=True) for step in steps]
        for thread in threads:
            thread.start()
        faults, end = Faults(cluster, rng), time.monotonic() + self.options.seconds
        for kind in itertools.cycle(rng.sample(Faults.KINDS, len(Faults.KINDS))):
            if self.done.wait(2) or time.monotonic() > end:
                break
            print(time.strftime("%T"), kind, flush=True)
            getattr(faults, kind)()
            faults.heal()
            self.counts["faults"] += 1
        self.done.set()
        for thread in threads:
            thread.join()

    def check_the_end(self, new):
        """A restore gives what the cluster holds, and each kept version comes back whole."""
        self.cluster("backup", self.backup, "--prune")
        new.up("--nodes", 2, "--cache-mb", 16, "--no-gateway")
        new("restore", self.backup)
        client, restored = mt.connect(self.cluster.dir), mt.connect(new.dir)
        scans = {info.name: scan_of(info) for info in client.list()}
        assert {info.name: self.read(restored, info.name) for info in restored.list()} == scans
        self.counts["restored"] += len(scans)
        if self.options.keep_deleted_s < self.options.seconds:
            wait_until(lambda: not client.list(deleted=True), self.options.keep_deleted_s + 60, "the expiry")
        for name in scans:
            client.protect(name, lift=True)
        for info in client.list(deleted=True):
            client.undelete(info.name, version=info.version)
            assert self.read(client, info.name)[1:] == scan_of(info)[1:]
            self.counts["undeleted at the end"] += 1


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--keep-deleted-s", type=int, default=86400)
    options = parser.parse_args()
    network.enter_own()
    folder = Path(tempfile.mkdtemp(prefix=f"edits-{options.seed}-"))
    cluster, new = Cluster(folder / "cluster"), Cluster(folder / "new")
    run = Run(cluster, options)
    try:
        cluster.up("--nodes", NODES, "--cache-mb", 16, "--no-gateway")
        cluster("settings", "--grace-s", 2, "--lost-after-s", 4, "--keep-deleted-s", options.keep_deleted_s)
        run.work()
        assert not run.failed, f"a promise was broken; the logs are in {folder}"
        run.check_the_end(new)
    finally:
        run.done.set()
        print(dict(run.counts))
        cluster.resume(*range(NODES))
        for one in cluster, new:
            one("down", "--dir", one.dir, status=None)
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
