#!/usr/bin/python3
"""Scores the runs that `step.py play` has recorded, from the machines' collected result folders."""

import argparse
import json
import lzma
import math
import re
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean, median
from typing import Any

Json = dict[str, Any]
Row = dict[str, int]  # Of a slice's phases.

LATE_MS = 200
STARVED_ABOVE_PERCENT = 15
VOID_ABOVE = 0.08  # Of the client machines.
SLOW_ABOVE_PERCENT = 30
STOLEN_SHARES = [range(3), range(3, 31), range(31, 101)]
WINDOW_S = 5
COPYING_ABOVE_MB_S = 5
MOMENTS = ["planned_ms", "sent_ms", "half_ms", "ninety_ms", "last_ms", "wait_ms", "merging_ms"]
STAGES = ["unsent_ms", "unhedged_ms", "queued_ms", "disk_ms", "cutting_ms", "network_ms"]


def percentile(ordered: list[float], percent: float) -> float:
    return ordered[max(0, math.ceil(len(ordered) * percent / 100) - 1)] if ordered else math.nan


def late_percent(waits: list[float]) -> float:
    return 100 * sum(wait > LATE_MS for wait in waits) / len(waits) if waits else math.nan


def describe_waits(waits: list[float]) -> str:
    points = "".join(f"{percentile(waits, percent):8.1f}" for percent in (50, 90, 99, 99.9))
    return f"{points}{late_percent(waits):8.2f}{len(waits):9}"


WAITS_TITLE = "".join(f"{title:>8}" for title in ("p50", "p90", "p99", "p99.9", "late %")) + f"{'slices':>9}"


@dataclass
class Result:
    """One run."""

    records: dict[int, Json]  # By machine.
    window: tuple[int, int] | None

    def __post_init__(self) -> None:
        self.run = next(iter(self.records.values()))["run"]
        self.builds = self.run["clients"]
        if self.run["nodes"] != self.run["clients"]:
            self.builds += ":" + self.run["nodes"]
        slowed = any(record.get("slowed") for record in self.records.values())
        self.scenario = self.run["name"] + ("+steal" if slowed else "")
        self.name = f"{self.scenario}:{self.builds}"
        self.played = {index: record for index, record in self.records.items() if "waits" in record}
        warmup_s = max((record["warmup_s"] for record in self.played.values()), default=0)
        self.length_s = max(len(record["stolen"]) for record in self.records.values())
        self.seconds = range(*(self.window or (warmup_s, self.length_s)))
        self.leader = next((record for record in self.records.values() if "status" in record), {})
        viewers = self.having("viewers")
        self.starved = {
            each["index"] for each in viewers if self.mean(each, "stolen") > STARVED_ABOVE_PERCENT
        }

    def having(self, role: str) -> list[Json]:
        return [record for record in self.records.values() if record["role"] == role]

    def mean(self, record: Json, counter: str) -> float:
        return fmean(record[counter][self.seconds.start : self.seconds.stop] or [0])

    def waits(self, left_out: set[int], seconds: Iterable[int] | None = None) -> list[float]:
        """In ms and in order. A slice that was dropped or failed is infinitely late, and one that failed
        counts even on a machine that is left out."""
        return sorted(
            wait / 10 if isinstance(wait, int) else math.inf
            for second in seconds or self.seconds
            for index, record in self.played.items()
            for wait in record["waits"].get(str(second), [])
            if index not in left_out or (isinstance(wait, str) and wait not in ("superseded", "coarse"))
        )

    def waits_while_stolen(self, shares: range) -> list[float]:
        """Of the slices that were due in a second in which their client's machine lost such a percentage."""
        return sorted(
            wait / 10 if isinstance(wait, int) else math.inf
            for second in self.seconds
            for record in self.played.values()
            if second < len(record["stolen"]) and record["stolen"][second] in shares
            for wait in record["waits"].get(str(second), [])
        )

    def total(self, *path: str) -> float:
        values: list[Any] = list(self.played.values())
        for key in path:
            values = [value[key] for value in values]
        return sum(values)

    def errors(self) -> Counter[str]:
        return sum((Counter(record["errors"]) for record in self.played.values()), Counter())

    def costs(self) -> dict[str, float]:
        """For each slice that was delivered after the warm-up, whatever the window."""
        crc_s = self.total("usage", "crc_cpu_s")
        sums = {
            "node CPU ms": 1000 * self.total("usage", "node_cpu_s"),
            "client CPU ms": 1000 * (self.total("usage", "client_cpu_s") - crc_s),
            "reads": self.total("usage", "disk_reads"),
            "MB": self.total("sums", "wire_bytes") / 1e6,
            "extents": self.total("sums", "extents"),
            "asked again": self.total("sums", "moved_extents"),
            "nodes": self.total("sums", "nodes"),
        }
        return {key: value / max(1, self.total("sums", "slices")) for key, value in sums.items()}

    def flaws(self, machines: set[int]) -> list[str]:
        """What keeps the run from counting, as an absolute figure or at all."""
        clients = self.having("viewers") + self.having("scanner")
        logs = {record["index"]: "\n".join(record["log"]) for record in clients}
        ready = {index: re.search(r"ready at (-?[\d.]+) s", log) for index, log in logs.items()}
        found = {
            "left no record": machines - self.records.keys(),
            "did not play": logs.keys() - self.played.keys(),
            "were ready only after the start": {
                index for index, at in ready.items() if at and float(at[1]) > 0
            },
            "could not reset every node": {index for index, log in logs.items() if "was reset" in log},
            "have unchecked slices": {index for index, record in self.played.items() if record["unchecked"]},
            "lost their node": {index for index, record in self.records.items() if record.get("crashed")},
            "were not up beforehand": {
                node["machine"] for node in self.leader.get("nodes", []) if node["state"] != "up"
            },
        }
        flaws = [
            f"{len(indexes)} machines {what}, such as {min(indexes)} {logs.get(min(indexes), '')[-200:]!r}"
            for what, indexes in found.items()
            if indexes
        ]
        controller = self.leader.get("status", {}).get("controller")
        last = max(self.leader.get("nodes", []), key=lambda node: node["machine"], default={"id": -1})
        if controller == last["id"]:
            flaws.append("the controller was the last node, which may have kept its first build")
        if len(self.starved) > VOID_ABOVE * len(self.having("viewers")):
            flaws.append("too many client machines were starved for an absolute figure")
        return flaws

    def phase_groups(self, left_out: set[int]) -> list[list[Row]]:
        """The typical slices and the slowest 1% of those delivered. Empty for a build that has no phases."""
        rows = [
            dict(zip(record["phases"], cells))
            for index, record in self.played.items()
            if index not in left_out
            for cells in zip(*record["phases"].values())
        ]
        waits = [wait for wait in self.waits(left_out) if wait < math.inf]
        groups = [
            [row for row in rows if row["second"] in self.seconds and low <= row["wait_ms"] / 10 <= high]
            for low, high in (
                (percentile(waits, 40), percentile(waits, 60)),
                (percentile(waits, 99), math.inf),
            )
        ]
        return groups if all(groups) else []


def weighted_mean(rows: list[Row], values: Iterable[float]) -> float:
    return fmean(list(values), [row["weight"] for row in rows])


def print_phases(result: Result) -> None:
    groups = result.phase_groups(result.starved)
    if not groups:
        return
    machine_of = {node["id"]: node["machine"] for node in result.leader.get("nodes", [])}

    def line(title: str, figures: Iterable[float]) -> None:
        print(f"  {title:<44}", *(f"{figure:11.1f}" for figure in figures))

    def stolen(row: Row) -> float:
        seconds = result.records.get(machine_of.get(row["node"], -1), {}).get("stolen", [])
        return seconds[row["second"]] if row["second"] < len(seconds) else 0

    def blame(rows: list[Row]) -> list[tuple[int, float]]:
        nodes = Counter(row["node"] for row in rows for _ in range(row["weight"]))
        return [(node, 100 * count / nodes.total()) for node, count in nodes.most_common(10)]

    print(f"  {'means, without starved clients':<44} {'typical':>11} {'slowest 1%':>11}")
    for key in MOMENTS + [f"{ask}.{stage}" for ask in ("most", "last") for stage in STAGES]:
        if key != "most.unhedged_ms":
            line(key, (weighted_mean(rows, (row[key] / 10 for row in rows)) for rows in groups))
    longest = [[max(STAGES, key=lambda stage: row[f"last.{stage}"]) for row in rows] for rows in groups]
    for stage in STAGES:
        shares = (
            weighted_mean(rows, (100 * (each == stage) for each in of)) for rows, of in zip(groups, longest)
        )
        line(f"% whose last ask was longest in {stage[:-3]}", shares)
    line(
        "% stolen from the last node in that second",
        (weighted_mean(rows, map(stolen, rows)) for rows in groups),
    )
    line("% that ten nodes ended", (sum(share for _, share in blame(rows)) for rows in groups))
    print(
        "  the slowest 1% waited last for node",
        *(f"{node} ({share:.0f}%)" for node, share in blame(groups[1])),
    )


def print_repair(result: Result) -> None:
    """Writes include those of arriving scans, which the windows before the repair show."""
    storage = [record for record in result.having("storage") if record.get("written_kb")]
    titles = "from s", "GB/s", "writing", "median", "most", "busy %", "p50", "p99", "late %", "all: late"
    print(
        f"  by {WINDOW_S} s: written in all, nodes that wrote over {COPYING_ABOVE_MB_S} MB/s, and their MB/s"
    )
    print(*(f"{title:>9}" for title in titles))
    for start in range(0, result.length_s, WINDOW_S):
        seconds = range(start, start + WINDOW_S)
        living = [record for record in storage if len(record["written_kb"]) > start]
        rates = [fmean(record["written_kb"][start : seconds.stop]) / 1000 for record in living]
        writing = [rate for rate in rates if rate > COPYING_ABOVE_MB_S]
        busy = [fmean(record["busy"][start : seconds.stop]) for record in living]
        waits = result.waits(result.starved, seconds)
        print(
            f"{start:9} {sum(rates) / 1000:9.2f} {len(writing):9} {median(writing or [0]):9.0f}",
            f"{max(writing, default=0):9.0f} {median(busy or [0]):9.0f}",
            f"{percentile(waits, 50):9.1f} {percentile(waits, 99):9.1f} {late_percent(waits):9.2f}",
            f"{late_percent(result.waits(set(), seconds)):9.2f}",
        )


def print_run(result: Result, machines: set[int]) -> None:
    seconds = result.seconds
    print(f"\n== {result.name} at {result.run['zero']}, scored from {seconds.start} to {seconds.stop} s")
    for flaw in result.flaws(machines):
        print("  VOID:", flaw)
    print(f"  {'wait in ms':<28}{WAITS_TITLE}")
    print(f"  {'all clients':<28}{describe_waits(result.waits(set()))}")
    title = f"without {len(result.starved)} of {len(result.having('viewers'))} starved"
    print(f"  {title:<28}{describe_waits(result.waits(result.starved))}")
    for shares in STOLEN_SHARES:  # To explain a tail, and not to score it.
        title = f"client lost {shares.start} to {shares.stop - 1}%"
        print(f"  {title:<28}{describe_waits(result.waits_while_stolen(shares))}")
    by_second = (late_percent(result.waits(result.starved, [second])) for second in range(result.length_s))
    print(
        "  late % by second, without starved:",
        *(f"{share:.2g}" if share < 10 else f"{share:.0f}" for share in by_second),
    )
    asked = result.waits(set())
    coarse = [
        sum(each.get("timely_coarse", {}).get(str(second), 0) for each in result.played.values())
        for second in range(result.length_s)
    ]
    print(
        f"  a second, on all clients: {len(asked) / len(seconds):.0f} asked, {sum(wait <= LATE_MS for wait in asked) / len(seconds):.0f} exact and on time,",
        f"{sum(coarse[seconds.start : seconds.stop]) / len(seconds):.0f} coarse and on time; coarse by second:",
        *coarse,
    )
    print("  a slice:", ", ".join(f"{value:.1f} {key}" for key, value in result.costs().items()))
    for role in "storage", "viewers":
        busy, stolen = (
            sorted(result.mean(each, key) for each in result.having(role)) for key in ("busy", "stolen")
        )
        if busy:
            slow = fmean(
                [share > SLOW_ABOVE_PERCENT for each in result.having(role) for share in each["stolen"]]
            )
            print(
                f"  {role}: {median(busy):.0f}% busy (at most {busy[-1]:.0f}), {median(stolen):.0f}% stolen",
                f"(at most {stolen[-1]:.0f}); {slow:.0%} lost over {SLOW_ABOVE_PERCENT}% in a second",
            )
    usage = result.leader.get("usage", {})
    print(
        f"  disks {usage.get('disk_busy_share', 0):.0%} busy; largest node {usage.get('node_peak_memory_mb', 0):.0f} MB;",
        f"beforehand {result.leader.get('status')}",
    )
    messages = [message for record in result.played.values() for message in record["messages"]]
    print(f"  wrong slices {result.total('wrong')}; errors {dict(result.errors())}", *messages[:2])
    if starts := [record["start_s"] for record in result.having("storage") if record.get("start_s")]:
        print(
            f"  {len(starts)} nodes restarted, and served after {median(starts):.1f} s (at most {max(starts):.1f})"
        )
    if result.run["name"] in ("rack", "repair", "rolling"):
        print_repair(result)
    print_phases(result)


def turns_of(results: list[Result]) -> list[list[Result]]:
    """A turn is a row of runs of one scenario, in which no builds come twice."""
    turns: list[list[Result]] = []
    for result in results:
        last = turns[-1] if turns else []
        if last and all(each.scenario == result.scenario and each.builds != result.builds for each in last):
            last.append(result)
        else:
            turns.append([result])
    return turns


def print_turns(results: list[Result]) -> None:
    print("\nThe runs of a turn leave out the same machines: those that were starved in any of them.")
    titles = "left out", "all: p99", "late %", "ninety", "CPU ms", "reads", "MB", "errors", "wrong"
    print(f"{'':<24}{WAITS_TITLE}", *(f"{title:>8}" for title in titles))
    for turn in turns_of(results):
        left_out = set().union(*(result.starved for result in turn))
        for result in turn:
            every, costs = result.waits(set()), result.costs()
            typical = result.phase_groups(left_out)[:1]
            ninety = [weighted_mean(rows, (row["ninety_ms"] / 10 for row in rows)) for rows in typical]
            print(
                f"{result.name:<24}{describe_waits(result.waits(left_out))} {len(left_out):8}",
                f"{percentile(every, 99):8.1f} {late_percent(every):8.2f}",
                f"{ninety[0]:8.1f}" if ninety else f"{'':8}",
                f"{costs['node CPU ms'] + costs['client CPU ms']:8.1f} {costs['reads']:8.0f} {costs['MB']:8.2f}",
                f"{result.errors().total():8} {result.total('wrong'):8}",
            )
        print()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path, help="They are searched at any depth")
    parser.add_argument("--only", default="", help="A regular expression for the runs' names or start times")
    parser.add_argument(
        "--seconds", nargs=2, type=int, metavar=("FROM", "TO"), help="By default, all after the warm-up"
    )
    parser.add_argument("--brief", action="store_true", help="Only a line for each run")
    arguments = parser.parse_args()
    by_start: dict[int, dict[int, Json]] = {}
    loads: dict[str, float] = {}
    for folder in arguments.folders:
        loads |= {path.name: float(path.read_text()) for path in folder.rglob("load-*")}
        for path in folder.rglob("run-*.json.xz"):
            record = json.loads(lzma.decompress(path.read_bytes()))
            by_start.setdefault(record["run"]["zero"], {})[record["index"]] = record
    if loads:
        times = (
            f"{percent}% {percentile(sorted(loads.values()), percent):.0f} s" for percent in (50, 90, 100)
        )
        print(f"loading, on {len(loads)} machines:", ", ".join(times))
    results = [Result(by_start[start], arguments.seconds) for start in sorted(by_start)]
    machines = {index for result in results for index in result.records}
    results = [
        result for result in results if re.search(arguments.only, f"{result.name} {result.run['zero']}")
    ]
    for result in results:
        if not arguments.brief:
            print_run(result, machines)
        elif flaws := result.flaws(machines):
            print(f"VOID {result.name} at {result.run['zero']}:", "; ".join(flaws))
    print_turns(results)


if __name__ == "__main__":
    main()
