"""WebSocket connections to gateways, and the failover between them."""

import asyncio
import functools
import json
import logging
import math
import os
import random
import ssl
import sys
import time
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from http import HTTPStatus
from pathlib import Path
from typing import Any, TypedDict, Unpack
from urllib.parse import quote, urlencode, urlsplit

from websockets.asyncio.client import ClientConnection, connect
from websockets.exceptions import ConnectionClosed, InvalidStatus, WebSocketException

from ._revocations import Revocations, get_peer_id, load_revocations
from .errors import ChainFsError, UnavailableError, create_error

Message = bytes | dict[str, Any]
Query = Mapping[str, str | int]

_logger = logging.getLogger("chainfs")
_WEBSOCKET_SCHEMES = {"http": "ws", "https": "wss", "ws": "ws", "wss": "wss"}
_MAX_BACKOFF_SECONDS = 1.0
_MAX_MESSAGE_BYTES = 2 << 20
_TEMPORARY_CODES = frozenset(
    {
        "BLOCK_UNAVAILABLE",
        "INSUFFICIENT_NODES",
        "NOT_LEADER",
        "OVERLOADED",
        "TIMEOUT",
        "UNAVAILABLE",
    }
)
_TLS_FILE_NAMES = ("ca.pem", "certificate.pem", "key.pem")

# For each URL, until when a slow answer is expected, because one to another stream was slow.
_overload_end_times: dict[str, float] = {}
# For each tls_directory, the last valid content of its files.
_ssl_contexts: dict[Path, tuple[list[bytes], ssl.SSLContext]] = {}


class ConnectionOptions(TypedDict, total=False):
    """The keyword arguments that every writer, follower and watch accepts."""

    tls_directory: str | os.PathLike[str] | None
    """Has ca.pem, certificate.pem, key.pem and optionally crl.pem. Changes apply at once."""
    user: str | None
    """The user name without TLS. The default is the gateway's."""
    response_timeout: float
    """The seconds after which a silent gateway is replaced. The default is 5."""
    retry_timeout: float
    """The seconds without progress after which a stream fails. The default is 60."""


def is_temporary(error: ChainFsError) -> bool:
    return error.code in _TEMPORARY_CODES


class Connection:
    """An open stream. A `RemoteException` from the gateway is raised as a `ChainFsError`."""

    def __init__(
        self,
        socket: ClientConnection,
        response_timeout: float,
        limit_operation: Callable[[], AbstractAsyncContextManager[None]],
        revocations: Revocations | None = None,
    ) -> None:
        self._socket = socket
        self._response_timeout = response_timeout
        self._limit_operation = limit_operation
        self._pong: asyncio.Future[float] | None = None
        self._check_peer: Callable[[], None] = lambda: None
        if revocations is not None:
            peer_id = get_peer_id(socket.transport.get_extra_info("ssl_object"))
            self._check_peer = functools.partial(revocations.check_certificate, peer_id)

    async def send(self, message: str | bytes | bytearray) -> None:
        self._check_peer()
        await self._socket.send(message)

    def abort(self) -> None:
        self._socket.transport.abort()

    async def receive_first(self) -> Message:
        """Sends no ping, because a gateway does not read while it opens a file."""
        async with self._limit_operation():
            return _decode_message(await self._socket.recv())

    async def receive(self) -> Message | None:
        """Returns None after half of `response_timeout` without a message."""
        try:
            async with asyncio.timeout(self._response_timeout / 2):
                message = await self._socket.recv()
        except TimeoutError:
            if self._pong is not None and not self._pong.done():
                raise
            # The next call reports a close, after any last message that has arrived meanwhile.
            with suppress(ConnectionClosed):
                self._pong = asyncio.ensure_future(await self._socket.ping())
            return None
        finally:
            self._check_peer()
        self._pong = None
        return _decode_message(message)


class Gateways:
    """The gateways of one stream, and the state of its retries."""

    def __init__(
        self, urls: str | Sequence[str], path: str, **options: Unpack[ConnectionOptions]
    ) -> None:
        if unknown_names := options.keys() - ConnectionOptions.__optional_keys__:
            raise TypeError(f"unexpected keyword arguments: {sorted(unknown_names)}")
        if not path.startswith("/"):
            raise ValueError(f"path={path!r} must be absolute")
        self._target = f"/stream/v1{quote(path)}"
        self._tls_directory = options.get("tls_directory")
        self._user = options.get("user")
        self._response_timeout = options.get("response_timeout", 5.0)
        self._retry_timeout = options.get("retry_timeout", 60.0)
        if not (self._response_timeout > 0 and self._retry_timeout >= 0):
            raise ValueError(
                f"response_timeout={self._response_timeout} must be positive, "
                f"and retry_timeout={self._retry_timeout} must not be negative"
            )
        self._urls = [self._convert_url(url) for url in ([urls] if isinstance(urls, str) else urls)]
        if not self._urls:
            raise ValueError("urls must name at least one gateway")
        # Spreads the streams of processes that share a list.
        random.SystemRandom().shuffle(self._urls)
        self._has_progressed = False
        self._failure_count = 0
        self._stall_time = math.inf

    @asynccontextmanager
    async def connect(self, query: Query) -> AsyncIterator[Connection]:
        """Connects to the current gateway. Network errors in the body become `UnavailableError`."""
        url = self._urls[0]
        user_query = {} if self._user is None else {"user.name": self._user}
        ssl_context, revocations = (
            (None, None) if self._tls_directory is None else _load_tls(Path(self._tls_directory))
        )
        self.record_stall(time.monotonic())
        socket = None
        try:
            async with self._limit_wait(url, lambda start: start + self._response_timeout):
                socket = await connect(
                    f"{url}{self._target}?{urlencode({**query, **user_query})}",
                    ssl=ssl_context,
                    proxy=None,
                    compression=None,
                    open_timeout=None,
                    ping_interval=None,
                    max_size=_MAX_MESSAGE_BYTES,
                    # Callers bound their data. A send that waited could not time out its ping.
                    write_limit=sys.maxsize,
                )
            yield Connection(
                socket,
                self._response_timeout,
                lambda: self._limit_wait(url, self.compute_operation_deadline),
                revocations,
            )
        except ChainFsError:
            raise
        except InvalidStatus as error:
            raise _convert_refusal(url, error) from None
        except (OSError, EOFError, WebSocketException) as error:
            raise UnavailableError(f"{url}: {str(error) or type(error).__name__}") from error
        finally:
            # A closing handshake would wait for a frozen gateway, and deliver queued bytes late.
            if socket is not None:
                socket.transport.abort()

    async def select_ready_successor(self) -> bool:
        """Makes the next failover go to a gateway that reaches the cluster, if there is one."""
        # The current URL may be that of a load balancer.
        for url in self._urls[1:] or self._urls:
            if await self._is_ready(url):
                self._urls[1:] = sorted(self._urls[1:], key=lambda other: other != url)
                return True
        return False

    async def _is_ready(self, url: str) -> bool:
        try:
            directory = self._tls_directory
            async with connect(
                f"{url}/ready",
                ssl=None if directory is None else _load_tls(Path(directory))[0],
                proxy=None,
                open_timeout=self._response_timeout,
            ):
                return False
        except InvalidStatus as answer:
            return answer.response.status_code == HTTPStatus.OK
        except (OSError, EOFError, WebSocketException):
            return False

    def record_progress(self) -> None:
        self._has_progressed = True
        self._failure_count = 0
        self._stall_time = math.inf

    def record_stall(self, start_time: float) -> None:
        """Starts `retry_timeout`, unless it is running."""
        self._stall_time = min(self._stall_time, start_time)

    def compute_operation_deadline(self, start_time: float) -> float:
        """An operation that needs the cluster may take longer than a pong."""
        return self._limit_deadline(start_time, start_time + 3 * self._response_timeout)

    def _limit_deadline(self, start_time: float, deadline: float) -> float:
        retry_deadline = self._stall_time + self._retry_timeout
        return max(start_time + self._response_timeout, min(deadline, retry_deadline))

    @asynccontextmanager
    async def _limit_wait(
        self, url: str, compute_deadline: Callable[[float], float]
    ) -> AsyncIterator[None]:
        """Waits longer while the gateway answers other streams slowly.

        After a failover it opens many streams at once, and abandoned attempts add to its load.
        """
        loop = asyncio.get_running_loop()
        start_time = time.monotonic()
        timer: asyncio.TimerHandle

        def check_deadline() -> None:
            nonlocal timer
            deadline = max(compute_deadline(start_time), _overload_end_times.get(url, 0))
            remaining_seconds = self._limit_deadline(start_time, deadline) - time.monotonic()
            if remaining_seconds > 0:
                timer = loop.call_later(remaining_seconds, check_deadline)
            else:
                timeout.reschedule(loop.time())

        async with asyncio.timeout(None) as timeout:
            timer = loop.call_later(self._response_timeout, check_deadline)
            try:
                yield
            finally:
                timer.cancel()
        end_time = time.monotonic()
        _overload_end_times[url] = max(
            _overload_end_times.get(url, 0), end_time + (end_time - start_time)
        )

    async def fail_over(self, error: ChainFsError) -> None:
        """Selects the next gateway, and backs off after each has failed."""
        now = time.monotonic()
        self.record_stall(now)
        self._failure_count += 1
        round_count, gateway_index = divmod(self._failure_count - 1, len(self._urls))
        # Waiting helps an established stream, but would only hide a wrong certificate at the start.
        misconfigured = not self._has_progressed and isinstance(
            error.__cause__, ssl.SSLCertVerificationError
        )
        if round_count > 0 and misconfigured:
            raise error
        # A refusal costs no time, so each gateway gets an attempt. A silence gets one more.
        exhausted = round_count > 0 or (
            self._failure_count > 1 and isinstance(error.__cause__, TimeoutError)
        )
        if exhausted and now - self._stall_time >= self._retry_timeout:
            raise UnavailableError(
                f"no gateway served the stream within retry_timeout={self._retry_timeout} s; "
                f"the last error was {error}"
            ) from error
        level = logging.WARNING if round_count == 0 else logging.DEBUG
        _logger.log(level, "Reconnecting %s after %s", self._target, error)
        self._urls.append(self._urls.pop(0))
        if round_count > 0 and gateway_index == 0:
            await asyncio.sleep(min(_MAX_BACKOFF_SECONDS, 0.1 * round_count) * random.random())

    def _convert_url(self, url: str) -> str:
        parts = urlsplit(url.strip())
        scheme = _WEBSOCKET_SCHEMES.get(parts.scheme)
        if scheme is None or not parts.hostname or parts.path.strip("/") or parts.port == 0:
            raise ValueError(f"url={url!r} must be http://HOST:PORT or https://HOST:PORT")
        if (scheme == "wss") != (self._tls_directory is not None):
            raise ValueError(f"url={url!r}: use https:// and tls_directory together")
        return f"{scheme}://{parts.netloc}"


def _load_tls(directory: Path) -> tuple[ssl.SSLContext, Revocations]:
    """Keeps the previous files while the current ones are invalid, as during a renewal."""
    directory = directory.absolute()
    revocations = load_revocations(directory)
    previous = _ssl_contexts.get(directory)
    try:
        contents = [(directory / name).read_bytes() for name in _TLS_FILE_NAMES]
        if previous is None or previous[0] != contents:
            _ssl_contexts[directory] = contents, _create_ssl_context(directory, revocations)
    except OSError as error:
        message = f"cannot load ca.pem, certificate.pem and key.pem of tls_directory={directory}"
        if previous is None:
            raise create_error("INVALID_ARGUMENT", f"{message}: {error}") from error
        _logger.warning("Keeping the previous files, as the process %s: %s", message, error)
    return _ssl_contexts[directory][1], revocations


def _create_ssl_context(directory: Path, revocations: Revocations) -> ssl.SSLContext:
    class CheckedSession(ssl.SSLObject):
        def do_handshake(self) -> None:
            super().do_handshake()
            revocations.check_certificate(get_peer_id(self))

    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
    context.sslobject_class = CheckedSession
    return context


def _decode_message(message: str | bytes) -> Message:
    if isinstance(message, bytes):
        return message
    fields: dict[str, Any] = json.loads(message)
    if error := fields.get("RemoteException"):
        raise create_error(error["code"], error["message"])
    return fields


def _convert_refusal(url: str, refusal: InvalidStatus) -> ChainFsError:
    try:
        error = json.loads(refusal.response.body)["RemoteException"]
        return create_error(error["code"], error["message"])
    except (ValueError, LookupError, TypeError):
        # A load balancer answers in its own format.
        return UnavailableError(f"{url}: {refusal}")
