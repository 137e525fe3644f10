"""Power cuts that lose what was not synced. File systems are shut down without writing their cache or their journal.
Each disk has its own, or etcd's syncs would save its files too. That needs loop devices and `mkfs.ext4`."""

import ctypes
import fcntl
import os
import shutil
import signal
import struct
import subprocess

from conftest import wait_until
from faults import Faults

CLONE_NEWNS = 0x20000
SHUT_DOWN, WITHOUT_FLUSHING = 0x8004587D, struct.pack("I", 2)


def run(*words):
    subprocess.run(list(map(str, words)), check=True)


class PowerCuts(Faults):
    def __init__(self, cluster, *others):
        assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "a mount namespace needs root"
        run("mount", "--make-rprivate", "/")
        super().__init__(cluster, *others)
        cluster.kill_all()
        for node in self.everyone:
            for folder in reversed(self.folders(node)):
                self.image(folder).touch()
                run("mkfs.ext4", "-q", "-d", folder, self.image(folder), "3G")
                shutil.rmtree(folder)
                folder.mkdir()
            self.mount(node)
        cluster.up()

    def folders(self, node):
        return [self.cluster.node_dir(node), *(self.cluster.disk_dir(node, disk) for disk in range(2))]

    def image(self, folder):
        return self.cluster.dir.with_name(f"{folder.parent.name}-{folder.name}.ext4")

    def mount(self, node):
        for folder in self.folders(node):
            run("mount", "-o", "loop,commit=600", self.image(folder), folder)

    def unmount(self, node):
        """As soon as its processes have ended."""
        command = ["umount", "--recursive", self.cluster.node_dir(node)]
        wait_until(lambda: subprocess.call(command, stderr=subprocess.DEVNULL) == 0, what="unmounting")

    def kinds(self):
        return [self.cut_one, self.cut_two, self.cut_all, self.cut_all_after_ack]

    def run(self, seconds):
        """The nodes end in plain folders again, which later steps can delete."""
        super().run(seconds)
        with self.fault("power cut", self.everyone):
            self.cut(self.everyone)
            for node in self.everyone:
                folder, copy = self.cluster.node_dir(node), self.cluster.snapshot(node)
                self.unmount(node)
                copy.rename(folder)
                (folder / "mounts.json").unlink()  # As `status` asks of a disk that has moved.

    def cut(self, nodes):
        self.cluster.pause(*nodes)
        self.cluster.collect(nodes)  # Only the audit lines of changes are promised to outlast it.
        pids = self.cluster.pids(nodes)  # Their locks cannot be read afterwards.
        for folder in (folder for node in nodes for folder in self.folders(node)):
            handle = os.open(folder, os.O_RDONLY)
            fcntl.ioctl(handle, SHUT_DOWN, WITHOUT_FLUSHING)
            os.close(handle)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        for node in nodes:
            self.unmount(node)
            self.mount(node)

    def cut_some(self, count):
        with self.fault("power cut", self.pick(count)) as nodes:
            self.cut(nodes)
            self.last(self.rng.choice([0, 3]))

    def cut_one(self):
        self.cut_some(1)

    def cut_two(self):
        self.cut_some(2)

    def cut_all(self):
        self.cut_some(len(self.everyone))

    def cut_all_after_ack(self):
        name = f"kept-{len(self.log)}"
        self.workload.ingest(name, self.rng)
        with self.fault("power cut after an ingest", self.everyone):
            self.cut(self.everyone)
        self.workload.export(name)
