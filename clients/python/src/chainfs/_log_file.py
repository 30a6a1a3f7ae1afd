"""The writer of one file: its buffer, its connection and its resumes."""

import asyncio
import concurrent.futures
import threading
import time
import uuid
from collections import deque
from typing import Any, cast

from ._gateways import Connection, Gateways, Query, is_temporary
from .errors import ChainFsError, LeaseHeldError, LeaseLostError, PathNotFoundError, create_error

Bytes = bytes | bytearray | memoryview
FlushFuture = asyncio.Future[int] | concurrent.futures.Future[int]

_MAX_MESSAGE_BYTES = 1 << 20


class LogFile:
    """Keeps each byte until its ack, and sends it again after a resume.

    `try_append` and `add_flush` are thread-safe. The other methods run on the event loop.
    """

    def __init__(self, gateways: Gateways, path: str, take_over: bool, buffer_size: int) -> None:
        self.path = path
        self.durable_length = 0
        self.length = 0
        self._gateways = gateways
        self._take_over = take_over
        self._buffer_size = buffer_size
        self._loop = asyncio.get_running_loop()
        # Reentrant for signal handlers. Guards the lengths and the next five fields.
        self._lock = threading.RLock()
        self._buffer = bytearray()
        self._flushes: deque[tuple[int, FlushFuture]] = deque()
        self._sender_notified = False
        self._closing = False
        self._error: ChainFsError | None = None
        self._sendable = asyncio.Event()
        self._opened = asyncio.Event()
        self._progressed = asyncio.Event()
        # Identifies this writer and its file once a gateway has answered.
        self._identity: Query | None = None
        self._task = asyncio.create_task(self._run())

    async def wait_until_open(self) -> None:
        try:
            await self._opened.wait()
        except asyncio.CancelledError:
            self._task.cancel()
            raise
        self._raise_failure()

    def try_append(self, data: Bytes) -> bool:
        """Appends all of `data`, unless the buffer is full or the file is closing."""
        with self._lock:
            self._raise_failure()
            if self._closing or len(self._buffer) >= self._buffer_size:
                return False
            self._buffer += memoryview(data)
            self.length = self.durable_length + len(self._buffer)
            notify_sender = not self._sender_notified
            self._sender_notified = True
        if notify_sender:
            self._loop.call_soon_threadsafe(self._sendable.set)
        return True

    def add_flush(self, future: FlushFuture) -> None:
        """Completes `future` with `durable_length` once that covers the current `length`."""
        with self._lock:
            self._raise_failure()
            if self.length > self.durable_length:
                self._flushes.append((self.length, future))
            else:
                future.set_result(self.durable_length)

    async def wait_for_space(self) -> None:
        while True:
            self.check_writable()
            if len(self._buffer) < self._buffer_size:
                return
            self._progressed.clear()
            await self._progressed.wait()

    def check_writable(self) -> None:
        self._raise_failure()
        if self._closing:
            raise ValueError(f"the writer of {self.path} is closed")

    def start_close(self) -> None:
        with self._lock:
            self._closing = True
        self._sendable.set()

    async def close(self) -> None:
        self.start_close()
        await asyncio.shield(self._task)
        self._raise_failure()

    def _raise_failure(self) -> None:
        if self._error is not None:
            raise self._error.with_traceback(None)

    async def _run(self) -> None:
        try:
            await self._write_until_closed()
        except ChainFsError as error:
            self._fail(error)
        except BaseException as error:
            self._fail(create_error("INTERNAL", f"the writer of {self.path} ended with {error!r}"))
            raise

    def _fail(self, error: ChainFsError) -> None:
        with self._lock:
            self._error = error
            self._buffer.clear()
            flushes, self._flushes = self._flushes, deque()
        self._opened.set()
        self._progressed.set()
        for _, future in flushes:
            if not future.done():
                future.set_exception(error)

    async def _write_until_closed(self) -> None:
        # A gateway may have opened the file for these writer IDs before it failed.
        unanswered_ids: list[str] = []
        close_unanswered = False
        while True:
            resuming = self._identity is not None
            answered = False
            try:
                while close_unanswered and unanswered_ids:
                    await self._close_attempt(unanswered_ids[-1])
                    unanswered_ids.pop()
                close_unanswered = False
                query = self._create_query()
                async with self._gateways.connect(query) as connection:
                    if resuming:
                        await connection.receive_first()
                    else:
                        unanswered_ids.append(str(query["writer"]))
                        await self._start_file(query["writer"], connection)
                    answered = True
                    await self._transfer(connection)
                    return
            except ChainFsError as error:
                if isinstance(error, LeaseHeldError) and not resuming:
                    unanswered_ids.pop()
                    if not unanswered_ids:
                        raise
                    close_unanswered = True
                    continue
                if isinstance(error, PathNotFoundError) and resuming:
                    raise create_error("LEASE_LOST", f"{self.path} was removed") from error
                # An abandoned attempt of this writer can hold or take the lease. A resume decides.
                lease_in_doubt = isinstance(error, LeaseLostError if answered else LeaseHeldError)
                if not (is_temporary(error) or lease_in_doubt):
                    raise
                await self._gateways.fail_over(error)

    def _create_query(self) -> Query:
        if self._identity is not None:
            return {"op": "APPEND", **self._identity, "offset": self.durable_length}
        return {
            "op": "APPEND",
            "writer": str(uuid.uuid4()),
            "recover": str(self._take_over),
            "events": "true",
        }

    async def _start_file(self, writer_id: str | int, connection: Connection) -> None:
        fields: dict[str, Any] = {}
        while "durable_length" not in fields:
            fields |= cast(dict[str, Any], await connection.receive_first())
        # With the file ID, a resume finds a renamed file. A gateway of 0.4.0 sends none.
        self._identity = {"writer": writer_id, "fileid": fields.get("file_id", "")}
        self.length = self.durable_length = fields["durable_length"]
        self._opened.set()

    async def _close_attempt(self, writer_id: str) -> None:
        """Fences no other writer, because the resume is conditional on `writer_id`."""
        try:
            query: Query = {"op": "APPEND", "writer": writer_id, "offset": 0}
            async with self._gateways.connect(query) as connection:
                await connection.receive_first()
                await connection.send("close")
                await connection.receive_first()
        except ChainFsError as error:
            if is_temporary(error):
                raise

    async def _transfer(self, connection: Connection) -> None:
        sender = asyncio.create_task(self._send_buffer(connection))
        try:
            await self._receive_acks(connection)
        finally:
            # The receiver reports the cause of a failed send.
            sender.cancel()
            await asyncio.gather(sender, return_exceptions=True)

    async def _send_buffer(self, connection: Connection) -> None:
        sent_length = self.durable_length
        while True:
            self._sendable.clear()
            with self._lock:
                self._sender_notified = False
                start_index = sent_length - self.durable_length
                message = self._buffer[start_index : start_index + _MAX_MESSAGE_BYTES]
                closing = self._closing
            if message:
                sent_length += len(message)
                await connection.send(message)
            elif closing:
                await connection.send("close")
                return
            else:
                await self._sendable.wait()

    async def _receive_acks(self, connection: Connection) -> None:
        progress_time = time.monotonic()
        while True:
            if self.length == self.durable_length and not self._closing:
                self._gateways.record_progress()
            ack = cast(dict[str, Any] | None, await connection.receive())
            if ack is not None:
                progress_time = time.monotonic()
                self._acknowledge(ack["durable_length"])
                if ack.get("closed"):
                    return
            elif self.length == self.durable_length and not self._closing:
                progress_time = time.monotonic()
            elif time.monotonic() - progress_time > connection.operation_timeout:
                # A gateway that is cut off from the cluster still answers pings.
                raise TimeoutError(f"no ack after durable_length={self.durable_length}")

    def _acknowledge(self, durable_length: int) -> None:
        if durable_length <= self.durable_length:
            return
        completed = []
        with self._lock:
            del self._buffer[: durable_length - self.durable_length]
            self.durable_length = durable_length
            while self._flushes and self._flushes[0][0] <= durable_length:
                completed.append(self._flushes.popleft()[1])
        self._gateways.record_progress()
        self._progressed.set()
        for future in completed:
            if not future.done():
                future.set_result(durable_length)
