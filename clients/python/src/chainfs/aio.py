"""The asyncio forms of the names in `chainfs`, with the same parameters and guarantees.

A writer or stream connects with `await` or `async with`, and belongs to that event loop.
"""

import asyncio
from collections.abc import Callable, Generator, Sequence
from typing import Any, Self, Unpack

from ._followers import (
    Chunk,
    DirectoryFollower,
    DirectoryPosition,
    Event,
    FileFollower,
    FilePosition,
    Gap,
    Watch,
)
from ._gateways import ConnectionOptions, Gateways
from ._log_file import Bytes
from ._streams import StreamBase, compute_deadline
from ._subscription import Item, Position
from ._writer import WriterBase

__all__ = ["LogWriter", "Stream", "follow", "follow_directory", "watch"]


class LogWriter(WriterBase):
    """See `chainfs.LogWriter`. A canceled `write` appends nothing."""

    async def write(self, data: Bytes) -> int:
        while not self._get_file().try_append(data):
            await self._wait_for_space()
        return memoryview(data).nbytes

    def flush(self) -> asyncio.Future[int]:
        """Covers the bytes written before this call. Later writes need not wait for the result."""
        future: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        self._get_file().add_flush(future)
        return future

    async def roll(self, path: str) -> None:
        """After a canceled call, the writer continues in the old file or in the new one."""
        await self._roll(path)

    async def close(self) -> None:
        await self._close()

    def __await__(self) -> Generator[Any, None, Self]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> Self:
        await self._open()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()


class Stream(StreamBase[Item, Position]):
    """See `chainfs.Stream`. A canceled wait loses no item."""

    async def poll(self, timeout: float | None = None) -> Item | None:
        await self._subscription.open()
        deadline = compute_deadline(timeout)
        while (item := self._subscription.take_item()) is None:
            await self._subscription.wait_for_message(deadline)
            if self._is_wait_over(deadline):
                return self._subscription.take_item()
        return item

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Item:
        item = await self.poll()
        if item is None:
            raise StopAsyncIteration
        return item

    def __await__(self) -> Generator[Any, None, Self]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> Self:
        await self._subscription.open()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.close()


def follow(
    urls: str | Sequence[str],
    path: str,
    *,
    position: FilePosition | None = None,
    **options: Unpack[ConnectionOptions],
) -> Stream[bytes, FilePosition]:
    """See `chainfs.follow`."""
    return Stream(FileFollower(Gateways(urls, path, **options), position))


def watch(
    urls: str | Sequence[str],
    path: str,
    *,
    cursor: str | None = None,
    **options: Unpack[ConnectionOptions],
) -> Stream[Event, str]:
    """See `chainfs.watch`."""
    return Stream(Watch(Gateways(urls, path, **options), cursor))


def follow_directory(
    urls: str | Sequence[str],
    path: str,
    *,
    position: DirectoryPosition | None = None,
    on_gap: Callable[[Gap], None] | None = None,
    **options: Unpack[ConnectionOptions],
) -> Stream[Chunk, DirectoryPosition]:
    """See `chainfs.follow_directory`."""
    return Stream(DirectoryFollower(Gateways(urls, path, **options), position, on_gap))
