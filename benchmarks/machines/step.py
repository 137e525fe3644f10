#!/usr/bin/python3
"""One step of a run on many machines. Every machine is given the same command, with its own --index.

Run it from the folder that pack.py has filled. README.md has the steps in order.
"""

import argparse
import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.dont_write_bytecode = True  # The folder stays as it was sent, so that it can be brought up to date.

from machine import Machine, await_nodes, call, keys, program, require, sleep_until  # noqa: E402
from plan import SCENARIOS, Scenario, Site, timetable  # noqa: E402
from play import keep_links_awake, serve, view  # noqa: E402

START_PATIENCE_S = 240
JOIN_GAP_S = 0.15
PLANTERS = 8  # Machines. Each scan is a call to every holder, so more would only queue.


def generate(machine: Machine, build: str, name: str, scenario: Scenario) -> dict[str, Any]:
    require(build, "bench", "generate", *machine.site.recipe(scenario), "--out", machine.home / name)
    return json.loads((machine.home / name / "scenario.json").read_text())


def layout(machine: Machine, build: str) -> dict[str, Any]:
    """The disks, the cache and the scans, which all scenarios share."""
    return generate(machine, build, "layout", Scenario(seconds=1, load=0))


def report_nodes(machine: Machine, build: str) -> None:
    nodes = await_nodes(build, machine.site.storage, time.time() + START_PATIENCE_S).get("nodes", [])
    up = sum(node["state"] == "up" for node in nodes)
    if up < machine.site.storage:
        raise SystemExit(f"only {up} of {machine.site.storage} nodes are up")
    print(f"{up} nodes are up")


def start(machine: Machine, arguments: argparse.Namespace) -> None:
    """Joins and starts the nodes. The first machine founds the cluster, and waits until all are up."""
    site, build = machine.site, arguments.build
    if machine.role != "storage":
        return
    node_dir = machine.node_dir(build)
    if not node_dir.exists():
        machine.stop_node()  # That of another cluster has the same ports.
        shape = layout(machine, build)
        disks = [machine.data(build) / f"disks/{disk}" for disk in range(shape["disks_per_node"])]
        options = ["--address", site.host(machine.index), "--rack", site.rack(machine.index)]
        options += ["--cache-mb", shape["cache_mb_per_node"], "--dir", node_dir, "--disk", *disks]
        sleep_until(arguments.at + machine.index * JOIN_GAP_S)
        require(build, "join", keys(build) / "join.json", *options)
        (machine.data(build) / "first-build").write_text(build)
    (machine.home / "lost").unlink(missing_ok=True)
    machine.run_node(build)
    if machine.index == 0:
        print(call(build, "catalog", "found", "--dir", node_dir).stderr, end="")
        report_nodes(machine, build)


def plant(machine: Machine, build: str) -> None:
    planters, began = min(PLANTERS, machine.site.storage), time.time()
    if machine.index < planters:
        options = "--share", f"{machine.index}/{planters}", "--out", machine.home / "loaded"
        require(build, "bench", "load", machine.home / "layout", *options)
        print(f"{time.time() - began:.0f} s")


def load(machine: Machine, arguments: argparse.Namespace) -> None:
    """Each storage machine ingests a slab. Those that have none share the first scan, which is the largest."""
    storage, index = machine.site.storage, machine.index
    if machine.role != "storage":
        return
    largest, *slabs = layout(machine, arguments.build)["scans"]
    if machine.site.computed:
        return plant(machine, arguments.build)
    work: list[tuple[dict[str, Any], list[str]]] = [(slab, []) for slab in slabs[index::storage]]
    sharers = max(1, storage - len(slabs))
    if index >= storage - sharers:
        work.append((largest, ["--share", f"{storage - 1 - index}/{sharers}"] if sharers > 1 else []))
    began = time.time()
    for scan, share in work:
        dims = ",".join(map(str, scan["dims"]))
        require(
            arguments.build,
            "ingest",
            f"phantom:{scan['seed']}",
            "--name",
            scan["name"],
            "--dims",
            dims,
            *share,
        )
    (machine.results / f"load-{index}").write_text(f"{time.time() - began:.1f}\n")
    print(f"{time.time() - began:.0f} s")


def deal_viewers(folder: Path, scans: list[dict[str, Any]]) -> None:
    """Moves each viewer from the scans that it chose to others of the same shape, out of `scans`."""
    scenario = json.loads((folder / "scenario.json").read_text())
    by_dims: dict[str, list[str]] = {}
    for scan in scans:
        by_dims.setdefault(str(scan["dims"]), []).append(scan["name"])
    alike = {
        chosen["name"]: (rank, by_dims.get(str(chosen["dims"]), []))
        for rank, chosen in enumerate(scenario["scans"])
    }
    lines = []
    for request in map(json.loads, (folder / "trace.jsonl").read_text().splitlines()):
        rank, names = alike[request["scan"]]
        lines.append(json.dumps(request | {"scan": names[(request["viewer"] + rank) % len(names)]}) + "\n")
    (folder / "trace.jsonl").write_text("".join(lines))
    (folder / "scenario.json").write_text(json.dumps(scenario | {"scans": scans}))


def prepare(machine: Machine, arguments: argparse.Namespace) -> None:
    """Makes the traces of the named scenarios, or of all, on the client machines."""

    def make(name: str) -> None:
        made = generate(machine, arguments.build, name, SCENARIOS[name])
        if SCENARIOS[name].coarsens:  # Earlier builds have no option for it, and skip the field.
            (machine.home / name / "scenario.json").write_text(json.dumps(made | {"coarsens": True}))
        if SCENARIOS[name].unshared:
            deal_viewers(machine.home / name, scans)

    if machine.role != "storage":
        scans = layout(machine, arguments.build)["scans"]
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(make, arguments.scenarios or SCENARIOS))


def node_build(machine: Machine, wanted: str, arguments: argparse.Namespace) -> str:
    """Once every node has run a new release, the cluster raises its format level and no node can go back. So
    the last node keeps the build that it started with."""
    keeps = machine.index == machine.site.storage - 1 and not arguments.every_node
    return (machine.data(wanted) / "first-build").read_text() if keeps else wanted


def play(machine: Machine, arguments: argparse.Namespace) -> None:
    """Plays the runs one after another, at times that follow from --at."""
    if (machine.home / "lost").exists():
        return
    runs = timetable(arguments.at, arguments.runs, arguments.switch_s, arguments.connect_s)
    for run in runs:
        program(run.clients)
        program(run.nodes)
        if machine.role != "storage" and not (machine.home / run.name).exists():
            raise SystemExit(f"{run.name} has not been prepared")
    if time.time() > runs[0].connect_at:
        raise SystemExit(f"--at passed {time.time() - arguments.at:.0f} s ago")
    if machine.index == 0:
        end = runs[-1].zero + runs[-1].scenario.seconds
        print(f"the last trace ends {end - arguments.at} s after --at", flush=True)
    threading.Thread(target=keep_links_awake, args=[machine], daemon=True).start()
    if machine.role == "storage":
        slow = Scenario(max(each.seconds for each in SCENARIOS.values()), load=0, variants="slow-machines")
        steals = generate(machine, arguments.steal, "slow", slow)["events"] if arguments.steal else []
        for run in runs:
            serve(machine, run, node_build(machine, run.nodes, arguments), steals)
        return
    # A run that ends late does not keep this machine out of the next.
    with ThreadPoolExecutor(len(runs)) as pool:
        list(pool.map(lambda run: view(machine, run), runs))


def restart(machine: Machine, arguments: argparse.Namespace) -> None:
    """Restarts the nodes with a build, as after that build's program has been replaced."""
    if machine.role == "storage" and not (machine.home / "lost").exists():
        machine.stop_node()
        machine.run_node(node_build(machine, arguments.build, arguments))
    if machine.index == 0:
        report_nodes(machine, arguments.build)


def lose(machine: Machine, arguments: argparse.Namespace) -> None:
    """Kills the nodes of the last rack but one. They stay away until the next `start`."""
    if machine.role == "storage" and machine.site.rack(machine.index) == machine.site.racks - 1:
        machine.lose_node()


def settle(machine: Machine, arguments: argparse.Namespace) -> None:
    """The first machine prints the cluster's state every 5 s, until it has been audited and at rest for 15 s."""
    began, calm = time.time(), 0
    while machine.index == 0 and calm <= 3:
        if time.time() > began + arguments.seconds:
            raise SystemExit("the cluster has not settled")
        asked = time.time()
        status = json.loads(call(arguments.build, "status", "--json").stdout or "{}")
        nodes = status.get("nodes", [])
        work = {key: status.get(key) for key in ("under_replicated", "moving_scans", "unassessed_scans")}
        work["unaudited"] = len(status.get("unaudited") or [])
        calm = calm + 1 if set(work.values()) == {0} and status["catalog"] == "ok" else 0
        used = sum(disk["used_bytes"] for node in nodes for disk in node["disk_status"])
        up = sum(node["state"] == "up" for node in nodes)
        print(
            f"{asked - began:5.0f} s: status took {time.time() - asked:.1f} s, {up} up,",
            f"{status.get('scans')} scans, {used / 1e12:.3f} TB,",
            *(f"{key} {value}" for key, value in work.items()),
            flush=True,
        )
        time.sleep(max(0, asked + 5 - time.time()))


def stop(machine: Machine, arguments: argparse.Namespace) -> None:
    """Stops the nodes, and leaves their data."""
    machine.stop_node()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--index", type=int, required=True, help="Of this machine, from 0")
    parser.add_argument("--hosts", required=True, help="The machines' names, with {} for the index")
    parser.add_argument("--storage", type=int, required=True, help="So many of the first machines hold nodes")
    parser.add_argument("--machines", type=int, required=True, help="All of them")
    parser.add_argument("--racks", type=int, default=12)
    parser.add_argument("--home", type=Path, required=True, help="A folder for the node's data or the traces")
    parser.add_argument("--results", type=Path, required=True, help="A folder for what report.py reads")
    parser.add_argument("--small", action="store_true", help="Small scans and four viewers, for a rehearsal")
    parser.add_argument("--computed", action="store_true", help="6,000 scans of 45 TB, on computed disks")
    steps = parser.add_subparsers(required=True)
    for step in start, load, prepare, play, restart, lose, settle, stop:
        options = steps.add_parser(step.__name__, help=step.__doc__)
        options.set_defaults(step=step)
        if step in (start, load, prepare, restart, settle):
            options.add_argument("build")
        if step is start:
            options.add_argument(
                "--at", type=int, default=0, help="Seconds since 1970. The machines then join in their order"
            )
        if step is settle:
            options.add_argument("--seconds", type=int, default=540, help="Then it gives up")
        if step in (play, restart):
            options.add_argument(
                "--every-node", action="store_true", help="The last too. There may be no way back"
            )
        if step is prepare:
            options.add_argument("scenarios", nargs="*", help=", ".join(SCENARIOS))
        if step is play:
            options.add_argument("--at", type=int, required=True, help="Seconds since 1970")
            options.add_argument(
                "--switch-s", type=int, default=25, help="For the nodes to change their build"
            )
            options.add_argument(
                "--connect-s", type=int, default=15, help="To connect, and to empty the caches"
            )
            options.add_argument(
                "--steal", metavar="BUILD", help="Slow the nodes that its `slow-machines` picks"
            )
            options.add_argument("runs", nargs="+", metavar="SCENARIO:BUILD[:NODES_BUILD]")
    arguments = parser.parse_args()
    site = Site(
        arguments.hosts,
        arguments.storage,
        arguments.machines,
        arguments.racks,
        arguments.small,
        arguments.computed,
    )
    machine = Machine(site, arguments.index, arguments.home.resolve(), arguments.results)
    for folder in machine.home, machine.results:
        folder.mkdir(parents=True, exist_ok=True)
    arguments.step(machine, arguments)


if __name__ == "__main__":
    main()
