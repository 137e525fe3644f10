"""A connection to a cluster."""

import builtins
import contextlib
import json
import os
import warnings
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, Protocol, Self, TypeAlias, Unpack, get_args, overload

import numpy as np
from numpy.typing import ArrayLike

from microtome._array_source import ArraySource
from microtome._connection import Address, Connection
from microtome._keywords import with_keywords
from microtome._marks import Marks
from microtome._scan import Scan
from microtome._transport import Part, Progress, Transfer
from microtome._types import (
    ArrayOptions,
    DraftInfo,
    FileOptions,
    Label,
    Metadata,
    ScanInfo,
    Vector,
    flag,
    label_entries,
    path_bytes,
    refusing,
    text,
    whole,
)
from microtome.errors import ConflictError, DoubtWarning, Error, InvalidError, NotFoundError, UnavailableError

Path: TypeAlias = str | os.PathLike[str]

_MB = 1_000_000
_MOST_MB = 2**24


def _transfer(memory_mb: int, progress: Progress | None) -> Transfer:
    with refusing("memory_mb must be a number"):
        if not 0 < memory_mb <= _MOST_MB:
            raise InvalidError(f"memory_mb must be above 0 and at most {_MOST_MB}, not {memory_mb}")
    if progress is not None and not callable(progress):
        raise InvalidError("progress must be a function")
    return int(memory_mb * _MB), progress


def _name(name: str) -> str:
    return text(name, "a name")


def _frames(**given: int | None) -> dict[str, int]:
    return {axis: whole(index, axis) for axis, index in given.items() if index is not None}


def _version(version: int | None) -> int:
    """The native client takes 0 for no version."""
    return 0 if version is None else whole(version, "a version", least=1, bits=63)


def _numbers(what: str, given: ArrayLike | None, shape: tuple[int, ...]) -> object:
    if given is None:
        return None
    with refusing(f"{what} must be numbers"):
        numbers = np.asarray(given, float)
    if numbers.shape != shape or not np.isfinite(numbers).all():
        raise InvalidError(f"{what} must be finite numbers in the shape {shape}")
    return numbers.tolist()


def _corner(what: str, given: Sequence[int] | None) -> list[int] | None:
    if given is None:
        return None
    with refusing(f"{what} must be three whole numbers"):
        x, y, z = given
    return [whole(number, what) for number in (x, y, z)]


def _share(given: tuple[int, int]) -> list[int]:
    with refusing("share must be a pair, (k, n)"):
        index, count = given
    return [whole(index, "a share's k"), whole(count, "a share's n", least=1)]


def _attributes(what: str, given: Mapping[str, object] | None) -> dict[str, str]:
    """A value of None is the empty one, which stands for an absent key."""
    with refusing(f"{what} must be a dictionary"):
        pairs = [] if given is None else given.items()
        return {text(key, what): text("" if value is None else str(value), what) for key, value in pairs}


@contextlib.contextmanager
def _naming_keywords() -> Iterator[None]:
    try:
        yield
    except (InvalidError, ConflictError) as error:
        error.args = (with_keywords(str(error)),)
        raise


class Array(Protocol):
    """A NumPy array, or anything sliced like one."""

    @property
    def shape(self) -> tuple[int, ...]: ...
    @property
    def dtype(self) -> Any: ...
    def __getitem__(self, key: Any, /) -> Any: ...


class Client:
    """One viewer of a cluster. Thread-safe. Once it has shown a version, it never shows an older one.

    Every call releases the GIL while it waits. Ctrl-C cancels it.
    """

    def __init__(
        self, cluster: Path | None = None, *, token: str | None = None, ca_file: Path | None = None
    ) -> None:
        self._connection = Connection(Address.of(cluster, token, ca_file))
        self._connection.transport.check()

    def list(
        self,
        prefix: str = "",
        contains: str = "",
        *,
        where: Mapping[str, object] | None = None,
        deleted: bool = False,
    ) -> builtins.list[ScanInfo]:
        """The scans, in byte order of their names. `contains` ignores case.

        `where` holds conditions on attributes, as `microtome ls --where` takes them. With `deleted`, it lists
        the removed and replaced versions that are still kept.
        """
        conditions = [f"{key}={value}" for key, value in _attributes("where", where).items()]
        query = {
            "prefix": text(prefix, "prefix"),
            "contains": text(contains, "contains"),
            "deleted": flag(deleted, "deleted"),
        }
        scans: list[ScanInfo] = []
        more = True
        while more:
            query["after"] = scans[-1].name if scans else ""
            page, more = self._connection.transport.page(query, conditions)
            scans += map(ScanInfo.of, page)
        return scans if deleted else [*filter(None, (self._current(scan, conditions) for scan in scans))]

    def _current(self, listed: ScanInfo, conditions: builtins.list[str]) -> ScanInfo | None:
        """Another thread may have been shown a newer version during the listing, and that may not match."""
        for _ in range(32):
            if self._connection.raise_floor(listed.name, listed.version):
                return listed
            if not conditions:  # Any version will do, and nothing overtakes an open.
                try:
                    return self.open(listed.name).info
                except NotFoundError:
                    return None
            rows = self._connection.transport.page({"prefix": listed.name}, conditions)[0]
            if not rows or rows[0]["name"] != listed.name:
                return None
            listed = ScanInfo.of(rows[0])
        raise UnavailableError("the catalog lists older versions than this client has been shown")

    def open(self, name: str, *, version: int | None = None) -> Scan:
        """The newest version of a scan. With `version`, this and every read raise ConflictError if it is another."""
        expected = _version(version) or None
        newest = self._connection.open(_name(name))
        newest.require(expected)
        return Scan(self._connection, newest, pinned=expected is not None)

    def remove(self, name: str, *, purge: bool = False) -> None:
        """`undelete` can bring it back for a day. With `purge`, it, its deleted versions and drafts go."""
        native = self._connection.nodes.client
        (native.purge if flag(purge, "purge") else native.remove)(_name(name))

    def drafts(self, prefix: str = "") -> builtins.list[DraftInfo]:
        """The unfinished ingests that can be resumed, or that lack shares."""
        listed = json.loads(self._connection.nodes.client.drafts(text(prefix, "prefix")))
        return [DraftInfo.of(fields) for fields in listed]

    def remove_drafts(self, name: str) -> None:
        """Discards the name's unfinished ingests, and leaves its scan alone."""
        self._connection.nodes.client.remove_drafts(_name(name))

    def undelete(self, name: str, *, version: int | None = None) -> Scan:
        """Brings back one of `list(deleted=True)`, by default the latest, under a new number."""
        return self._edited(self._connection.nodes.client.undelete(_name(name), _version(version)))

    def protect(self, name: str, *, lift: bool = False, version: int | None = None) -> Scan:
        """Keeps a scan from being removed, replaced, renamed or corrected, until an admin lifts that."""
        return self._edited(
            self._connection.nodes.client.protect(_name(name), not flag(lift, "lift"), _version(version))
        )

    def rename(self, name: str, new_name: str) -> Scan:
        """Raises ConflictError if `new_name` is in use. It sends no voxels."""
        return self._edited(self._connection.nodes.client.rename(_name(name), _name(new_name)))

    def correct(
        self,
        name: str,
        *,
        affine: ArrayLike | None = None,
        space: str | None = None,
        spacing: Vector | None = None,
        labels: bool | None = None,
        label_table: Mapping[int, Label] | None = None,
        tags: Mapping[str, object] | None = None,
        version: int | None = None,
    ) -> Scan:
        """Changes what is given, and sends no voxels. All but `tags` make a new version.

        An empty tag is removed. `label_table` takes the place of the whole table.
        With `version`, it raises ConflictError if another is the current one.
        """
        changes = {
            "affine": _numbers("affine", affine, (4, 4)),
            "spacing_mm": _numbers("spacing", spacing, (3,)),
            "space": None if space is None else text(space, "space"),
            "labels": None if labels is None else flag(labels, "labels"),
            "label_table": None if label_table is None else label_entries(label_table),
            "tags": _attributes("tags", tags),
        }
        native = self._connection.nodes.client
        return self._edited(native.correct(_name(name), json.dumps(changes), _version(version)))

    def _edited(self, native: Any) -> Scan:
        return Scan(self._connection, self._connection.nodes.describe(native))

    @overload
    def ingest(
        self,
        name: str,
        data: Path,
        *,
        replace: bool = False,
        metadata: Metadata | None = None,
        tags: Mapping[str, object] | None = None,
        memory_mb: int = 1000,
        progress: Progress | None = None,
        **options: Unpack[FileOptions],
    ) -> Scan: ...

    @overload
    def ingest(
        self,
        name: str,
        data: Array,
        *,
        replace: bool = False,
        metadata: Metadata | None = None,
        tags: Mapping[str, object] | None = None,
        memory_mb: int = 1000,
        progress: Progress | None = None,
        **options: Unpack[ArrayOptions],
    ) -> Scan: ...

    @overload
    def ingest(
        self, name: str, data: Path | Array, *, share: tuple[int, int], **options: Any
    ) -> Scan | None: ...

    def ingest(
        self,
        name: str,
        data: Path | Array,
        *,
        share: tuple[int, int] = (0, 1),
        replace: bool = False,
        metadata: Metadata | None = None,
        tags: Mapping[str, object] | None = None,
        memory_mb: int = 1000,
        progress: Progress | None = None,
        **options: Any,
    ) -> Scan | None:
        """Stores a file, a folder, a Scan, or an array, which is indexed [z, y, x] unless it names its axes.

        Returns once it is durable on two nodes. Each doubt about the input is a DoubtWarning.
        `tags` are kept as attributes. Those of a Scan are not copied.

        Whatever would replace a scan and lose its scaling, geometry or labels flag is refused,
        unless `metadata` says to "keep" or "drop" them.

        Repeating an ingest that was cut short resumes it. With `share=(k, n)`, it is one of n calls that store the
        scan together. The last to end commits it, and the others return None. An array needs a `fingerprint` for both.
        """
        nodes, name, transfer = self._connection.nodes, _name(name), _transfer(memory_mb, progress)
        if metadata is not None and text(metadata, "metadata") not in get_args(Metadata):
            raise InvalidError(f'metadata must be "keep" or "drop", not {metadata!r}')
        how = nodes.ingest_options(
            {
                "replace": flag(replace, "replace"),
                "share": _share(share),
                "tags": _attributes("tags", tags),
                "stated": [
                    *(options.get(key) is not None for key in ("slope", "intercept")),
                    any(options.get(key) is not None for key in ("labels", "label_table")),
                    isinstance(data, Scan),  # Like a file, it may be another patient's.
                ],
                "metadata": metadata,
            }
        )
        # `_held` keeps back a Ctrl-C that came too late to stop the commit, until this has returned.
        if isinstance(data, str | os.PathLike):
            with _naming_keywords():
                stored, _held = nodes.client.ingest_path(
                    name, path_bytes(data), nodes.open_options(options), how, *transfer
                )
        else:
            source = ArraySource(data, options, transfer[0] // 4)  # type: ignore[arg-type]
            with source.raising_its_failure(), _naming_keywords():
                stored, _held = nodes.client.ingest_array(
                    name,
                    source.volume,
                    source.any_box,
                    source.reread,
                    source.fingerprint,
                    source.read,
                    how,
                    *transfer,
                )
        if stored.version == 0:
            self._warn_of_other_drafts(name)
            return None
        scan = Scan(self._connection, nodes.describe(stored))
        for doubt in scan.info.doubts:
            warnings.warn(f"{name}: {doubt}", DoubtWarning, stacklevel=2)
        return scan

    def _warn_of_other_drafts(self, name: str) -> None:
        with contextlib.suppress(Error):  # The share is saved, whether or not the drafts can be listed.
            if sum(draft.name == name for draft in self.drafts(name)) > 1:
                warnings.warn(
                    f"{name} has several drafts. Shares join one only if they have the same options, and the same "
                    "fingerprint or the same unchanged files at the same path on every machine",
                    stacklevel=3,
                )

    def export(
        self,
        name: str,
        path: Path,
        *,
        level: int = 0,
        start: Sequence[int] | None = None,
        size: Sequence[int] | None = None,
        time: int | None = None,
        channel: int | None = None,
        version: int | None = None,
        memory_mb: int = 1000,
        progress: Progress | None = None,
    ) -> ScanInfo:
        """Writes a scan as .nii, .nii.gz, .nrrd, .raw or, except through a gateway, .zarr.

        `start` and `size` pick a box, as x, y, z in the voxels of `level`. `version` is as in `open`.
        It holds every time point and channel, unless one is named. A failure leaves no output.
        """
        if start is not None and size is None:
            raise InvalidError("start needs a size")
        part = Part(
            _name(name),
            whole(level, "level"),
            _corner("start", start),
            _corner("size", size),
            _version(version),
            _frames(time=time, channel=channel),
        )
        connection = self._connection
        exported = connection.transport.export(
            part, os.fsdecode(path_bytes(path)), _transfer(memory_mb, progress), connection.require_newest
        )
        return connection.saw(exported).info(part.level)

    def stats(
        self,
        name: str,
        *,
        labels: str | None = None,
        level: int = 0,
        start: Sequence[int] | None = None,
        size: Sequence[int] | None = None,
        time: int | None = None,
        channel: int | None = None,
        bins: int = 0,
        range: tuple[float, float] | None = None,
        version: int | None = None,
        memory_mb: int = 1000,
        progress: Progress | None = None,
    ) -> dict[str, Any]:
        """Measures real values on the nodes: `voxels`, `volume_mm3`, `min`, `max`, `mean` and `deviation`.

        With `labels`, the name of a scan on the same grid, the key `labels` has those of each label by its
        number, with any `name` and `colour`. `bins` adds a histogram over `range`. The box and `version` are as in `export`.
        It measures one time point of one channel, by default the first.
        A gateway reports no progress, and has its own bound on memory.
        """
        if start is not None and size is None:
            raise InvalidError("start needs a size")
        part = Part(
            _name(name),
            whole(level, "level"),
            _corner("start", start),
            _corner("size", size),
            _version(version),
            _frames(time=time, channel=channel),
        )
        options: dict[str, Any] = {"bins": whole(bins, "bins")}
        if labels is not None:
            options["labels"] = _name(labels)
        if range is not None:
            with refusing("range must be two numbers"):
                low, high = map(float, range)
            options["range"] = low, high
        connection = self._connection
        result = connection.transport.stats(part, options, _transfer(memory_mb, progress))
        measured = [(name, result["version"])]
        if labels is not None:
            measured.append((labels, result["labels_version"]))
            result["labels"] = {int(key): result["labels"][key] for key in sorted(result["labels"], key=int)}
        for scan, number in measured:
            if not connection.raise_floor(scan, number):
                raise ConflictError(f"{scan} was replaced while it was being measured")
        if "doubt" in result:
            warnings.warn(f"{name} and {labels}: {result['doubt']}", DoubtWarning, stacklevel=2)
        return result

    def marks(self, name: str, *, version: int | None = None) -> Marks:
        """With a `version`, each of its methods raises ConflictError once the scan has another."""
        return Marks(self._connection, _name(name), _version(version))

    def close(self) -> None:
        """Its scans stop working. Arrays that they returned stay valid."""
        self._connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def connect(cluster: Path | None = None, *, token: str | None = None, ca_file: Path | None = None) -> Client:
    """`cluster` is a local cluster's folder, a client file or a gateway's URL. By default MICROTOME_CLUSTER names it.

    A gateway takes a `token`, by default MICROTOME_TOKEN, and a `ca_file` if this machine does not trust it.
    """
    return Client(cluster, token=token, ca_file=ca_file)
