"""What an operator sees of the cluster's load."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from conftest import freeze, wait_until
from test_bench import write_scenario


def test_load_tells_slices_from_background_work(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1)
    cluster("ingest", "phantom:1", "--name", "a", "--dims", "64,64,64")
    plane = ["--origin", "0,0,9", "--u", "1,0,0", "--v", "0,1,0", "--size", "64x64"]

    for kind, command in (("viewed", ["slice", "a", *plane]), ("background", ["export", "a"])):
        done = Event()

        def repeat(command=command, done=done):
            while not done.is_set():
                cluster(*command, "-o", tmp_path / "out.raw")
                (tmp_path / "out.raw").unlink()

        def users(kind=kind):
            load = cluster.json("load", "--seconds", 0.5)
            return [user for user in load["users_per_s"] if user[f"{kind}_extents"] and user["sent_mb"]]

        with ThreadPoolExecutor() as pool:
            work = pool.submit(repeat)
            try:
                (user,) = wait_until(users, 60)
            finally:
                done.set()
            work.result()
        assert user["user"] == "admin"
    assert "busy on average" in cluster("load", "--seconds", 0.1).stdout


def test_load_names_the_node_that_viewers_wait_for(start_cluster, tmp_path):
    cluster = start_cluster(nodes=4, disks=1)
    scenario = write_scenario(tmp_path / "scenario", seconds=600, disks_per_node=1)
    cluster("bench", "load", scenario, "--out", tmp_path / "parts")

    def last_nodes():
        with cluster.popen("load", "--json", "--seconds", 1, stdout=subprocess.PIPE) as load:
            while load.poll() is None:
                freeze(cluster.pid(3))
                time.sleep(0.15)
                cluster.resume(3)
                time.sleep(0.05)
            return [row for row in json.load(load.stdout)["last_nodes_per_s"] if row["node"] == 3]

    with cluster.popen("bench", "replay", scenario, "--out", tmp_path / "parts") as replay:
        try:
            wait_until(lambda: any("overtaken" in row["causes"] for row in last_nodes()), 60)
        finally:
            replay.terminate()
