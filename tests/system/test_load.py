"""What an operator sees of the cluster's load."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

from conftest import wait_until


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
