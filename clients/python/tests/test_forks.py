"""A child of a fork shares its parent's sockets, and must neither use nor close them."""

import asyncio
import os
from collections.abc import Callable

import pytest
from test_resending import COMMITTED, serve

from hopwire import AsyncClient, Client

# The scripted server has threads, none of which a child needs.
pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")


def in_a_child(work: Callable[[], None]) -> None:
    if not (child := os.fork()):
        status = 1
        try:
            work()
            status = 0
        finally:
            os._exit(status)
    assert os.waitpid(child, 0)[1] == 0


def test_an_async_client_that_was_used_before_a_fork_sends_nothing_after_it() -> None:
    def send_and_close() -> None:
        with pytest.raises(RuntimeError, match="fork"):
            loop.run_until_complete(client.send("a:b", "m", key="child"))
        loop.run_until_complete(client.close())

    with serve(COMMITTED) as (url, keys):
        loop, client = asyncio.new_event_loop(), AsyncClient(url, "t", patience=0)
        try:
            loop.run_until_complete(client.send("a:b", "m", key="before"))
            in_a_child(send_and_close)
            loop.run_until_complete(client.send("a:b", "m", key="after"))
        finally:
            loop.run_until_complete(client.close())
            loop.close()
    assert keys == ["before", "after"]


def test_an_async_client_may_be_first_used_after_a_fork() -> None:
    async def send() -> None:
        async with client:
            await client.send("a:b", "m", key="child")

    with serve(COMMITTED) as (url, keys):
        client = AsyncClient(url, "t")
        in_a_child(lambda: asyncio.run(send()))
    assert keys == ["child"]


def test_a_blocking_client_sends_nothing_after_a_fork() -> None:
    def send_and_close() -> None:
        with pytest.raises(RuntimeError, match="fork"):
            client.send("a:b", "m", key="child")
        client.close()

    with serve(COMMITTED) as (url, keys), Client(url, "t") as client:
        client.send("a:b", "m", key="before")
        in_a_child(send_and_close)
        client.send("a:b", "m", key="after")
    assert keys == ["before", "after"]
