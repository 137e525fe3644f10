"""A node whose own folder hangs."""

import contextlib
import json
import os

from conftest import wait_until
from test_machines import SMALL


def test_a_controller_whose_log_hangs_resigns_and_holds_up_no_command(deployment):
    """Each log is a pipe, and a full one blocks its writer as a hung disk does."""
    deployment.init(founders=3)
    pipes = []
    for machine in range(3):
        deployment.enrol(machine)
        log = deployment.home(machine) / "node/node.log"
        os.mkfifo(log)
        pipes.append(os.open(log, os.O_RDWR | os.O_NONBLOCK))
        deployment.start(machine)
        wait_until((log.parent / "ca.pem").exists)
        log.unlink()
    deployment.starting.clear()  # Their logs cannot be read.
    deployment.await_health(3)
    deployment("ingest", "phantom:1", "--name", "a", *SMALL)
    hung = wait_until(lambda: [n for n in [deployment.json("status")["controller"]] if n is not None])[0]
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(pipes[hung], b"\n")
    # This request has an audit line.
    client = json.loads((deployment.folder / "files/admin.json").read_text())
    (deployment.folder / "one.json").write_text(json.dumps(client | {"seeds": [deployment.address(hung)]}))
    command = deployment.popen("rebuild", "--cluster", deployment.folder / "one.json")
    try:
        command.wait(60)
    finally:
        command.kill()
    wait_until(lambda: deployment.json("status")["controller"] not in (None, hung), timeout=60)
    deployment("rm", "a")
    os.read(pipes[hung], 1 << 20)
    deployment.await_health(3)
    for pipe in pipes:
        os.close(pipe)
