"""An event loop that resolves host names until the process ends."""

import asyncio
import functools
import queue
import socket
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

_THREAD_COUNT = 4


class ResolvingEventLoop(asyncio.SelectorEventLoop):
    """Has its own threads, because no executor or new thread works after the main thread's end."""

    def __init__(self) -> None:
        super().__init__()
        self._lookups: queue.SimpleQueue[tuple[Future[Any], Callable[[], Any]]] = (
            queue.SimpleQueue()
        )
        for _ in range(_THREAD_COUNT):
            threading.Thread(target=self._run_lookups, name="chainfs-resolver", daemon=True).start()

    async def getaddrinfo(self, host: Any, port: Any, **options: int) -> Any:
        future: Future[Any] = Future()
        self._lookups.put((future, functools.partial(socket.getaddrinfo, host, port, **options)))
        return await asyncio.wrap_future(future)

    def _run_lookups(self) -> None:
        while True:
            future, lookup = self._lookups.get()
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(lookup())
                except Exception as error:
                    future.set_exception(error)
