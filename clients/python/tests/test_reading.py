"""Answers and events that cannot be read, and those that are only hard to read."""

import asyncio
import json
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from itertools import product

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from hopwire import AsyncClient, Unknown

TIME = "2027-01-08T00:00:00Z"
NAMES = {"id": "a:b", "key": "k"}
SAVED = {"outcome": "committed", "history_id": "0a", "result": None, "hops": 0, "attempts": 1}
UNREADABLE = {"cut short": '{"history_id":', "too deep": "[" * 100_000, "no object": "5"}
BAD_EVENTS = UNREADABLE | {
    "no place": json.dumps({"history_id": None, "time": TIME, "entries": []}),
    "no time": json.dumps({"history_id": "0b", "time": "soon", "entries": []}),
}
BAD_ANSWERS = UNREADABLE | {"no time": json.dumps(NAMES | SAVED | {"committed_at": "soon"})}


@asynccontextmanager
async def client_of(text_after: Callable[[str], str]) -> AsyncIterator[AsyncClient]:
    """Its node answers every request in pieces of 1 KiB."""

    async def answer(request: web.BaseRequest) -> web.StreamResponse:
        response, body = web.StreamResponse(), text_after(request.query.get("after", "")).encode()
        with suppress(ConnectionError):
            await response.prepare(request)
            for start in range(0, len(body), 1 << 10):
                await response.write(body[start : start + (1 << 10)])
                await asyncio.sleep(0)
        return response

    async with (
        RawTestServer(answer) as server,
        AsyncClient(str(server.make_url("/")), "t", timeout=99, patience=0.2) as client,
        asyncio.timeout(60),
    ):
        yield client


def event(place: str, fields: object = None) -> str:
    entry = {"object": "a:b", "seq": 1, "change": "created", "fields": fields}
    return f"data: {json.dumps({'history_id': place, 'time': TIME, 'entries': [entry]})}\n\n"


@pytest.mark.parametrize("flaw", BAD_EVENTS)
def test_a_watch_does_not_pass_an_event_that_it_cannot_read(flaw: str) -> None:
    texts = {"0a": event("0a"), "0b": f"data: {BAD_EVENTS[flaw]}\n\n", "0c": event("0c")}

    async def run() -> None:
        async with client_of(lambda after: "".join(texts[it] for it in texts if it >= after)) as it:
            events = it.watch("a", after="09")
            assert (await anext(events)).history_id == "0a"
            with pytest.raises(Unknown):
                await anext(events)

    asyncio.run(run())


def test_a_feed_does_not_pass_a_page_that_it_cannot_read() -> None:
    def page(after: str) -> str:
        transactions = [{"history_id": "0b"}] if after == "0a" else []
        return json.dumps({"transactions": transactions, "next": "0b", "caught_up": False})

    async def run() -> None:
        async with client_of(page) as client:
            with pytest.raises(Unknown):
                await anext(client.feed(after="0a", follow=True))

    asyncio.run(run())


@pytest.mark.parametrize("flaw", BAD_ANSWERS)
def test_a_send_whose_answer_cannot_be_read_is_unknown(flaw: str) -> None:
    async def run() -> None:
        async with client_of(lambda _: BAD_ANSWERS[flaw]) as client:
            with pytest.raises(Unknown) as unknown:
                await client.send("a:b", "m", key="k")
            assert unknown.value.key == "k"

    asyncio.run(run())


def test_a_large_event_of_keys_that_collide_is_read_quickly() -> None:
    """A search from the line's start after each piece would look at 100 GB."""
    # "Aa" and "BB" are alike to the usual hash that multiplies by 31.
    keys = map("".join, product(("Aa", "BB"), repeat=18))
    fields = {"map": dict.fromkeys(keys, 1), "text": "t" * (4 << 20)}
    text = event("0a", fields)
    assert len(text) > 14_000_000

    async def run() -> bool:
        async with client_of(lambda _: text) as client:
            return (await anext(client.watch("a", after="09"))).entries[0].fields == fields

    assert asyncio.run(run())
