"""Measures a gateway. journal/runs/gateway.md explains each part.

usage: run.py CLUSTER_DIR setup|latency|capacity|stall
       run.py NEW_DIR relay
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/system"))
from conftest import BINARY, Cluster
from web import Gateway, another_gateway

SEED, DIMS = 7, (2700, 2200, 256)
PEAK, SMALL = (2560, 2048), (512, 512)


def setup(cluster: Cluster, *options: str) -> None:
    cluster.up("--nodes", 6, "--disks", 2, "--cache-mb", 512, *options)
    cluster("ingest", f"phantom:{SEED}", "--name", "phantom", "--dims", ",".join(map(str, DIMS)), timeout=900)


def load(
    cluster: Cluster,
    gateway: Gateway,
    viewers: list[str],
    size: tuple[int, int],
    slices: int,
    ca_pem: str = "",
) -> dict[str, list[float]]:
    seeds = json.loads((cluster.dir / "client.json").read_text())["seeds"]
    plan = {"seeds": seeds, "token": gateway.token, "port": gateway.address[1], "seed": SEED, "dims": DIMS}
    plan |= {"size": size, "slices": slices, "viewers": viewers, "url": gateway.url, "ca_pem": ca_pem}
    done = subprocess.run(
        [BINARY.with_name("gateway_load")],
        input=json.dumps(plan),
        text=True,
        stdout=subprocess.PIPE,
        check=True,
    )
    times: dict[str, list[float]] = json.loads(done.stdout)
    return times


def spread(times_ms: list[float]) -> str:
    return "p50 {:.1f}  p99 {:.1f}  max {:.1f} ms".format(*np.percentile(times_ms, [50, 99, 100]))


def cpu_s(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def peak_mb(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024


def latency(cluster: Cluster) -> None:
    gateway = Gateway.of(cluster)
    load(cluster, gateway, ["client"] * 2, PEAK, 45)  # Fills the caches.
    for size in (SMALL, PEAK):
        times: dict[str, list[float]] = {
            way: [] for way in ("client", "http", "http_floor", "websocket", "tiles")
        }
        for _ in range(2):
            for way, own in times.items():
                own += load(cluster, gateway, [way], size, 50)[way]
        for way, own in times.items():
            print(size, way, spread(own))


def capacity(cluster: Cluster) -> None:
    slices = 120
    for size, count in ((SMALL, 64), (PEAK, 8), (PEAK, 20)):
        with another_gateway(cluster, Gateway.of(cluster).token) as gateway:
            times = load(cluster, gateway, ["websocket"] * count, size, slices)["websocket"]
            cpu_ms = 1000 * cpu_s(gateway.pid) / (count * (slices + 15))
            print(
                size, count, "viewers:", spread(times), f"| {cpu_ms:.2f} ms of gateway CPU a slice,", end=" "
            )
            print(f"{1000 / 15 / cpu_ms:.1f} viewers a core, {peak_mb(gateway.pid)} MB")


def relay(cluster: Cluster) -> None:
    """Peak viewers who take tiles, with TLS on both sides. It makes and stops a cluster of its own."""
    slices = 150
    try:
        setup(cluster, "--tls")
        made = cluster.json("certificate", "--host", "127.0.0.1", "--dir", cluster.dir / "tls")
        tls, ca_pem = ("--tls-cert", made["cert"], "--tls-key", made["key"]), Path(made["ca"]).read_text()
        for count, one_core in ((7, True), (7, False), (20, False)):
            with another_gateway(cluster, Gateway.of(cluster).token, *tls) as gateway:
                if one_core:
                    core = str(max(os.sched_getaffinity(0)))
                    subprocess.run(
                        ["taskset", "-apc", core, str(gateway.pid)], check=True, capture_output=True
                    )
                load(cluster, gateway, ["tiles"] * count, PEAK, 15, ca_pem)  # Fills the caches.
                before_s = cpu_s(gateway.pid)
                times = load(cluster, gateway, ["tiles"] * count, PEAK, slices, ca_pem)["tiles"]
                cpu_ms = 1000 * (cpu_s(gateway.pid) - before_s) / (count * (slices + 15))
                print(
                    f"{count} viewers{' on one core' * one_core}: {spread(times)} | {cpu_ms:.2f} ms of CPU a slice,",
                    end=" ",
                )
                print(
                    f"{1000 / 15 / cpu_ms:.1f} viewers a core, {peak_mb(gateway.pid)} MB, load {os.getloadavg()[0]:.0f}"
                )
    finally:
        cluster("down", "--dir", cluster.dir)


def stall(cluster: Cluster) -> None:
    times: dict[int, list[float]] = {0: [], 8: []}
    with another_gateway(cluster, Gateway.of(cluster).token) as gateway:
        for _ in range(3):
            for stalled, own in times.items():
                # Viewers start evenly spaced in this order, so the eight ask at the same times either way.
                viewers = (["websocket", "stalled"] if stalled else ["websocket"]) * 8
                own += load(cluster, gateway, viewers, PEAK, 100)["websocket"]
                print(f"8 viewers beside {stalled} stalled, this run:", spread(own[-800:]))
        for stalled, own in times.items():
            print(
                f"8 viewers beside {stalled} stalled, all runs:",
                spread(own),
                f"| {peak_mb(gateway.pid)} MB at most",
            )


if __name__ == "__main__":
    {part.__name__: part for part in (setup, latency, capacity, relay, stall)}[sys.argv[2]](
        Cluster(sys.argv[1])
    )
