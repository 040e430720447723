"""An answer that keeps coming is waited for, and one that stops is not."""

import asyncio
import json
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing, suppress

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from hopwire import AsyncClient, Unknown

NOW = json.dumps({"history_id": "0a", "time": "2027-01-08T00:00:00Z"})


def event(place: str) -> str:
    body = {"history_id": place, "time": "2027-01-08T00:00:00Z", "entries": []}
    return f"data: {json.dumps(body)}\n\n"


@asynccontextmanager
async def trickling(at_once: str, slowly: str) -> AsyncIterator[AsyncClient]:
    """A client that waits 3 s. `slowly` takes 5 s to come, and without it the answer never ends."""

    async def answer(request: web.BaseRequest) -> web.StreamResponse:
        response = web.StreamResponse()
        await response.prepare(request)
        await response.write(at_once.encode())
        for letter in slowly:
            await asyncio.sleep(5 / len(slowly))
            await response.write(letter.encode())
        if not slowly:
            await asyncio.Event().wait()
        return response

    async with (
        RawTestServer(answer) as server,
        AsyncClient(str(server.make_url("/")), "t", timeout=2, patience=0) as client,
    ):
        yield client


async def read(at_once: str, slowly: str) -> str:
    async with trickling(at_once, slowly) as client:
        return await client.now()


def test_a_read_may_take_longer_than_the_timeout() -> None:
    assert asyncio.run(read(" ", NOW)) == "0a"


def test_so_may_a_querys_answer() -> None:
    answer = json.dumps({"id": "a:b", "result": 7, "at": "0a", "time": "2027-01-08T00:00:00Z"})

    async def query() -> str:
        async with trickling(" ", answer) as client:
            return (await client.query("a:b", "q")).at

    assert asyncio.run(query()) == "0a"


def test_a_read_that_stops_is_given_up() -> None:
    with pytest.raises(Unknown):
        asyncio.run(read(NOW[:9], ""))


def test_an_event_may_take_longer_than_a_streams_silence(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("hopwire._node._STREAM_SILENCE_SECONDS", 3)
    seen: list[str] = []

    async def watch() -> None:
        async with trickling(event("0a"), event("0b")) as client:
            async for each in client.watch("deal", after="0a"):
                seen.append(each.history_id)
                break

    asyncio.run(watch())
    assert seen == ["0b"]


@pytest.mark.xfail(sys.platform != "linux", reason="a known issue")
@pytest.mark.filterwarnings("ignore:Sending a large body")
@pytest.mark.parametrize("way", ["up", "down"])
def test_a_node_whose_pings_are_stuck_is_not_left_while_bytes_move(way: str) -> None:
    """For 6 s the request is read slowly, or an answer comes of which no part is whole."""
    sent = {"outcome": "committed", "history_id": "0a", "hops": 1, "attempts": 1, "result": 7}
    body = json.dumps({**sent, "id": "a:b", "key": "k", "time": "2027-01-08T00:00:00Z"}).encode()

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, asyncio.IncompleteReadError):
            if not (await reader.readuntil(b"\r\n\r\n")).startswith(b"POST"):
                await reader.read()
                return
            writer.write(b"HTTP/1.1 200 OK\r\nPadding: x" if way == "down" else b"")
            for _ in range(60):
                await asyncio.sleep(0.1)
                if way == "down":
                    writer.write(b"x")
                else:
                    await reader.readexactly(100_000)
            writer.write(b"" if way == "down" else b"HTTP/1.1 200 OK")
            writer.write(b"\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))
            await reader.read(-1)

    async def send() -> object:
        server = await asyncio.start_server(answer, "127.0.0.1", 0)
        port, text = server.sockets[0].getsockname()[1], "t" * (12_000_000 if way == "up" else 1)
        urls = [f"http://127.0.0.1:{port}", f"http://localhost:{port}"]
        async with AsyncClient(urls, "t", timeout=60, patience=0, silence=3) as client:
            result = (await client.send("a:b", "m", {"text": text}, key="k")).result
        server.close()
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
        return result

    assert asyncio.run(send()) == 7
