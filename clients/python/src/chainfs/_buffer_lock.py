"""The lock of all writers' buffers, and waits that are safe in a signal handler."""

from __future__ import annotations

import math
import os
import threading
import time
from concurrent.futures import Future
from typing import TypeVar

Result = TypeVar("Result")

_POLL_INTERVAL_SECONDS = 0.001
_lock = threading.RLock()


def get_buffer_lock() -> threading.RLock:
    """A holder can lose the lock to a `SignalSafeFuture` wherever a signal handler can run."""
    return _lock


class SignalSafeFuture(Future[Result]):
    """Waits without a lock that the event loop needs, so a signal handler can wait for that loop.

    In a handler that has interrupted a write, it lends the buffer lock to the loop.
    """

    def __init__(self) -> None:
        super().__init__()
        self._completed = False
        self._latch = threading.Lock()
        self._latch.acquire()
        self.set_running_or_notify_cancel()
        self.add_done_callback(SignalSafeFuture._release_latch)  # type: ignore[arg-type]

    def result(self, timeout: float | None = None) -> Result:
        self._wait_for_completion(timeout)
        return super().result(0)

    def exception(self, timeout: float | None = None) -> BaseException | None:
        self._wait_for_completion(timeout)
        return super().exception(0)

    def _release_latch(self) -> None:
        self._completed = True
        self._latch.release()

    def _wait_for_completion(self, timeout: float | None) -> None:
        if _lock._is_owned():  # type: ignore[attr-defined]
            condition = threading.Condition(_lock)
            deadline = time.monotonic() + (math.inf if timeout is None else timeout)
            while not self._completed and time.monotonic() < deadline:
                condition.wait(_POLL_INTERVAL_SECONDS)
        elif not self._completed and self._latch.acquire(
            timeout=-1 if timeout is None else max(0, timeout)
        ):
            self._latch.release()


def _replace_lock() -> None:
    global _lock
    _lock = threading.RLock()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_replace_lock)
