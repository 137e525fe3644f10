from collections.abc import Callable, Sequence
from typing import TypeAlias

_Progress: TypeAlias = Callable[[int, int], object] | None
_Read: TypeAlias = Callable[[list[int], list[int], int, int], tuple[memoryview, list[str]] | None]

class PlaneSpec: ...
class StatisticsOptions: ...
class IngestOptions: ...
class OpenOptions: ...
class ListOptions: ...

class ScanInfo:
    name: str
    version: int
    epoch: int
    def __init__(self, json: str, /) -> None: ...
    def levels(self) -> list[str]: ...

class Slice:
    width: int
    height: int
    level: int
    version: int
    epoch: int
    coarse: bool
    curved: bool
    affine: list[list[float]] | None
    grid: list[list[float]] | None
    coordinates: str
    def rows(self) -> bytes: ...
    def vectors(self, level: int, /) -> list[list[float]]: ...
    def encode(self, extension: str, window: tuple[float, float] | None, black_outside: bool, /) -> bytes: ...
    def doubt(self, other: ScanInfo, /) -> str | None: ...
    def scan(self) -> ScanInfo: ...
    def __buffer__(self, flags: int, /) -> memoryview: ...

class PendingSlice:
    def __init__(
        self,
        client: Client,
        name: str,
        floor: int,
        plane: PlaneSpec,
        like: ScanInfo | None,
        asked_s: float,
        background: bool,
        /,
    ) -> None: ...
    def wait(self) -> Slice: ...
    def ended_s(self) -> float: ...

class Client:
    def __init__(self, cluster: bytes, /) -> None: ...
    def read_box(
        self,
        scan: ScanInfo,
        level: int,
        start: list[int],
        size: list[int],
        step: list[int],
        time: int,
        channel: int,
        out: memoryview,
        /,
    ) -> None: ...
    def open(self, name: str, asked_s: float, /) -> ScanInfo: ...
    def list(self, options: ListOptions, /) -> tuple[str, bool]: ...
    def remove(self, name: str, /) -> None: ...
    def drafts(self, prefix: str, /) -> str: ...
    def remove_drafts(self, name: str, /) -> None: ...
    def purge(self, name: str, /) -> None: ...
    def undelete(self, name: str, version: int, /) -> ScanInfo: ...
    def protect(self, name: str, on: bool, version: int, /) -> ScanInfo: ...
    def rename(self, name: str, new_name: str, /) -> ScanInfo: ...
    def correct(self, name: str, changes: str, version: int, /) -> ScanInfo: ...
    def ingest_array(
        self,
        name: str,
        volume: str,
        any_box: bool,
        reread: bool,
        fingerprint: str,
        read: _Read,
        how: IngestOptions,
        memory_bytes: int,
        progress: _Progress,
        /,
    ) -> tuple[ScanInfo, object]: ...
    def ingest_path(
        self,
        name: str,
        path: bytes,
        options: OpenOptions,
        how: IngestOptions,
        memory_bytes: int,
        progress: _Progress,
        /,
    ) -> tuple[ScanInfo, object]: ...
    def export(
        self,
        name: str,
        path: bytes,
        level: int,
        box: tuple[Sequence[int], Sequence[int]] | None,
        version: int,
        time: int | None,
        channel: int | None,
        memory_bytes: int,
        progress: _Progress,
        /,
    ) -> ScanInfo: ...
    def stats(self, name: str, how: StatisticsOptions, memory_bytes: int, progress: _Progress, /) -> str: ...

class RenderOptions:
    def __init__(self, floor: int, asked_s: float, /) -> None: ...

class Rendering:
    width: int
    height: int
    level: int
    coarse: bool
    def __init__(self, client: Client, name: str, options: RenderOptions, /) -> None: ...
    def sight(self) -> tuple[list[float], list[float], list[float], list[float], float]: ...
    def scan(self) -> ScanInfo: ...
    def png(self) -> bytes: ...
    def __buffer__(self, flags: int, /) -> memoryview: ...

def pick(
    client: Client, name: str, options: RenderOptions, column: float, row: float, /
) -> tuple[ScanInfo, list[float] | None]: ...
