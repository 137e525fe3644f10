"""Planned stops, power cuts, destroyed nodes and racks, and ingests in shares, with two copies and three.
It needs six nodes or more, and no racks or at least three. No fault destroys every copy of an extent."""

import os
import signal
import time

import copies
import model
import network
from conftest import wait_until
from overlaps import Overlaps
from workload import text

SERVES_WITHIN_S = 15  # After a power cut.


class Outages(Overlaps):
    def kinds(self):
        stops = [self.restart_in_turn, self.stop_as_soon_as_allowed, self.damage_while_stopped]
        losses = [self.power_cut, self.destroy_all_but_one_copy, self.change_copies]
        return [*stops, *losses, self.maintenance, self.in_shares, self.in_shares]

    def run(self, seconds):
        self.racks = {}
        for node in self.cluster.status()["nodes"]:
            self.racks.setdefault(node["rack"], []).append(node["id"])
        self.racks.pop(0, None)
        super().run(seconds)

    def pick_units(self, count):
        """So many nodes or racks, each as the words that name it in a command and as its nodes."""
        if self.racks and self.rng.random() < 0.6:
            return [
                (["--rack", rack], self.racks[rack]) for rack in self.rng.sample(sorted(self.racks), count)
            ]
        return [([node], [node]) for node in self.pick(count)]

    def await_leave_to_stop(self, unit):
        self.cluster.run("can-stop", *unit, "--wait-s", 60)

    def terminate(self, nodes):
        for node in nodes:
            os.kill(self.cluster.pid(node), signal.SIGTERM)
        wait_until(lambda: not self.cluster.pids(nodes), what=f"the end of nodes {nodes}")

    def restart_in_turn(self):
        """The record names no node as impaired, so no request may fail."""
        with self.fault("restart in turn", []):
            for unit, nodes in self.pick_units(3):
                self.await_leave_to_stop(unit)
                self.log[-1].setdefault("stops", []).append((nodes, time.monotonic()))
                self.terminate(nodes)
                self.cluster.up()

    def stop_as_soon_as_allowed(self):
        """While a wiped node is refilled, `can-stop` must wait until the files have a copy elsewhere."""
        (_, wiped), (unit, nodes) = self.pick_units(2)
        with self.fault("stop as soon as allowed", wiped[:1]), self.slowly():
            self.cluster.wipe(wiped[0])
            self.cluster.up()
            self.await_leave_to_stop(unit)
            lacking = self.lacking(without=nodes, wanted=1)
            assert not lacking, f"can-stop allowed {unit}, which has the only copies of {lacking}"

    def damage_while_stopped(self):
        """A node remembers its audits over a restart, but not for files that have changed."""
        with self.fault("damage while stopped", self.pick(1)) as nodes:
            self.terminate(nodes)
            for path in sorted(self.cluster.node_dir(*nodes).glob("disk-*/segments/*.seg")):
                if hash((len(self.log), path.stat().st_size)) % 2:
                    path.unlink()

    def maintenance(self):
        ((unit, nodes),) = self.pick_units(1)
        self.await_leave_to_stop(unit)
        with self.fault("maintenance", []):
            self.cluster.run("maintenance", *unit, "--for-s", 120)
            self.terminate(nodes)
            self.last(8)  # Twice the delay after which they would be lost.
            states = {node["state"] for node in self.cluster.status()["nodes"] if node["id"] in nodes}
            assert states == {"down"}, f"in maintenance, nodes {nodes} are {states}"
        self.cluster.run("maintenance", *unit, "--for-s", 0)

    def power_cut(self):
        """Two nodes or a rack do not boot."""
        ((unit, rack),) = self.pick_units(1)
        self.await_leave_to_stop(unit)  # The commit records have settled after the last fault.
        missing = rack if len(rack) > 1 else self.pick(2)
        with self.fault(f"power cut, without {missing}", self.everyone):
            self.cluster.kill_all()
            for node in set(self.everyone) - set(missing):
                network.start(self.cluster, node)
            listed = lambda: self.cluster.run("ls", status=None).returncode == 0  # noqa: E731
            wait_until(listed, SERVES_WITHIN_S, f"listing without {missing}")
            assert (ingest := self.ingest_beside(missing))["status"] == "ok", ingest

    def destroy_all_but_one_copy(self):
        """Just after an acknowledgement. An open scan is still read whole, even without the catalog."""
        nodes = [node for _, some in self.pick_units(self.copies - 1) for node in some]
        self.await_copies()
        assert (ingest := self.ingest_beside([]))["status"] == "ok", ingest
        with self.workload.connect() as client:
            scan = client.open(ingest["name"])
            with self.fault(f"destroy {nodes} with their part of the catalog", self.everyone):
                self.cluster.wipe(*nodes)
                with self.workload.record("survivor", "export", scan.name, pinned=True) as read:
                    read.update(crc=model.crc(scan[...]), version=scan.version)
                assert read["status"] == "ok", read

    def set_copies(self):
        self.copies = 5 - self.copies
        self.cluster.run("settings", "--copies", self.copies)

    def await_copies(self):
        """Other problems may stay: a lost catalog leaves its ingests' data unaccounted for."""

        def placed():
            status = self.status()
            return not status.get("racks_with_both_copies", True) and not status["scans_in_two_racks"]

        self.cluster.up()
        wait_until(lambda: self.healed() and placed(), 60, f"{self.copies} copies, in different racks")

    def change_copies(self):
        with self.fault("change the copies", []):
            with self.slowly():
                self.set_copies()
                self.await_jobs()
                self.strike(may_wipe=True)
            self.await_copies()

    def between_shares(self):
        """Each may cost the draft some copies, and two wipes in turn all copies of an extent."""
        how = self.rng.choice([self.wipe, self.wipe, self.roll_back, self.restart_all, self.change_copies])
        how()

    def in_shares(self):
        """Only the last share commits, and its acknowledgement means every copy of what all of them sent."""
        self.cluster.run("settings", "--keep-drafts-s", 600)
        name, path = f"shared-{next(self.workload.serial)}", self.workload.scratch()
        kind, dims = self.rng.choice(list(model.TYPES)), (70, 95, self.rng.randint(130, 260))
        content = (self.rng.getrandbits(48), kind, dims, self.rng.choice(model.TEXTURES))
        model.voxels(*content).tofile(path)
        command = ["ingest", path, "--name", name, "--dims", text(list(dims)), "--type", kind, "--share"]
        *earlier, last = self.rng.sample(range(3), 3)
        for share in earlier:
            assert (answer := self.cluster.json(*command, f"{share}/3"))["version"] is None, answer
            self.between_shares()
        with self.workload.record("writer", "ingest", name, content=content, replace=False) as ingest:
            ingest["version"] = self.workload.command(*command, f"{last}/3")["version"]
        self.keep(ingest)
        short = copies.short_of(self.copies, self.cluster, self.everyone, *self.kept[name])
        assert not short, f"{short} extents have fewer than {self.copies} copies: {ingest}"
        self.workload.export(name)
        path.unlink()
        self.cluster.run("settings", "--keep-drafts-s", 8)
