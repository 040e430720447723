"""Which node a client uses, when nodes step aside and when the cluster names others."""

import asyncio
import json
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from hopwire import AsyncClient

COMMITTED = {"status": 200, "outcome": "committed", "history_id": "0a", "result": None}
NOT_READY = {"status": 503, "outcome": "aborted", "code": "not_ready", "retry_after": 3600}


class Node:
    def __init__(self, distance: float) -> None:
        self.url, self.distance = "", distance
        self.headers: dict[str, str] = {}
        self.listed: list[Node] = []
        self.outcome: dict[str, Any] = COMMITTED
        self.asked = Counter[str]()

    async def answer(self, request: web.BaseRequest) -> web.Response:
        self.asked[request.path] += 1
        if request.path == "/readyz":
            await asyncio.sleep(self.distance)
        if request.path == "/v1/sends":
            sends = enumerate((await request.json())["sends"])
            return web.Response(text="".join(self.line(send["key"], n) for n, send in sends))
        if request.method == "POST":
            text = self.line(request.headers["Idempotency-Key"], 0)
            return web.Response(text=text, status=self.outcome["status"])
        nodes = [{"url": node.url, "region": "east", "leaving": False} for node in self.listed]
        return web.json_response({"history_id": "0a", "nodes": nodes}, headers=self.headers)

    def line(self, key: str, index: int) -> str:
        self.asked["send"] += 1
        names = {"index": index, "id": "a:b", "key": key}
        return json.dumps({**names, "hops": 0, "attempts": 1, **self.outcome}) + "\n"


@asynccontextmanager
async def serve(distance: float = 0) -> AsyncIterator[Node]:
    node = Node(distance)
    async with RawTestServer(node.answer) as server, asyncio.timeout(120):
        node.url = str(server.make_url("/"))
        yield node


async def reads_taken(client: AsyncClient, node: Node, count: int) -> int:
    before = node.asked["/v1/now"]
    for _ in range(count):
        await client.now()
    return node.asked["/v1/now"] - before


def test_a_node_that_steps_aside_gets_its_share_until_it_is_back() -> None:
    async def run() -> None:
        async with (
            serve() as near,
            serve(distance=2) as far,
            AsyncClient([near.url, far.url], "t", silence=60, follow_nodes=False) as client,
        ):
            near.headers = {"Hopwire-Share": "30"}
            assert 60 < await reads_taken(client, near, 400) < 180
            near.headers = {"Hopwire-Share": "0"}
            assert await reads_taken(client, near, 400) < 60
            near.headers = {}
            while await reads_taken(client, near, 50) < 50:
                pass

    asyncio.run(run())


def test_sends_whose_lines_say_not_ready_go_to_another_node_without_waiting() -> None:
    async def run() -> None:
        async with (
            serve() as near,
            serve(distance=2) as far,
            AsyncClient([near.url, far.url], "t", silence=60, follow_nodes=False) as client,
        ):
            near.outcome = NOT_READY
            await asyncio.gather(*(client.send("a:b", "m") for _ in range(10)))
            assert near.asked["send"] >= far.asked["send"] == 10

    asyncio.run(run())


def test_by_default_a_client_outlives_the_node_that_it_was_given(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("hopwire._cluster._DISCOVER_EVERY_SECONDS", 1.0)

    async def run() -> None:
        async with serve() as joined:
            async with serve() as given:
                client = AsyncClient(given.url, "t")
                given.listed = joined.listed = [given, joined]
                while not joined.asked:
                    await client.now()
            async with client:
                assert await reads_taken(client, joined, 1) >= 1

    asyncio.run(run())


def test_a_client_behind_a_proxy_stays_there(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("hopwire._cluster._DISCOVER_EVERY_SECONDS", 1.0)

    async def run() -> None:
        async with serve() as node, serve() as proxy, AsyncClient(proxy.url, "t") as client:
            proxy.listed = [node]
            while not proxy.asked["/v1/nodes"]:
                await client.now()
            assert await reads_taken(client, proxy, 100) == 100
            assert not node.asked

    asyncio.run(run())
