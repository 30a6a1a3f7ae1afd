"""Waits that are safe in a signal handler."""

import threading
from concurrent.futures import Future
from typing import TypeVar

Result = TypeVar("Result")


class SignalSafeFuture(Future[Result]):
    """Waits without a lock that the event loop needs, so a signal handler can wait for it."""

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
        if not self._completed and self._latch.acquire(
            timeout=-1 if timeout is None else max(0, timeout)
        ):
            self._latch.release()
