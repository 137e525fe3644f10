"""Python through a gateway loses no Ctrl-C, wherever it lands, and ends cleanly beside its own threads."""

# ruff: noqa: F401, F811 - it imports its fixtures
import os
import subprocess
import sys
import threading
from pathlib import Path

import pytest
from test_python import mt
from test_python_remote import Relay
from test_python_transports import NAME, cluster, gateway, owner, run_python, volume

# Python looks for signals when a function is entered and when a call into C returns, as its profiler does.
AT_EACH_STEP = """
import gc, inspect, microtome, os, sys, time
microtome._gateway._MOST_PIECE_EXTENTS = 4
scan = microtome.connect(input()).open(NAME)
gc.disable()  # Or the garbage of one trial would be finalised in the next.
tried = set()

def interrupt(frame, event, _):
    place = (event, *((at.f_code, at.f_lasti) for at in (frame, frame.f_back or frame)))
    entered = event == "call" and not frame.f_code.co_flags & inspect.CO_GENERATOR
    if (entered or event == "c_return") and place not in tried:
        tried.add(place)
        raised.append(f"{frame.f_code.co_qualname}, line {frame.f_lineno}")
        raise KeyboardInterrupt

def trial():
    try:
        sys.setprofile(interrupt)
        eval(CALL)
        sys.setprofile(None)
    except KeyboardInterrupt:
        return
    except Exception as error:
        print("replaced by", repr(error), "in", raised, flush=True)
    else:
        for place in raised:
            print("lost in", place, flush=True)

CALL, raised = compile(CALL, "call", "eval"), [None]
while raised:
    raised = []
    trial()
while microtome._threads._starter.starting:  # The exit would wait for any that never starts.
    time.sleep(0.01)
print(len(tried), flush=True)
os._exit(0)
"""


@pytest.mark.parametrize("call", ["scan.slice()", "list(scan.slices([{}] * 3, ahead=2))", "scan[:3]"])
def test_ctrl_c_is_raised_wherever_it_lands(gateway, volume, call):
    code = f"import signal; signal.alarm(120); NAME, CALL = {NAME!r}, {call!r}{AT_EACH_STEP}"
    *faults, places = run_python(code, f"{gateway.url}#token={gateway.token}".encode()).decode().splitlines()
    assert not faults
    assert int(places) > 50


STUCK = """
import _thread, microtome, signal, threading, time
scan = microtome.connect(input()).open(NAME)

def interrupt(receiver):
    time.sleep(0.2)
    signal.pthread_kill(receiver or threading.get_ident(), signal.SIGINT)

for receiver in threading.get_ident(), None:  # The kernel may give a process's signal to any thread.
    for call in scan.slice, lambda: scan[::2], lambda: next(scan.slices([{}] * 9)):
        try:
            _thread.start_new_thread(interrupt, (receiver,))
            call()
        except KeyboardInterrupt:
            print("interrupted")
while _thread._count():
    time.sleep(0.01)
threading.Thread(target=next, args=[scan.slices([{}] * 9)], daemon=True).start()
"""


def test_ctrl_c_ends_requests_that_get_no_answer_and_none_delays_the_exit(gateway, volume):
    ended = threading.Event()
    with Relay(
        gateway.address, lambda data: (b"/slice" in data or b"/voxels" in data) and ended.wait()
    ) as line:
        url = f"http://{line.authority}/#token={gateway.token}"
        printed = run_python(f"import signal; signal.alarm(40); NAME = {NAME!r}{STUCK}", url.encode())
        ended.set()
    assert printed.split() == [b"interrupted"] * 6


# Each thread begins late, as on a starved core, and the process lingers after Python has ended.
LATE_THREADS = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>
struct start { void* (*run)(void*); void* argument; };
static void* late(void* start) {
  usleep(300000);
  return ((struct start*)start)->run(((struct start*)start)->argument);
}
int pthread_create(pthread_t* thread, const pthread_attr_t* how, void* (*run)(void*), void* argument) {
  struct start* start = malloc(sizeof *start);
  *start = (struct start){run, argument};
  return ((typeof(pthread_create)*)dlsym(RTLD_NEXT, "pthread_create"))(thread, how, late, start);
}
__attribute__((destructor)) static void linger(void) { usleep(500000); }
"""
DAEMON = """
def start_tasks():
    while True:
        Task(id)
        time.sleep(0.01)
threading.Thread(target=start_tasks, daemon=True).start()
time.sleep(0.1)
"""
INTERRUPTED = """
signal.signal(signal.SIGALRM, lambda *_: sys.exit())
signal.setitimer(signal.ITIMER_REAL, 0.1)
Task(id).result()
time.sleep(9)
"""
LAST_HANDLER = "last.append(lambda: Task(id))"


@pytest.mark.parametrize("ending", [DAEMON, INTERRUPTED, LAST_HANDLER], ids=["daemon", "signal", "atexit"])
def test_the_exit_does_not_crash_beside_a_thread_that_is_starting(tmp_path, ending):
    (tmp_path / "late.c").write_text(LATE_THREADS)
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", "late.so", "late.c"], cwd=tmp_path, check=True)
    code = f"""
import atexit, signal, sys, threading, time
last = []
atexit.register(lambda: [handler() for handler in last])
from microtome._threads import Task
{ending}"""
    settings = {
        "LD_PRELOAD": str(tmp_path / "late.so"),
        "PYTHONPATH": str(Path(mt.__file__).parents[1]),
        "PYTHONMALLOC": "debug",  # It overwrites what is freed.
        "OPENBLAS_NUM_THREADS": "1",
    }
    ended = subprocess.run(
        [sys.executable, "-c", code], env=os.environ | settings, capture_output=True, timeout=60
    )
    assert (ended.returncode, ended.stderr) == (0, b"")
