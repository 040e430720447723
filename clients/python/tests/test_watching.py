"""Streams from scripted servers."""

import asyncio
import json
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from hopwire import Aborted, AsyncClient, Client

UNREACHABLE = {"outcome": "aborted", "code": "unreachable", "controller": 2}


@asynccontextmanager
async def stream_of(*places: str) -> AsyncIterator[AsyncClient]:
    """A client whose every stream has an empty event at each place after its own, then fails."""

    async def answer(request: web.BaseRequest) -> web.Response:
        if request.path == "/v1/now":
            return web.json_response({"history_id": places[0]})
        later = (it for it in places if it >= request.query.get("after", ""))
        events = ({"history_id": it, "time": "2027-01-08T00:00:00Z", "entries": []} for it in later)
        text = "".join(f"data: {json.dumps(event)}\n\n" for event in events)
        return web.Response(text=f"{text}event: error\ndata: {json.dumps(UNREACHABLE)}\n\n")

    async with (
        RawTestServer(answer) as server,
        AsyncClient(str(server.make_url("/")), "t", patience=0) as client,
    ):
        yield client


async def watch_until_it_fails(*places: str, after: str | None = None) -> tuple[list[str], Aborted]:
    seen: list[str] = []

    async def watch() -> None:
        async with stream_of(*places) as client:
            async for event in client.watch("deal", after=after):
                seen.append(event.history_id)

    with pytest.raises(Aborted) as failure:
        await watch()
    return seen, failure.value


def test_a_stream_fails_with_its_nodes_own_reason() -> None:
    _, failure = asyncio.run(watch_until_it_fails("0a"))
    assert (failure.code, failure.controller) == ("unreachable", 2)


def test_a_place_that_a_stalled_stream_repeats_is_given_once() -> None:
    assert asyncio.run(watch_until_it_fails("0a", "0b", "0b"))[0] == ["0a", "0b"]


def test_a_stream_takes_no_place_of_a_request(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("hopwire._cluster._OPEN_REQUESTS_MAX", 0)
    assert asyncio.run(watch_until_it_fails("0a", after="09"))[0] == ["0a"]


@pytest.mark.parametrize("is_blocking", [False, True])
def test_a_stream_has_what_is_sent_before_it_is_first_read(is_blocking: bool) -> None:
    sent = ["0a"]

    async def answer(request: web.BaseRequest) -> web.Response:
        if request.method == "POST":
            sent.append("0b")
            names = {"id": "a:b", "key": "k", "result": None, "hops": 0, "attempts": 1}
            return web.json_response({"outcome": "committed", "history_id": "0b", **names})
        if request.path == "/v1/now":
            await asyncio.sleep(0.2)
            return web.json_response({"history_id": sent[-1]})
        place = request.query.get("after", sent[-1])
        event = {"history_id": place, "time": "2027-01-08T00:00:00Z", "entries": []}
        return web.Response(text=f"data: {json.dumps(event)}\n\n")

    def first_place_when_blocking(url: str) -> str:
        with Client(url, "t") as client:
            events = client.watch("a")
            client.send("a:b", "m", key="k")
            return next(events).history_id

    async def first_place() -> str:
        async with RawTestServer(answer) as server:
            if is_blocking:
                return await asyncio.to_thread(first_place_when_blocking, str(server.make_url("/")))
            async with AsyncClient(str(server.make_url("/")), "t") as client:
                events = client.watch("a")
                await client.send("a:b", "m", key="k")
                return (await anext(events)).history_id

    assert asyncio.run(first_place()) == "0a"


def test_a_stream_can_be_made_before_there_is_a_loop() -> None:
    client = AsyncClient("http://127.0.0.1:1", "t", patience=0)
    events = client.watch("a")

    async def read() -> None:
        async with client:
            await anext(events)

    with pytest.raises(Aborted, match="unreachable"):
        asyncio.run(read())
