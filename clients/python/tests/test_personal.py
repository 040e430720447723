"""Personal data, against scripted servers."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from hopwire import AsyncClient, Unknown


@pytest.mark.parametrize("verb", ["put", "erase"])
@pytest.mark.parametrize("patience", [0, 0.5])
def test_a_change_whose_answer_is_lost_stays_unknown(verb: str, patience: float) -> None:
    """With no patience, only aiohttp would try again, as it does on a connection that it reuses."""
    changes: list[str] = []

    async def answer(request: web.BaseRequest) -> web.Response:
        if request.method == "GET":
            return web.json_response({"history_id": "0a"})
        changes.append(request.method)
        if len(changes) == 1 and request.transport:
            request.transport.close()
        return web.json_response({"outcome": "aborted", "code": "unreachable"}, status=503)

    async def run() -> None:
        async with (
            RawTestServer(answer) as server,
            AsyncClient(str(server.make_url("/")), "t", timeout=99, patience=patience) as client,
        ):
            await client.now()
            personal = client.personal
            with pytest.raises(Unknown):
                await (personal.put("k1", "a", "Ann") if verb == "put" else personal.erase("k1"))

    asyncio.run(run())


def test_an_integer_of_any_size_is_stored_as_a_number() -> None:
    stored: list[object] = []

    async def answer(request: web.BaseRequest) -> web.Response:
        stored.append((await request.json())["value"])
        return web.json_response({"reference": "personal:k1@acme/a/0"})

    async def run() -> None:
        async with (
            RawTestServer(answer) as server,
            AsyncClient(str(server.make_url("/")), "t", timeout=99, follow_nodes=False) as client,
        ):
            await client.personal.put("k1", "a", {"sim": [89445001021983048261, -(10**40)]})

    asyncio.run(run())
    assert stored == [{"sim": [89445001021983048261, -(10**40)]}]
