import asyncio

from websockets.asyncio.client import connect
from websockets.asyncio.server import serve

from chainfs._gateways import Connection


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
            connection = Connection(socket, response_timeout=0.02)
            return [await connection.receive(), await connection.receive()]

    assert asyncio.run(receive_messages()) == [None, {"closed": True}]
