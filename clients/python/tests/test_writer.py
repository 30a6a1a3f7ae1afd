import asyncio
import random
import signal
import socket
import subprocess
import sys
import threading
import types
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest
from conftest import TIMEOUT, wait_until
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect
from websockets.sync.server import serve

import chainfs
from chainfs import LogWriter, aio


@pytest.fixture(autouse=True)
def keep_url_order(monkeypatch):
    monkeypatch.setattr(random.SystemRandom, "shuffle", lambda self, urls: None)


def test_appends_to_an_existing_file_with_any_name(cluster, path):
    path += "/a b+%41?#;é"
    with LogWriter(cluster.urls, path) as writer:
        assert writer.write(b"one,") == 4
        assert writer.flush() == 4
        assert cluster.read_file(path) == b"one,"
    with LogWriter(cluster.urls[0], path) as writer:
        assert writer.flush() == 4
        writer.write(memoryview(b"two"))
        writer.write(b"")
    assert cluster.read_file(path) == b"one,two"
    assert not cluster.is_open(path)
    writer.close()
    with pytest.raises(ValueError, match="is closed"):
        writer.write(b"late")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
def test_stores_each_record_once_while_gateways_fail(cluster, path, signal_number):
    stopped = threading.Event()
    writer = LogWriter(cluster.urls, path, buffer_size=1 << 18, response_timeout=2)

    def write_records(seed):
        generator = random.Random(seed)
        records = []
        while not stopped.wait(0.002):
            records.append(b"%d:%d:%s" % (seed, len(records), b"x" * generator.randrange(3000)))
            writer.write(records[-1] + b"\n")
            if generator.random() < 0.05:
                minimum_length = writer.length
                assert writer.flush() >= minimum_length
        return records

    def wait_for_progress():
        length = writer.length
        wait_until(lambda: writer.durable_length > length + 100_000)

    with ThreadPoolExecutor() as executor:
        results = [executor.submit(write_records, seed) for seed in range(3)]
        try:
            for gateway in cluster.gateways:
                cluster.start_gateways()
                wait_for_progress()
                gateway.process.send_signal(signal_number)
                wait_for_progress()
                # A thawed gateway must not store the bytes that it still holds.
                gateway.process.send_signal(signal.SIGCONT)
                wait_for_progress()
                gateway.kill()
        finally:
            stopped.set()
    writer.close()
    lines = cluster.read_file(path).splitlines()
    assert len(lines) == sum(len(result.result()) for result in results)
    for seed, result in enumerate(results):
        assert [line for line in lines if line.startswith(b"%d:" % seed)] == result.result()


def test_flush_waits_for_a_gateway(cluster, path):
    with LogWriter(cluster.urls, path) as writer:
        cluster.kill_gateways()
        content = random.Random(1).randbytes(20 << 20)
        writer.write(content)
        flush = writer.start_flush()
        with pytest.raises(TimeoutError):
            flush.result(0.5)
        cluster.gateways[1].start()
        assert flush.result(TIMEOUT) == len(content)
    assert cluster.read_file(path) == content


def test_resumes_a_renamed_file(cluster, path):
    with LogWriter(cluster.urls, path) as writer:
        writer.write(b"one,")
        writer.flush()
        cluster.run("mv", path, f"{path}.1")
        cluster.run("put", "-", path, input_bytes=b"successor")
        cluster.gateways[0].kill()
        writer.write(b"two")
    assert cluster.read_file(f"{path}.1") == b"one,two"
    assert cluster.read_file(path) == b"successor"


def test_takeover_fences_the_first_writer(cluster, path):
    first = LogWriter(cluster.urls, path)
    first.write(b"first,")
    first.flush()
    with pytest.raises(chainfs.LeaseHeldError):
        LogWriter(cluster.urls, path)
    with LogWriter(cluster.urls[1], path, take_over=True) as second:
        assert second.length == 6
        first.write(b"fenced")
        for call in (first.flush, lambda: first.write(b"late"), first.close):
            with pytest.raises(chainfs.LeaseLostError):
                call()
        second.write(b"second")
    assert cluster.read_file(path) == b"first,second"


@pytest.mark.parametrize("command", ["recover-lease", "rm"])
def test_stops_when_fenced_while_disconnected(cluster, path, command):
    writer = LogWriter(cluster.urls[0], path)
    writer.write(b"first")
    writer.flush()
    cluster.gateways[0].kill()
    cluster.run(command, path)
    writer.write(b"fenced")
    cluster.start_gateways()
    with pytest.raises(chainfs.LeaseLostError):
        writer.close()
    if command != "rm":
        assert cluster.read_file(path) == b"first"


def test_survives_the_loss_of_its_first_answer(cluster, path):
    gateway = cluster.gateways[0]

    def open_file_and_kill_gateway(connection):
        with connect(f"ws://127.0.0.1:{gateway.port}{connection.request.path}") as upstream:
            upstream.recv()
            gateway.kill()

    with serve(open_file_and_kill_gateway, "127.0.0.1", 0) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        urls = [f"http://127.0.0.1:{proxy.socket.getsockname()[1]}", cluster.urls[1]]
        with LogWriter(urls, path) as writer:
            writer.write(b"record")
    assert gateway.process is None
    assert cluster.read_file(path) == b"record"


def test_adopts_the_lease_of_an_attempt_whose_handshake_was_lost(cluster, path):
    cluster.run("mkdir", path)
    cluster.run("put", "-", f"{path}/log", input_bytes=b"old,")
    with ExitStack() as stack:

        def open_file_and_refuse(connection, request):
            url = f"ws://127.0.0.1:{cluster.gateways[0].port}{request.path}"
            stack.enter_context(connect(url)).recv()
            return connection.respond(502, "")

        events = stack.enter_context(chainfs.watch(cluster.urls, path))
        proxy = stack.enter_context(
            serve(print, "127.0.0.1", 0, process_request=open_file_and_refuse)
        )
        threading.Thread(target=proxy.serve_forever).start()
        urls = [f"http://127.0.0.1:{proxy.socket.getsockname()[1]}", cluster.urls[1]]
        with LogWriter(urls, f"{path}/log") as writer:
            writer.write(b"new")
        event = events.poll(TIMEOUT)
        assert (event.type, event.length) == ("close", 7)


def test_gateway_restart_does_not_report_the_log_as_complete(cluster, path):
    with (
        LogWriter(cluster.urls[0], f"{path}/log") as writer,
        chainfs.watch(cluster.urls[1], path) as events,
    ):
        writer.write(b"one,")
        writer.flush()
        cluster.gateways[0].process.terminate()
        cluster.gateways[0].process.wait()
        assert cluster.is_open(f"{path}/log")
        cluster.gateways[0].kill()
        cluster.gateways[0].start()
        writer.write(b"two")
        writer.close()
        event = events.poll(TIMEOUT)
        assert (event.type, event.length) == ("close", 7)


def test_retry_timeout_does_not_wait_for_every_silent_gateway():
    connections = []

    def discard_records(connection):
        connections.append(connection)
        connection.send('{"durable_length":0}')
        with suppress(ConnectionClosed):
            for _ in connection:
                pass

    with serve(discard_records, "127.0.0.1", 0) as server:
        threading.Thread(target=server.serve_forever).start()
        urls = [f"http://127.0.0.1:{server.socket.getsockname()[1]}"] * 8
        writer = LogWriter(urls, "/log", response_timeout=1, retry_timeout=1)
        writer.write(b"record")
        with pytest.raises(chainfs.UnavailableError, match="retry_timeout=1"):
            writer.close()
    assert len(connections) <= 2


def test_leaves_a_gateway_that_answers_only_pings(cluster, path):
    def discard_records(connection):
        with connect(f"ws://127.0.0.1:{cluster.gateways[0].port}{connection.request.path}") as up:
            connection.send(up.recv())
            connection.send(up.recv())
            for _ in connection:
                pass

    with serve(discard_records, "127.0.0.1", 0) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        urls = [f"http://127.0.0.1:{proxy.socket.getsockname()[1]}", cluster.urls[1]]
        with LogWriter(urls, path, response_timeout=1) as writer:
            writer.write(b"record")
    assert cluster.read_file(path) == b"record"


def test_leaves_a_gateway_that_is_not_ready(cluster, path):
    def warn_and_stay(connection):
        with connect(f"ws://127.0.0.1:{cluster.gateways[0].port}{connection.request.path}") as up:
            connection.send(up.recv())
            connection.send(up.recv())
            connection.send('{"durable_length":0,"ready":false}')
            with suppress(ConnectionClosed):
                connection.recv()
            disconnected.set()

    disconnected = threading.Event()
    with serve(warn_and_stay, "127.0.0.1", 0) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        urls = [f"http://127.0.0.1:{proxy.socket.getsockname()[1]}", cluster.urls[1]]
        with LogWriter(urls, path) as writer:
            assert disconnected.wait(TIMEOUT)
            writer.write(b"record")
    assert cluster.read_file(path) == b"record"


def test_rolls_between_whole_records(cluster, path):
    records = [b"%05d\n" % index for index in range(2000)]
    with LogWriter(cluster.urls, f"{path}/0") as writer, ThreadPoolExecutor() as executor:
        with LogWriter(cluster.urls, f"{path}/held"), pytest.raises(chainfs.LeaseHeldError):
            writer.roll(f"{path}/held")
        written = executor.submit(lambda: [(writer.write(r), writer.flush()) for r in records])
        for index in range(1, 4):
            wait_until(lambda: writer.length > 0 or written.done())
            writer.roll(f"{path}/{index}")
        written.result()
        assert writer.path == f"{path}/3"
        assert not cluster.is_open(f"{path}/2")
    assert b"".join(cluster.read_file(f"{path}/{i}") for i in range(4)) == b"".join(records)


def test_asyncio_writer_pipelines_and_cancels(cluster, path):
    async def write_records():
        async with aio.LogWriter(cluster.urls, path, buffer_size=400) as writer:
            cluster.kill_gateways()
            flushes = []
            for index in range(100):
                await writer.write(b"%03d," % index)
                flushes.append(writer.flush())
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(writer.write(b"canceled"), 0.2)
            flushes.pop().cancel()
            await asyncio.to_thread(cluster.gateways[1].start)
            for index, length in enumerate(await asyncio.gather(*flushes)):
                assert length >= 4 * (index + 1)

    asyncio.run(write_records())
    assert cluster.read_file(path) == b"".join(b"%03d," % index for index in range(100))


def test_asyncio_writer_is_closed_with_its_event_loop(cluster, path):
    content = random.Random(1).randbytes(5 << 20)

    async def write_content():
        await (await aio.LogWriter(cluster.urls, path)).write(content)

    asyncio.run(write_content())
    assert cluster.read_file(path) == content
    assert not cluster.is_open(path)


def test_canceled_roll_leaves_the_writer_open(cluster, path):
    async def write_records():
        async with aio.LogWriter(cluster.urls, f"{path}/0") as writer:
            await writer.write(b"first")
            roll = asyncio.create_task(writer.roll(f"{path}/1"))
            # An empty append is refused once the predecessor is closing.
            while writer._get_file().try_append(b"") and not roll.done():  # noqa: ASYNC110
                await asyncio.sleep(0)
            assert roll.cancel()
            with pytest.raises(asyncio.CancelledError):
                await roll
            await writer.write(b"second")

    asyncio.run(write_records())
    assert [cluster.read_file(f"{path}/{index}") for index in range(2)] == [b"first", b"second"]


def test_closes_at_exit_and_leaves_a_child_process_independent(cluster, path):
    program = """
import os, sys, chainfs
url, path = sys.argv[1:]
writer = chainfs.LogWriter(url, path)
if os.fork() == 0:
    try:
        writer.write(b"inherited")
    except RuntimeError:
        chainfs.LogWriter(url, path + ".child").write(b"child")
    sys.exit()
os.wait()
writer.write(b"parent")
"""
    subprocess.run([sys.executable, "-c", program, cluster.urls[0], path], check=True)
    assert cluster.read_file(path) == b"parent"
    assert cluster.read_file(f"{path}.child") == b"child"


def run_program(program, *arguments):
    subprocess.run([sys.executable, "-c", program, *arguments], check=True, timeout=TIMEOUT)


def test_closes_at_the_exit_of_a_forked_worker(cluster, path):
    program = """
import multiprocessing, sys, threading, chainfs
def write_late(writer):
    threading.main_thread().join()
    writer.write(b"late")
def run_worker():
    writer = chainfs.LogWriter(*sys.argv[1:])
    writer.write(b"early,")
    threading.Thread(target=write_late, args=(writer,)).start()
multiprocessing.get_context("fork").Process(target=run_worker).start()
"""
    run_program(program, cluster.urls[0], path)
    assert cluster.read_file(path) == b"early,late"
    assert not cluster.is_open(path)


def test_closes_a_writer_that_a_fork_hook_has_opened(cluster, path):
    program = """
import multiprocessing, os, sys, chainfs
writers = []
os.register_at_fork(after_in_child=lambda: writers.append(chainfs.LogWriter(*sys.argv[1:])))
multiprocessing.get_context("fork").Process(target=lambda: writers[0].write(b"record")).start()
"""
    run_program(program, cluster.urls[0], path)
    assert cluster.read_file(path) == b"record"
    assert not cluster.is_open(path)


def test_resolves_a_host_name_after_the_main_thread_has_returned(cluster, path):
    program = """
import concurrent.futures.thread, sys, threading, chainfs
url, path = sys.argv[1:]
writer = chainfs.LogWriter(url, path + "/0")
def write_late():
    threading.main_thread().join()
    writer.roll(path + "/1")
    writer.write(b"late")
threading.Thread(target=write_late).start()
"""
    run_program(program, cluster.urls[0].replace("127.0.0.1", "localhost"), path)
    assert cluster.read_file(f"{path}/1") == b"late"


def test_signal_handler_may_roll_at_any_line_of_a_write_or_flush(cluster, path):
    program = """
import itertools, sys, chainfs
url, path = sys.argv[1:]
writer = chainfs.LogWriter(url, path + "/0")
for index in itertools.count(1):
    line_numbers = itertools.count(1)
    def interrupt(frame, event, argument):
        if event == "line" and next(line_numbers) == index:
            writer.start_flush().result()
            writer.roll(f"{path}/{index}")
        return interrupt if frame.f_code.co_name in ("try_append", "add_flush") else None
    sys.settrace(interrupt)
    writer.write(b"%d," % index)
    writer.flush()
    sys.settrace(None)
    if writer.path != f"{path}/{index}":
        break
"""
    run_program(program, cluster.urls[0], path)
    count = len(cluster.run("ls", path).splitlines())
    assert count > 10
    content = cluster.run("cat", *(f"{path}/{index}" for index in range(count)))
    assert content == b"".join(b"%d," % index for index in range(1, count + 1))


def test_signal_handler_may_join_a_writing_thread_at_any_line(cluster, path):
    program = """
import itertools, sys, threading, chainfs
writer = chainfs.LogWriter(*sys.argv[1:])
def write_record():
    writer.write(b"thread,")
    assert writer.flush() == writer.length
for index in itertools.count(1):
    line_numbers = itertools.count(1)
    def interrupt(frame, event, argument):
        if event == "line" and next(line_numbers) == index:
            thread = threading.Thread(target=write_record)
            thread.start()
            thread.join()
        return interrupt if frame.f_code.co_name in ("try_append", "add_flush", "length") else None
    length = writer.length
    sys.settrace(interrupt)
    writer.write(b"main,")
    durable_length = writer.flush()
    sys.settrace(None)
    assert durable_length >= length + len(b"main,")
    if next(line_numbers) <= index:
        break
"""
    run_program(program, cluster.urls[0], path)
    content = cluster.read_file(path)
    assert content.count(b"main,") > content.count(b"thread,") > 10


def test_reports_a_refusal_at_once(cluster, path):
    cluster.run("mkdir", path)
    with pytest.raises(chainfs.ChainFsError) as refusal:
        LogWriter(cluster.urls, path)
    assert refusal.value.code == "IS_A_DIRECTORY"


def test_refuses_python_3_13_without_the_gil(monkeypatch):
    interpreter = types.SimpleNamespace(version_info=(3, 13), _is_gil_enabled=lambda: False)
    monkeypatch.setattr("chainfs._writer.sys", interpreter)
    with pytest.raises(RuntimeError, match="PYTHON_GIL=1"):
        LogWriter("http://127.0.0.1:1", "/log", buffer_size=0)


def test_gives_up_after_retry_timeout():
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        with pytest.raises(chainfs.UnavailableError, match=r"retry_timeout=0\.2"):
            LogWriter(f"http://127.0.0.1:{unused.getsockname()[1]}", "/log", retry_timeout=0.2)


@pytest.mark.parametrize(
    ("suffix", "options", "message"),
    [
        ("/webhdfs/v1", {}, "must be http://HOST:PORT"),
        ("", {"tls_directory": "tls"}, "together"),
        ("", {"buffer_size": 0}, "buffer_size=0"),
        ("", {"response_timeout": 0}, "response_timeout=0"),
        ("", {"takeover": True}, "takeover"),
    ],
)
def test_refuses_bad_arguments(cluster, path, suffix, options, message):
    with pytest.raises((ValueError, TypeError), match=message):
        LogWriter(cluster.urls[0] + suffix, path, **options)
