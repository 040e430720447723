"""Sends that are made at the same time, against scripted servers."""

import asyncio
import json
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from itertools import islice
from typing import Any

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from hopwire import Aborted, AsyncClient, Unknown

#: The status and the body for the sends of a request. A status of 0 is a 200 that never ends.
Script = Callable[[list[Any]], tuple[int, str]]


def commit(key: str) -> dict[str, Any]:
    names = {"id": "a:b", "key": key, "history_id": key}
    return {"outcome": "committed", "result": None, "hops": 0, "attempts": 1, **names}


def commits(sends: list[Any]) -> list[str]:
    answers = (commit(send["key"]) | {"index": at, "status": 200} for at, send in enumerate(sends))
    return [json.dumps(answer) + "\n" for answer in answers]


@asynccontextmanager
async def serve(
    script: Script, patience: float = 0, *, keep_keys: bool = False
) -> AsyncIterator[tuple[AsyncClient, list[Any]]]:
    """Lone sends commit. Yields the size of each request of many, and each lone key and doubt."""
    seen: list[Any] = []
    time, ended = {"Hopwire-Time": "7"}, asyncio.Event()

    async def many(request: web.Request) -> web.StreamResponse:
        sends = (await request.json())["sends"]
        assert ("Hopwire-Sent-After" in request.headers) != keep_keys
        if request.headers.get("Hopwire-Sent-After") == "0":
            too_old = {"outcome": "aborted", "code": "too_old"}
            return web.json_response(too_old, status=429, headers=time)
        seen.append(len(sends))
        status, text = script(sends)
        response = web.StreamResponse(status=status or 200, headers=time)
        await response.prepare(request)
        for start in range(0, len(text), 333):
            await response.write(text[start : start + 333].encode())
            await asyncio.sleep(0)
        if not status:
            await ended.wait()
        return response

    async def lone(request: web.Request) -> web.Response:
        key = request.headers["Idempotency-Key"]
        seen.append((key, request.headers.get("Hopwire-Doubt-After")))
        return web.json_response(commit(key), headers=time)

    app = web.Application()
    app.add_routes([web.post("/v1/sends", many), web.post("/v1/objects/a:b/m", lone)])
    async with (
        Server(app) as server,
        AsyncClient(
            str(server.make_url("/")), "t", patience=patience, timeout=60, keep_keys=keep_keys
        ) as client,
    ):
        try:
            yield client, seen
        finally:
            ended.set()


def send_at_once(count: int, script: Script, patience: float = 0) -> tuple[list[Any], list[Any]]:
    """Each send's history identifier or failure, and what the server saw."""

    async def main() -> tuple[list[Any], list[Any]]:
        async with serve(script, patience) as (client, seen):
            sends = (client.send("a:b", "m", key=str(key)) for key in range(count))
            endings = await asyncio.gather(*sends, return_exceptions=True)
            return [getattr(each, "history_id", each) for each in endings], seen

    return asyncio.run(main())


def backwards(sends: list[Any]) -> tuple[int, str]:
    return 200, "".join(reversed(commits(sends)))


def test_concurrent_sends_share_requests_of_a_thousand_at_most(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("hopwire._window._OPEN_MIN", 2500)
    endings, seen = send_at_once(2500, backwards)
    assert endings == [str(key) for key in range(2500)]
    assert sorted(seen) == [500, 1000, 1000]


def test_a_burst_waits_in_the_client_while_the_node_has_answered_none() -> None:
    async def main() -> None:
        async with serve(lambda _: (0, ""), patience=2) as (client, seen):
            sends = [asyncio.create_task(client.send("a:b", "m")) for _ in range(1000)]
            for ending in islice(asyncio.as_completed(sends), 1000 - 256):
                with pytest.raises(Aborted, match="too many sends open"):
                    await ending
            assert sum(seen) <= 256
            for send in sends:
                send.cancel()

    asyncio.run(main())


def test_a_burst_that_is_larger_than_the_window_all_commits() -> None:
    assert send_at_once(2500, backwards)[0] == [str(key) for key in range(2500)]


def test_a_lone_send_goes_alone() -> None:
    assert send_at_once(1, backwards) == (["0"], [("0", None)])


def test_an_answer_is_passed_on_while_others_are_awaited() -> None:
    async def main() -> None:
        async with serve(lambda sends: (0, commits(sends)[1])) as (client, _):
            slow, quick = (asyncio.create_task(client.send("a:b", "m", key=key)) for key in "01")
            assert ((await quick).history_id, slow.done()) == ("1", False)
            slow.cancel()

    asyncio.run(main())


def test_only_sends_that_lack_answers_are_sent_again_and_with_the_date_of_their_doubt() -> None:
    endings, seen = send_at_once(3, lambda sends: (200, "".join(commits(sends)[:2])), patience=30)
    assert (endings, seen) == (["0", "1", "2"], [3, ("2", "7")])


def test_sends_go_alone_and_in_no_doubt_when_a_node_refuses_their_request() -> None:
    endings, seen = send_at_once(
        2, lambda _: (404, '{"outcome":"rejected","code":"unknown_route"}')
    )
    assert (endings, set(seen)) == (["0", "1"], {2, ("0", None), ("1", None)})


@pytest.mark.parametrize(
    "stray",
    [
        lambda _: (503, '{"code":"upstream_reset"}'),
        lambda _: (429, '{"outcome":"aborted","code":"contended","id":"a:c","key":"k"}'),
        lambda _: (200, "maintenance\n"),
        lambda _: (200, "{}"),
        lambda sends: (200, "".join(commits(sends[::-1]))),
    ],
)
def test_what_is_not_a_nodes_answer_to_that_send_leaves_it_unknown(stray: Script) -> None:
    endings, _ = send_at_once(2, stray)
    assert [(type(each), each.key) for each in endings] == [(Unknown, "0"), (Unknown, "1")]


def test_sends_whose_keys_are_kept_share_a_request_with_no_date() -> None:
    async def main() -> list[Any]:
        node = serve(lambda sends: (200, "".join(commits(sends))), keep_keys=True)
        async with node as (client, seen):
            await asyncio.gather(*(client.send("a:b", "m", key=key) for key in "abc"))
            return seen

    assert asyncio.run(main()) == [3]
