"""Slow machines, beside whatever faults are dealt. The record names no node as impaired by them, so they excuse no
failure and no late one."""

import contextlib
import os
import signal
import threading
import time

from audit import LoggedCluster


class SlowCluster(LoggedCluster):
    def __init__(self, folder):
        super().__init__(folder)
        self.frozen, self.lock, self.lost_s = set(), threading.Lock(), 0

    def pause(self, *nodes):
        with self.lock:
            self.frozen |= set(nodes)
        super().pause(*nodes)

    def resume(self, *nodes):
        super().resume(*nodes)
        self.frozen -= set(nodes)

    def signal(self, pids, number):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def host(self, _, rng):
        """A client of the workload. A shifting fifth of the nodes lose 30 to 70% of their time."""
        while True:
            nodes, share = set(rng.sample(range(self.nodes), 1 + self.nodes // 5)), rng.uniform(0.3, 0.7)
            for _ in range(60):
                period = rng.uniform(0.02, 0.1)
                with self.lock:
                    pids = self.pids(nodes - self.frozen)
                    self.signal(pids, signal.SIGSTOP)
                    time.sleep(period * share)
                    self.signal(pids, signal.SIGCONT)
                self.lost_s += period * share * bool(pids)
                yield period * (1 - share)

    def some_machines_were_slow(self):
        print(f"     some nodes were stopped for {self.lost_s:.0f} s")
        if not self.lost_s:
            yield "none was"
