"""The files of Python's calls: a draft stays private, and Ctrl-C ends a call whose file system hangs."""

import contextlib
import os
import select
import signal
import subprocess
import sys

import pytest
from conftest import wait_until
from test_python import PACKAGE, mt
from web import Gateway

# While a file named for the step exists, that step hangs on a draft or a source, and lets no signal through.
FAULT = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
static void hang(const char* call, const char* path) {
  if (!(strstr(path, ".part") || strstr(path, "source.nii")) || access(call, F_OK) != 0) return;
  mkdir("entered", 0700);
  while (access(call, F_OK) == 0) usleep(10000);
}
#define HANGING(name, call) \\
  int name(const char* path, long second, long third) { \\
    hang(call, path); \\
    return ((int (*)(const char*, long, long))dlsym(RTLD_NEXT, #name))(path, second, third); \\
  }
HANGING(open, "create") HANGING(open64, "create") HANGING(rename, "finish")
"""
CHILD = """
import os, sys, microtome, numpy
where, token, call = sys.argv[1:]
client = microtome.connect(where, **({"token": token} if token else {}))
class Lazy:
    shape, dtype = (2, 2, 2), "u1"
    def __getitem__(self, box):
        os.close(os.open("../source.nii", os.O_RDONLY))
        return numpy.ones(self.shape, self.dtype)[box]
try:
    if call == "array":
        client.ingest("copy", Lazy())
    elif call == "ingest":
        client.ingest("copy", "../source.nii")
    elif call == "export":
        client.export("ct", "out/ct.nii")
    else:
        client.open("ct").save_slice("out/ct.nii")
except KeyboardInterrupt:
    del client
    print("interrupted", flush=True)
sys.stdin.read()
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(nodes=2, disks=1, gateway=True)
    cluster("ingest", "phantom:1", "--name", "ct", "--dims", "20,20,20")
    return cluster


def test_a_draft_is_never_open_to_more_than_the_file_that_it_replaces(tmp_path):
    (tmp_path / "old.nii").touch(0o600)
    with contextlib.closing(mt._files.Draft(str(tmp_path / "old.nii"))):
        assert [path.stat().st_mode & 0o777 for path in tmp_path.iterdir()] == [0o600] * 2


def test_ctrl_c_ends_a_call_that_hangs_on_its_file(cluster, tmp_path):
    (tmp_path / "fault.c").write_text(FAULT)
    subprocess.run(
        ["clang-19", "-w", "-shared", "-fPIC", "-o", "fault.so", "fault.c"], cwd=tmp_path, check=True
    )
    env = os.environ | {"LD_PRELOAD": str(tmp_path / "fault.so"), "PYTHONPATH": str(PACKAGE)}
    gateway = Gateway.of(cluster)
    calls = [(cluster.dir, "", "export"), (gateway.url, gateway.token, "export"), (cluster.dir, "", "slice")]
    calls += [(cluster.dir, "", "ingest"), (cluster.dir, "", "array")]
    cluster("export", "ct", "-o", tmp_path / "source.nii")
    children = {}
    try:
        for number, call in enumerate(calls):
            for step in ["create"] if call[2] in ("ingest", "array") else ["create", "finish"]:
                folder = tmp_path / f"{step}-{number}"
                (folder / "out").mkdir(parents=True)
                (folder / step).touch()
                children[folder, step] = subprocess.Popen(
                    [sys.executable, "-c", CHILD, *call],
                    cwd=folder,
                    env=env,
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                )
        for (folder, _), child in children.items():
            wait_until((folder / "entered").exists)
            child.send_signal(signal.SIGINT)
        for (folder, step), child in children.items():
            assert select.select([child.stdout], [], [], 20)[0], folder.name
            assert child.stdout.readline() == b"interrupted\n"
            (folder / step).unlink()
        for (folder, step), child in children.items():
            expected = ["ct.nii"] if step == "finish" else []
            wait_until(lambda out=folder / "out", names=expected: os.listdir(out) == names)
            child.communicate(timeout=30)
            assert child.returncode == 0
        assert cluster("info", "copy", status=None).returncode != 0
    finally:
        for child in children.values():
            child.kill()
