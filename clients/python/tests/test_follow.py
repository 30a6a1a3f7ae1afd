import asyncio
import json
import random
import signal
import subprocess
import sys
import threading
import time

import pytest
from conftest import TIMEOUT
from websockets.sync.server import serve

import chainfs
from chainfs import LogWriter, aio


def read_bytes(stream, byte_count):
    content = bytearray()
    while len(content) < byte_count:
        content += stream.poll(TIMEOUT)
    return content


def test_delivers_each_byte_once_while_gateways_fail(cluster, path):
    content = random.Random(2).randbytes(24 << 20)
    cluster.run("put", "-", path, input_bytes=content)
    with chainfs.follow(cluster.urls, path) as stream:
        received = read_bytes(stream, 1)
        for gateway in cluster.gateways:
            gateway.kill()
            gateway.start()
        received += read_bytes(stream, len(content) - len(received))
        assert received == content
        assert stream.poll(0.1) is None
        assert not stream.finished


def test_leaves_a_frozen_gateway(cluster, path):
    cluster.run("put", "-", path)
    cluster.gateways[1].kill()
    with chainfs.follow(cluster.urls, path, response_timeout=2) as stream:
        cluster.gateways[0].process.send_signal(signal.SIGSTOP)
        try:
            cluster.gateways[1].start()
            cluster.run("append", "-", path, input_bytes=b"new")
            assert read_bytes(stream, 3) == b"new"
        finally:
            cluster.gateways[0].kill()


def test_finishes_a_file_that_is_rotated_while_it_is_disconnected(cluster, path):
    cluster.run("put", "-", path, input_bytes=b"first,")
    stream = chainfs.follow(cluster.urls[0], path)
    assert read_bytes(stream, 6) == b"first,"
    cluster.gateways[0].kill()
    cluster.run("append", "-", path, input_bytes=b"last")
    for index in (1, 2):
        cluster.run("mv", path, f"{path}.{index}")
        cluster.run("put", "-", path, input_bytes=b"another, longer file")
    cluster.start_gateways()
    assert b"".join(stream) == b"last"


def test_position_continues_one_version(cluster, path):
    cluster.run("put", "-", path, input_bytes=b"one,")
    with chainfs.follow(cluster.urls, path) as stream:
        read_bytes(stream, 4)
        position = json.loads(json.dumps(stream.position))
    cluster.run("append", "-", path, input_bytes=b"two")
    with chainfs.follow(cluster.urls, path, position=position) as stream:
        assert read_bytes(stream, 3) == b"two"
    cluster.run("truncate", "--size", 5, path)
    with pytest.raises(chainfs.FileTruncatedError):
        chainfs.follow(cluster.urls, path, position=position)


def test_absent_and_deleted_files_are_errors(cluster, path):
    with pytest.raises(FileNotFoundError):
        chainfs.follow(cluster.urls, path)
    cluster.run("put", "-", path)
    stream = chainfs.follow(cluster.urls, path)
    cluster.run("rm", "--skip-trash", path)
    with pytest.raises(chainfs.FileTruncatedError):
        next(stream)


def test_close_ends_the_wait_of_another_thread(cluster, path):
    cluster.run("put", "-", path)
    stream = chainfs.follow(cluster.urls, path)
    threading.Timer(0.2, stream.close).start()
    assert list(stream) == []


def test_asyncio_follower_loses_nothing_when_canceled(cluster, path):
    async def follow_writer(writer):
        async with aio.follow(cluster.urls, path) as stream:
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(stream), 0.1)
            writer.write(b"record")
            assert await anext(stream) == b"record"

    with LogWriter(cluster.urls, path) as writer:
        asyncio.run(follow_writer(writer))


def test_reads_a_snapshot_of_an_open_log(cluster, path):
    with LogWriter(cluster.urls, f"{path}/log") as writer:
        writer.write(b"saved")
        writer.flush()
        cluster.run("snapshot", "create", path, "first")
    cluster.run("rm", "--skip-trash", f"{path}/log")
    with chainfs.follow(cluster.urls, f"{path}/.snapshot/first/log") as stream:
        assert read_bytes(stream, 5) == b"saved"


def test_does_not_end_at_the_exit_of_the_interpreter(cluster, path):
    program = """
import atexit, sys, chainfs
atexit.register(lambda: print(stream.finished))
stream = chainfs.follow(*sys.argv[1:])
"""
    cluster.run("put", "-", path)
    command = [sys.executable, "-c", program, cluster.urls[0], path]
    assert subprocess.check_output(command, timeout=TIMEOUT) == b"False\n"


def test_unreadable_file_fails_after_retry_timeout():
    def refuse_after_a_ping(connection):
        connection.send('{"file_id":1,"truncation_count":0}')
        time.sleep(0.7)
        connection.send('{"RemoteException":{"code":"BLOCK_UNAVAILABLE","message":""}}')

    with serve(refuse_after_a_ping, "127.0.0.1", 0) as server:
        threading.Thread(target=server.serve_forever).start()
        url = f"http://127.0.0.1:{server.socket.getsockname()[1]}"
        with (
            chainfs.follow(url, "/log", response_timeout=1, retry_timeout=1) as stream,
            pytest.raises(chainfs.UnavailableError, match="retry_timeout=1"),
        ):
            stream.poll(TIMEOUT)
