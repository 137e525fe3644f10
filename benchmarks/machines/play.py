"""Plays one run on one machine, and leaves a record of a few kB for report.py."""

import json
import lzma
import signal
import socket
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path
from typing import Any

from machine import (
    PACK,
    Machine,
    await_nodes,
    environment,
    sample_processors,
    sample_writes,
    sleep_until,
    spawn,
)
from plan import Run
from steal import steal

Json = dict[str, Any]

DISCARD_PORT = 9
SAMPLE_EVERY = 8


def keep_links_awake(machine: Machine) -> None:
    """Never returns. Between virtual machines, a link that has been idle can take seconds to wake."""
    site = machine.site
    peers = range(site.machines if machine.role == "storage" else site.storage)
    addresses = [socket.gethostbyname(site.host(peer)) for peer in peers]
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        while True:
            for address in addresses:
                sender.sendto(b"", (address, DISCARD_PORT))
                time.sleep(10 / len(addresses))


def save(machine: Machine, run: Run, record: Json) -> None:
    record |= {"run": asdict(run), "index": machine.index, "role": machine.role}
    text = json.dumps(record, separators=(",", ":"))
    (machine.results / f"run-{run.zero}-{machine.index}.json.xz").write_bytes(lzma.compress(text.encode()))


def restart_in_turn(machine: Machine, run: Run, build: str) -> float | None:
    """Returns the seconds from the node's start until it served, if its rack has a turn."""
    turn = machine.site.rack(machine.index) - 1
    if turn >= len(run.scenario.restarts_at):
        return None
    sleep_until(run.zero + run.scenario.restarts_at[turn])
    machine.stop_node()
    log = machine.node_dir(build) / "node.log"
    starts, began = log.read_bytes().count(b" serves on "), time.time()
    machine.run_node(build)
    while log.read_bytes().count(b" serves on ") == starts and time.time() < run.zero + run.scenario.seconds:
        time.sleep(0.1)
    return time.time() - began


def serve(machine: Machine, run: Run, build: str, steals: list[Json]) -> None:
    sleep_until(run.prepare_at)
    machine.run_node(build)
    dies_at = (
        run.scenario.rack_dies_at if machine.site.rack(machine.index) == machine.site.racks - 1 else None
    )
    seconds = dies_at or run.scenario.seconds
    with ThreadPoolExecutor() as pool:
        paused = pool.submit(steal, machine, steals, run.zero, seconds)
        restarted = pool.submit(restart_in_turn, machine, run, build)
        node = machine.running()
        writes = pool.submit(sample_writes, node[0], run.zero, seconds) if node else None
        record: Json = sample_processors(run.zero, seconds)
    record["start_s"] = restarted.result()
    record["written_kb"] = writes.result() if writes else []
    record["stolen"] = [min(100, ours + hosts) for ours, hosts in zip(paused.result(), record["stolen"])]
    record |= {"slowed": bool(steals), "crashed": machine.running() is None}
    if dies_at is not None and run.scenario.stays_lost:
        machine.lose_node()
    elif dies_at is not None:
        machine.stop_node(signal.SIGKILL)
        sleep_until(run.zero + run.scenario.seconds)
        machine.run_node(build)
    save(machine, run, record)


def view(machine: Machine, run: Run) -> None:
    site = machine.site
    share = machine.index - site.storage
    out = machine.home / f"run-{run.zero}"
    out.mkdir()
    record: Json = {}
    sleep_until(run.connect_at)
    if share == 0:  # It empties the caches and sets the disks' speeds, which needs every node.
        status = await_nodes(run.clients, site.storage, (run.connect_at + run.zero) / 2)
        machines = {site.host(index): index for index in range(site.storage)}
        record["status"] = {
            key: status.get(key) for key in ("under_replicated", "format_level", "controller")
        }
        record["nodes"] = [
            {"id": node["id"], "state": node["state"], "machine": machines[node["address"].split(":")[0]]}
            for node in status.get("nodes", [])
        ]
    replay = ["bench", "replay", machine.home / run.name, "--out", out, "--start-at", run.zero]
    replay += ["--share", f"{share}/{site.machines - site.storage}", "--scanners", 1]
    child = spawn(run.clients, out / "log", *replay)
    while time.time() < run.zero - 1:
        if child.poll() is not None:  # The nodes may still have been starting.
            child = spawn(run.clients, out / "log", *replay)
        time.sleep(0.5)
    record |= sample_processors(run.zero, run.scenario.seconds)
    record |= {"exit": child.wait(), "log": (out / "log").read_text().splitlines()[:6]}
    for part in out.glob("*.jsonl.zst"):
        lines = subprocess.check_output([PACK / "zstd", "-dc", part], env=environment()).splitlines()
        record |= condense([json.loads(line) for line in lines], machine.home / run.name)
    save(machine, run, record)


def condense(history: list[Json], scenario: Path) -> Json:
    """Keeps every slice's wait in tenths of a ms, or else its status, by the second in which it was due."""
    trace = (scenario / "trace.jsonl").read_bytes().splitlines()
    slices = [row for row in history if row["op"] == "slice"]
    delivered = [row for row in slices if row["status"] == "ok"]
    waits: dict[int, list[int | str]] = {}
    for row in slices:
        due_ms = json.loads(trace[row["line"]])["t_ms"]
        row |= {"second": int(due_ms // 1000), "wait_ms": row["end_ms"] - due_ms}
        wait = round(10 * row["wait_ms"]) if row["status"] == "ok" else row["status"]
        waits.setdefault(row["second"], []).append(wait)
    failed = [row for row in history if row.get("status", "ok") not in ("ok", "superseded", "coarse")]
    coarse = [row for row in slices if row["status"] == "coarse"]
    warmup_s = int(json.loads((scenario / "scenario.json").read_text())["warmup_ms"] // 1000)
    scored = [row for row in delivered if row["second"] >= warmup_s]
    return {
        "warmup_s": warmup_s,
        "waits": waits,
        "unchecked": sum("reference_crc32" not in row for row in delivered + coarse),
        "wrong": sum(row.get("reference_crc32", row["crc32"]) != row["crc32"] for row in delivered + coarse),
        "timely_coarse": Counter(row["second"] for row in coarse if row["wait_ms"] <= 200),
        "errors": Counter(f"{row['op']}: {row['status']}" for row in failed),
        "messages": [row.get("message", "")[:200] for row in failed[:2]],
        "sums": {
            key: sum(row[key] for row in scored)
            for key in ("wire_bytes", "extents", "moved_extents", "nodes")
        }
        | {"slices": len(scored)},
        "usage": next(row for row in history if row["op"] == "usage"),
        "phases": sample_phases([row for row in delivered if "phases" in row]),
    }


def sample_phases(slices: list[Json]) -> dict[str, list[int]]:
    """Columns, with times in tenths of a ms. They hold the slowest tenth of the slices, and a sample of the
    others. A row's `weight` is the number of slices that it stands for."""
    by_wait = sorted(slices, key=lambda row: -row["wait_ms"])
    slowest = len(by_wait) // 10
    weighted = [(row, 1) for row in by_wait[:slowest]]
    weighted += [(row, SAMPLE_EVERY) for row in by_wait[slowest + SAMPLE_EVERY // 2 :: SAMPLE_EVERY]]
    columns: dict[str, list[int]] = {}
    for row, weight in weighted:
        phases = row["phases"]
        times = {key: ms for key, ms in phases.items() if key.endswith("_ms")} | {"wait_ms": row["wait_ms"]}
        times |= {f"{ask}.{key}": ms for ask in ("most", "last") for key, ms in phases[ask].items()}
        cells = {key: round(10 * ms) for key, ms in times.items()}
        cells |= {"weight": weight, "second": row["second"]}
        cells["node"] = phases.get("overtaken_node", phases["last_node"])
        for key, cell in cells.items():
            columns.setdefault(key, []).append(cell)
    return columns
