"""Real clients that record all that they ask and get: Python, the command line, HTTP and a WebSocket."""

import collections
import contextlib
import functools
import itertools
import json
import random
import subprocess
import threading
import time

import microtome
import model
from web import Gateway

NAMES = list(model.TYPES)  # Each scan is named after its usual type.
CORRECTED = [1, 2, 3]  # A spacing. It changes curved reformats, whose lengths are in millimetres.


class RefusedError(Exception):
    """args: the error's code and message."""


class TimedRequest(microtome._scan._Request):
    """Tells its thread when the outcome was ready, which `slices` hides until a plane's turn comes."""

    last = threading.local()

    def result(self):
        try:
            return super().result()
        finally:
            self.last.ready = self._pending.ended_s()


microtome._scan._Request = TimedRequest


def code_of(error):
    return type(error).__name__.removesuffix("Error").lower().replace("notfound", "not_found")


def text(value):
    return ",".join(str(text(each)) for each in value) if isinstance(value, list) else value


def for_web(plane):
    return {"viewport" if key == "size" else key: text(value) for key, value in plane.items()}


class Workload:
    """An operation is `fresh` if it reads the catalog, and so must show the newest version."""

    USUAL_DIMS, SIDES = (125, 94, 99), (65, 130)

    def __init__(self, cluster, seed):
        self.cluster, self.seed = cluster, seed
        self.gateway = Gateway.of(cluster)
        self.ops, self.crashes, self.threads = [], [], []
        self.stopping = threading.Event()
        self.connected = threading.Semaphore(0)
        self.serial = itertools.count()
        self.more_clients = {}

    def begin(self, client, op, name, **fields):
        entry = {"client": client, "op": op, "name": name, "start": time.monotonic(), **fields}
        self.ops.append(entry)
        return entry

    @contextlib.contextmanager
    def ending(self, entry):
        try:
            yield entry
            entry["status"] = "ok"
        except microtome.Error as error:
            entry.update(status=code_of(error), message=str(error))
        except RefusedError as error:
            entry.update(status=error.args[0], message=error.args[1])
        entry["end"] = time.monotonic()

    def record(self, *args, **fields):
        return self.ending(self.begin(*args, **fields))

    def command(self, *args, kill_after=None, program=None):
        program = program or self.cluster
        process = program.popen(*args, "--json", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        try:
            answer = json.loads(process.communicate(timeout=kill_after or 90)[0] or "{}")
        except subprocess.TimeoutExpired:
            process.kill()
            process.communicate()
            raise RefusedError("killed" if kill_after else "hung", "") from None
        if process.returncode != 0:
            raise RefusedError(answer.get("error", f"exit {process.returncode}"), answer.get("message"))
        return answer

    def connect(self):
        return microtome.connect(self.cluster.dir)

    def scratch(self):
        return self.cluster.dir.with_name(f"{next(self.serial)}.raw")

    def to_file(self, entry, *args):
        path = self.scratch()
        try:
            entry["version"] = self.command(*args, "-o", path)["version"]
            entry["crc"] = model.crc(path.read_bytes())
        finally:
            entry["left_file"] = "crc" not in entry and path.exists()
            path.unlink(missing_ok=True)

    def slice_command(self, me, name, plane):
        options = {**plane, "size": "{}x{}".format(*plane["size"])}
        with self.record(me, "slice", name, plane=plane, fresh=True) as entry:
            self.to_file(entry, "slice", name, *(f"--{k}={text(v)}" for k, v in options.items()))

    def export(self, name, me="cli"):
        with self.record(me, "export", name, fresh=True) as entry:
            self.to_file(entry, "export", name)
        return entry

    def names(self):
        return {op["name"] for op in list(self.ops)} - {""}

    def list_names(self):
        """One listing is recorded as an operation on each name."""
        with self.ending({"start": time.monotonic()}) as outcome:
            versions = {scan["name"]: scan["version"] for scan in self.command("ls")["scans"]}
        for name in self.names():
            entry = self.begin("lister", "ls", name, fresh=True, **outcome)
            if outcome["status"] == "ok":
                entry |= {"version": versions[name]} if name in versions else {"status": "not_found"}

    def ingest(self, name, rng, replace=True, kill_after=None, client=None, program=None, **fields):
        usual = name in NAMES and rng.random() < 0.8  # Then only the voxels tell versions apart.
        kind = name if usual else rng.choice(NAMES)
        dims = self.USUAL_DIMS if usual else tuple(rng.randint(*self.SIDES) for _ in range(3))
        content = (rng.getrandbits(48), kind, dims, rng.choice(model.TEXTURES))
        data, path = model.voxels(*content), self.scratch()
        data.tofile(path)
        with self.record("writer", "ingest", name, content=content, replace=replace, **fields) as entry:
            if client:
                array = data if kind == "rgb8" else data[..., 0]
                entry["version"] = client.ingest(name, array, replace=replace).version
            else:
                options = ["--name", name, "--dims", text(list(dims)), "--type", kind]
                options += ["--replace"] * replace
                answer = self.command("ingest", path, *options, kill_after=kill_after, program=program)
                entry["version"] = answer["version"]
        path.unlink()
        return entry

    # Each of these is one client. It yields the time to rest.

    def writer(self, _, rng):
        client = self.connect()
        while True:
            name, luck = rng.choice(NAMES), rng.random()
            if luck < 0.15:
                with self.record("writer", "rm", name):
                    self.command("rm", name)
                yield rng.uniform(0, 1)
            elif luck < 0.35:
                self.ingest(name, rng, kill_after=rng.uniform(0.02, 0.25))
                continue
            self.ingest(name, rng, replace=luck > 0.45, client=rng.choice([client, None]))
            yield rng.uniform(0, 1.5)

    def curator(self, me, rng):
        """Edits scans that nobody else writes. Each change is a story's next step, so its outcome is known."""
        while True:
            yield 2
            name = f"study-{next(self.serial)}"
            first = self.ingest(name, rng)
            second = self.ingest(name, rng)
            if first["status"] == second["status"] == "ok":
                self.curate(me, name, first["content"], second["content"], rng)

    def curate(self, me, name, first, second, rng):
        """Ends at the first step that fails, since that may or may not have taken effect."""
        new_name = f"{name}-renamed"
        steps = [
            ("undelete", name, first, ["undelete", name]),
            ("correct", name, first, ["set", name, "--spacing", text(CORRECTED)]),
            ("rm", name, None, ["rm", name]),
            ("undelete", name, second, ["undelete", name, "--version", 2]),
            ("rename", new_name, second, ["rename", name, new_name]),
            ("protect", new_name, None, ["protect", new_name]),
            ("rm protected", new_name, None, ["rm", new_name]),
            ("unprotect", new_name, None, ["protect", new_name, "--lift"]),
            ("rm", new_name, None, ["rm", new_name]),
        ]
        for op, subject, content, args in steps:
            gone = self.begin(me, "rm", name, renamed=True) if op == "rename" else {}
            with self.record(me, op, subject, **({"content": content} if content else {})) as entry:
                entry |= {"spacing": CORRECTED} if op == "correct" else {}
                answer = self.command(*args)
                entry |= {"version": answer["version"]} if content else {}
            gone |= {key: entry[key] for key in ("status", "message", "end") if key in entry}
            if entry["status"] != ("conflict" if op == "rm protected" else "ok"):
                break
            self.slice_command(me, subject, model.random_plane(rng))
        self.slice_command(me, name, model.random_plane(rng))

    def lister(self, *_):
        while True:
            self.list_names()
            yield 0.2

    def python_viewer(self, me, rng, new_plane=model.random_plane, connect=None):
        client, scans = (connect or self.connect)(), {}
        while True:
            name = rng.choice(NAMES)
            if name not in scans:
                with self.record(me, "open", name, fresh=True) as entry:
                    scans[name] = client.open(name)
                    entry["version"] = scans[name].version
            if name in scans:
                self.scrub(me, scans[name], [new_plane(rng) for _ in range(rng.choice([1, 4]))])
            yield 0.04

    def scrub(self, me, scan, planes):
        """All of the planes are in flight at once. The first error cancels the rest."""
        entries = collections.deque(self.begin(me, "slice", scan.name, plane=plane) for plane in planes)
        images = scan.slices(planes, ahead=len(planes))
        while entries:
            with self.ending(entries.popleft()) as entry:
                entry["turn"] = time.monotonic()
                image = next(images)
                entry.update(version=image.version, crc=model.crc(image))
            entry["ready"] = vars(TimedRequest.last).pop("ready", entry["end"])
            while entry["status"] != "ok" and entries:
                entries.pop().update(status="dropped", end=entry["end"])

    def python_reader(self, me, rng, connect=None):
        client = (connect or self.connect)()
        while True:
            name, level = rng.choice(NAMES), rng.randrange(2)
            with self.record(me, "open", name, fresh=True) as opened:
                scan = client.open(name).levels[level]
                opened["version"] = scan.version
            yield rng.choice([0, 0, 0.5])
            if opened["status"] == "ok":
                box = [sorted(rng.sample(range(side + 1), 2)) for side in scan.shape[:3]]
                with self.record(me, "box", name, box=box, level=level, pinned=True) as entry:
                    entry["wanted"] = scan.version
                    entry.update(crc=model.crc(scan[tuple(slice(*s) for s in box)]), version=scan.version)
            yield 0.1

    def command_line(self, me, rng):
        while True:
            name = rng.choice(NAMES)
            self.slice_command(me, name, model.random_plane(rng))
            if rng.random() < 0.25:
                self.export(name)
            yield 0.15

    def http_viewer(self, me, rng):
        seen = {}
        while True:
            self.web_slice(me, rng, seen, self.get, may_lag=rng.random() < 0.5)
            yield 0.05

    def socket_viewer(self, me, rng):
        """The gateway refuses a new WebSocket while it cannot reach the cluster."""
        seen = {}
        while True:
            with self.gateway.stream() as stream:
                while stream.greeting["type"] == "ready":
                    self.web_slice(me, rng, seen, functools.partial(stream.slice, id=1, pane=0), may_lag=True)
                    yield 0.05
            yield 0.5

    def web_slice(self, me, rng, seen, send, may_lag, names=NAMES, new_plane=model.random_plane, **fields):
        name, plane = rng.choice(names), new_plane(rng)
        with self.record(me, "slice", name, plane=plane, fresh=not may_lag, **fields) as entry:
            answer = send(name, **for_web(plane), min_version=seen.get(name, 0) if may_lag else 0)
            if "error" in answer:
                raise RefusedError(answer["error"], answer["message"])
            seen[name] = answer["version"]
            entry.update(version=answer["version"], crc=model.crc(answer["pixels"]))

    def get(self, name, gateway=None, **asked):
        answer = (gateway or self.gateway).slice(name, **asked)
        if answer.status != 200:
            return json.loads(answer.body)
        return {"version": int(answer.headers["Microtome-Version"]), "pixels": answer.body}

    def start(self):
        for name in NAMES:
            self.ingest(name, random.Random(f"{self.seed} {name}"))
        clients = {f"python-{k}": self.python_viewer for k in range(3)}
        clients |= {"writer-0": self.writer, "writer-1": self.writer, "reader": self.python_reader}
        clients |= {"cli": self.command_line, "http": self.http_viewer, "socket": self.socket_viewer}
        clients |= {"wide": functools.partial(self.python_viewer, new_plane=model.wide_plane)}
        clients |= {"lister": self.lister, "curator": self.curator} | self.more_clients
        self.threads = [threading.Thread(target=self.run, args=c, daemon=True) for c in clients.items()]
        for thread in self.threads:
            thread.start()
        for _ in self.threads:  # A client's first step connects it, which a fault would make fail.
            assert self.connected.acquire(timeout=60), self.crashes

    def run(self, me, client):
        try:
            with contextlib.closing(client(me, random.Random(f"{self.seed} {me}"))) as steps:
                next(steps)
                self.connected.release()
                any(self.stopping.wait(rest) for rest in steps)
        except Exception as error:
            self.crashes.append(f"{me}: {error!r}")

    def stop(self):
        self.stopping.set()
        deadline = time.monotonic() + 20
        for thread in self.threads:
            thread.join(max(deadline - time.monotonic(), 0))
