"""Writes, follows and watches ChainFS logs through gateways. `chainfs.aio` is for asyncio."""

from . import aio
from ._blocking import LogWriter, Stream, follow, follow_directory, watch
from ._followers import Chunk, DirectoryPosition, Event, FilePosition, Gap, LogPosition
from ._gateways import ConnectionOptions
from .errors import (
    ChainFsError,
    CursorExpiredError,
    FileTruncatedError,
    LeaseHeldError,
    LeaseLostError,
    PathNotFoundError,
    PermissionDeniedError,
    UnavailableError,
)

__all__ = [
    "ChainFsError",
    "Chunk",
    "ConnectionOptions",
    "CursorExpiredError",
    "DirectoryPosition",
    "Event",
    "FilePosition",
    "FileTruncatedError",
    "Gap",
    "LeaseHeldError",
    "LeaseLostError",
    "LogPosition",
    "LogWriter",
    "PathNotFoundError",
    "PermissionDeniedError",
    "Stream",
    "UnavailableError",
    "aio",
    "follow",
    "follow_directory",
    "watch",
]
