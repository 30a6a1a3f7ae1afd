"""The lock of all writers' buffers, and waits that are safe in a signal handler."""

from __future__ import annotations

import os
import threading
from concurrent.futures import Future
from typing import TypeVar

Result = TypeVar("Result")

_POLL_INTERVAL_SECONDS = 0.001
_lock = threading.RLock()


def get_buffer_lock() -> threading.RLock:
    """A holder can lose the lock to `wait_until_released` wherever a signal handler can run."""
    return _lock


def create_latch(future: Future[Result]) -> threading.Lock:
    """Returns a lock that `future` releases.

    `Future.result` holds a lock that the event loop needs, so a signal handler that interrupted it
    could not wait for the event loop.
    """
    latch = threading.Lock()
    latch.acquire()
    future.add_done_callback(lambda _: latch.release())
    return latch


def wait_until_released(latch: threading.Lock) -> None:
    """In a signal handler that has interrupted a write, lends the buffer lock to the event loop."""
    if _lock._is_owned():  # type: ignore[attr-defined]
        condition = threading.Condition(_lock)
        while latch.locked():
            condition.wait(_POLL_INTERVAL_SECONDS)
    latch.acquire()


def _replace_lock() -> None:
    global _lock
    _lock = threading.RLock()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_replace_lock)
