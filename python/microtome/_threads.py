"""Work on other threads, which holds up neither the interpreter's exit nor a forked child.

A Ctrl-C may be raised between any two steps of the caller. It can leave a `threading.Condition` broken, and so an
`Event`, a `Future` or `Thread.start`, and it is discarded inside a `__del__`. A task therefore uses none of them.
"""

import _thread
import atexit
import contextlib
import math
import os
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Generator, Iterable
from functools import partial
from typing import Any, Generic, TypeVar

Item = TypeVar("Item")
Value = TypeVar("Value")
Cancelled = Callable[[], bool]

_WAKE_S = 0.1  # A signal that another thread receives ends no wait of the main one.
_MOST_START_S = 5  # A thread that runs out of memory as it starts never says so.


class _Outcome(Generic[Value]):
    _value: Value

    def __init__(self) -> None:
        self.done = False
        self.error: BaseException | None = None
        self.ended_at = 0.0
        self._pending = threading.Lock()
        self._pending.acquire()

    def fill(self, work: Callable[[Cancelled], Value], cancelled: Cancelled) -> None:
        try:
            self._value = work(cancelled)
        except BaseException as error:
            self.error = error
        self.ended_at = time.monotonic()
        self.done = True
        self._pending.release()

    def result(self, timeout_s: float) -> Value:
        give_up_at = time.monotonic() + timeout_s
        while not self.done:
            if time.monotonic() > give_up_at:
                raise TimeoutError
            self._pending.acquire(timeout=_WAKE_S)
        if self.error is not None:
            raise self.error
        return self._value


class _Starter:
    """Python 3.11 can crash if a thread has yet to run when the interpreter ends, so the exit waits for those.

    After that only the main thread may start more, as for a later `atexit` handler, and it waits for each.
    """

    def __init__(self) -> None:
        self.starting: set[Callable[[], None]] = set()
        self._exiting = False

    def start(self, target: Callable[[], None]) -> bool:
        started = False
        try:
            self.starting.add(target)  # First, so that either `close` sees this or this sees `close`.
            if not self._exiting or threading.get_ident() == threading.main_thread().ident:
                started = True  # Python next looks for a Ctrl-C when the call has returned.
                _thread.start_new_thread(self._run, (target,))
        except RuntimeError:
            started = False
        finally:
            if not started:
                self.starting.discard(target)
        if self._exiting and started:
            self.close()
        return started

    def _run(self, target: Callable[[], None]) -> None:
        self.starting.discard(target)
        target()

    def close(self) -> None:
        self._exiting = True
        give_up_at = time.monotonic() + _MOST_START_S
        while self.starting and time.monotonic() < give_up_at:
            time.sleep(0.001)
        self.starting.clear()


_starter = _Starter()
atexit.register(_starter.close)


class _Interest:
    """Lives as long as a task's result is wanted."""


class Task(Generic[Value]):
    """Runs work(cancelled). Dropping the task, or interrupting the wait for it, makes cancelled() true.

    The exit does not wait for its thread. Without `background`, or if no thread can start, the work runs in `result`.
    """

    def __init__(self, work: Callable[[Cancelled], Value], *, background: bool = True) -> None:
        self._interest: _Interest | None = _Interest()
        interest = weakref.ref(self._interest)
        self.outcome: _Outcome[Value] = _Outcome()
        run = partial(self.outcome.fill, work, lambda: interest() is None)
        self._unstarted = None if background and _starter.start(run) else run

    def result(self, timeout_s: float = math.inf) -> Value:
        try:
            if self._unstarted and not self.outcome.done:
                self._unstarted()
            return self.outcome.result(timeout_s)
        finally:
            self._interest = None


def in_order(
    work: Callable[[Item, Cancelled], Value], items: Iterable[Item], ahead: int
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
    os.register_at_fork(after_in_child=_starter.starting.clear)
