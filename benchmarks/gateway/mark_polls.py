#!/usr/bin/python3
"""The CPU that viewers' polls for marks cost a gateway, the nodes and etcd, with TLS to the nodes.

    benchmarks/gateway/mark_polls.py NEW_DIR [VIEWERS]

As the page does, each viewer asks for the changes to its scan's marks every 4 s, with a token and a connection of
its own. The viewers have 100 scans of 10 marks, or share one of 10,000. Rounds without polls go between.
"""

import contextlib
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import quantiles

sys.path.append(str(Path(__file__).parents[2] / "tests/system"))
from conftest import Cluster
from run import cpu_s
from web import Gateway, another_gateway

PERIOD_S, POLLS, ROUNDS = 4, 2, 3
BOOKS = {"few": (100, 10), "many": (1, 10_000)}  # Scans, and the marks of each.


class Poller:
    def __init__(self, gateway: Gateway, token: str, path: str) -> None:
        self.connection, self.path = gateway.connect(), path
        self.headers = {"Authorization": f"Bearer {token}"}
        self.poll(0)

    def poll(self, at: float) -> float:
        time.sleep(max(0, at - time.monotonic()))
        self.connection.request("GET", self.path, headers=self.headers)
        assert json.load(self.connection.getresponse())["marks"] == []
        return 1000 * (time.monotonic() - at)


def cores(parts: dict[str, list[int]], pollers: list[Poller]) -> str:
    before, start = {name: sum(map(cpu_s, pids)) for name, pids in parts.items()}, time.monotonic()
    with ThreadPoolExecutor(32) as pool:
        times = [start + PERIOD_S * turn / len(pollers) for turn in range(POLLS * len(pollers))]
        waits = list(pool.map(Poller.poll, pollers * POLLS, times))
    time.sleep(max(0, start + POLLS * PERIOD_S - time.monotonic()))
    seconds = time.monotonic() - start
    used = [f"{name} {(sum(map(cpu_s, pids)) - before[name]) / seconds:.3f}" for name, pids in parts.items()]
    return ", ".join(used) + (
        "; p50 {:.1f} ms, p99 {:.1f}".format(*quantiles(waits, n=100)[49::49]) if waits else ""
    )


def main() -> None:
    cluster, viewers = Cluster(sys.argv[1]), int([*sys.argv, "400"][2])
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        cluster.up("--nodes", 6, "--disks", 1, "--cache-mb", 64, "--tls", "--no-gateway")
        for kind, (scans, marks) in BOOKS.items():
            changes = cluster.dir / "changes.json"
            changes.write_text(json.dumps([{"do": "add", "kind": "point", "points": [[1, 2, 3]]}] * marks))
            for scan in range(scans):
                cluster("ingest", "phantom:1", "--name", f"{kind}{scan}", "--dims", "9,9,9")
                cluster("marks", "apply", f"{kind}{scan}", changes)
        tokens = [cluster.json("token", "create", f"u{k}")["token"] for k in range(viewers)]
        gateway = stack.enter_context(another_gateway(cluster, tokens[0]))
        nodes = [node["pid"] for node in cluster.status()["nodes"]]
        children = [
            path.read_text() for pid in nodes for path in Path(f"/proc/{pid}/task").glob("*/children")
        ]
        parts = {"gateway": [gateway.pid], "nodes": nodes, "etcd": list(map(int, " ".join(children).split()))}
        for kind, (scans, _) in BOOKS.items():
            paths = [f"/v1/scans/{kind}{scan}/marks" for scan in range(scans)]
            paths = [f"{path}?since={json.loads(gateway.get(path).body)['cursor']}" for path in paths]
            pollers = [Poller(gateway, token, paths[k % scans]) for k, token in enumerate(tokens)]
            for _ in range(ROUNDS):
                print(
                    f"no polls: {cores(parts, [])}",
                    f"{kind} marks: {cores(parts, pollers)}",
                    sep="\n",
                    flush=True,
                )


if __name__ == "__main__":
    main()
