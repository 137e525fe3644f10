"""More kinds of request and fault: listings before reads, queued WebSocket requests, interrupts, and splits among
the nodes that clients do not share."""

import contextlib
import functools
import json
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import checks
import microtome
import model
import network
from faults import Faults
from workload import NAMES, RefusedError, for_web, text

SPLIT_FOLLOW_S = 4  # A client may first ask every node of the small side.
STOP_S = 10
WATCHERS = 12


class Splits(Faults):
    def __init__(self, cluster, workload, *others):
        super().__init__(cluster, workload, *others)
        clients = {"lists first": lists_first, "queuer": queuer, "interrupter": interrupter}
        workload.more_clients |= {me: functools.partial(client, workload) for me, client in clients.items()}
        workload.more_clients |= {
            f"watcher-{k}": functools.partial(watcher, workload) for k in range(WATCHERS)
        }

    def kinds(self):
        return [self.split, self.freeze_everyone]

    def run(self, seconds):
        time.sleep(5)  # A listing overtakes the poll only while ingests are quick.
        super().run(seconds)

    def split(self):
        """The large side has a quorum of the catalog."""
        small = self.everyone[-2:]
        self.restart_in_groups(self.everyone)
        with self.fault("split", small), network.split(self.cluster, small):
            time.sleep(2)
            rngs = [random.Random(self.rng.random()) for _ in NAMES]
            with ThreadPoolExecutor(len(NAMES)) as pool:
                list(pool.map(self.workload.ingest, NAMES, rngs))
            self.last(2 * SPLIT_FOLLOW_S)

    def freeze_everyone(self):
        self.outage("freeze", 0, len(self.everyone))


def watcher(workload, me, rng):
    """Each client takes its news from a node of its own choice, so there are many."""
    for _ in workload.python_viewer(me, rng):
        yield 0.4


def lists_first(workload, me, rng):
    """Opens a scan, replaces it through another client, lists it, and then reads what it opened."""
    client, writer = (microtome.connect(workload.cluster.dir) for _ in range(2))
    name = "listed"
    while True:
        with workload.record(me, "open", name, fresh=True) as opened:
            scan = client.open(name)
            opened["version"] = scan.version
        workload.ingest(name, rng, client=writer)
        with workload.record(me, "ls", name, fresh=True) as entry:
            if not (listed := client.list(name)):
                raise RefusedError("not_found", "")
            entry["version"] = listed[0].version
        if opened["status"] == "ok":
            with workload.record(me, "box", name, box=[[0, 9]] * 3, level=0, pinned=True) as entry:
                entry.update(crc=model.crc(scan[:9, :9, :9]), version=scan.version)
        yield 0.1


def queuer(workload, me, rng):
    """Sends two requests of one pane at once, on a new WebSocket. The second is always answered."""
    while True:
        with workload.gateway.stream() as stream:
            yield 0.3
            if stream.greeting["type"] != "ready":
                continue
            name, plane = rng.choice(NAMES), model.random_plane(rng)
            stream.send(type="credit", slices=2)
            stream.send(type="slice", id=1, scan=name, **for_web(plane))
            with workload.record(me, "slice", name, plane=plane) as entry:
                stream.send(type="slice", id=2, scan=name, **for_web(plane))
                while (answer := stream.receive())["id"] != 2:
                    pass
                if "error" in answer:
                    raise RefusedError(answer["error"], answer["message"])
                entry.update(version=answer["version"], crc=model.crc(answer["pixels"]))


def interrupter(workload, me, rng):
    """What an interrupted ingest sent must never be read, unless it says that it committed or cannot tell."""
    name, dims, path = "interrupted", (40, 40, 40), workload.scratch()
    options = ["--name", name, "--dims", text(list(dims)), "--type", "uint8", "--replace", "--json"]
    while True:
        yield 0.1
        content = (rng.getrandbits(48), "uint8", dims, rng.choice(model.TEXTURES))
        model.voxels(*content).tofile(path)
        with (
            workload.record(me, "ingest", name, content=content) as entry,
            workload.cluster.popen(
                "ingest", path, *options, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
            ) as process,
        ):
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(rng.uniform(0, 0.3))
            entry["interrupted_at"] = time.monotonic()
            process.send_signal(signal.SIGINT)
            answer = json.loads(process.communicate()[0] or "{}")
            if not answer:  # It died of the signal, either before the ingest began or after it had ended.
                raise RefusedError("killed", "")
            if "error" in answer:
                raise RefusedError(answer["error"].replace("superseded", "interrupted"), answer["message"])
            entry["version"] = answer["version"]
        workload.export(name, me)


class InSplits(checks.Record):
    def owed_by(self, op):
        splits = (fault for fault in self.faults if fault["fault"] == "split")
        inside = any(
            f["start"] < op["start"] - SPLIT_FOLLOW_S and op["end"] < f.get("end", 0) for f in splits
        )
        return op["start"] - SPLIT_FOLLOW_S if inside and not op.get("pinned") else None


def splits_hide_no_change(record):
    return checks.new_versions_and_removals_are_seen(InSplits(record.ops, record.faults))


def interrupts_are_prompt(record):
    return (op for op in record.ended if op["end"] - op.get("interrupted_at", op["end"]) > STOP_S)


ALL = [splits_hide_no_change, interrupts_are_prompt]
