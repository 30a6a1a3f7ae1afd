"""The thread whose event loop runs the blocking forms, and answers pings between their calls."""

import asyncio
import os
import threading
from collections.abc import Coroutine
from typing import Any, TypeVar

from ._futures import SignalSafeFuture
from ._resolver import ResolvingEventLoop

Result = TypeVar("Result")


class BackgroundLoop:
    _instance: "BackgroundLoop | None" = None
    _instance_lock = threading.Lock()

    def __init__(self) -> None:
        self._loop = ResolvingEventLoop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="chainfs", daemon=True)
        self._thread.start()

    @classmethod
    def get_instance(cls) -> "BackgroundLoop":
        with cls._instance_lock:
            if cls._instance is None:
                cls._instance = cls()
            return cls._instance

    @classmethod
    def discard_instance(cls) -> None:
        cls._instance = None
        cls._instance_lock = threading.Lock()

    def is_inherited(self) -> bool:
        return self is not BackgroundLoop._instance

    def check_process(self) -> None:
        if self.is_inherited():
            raise RuntimeError("a writer or stream cannot be used after a fork; open a new one")

    def check_may_block(self) -> None:
        self.check_process()
        if threading.get_ident() == self._thread.ident:
            raise RuntimeError("a blocking call in a flush callback would deadlock the event loop")

    def run(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        try:
            self.check_may_block()
        except RuntimeError:
            coroutine.close()
            raise
        future: SignalSafeFuture[Result] = SignalSafeFuture()
        tasks: list[asyncio.Task[Result]] = []

        def copy_outcome(task: asyncio.Task[Result]) -> None:
            try:
                future.set_result(task.result())
            except BaseException as error:
                future.set_exception(error)

        def start_task() -> None:
            tasks.append(self._loop.create_task(coroutine))
            tasks[0].add_done_callback(copy_outcome)

        self._loop.call_soon_threadsafe(start_task)
        try:
            return future.result()
        except BaseException:
            # Ends the coroutine after a KeyboardInterrupt.
            self._loop.call_soon_threadsafe(lambda: tasks[0].cancel())
            raise


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=BackgroundLoop.discard_instance)
