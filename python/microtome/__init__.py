"""Oblique slices, slabs and boxes of huge 3-D scans on a Microtome cluster, as NumPy arrays."""

from microtome._client import Client, connect
from microtome._login import login, logout
from microtome._marks import Marks
from microtome._scan import Scan
from microtome._types import ArrayOptions, ChannelInfo, DraftInfo, FileOptions, Label, Plane, ScanInfo, Slice
from microtome._views import Rendering, View
from microtome.errors import (
    BadIndexError,
    ConflictError,
    DamagedError,
    DeniedError,
    DoubtWarning,
    Error,
    InternalError,
    InvalidError,
    NotFoundError,
    OutOfMemoryError,
    OverloadedError,
    SupersededError,
    UnavailableError,
)

__all__ = [
    "ArrayOptions",
    "BadIndexError",
    "ChannelInfo",
    "Client",
    "ConflictError",
    "DamagedError",
    "DeniedError",
    "DoubtWarning",
    "DraftInfo",
    "Error",
    "FileOptions",
    "InternalError",
    "InvalidError",
    "Label",
    "Marks",
    "NotFoundError",
    "OutOfMemoryError",
    "OverloadedError",
    "Plane",
    "Rendering",
    "Scan",
    "ScanInfo",
    "Slice",
    "SupersededError",
    "UnavailableError",
    "View",
    "connect",
    "login",
    "logout",
]
