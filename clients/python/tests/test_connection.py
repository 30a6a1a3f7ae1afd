import asyncio
from contextlib import nullcontext

from websockets.asyncio.client import connect
from websockets.asyncio.server import serve

from chainfs._gateways import Connection, Gateways


def test_delivers_a_last_message_that_arrives_just_before_a_ping():
    async def receive_messages():
        ping_due = asyncio.Event()

        async def send_last_message(socket):
            await ping_due.wait()
            await socket.send('{"closed":true}')

        async with (
            serve(send_last_message, "127.0.0.1", 0) as server,
            connect(f"ws://127.0.0.1:{server.sockets[0].getsockname()[1]}") as socket,
        ):
            send_ping = socket.ping

            async def send_ping_after_close():
                ping_due.set()
                await socket.wait_closed()
                return await send_ping()

            socket.ping = send_ping_after_close
            connection = Connection(socket, response_timeout=0.02, limit_operation=nullcontext)
            return [await connection.receive(), await connection.receive()]

    assert asyncio.run(receive_messages()) == [None, {"closed": True}]


def test_waits_for_a_gateway_that_answers_other_streams_slowly():
    async def open_streams():
        turn = asyncio.Lock()

        async def delay_handshake(socket, request):
            async with turn:
                await asyncio.sleep(0.1)

        async def open_stream(url):
            async with Gateways(url, "/log", response_timeout=2).connect({}) as connection:
                return await connection.receive_first()

        async with serve(
            lambda socket: socket.send("{}"), "127.0.0.1", 0, process_request=delay_handshake
        ) as server:
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            return await asyncio.gather(*(open_stream(url) for _ in range(30)))

    assert asyncio.run(open_streams()) == [{}] * 30
