#!/usr/bin/python3
"""Rolls a loaded cluster of the last release to this one by the steps of docs/upgrading.md, while clients are
recorded. It then compares every scan, and restores the last release's backup to a new cluster.

The Python clients are this release's throughout. They store nothing until the end, as the changelog asks.
"""

import argparse
import contextlib
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from run import CACHE_MB, judge  # isort: skip - it sets the path

import checks
import model
import network
import spawning
from conftest import BINARY, Cluster, wait_until
from cubes import CubeWorkload
from web import another_gateway
from workload import text

RESTORED_ANEW = {"created_unix_ms", "layout_epoch"}


class Rolling(CubeWorkload):
    upgraded = False

    def ingest(self, name, rng, client=None, **options):
        if not self.upgraded:
            client = None
        return super().ingest(name, rng, client=client, **options)


def fill(cluster, workload, rng):
    """Scans that nobody changes afterwards, with each kind of history."""
    for k in range(12):
        workload.ingest(f"still-{k}", rng)
    workload.ingest("still-0", rng)
    cluster.run("rm", "still-1")
    cluster.run("rename", "still-2", "still-renamed")
    cluster.run("set", "still-3", "--spacing", "1,2,3")
    cluster.run("set", "still-4", "--tag", "note=grüße")
    cluster.run("protect", "still-5")
    for k, dims in enumerate([(700, 600, 500), (900, 40, 3), (2, 300, 300)]):
        cluster.run("ingest", f"phantom:{k}", "--name", f"still-phantom-{k}", "--dims", text(list(dims)))
    cluster.run("ingest", "phantom:9", "--name", "still-labels", "--dims", "99,99,99", "--labels")
    workload.ops.clear()  # The record is of the scans that change.


def survey(cluster):
    """Each still scan's description, voxels and next level."""
    found, path = {}, cluster.dir.with_name("survey.raw")
    for name in (scan["name"] for scan in cluster.json("ls", "still-")["scans"]):
        found[name] = cluster.json("info", name)
        for level in range(min(found[name]["levels"], 2)):
            cluster.run("export", name, "--level", level, "-o", path)
            found[name][f"voxels of level {level}"] = model.crc(path.read_bytes())
    return found


def every_scan_is_as_it_was(before, after, but=()):
    print(f"     {len(before)} scans")
    yield from before.keys() ^ after.keys()
    for name in before.keys() & after.keys():
        for key in before[name].keys() - set(but):
            if before[name][key] != after[name].get(key):
                yield name, key, before[name][key], after[name].get(key)


def roll(cluster, new):
    for node in range(cluster.nodes):
        cluster.run("can-stop", node, "--wait-s", 600, timeout=610)
        cluster.run("maintenance", node, "--for-s", 1800)
        os.kill(cluster.pid(node), signal.SIGTERM)
        wait_until(lambda node=node: not cluster.pids([node]), what=f"the end of node {node}")
        network.start(new, node)
        wait_until(lambda node=node: state_of(cluster, node) == "up", 60, f"the return of node {node}")
        cluster.run("maintenance", node, "--for-s", 0)
        time.sleep(2)


def state_of(cluster, node):
    nodes = cluster.json("status", status=None).get("nodes", ())
    return next((each["state"] for each in nodes if each["id"] == node), None)


def the_upgrade_ends_well(cluster):
    wait_until(lambda: cluster.run("status", "--check", status=None).returncode == 0, 60, "`status --check`")
    status, release = cluster.status(), cluster.run("--version").stdout.strip()
    print(f"     release {release}, at format level {status['format_level']}")
    yield from (node for node in status["nodes"] if node["release"] != release)


def check_all(cluster, fresh, options):
    new = Cluster(cluster.dir)
    cluster.binary = cluster.env["MICROTOME_BIN"] = options.earlier
    sizes = "--nodes", options.nodes, "--cache-mb", CACHE_MB, "--threads", 2, "--tls"
    cluster.up(*sizes)
    workload, backup = Rolling(cluster, options.seed), cluster.dir.with_name("backup")
    fill(cluster, workload, random.Random(options.seed))
    before, deleted = survey(cluster), cluster.json("ls", "still-", "--deleted")["scans"]
    cluster.run("backup", backup)
    with contextlib.ExitStack() as stack:
        stack.callback(workload.stop)
        workload.start()
        roll(cluster, new)
        passed = [judge(every_scan_is_as_it_was, before, survey(cluster))]
        cluster.binary = cluster.env["MICROTOME_BIN"] = str(BINARY)
        workload.gateway = stack.enter_context(another_gateway(cluster, workload.gateway.token))
        stack.callback(workload.stop)
        workload.upgraded = True
        passed.append(judge(the_upgrade_ends_well, cluster))
        time.sleep(10)
        passed.append(judge(every_scan_is_as_it_was, before, survey(cluster)))
    for name in sorted(workload.names()):
        workload.export(name)
    record = checks.Record(workload.ops, [])  # With no fault, no request may fail.
    passed += [not workload.crashes, *(judge(check, record) for check in checks.ALL)]
    print(
        len(record.reads("ok")), "reads, and", len(record.reads("unavailable")), "failed", *workload.crashes
    )

    fresh.up(*sizes, "--no-gateway")
    fresh.run("restore", backup)
    passed.append(judge(every_scan_is_as_it_was, before, survey(fresh), RESTORED_ANEW))
    cluster.run("backup", backup, "--verify")
    for scan in deleted:
        cluster.run("undelete", scan["name"], "--version", scan["version"])
        cluster.run("export", scan["name"], "-o", workload.scratch())  # It checks the ingest's checksum.
    print(f"     {len(deleted)} deleted versions came back")
    return all(passed)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("earlier", help="the program of the last release")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=6)
    options = parser.parse_args()
    subprocess.Popen = spawning.Popen
    network.enter_own()
    del os.environ["MICROTOME_SPREAD_MB"]  # Scans get the width that users' scans have.
    folder = Path(tempfile.mkdtemp(prefix=f"upgrade-{options.seed}-"))
    clusters = Cluster(folder / "cluster"), Cluster(folder / "fresh")
    try:
        passed = check_all(*clusters, options)
    finally:
        for cluster in clusters:
            cluster.run("down", "--dir", cluster.dir, status=None)
    if passed:
        shutil.rmtree(folder)
    print("Every check passed." if passed else f"The logs are in {folder}", flush=True)
    os._exit(0 if passed else 1)


if __name__ == "__main__":
    main()
