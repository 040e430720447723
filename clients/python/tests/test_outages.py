"""The client against scripted servers, while part of a cluster is away."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from hopwire import Aborted, AsyncClient, HopwireError


def test_an_idle_client_follows_the_nodes(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("hopwire._cluster._DISCOVER_EVERY_SECONDS", 0.01)
    asked = asyncio.Queue[str]()

    async def answer(request: web.BaseRequest) -> web.Response:
        if request.path == "/v1/nodes":
            asked.put_nowait(request.method)
        return web.json_response({"history_id": "0a", "nodes": []})

    async def run() -> None:
        async with (
            RawTestServer(answer) as server,
            AsyncClient(str(server.make_url("/")), "t", follow_nodes=True) as client,
            asyncio.timeout(30),
        ):
            await client.now()
            assert [await asked.get() for _ in range(3)] == ["GET"] * 3

    asyncio.run(run())


def test_resends_to_a_lost_controller_leave_room_for_other_sends() -> None:
    count, seen = 400, set[str]()
    all_failed, mended = asyncio.Event(), asyncio.Event()

    async def answer(request: web.BaseRequest) -> web.Response:
        if request.path == "/v1/sends":
            return web.json_response({"outcome": "rejected", "code": "unknown_route"}, status=404)
        if request.method == "GET":
            return web.Response()
        key = request.headers["Idempotency-Key"]
        names = {"id": "a:b", "key": key}
        if key != "sound" and key not in seen:
            seen.add(key)
            if len(seen) == count:
                all_failed.set()
            lost = {"outcome": "aborted", "code": "unreachable", "controller": 2}
            return web.json_response(names | lost, status=503)
        if key != "sound":
            await mended.wait()
        rest = {"history_id": "0a", "result": None, "hops": 0, "attempts": 1}
        return web.json_response({"outcome": "committed", **names, **rest})

    async def run() -> None:
        async with (
            RawTestServer(answer) as server,
            AsyncClient(str(server.make_url("/")), "t", timeout=99, patience=99) as client,
            asyncio.timeout(40),
        ):
            stuck = asyncio.gather(*(client.send("a:b", "m", key=str(n)) for n in range(count)))
            await all_failed.wait()
            # The resends' pauses end meanwhile.
            await asyncio.sleep(0.5)
            assert (await client.send("a:b", "m", key="sound")).history_id == "0a"
            mended.set()
            assert len(await stuck) == count

    asyncio.run(run())


@pytest.mark.parametrize("is_one_object", [False, True])
def test_new_reads_of_a_lost_controller_leave_room_for_other_calls(is_one_object: bool) -> None:
    """Sends go on in any case, and so do other reads if the lost object is known to be so."""
    has_failed, is_held, mended = asyncio.Event(), asyncio.Event(), asyncio.Event()

    async def answer(request: web.BaseRequest) -> web.Response:
        if request.method == "POST":
            rest = {"history_id": "0a", "result": None, "hops": 0, "attempts": 1}
            return web.json_response({"outcome": "committed", "id": "a:b", "key": "k", **rest})
        names = {"id": (name := request.path.rpartition("/")[2])}
        if name.startswith("lost:") and not has_failed.is_set():
            has_failed.set()
            lost = {"outcome": "aborted", "code": "unreachable", "controller": 2}
            return web.json_response(names | lost, status=503)
        if name.startswith("lost:"):
            is_held.set()
            await mended.wait()
        return web.json_response(names | {"outcome": "rejected", "code": "not_found"}, status=404)

    async def run() -> None:
        async with (
            RawTestServer(answer) as server,
            AsyncClient(str(server.make_url("/")), "t", timeout=99, patience=99) as client,
            asyncio.timeout(40),
        ):
            first = asyncio.create_task(client.get("lost:0"))
            await is_held.wait()
            reads = (client.get(f"lost:{0 if is_one_object else n}") for n in range(400))
            stuck = asyncio.gather(first, *reads)
            # Each has a place by then, or is in line for one.
            await asyncio.sleep(0)
            try:
                assert (await client.send("a:b", "m", key="k")).history_id == "0a"
                assert not is_one_object or await client.get("a:b") is None
            finally:
                mended.set()
            assert await stuck == [None] * 401

    asyncio.run(run())


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
@pytest.mark.parametrize("count", [1, 2])
def test_a_send_has_an_outcome_whenever_its_client_is_closed(host: str, count: int) -> None:
    async def answer(request: web.BaseRequest) -> web.Response:
        return web.json_response({}, status=502)

    async def run() -> None:
        async with RawTestServer(answer) as server:
            for turns in range(16):
                client = AsyncClient(f"http://{host}:{server.port}", "t")
                sends = [client.send("a:b", "m", key="k") for _ in range(count)]
                ended = asyncio.gather(*sends, return_exceptions=True)
                for _ in range(turns):
                    await asyncio.sleep(0)
                await client.close()
                for failure in await ended:
                    assert isinstance(failure, HopwireError), turns
                    assert failure.key == "k"

    asyncio.run(run())


def test_a_burst_that_was_refused_once_all_settles() -> None:
    """At ten resends a second, most would outlast their patience."""
    count, seen = 1500, set[str]()

    async def answer(request: web.BaseRequest) -> web.Response:
        if request.path == "/v1/sends":
            return web.json_response({"outcome": "rejected", "code": "unknown_route"}, status=404)
        if request.method == "GET":
            return web.Response()
        names = {"id": "a:b", "key": (key := request.headers["Idempotency-Key"])}
        if key not in seen:
            seen.add(key)
            refusal = {"outcome": "aborted", "code": "overloaded"}
            return web.json_response(names | refusal, status=429)
        rest = {"history_id": "0a", "result": None, "hops": 0, "attempts": 1}
        return web.json_response({"outcome": "committed", **names, **rest})

    async def run() -> None:
        async with (
            RawTestServer(answer) as server,
            AsyncClient(str(server.make_url("/")), "t", timeout=99, patience=60) as client,
        ):
            sent = await asyncio.gather(*(client.send("a:b", "m") for _ in range(count)))
            assert {each.key for each in sent} == seen

    asyncio.run(run())


def test_after_an_overload_reads_of_receipts_stay_in_the_client() -> None:
    asked: list[str] = []

    async def answer(request: web.BaseRequest) -> web.Response:
        if request.path == "/v1/now":
            return web.json_response({"history_id": "0a"})
        asked.append(key := request.path.rpartition("/")[2])
        refusal = {"outcome": "aborted", "code": "overloaded", "id": "a:b", "key": key}
        limit = {"limit": "memory_quota"} if key == "quota" else {}
        return web.json_response(refusal | limit, status=429, headers={"Retry-After": "3600"})

    async def run() -> None:
        async with (
            RawTestServer(answer) as server,
            AsyncClient(str(server.make_url("/")), "t", timeout=99, follow_nodes=False) as client,
        ):
            for key in ("quota", "busy", "held"):
                with pytest.raises(Aborted, match="overloaded"):
                    await client.receipt("a:b", key)
            assert asked == ["quota", "busy"]
            assert await client.now() == "0a"

    asyncio.run(run())
