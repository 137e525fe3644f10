"""Times service through restarts in turn, the loss of a rack, and a power cut.

python3 benchmarks/outages.py build/bin/microtome DIR nodes|racks|kill|pause|cut [--nodes 9] [--viewers 6]
python3 benchmarks/outages.py build/bin/microtome DIR power [--nodes 240]
python3 benchmarks/outages.py build/bin/microtome DIR share [--nodes 3]

`nodes` and `racks` stop and start every node, or every rack, in turn. `kill`, `pause` and `cut` take away the rack
that has the controller and etcd's leader, and bring it back. Run `cut` as root, in a network namespace of its own.
`share` restarts a node that holds a 240th of 45 TB, and needs build/benchmarks/catalog_bench. DIR must be new.

Separate machines do not slow each other. So the viewers, the ingests and each rack get equal shares of the cores,
if there are enough.
"""

import argparse
import contextlib
import json
import os
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

CALM_UNTIL_MS = 11_000
WARM_UP_MS = 3_000
WINDOW_MS = 5_000
LEAD_S = 3
FIRST_GROUP = 60_000  # The packet filter tells racks apart by their processes' group ids.


class Cluster:
    """A local cluster whose nodes are this script's children. Node N is in rack N % racks."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.program: Path = options.program
        self.folder: Path = options.dir / "cluster"
        self.nodes = range(options.nodes)
        self.racks = [self.nodes[rack :: options.racks] for rack in range(options.racks)]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        cores, parts = sorted(os.sched_getaffinity(0)), options.racks + 2
        apart = len(cores) >= parts and not options.shared_cores
        shares = [cores[part::parts] if apart else cores for part in range(parts)]
        self.viewer_cores, *self.rack_cores, self.ingest_cores = shares
        os.environ["MICROTOME_CLUSTER"] = str(self.folder)

    def run(self, *words: object) -> str:
        return subprocess.check_output([self.program, *map(str, words)], text=True)

    def run_until_done(self, *words: object) -> None:
        deadline = time.monotonic() + 300
        command = [str(word) for word in (self.program, *words)]
        while (done := subprocess.run(command, capture_output=True, check=False)).returncode != 0:
            assert time.monotonic() < deadline, done
            if words[0] != "can-stop":
                print("  not yet:", done.stderr.decode().strip(), flush=True)
            time.sleep(0.2)

    def spawn(self, cores: list[int], *words: object, **how: Any) -> subprocess.Popen[bytes]:
        pinned = ["taskset", "-c", ",".join(map(str, cores))]
        return subprocess.Popen([*pinned, self.program, *map(str, words)], **how)

    def create(self, *words: object) -> None:
        sizes = ["--nodes", len(self.nodes), "--racks", len(self.racks)]
        self.run("up", "--dir", self.folder, *sizes, "--threads", 1, "--tls", "--no-gateway", *words)

    def down(self) -> None:
        self.run("down", "--dir", self.folder)

    def settle(self) -> None:
        self.run_until_done("can-stop", "--rack", 1)

    def start(self, nodes: Iterable[int], cuttable: bool = False) -> None:
        for node in nodes:
            if node in self.processes:
                self.processes[node].wait()
            rack, folder = node % len(self.racks), self.folder / f"node-{node}"
            group = FIRST_GROUP + rack if cuttable else None
            self.processes[node] = self.spawn(self.rack_cores[rack], "node", "--dir", folder, group=group)

    def act(self, action: str, nodes: range) -> None:
        group = FIRST_GROUP + nodes[0] % len(self.racks)
        if action == "restart":
            self.start(nodes)
        elif action == "stop":
            for node in nodes:
                self.processes[node].terminate()
        elif action == "cut":
            mark = (
                f"chain out {{ type filter hook output priority 0; meta skgid {group} ct mark set {group}; }}"
            )
            drop = f"chain in {{ type filter hook input priority 0; ct mark {group} drop; }}"
            subprocess.check_call(["nft", f"table ip cut {{ {mark}; {drop}; }}"])
        elif action == "heal":
            subprocess.check_call(["nft", "delete table ip cut"])
        else:
            number = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "resume": signal.SIGCONT}[action]
            for node in nodes:
                pid = self.processes[node].pid
                etcd = " ".join(file.read_text() for file in Path(f"/proc/{pid}/task").glob("*/children"))
                for process in (*map(int, etcd.split()), pid):
                    os.kill(process, number)

    def address(self, node: int) -> tuple[str, int]:
        host, port = json.loads((self.folder / f"node-{node}/node.json").read_text())["address"].split(":")
        return host, int(port)

    @contextlib.contextmanager
    def switched_off(self, nodes: range) -> Iterator[None]:
        """A machine without power is silent, where a port without a process would refuse at once."""
        with contextlib.ExitStack() as sockets:
            for host, first in map(self.address, nodes):
                for port in range(first, first + 3):
                    sockets.enter_context(socket.create_server((host, port), backlog=0))
            yield

    def ask_etcd(self, node: int, method: str, **fields: str) -> Any:
        folder = self.folder / f"node-{node}"
        host, port = self.address(node)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(folder / "ca.pem")
        context.load_cert_chain(folder / "cert.pem", folder / "key.pem")
        url = f"https://{host}:{port + 1}/v3/maintenance/{method}"
        with urllib.request.urlopen(url, json.dumps(fields).encode(), context=context) as answer:
            return json.load(answer)

    def leading_rack(self) -> range:
        """Gives etcd's lead to a voter in the controller's rack, and returns that rack."""
        rack = self.racks[json.loads(self.run("status", "--json"))["controller"] % len(self.racks)]
        voters = {}
        for node in self.nodes:
            with contextlib.suppress(OSError):
                voters[node] = self.ask_etcd(node, "status")
        ids = {node: status["header"]["member_id"] for node, status in voters.items()}
        leader = next(node for node in voters if voters[node]["leader"] == ids[node])
        if leader not in rack:
            self.ask_etcd(
                leader, "transfer-leadership", targetID=next(ids[node] for node in rack if node in ids)
            )
        return rack


def describe(waits: list[float]) -> str:
    waits = sorted(waits)
    late = sum(wait > 200 for wait in waits)
    return (
        f"{len(waits)} slices, p99 {waits[len(waits) * 99 // 100]:.1f} ms, worst {waits[-1]:.0f}, {late} late"
    )


def time_slices(cluster: Cluster, options: argparse.Namespace) -> None:
    leave, back, away_ms, turns = {
        "nodes": ("stop", "restart", 1500, options.nodes),
        "racks": ("stop", "restart", 2500, options.racks),
        "kill": ("kill", "restart", 7000, 1),
        "pause": ("pause", "resume", 7000, 1),
        "cut": ("cut", "heal", 7000, 1),
    }[options.fault]
    end_ms = CALM_UNTIL_MS + (2.5 * turns - 1.5) * away_ms + WINDOW_MS
    folder, out = options.dir / "scenario", options.dir / "out"
    sizes = ["--nodes", options.nodes, "--viewers", options.viewers, "--seconds", end_ms / 1000]
    cluster.run("bench", "generate", options.scenario, "--seed", options.seed, *sizes, "--out", folder)
    scenario = json.loads((folder / "scenario.json").read_text())
    (folder / "scenario.json").write_text(json.dumps(scenario | {"events": []}))
    cluster.create("--disks", scenario["disks_per_node"], "--cache-mb", scenario["cache_mb_per_node"])
    cluster.settle()
    cluster.run("bench", "load", folder, "--out", options.dir / "load")
    cluster.down()
    cluster.start(cluster.nodes, cuttable=leave == "cut")
    cluster.settle()

    groups = [range(node, node + 1) for node in cluster.nodes] if options.fault == "nodes" else cluster.racks
    steps: list[tuple[float, str, Any]] = [
        (CALM_UNTIL_MS + (2.5 * turn + step) * away_ms, action, group)
        for turn, group in enumerate(groups if leave == "stop" else [cluster.leading_rack()])
        for step, action in enumerate((leave, back))
    ]
    steps += [(event["t_ms"], "ingest", event) for event in scenario["events"] if event["do"] == "ingest"]
    zero = time.time() + LEAD_S
    replay = ["bench", "replay", folder, "--start-at", zero, "--out", options.dir / "replay"]
    clients = [cluster.spawn(cluster.viewer_cores, *replay, stdout=subprocess.DEVNULL)]
    for at_ms, action, subject in sorted(steps, key=lambda step: step[0]):
        time.sleep(max(0, zero + at_ms / 1000 - time.time()))
        if action == "ingest":
            scan = [f"phantom:{subject['seed']}", "--name", subject["scan"]]
            scan += ["--dims", ",".join(map(str, subject["dims"]))]
            clients.append(cluster.spawn(cluster.ingest_cores, "ingest", *scan, stdout=subprocess.DEVNULL))
        else:
            cluster.act(action, subject)
    print("clients that failed:", sum(client.wait() != 0 for client in clients))

    cluster.run("bench", "merge", folder, options.dir / "load", options.dir / "replay", "--out", out)
    history = [json.loads(line) for line in (out / "history.jsonl").read_text().splitlines()]
    waits = [
        (op["start_ms"], op["end_ms"] - op["start_ms"] if op["status"] == "ok" else float("inf"))
        for op in history
        if op["op"] == "slice"
    ]
    windows = {"calm": (WARM_UP_MS, CALM_UNTIL_MS), "meanwhile": (CALM_UNTIL_MS, end_ms)}
    if leave != "stop":
        windows |= {"gone": (CALM_UNTIL_MS, CALM_UNTIL_MS + WINDOW_MS), "back": (end_ms - WINDOW_MS, end_ms)}
    for name, (start, end) in windows.items():
        print(f"{name}: {describe([wait for at, wait in waits if start <= at < end])}")
    print(
        "errors:",
        [op for op in history if op.get("status", "ok") not in ("ok", "superseded")][:5],
        flush=True,
    )
    print("wrong:", sum(op["crc32"] != op.get("reference_crc32") for op in history if "crc32" in op))


def time_power_cuts(cluster: Cluster) -> None:
    ingest = ("ingest", "phantom:1", "--name", "a", "--dims", "128,128,64", "--replace")
    cluster.rack_cores = [sorted(os.sched_getaffinity(0))] * len(cluster.racks)
    for missing in (range(2), cluster.racks[0]):
        cluster.create("--cache-mb", 4)
        cluster.run(*ingest)
        cluster.settle()
        for node in json.loads(cluster.run("status", "--json"))["nodes"]:
            os.kill(node["pid"], signal.SIGKILL)
        cluster.down()
        with cluster.switched_off(missing):
            start = time.monotonic()
            cluster.start(node for node in cluster.nodes if node not in missing)
            for command in (("info", "a"), ("ls",), ingest):
                cluster.run_until_done(*command)
                print(
                    f"without {len(missing)}: {command[0]} after {time.monotonic() - start:.1f} s", flush=True
                )


def time_returns(cluster: Cluster) -> None:
    cluster.create("--disks", 8, "--cache-mb", 16)
    cluster.down()
    subprocess.check_call(
        [cluster.program.parent.parent / "benchmarks/catalog_bench", cluster.folder, "archive"]
    )
    cluster.start(cluster.nodes)
    cluster.settle()
    last = cluster.nodes[-1:]
    for leave, forgets in [("stop", False), ("kill", False), ("stop", True)] * 3:
        cluster.act(leave, last)
        cluster.processes[last[0]].wait()
        if forgets:
            (cluster.folder / f"node-{last[0]}/audited.json").unlink()
        start = time.monotonic()
        cluster.start(last)
        cluster.settle()
        saved = "without" if forgets else "with"
        print(f"{leave}, {saved} saved audits: whole after {time.monotonic() - start:.1f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("dir", type=Path)
    parser.add_argument("fault", choices=["nodes", "racks", "kill", "pause", "cut", "power", "share"])
    parser.add_argument("--scenario", default="small")
    parser.add_argument("--shared-cores", action="store_true", help="let every process use every core")
    for name, default in {"nodes": 9, "racks": 3, "viewers": 6, "seed": 1}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    cluster = Cluster(options)
    try:
        if options.fault == "power":
            time_power_cuts(cluster)
        elif options.fault == "share":
            time_returns(cluster)
        else:
            time_slices(cluster, options)
    finally:
        cluster.down()


if __name__ == "__main__":
    main()
