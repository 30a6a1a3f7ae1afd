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
# The other gateways notice an outage of the whole metadata group within this time.
_READINESS_SKEW_SECONDS = 3


class _Appender:
    """Appends to a buffer until `seal`. The buffer's own check makes that atomic without a lock."""

    def __init__(self, buffer: bytearray) -> None:
        self._buffer = buffer
        self._export: memoryview | None = None

    def try_extend(self, data: Bytes) -> bool:
        view = memoryview(data)
        try:
            self._buffer += view
        except BufferError:
            return False
        return True

    def seal(self) -> bytearray:
        """Returns a copy of the buffer, which cannot be resized while it is exported."""
        self._export = memoryview(self._buffer)
        return bytearray(self._buffer)


class LogFile:
    """Keeps each byte until its ack, and sends it again after a resume.

    `length`, `try_append` and `add_flush` are thread-safe. They hold no lock, because a signal
    handler can interrupt them and wait for any other thread. The rest runs on the event loop.
    """

    def __init__(self, gateways: Gateways, path: str, take_over: bool, buffer_size: int) -> None:
        self.path = path
        self.durable_length = 0
        self._gateways = gateways
        self._take_over = take_over
        self._buffer_size = buffer_size
        self._loop = asyncio.get_running_loop()
        self._loop_thread_id = threading.get_ident()
        self._buffer = bytearray()
        self._appender: _Appender | None = _Appender(self._buffer)
        # Differs from durable_length while the loop moves the start of the buffer.
        self._next_durable_length = 0
        # Set once the file accepts no further bytes.
        self._final_length: int | None = None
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

    @property
    def length(self) -> int:
        while True:
            start_offset = self.durable_length
            length = start_offset + len(self._buffer)
            if self._final_length is not None:
                return self._final_length
            if (
                self._next_durable_length == start_offset
                or threading.get_ident() == self._loop_thread_id
            ):
                return length
            time.sleep(0)

    async def wait_until_open(self) -> None:
        try:
            await self._opened.wait()
        except asyncio.CancelledError:
            self._task.cancel()
            raise
        self._raise_failure()

    def try_append(self, data: Bytes) -> bool:
        """Appends all of `data`, unless the buffer is full or the file is closing."""
        self._raise_failure()
        appender = self._appender
        if appender is None or len(self._buffer) >= self._buffer_size:
            return False
        if not appender.try_extend(data):
            return False
        if not self._sender_notified:
            self._sender_notified = True
            self._loop.call_soon_threadsafe(self._sendable.set)
        return True

    def add_flush(self, future: FlushFuture) -> None:
        """Completes `future` with `durable_length` once that covers the current `length`."""
        self._raise_failure()
        length = self.length
        if length <= self.durable_length:
            future.set_result(self.durable_length)
            return
        self._flushes.append((length, future))
        # The last ack or the failure may have preceded the previous line.
        if length <= self.durable_length or self._error is not None:
            self._loop.call_soon_threadsafe(self._complete_flushes)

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
        self._closing = True
        self._seal_buffer()
        self._sendable.set()

    async def close(self) -> None:
        self.start_close()
        await asyncio.shield(self._task)
        self._raise_failure()

    def _seal_buffer(self) -> None:
        if self._appender is not None:
            self._buffer = self._appender.seal()
            self._final_length = self.durable_length + len(self._buffer)
            self._appender = None

    def _raise_failure(self) -> None:
        if self._error is not None:
            raise self._error.with_traceback(None)

    async def _run(self) -> None:
        try:
            try:
                await self._write_until_closed()
            except asyncio.CancelledError:
                if self._identity is None:
                    raise
                # `asyncio.run` cancels the remaining tasks at its end, and waits for them.
                self._task.uncancel()
                self.start_close()
                await self._write_until_closed()
        except ChainFsError as error:
            self._fail(error)
        except BaseException as error:
            self._fail(create_error("INTERNAL", f"the writer of {self.path} ended with {error!r}"))
            raise

    def _fail(self, error: ChainFsError) -> None:
        self._error = error
        self._seal_buffer()
        self._buffer.clear()
        self._opened.set()
        self._progressed.set()
        self._complete_flushes()

    async def _write_until_closed(self) -> None:
        # A gateway may have opened the file for these writer IDs before it failed.
        unanswered_ids: list[str] = []
        lease_held = False
        while True:
            starting = answered = False
            try:
                while lease_held and unanswered_ids and self._identity is None:
                    await self._adopt_attempt(unanswered_ids[-1])
                    unanswered_ids.pop()
                lease_held = False
                query = self._create_query()
                starting = self._identity is None
                if starting:
                    unanswered_ids.append(str(query["writer"]))
                async with self._gateways.connect(query) as connection:
                    if starting:
                        fields = await _receive_start(connection)
                        self._start_file(query["writer"], fields, fields["durable_length"])
                    else:
                        await _receive_start(connection)
                    answered = True
                    await self._transfer(connection)
                    return
            except ChainFsError as error:
                if starting and isinstance(error, LeaseHeldError):
                    unanswered_ids.pop()
                    if not unanswered_ids:
                        raise
                    lease_held = True
                    continue
                if starting and isinstance(error.__cause__, ConnectionRefusedError):
                    unanswered_ids.pop()
                if isinstance(error, PathNotFoundError) and not starting:
                    raise create_error("LEASE_LOST", f"{self.path} was removed") from error
                # An abandoned attempt of this writer can hold or take the lease. A resume decides.
                lease_in_doubt = isinstance(error, LeaseLostError if answered else LeaseHeldError)
                if not (is_temporary(error) or lease_in_doubt):
                    raise
                await self._gateways.fail_over(error)

    def _create_query(self) -> Query:
        if self._identity is not None:
            return {
                "op": "APPEND",
                **self._identity,
                "offset": self.durable_length,
                "events": "true",
            }
        return {
            "op": "APPEND",
            "writer": str(uuid.uuid4()),
            "recover": str(self._take_over),
            "events": "true",
        }

    def _start_file(self, writer_id: str | int, fields: dict[str, Any], length: int) -> None:
        # With the file ID, a resume finds a renamed file. A gateway of 0.4.0 sends none.
        self._identity = {"writer": writer_id, "fileid": fields.get("file_id", "")}
        self.durable_length = self._next_durable_length = length
        self._opened.set()

    async def _adopt_attempt(self, writer_id: str) -> None:
        """Continues as `writer_id` if that has the file, which a close would report as complete.

        Fences no other writer, because the resume is conditional on `writer_id`.
        """
        try:
            query: Query = {"op": "APPEND", "writer": writer_id, "offset": 0, "events": "true"}
            async with self._gateways.connect(query) as connection:
                fields = await _receive_start(connection)
                if "length" in fields:
                    self._start_file(writer_id, fields, fields["length"])
                else:
                    # A gateway of 0.5.0 does not tell where to continue.
                    await connection.send("close")
                    await connection.receive_first()
        except ChainFsError as error:
            if is_temporary(error):
                raise

    async def _transfer(self, connection: Connection) -> None:
        sender = asyncio.create_task(self._send_buffer(connection))
        unready = asyncio.Event()
        mover = asyncio.create_task(self._leave_unready_gateway(connection, unready))
        try:
            await self._receive_acks(connection, unready)
        finally:
            # The receiver reports the cause of a failed send.
            sender.cancel()
            mover.cancel()
            await asyncio.gather(sender, mover, return_exceptions=True)

    async def _leave_unready_gateway(self, connection: Connection, unready: asyncio.Event) -> None:
        """Such a gateway cannot renew the lease. If none can, its flushes still work."""
        while True:
            await unready.wait()
            await asyncio.sleep(_READINESS_SKEW_SECONDS)
            if await self._gateways.select_ready_successor():
                connection.abort()
                return
            unready.clear()

    async def _send_buffer(self, connection: Connection) -> None:
        sent_length = self.durable_length
        while True:
            self._sendable.clear()
            self._sender_notified = False
            start_index = sent_length - self.durable_length
            message = self._buffer[start_index : start_index + _MAX_MESSAGE_BYTES]
            if message:
                sent_length += len(message)
                await connection.send(message)
            elif self._closing:
                await connection.send("close")
                return
            else:
                await self._sendable.wait()

    async def _receive_acks(self, connection: Connection, unready: asyncio.Event) -> None:
        progress_time = time.monotonic()
        while True:
            if not (self._buffer or self._closing):
                self._gateways.record_progress()
            ack = cast(dict[str, Any] | None, await connection.receive())
            if ack is not None:
                progress_time = time.monotonic()
                self._acknowledge(ack["durable_length"])
                if ack.get("closed"):
                    return
                if not ack.get("ready", True):
                    unready.set()
            elif not (self._buffer or self._closing):
                progress_time = time.monotonic()
            else:
                # A signal handler may have interrupted a write before that woke the sender.
                self._sendable.set()
                self._gateways.record_stall(progress_time)
                if time.monotonic() >= self._gateways.compute_operation_deadline(progress_time):
                    # A gateway that is cut off from the cluster still answers pings.
                    raise TimeoutError(f"no ack after durable_length={self.durable_length}")

    def _acknowledge(self, durable_length: int) -> None:
        if durable_length <= self.durable_length:
            return
        self._next_durable_length = durable_length
        del self._buffer[: durable_length - self.durable_length]
        self.durable_length = durable_length
        self._gateways.record_progress()
        self._progressed.set()
        self._complete_flushes()

    def _complete_flushes(self) -> None:
        while self._flushes and (self._flushes[0][0] <= self.durable_length or self._error):
            length, future = self._flushes.popleft()
            if future.done():
                continue
            if self._error is not None and length > self.durable_length:
                future.set_exception(self._error)
            else:
                future.set_result(self.durable_length)


async def _receive_start(connection: Connection) -> dict[str, Any]:
    fields: dict[str, Any] = {}
    while "durable_length" not in fields:
        fields |= cast(dict[str, Any], await connection.receive_first())
    return fields
