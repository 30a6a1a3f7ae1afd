import asyncio

import pytest
from conftest import TIMEOUT
from websockets.exceptions import InvalidStatus
from websockets.sync.client import connect

import chainfs
from chainfs import LogWriter, aio


def test_reports_each_kind_of_event_and_continues_from_a_cursor(cluster, path):
    cluster.run("mkdir", path)
    with chainfs.watch(cluster.urls, path) as stream:
        start_cursor = stream.position
        with LogWriter(cluster.urls, f"{path}/é") as writer:
            writer.write(b"record")
        cluster.run("mv", f"{path}/é", f"{path}/b")
        cluster.run("truncate", "--size", 2, f"{path}/b")
        cluster.run("rm", "--skip-trash", f"{path}/b")
        events = [stream.poll(TIMEOUT) for _ in range(5)]
        assert stream.poll(0.1) is None
    assert [(event.type, event.path, event.destination) for event in events] == [
        ("create", f"{path}/é", None),
        ("close", f"{path}/é", None),
        ("rename", f"{path}/é", f"{path}/b"),
        ("truncate", f"{path}/b", None),
        ("delete", f"{path}/b", None),
    ]
    assert (events[1].length, events[3].length) == (6, 2)
    assert len({event.file_id for event in events}) == 1

    async def read_event(cursor):
        async with aio.watch(cluster.urls, path, cursor=cursor) as replay:
            return await anext(replay)

    assert asyncio.run(read_event(start_cursor)) == events[0]
    assert asyncio.run(read_event(events[2].cursor)) == events[3]


def test_delivers_each_event_once_while_gateways_fail(cluster, path):
    cluster.run("mkdir", path)
    paths = [f"{path}/{index}" for index in range(6)]
    with chainfs.watch(cluster.urls, path) as stream:
        events = []
        for index in range(3):
            cluster.kill_gateways()
            cluster.run("mkdir", *paths[2 * index : 2 * index + 2])
            cluster.gateways[index % 2].start()
            events.append(stream.poll(TIMEOUT))
        events += [stream.poll(TIMEOUT) for _ in range(3)]
        assert [(event.path, event.directory) for event in events] == [(p, True) for p in paths]
        assert stream.poll(0.1) is None


def test_refuses_an_absent_path_and_a_bad_cursor(cluster, path):
    with pytest.raises(FileNotFoundError):
        chainfs.watch(cluster.urls, path)
    with pytest.raises(chainfs.ChainFsError, match=r"INVALID_ARGUMENT.*cursor"):
        chainfs.watch(cluster.urls, "/", cursor="not a cursor")


@pytest.mark.parametrize("query", ["cursor=", "curser=1"])
def test_gateway_does_not_ignore_a_mistaken_cursor(cluster, query):
    with pytest.raises(InvalidStatus, match="HTTP 400"):
        connect(f"ws://127.0.0.1:{cluster.gateways[0].port}/stream/v1/?op=WATCH&{query}")
