"""The reads that the package needs of a cluster, whether it reaches the nodes or only a gateway."""

import json
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Protocol, TypeAlias

from microtome._types import ScanInfo, without_patient
from microtome.errors import ConflictError

Progress: TypeAlias = Callable[[int, int], object]  # bytes done, bytes in all
Transfer: TypeAlias = tuple[
    int, Progress | None
]  # The most bytes of memory to use, and who is told of progress.
Fields: TypeAlias = dict[str, Any]  # A scan as `microtome info --json` describes it.


@dataclass
class Version:
    """One version of a scan, described at each of its levels."""

    name: str
    number: int
    levels: list[str] = field(repr=False)  # JSON, which is parsed only for the levels that are used.
    epoch: int = 0  # It rises when the tags change. Release 0.6 gives none.
    native: Any = field(default=None, compare=False)  # The native client's form, once it has been needed.
    _infos: dict[int, ScanInfo] = field(default_factory=dict, compare=False)

    def __reduce__(self) -> tuple[Any, ...]:
        return Version, (self.name, self.number, self.levels, self.epoch)

    @property
    def stamp(self) -> tuple[int, int]:
        """Of two descriptions of a scan, the later has the higher."""
        return self.number, self.epoch

    def without_patient(self) -> "Version":
        kept = without_patient(self.info(0).attributes)
        levels = [json.dumps(self.fields(level) | {"attributes": kept}) for level in range(len(self.levels))]
        return Version(self.name, self.number, levels, self.epoch)

    def fields(self, level: int) -> Fields:
        return dict(json.loads(self.levels[level]))

    def require(self, number: int | None) -> None:
        if number not in (None, self.number):
            raise ConflictError(f"{self.name} is at version {self.number}, not {number}")

    def info(self, level: int) -> ScanInfo:
        if level not in self._infos:
            self._infos[level] = ScanInfo.of(
                self.fields(level) | ({"digest": self.info(0).digest} if level else {}), level
            )
        return self._infos[level]


@dataclass(frozen=True)
class Voxels:
    """`size` voxels of a level, from `start` and `step` apart. Each is x, y, z."""

    level: int
    start: list[int]
    size: list[int]
    step: list[int]
    frame: Mapping[str, int] = field(default_factory=dict)  # "time" and "channel", if the scan has several.


@dataclass(frozen=True)
class Part:
    """What to export or measure: a level, or a box in its voxels as x, y, z."""

    name: str
    level: int
    start: Sequence[int] | None
    size: Sequence[int] | None
    version: int  # The one that must be current, or 0.
    frames: Mapping[str, int]  # Whichever of "time" and "channel" were given.


@dataclass(frozen=True)
class Order:
    """A slice to cut, or a 3-D view, whose options are then in `plane`."""

    name: str
    level: int  # The plane is in this level's voxels.
    plane: Mapping[str, Any]
    asked_at: float  # On the clock of `time.monotonic`. Every attempt has the deadline of the first.
    ahead: bool = False  # The caller does other work before it waits.
    extension: str | None = None  # If set, the pixels come as a file of that kind.
    window: tuple[float, float] | None = None  # For a PNG.
    is_view: bool = False
    pick: tuple[float, float] | None = None  # A view's pixel. The only fact is then its `point`.


@dataclass(frozen=True)
class Cut:
    """A slice as it arrives."""

    pixels: memoryview
    width: int
    height: int
    version: int
    facts: Mapping[str, Any]  # The attributes of a Slice other than `info` and `version`.
    described: Version | None = None  # If its stamp is not the known one, and the transport has it at hand.
    doubt: str | None = None  # Why the scan may not belong with the one that it was cut like.
    epoch: int = 0


class Pending(Protocol):
    """A slice in flight. Dropping it cancels the slice."""

    def wait(self) -> Cut: ...

    def ended_s(self) -> float:
        """Only after `wait`. When its outcome was ready, on the clock of `time.monotonic`."""


class Transport(Protocol):
    """Thread-safe, and of use only in the process that made it."""

    def check(self) -> None:
        """Raises if the cluster is out of reach, or refuses the token."""

    def open(self, name: str, asked_at: float) -> Version: ...

    def page(self, query: Mapping[str, Any], where: list[str]) -> tuple[list[Fields], bool]:
        """One page of a listing, and whether more follow."""

    def start_slice(self, order: Order, known: tuple[int, int], floor: int, /) -> Pending:
        """Cuts version `floor` or later. The caller has a description with the stamp `known`."""

    def start_view(self, order: Order, known: tuple[int, int], floor: int, /) -> Pending:
        """Likewise."""

    def export(
        self, part: Part, path: str, transfer: Transfer, confirm: Callable[[Version], None], /
    ) -> Version:
        """Writes the newest version to a file. A failure, or an exception from `confirm`, leaves no output."""

    def read(self, version: Version, voxels: Voxels, out: memoryview) -> None:
        """Fills the bytes of `out`, or raises ConflictError if the version is not the newest."""

    def stats(self, part: Part, options: Mapping[str, Any], transfer: Transfer, /) -> Fields:
        """What `microtome stats --json` prints. The options are `labels`, `bins` and `range`."""

    def marks(self, name: str, version: int, *, removed: bool, csv: bool) -> str:
        """What `microtome marks list` prints as JSON or CSV. `version` must be current, unless it is 0."""

    def change_marks(self, name: str, version: int, changes: list[str]) -> list[Fields]:
        """Each change is JSON. Returns the marks' new states."""
