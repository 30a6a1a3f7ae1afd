"""The part of a `Stream` that its blocking and asyncio forms share."""

import math
import time
import weakref
from typing import Generic

from ._subscription import Item, Position, Subscription


class StreamBase(Generic[Item, Position]):
    def __init__(self, subscription: Subscription[Item, Position]) -> None:
        self._subscription = subscription
        # A close at exit would look like the file's end to a daemon thread that still runs.
        weakref.finalize(self, subscription.close).atexit = False  # type: ignore[misc]

    @property
    def position(self) -> Position:
        """The position after the last returned item. A new stream can continue from it."""
        return self._subscription.get_position()

    @property
    def finished(self) -> bool:
        """Whether the stream has ended or is closed."""
        return self._subscription.finished

    def close(self) -> None:
        """Disconnects, and ends a wait in another thread or task."""
        self._subscription.close()

    def _is_wait_over(self, deadline: float) -> bool:
        self._subscription.raise_failure()
        return self.finished or time.monotonic() >= deadline


def compute_deadline(timeout: float | None) -> float:
    return math.inf if timeout is None else time.monotonic() + timeout
