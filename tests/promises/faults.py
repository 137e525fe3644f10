"""Faults, one after another. None destroys both copies of anything, so no data may be lost."""

import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import network
from conftest import wait_until
from workload import NAMES

EVERY_EXTENT = {"origin": [0, 0, 50], "u": [9, 0, 0], "v": [0, 9, 0], "size": [15, 15], "interp": "linear"}
EVERY_EXTENT |= {"fill": 0, "slab": "mean", "samples": 9, "w": [0, 0, 12]}


class Faults:
    least = 0  # So many are dealt, however long they take.

    def __init__(self, cluster, workload, staller, rng):
        self.cluster, self.workload, self.staller, self.rng = cluster, workload, staller, rng
        self.log = []
        self.everyone = list(range(cluster.nodes))
        self.old = {node: cluster.snapshot(node) for node in self.everyone}

    def kinds(self):
        kinds = [self.kill_one, self.freeze_one, self.kill_two, self.freeze_two, self.kill_and_freeze]
        kinds += [self.wipe, self.roll_back, self.flip_bits, self.crash_after_ack, self.restart_all]
        kinds += [self.lose_catalog, self.roll_back_catalog, self.stall_clients, self.stutter]
        kinds += [self.cut_off_one, self.cut_off_two, self.deafen_one, self.rebuild]
        kinds += [self.roll_back_catalog_and_a_node, self.roll_back_catalog_behind_silent_nodes]
        kinds += [self.grow, self.drain, self.kill_many, self.freeze_many]
        return [*kinds, self.replace_disk, self.swap_disks]

    def run(self, seconds):
        """Deals from a shuffled deck, so that a long enough run has every kind."""
        kinds, deck, deadline = self.kinds(), [], time.monotonic() + seconds
        for dealt in itertools.count():
            if dealt >= self.least and time.monotonic() >= deadline:
                break
            deck = deck or self.rng.sample(kinds, len(kinds))
            deck.pop()()
            time.sleep(self.rng.uniform(0.3, 1.5))

    @contextlib.contextmanager
    def fault(self, kind, nodes):
        """It lasts until every node is up again and every extent has two copies."""
        entry = {"fault": kind, "nodes": list(nodes), "start": time.monotonic()}
        self.log.append(entry)
        yield nodes
        self.cluster.up()
        try:
            wait_until(self.healed, timeout=60, what=f"healing after {entry}")
        except AssertionError as error:
            raise AssertionError(f"{error}\n{self.cluster.run('status', status=None).stdout}") from None
        entry["end"] = time.monotonic()

    def healed(self):
        time.sleep(0.15)
        status = self.cluster.json("status", status=None)
        states = {node["state"] for node in status.get("nodes", ())}
        return states == {"up"} and status["catalog"] == "ok" and status["under_replicated"] == 0

    def pick(self, count):
        return self.rng.sample(self.everyone, count)

    def last(self, seconds):
        end = time.monotonic() + seconds
        if seconds > 2:  # An open is slow only for the names whose markers the silent nodes keep.
            with ThreadPoolExecutor(2 * len(NAMES)) as pool:
                probes = [pool.submit(self.workload.slice_command, "probe", n, EVERY_EXTENT) for n in NAMES]
                probes += [pool.submit(self.workload.export, name, "exporter") for name in NAMES]
            for probe in probes:
                probe.result()
        time.sleep(max(end - time.monotonic(), 0))

    def outage(self, kind, killed, frozen):
        """Some outlast the delay after which a node's data is moved."""
        with self.fault(kind, self.pick(killed + frozen)) as nodes:
            self.cluster.pause(*nodes[killed:])
            self.cluster.kill(*nodes[:killed])
            began = time.monotonic()
            self.last(self.rng.choice([0.5, 3, 3, 6]))
            self.log[-1]["silence"] = began, time.monotonic()
            self.cluster.resume(*nodes[killed:])

    def kill_one(self):
        self.outage("kill", 1, 0)

    def freeze_one(self):
        self.outage("freeze", 0, 1)

    def kill_two(self):
        self.outage("kill", 2, 0)

    def freeze_two(self):
        self.outage("freeze", 0, 2)

    def kill_and_freeze(self):
        self.outage("kill and freeze", 1, 1)

    def kill_many(self):
        """In a large cluster, two nodes seldom share an extent."""
        self.outage("kill", self.rng.randint(2, len(self.everyone) // 2), 0)

    def freeze_many(self):
        self.outage("freeze", 0, self.rng.randint(2, len(self.everyone) // 2))

    def grow(self, most=3):
        with self.fault("grow", []):
            self.cluster.up("--add-nodes", self.rng.randint(1, most))
        for node in range(len(self.everyone), self.cluster.nodes):
            self.everyone.append(node)
            self.old[node] = self.cluster.snapshot(node)

    def drain(self):
        with self.fault("drain", []):
            (node,) = self.pick(1)
            self.cluster.run("drain", node)
            time.sleep(self.rng.choice([0, 4]))  # Before or after its copies are freed.
            self.cluster.run("drain", node, "--undo")

    def wipe(self):
        with self.fault("wipe", self.pick(1)) as nodes:
            self.cluster.wipe(*nodes)

    def replace_disk(self):
        """While its node runs."""
        with self.fault("replace a disk", self.pick(1)) as (node,):
            disk, removed = self.cluster.disk_dir(node, self.rng.randrange(2)), self.workload.scratch()
            disk.rename(removed)
            disk.mkdir(exist_ok=True)
            self.last(self.rng.choice([0, 3]))
        shutil.rmtree(removed)

    def swap_disks(self):
        """Between two nodes. An extent whose copies were on just these two disks is still on both nodes."""
        with self.fault("swap disks", self.pick(2)) as nodes:
            first, second = (self.cluster.disk_dir(node, 0) for node in nodes)
            self.cluster.kill(*nodes)
            spare = first.rename(self.workload.scratch())
            second.rename(first)
            spare.rename(second)

    def roll_back(self):
        with self.fault("roll back", self.pick(1)) as (node,):
            older, self.old[node] = self.old[node], self.cluster.snapshot(node)
            self.cluster.roll_back(node, older)

    def flip_bits(self):
        """Damage that nobody has read is not yet counted, so the node is wiped before the next fault."""
        with self.fault("flip bits", self.pick(1)) as (node,):
            self.cluster.kill(node)  # Empties its cache.
            for path in sorted(self.cluster.node_dir(node).glob("disk-*/*/*")):
                data = bytearray(path.read_bytes())
                for at in range(0, len(data), 150_000):
                    data[min(at + hash((at, len(data))) % 150_000, len(data) - 1)] ^= 16
                path.write_bytes(data)
            self.cluster.up()
            time.sleep(2)
            self.cluster.wipe(node)

    def restart_all(self):
        with self.fault("restart all", self.everyone):
            self.cluster.kill_all()

    def crash_after_ack(self):
        name, victim = f"kept-{len(self.log)}", self.pick(1)
        self.workload.ingest(name, self.rng)
        with self.fault(f"crash after an ingest, and wipe {victim}", self.everyone):
            self.cluster.kill_all()
            self.cluster.wipe(*victim)
        self.workload.export(name)

    def replace_catalog(self, old):
        self.cluster.kill_all()
        for node in self.everyone:
            folder = self.cluster.node_dir(node) / "catalog"
            shutil.rmtree(folder, ignore_errors=True)
            if old and (old[node] / "catalog").exists():
                subprocess.run(["cp", "-a", "--sparse=always", old[node] / "catalog", folder], check=True)

    def lose_catalog(self):
        with self.fault("lose the catalog", self.everyone):
            self.replace_catalog(None)

    def roll_back_catalog(self):
        with self.fault("roll back the catalog", self.everyone):
            self.replace_catalog(self.old)

    def roll_back_catalog_and_a_node(self):
        (node,) = self.pick(1)
        with self.fault(f"roll back the catalog and node {node}", self.everyone):
            older, newer = self.old[node], self.cluster.snapshot(node)
            self.replace_catalog(self.old)
            self.cluster.roll_back(node, older)
            self.old[node] = newer

    def roll_back_catalog_behind_silent_nodes(self):
        """The old catalog has a quorum, while up to half of the nodes cannot contradict it."""
        voters = [node for node in self.everyone if (self.old[node] / "catalog").exists()]
        others = [node for node in self.everyone if node not in voters[:3]]
        silent = self.rng.sample(others, min(len(others), self.rng.randint(2, len(self.everyone) // 2)))
        with self.fault(f"roll back the catalog without {silent}", self.everyone):
            self.replace_catalog(self.old)
            for node in set(self.everyone) - set(silent):
                network.start(self.cluster, node)
            time.sleep(12)  # Past the delays for giving up on nodes, and for freeing data.

    def rebuild(self):
        """It is said to be safe at any time. Requests may be refused meanwhile."""
        with self.fault("rebuild", self.everyone):
            self.cluster.run("rebuild", "--discard-unmarked")

    def restart_in_groups(self, nodes):
        with self.fault("restart", nodes):
            self.cluster.kill(*nodes)
            for node in nodes:
                network.start(self.cluster, node)

    def cut_off(self, count, both_ways=True):
        nodes = self.pick(count)
        for node in nodes:
            self.restart_in_groups([node])
        with (
            self.fault("cut off" if both_ways else "deafen", nodes),
            network.cut(self.cluster, nodes, both_ways),
        ):
            self.last(self.rng.choice([3, 6, 9]))

    def cut_off_one(self):
        self.cut_off(1)

    def cut_off_two(self):
        self.cut_off(2)

    def deafen_one(self):
        self.cut_off(1, both_ways=False)

    def stutter(self):
        """Pauses too short to count as silence. With 16 nodes or more, slices then ask both holders."""
        with self.fault("stutter", self.pick(1)) as nodes:
            for _ in range(60):
                for pid in self.cluster.pids(nodes):  # `pause` would add its wait to their length.
                    os.kill(pid, signal.SIGSTOP)
                time.sleep(self.rng.uniform(0.008, 0.04))
                self.cluster.resume(*nodes)
                time.sleep(0.03)

    def stall_clients(self):
        with self.fault("stall clients", []), self.staller.stalling(10, "slice", self.everyone):
            time.sleep(2)
