"""The blocking forms."""

import atexit
import multiprocessing.util
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import ExitStack
from typing import Self, Unpack

from ._background import BackgroundLoop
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
from ._futures import SignalSafeFuture
from ._gateways import ConnectionOptions, Gateways
from ._log_file import Bytes
from ._streams import StreamBase, compute_deadline
from ._subscription import Item, Position, Subscription
from ._writer import DEFAULT_BUFFER_SIZE, WriterBase


class LogWriter(WriterBase):
    """Appends to the file at `path`, which it creates with its parents if necessary. Thread-safe.

    After the loss of a gateway it resumes at another of `urls`, and stores each byte once.
    `take_over` fences the file's current writer instead of raising `LeaseHeldError`.
    After a failure, every later call raises the same error.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        path: str,
        *,
        take_over: bool = False,
        buffer_size: int = DEFAULT_BUFFER_SIZE,
        **options: Unpack[ConnectionOptions],
    ) -> None:
        super().__init__(urls, path, take_over=take_over, buffer_size=buffer_size, **options)
        self._background = BackgroundLoop.get_instance()
        self._background.run(self._open())
        _open_writers.add(self)

    def write(self, data: Bytes) -> int:
        """Starts to send `data` as one contiguous range, and returns its size.

        Blocks only while `buffer_size` bytes are not durable yet.
        """
        self._background.check_process()
        while not self._get_file().try_append(data):
            self._background.run(self._wait_for_space())
        return memoryview(data).nbytes

    def flush(self) -> int:
        """Waits until the bytes written so far are durable, and returns `durable_length`."""
        self._background.check_may_block()
        return self.start_flush().result()

    def start_flush(self) -> Future[int]:
        """Like `flush`, without blocking. The future's callbacks must not block."""
        self._background.check_process()
        future: Future[int] = SignalSafeFuture()
        self._get_file().add_flush(future)
        return future

    def roll(self, path: str) -> None:
        """Closes the current file and continues at `path`. If that is refused, nothing changes."""
        self._background.run(self._roll(path))

    def close(self) -> None:
        """Flushes and releases the lease."""
        _open_writers.discard(self)
        self._background.run(self._close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()


_open_writers: set[LogWriter] = set()


@atexit.register
def _close_open_writers() -> None:
    """The interpreter also flushes its own files at exit."""
    with ExitStack() as stack:
        for writer in list(_open_writers):
            if not writer._background.is_inherited():
                stack.callback(writer.close)


def _register_worker_exit(_: object = None) -> None:
    """A forked `multiprocessing` worker runs no `atexit` handler."""
    if multiprocessing.parent_process() is not None:
        # A worker runs its finalizers first, and waits for its other threads afterward.
        closer = threading.Thread(target=_close_after_other_threads, name="chainfs", daemon=False)
        multiprocessing.util.Finalize(None, closer.start, exitpriority=0)


def _close_after_other_threads() -> None:
    while threads := [
        thread
        for thread in threading.enumerate()
        if thread.is_alive() and not thread.daemon and thread is not threading.current_thread()
    ]:
        threads[0].join()
    _close_open_writers()


# A worker may import this module itself, or inherit it.
_register_worker_exit()
multiprocessing.util.register_after_fork(LogWriter, _register_worker_exit)


class Stream(StreamBase[Item, Position]):
    """An iterator for one thread, which continues at another gateway without gap or duplicate."""

    def __init__(self, subscription: Subscription[Item, Position]) -> None:
        super().__init__(subscription)
        self._background = BackgroundLoop.get_instance()
        self._background.run(subscription.open())

    def poll(self, timeout: float | None = None) -> Item | None:
        """Returns the next item, or None after `timeout` seconds or at the end."""
        deadline = compute_deadline(timeout)
        while (item := self._subscription.take_item()) is None:
            self._background.run(self._subscription.wait_for_message(deadline))
            if self._is_wait_over(deadline):
                return self._subscription.take_item()
        return item

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Item:
        item = self.poll()
        if item is None:
            raise StopIteration
        return item

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()


def follow(
    urls: str | Sequence[str],
    path: str,
    *,
    position: FilePosition | None = None,
    **options: Unpack[ConnectionOptions],
) -> Stream[bytes, FilePosition]:
    """Yields the bytes of one file, and then those of each flush, also of later writers.

    Ends when the file is closed, fully delivered and renamed. A close alone is not the end, because
    a later writer can append. A `position` with an offset needs its `file_id`.
    """
    return Stream(FileFollower(Gateways(urls, path, **options), position))


def watch(
    urls: str | Sequence[str],
    path: str,
    *,
    cursor: str | None = None,
    **options: Unpack[ConnectionOptions],
) -> Stream[Event, str]:
    """Yields the events below a directory in commit order, from `cursor` or from this call on."""
    return Stream(Watch(Gateways(urls, path, **options), cursor))


def follow_directory(
    urls: str | Sequence[str],
    path: str,
    *,
    position: DirectoryPosition | None = None,
    on_gap: Callable[[Gap], None] | None = None,
    **options: Unpack[ConnectionOptions],
) -> Stream[Chunk, DirectoryPosition]:
    """Yields the bytes of every file below a directory, including new and rotated ones.

    A gap raises `FileTruncatedError` unless `on_gap` is given. The position is JSON-serializable.
    """
    return Stream(DirectoryFollower(Gateways(urls, path, **options), position, on_gap))
