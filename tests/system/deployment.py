"""Clusters made with `init`, `join` and `node`."""

import contextlib
import json
import random
import shutil
import socket
import subprocess
import threading

from conftest import Program, lock_holder, wait_until


def reserve_ports():
    """Four ports in a row, free on every address. Servers can use them, but no other test will."""
    while True:
        first = random.SystemRandom().randrange(10000, 32000, 4)
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for port in range(first, first + 4):
                holding = held.enter_context(socket.socket())
                holding.bind(("", port))
                holding.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            return first, held.pop_all()


class Deployment(Program):
    """Nodes that each have a loopback address, set up as separate machines would be."""

    def __init__(self, folder):
        super().__init__(folder / "files/admin.json")
        self.folder = folder
        self.env["XDG_CACHE_HOME"] = str(folder / "cache")
        self.processes = {}
        self.starting = {}
        self.awaited = set()
        self.founding = threading.Lock()
        self.port, self.reservation = reserve_ports()

    def run(self, *args, **options):
        """First waits until each node that was started listens or has ended, since a command fails at once if
        none listens. `join` and `catalog found` must wait for starting nodes by themselves."""
        if args[0] != "join" and args[:2] != ("catalog", "found"):
            wait_until(self.have_started, what="the nodes' start", period=0.005)
        return super().run(*args, **options)

    __call__ = run

    def have_started(self):
        for machine, process in list(self.starting.items()):
            with contextlib.suppress(FileNotFoundError):
                if process.poll() is not None or f"as process {process.pid}\n" in self.log(machine):
                    self.starting.pop(machine, None)
        return not self.starting

    def address(self, machine):
        return f"{'localhost' if machine == 1 else f'127.0.0.{machine + 2}'}:{self.port}"

    def init(self, founders, found=True):
        """With `found`, the start of the last of the first machines is followed by `catalog found`."""
        self.awaited = set(range(founders) if found else ())
        seeds = ",".join(map(self.address, range(founders)))
        self.run("init", "--dir", self.folder / "files", "--seed", seeds)

    def home(self, machine):
        return self.folder / f"machine-{machine}"

    def log(self, machine):
        return (self.home(machine) / "node/node.log").read_text()

    def enrol(self, machine, *options, at=None, status=0):
        """Runs `join`, with the address of the machine `at`. Returns its answer."""
        home, at = self.home(machine), machine if at is None else at
        options += ("--listen", "127.0.0.1") if at == 1 else ()
        options += ("--address", self.address(at), "--cache-mb", 16, "--threads", 1)
        options += ("--dir", home / "node", "--disk", home / "a", "--disk", home / "b")
        return self.json("join", self.folder / "files/join.json", *options, status=status)

    def start(self, machine, **variables):
        command = [self.binary, "node", "--dir", self.home(machine) / "node"]
        self.processes[machine] = self.starting[machine] = subprocess.Popen(command, env=self.env | variables)
        with self.founding:
            if self.awaited == {machine}:
                self.found()
            self.awaited.discard(machine)

    def found(self, machine=0, *options, status=0):
        return self.json("catalog", "found", "--dir", self.home(machine) / "node", *options, status=status)

    def found_again(self, machine=0):
        """Waits until `status` asks for a new catalog, and then makes one."""
        wait_until(lambda: "catalog found --dir" in self("status", status=None).stdout, 60, "the advice")
        assert self.found(machine) == {"new": False, "created": True}

    def join(self, machine, *options, at=None):
        joined = self.enrol(machine, *options, at=at)
        self.start(machine)
        return joined["id"]

    def etcd_pid(self, machine):
        return lock_holder(self.home(machine) / "node/etcd.lock")

    def kill(self, *machines):
        """SIGKILL. Returns once the nodes and their catalog members have ended."""
        for machine in machines:
            self.processes[machine].kill()
            self.processes[machine].wait()
        wait_until(lambda: not any(map(self.etcd_pid, machines)), what="the members' end", period=0.001)

    def stop(self, *machines):
        """Unlike `kill`, it lets etcd write its database."""
        for machine in machines:
            self.processes[machine].terminate()
        for machine in machines:
            self.processes[machine].wait()

    def lose(self, machine):
        self.kill(machine)
        shutil.rmtree(self.home(machine))

    def reinstall(self, *machines):
        """The machines keep only their data disks."""
        self.kill(*machines)
        for machine in machines:
            shutil.rmtree(self.home(machine) / "node")

    def voters(self):
        """The machines whose members vote and run, if those are all the members."""
        members = self.json("catalog", status=None).get("members", [])
        if any((member["role"], member["state"]) != ("voter", "running") for member in members):
            return set()
        return {
            machine
            for machine in range(32)
            for member in members
            if member["address"] == self.address(machine)
        }

    def await_health(self, nodes):
        def healthy():
            answers = [self.run(command, "--json", status=None) for command in ("status", "catalog", "ls")]
            if any(answer.returncode for answer in answers):
                return False
            status, catalog, _ = (json.loads(answer.stdout) for answer in answers)
            members = [(member["role"], member["state"]) for member in catalog["members"]]
            states = [node["state"] for node in status["nodes"]]
            return states == ["up"] * nodes and members == [("voter", "running")] * (3 if nodes < 6 else 5)

        wait_until(healthy, timeout=60, what="health")

    def close(self):
        self.reservation.close()
        self.kill(*self.processes)
        for log in self.folder.glob("*/node/node.log"):
            print(f"--- {log}", *log.read_text().splitlines()[-15:], sep="\n")
        shutil.rmtree(self.folder, ignore_errors=True)
