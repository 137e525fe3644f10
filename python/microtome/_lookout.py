"""Ends a read of many pieces as soon as one that is yet to come is out of reach."""

import threading
import weakref
from collections.abc import Callable
from typing import Self

from microtome._threads import Task
from microtome.errors import SupersededError, UnavailableError

_FIRST_LOOK_S = 0.2  # A shorter read costs no further request.


class Lookout:
    """Calls watch(cancelled) again and again while the read lasts. Any error but an outage only ends the watching,
    since an older gateway has no such route."""

    def __init__(self, watch: Callable[[threading.Event], None] | None) -> None:
        self._lock = threading.Lock()
        self._guarded: weakref.WeakSet[threading.Event] = weakref.WeakSet()
        self._outage: UnavailableError | None = None
        self._ended = threading.Event()
        if watch:
            Task(lambda _: self._keep(watch))

    def _keep(self, watch: Callable[[threading.Event], None]) -> None:
        try:
            while not self._ended.wait(_FIRST_LOOK_S):
                watch(self._ended)
        except UnavailableError as outage:
            with self._lock:
                self._outage = outage
                for cancelled in self._guarded:
                    cancelled.set()

    def guard(self, cancelled: threading.Event) -> threading.Event:
        """Has an outage set a piece's event."""
        with self._lock:
            self._guarded.add(cancelled)
            if self._outage:
                cancelled.set()
        return cancelled

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        self._ended.set()
        if self._outage and isinstance(error, SupersededError):
            raise self._outage from None
