"""One machine of a run: its programs, its node and its counters."""

import contextlib
import itertools
import json
import os
import resource
import select
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from plan import Site

PACK = Path(__file__).resolve().parent
STOP_PATIENCE_S = 8


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def program(build: str) -> Path:
    """A build is a name that was given to pack.py, followed by any +VARIABLE=VALUE for its environment."""
    path = PACK / "builds" / build.split("+")[0] / "microtome"
    if not path.exists():
        raise SystemExit(f"there is no build at {path}")
    return path


def cluster_of(build: str) -> str:
    """The folder of its cluster, both in the pack and at home. Builds share one, unless packed `--apart`."""
    own = f"apart/{build.split('+')[0]}"
    return own if (PACK / own / "keys").exists() else "."


def keys(build: str) -> Path:
    return PACK / cluster_of(build) / "keys"


def environment(build: str = "") -> dict[str, str]:
    return {
        **os.environ,
        "LD_LIBRARY_PATH": str(PACK / "lib"),
        "MICROTOME_ETCD": str(PACK / "etcd"),
        "MICROTOME_CLUSTER": str(keys(build) / "admin.json"),
        **dict(setting.split("=", 1) for setting in build.split("+")[1:]),
    }


def call(build: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    command = [str(each) for each in (program(build), *arguments)]
    return subprocess.run(command, env=environment(build), capture_output=True, text=True)


def require(build: str, *arguments: object) -> None:
    done = call(build, *arguments)
    if done.returncode != 0:
        raise SystemExit(f"{arguments[0]} failed: {done.stderr.strip()}")


def spawn(build: str, log: Path, *arguments: object) -> subprocess.Popen[bytes]:
    """The program outlives this one."""
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with log.open("ab") as output:
        return subprocess.Popen(
            [str(each) for each in (program(build), *arguments)],
            env=environment(build),
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )


def await_nodes(build: str, count: int, deadline: float) -> dict[str, Any]:
    """Returns the first status in which so many nodes are up, or else the last."""
    while True:
        status: dict[str, Any] = json.loads(call(build, "status", "--json").stdout or "{}")
        if sum(node["state"] == "up" for node in status.get("nodes", [])) == count or time.time() > deadline:
            return status
        time.sleep(1)


def sample_processors(zero: int, seconds: int) -> dict[str, list[int]]:
    """The percentage of this machine's time that was busy, and that its host stole, in each second."""
    shares: dict[str, list[int]] = {"busy": [], "stolen": []}
    before: list[int] = []
    for second in range(seconds + 1):
        sleep_until(zero + second)
        ticks = [int(each) for each in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]]
        if before:
            user, nice, system, idle, waiting, hard, soft, stolen = (b - a for a, b in zip(before, ticks))
            busy = user + nice + system + hard + soft
            whole = max(1, busy + idle + waiting + stolen)
            shares["busy"].append(round(100 * busy / whole))
            shares["stolen"].append(round(100 * stolen / whole))
        before = ticks
    return shares


def sample_writes(pid: int, zero: int, seconds: int) -> list[int]:
    """The kB that a process wrote to files in each second, for as long as it ran."""
    totals: list[int] = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for second in range(seconds + 1):
            sleep_until(zero + second)
            counters = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
            # The first lacks what goes through io_uring, and the second what goes to tmpfs.
            totals.append(max(int(counters["wchar"]), int(counters["write_bytes"])) // 1000)
    return [after - before for before, after in itertools.pairwise(totals)]


@dataclass(frozen=True)
class Machine:
    site: Site
    index: int
    home: Path
    results: Path

    @property
    def role(self) -> str:
        return self.site.role(self.index)

    def data(self, build: str) -> Path:
        return self.home / cluster_of(build)

    def node_dir(self, build: str) -> Path:
        return self.data(build) / "node"

    def running(self) -> tuple[int, str] | None:
        """The process and the build of the node that was started here, if it still runs."""
        try:
            pid, build = (self.home / "running").read_text().split()
            words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        except (FileNotFoundError, ProcessLookupError):
            return None
        return (int(pid), build) if str(self.node_dir(build)) in words else None

    def stop_node(self, first: signal.Signals = signal.SIGTERM) -> None:
        if running := self.running():
            process = os.pidfd_open(running[0])
            for number in first, signal.SIGKILL:
                signal.pidfd_send_signal(process, number)
                if select.select([process], [], [], STOP_PATIENCE_S)[0]:
                    break
            os.close(process)

    def lose_node(self) -> None:
        """It stays away until the next `start`."""
        (self.home / "lost").touch()
        self.stop_node(signal.SIGKILL)

    def run_node(self, build: str) -> None:
        """Leaves the node alone if it runs that build already."""
        running = self.running()
        if running is None or running[1] != build:
            self.stop_node()
            node = spawn(build, self.home / "out.log", "node", "--dir", self.node_dir(build))
            (self.home / "running").write_text(f"{node.pid} {build}")
