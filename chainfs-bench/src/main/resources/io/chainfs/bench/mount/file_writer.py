"""Appends to one file as its standard input commands. See WriterProcess.java.

Arguments: the path, and "create" or "append".
"""

import os
import struct
import sys

SYNC = -1
CLOSE = -2


def send_result(result: int) -> None:
    """Report the length of the file, or a negated errno."""
    os.write(1, struct.pack(">q", result))


def main() -> None:
    flags = os.O_CREAT | os.O_EXCL if sys.argv[2] == "create" else os.O_APPEND
    try:
        descriptor = os.open(sys.argv[1], os.O_WRONLY | flags, 0o644)
        length = os.lseek(descriptor, 0, os.SEEK_END)
    except OSError as error:
        send_result(-(error.errno or 1))
        return
    send_result(length)
    # A write has no reply, so the next sync or close reports its error.
    error_number = 0
    while header := sys.stdin.buffer.read(4):
        (command,) = struct.unpack(">i", header)
        try:
            if command == SYNC:
                os.fdatasync(descriptor)
            elif command == CLOSE:
                os.close(descriptor)
            else:
                length += os.write(descriptor, sys.stdin.buffer.read(command))
        except OSError as error:
            error_number = error_number or error.errno or 1
        if command < 0:
            send_result(-error_number or length)


main()
