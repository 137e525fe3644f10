"""Ends a read of many pieces as soon as one that is yet to come is out of reach."""

import time
from collections.abc import Callable
from typing import Self

from microtome._threads import Cancelled, Task
from microtome.errors import SupersededError, UnavailableError

_FIRST_LOOK_S = 0.2  # A shorter read costs no further request.


def _keep(watch: Callable[[Cancelled], None], ended: Cancelled) -> None:
    while True:
        time.sleep(_FIRST_LOOK_S)
        if ended():
            return
        watch(ended)


class Lookout:
    """Calls watch(cancelled) again and again while the read lasts. Any error but an outage only ends the watching,
    since an older gateway has no such route."""

    def __init__(self, watch: Callable[[Cancelled], None] | None) -> None:
        self._task = Task(lambda ended: _keep(watch, ended)) if watch else None

    def _outage(self) -> UnavailableError | None:
        error = task.outcome.error if (task := self._task) else None
        return error if isinstance(error, UnavailableError) else None

    def guard(self, cancelled: Cancelled) -> Cancelled:
        """Has an outage cancel a piece too."""
        return lambda: cancelled() or self._outage() is not None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        outage, self._task = self._outage(), None
        if outage and isinstance(error, SupersededError):
            raise outage from None
