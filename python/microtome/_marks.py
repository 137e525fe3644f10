"""The points, rulers, angles and regions on a scan."""

import builtins
import json
import secrets
from collections.abc import Iterable, Mapping
from typing import Any, Literal, TypeAlias

import numpy as np
from numpy.typing import ArrayLike

from microtome._connection import Connection
from microtome._types import flag, refusing
from microtome.errors import InvalidError

Mark: TypeAlias = dict[str, Any]  # As docs/marks.md describes it.


def _plain(value: object) -> object:
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    raise TypeError(f"{type(value).__name__} is neither text, a number nor a list")


def _encoded(change: Mapping[str, Any]) -> str:
    """A new mark gets its id here, so that a request which is sent twice adds it once."""
    with refusing("a change is invalid"):
        fields = {key: value for key, value in dict(change).items() if value is not None}
        if fields.get("do") == "add":
            fields.setdefault("id", secrets.token_hex(8))
        text = json.dumps(fields, ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_plain)
        return text.encode().decode()  # That refuses a lone surrogate.


class Marks:
    """A scan's marks, each a dict. Get it from `Client.marks`.

    A change takes the mark as you last saw it, and returns its new state. It raises ConflictError if someone has
    changed the mark since.
    """

    def __init__(self, connection: Connection, name: str, version: int) -> None:
        self._connection = connection
        self._name = name
        self._version = version

    def _read(self, **query: Any) -> str:
        return self._connection.transport.marks(self._name, self._version, **query)

    def list(self, *, removed: bool = False) -> builtins.list[Mark]:
        """The oldest first. With `removed`, also the removed ones that are still known."""
        return builtins.list(json.loads(self._read(removed=flag(removed, "removed"), csv=False))["marks"])

    def csv(self, *, removed: bool = False) -> str:
        """What `microtome marks list --csv` prints. Write it with `newline=""`."""
        return self._read(removed=flag(removed, "removed"), csv=True)

    def add(
        self,
        kind: Literal["point", "ruler", "angle", "region"],
        points: ArrayLike,
        text: str = "",
        *,
        time: int = 0,
        channel: int = 0,
    ) -> Mark:
        """`points` are rows of x, y and z in millimetres."""
        change = {"do": "add", "kind": kind, "points": points, "text": text, "time": time, "channel": channel}
        return self.apply([change])[0]

    def edit(self, mark: Mark, *, points: ArrayLike | None = None, text: str | None = None) -> Mark:
        return self._change("edit", mark, points=points, text=text)

    def remove(self, mark: Mark) -> Mark:
        return self._change("remove", mark)

    def undo(self, mark: Mark) -> Mark:
        """Takes back its last change. Undoing its first state removes it."""
        return self._change("undo", mark)

    def apply(self, changes: Iterable[Mapping[str, Any]]) -> builtins.list[Mark]:
        """Makes the changes that `microtome marks apply` takes. It is much faster than one call for each."""
        with refusing("the changes must be a list"):
            given = builtins.list(changes)
        return self._connection.transport.change_marks(self._name, self._version, [*map(_encoded, given)])

    def _change(self, action: str, mark: Mark, **fields: object) -> Mark:
        if not isinstance(mark, Mapping) or not {"id", "revision"} <= mark.keys():
            raise InvalidError("give a mark as `list` or `add` returned it")
        return self.apply([{"do": action, "id": mark["id"], "revision": mark["revision"], **fields}])[0]
