"""The three kinds of subscription: a file, the events of a tree, and the logs of a directory."""

import logging
import struct
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from ._gateways import Connection, Gateways, Message, Query
from ._subscription import Subscription
from .errors import ChainFsError, FileTruncatedError, PathNotFoundError

_logger = logging.getLogger("chainfs")
_CHUNK_HEADER = struct.Struct(">qqqii")


class FilePosition(NamedTuple):
    """An offset in one version of a file. Without `file_id`, the offset must be 0."""

    offset: int = 0
    file_id: int | None = None
    truncation_count: int | None = None


class LogPosition(NamedTuple):
    """`closed` tells that the file ended at `offset` and had no writer, or is in the trash."""

    file_id: int
    offset: int
    truncation_count: int
    closed: bool


class DirectoryPosition(NamedTuple):
    """The changes of a tree up to `cursor` are reflected in `files`."""

    cursor: str
    files: list[LogPosition]


class Event(NamedTuple):
    """A change of the namespace. A watch from `cursor` continues after it."""

    type: str
    path: str
    file_id: int
    cursor: str
    directory: bool
    moved: bool
    """Whether a created entry came from outside the tree, or a deleted one was moved out of it."""
    length: int
    time: str
    destination: str | None = None


class Chunk(NamedTuple):
    """The next bytes of one log. Its boundaries are unrelated to records."""

    file_id: int
    path: str
    offset: int
    data: bytes


class Gap(NamedTuple):
    """Any bytes that a log had from `offset` on cannot be delivered.

    With `file_id` 0, whole files may have entered and left `path` unseen.
    """

    file_id: int
    path: str
    offset: int
    reason: str


class FileFollower(Subscription[bytes, FilePosition]):
    def __init__(self, gateways: Gateways, position: FilePosition | None) -> None:
        super().__init__(gateways)
        self._position = FilePosition(*position or ())

    def get_position(self) -> FilePosition:
        return self._position

    def _create_query(self) -> Query:
        offset, file_id, truncation_count = self._position
        version = {"fileid": file_id, "truncationcount": truncation_count}
        known_version = {name: value for name, value in version.items() if value is not None}
        return {"op": "FOLLOW", "events": "true", "offset": offset, **known_version}

    def _decode_message(self, message: Message) -> bytes | None:
        offset, file_id, truncation_count = self._position
        if isinstance(message, bytes):
            self._position = FilePosition(offset + len(message), file_id, truncation_count)
            return message
        if "file_id" in message:
            self._position = FilePosition(offset, message["file_id"], message["truncation_count"])
        return None

    def _is_end(self, error: ChainFsError) -> bool:
        """For a known file, the gateway reports a deletion as FILE_TRUNCATED instead."""
        return isinstance(error, PathNotFoundError) and self._position.file_id is not None


class Watch(Subscription[Event, str]):
    def __init__(self, gateways: Gateways, cursor: str | None) -> None:
        super().__init__(gateways)
        if cursor == "":
            raise ValueError("cursor must not be empty; pass None to start at the present")
        self._cursor = cursor or ""

    def get_position(self) -> str:
        return self._cursor

    def _create_query(self) -> Query:
        return {"op": "WATCH", "cursor": self._cursor} if self._cursor else {"op": "WATCH"}

    def _decode_message(self, message: Message) -> Event | None:
        assert isinstance(message, dict)
        self._cursor = message["cursor"]
        if "type" not in message:
            return None
        return Event(**{name: message[name] for name in Event._fields if name in message})


class DirectoryFollower(Subscription[Chunk, DirectoryPosition]):
    def __init__(
        self,
        gateways: Gateways,
        position: DirectoryPosition | None,
        on_gap: Callable[[Gap], None] | None,
    ) -> None:
        super().__init__(gateways)
        self._cursor, files = position or ("", ())
        self._positions_by_file_id = {file[0]: LogPosition(*file) for file in files}
        self._on_gap = on_gap

    def get_position(self) -> DirectoryPosition:
        return DirectoryPosition(self._cursor, list(self._positions_by_file_id.values()))

    def _create_query(self) -> Query:
        return {"op": "FOLLOWDIRECTORY", **({"cursor": self._cursor} if self._cursor else {})}

    async def _send_position(self, connection: Connection) -> None:
        for file_id, offset, truncation_count, closed in self.get_position().files:
            suffix = " closed" if closed else ""
            await connection.send(f"{file_id} {offset} {truncation_count}{suffix}")
        await connection.send("start")

    def _split_message(self, message: bytes) -> Iterator[bytes]:
        start_index = 0
        while start_index < len(message):
            *_, path_size, data_size = _CHUNK_HEADER.unpack_from(message, start_index)
            end_index = start_index + _CHUNK_HEADER.size + path_size + data_size
            yield message[start_index:end_index]
            start_index = end_index

    def _decode_message(self, message: Message) -> Chunk | None:
        if isinstance(message, dict):
            self._apply_update(message)
            return None
        file_id, offset, truncation_count, path_size, data_size = _CHUNK_HEADER.unpack_from(message)
        data_index = _CHUNK_HEADER.size + path_size
        self._positions_by_file_id[file_id] = LogPosition(
            file_id, offset + data_size, truncation_count, closed=False
        )
        path = message[_CHUNK_HEADER.size : data_index].decode()
        return Chunk(file_id, path, offset, message[data_index:])

    def _apply_update(self, update: dict[str, Any]) -> None:
        kind = update["type"]
        if kind in ("start", "cursor"):
            self._cursor = update["cursor"]
            return
        file_id, path, reason = update["file_id"], update["path"], update["error"]
        if kind == "error":
            _logger.warning("Cannot read %s for now: %s", path, reason)
            return
        previous = self._positions_by_file_id.get(file_id)
        if kind == "remove":
            self._positions_by_file_id.pop(file_id, None)
        elif kind == "trash" and reason and previous:
            # A closed position has no further gap, and still continues after a restore.
            self._positions_by_file_id[file_id] = previous._replace(closed=True)
        if kind in ("trash", "remove") and previous and previous.closed:
            return
        if kind in ("open", "close", "truncate"):
            self._positions_by_file_id[file_id] = LogPosition(
                file_id, update["offset"], update["truncation_count"], closed=kind == "close"
            )
        if kind == "truncate":
            reason = "the file was truncated"
        if reason:
            self._report_gap(Gap(file_id, path, previous.offset if previous else 0, reason))

    def _report_gap(self, gap: Gap) -> None:
        if self._on_gap is not None:
            self._on_gap(gap)
            return
        missing = f"any bytes of {gap.path} from offset={gap.offset} on are missing"
        if gap.file_id == 0:
            missing = f"whole files of {gap.path} may be missing"
        raise FileTruncatedError(f"{missing}: {gap.reason}; pass on_gap to continue after a gap")
