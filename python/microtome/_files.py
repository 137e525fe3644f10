"""Files that the package writes itself, from bytes that a gateway or the native client has encoded."""

import contextlib
import errno
import math
import os
import secrets
import stat
import struct
import sys
import threading
import zlib
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from pathlib import Path

from microtome._threads import Task, in_order
from microtome.errors import InternalError, InvalidError

_ACL = "system.posix_acl_access"
_BLOCKS_IN_FLIGHT = 16
_GRACE_S = 5
_GZIP_HEADER = b"\x1f\x8b\x08\0\0\0\0\0\0\xff"  # With no name or time.
_CALLERS_MISTAKES = {errno.ENOENT, errno.ENOTDIR, errno.EACCES, errno.EROFS, errno.ENAMETOOLONG, errno.ELOOP}

MEDIA_TYPES = {
    ".png": "image/png",
    ".tif": "image/tiff",
    ".tiff": "image/tiff",
    ".nii": "application/x-nifti",
    ".nii.gz": "application/x-nifti-gz",
    ".nrrd": "application/x-nrrd",
    ".npy": "application/x-npy",
    ".raw": "application/octet-stream",
}


def extension_of(path: str, known: Iterable[str], what: str) -> str:
    for extension in known:
        if path.lower().endswith(extension):
            return extension
    raise InvalidError(f"{path}: {what} as one of {', '.join(known)}")


def _deflated(block: memoryview, _cancelled: object) -> tuple[memoryview, bytes]:
    packer = zlib.compressobj(1, wbits=-zlib.MAX_WBITS)
    return block, packer.compress(block) + packer.flush(zlib.Z_SYNC_FLUSH)


def gzipped(blocks: Iterable[memoryview]) -> Iterator[bytes]:
    """Several cores deflate the blocks. They make one gzip member, since some readers stop after the first."""
    yield _GZIP_HEADER
    crc = length = 0
    for block, packed in in_order(_deflated, blocks, _BLOCKS_IN_FLIGHT):
        crc, length = zlib.crc32(block, crc), length + len(block)
        yield packed
    yield zlib.compress(b"", wbits=-zlib.MAX_WBITS) + struct.pack("<II", crc, length % 2**32)


@contextlib.contextmanager
def _writing(path: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        kind = InvalidError if error.errno in _CALLERS_MISTAKES else InternalError
        raise kind(f"cannot write {path}: {error.strerror}") from None


def _sync_folder(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _keep_access(old: Path, new: int) -> None:
    """Lets nobody read the open file `new` who could not read `old`. Without its group, no group may."""
    status = old.stat()
    mode = status.st_mode & 0o777
    if sys.platform == "win32":
        return
    try:
        try:
            os.fchown(new, status.st_uid, status.st_gid)
        except OSError:
            os.fchown(new, -1, status.st_gid)
        if sys.platform == "linux" and _ACL in _attributes(old):
            os.setxattr(new, _ACL, os.getxattr(old, _ACL))
        elif sys.platform == "linux" and _ACL in _attributes(new):
            os.removexattr(new, _ACL)
    except OSError:
        mode &= ~stat.S_IRWXG
    os.fchmod(new, mode)


def _attributes(file: Path | int) -> list[str]:
    try:
        return os.listxattr(file)
    except OSError as error:
        if error.errno != errno.ENOTSUP:
            raise
        return []


class Draft:
    """A file that takes its name only once it is whole and synced, with the access that the old one gave.

    A file system that hangs lets no signal through, so each step runs on another thread.
    """

    def __init__(self, path: str) -> None:
        self._path = path
        self._turn = threading.Lock()  # A step that was interrupted may still be running.
        self._created = self._closed = False
        try:
            self._step(self._create)
        except BaseException:
            self.close()
            raise

    def _step(self, step: Callable[[], object], timeout_s: float = math.inf) -> None:
        def run(_cancelled: object) -> None:
            with self._turn, _writing(self._path):
                if not self._closed:
                    step()

        Task(run).result(timeout_s)

    def _create(self) -> None:
        self._target = Path(os.path.realpath(self._path))
        if self._target.exists() and not self._target.is_file():
            raise InvalidError(f"{self._path}: exists and is not an ordinary file")
        self._hidden = self._target.with_name(f".microtome-{secrets.token_hex(4)}.part")
        mode = 0o600 if self._target.exists() else 0o666  # Whoever opens it now can read all that follows.
        self._file = open(self._hidden, "xb", opener=partial(os.open, mode=mode))  # noqa: SIM115
        self._created = True

    def _restrict(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            _keep_access(self._target, self._file.fileno())

    def _sync(self) -> None:
        self._file.flush()
        os.fsync(self._file.fileno())

    def _take_name(self) -> None:
        self._file.close()
        self._hidden.replace(self._target)
        # Windows opens no folder, and nor may a drop box's user.
        with contextlib.suppress(PermissionError):
            _sync_folder(self._target.parent)

    def _discard(self) -> None:
        self._closed = True
        if self._created:
            with contextlib.suppress(OSError):
                self._file.close()
            self._hidden.unlink(missing_ok=True)

    def write(self, blocks: Iterable[bytes | memoryview]) -> None:
        """What the iterator raises is passed on as it is."""
        self._step(self._restrict)
        for block in blocks:
            self._step(partial(self._file.write, block))
        self._step(self._sync)

    def publish(self) -> None:
        self._step(self._take_name)

    def close(self) -> None:
        """Deletes it, unless it has been published. If that hangs, it is left to happen later."""
        with contextlib.suppress(TimeoutError):
            self._step(self._discard, _GRACE_S)
