#!/usr/bin/python3
"""Checks the promises from outside, on a real local cluster that fails under load. Run `./run build` first.

The seed fixes the faults, contents and requests, but not their timing. A failed run keeps its folder.
It runs in a network namespace of its own, so it needs root, `ip` and `nft`.
"""

import argparse
import collections
import contextlib
import functools
import hashlib
import json
import os
import random
import resource
import shutil
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / "tests/system"), str(ROOT / "build/python")]

import audit  # noqa: E402
import checks  # noqa: E402
import crowd  # noqa: E402
import exact  # noqa: E402
import lone  # noqa: E402
import marking  # noqa: E402
import measures  # noqa: E402
import network  # noqa: E402
import planted  # noqa: E402
import protocol  # noqa: E402
import spawning  # noqa: E402
import stalled  # noqa: E402
import tokens  # noqa: E402
import turns  # noqa: E402
import versions  # noqa: E402
import views  # noqa: E402
from archives import Archives  # noqa: E402
from conftest import wait_until  # noqa: E402
from cubes import CubeWorkload  # noqa: E402
from faults import Faults  # noqa: E402
from holders import Holders  # noqa: E402
from lesson import Lesson  # noqa: E402
from loans import Loans  # noqa: E402
from outages import Outages  # noqa: E402
from overlaps import Overlaps  # noqa: E402
from power import PowerCuts  # noqa: E402
from remote import Remote  # noqa: E402
from slow import SlowCluster  # noqa: E402
from surge import Surge  # noqa: E402
from workload import Workload  # noqa: E402

CACHE_MB = 16  # Far less than the scans, so that most slices read a disk.


def stalled_clients_fit_in_memory(staller):
    for name, operation in {"slices": "slice", "boxes": "fetch", "cubes": "cubes"}.items():
        peak = staller.peak_mb(operation)
        print(f"     400 clients stalled on {name}: the node's peak is {peak:.0f} MB")
        if peak > CACHE_MB + 256:
            yield f"{peak:.0f} MB, stalled on {name}"


def stalled_clients_do_not_slow_others(staller):
    alone, beside = staller.p99_ms()
    print(f"     p99 is {alone:.2f} ms alone, and {beside:.2f} ms beside stalled clients")
    if beside > 1.2 * alone:
        yield f"{beside / alone:.2f} times"


def describe_starvation(cluster):
    """Tells a machine that is too small from a fault of the cluster's. It excuses nothing."""
    ran = waited = 0
    for pid in cluster.pids(range(cluster.nodes)):
        with contextlib.suppress(OSError):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                running, waiting, _ = map(int, (thread / "schedstat").read_text().split())
                ran, waited = ran + running / 1e9, waited + waiting / 1e9
    return f"the running nodes have had a core for {ran:.1f} s, and waited for one for {waited:.1f} s"


def cluster_heals_after_every_fault(faults, story):
    try:
        faults.workload.start()
        story()
    except AssertionError as error:
        yield str(error)
    finally:
        faults.workload.stop()
    print("    ", describe_starvation(faults.cluster))
    yield from faults.workload.crashes


def scans_survive_a_restart_with_a_node_lost_for_good(faults):
    """The record's checks then judge what these exports gave."""
    entry = {"fault": "lose a node", "nodes": faults.pick(1), "start": time.monotonic()}
    faults.log.append(entry)
    faults.cluster.kill_all()
    faults.cluster.lose(*entry["nodes"])
    faults.cluster.up()
    for name in sorted(faults.workload.names()):
        if (op := faults.workload.export(name))["status"] not in ("ok", "not_found"):
            yield op
    faults.cluster.node_dir(*entry["nodes"]).unlink()


def version_id(cluster, name):
    """That of the current version, as the names of its segments begin."""

    def record():  # Unlike a real client, this asks only one node, which may have just started.
        with contextlib.suppress(AssertionError, OSError, struct.error):
            return protocol.record_of(cluster, name)

    nonce = wait_until(record, what=f"opening {name}")["nonce"]
    return hashlib.sha256(nonce.to_bytes(8, "little") + name.encode()).digest()[7::-1].hex()


def space_is_reclaimed(faults):
    """Unaided, unless a fault made the catalog forget an order to free data. `status` must then list each
    version that stays, and the operator's command must free them. What is removed after the faults needs no
    such help."""
    cluster = faults.cluster
    forgot = any("catalog" in entry["fault"] for entry in faults.log)

    def stored():
        return {path.name.split("-")[0] for path in cluster.dir.glob("node-*/disk-*/segments/*")}

    def listed():
        return {version["id"] for version in cluster.status()["unaccounted_versions"] or ()}

    try:
        with faults.fault("none", []):
            pass
        removed = set()
        for scan in cluster.json("ls")["scans"]:
            removed.add(version_id(cluster, scan["name"]))
            cluster.run("protect", scan["name"], "--lift")
            cluster.run("rm", scan["name"])
        wait_until(lambda: cluster.status()["pending_ingests"] == 0, what="abandoning killed ingests")
        if forgot:
            wait_until(
                lambda: stored() <= listed() - removed, 60, "freeing removed scans and listing the rest"
            )
            cluster.run("rebuild", "--discard-unmarked")
        wait_until(lambda: not stored(), 60, "freeing all data")
    except AssertionError as error:
        yield str(error)


def judge(check, *args):
    breaches = list(check(*args))
    print("FAIL" if breaches else "ok  ", check.__name__, len(breaches) or "", flush=True)
    for breach in breaches[:5]:
        print("    ", {**breach, "plane": "...", "marks": "..."} if isinstance(breach, dict) else breach)
    return not breaches


def check_all(cluster, options):
    sizes = ["--nodes", options.nodes, "--racks", options.racks, "--cache-mb", CACHE_MB, "--threads", 2]
    cluster.up(*sizes, *["--tls"] * options.tls)
    cluster.run(
        "settings",
        "--lost-after-s",
        checks.LOST_AFTER_S,
        "--grace-s",
        3,
        "--abandon-after-s",
        8,
        "--keep-deleted-s",
        checks.KEPT_S,
        "--copies",
        options.copies,
    )
    staller = stalled.Staller(cluster)
    passed = [judge(stalled_clients_fit_in_memory, staller)]
    if options.textures:
        passed.append(judge(exact.every_texture_is_cut_exactly, cluster, random.Random(options.seed)))
    if options.tls:
        passed += [judge(check, cluster) for check in tokens.ALL]
    if options.quiet_machine:
        passed.append(judge(stalled_clients_do_not_slow_others, staller))
    kind = functools.partial(CubeWorkload, earlier=options.earlier) if options.cubes else Workload
    workload = kind(cluster, options.seed)
    kind = Overlaps if options.overlaps else versions.Splits if options.splits else Faults
    kind = Outages if options.outages else PowerCuts if options.power_cuts else kind
    faults = kind(cluster, workload, staller, random.Random(options.seed))
    faults.least = options.faults
    holders = Holders(workload)
    archives = Archives(workload) if options.archives else None
    if options.hot:
        workload.more_clients["crowd"] = functools.partial(crowd.hot_scan, faults)
    for wanted, clients in (options.surge, Surge), (options.lesson, Lesson), (options.turns, turns.Turns):
        if wanted:
            clients(workload)
    loans = Loans(workload) if options.surge or options.lesson else None
    marks = marking.Marking(workload) if options.marks else None
    renderers = views.Views(workload) if options.views else None
    if options.slow:
        workload.more_clients["host"] = cluster.host
    if options.stats:
        workload.more_clients["measurer"] = functools.partial(measures.measurer, workload)
    if options.remote:
        Remote(workload)

    def story():
        if options.lone_node:
            passed.append(judge(lone.a_node_left_alone_stops_serving, faults, holders))
        if options.crowd:
            passed.extend(judge(check, faults) for check in crowd.ALL)
        faults.run(options.seconds)

    healed = judge(cluster_heals_after_every_fault, faults, story)
    passed.append(healed)
    if healed and archives:
        passed.append(judge(archives.each_series_is_stored_once))
    if healed:
        passed.append(judge(scans_survive_a_restart_with_a_node_lost_for_good, faults))
        if marks:
            passed.append(judge(marks.marks_are_listed_at_the_end))
        if renderers:
            renderers.cast_again(checks.Record(workload.ops, faults.log))
        passed.append(judge(space_is_reclaimed, faults))
    cluster.down()
    if archives:
        passed.append(judge(archives.backups_restore))
    lines = sorted(workload.ops + faults.log, key=lambda entry: entry["start"])
    cluster.dir.with_name("history.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
    record = checks.Record(workload.ops, faults.log)
    passed += [judge(check, record) for check in checks.ALL + versions.ALL]
    features = {measures: options.stats, marking: marks, views: renderers, turns: options.turns}
    passed += [judge(check, record) for each, used in features.items() if used for check in each.ALL]
    if options.turns:
        passed.append(judge(turns.turns_were_taken, record))
    if options.slow:
        passed.append(judge(cluster.some_machines_were_slow))
    if options.cubes:
        passed.append(judge(workload.slices_came_in_pieces))
    if loans:
        passed.append(judge(loans.the_crowd_was_lent_extents))
    if options.plant:
        passed.append(judge(planted.each_check_catches_a_planted_fault, record))
    passed.append(judge(audit.the_log_names_who_did_what, cluster, record))
    counts = collections.Counter(f"{op['op']} {op.get('status')}" for op in workload.ops)
    for fault in (fault for fault in faults.log if "strike" in fault):
        print("    ", {key: value for key, value in fault.items() if key not in ("nodes", "start", "end")})
    print(len(faults.log), "faults;", ", ".join(f"{count} {what}" for what, count in sorted(counts.items())))
    return all(passed)


def take_a_share_of_the_cores():
    """Linux can share the cores equally among sessions. The cluster has ten, and all of the clients that are
    timed are in this one. It then weighs about as much as those ten."""
    if os.getsid(0) == os.getpid():
        with contextlib.suppress(OSError):
            Path("/proc/self/autogroup").write_text("-10")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=90, help="how long the faults go on")
    parser.add_argument("--faults", type=int, default=0, help="deal at least so many, however long they take")
    parser.add_argument("--quiet-machine", action="store_true", help="also judge p99 beside stalled clients")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--racks", type=int, default=0)
    parser.add_argument("--copies", type=int, default=2)
    parser.add_argument(
        "--outages", action="store_true", help="stop and lose racks; interrupt shared ingests"
    )
    parser.add_argument("--tls", action="store_true", help="use TLS, and also check tokens and authorities")
    parser.add_argument("--overlaps", action="store_true", help="strike repairs, moves, ingests and disks")
    parser.add_argument("--splits", action="store_true", help="split the nodes; list, queue and interrupt")
    parser.add_argument("--remote", action="store_true", help="add tiles, Zarr and Python by the gateway")
    parser.add_argument("--archives", action="store_true", help="add backups, restores and DICOM imports")
    parser.add_argument("--hot", action="store_true", help="add 300 viewers of one scan")
    parser.add_argument("--surge", action="store_true", help="overload one plane of a changing scan")
    parser.add_argument("--lesson", action="store_true", help="add a class, which is a declared crowd")
    parser.add_argument("--turns", action="store_true", help="add viewers who take turns past capacity")
    parser.add_argument("--views", action="store_true", help="add 3-D views of changing scans")
    parser.add_argument("--marks", action="store_true", help="add marks on a changing scan")
    parser.add_argument("--slow", action="store_true", help="slow a shifting fifth of the nodes throughout")
    parser.add_argument("--power-cuts", action="store_true", help="cut power, losing what was not synced")
    parser.add_argument("--stats", action="store_true", help="add statistics of changing scans")
    parser.add_argument("--plant", action="store_true", help="show that each check catches a false entry")
    parser.add_argument("--lone-node", action="store_true", help="first leave a node alone for over 30 s")
    parser.add_argument("--crowd", action="store_true", help="first take a gateway past each of its limits")
    parser.add_argument("--textures", action="store_true", help="first cut every type and texture of scan")
    parser.add_argument("--cubes", action="store_true", help="use scans that are large enough to have cubes")
    parser.add_argument("--earlier", help="with --cubes: the program of 0.7.2, to store some scans striped")
    options = parser.parse_args()
    subprocess.Popen = spawning.Popen
    take_a_share_of_the_cores()
    network.enter_own()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    folder = Path(tempfile.mkdtemp(prefix=f"promises-{options.seed}-"))
    cluster = (SlowCluster if options.slow else audit.LoggedCluster)(folder / "cluster")
    try:
        passed = check_all(cluster, options)
    finally:
        cluster.resume(*range(cluster.nodes))
        cluster.run("down", "--dir", cluster.dir, status=None)
    if passed:
        shutil.rmtree(folder)
    print("Every check passed." if passed else f"The history and the logs are in {folder}", flush=True)
    os._exit(0 if passed else 1)  # A client that hangs must not hold up the verdict.


if __name__ == "__main__":
    main()
