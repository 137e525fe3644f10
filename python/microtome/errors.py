"""One exception class for each of the library's error codes."""


class Error(Exception):
    """The base of all of them."""


class InvalidError(Error, ValueError):
    """The input is wrong. Trying again will not help."""


class BadIndexError(InvalidError, IndexError):
    """The index is out of bounds, or of a kind that a scan does not take."""


class UnavailableError(Error, ConnectionError):
    """The nodes or the catalog that the request needs cannot be reached."""


class NotFoundError(Error, LookupError):
    """There is no such scan."""


class ConflictError(Error):
    """The name exists, a rival change won, or the scan was replaced since it was opened."""


class DeniedError(Error, PermissionError):
    """The token is missing, expired, revoked or too weak."""


class OverloadedError(Error):
    """A bounded queue is full. Try again later."""


class SupersededError(Error):
    """The request was cancelled."""


class DamagedError(Error):
    """Stored or received bytes failed a check."""


class InternalError(Error):
    """Anything else, such as a failed system call."""


class OutOfMemoryError(InternalError, MemoryError):
    """The voxels that an index asks for do not fit in memory."""


class DoubtWarning(UserWarning):
    """An ingest stored the scan, but its input was incomplete, in conflict with itself, or changed on request.

    Or two scans were used together that may not belong together.
    """


_CLASSES: dict[str, type[Error]] = {
    "invalid": InvalidError,
    "unavailable": UnavailableError,
    "not_found": NotFoundError,
    "conflict": ConflictError,
    "denied": DeniedError,
    "overloaded": OverloadedError,
    "superseded": SupersededError,
    "damaged": DamagedError,
    "internal": InternalError,
}


def from_code(code: str, message: bytes) -> Error:
    """The exception for an error of the native client. A path in the message may not be UTF-8."""
    return _CLASSES[code](message.decode(errors="replace"))
