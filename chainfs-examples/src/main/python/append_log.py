"""Appends the lines of standard input to a ChainFS file, each exactly once, through a gateway.

Usage: python append_log.py ws://127.0.0.1:9870/stream/v1/logs/events
Requires the package websockets.
"""

import json
import sys
import time

from websockets.exceptions import WebSocketException
from websockets.sync.client import ClientConnection, connect

RETRY_TIMEOUT_SECONDS = 60


def receive_durable_length(socket: ClientConnection) -> int:
    message = json.loads(socket.recv())
    if "RemoteException" in message:
        raise RuntimeError(message["RemoteException"]["message"])
    return int(message["durable_length"])


def append_lines(url: str) -> None:
    query = "op=APPEND"
    deadline = time.monotonic()
    record = sys.stdin.buffer.readline()
    while record:
        try:
            with connect(f"{url}?{query}") as socket:
                offset = receive_durable_length(socket)
                while record:
                    # After a lost connection, the gateway skips what it has stored of this record.
                    query = f"op=APPEND&offset={offset}&recover=true"
                    deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
                    socket.send(record)
                    offset += len(record)
                    while receive_durable_length(socket) < offset:
                        pass
                    print(offset, flush=True)
                    record = sys.stdin.buffer.readline()
        except (OSError, WebSocketException):
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


if __name__ == "__main__":
    append_lines(sys.argv[1])
