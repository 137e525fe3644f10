"""Backups, restores, imports and scanners, which run beside the workload and are sometimes killed."""

import collections
import contextlib
import json
import re
import subprocess
import time

import microtome
import model
from conftest import BINARY, Cluster, wait_until
from dicoms import write_series

SNAPSHOTS = 4  # Of the backup's folder, beside the last. Each is restored into a new cluster.
STATUSES = {0: "ok", 3: "unavailable", 4: "not_found", -9: "killed"}
NAMING = ("--name", "ct-{series_number}")


def lists_of(printed):
    return {key: printed[key] for key in ("restored", "failed")}


class Archives:
    def __init__(self, workload):
        self.workload, self.cluster = workload, workload.cluster
        self.folder = self.cluster.dir.parent
        self.snapshots, self.series = [], set()
        workload.more_clients |= {"backer": self.backer, "restorer": self.restorer}
        workload.more_clients |= {"importer": self.importer, "scanner": self.scanner}

    def job(self, *args, kill_after=None):
        """How a long command ended, and the lists that it printed."""
        start = time.monotonic()
        with self.cluster.popen(*args, "--json", stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            try:
                printed, message = process.communicate(timeout=kill_after or 150)
                status = STATUSES.get(process.returncode, f"exit {process.returncode}")
            except subprocess.TimeoutExpired:
                process.kill()
                printed, message, status = "", "", "killed" if kill_after else "hung"
        lists = collections.defaultdict(list, json.JSONDecoder().raw_decode(printed or "{}")[0])
        message += lists.get("message", "")
        return {"start": start, "end": time.monotonic(), "status": status, "message": message}, lists

    @contextlib.contextmanager
    def another_cluster(self):
        other = Cluster(self.folder / f"other-{next(self.workload.serial)}")
        other.up("--nodes", 3, "--cache-mb", 16, "--threads", 1, "--no-gateway")
        try:
            yield other
        finally:
            other.down()
            subprocess.run(["rm", "-rf", other.dir], check=True)

    def backer(self, me, rng):
        """No scan is ever lost, so restoring to the same cluster must bring none back."""
        folder = self.folder / "backup"
        while True:
            yield rng.uniform(0.5, 2)
            options = rng.choice([[], ["--prune"], ["--prune"], ["--verify"]])
            kill_after = rng.choice([None, None, rng.uniform(0.1, 1)])
            outcome, _ = self.job("backup", folder, *options, kill_after=kill_after)
            backup = self.workload.begin(me, "backup", "", **outcome)
            if not (folder / "microtome-backup.json").exists():
                continue
            self.snapshots.append((backup, self.workload.scratch()))
            subprocess.run(["cp", "-al", folder, self.snapshots[-1][1]], check=True)
            if len(self.snapshots) > SNAPSHOTS + 1:
                _, dropped = self.snapshots.pop(rng.randrange(SNAPSHOTS + 1))
                subprocess.run(["rm", "-rf", dropped], check=True)
            if rng.random() < 0.5:
                outcome, lists = self.job("restore", folder)
                self.workload.begin(me, "needless restore", "", **outcome | lists_of(lists))

    def backups_restore(self):
        """The record's checks then judge each scan, as a read that took as long as its backup. One that ended
        well owes the newest version of every name that was not removed meanwhile."""
        for backup, folder in self.snapshots:
            with self.another_cluster() as other, microtome.connect(other.dir) as client:
                printed = other.run("restore", folder, "--json", status=None).stdout
                lists = json.JSONDecoder().raw_decode(printed)[0]
                if backup["status"] == "ok":
                    yield from lists["failed"]
                restored = {each["name"]: each for each in lists["restored"]}
                for name in self.workload.names():
                    whole = backup["status"] == "ok" and not self.removed_during(name, backup)
                    times = {"start": backup["start"], "end": backup["end"], "fresh": whole, "pinned": True}
                    if name in restored:
                        older = re.search(r"voxels of version (\d+)", restored[name]["reason"])
                        version = int(older[1]) if older else restored[name]["version"]
                        found = {"status": "ok", "version": version, "crc": model.crc(client.open(name)[...])}
                        self.workload.begin(folder.name, "backed up", name, **times, **found)
                    elif whole:
                        self.workload.begin(folder.name, "backed up", name, **times, status="not_found")

    def removed_during(self, name, backup):
        removals = (op for op in self.workload.ops if (op["op"], op["name"]) == ("rm", name))
        return any(rm["start"] < backup["end"] and backup["start"] < rm["end"] for rm in removals)

    def new_content(self, rng):
        dims = tuple(rng.randint(65, 90) for _ in range(3))
        return rng.getrandbits(48), "int16", dims, rng.choice(model.TEXTURES)

    def store(self, me, rng, op, contents, *args):
        """Repeats a command until it ends well, and records each try as a write of each of its scans."""
        while True:
            outcome, lists = self.job(*args, kill_after=rng.choice([None, rng.uniform(0.03, 0.3)]))
            new = [each for each in lists["restored"] if each["name"] in contents and each["version"] == 1]
            if op == "restore":  # It also looks at the scans that it has restored before.
                again = [each for each in lists["restored"] if each not in new]
                self.workload.begin(
                    me, "needless restore", "", **outcome | lists_of(lists) | {"restored": again}
                )
            stored = {each["name"]: each["version"] for each in lists["imported"] + new}
            for name in contents.keys() | stored.keys():
                entry = self.workload.begin(me, op, name, content=contents.get(name), **outcome)
                if name in stored:
                    entry.update(status="ok", version=stored[name])
                elif outcome["status"] == "ok":
                    entry["status"] = "skipped"
                else:  # An import names only the path of a series that failed.
                    entry["failures"] = [each for each in lists["failed"] if each.get("name", name) == name]
            if outcome["status"] == "ok":
                break
            yield 0.3
        for name in contents:
            self.series.add(name)
            self.workload.export(name, me)

    def restorer(self, me, rng):
        """Another cluster's scans come to the failing one through a backup."""
        folder = self.folder / "other-backup"
        with self.another_cluster() as other, microtome.connect(other.dir) as client:
            while True:
                yield 2
                name, content = f"restored-{next(self.workload.serial)}", self.new_content(rng)
                client.ingest(name, model.voxels(*content)[..., 0])
                client.protect(name)
                other.run("backup", folder)
                yield from self.store(me, rng, "restore", {name: content}, "restore", folder)

    def write(self, rng, folder):
        number, content = next(self.workload.serial), self.new_content(rng)
        write_series(folder, number, model.voxels(*content)[..., 0])
        return f"ct-{number}", content

    def importer(self, me, rng):
        """The archive grows, and is imported whole each time."""
        archive = self.folder / "archive"
        while True:
            yield 3
            contents = dict(self.write(rng, archive / str(rng.randrange(3))) for _ in range(2))
            yield from self.store(me, rng, "import", contents, "import", archive, *NAMING)

    def watch(self):
        waits = "--quiet-s", 4, "--remove-after-s", 8
        with (self.folder / "watcher.log").open("a") as log:
            command = "import", self.folder / "inbox", "--watch", *waits, *NAMING
            return self.cluster.popen(*command, stdout=log, stderr=log)

    def scanner(self, me, rng):
        """Once the receiver has confirmed a series, its files are the only copy, and the watcher deletes them."""
        command = [BINARY.with_name("microtome-receive"), self.folder / "inbox", "--listen", "127.0.0.1:0"]
        with (log := self.folder / "receiver.log").open("w") as out:
            receiver = subprocess.Popen(command, stderr=out)
        port = wait_until(lambda: re.search(r"receiving on [\d.]+:(\d+)", log.read_text()))[1]
        watcher = self.watch()
        try:
            while True:
                yield 3
                name, content = self.write(rng, folder := self.workload.scratch())
                entry = self.workload.begin(me, "import", name, content=content)
                subprocess.run(["storescu", "127.0.0.1", port, *folder.iterdir()], check=True)
                entry.update(status="sent", end=time.monotonic())
                self.series.add(name)
                if rng.random() < 0.2:
                    watcher.kill()
                    watcher.wait()
                    watcher = self.watch()
        finally:
            for process in receiver, watcher:
                process.kill()
                process.wait()

    def each_series_is_stored_once(self):
        """As one scan, whatever was repeated. Those that were restored are still protected."""

        def listed():
            return {scan["name"] for scan in self.cluster.json("ls")["scans"]}

        with self.watch() as watcher:
            with contextlib.suppress(AssertionError):
                wait_until(lambda: listed() >= self.series, 60)
            watcher.terminate()
        yield from (f"{name} is missing" for name in self.series - listed())
        yield from (f"{name} is a second scan" for name in listed() if re.match(r"ct-\d+-", name))
        restored = self.cluster.json("ls", "--prefix", "restored-")["scans"]
        yield from (f"{scan['name']} is not protected" for scan in restored if not scan["protected"])
