"""Prints one ChainFS log file, each byte once, through a gateway.

Usage: python follow_log.py ws://127.0.0.1:9870/stream/v1/logs/events
Requires the package websockets. Exits with status 0 once the file is closed, renamed and fully
printed, and with status 1 if it is absent, truncated or deleted. It does not continue with the next
file at the path, because the log may have been rotated more than once meanwhile.
"""

import json
import sys
import time

from websockets.exceptions import WebSocketException
from websockets.sync.client import connect

TEMPORARY_ERROR_CODES = {"UNAVAILABLE", "TIMEOUT", "OVERLOADED", "BLOCK_UNAVAILABLE"}


def follow_file(url: str) -> None:
    """Returns when the file is complete and has been renamed."""
    offset = 0
    # An offset alone would continue in whichever file has the path after a reconnection.
    version_query = ""
    while True:
        try:
            with connect(f"{url}?op=FOLLOW&events=true&offset={offset}{version_query}") as socket:
                for message in socket:
                    if isinstance(message, bytes):
                        sys.stdout.buffer.write(message)
                        sys.stdout.buffer.flush()
                        offset += len(message)
                        continue
                    event = json.loads(message)
                    if "file_id" in event:
                        version_query = f"&fileid={event['file_id']}&truncationcount={event['truncation_count']}"
                    elif error := event.get("RemoteException"):
                        if error["code"] == "FILE_NOT_FOUND" and version_query:
                            print(error["message"], file=sys.stderr)
                            return
                        if error["code"] not in TEMPORARY_ERROR_CODES:
                            sys.exit(f"{error['code']}: {error['message']}")
        except BrokenPipeError:
            raise
        except (OSError, WebSocketException) as error:
            print(f"reconnecting: {error}", file=sys.stderr)
        time.sleep(0.2)


if __name__ == "__main__":
    follow_file(sys.argv[1])
