"""Faults that strike during a repair, a rebalance or an ingest, and disks that are full, absent or failing.
At most one node loses data at a time, so no scan may be lost."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import copies
import protocol
from conftest import wait_until
from faults import Faults

DISKS = range(2)
KEPT = 4  # Scans that no writer replaces, so that each has to come through every fault.


class Overlaps(Faults):
    def __init__(self, *args):
        super().__init__(*args)
        self.kept = {}
        self.copies = self.cluster.status()["settings"]["copies"]

    def kinds(self):
        work = [self.during_repair, self.during_rebalance, self.during_ingest, self.during_a_change_of_copies]
        disks = [self.full_disks, self.absent_disk, self.unreadable_disks, self.slow_disks]
        return [*work, *work, *disks, self.lose_for_good]

    def run(self, seconds):
        for _ in range(KEPT):
            self.keep(self.ingest())
        super().run(seconds)

    def ingest(self):
        return self.workload.ingest(f"kept-{next(self.workload.serial)}", random.Random(self.rng.random()))

    def keep(self, ingest, node=0):
        assert ingest["status"] == "ok", ingest
        nonce = protocol.record_of(self.cluster, ingest["name"], node)["nonce"]
        self.kept[ingest["name"]] = copies.version_id(ingest["name"], nonce), ingest["content"][2]

    def lacking(self, without=(), wanted=None):
        nodes, wanted = set(self.everyone) - set(without), wanted or self.copies
        counts = {
            name: copies.short_of(wanted, self.cluster, nodes, *scan) for name, scan in self.kept.items()
        }
        return {name: count for name, count in counts.items() if count}

    @contextlib.contextmanager
    def fault(self, kind, nodes):
        """Once `status` says that all is well, the files must agree."""
        with super().fault(kind, nodes):
            yield nodes
        assert not (lacking := self.lacking()), f"after {self.log[-1]}, extents lack a copy: {lacking}"
        for name in self.rng.sample(sorted(self.kept), 2):
            self.workload.export(name)

    def set_disks(self, nodes, **model):
        for node in nodes:
            for disk in DISKS:
                protocol.call(self.cluster, node, "disk.throttle", {"disk": disk, **model})

    @contextlib.contextmanager
    def disks(self, nodes, **model):
        self.set_disks(nodes, **model)
        yield
        self.set_disks([node for node in nodes if self.cluster.pid(node)])

    def slowly(self):
        """Makes copying last long enough to be struck."""
        return self.disks(self.everyone, mb_per_s=60 / len(self.everyone), latency_ms=5)

    def status(self):
        return self.cluster.json("status", status=None)

    def strike(self, may_wipe):
        """Hits a node, the controller or the whole cluster, and adds that to the current fault."""
        entry, status = self.log[-1], self.status()
        how = self.rng.choice(["kill", "freeze", "restart all", *["wipe", "wipe"] * may_wipe])
        anyone, controller = self.pick(1)[0], status.get("controller")
        victim = controller if self.rng.random() < 0.4 and controller is not None else anyone
        entry.update(strike=f"{how} {victim}", jobs=(status.get("repair") or {}).get("jobs"))
        entry["nodes"] += self.everyone if how == "restart all" else [victim]
        if how == "restart all":
            self.cluster.kill_all()
        else:
            {"kill": self.cluster.kill, "freeze": self.cluster.pause, "wipe": self.cluster.wipe}[how](victim)
            self.last(self.rng.choice([0.5, 3, 6]))
            self.cluster.resume(victim)
        self.cluster.up()

    def await_jobs(self):
        """A node that holds nothing gives no jobs. The history says how many each strike met."""
        deadline = time.monotonic() + 12
        while time.monotonic() < deadline and not (self.status().get("repair") or {}).get("running"):
            time.sleep(0.05)

    def during_repair(self):
        with self.fault("during a repair", self.pick(1)) as nodes, self.slowly():
            self.cluster.wipe(*nodes)
            if self.rng.random() < 0.5:  # It is then refilled. Otherwise its share moves.
                self.cluster.up()
            self.await_jobs()
            self.strike(may_wipe=False)

    def during_rebalance(self):
        self.grow(most=1)
        with self.fault("during a rebalance", []), self.slowly(), ThreadPoolExecutor() as pool:
            first = pool.submit(self.cluster.json, "rebalance", status=None)
            self.await_jobs()
            self.strike(may_wipe=True)
            self.log[-1]["rebalance"] = answer = first.result()
            assert answer.get("error") in (None, "unavailable"), answer

    def during_a_change_of_copies(self):
        """Once `status` says that there are three, any node can be spared and two are left in the files."""
        for count in (3, 2):
            with self.fault(f"during a change to {count} copies", []), self.slowly():
                self.cluster("settings", "--copies", count)
                self.await_jobs()
                self.strike(may_wipe=True)
            for node in self.everyone if count == 3 else []:
                assert not (lacking := self.lacking([node])), f"extents lack a third copy: {lacking}"

    def during_ingest(self):
        """An ingest may fail as `unavailable`. If it is acknowledged, it is kept."""
        with self.fault("during an ingest", []), self.slowly(), ThreadPoolExecutor() as pool:
            running = []
            for _ in range(3):
                running.append(pool.submit(self.ingest))
                time.sleep(self.rng.uniform(0.02, 0.15))
            self.log[-1]["ingests"] = sum(not ingest.done() for ingest in running)
            self.strike(may_wipe=True)
        for ingest in (future.result() for future in running):
            if ingest["status"] == "ok":
                self.keep(ingest)
        assert not (lacking := self.lacking_at_rest()), (
            f"after {self.log[-1]}, extents lack a copy: {lacking}"
        )

    def lacking_at_rest(self):
        wait_until(self.healed, timeout=60, what="healing")
        return self.lacking()

    def ingest_beside(self, nodes):
        """An acknowledgement means every copy, at once."""
        if (ingest := self.ingest())["status"] == "ok":
            self.keep(ingest, min(set(self.everyone) - set(nodes)))
            short = copies.short_of(self.copies, self.cluster, self.everyone, *self.kept[ingest["name"]])
            assert not short, f"{short} extents lack a copy: {ingest}"
        return ingest

    def repaired_without(self, nodes):
        wait_until(lambda: not self.lacking(nodes), 60, f"repair without {nodes}, in {self.log[-1]}")

    def full_disks(self):
        """A full node stops neither an ingest nor the repair of another node."""
        with self.fault("full disks", self.pick(2)) as (full, lost), self.disks([full], full=True):
            assert (ingest := self.ingest_beside([full]))["status"] == "ok", ingest
            self.cluster.wipe(lost)
            self.repaired_without([lost])

    def absent_disk(self):
        """The node starts without one of its disks, which later comes back with what it had."""
        with self.fault("absent disk", self.pick(1)) as (node,):
            disk = self.cluster.disk_dir(node, self.rng.choice(DISKS))
            self.cluster.kill(node)
            away = disk.rename(self.workload.scratch())
            self.cluster.up()
            self.ingest_beside([node])
            self.repaired_without([])
            assert not disk.exists(), f"{disk} was made again"
            away.rename(disk)

    def unreadable_disks(self):
        with self.fault("unreadable disks", self.pick(1)) as nodes, self.disks(nodes, unreadable=True):
            self.last(self.rng.choice([3, 6]))

    def slow_disks(self):
        """Slices are then hedged, so the same tile can come twice. No request may fail."""
        with self.fault("slow disks", []), self.disks(self.pick(2), latency_ms=self.rng.choice([20, 300])):
            self.last(4)

    def lose_for_good(self):
        """Once its data has two copies elsewhere, the next node can go."""
        with self.fault("lose two nodes in turn", self.pick(2)) as (first, second):
            self.cluster.wipe(first)
            self.repaired_without([first])
            wait_until(lambda: not self.status().get("problems", True), 60, "a status without problems")
            self.cluster.wipe(second)
            self.repaired_without([first, second])
