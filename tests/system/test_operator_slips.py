"""What an operator sees after leaving out an option or a step."""

import fcntl
import json
import socketserver
import threading

import protocol
from conftest import wait_until


def test_a_repeated_join_keeps_the_settings_that_it_leaves_out(deployment):
    deployment.init(1)
    home = deployment.home(0)

    def join(*options, at=0):
        place = ("--dir", home / "node", "--disk", home / "a", "--address", deployment.address(at))
        deployment("join", deployment.folder / "files/join.json", *place, *options)
        saved = json.loads((home / "node/node.json").read_text())
        return [
            saved[key]
            for key in ("rack", "cache_mb", "threads", "replace_after_s", "listen_ip", "metrics_ip")
        ]

    sizes = ("--rack", 3, "--cache-mb", 40, "--threads", 2, "--replace-after-s", 9)
    assert join(*sizes, "--listen", "127.0.0.8") == [3, 40, 2, 9, "127.0.0.8", "127.0.0.2"]
    assert join("--metrics-listen", "127.0.0.9") == [3, 40, 2, 9, "127.0.0.8", "127.0.0.9"]
    assert join("--rack", 0, "--cache-mb", 0) == [0, None, 2, 9, "127.0.0.8", "127.0.0.9"]
    assert join("--rack", 1, at=2) == [1, None, 2, 9, "127.0.0.4", "127.0.0.4"]


def test_a_failed_disk_adds_no_free_space(start_cluster):
    cluster = start_cluster(nodes=3)

    def disks():
        return cluster.status()["nodes"][2]["disk_status"]

    assert disks()[1]["free_bytes"] > 0
    cluster.disk_dir(2, 1).rename(cluster.dir / "away")
    wait_until(lambda: disks()[1]["state"] == "failed")
    assert [disk["free_bytes"] > 0 for disk in disks()] == [True, False]


class OtherRelease(socketserver.StreamRequestHandler):
    def handle(self):
        protocol.read_frame(self.rfile)
        reason = protocol.counted("invalid") + protocol.counted("the node speaks protocol 1, not 2")
        self.wfile.write(protocol.frame(protocol.REFUSED, bytes(4) + reason))
        self.rfile.read()


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True


def test_up_says_to_stop_a_cluster_that_another_release_runs(start_cluster):
    cluster = start_cluster(nodes=3)
    host, port = cluster.status()["nodes"][2]["address"].split(":")
    cluster.kill(2)
    with (
        open(cluster.node_dir(2) / "node.lock", "w") as lock,
        Server((host, int(port)), OtherRelease) as server,
    ):
        fcntl.lockf(lock, fcntl.LOCK_EX)
        threading.Thread(target=server.serve_forever).start()
        try:
            refusal = cluster("up", "--dir", cluster.dir, status=2).stderr
        finally:
            server.shutdown()
    assert f"microtome down --dir {cluster.dir}" in refusal
