"""WebSocket connections to gateways, and the failover between them."""

import asyncio
import json
import logging
import os
import random
import ssl
import sys
import time
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any, TypedDict, Unpack
from urllib.parse import quote, urlencode, urlsplit

from websockets.asyncio.client import ClientConnection, connect
from websockets.exceptions import ConnectionClosed, InvalidStatus, WebSocketException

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


class ConnectionOptions(TypedDict, total=False):
    """The keyword arguments that every writer, follower and watch accepts."""

    tls_directory: str | os.PathLike[str] | None
    """Has ca.pem, certificate.pem and key.pem. Each connection reads them again."""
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

    def __init__(self, socket: ClientConnection, response_timeout: float) -> None:
        self.send = socket.send
        self._socket = socket
        self._response_timeout = response_timeout
        self._pong: asyncio.Future[float] | None = None
        # An operation that needs the cluster may take longer than a pong.
        self.operation_timeout = 3 * response_timeout

    async def receive_first(self) -> Message:
        """Sends no ping, because a gateway does not read while it opens a file."""
        async with asyncio.timeout(self.operation_timeout):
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
        self._first_failure_time = 0.0

    @asynccontextmanager
    async def connect(self, query: Query) -> AsyncIterator[Connection]:
        """Connects to the current gateway. Network errors in the body become `UnavailableError`."""
        url = self._urls[0]
        user_query = {} if self._user is None else {"user.name": self._user}
        ssl_context = self._load_ssl_context()
        socket = None
        try:
            socket = await connect(
                f"{url}{self._target}?{urlencode({**query, **user_query})}",
                ssl=ssl_context,
                proxy=None,
                compression=None,
                open_timeout=self._response_timeout,
                ping_interval=None,
                max_size=_MAX_MESSAGE_BYTES,
                # Callers bound their data. A send that waited could not time out its ping.
                write_limit=sys.maxsize,
            )
            yield Connection(socket, self._response_timeout)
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

    def record_progress(self) -> None:
        self._has_progressed = True
        self._failure_count = 0

    async def fail_over(self, error: ChainFsError) -> None:
        """Selects the next gateway, and backs off after each has failed."""
        now = time.monotonic()
        if self._failure_count == 0:
            self._first_failure_time = now
        self._failure_count += 1
        round_count, gateway_index = divmod(self._failure_count - 1, len(self._urls))
        # Waiting helps an established stream, but would only hide a wrong certificate at the start.
        misconfigured = not self._has_progressed and isinstance(
            error.__cause__, ssl.SSLCertVerificationError
        )
        if round_count > 0 and misconfigured:
            raise error
        if round_count > 0 and now - self._first_failure_time >= self._retry_timeout:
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

    def _load_ssl_context(self) -> ssl.SSLContext | None:
        if self._tls_directory is None:
            return None
        directory = Path(self._tls_directory)
        try:
            context = ssl.create_default_context(cafile=directory / "ca.pem")
            context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
        except OSError as error:
            raise create_error(
                "INVALID_ARGUMENT",
                f"cannot load ca.pem, certificate.pem and key.pem of tls_directory={directory}: "
                f"{error}",
            ) from error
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
