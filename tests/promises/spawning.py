"""Starts programs without stopping the clients that are being timed.

Python 3.11.2 keeps the interpreter's lock until a child has been given a core and has reached its `exec`. On a
busy machine that stops every other thread for up to a second. A call through ctypes gives the lock up."""

import ctypes
import os
import signal
import subprocess

LIBC = ctypes.CDLL(None)
POSIX_SPAWN_SETSIGDEF = 4


def strings(items):
    return (ctypes.c_char_p * (len(items) + 1))(*map(os.fsencode, items), None)


def restoring_signals():
    """Spawn attributes that give a child the default action of the signals that Python ignores."""
    attributes, signals = ctypes.create_string_buffer(512), ctypes.create_string_buffer(128)
    for ignored in (signal.SIGPIPE, signal.SIGXFSZ):
        LIBC.sigaddset(signals, ignored)
    LIBC.posix_spawnattr_init(attributes)
    LIBC.posix_spawnattr_setsigdefault(attributes, signals)
    LIBC.posix_spawnattr_setflags(attributes, POSIX_SPAWN_SETSIGDEF)
    return attributes


ATTRIBUTES = restoring_signals()


class Popen(subprocess.Popen):
    """It takes only these options."""

    def __init__(self, args, env=None, text=None, stdin=None, stdout=None, stderr=None, group=None):
        if group is not None:  # A node. It gets a session of its own, as from `up`.
            args = ["setsid", "setpriv", f"--regid={group}", "--keep-groups", *args]
        self.environment = [f"{key}={value}" for key, value in (env or os.environ).items()]
        super().__init__(args, text=text, stdin=stdin, stdout=stdout, stderr=stderr)

    def _execute_child(self, args, *rest):
        pipes = rest[9:15]  # The two ends of each standard stream.
        actions, pid = ctypes.create_string_buffer(256), ctypes.c_int()
        LIBC.posix_spawn_file_actions_init(actions)
        for stream, end in ((0, pipes[0]), (1, pipes[3]), (2, pipes[5])):
            if end != -1:
                LIBC.posix_spawn_file_actions_adddup2(actions, end, stream)
        LIBC.posix_spawn_file_actions_addclosefrom_np(actions, 3)
        argv, environment = strings(args), strings(self.environment)
        error = LIBC.posix_spawnp(ctypes.byref(pid), argv[0], actions, ATTRIBUTES, argv, environment)
        LIBC.posix_spawn_file_actions_destroy(actions)
        if error:
            raise OSError(error, os.strerror(error), args[0])
        self.pid, self._child_created = pid.value, True
        self._close_pipe_fds(*pipes)
