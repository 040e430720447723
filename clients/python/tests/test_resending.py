"""The client against scripted servers: what it resends, where, and what it concludes."""

import asyncio
import json
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import pytest

from hopwire import Aborted, AsyncClient, Client, Unknown

Answer = tuple[int, Any, dict[str, str]]
SAVED = {"outcome": "committed", "history_id": "0a", "result": None, "hops": 1, "attempts": 1}
COMMITTED: Answer = (200, SAVED, {})
UNKNOWN: Answer = (504, {"outcome": "unknown", "code": "undecided"}, {})
CONTENDED: Answer = (429, {"outcome": "aborted", "code": "contended"}, {})
EXPIRED: Answer = (401, {"outcome": "rejected", "code": "unauthorized"}, {})
OVERLOADED: Answer = (429, {"outcome": "aborted", "code": "overloaded"}, {"Retry-After": "1"})
CUT_OFF: Answer = (503, {"outcome": "aborted", "code": "unreachable"}, {"Retry-After": "3600"})
#: Nothing listens on port 1.
DEAD = "http://127.0.0.1:1"


@contextmanager
def serve(*script: Answer, distance: float = 0) -> Iterator[tuple[str, list[str]]]:
    """Gives the answers in turn, then repeats the last. Yields its URL and the keys that it saw."""
    keys: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.answer(*(script[0] if self.path.startswith("/v1/") else (200, "ready", {})))

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            if self.path == "/v1/sends":
                return self.answer(404, {"outcome": "rejected", "code": "unknown_route"}, {})
            keys.append(self.headers["Idempotency-Key"])
            status, body, headers = script[min(len(keys), len(script)) - 1]
            if isinstance(body, dict) and "id" not in body:
                body = {"id": "a:b", "key": keys[-1], **body}
            return self.answer(status, body, headers)

        def answer(self, status: int, body: Any, headers: dict[str, str]) -> None:
            time.sleep(distance)
            with suppress(ConnectionError):
                self.send_response_only(status)
                for name, value in headers.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(json.dumps(body).encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", keys
        finally:
            server.shutdown()


def test_a_send_passes_a_dead_node_and_keeps_its_key_until_it_commits() -> None:
    with serve(UNKNOWN, CONTENDED, COMMITTED) as (url, keys), Client([DEAD, url], "t") as client:
        assert [client.send("a:b", "m").key] * 3 == keys


@pytest.mark.parametrize("later", [CONTENDED, EXPIRED, CUT_OFF])
def test_nothing_but_a_settlement_outweighs_an_unknown(later: Answer) -> None:
    with serve(UNKNOWN, later) as (url, keys), Client(url, "t", patience=1) as client:
        with pytest.raises(Unknown) as unknown:
            client.send("a:b", "m")
        assert unknown.value.key == keys[1]


def test_a_request_that_never_left_is_aborted() -> None:
    with Client(DEAD, "t", patience=0) as client, pytest.raises(Aborted, match="unreachable"):
        client.send("a:b", "m")


def test_a_send_that_finds_no_place_in_time_never_leaves(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("hopwire._cluster._OPEN_REQUESTS_MAX", 0)

    async def send(url: str) -> None:
        async with AsyncClient(url, "t", patience=0.1, timeout=0.1) as client:
            await asyncio.wait_for(client.send("a:b", "m"), 30)

    with serve(COMMITTED) as (url, keys), pytest.raises(Aborted, match="overloaded"):
        asyncio.run(send(url))
    assert not keys


def test_a_proxys_503_does_not_pass_for_an_abort() -> None:
    proxy = serve((503, {"code": "upstream_reset"}, {}))
    with proxy as (url, _), Client(url, "t", patience=0) as client, pytest.raises(Unknown):
        client.send("a:b", "m")


@pytest.mark.parametrize("body", [{"status": "maintenance"}, [], SAVED | {"outcome": "queued"}])
def test_a_proxys_200_does_not_pass_for_a_commit(body: Any) -> None:
    with serve((200, body, {})) as (proxy, keys), serve(COMMITTED) as (url, _):
        with Client(proxy, "t", patience=0) as client, pytest.raises(Unknown) as unknown:
            client.send("a:b", "m")
        assert unknown.value.key == keys[0]
        with Client([proxy, url], "t") as client:
            assert client.send("a:b", "m").history_id == "0a"


STATE = {"seq": 1, "history_id": "0a", "fields": {}, "at": "0a", "entries": []}
STATE |= {"time": "2027-01-08T00:00:00.000Z"}


@pytest.mark.parametrize(
    "answer",
    [
        (200, SAVED | {"id": "a:b", "key": "j"}, {}),
        (200, SAVED | {"id": "a:c", "key": "k"}, {}),
        (422, SAVED | {"id": "a:b", "key": "j", "outcome": "refused", "code": "no"}, {}),
        (409, {"id": "a:b", "key": "j", "outcome": "rejected", "code": "key_reused"}, {}),
        (404, {"id": "a:c", "outcome": "rejected", "code": "not_found"}, {}),
        (200, STATE | {"id": "a:c"}, {}),
    ],
)
def test_the_answer_to_another_request_is_not_believed(answer: Answer) -> None:
    with serve(answer) as (url, _), Client(url, "t", patience=0) as client:
        calls: list[Callable[[], object]] = [
            lambda: client.send("a:b", "m", key="k"),
            lambda: client.receipt("a:b", "k"),
            lambda: client.get("a:b"),
            lambda: list(client.history("a:b")),
            client.now,
        ]
        for call in calls:
            with pytest.raises(Unknown):
                call()


def test_settings_may_have_marks_spaces_and_line_ends(monkeypatch: pytest.MonkeyPatch) -> None:
    with serve(COMMITTED) as (url, keys):
        monkeypatch.setenv("HOPWIRE_URL", f"\ufeff{url}, {url},\r")
        monkeypatch.setenv("HOPWIRE_TOKEN", "\ufefft\r")
        monkeypatch.setenv("HOPWIRE_CA", "\r")
        with Client() as client:
            assert [client.send("a:b", "m").key] == keys


def test_an_overloaded_cluster_is_left_alone_for_as_long_as_it_asks() -> None:
    with serve(OVERLOADED, COMMITTED) as (url, _), Client([url, url], "t") as client:
        began = time.monotonic()
        client.send("a:b", "m")
        assert time.monotonic() - began >= 1


def test_resends_to_an_overloaded_cluster_stop_when_the_budget_is_spent() -> None:
    async def send_many(url: str) -> None:
        async with AsyncClient(url, "t", patience=2) as client:
            for _ in range(300):
                sends.append(asyncio.create_task(client.send("a:b", "m")))
                await asyncio.sleep(0.002)
            await asyncio.wait(sends)

    sends: list[asyncio.Task[Any]] = []
    with serve(OVERLOADED) as (url, keys):
        asyncio.run(send_many(url))
    assert all(isinstance(send.exception(), Aborted) for send in sends)
    assert 300 < len(keys) < 550


def test_a_quota_is_named() -> None:
    over: Answer = (429, {**OVERLOADED[1], "limit": "fuel_quota"}, OVERLOADED[2])
    with serve(over) as (url, _), Client(url, "t", patience=0.5) as client:
        with pytest.raises(Aborted) as raised:
            client.send("a:b", "m")
        assert raised.value.limit == "fuel_quota"


def test_one_nodes_trouble_does_not_delay_a_resend_to_another() -> None:
    with serve(CUT_OFF, COMMITTED) as (url, _), Client([url, url], "t") as client:
        client.send("a:b", "m")


def test_the_nearer_node_is_preferred_though_it_is_given_last() -> None:
    with (
        serve(COMMITTED, distance=0.3) as (far, far_keys),
        serve(COMMITTED) as (near, _),
        Client([far, near], "t", silence=10) as client,
    ):
        for _ in range(20):
            client.send("a:b", "m")
        assert len(far_keys) < 10


@pytest.mark.parametrize(("object", "key"), [("a:" + "b" * 20_000, "k"), ("a:b", "k" * 20_000)])
def test_a_send_whose_head_no_node_would_read_is_not_sent(object: str, key: str) -> None:
    with Client("http://127.0.0.1:1", "t") as client, pytest.raises(ValueError, match="too long"):
        client.send(object, "m", key=key)
