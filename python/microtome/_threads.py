"""Work on other threads, which holds up neither the interpreter's exit nor a forked child."""

import atexit
import contextlib
import os
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Generator, Iterable
from concurrent.futures import Future
from functools import partial
from typing import Any, Generic, TypeVar

Item = TypeVar("Item")
Value = TypeVar("Value")


class _Outcome(Future[Value]):
    ended_at = 0.0

    def fill(self, work: Callable[[threading.Event], Value], cancelled: threading.Event) -> None:
        try:
            settle = partial(self.set_result, work(cancelled))
        except BaseException as error:
            settle = partial(self.set_exception, error)
        self.ended_at = time.monotonic()
        settle()


class _Starter:
    """Python 3.11 can crash if a thread is still starting when the interpreter ends.

    The main thread waits for those that it starts. Other threads may start none once the exit has begun.
    """

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._exiting = False

    def start(self, target: Callable[[], None]) -> None:
        with self._lock:
            if self._exiting and threading.current_thread() is not threading.main_thread():
                raise RuntimeError("the interpreter is ending")
            threading.Thread(target=target, name="microtome", daemon=True).start()

    def close(self) -> None:
        with self._lock:
            self._exiting = True

    def renew_lock(self) -> None:
        self._lock = threading.RLock()


_starter = _Starter()
atexit.register(_starter.close)
os.register_at_fork(after_in_child=_starter.renew_lock)


class Task(Generic[Value]):
    """Runs work(cancelled). Dropping the task, or interrupting the wait for it, sets that event.

    It uses a daemon thread, since an executor's threads delay the exit, and cannot start after the main thread
    has ended. Without `background`, or if no thread can start, the work runs in `result`.
    """

    def __init__(self, work: Callable[[threading.Event], Value], *, background: bool = True) -> None:
        self._pid = os.getpid()
        self._cancelled = threading.Event()
        self.outcome: _Outcome[Value] = _Outcome()
        self._unstarted: Callable[[], None] | None = partial(self.outcome.fill, work, self._cancelled)
        if background:
            with contextlib.suppress(RuntimeError):
                _starter.start(self._unstarted)
                self._unstarted = None

    def result(self, timeout_s: float | None = None) -> Value:
        try:
            if self._unstarted and not self.outcome.done():
                self._unstarted()
            return self.outcome.result(timeout_s)
        finally:
            self._cancelled.set()

    def __del__(self, getpid: Callable[[], int] = os.getpid) -> None:
        if getpid() == self._pid:  # In a forked child, the event's lock may be held for ever.
            self._cancelled.set()


def in_order(
    work: Callable[[Item, threading.Event], Value], items: Iterable[Item], ahead: int
) -> Generator[Value, None, None]:
    """The result for each item, with up to `ahead` of them under way."""
    tasks: deque[Task[Value]] = deque()
    try:
        for item in items:
            tasks.append(Task(partial(work, item)))
            if len(tasks) == ahead:
                yield tasks.popleft().result()
        while tasks:
            yield tasks.popleft().result()
    finally:
        tasks.clear()


_own = threading.local()
_guards: weakref.WeakSet[Any] = weakref.WeakSet()  # One lock for each thread.
_registry = threading.RLock()


def fork_guard() -> contextlib.AbstractContextManager[object]:
    """`fork` waits until no other thread is inside one.

    OpenSSL and the resolver take locks of the whole process without the GIL. A child that was forked meanwhile
    would inherit them locked.
    """
    guard = getattr(_own, "guard", None)
    if guard is None:
        guard = threading.RLock()
        with _registry:
            _guards.add(guard)
        _own.guard = guard
    return guard


def _before_fork() -> None:
    _own.held = contextlib.ExitStack()
    _own.held.enter_context(_registry)
    for guard in list(_guards):
        _own.held.enter_context(guard)


def _after_fork() -> None:
    _own.held.close()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before_fork, after_in_parent=_after_fork, after_in_child=_after_fork)
