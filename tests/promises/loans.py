"""Shows from the nodes' metrics that a crowd was served from borrowed extents."""

import contextlib
import json
import re

from web import Gateway

COUNTERS = ("borrowed_extents", "slices_dropped")


class Loans:
    def __init__(self, workload):
        self.workload, self.peaks = workload, dict.fromkeys(COUNTERS, 0)
        workload.more_clients["meter"] = self.meter

    def meter(self, *_):
        """A node's counters start again with it, so this keeps the highest that any has shown."""
        config = json.loads((self.workload.cluster.dir / "client.json").read_text())
        while True:
            yield 1
            for host, port in (seed.split(":") for seed in config["seeds"]):
                with contextlib.suppress(OSError):
                    page = Gateway(f"http://{host}:{int(port) + 3}", config["token"]).get("/metrics").body
                    for name, count in re.findall(r"\nmicrotome_(\w+)_total (\d+)", page.decode()):
                        if name in self.peaks:
                            self.peaks[name] = max(self.peaks[name], int(count))

    def the_crowd_was_lent_extents(self):
        print("     the most that one node counted:", self.peaks)
        if self.workload.cluster.nodes > 8 and not self.peaks["borrowed_extents"]:
            yield "no extent was borrowed, so the run shows nothing about loans"
