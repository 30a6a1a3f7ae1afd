"""The writer of one file: its buffer, its connection and its resumes."""

import asyncio
import concurrent.futures
import time
import uuid
from collections import deque
from typing import Any, cast

from ._buffer_lock import get_buffer_lock
from ._gateways import Connection, Gateways, Query, is_temporary
from .errors import ChainFsError, LeaseHeldError, LeaseLostError, PathNotFoundError, create_error

Bytes = bytes | bytearray | memoryview
FlushFuture = asyncio.Future[int] | concurrent.futures.Future[int]

_MAX_MESSAGE_BYTES = 1 << 20
# The other gateways notice an outage of the whole metadata group within this time.
_READINESS_SKEW_SECONDS = 3


class LogFile:
    """Keeps each byte until its ack, and sends it again after a resume.

    `try_append` and `add_flush` are thread-safe. The other methods run on the event loop.
    """

    def __init__(self, gateways: Gateways, path: str, take_over: bool, buffer_size: int) -> None:
        self.path = path
        self.durable_length = 0
        self._gateways = gateways
        self._take_over = take_over
        self._buffer_size = buffer_size
        self._loop = asyncio.get_running_loop()
        # Guards durable_length and the next six fields.
        self._lock = get_buffer_lock()
        self._dropped_byte_count = 0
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

    @property
    def length(self) -> int:
        with self._lock:
            return self.durable_length + len(self._buffer) + self._dropped_byte_count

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
            # A signal handler may have waited for a close or a failure since the check.
            if self._task.done() and self._buffer:
                self._buffer.clear()
                return False
            notify_sender = not self._sender_notified
            self._sender_notified = True
        if notify_sender:
            self._loop.call_soon_threadsafe(self._sendable.set)
        return True

    def add_flush(self, future: FlushFuture) -> None:
        """Completes `future` with `durable_length` once that covers the current `length`."""
        with self._lock:
            self._raise_failure()
            # In this order, because the event loop may run during a signal handler's wait.
            length = self.length
            self._flushes.append((length, future))
            if length > self.durable_length and self._error is None:
                return
            try:
                self._flushes.remove((length, future))
            except ValueError:
                return
        self._raise_failure()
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
        with self._lock:
            self._error = error
            self._dropped_byte_count = len(self._buffer)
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
        self.durable_length = length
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


async def _receive_start(connection: Connection) -> dict[str, Any]:
    fields: dict[str, Any] = {}
    while "durable_length" not in fields:
        fields |= cast(dict[str, Any], await connection.receive_first())
    return fields
