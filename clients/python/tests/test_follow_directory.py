import asyncio
import json
import random
import signal
import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest
from conftest import TIMEOUT, wait_until
from hypothesis import given, settings
from hypothesis import strategies as st
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect

import chainfs
from chainfs import LogWriter, aio


class Consumer:
    def __init__(self):
        self.contents_by_file_id = defaultdict(bytearray)
        self.byte_count = 0

    def read_until(self, stream, byte_count):
        while self.byte_count < byte_count:
            chunk = stream.poll(TIMEOUT)
            content = self.contents_by_file_id[chunk.file_id]
            assert chunk.offset == len(content)
            content += chunk.data
            self.byte_count += len(chunk.data)

    def list_contents(self):
        return sorted(self.contents_by_file_id.values())


def test_delivers_every_log_once_while_logs_roll_and_gateways_fail(cluster, path):
    large_content = random.Random(3).randbytes(3 << 20)
    cluster.run("put", "-", f"{path}/existing", input_bytes=large_content)
    stopped = threading.Event()

    def write_logs(seed):
        generator = random.Random(seed)
        contents = [b""]
        with LogWriter(cluster.urls, f"{path}/{seed % 2}/é{seed}.0") as writer:
            while not stopped.wait(0.02):
                if contents[-1] and generator.random() < 0.05:
                    writer.roll(f"{path}/{seed % 2}/é{seed}.{len(contents)}")
                    contents.append(b"")
                record = generator.randbytes(generator.randrange(1, 600))
                contents[-1] += record
                writer.write(record)
        return contents

    consumer = Consumer()
    with chainfs.follow_directory(cluster.urls, path) as stream, ThreadPoolExecutor(8) as executor:
        results = [executor.submit(write_logs, seed) for seed in range(8)]
        try:
            consumer.read_until(stream, len(large_content) + 50_000)
            for gateway in cluster.gateways:
                gateway.kill()
                gateway.start()
                consumer.read_until(stream, consumer.byte_count + 50_000)
        finally:
            stopped.set()
        expected = [large_content, *(content for r in results for content in r.result())]
        consumer.read_until(stream, sum(map(len, expected)))
        assert consumer.list_contents() == sorted(expected)
        assert stream.poll(0.2) is None


def test_continues_from_a_stored_position_after_rotations(cluster, path):
    consumer = Consumer()
    cluster.run("put", "-", f"{path}/a", input_bytes=b"a1")
    cluster.run("put", "-", f"{path}/b", input_bytes=b"b1")
    with chainfs.follow_directory(cluster.urls, path) as stream:
        consumer.read_until(stream, 4)
        position = json.loads(json.dumps(stream.position))
    for name, destination in (("a", f"{path}/a.1"), ("b", f"{path}-archive")):
        cluster.run("append", "-", f"{path}/{name}", input_bytes=name.encode() + b"2")
        cluster.run("mv", f"{path}/{name}", destination)
    cluster.run("put", "-", f"{path}/a", input_bytes=b"new")
    with chainfs.follow_directory(cluster.urls, path, position=position) as stream:
        consumer.read_until(stream, 11)
        assert stream.poll(0.2) is None
    assert consumer.list_contents() == [b"a1a2", b"b1b2", b"new"]


@pytest.mark.parametrize("command", [("truncate", "--size", 2), ("rm", "--skip-trash")])
def test_reports_missing_bytes(cluster, path, command):
    cluster.run("put", "-", f"{path}/log", input_bytes=b"seen")
    with chainfs.follow_directory(cluster.urls, path) as stream:
        file_id = stream.poll(TIMEOUT).file_id
        position = stream.position
    cluster.run("append", "-", f"{path}/log", input_bytes=b"missed")
    cluster.run(*command, f"{path}/log")
    with (
        chainfs.follow_directory(cluster.urls, path, position=position) as stream,
        pytest.raises(chainfs.FileTruncatedError, match="offset=4"),
    ):
        stream.poll(TIMEOUT)

    async def read_gap():
        gap = asyncio.Future()
        async with aio.follow_directory(
            cluster.urls, path, position=position, on_gap=gap.set_result
        ) as stream:
            while not gap.done():
                await stream.poll(0.05)
        return gap.result()

    gap = asyncio.run(asyncio.wait_for(read_gap(), TIMEOUT))
    assert (gap.file_id, gap.offset) == (file_id, 4)


def test_delivers_a_file_that_passed_through_the_tree_during_a_disconnection(cluster, path):
    cluster.run("mkdir", path)
    with chainfs.follow_directory(cluster.urls, path) as stream:
        cluster.kill_gateways()
        cluster.run("put", "-", f"{path}/log", input_bytes=b"rotated")
        cluster.run("mv", f"{path}/log", f"{path}-archive")
        cluster.start_gateways()
        assert stream.poll(TIMEOUT).data == b"rotated"


@pytest.mark.parametrize("deleted", ["directory/log", "directory"])
def test_deletion_of_a_delivered_file_is_no_gap(cluster, path, deleted):
    cluster.run("put", "-", f"{path}/directory/log", input_bytes=b"seen")
    with chainfs.follow_directory(cluster.urls, path) as stream:
        assert stream.poll(TIMEOUT).data == b"seen"
        wait_until(lambda: stream.poll(0) is None and stream.position.files[0].closed)
        position = stream.position
    cluster.run("rm", "-r", "--skip-trash", f"{path}/{deleted}")
    with chainfs.follow_directory(cluster.urls, path, position=position) as stream:
        wait_until(lambda: stream.poll(0) is None and not stream.position.files)


def test_unread_log_in_the_trash_is_one_gap_and_continues_after_its_restore(cluster, path):
    cluster.run("put", "-", f"{path}/first", input_bytes=b"seen")
    with chainfs.follow_directory(cluster.urls, path) as stream:
        assert stream.poll(TIMEOUT).data == b"seen"
        wait_until(lambda: stream.poll(0) is None and "new" not in stream.position.cursor)
        position = stream.position
    cluster.run("put", "-", f"{path}/unread", input_bytes=b"unread")
    cluster.run("rm", f"{path}/unread")
    with chainfs.follow_directory(cluster.urls, path, position=position) as stream:
        with pytest.raises(chainfs.FileTruncatedError, match=f"{path}/unread from offset=0"):
            stream.poll(TIMEOUT)
        position = stream.position
    with chainfs.follow_directory(cluster.urls, path, position=position) as stream:
        cluster.run("put", "-", f"{path}/later", input_bytes=b"later")
        assert stream.poll(TIMEOUT).data == b"later"
        cluster.run("trash", "restore", f"{path}/unread")
        assert stream.poll(TIMEOUT).data == b"unread"


def test_continues_while_the_directory_is_absent(cluster, path):
    cluster.run("put", "-", f"{path}/log", input_bytes=b"old")
    with chainfs.follow_directory(cluster.urls, path) as stream:
        assert stream.poll(TIMEOUT).data == b"old"
        wait_until(lambda: stream.poll(0) is None and "new" not in stream.position.cursor)
        position = stream.position
    cluster.run("mv", path, f"{path}-old")
    with chainfs.follow_directory(cluster.urls, path, position=position) as stream:
        cluster.run("put", "-", f"{path}/log", input_bytes=b"new")
        assert stream.poll(TIMEOUT).data == b"new"


def test_reports_an_expired_cursor_and_continues(cluster, path):
    cluster.run("put", "-", f"{path}/log", input_bytes=b"data")
    with chainfs.follow_directory(cluster.urls, path, position=("0" * 32, [])) as stream:
        with pytest.raises(chainfs.FileTruncatedError, match="whole files"):
            stream.poll(TIMEOUT)
        assert stream.poll(TIMEOUT).data == b"data"


def connect_directory(cluster, path):
    return connect(f"ws://127.0.0.1:{cluster.gateways[0].port}/stream/v1{path}?op=FOLLOWDIRECTORY")


def test_gateway_limits_the_followers(cluster, path):
    cluster.run("mkdir", path)
    cluster.kill_gateways()
    cluster.start_gateways()
    with ExitStack() as stack:
        followers = []
        for _ in range(5):
            socket = stack.enter_context(connect_directory(cluster, path))
            with suppress(ConnectionClosed):
                socket.send("start")
            if "OVERLOADED" in socket.recv(TIMEOUT):
                break
            followers.append(socket)
        # One for each 64 MiB of the heap, of which some collectors report a little less.
        assert len(followers) in (3, 4)
        followers[0].close()
        with chainfs.follow_directory(cluster.urls[0], path) as stream:
            cluster.run("put", "-", f"{path}/log", input_bytes=b"data")
            assert stream.poll(TIMEOUT).data == b"data"


@pytest.mark.parametrize(("count", "expected"), [(100_000, '"start"'), (100_001, "LIMIT_EXCEEDED")])
def test_gateway_limits_the_positions(cluster, path, count, expected):
    cluster.run("mkdir", path)
    with connect_directory(cluster, path) as socket:
        for index in range(count):
            socket.send(f"{(1 << 40) + index} 0 0")
        if count == 100_000:
            socket.send("start")
        assert expected in socket.recv(TIMEOUT)


def test_gateway_accepts_a_further_position_for_each_file_of_the_tree(cluster, path):
    cluster.run("put", "-", f"{path}/log", input_bytes=b"data")
    with connect_directory(cluster, path) as socket:
        for index in range(100_002):
            socket.send(f"{(1 << 40) + index} 0 0")
        assert "accepts 100001 positions" in socket.recv(TIMEOUT)


def test_refuses_an_absent_directory(cluster, path):
    with pytest.raises(FileNotFoundError):
        chainfs.follow_directory(cluster.urls, path)


def test_gateway_accepts_exactly_the_valid_positions(cluster, path):
    cluster.run("mkdir", path)
    numbers = st.sampled_from([-2, -1, 0, 1 << 40, (1 << 63) - 1, 1 << 63])

    @settings(derandomize=True, database=None, deadline=None, max_examples=60)
    @given(st.lists(numbers | st.just("x"), min_size=2, max_size=4))
    def check_position(fields):
        valid = len(fields) == 3 and all(
            field != "x" and minimum <= field < 1 << 63
            for field, minimum in zip(fields, (1, 0, -1), strict=True)
        )
        with connect_directory(cluster, path) as socket:
            socket.send(" ".join(map(str, fields)))
            if valid:
                socket.send("start")
            assert ('"start"' if valid else "INVALID_ARGUMENT") in socket.recv(TIMEOUT)

    check_position()


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_delivers_a_rotated_log_across_its_writers_failover(cluster, path, signal_number):
    with (
        LogWriter(cluster.urls[0], f"{path}/log") as writer,
        chainfs.follow_directory(cluster.urls[1], path) as stream,
        chainfs.follow(cluster.urls[1], f"{path}/log") as file_stream,
    ):
        writer.write(b"first")
        assert stream.poll(TIMEOUT).data == file_stream.poll(TIMEOUT) == b"first"
        cluster.run("mv", f"{path}/log", f"{path}-archive")
        cluster.gateways[0].process.send_signal(signal_number)
        cluster.gateways[0].process.wait()
        cluster.gateways[0].kill()
        cluster.gateways[0].start()
        writer.write(b"second")
        writer.flush()
        assert stream.poll(TIMEOUT).data == file_stream.poll(TIMEOUT) == b"second"
        writer.close()
        assert list(file_stream) == []
        wait_until(lambda: stream.poll(0) is None and not stream.position.files)
