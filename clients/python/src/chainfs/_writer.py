"""The part of a `LogWriter` that its blocking and asyncio forms share."""

import asyncio
import sys
from collections.abc import Sequence
from typing import Unpack

from ._gateways import ConnectionOptions, Gateways
from ._log_file import LogFile

DEFAULT_BUFFER_SIZE = 16 << 20


class WriterBase:
    """A sequence of files, of which one is open."""

    def __init__(
        self,
        urls: str | Sequence[str],
        path: str,
        *,
        take_over: bool = False,
        buffer_size: int = DEFAULT_BUFFER_SIZE,
        **options: Unpack[ConnectionOptions],
    ) -> None:
        # LogFile needs atomic operations of bytearray, which has its own lock only from 3.14.
        if sys.version_info < (3, 14) and not getattr(sys, "_is_gil_enabled", lambda: True)():
            raise RuntimeError("without the GIL, LogWriter needs Python 3.14; set PYTHON_GIL=1")
        if buffer_size < 1:
            raise ValueError(f"buffer_size={buffer_size} must be positive")
        self._urls = urls if isinstance(urls, str) else list(urls)
        self._first_path = path
        self._take_over = take_over
        self._buffer_size = buffer_size
        self._options = options
        self._current_file: LogFile | None = None
        self._roll_lock = asyncio.Lock()
        # The event loop keeps only a weak reference to a task.
        self._switch_task: asyncio.Task[None] | None = None

    @property
    def path(self) -> str:
        """The path at which the current file was opened."""
        return self._get_file().path

    @property
    def length(self) -> int:
        """The length of the current file, including the bytes that are not durable yet."""
        return self._get_file().length

    @property
    def durable_length(self) -> int:
        """The length of the current file that is on stable storage on three machines."""
        return self._get_file().durable_length

    def _get_file(self) -> LogFile:
        if self._current_file is None:
            raise ValueError("the writer is not open; use 'await' or 'async with' on it first")
        return self._current_file

    async def _open_file(self, path: str, take_over: bool) -> LogFile:
        gateways = Gateways(self._urls, path, **self._options)
        file = LogFile(gateways, path, take_over, self._buffer_size)
        await file.wait_until_open()
        return file

    async def _open(self) -> None:
        async with self._roll_lock:
            if self._current_file is None:
                self._current_file = await self._open_file(self._first_path, self._take_over)

    async def _wait_for_space(self) -> None:
        async with self._roll_lock:
            await self._get_file().wait_for_space()

    async def _roll(self, path: str) -> None:
        await self._roll_lock.acquire()
        try:
            self._get_file().check_writable()
            successor = await self._open_file(path, take_over=False)
        except BaseException:
            self._roll_lock.release()
            raise
        # A close cannot be undone, so from here on a cancellation does not stop the roll.
        self._switch_task = asyncio.create_task(self._switch_file(successor))
        await asyncio.shield(self._switch_task)

    async def _switch_file(self, successor: LogFile) -> None:
        """Releases `_roll_lock`, which the caller has acquired."""
        try:
            await self._get_file().close()
            self._current_file = successor
        except BaseException:
            successor.start_close()
            raise
        finally:
            self._roll_lock.release()

    async def _close(self) -> None:
        async with self._roll_lock:
            await self._get_file().close()
