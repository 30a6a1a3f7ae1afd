"""A stream of messages from gateways that continues from its consumer's position."""

import asyncio
import math
import time
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Iterable
from contextlib import suppress
from typing import Generic, TypeVar

from ._gateways import Connection, Gateways, Message, Query, is_temporary
from .errors import ChainFsError, create_error

Item = TypeVar("Item")
Position = TypeVar("Position")

_MAX_QUEUED_MESSAGE_COUNT = 1024
_MAX_QUEUED_BYTES = 4 << 20


class Subscription(ABC, Generic[Item, Position]):
    """A task queues messages, and the consumer's thread decodes them.

    Only decoding advances the position, so an interrupted wait loses nothing. The task reads the
    position only while the consumer waits with an empty queue.
    """

    def __init__(self, gateways: Gateways) -> None:
        self.finished = False
        self._gateways = gateways
        self._messages: deque[Message] = deque()
        self._consumed = asyncio.Event()
        self._changed = asyncio.Event()
        # While a file is unreadable, a connection without messages is no progress.
        self._unreadable = False
        self._error: Exception | None = None
        self._task: asyncio.Task[None] | None = None

    @abstractmethod
    def get_position(self) -> Position:
        """Returns the position after the last item of `take_item`."""

    @abstractmethod
    def _create_query(self) -> Query: ...

    @abstractmethod
    def _decode_message(self, message: Message) -> Item | None:
        """Advances the position. The first message of a connection has no item."""

    async def _send_position(self, connection: Connection) -> None:
        """Sends the part of the position that does not fit the query."""

    def _split_message(self, message: bytes) -> Iterable[bytes]:
        """Returns the parts of a binary message, of which each holds one item."""
        return (message,)

    def _is_end(self, error: ChainFsError) -> bool:
        return False

    async def open(self) -> None:
        if self._task is None and not self.finished:
            self._task = asyncio.create_task(self._run())
            await self.wait_for_message(math.inf)
            self.raise_failure()
            if self._messages:
                self._decode_message(self._messages.popleft())

    def take_item(self) -> Item | None:
        while self._messages and not self.finished:
            item = self._decode_message(self._messages.popleft())
            if item is not None:
                return item
        return None

    async def wait_for_message(self, deadline: float) -> None:
        """Also returns at an end or failure, or when `time.monotonic` reaches `deadline`."""
        with suppress(TimeoutError):
            timeout = None if deadline == math.inf else deadline - time.monotonic()
            async with asyncio.timeout(timeout):
                while not (self._messages or self.finished or self._error):
                    self._consumed.set()
                    self._changed.clear()
                    await self._changed.wait()

    def raise_failure(self) -> None:
        if self._error is not None and not (self._messages or self.finished):
            raise self._error.with_traceback(None)

    def close(self) -> None:
        """Thread-safe."""
        self.finished = True
        if self._task is not None and not self._task.get_loop().is_closed():
            self._task.get_loop().call_soon_threadsafe(self._task.cancel)

    async def _run(self) -> None:
        try:
            while True:
                try:
                    await self._receive_messages()
                except ChainFsError as error:
                    await self._consumed.wait()
                    if self._is_end(error):
                        return
                    if not is_temporary(error):
                        raise
                    self._unreadable = error.code == "BLOCK_UNAVAILABLE"
                    await self._gateways.fail_over(error)
        except asyncio.CancelledError:
            if not self.finished:
                self._error = create_error("INTERNAL", "the stream's task was canceled")
            raise
        except Exception as error:
            self._error = error
        finally:
            self.finished |= self._error is None
            self._changed.set()

    async def _receive_messages(self) -> None:
        async with self._gateways.connect(self._create_query()) as connection:
            await self._send_position(connection)
            message: Message | None = await connection.receive_first()
            queued_bytes = 0
            while True:
                if message is not None:
                    queued_bytes = queued_bytes if self._messages else 0
                    if isinstance(message, bytes):
                        queued_bytes += len(message)
                        self._messages.extend(self._split_message(message))
                    else:
                        self._messages.append(message)
                    self._consumed.clear()
                    self._changed.set()
                    if (
                        len(self._messages) >= _MAX_QUEUED_MESSAGE_COUNT
                        or queued_bytes >= _MAX_QUEUED_BYTES
                    ):
                        await self._consumed.wait()
                message = await connection.receive()
                self._unreadable &= message is None
                if not self._unreadable:
                    self._gateways.record_progress()
