"""The blocking client. It runs the asyncio one on a thread, so there is one set of rules."""

import asyncio
import os
import threading
import weakref
from collections.abc import AsyncIterator, Coroutine, Iterable, Iterator, Mapping
from concurrent.futures import Future
from itertools import chain
from typing import Any, Self, TypeVar, Unpack

from ._answers import (
    Committed,
    Cut,
    Entry,
    Event,
    Object,
    Page,
    Queried,
    StatementEntry,
    Transaction,
)
from ._async_client import AsyncClient, Search
from ._cluster import Options
from ._personal import Personal

T = TypeVar("T")


class Client:
    """A handle on a cluster, which threads may share. Make it after any fork.

    `urls` and `token` default to `HOPWIRE_URL` (separated by commas) and `HOPWIRE_TOKEN`. Any node
    accepts any request: the nearest that works is used, and among equals the first.
    """

    def __init__(
        self,
        urls: str | Iterable[str] | None = None,
        token: str | None = None,
        **options: Unpack[Options],
    ) -> None:
        self._client = AsyncClient(urls, token, **options)
        self._loop, self._process = asyncio.new_event_loop(), os.getpid()
        thread = threading.Thread(target=_serve, args=(self._loop, self._client), daemon=True)
        thread.start()
        # Held to start a call, so that none is left on a loop that has stopped.
        self._starting = threading.Lock()
        self._stop = weakref.finalize(self, _stop, self._loop, thread)

    @property
    def personal(self) -> Personal:
        """For storing, reading and erasing personal data."""
        return Personal(self._client.personal, self._run)

    def send(
        self,
        object: str,
        message: str,
        arguments: Mapping[str, Any] | None = None,
        *,
        key: str | None = None,
    ) -> Committed:
        """Runs a transaction at most once, resending it as needed.

        Raises `Refused`, `Rejected`, `Aborted` or `Unknown` unless it is saved. To be able to ask
        again after a crash or an interrupt of your own, choose the `key` yourself and keep it.
        The cluster forgets a key after its retention, 24 hours by default, unless the client has
        `keep_keys`. A send with a forgotten key runs as a new one.
        """
        return self._run(self._client.send(object, message, arguments, key=key))

    def query(
        self,
        object: str,
        query: str,
        arguments: Mapping[str, Any] | None = None,
        *,
        at: Cut | None = None,
    ) -> Queried:
        """Runs one of the program's queries at the cut `at`, or else now. It leaves no record.

        Raises `Refused` if the program says no.
        """
        return self._run(self._client.query(object, query, arguments, at=at))

    def receipt(
        self, object: str, key: str, *, caller: str | None = None, role: str | None = None
    ) -> Committed | None:
        """The stored answer to a send; a refusal is raised.

        None if it has not settled so far, or its key is forgotten. Keys belong to their caller, so
        an operator or auditor names the sender as `caller`, whose `role` is "member" unless given.
        """
        return self._run(self._client.receipt(object, key, caller=caller, role=role))

    def get(self, object: str, *, at: Cut | None = None) -> Object | None:
        """An object at the cut `at`, or else now. None if it does not exist there."""
        return self._run(self._client.get(object, at=at))

    def now(self) -> str:
        """A history identifier that covers everything acknowledged before the call."""
        return self._run(self._client.now())

    def dated_id(self, kind: str, name: str) -> str:
        """`kind:~MILLISECONDS-name`, dated by the cluster's clock. `name` may end in `@home`.

        It can be created only within an hour, so the cluster need not remember it for ever once
        it is destroyed. Keep it with the key: a resend must name the same id.
        """
        return self._run(self._client.dated_id(kind, name))

    def history(
        self,
        object: str,
        *,
        after: int = 0,
        at: Cut | None = None,
        start: Cut | None = None,
        stop: Cut | None = None,
    ) -> Iterator[Entry]:
        """An object's entries beyond the number `after`, up to the cut `at` or else to now.

        With `start` and `stop`, only those between the two cuts.
        """
        return self._iterate(
            self._client.history(object, after=after, at=at, start=start, stop=stop)
        )

    def statement(
        self,
        object: str,
        *,
        descending: bool = False,
        at: Cut | None = None,
        start: Cut | None = None,
        stop: Cut | None = None,
    ) -> Iterator[StatementEntry]:
        """An object's entries, each with the amounts that it added to the tallies.

        With `start` and `stop`, only those between the two cuts.
        """
        return self._iterate(
            self._client.statement(object, descending=descending, at=at, start=start, stop=stop)
        )

    def feed(
        self,
        *,
        after: Cut | None = None,
        at: Cut | None = None,
        kinds: Iterable[str] | None = None,
        follow: bool = False,
    ) -> Iterator[Transaction]:
        """Every transaction beyond `after`, once and in order, up to `at` or else to now.

        With `follow` and no `at`, it goes on past now and waits for news. With `kinds`, it has only
        the transactions that addressed or changed an object of one of those. To go on later, give
        the last `history_id` that you dealt with. For auditors and operators.
        """
        # Each step goes to the client's thread and back, so it takes a whole page.
        pages = self._client._feed_pages(after, at, kinds, follow)
        return chain.from_iterable(self._iterate(pages))

    def list(self, kind: str, *, at: Cut | None = None) -> Iterator[Object]:
        """The objects of a kind at one cut, in order of id. For auditors and operators."""
        return self._iterate(self._client.list(kind, at=at))

    def page(self, kind: str, index: str, *values: object, **search: Unpack[Search]) -> Page:
        """One page of an index, among the objects whose first fields have these `values`.

        A member gives its own name first.
        """
        return self._run(self._client.page(kind, index, *values, **search))

    def watch(
        self, *kinds: str, after: Cut | None = None, member: str | None = None
    ) -> Iterator[Event]:
        """What each transaction changes of a member's objects of these kinds, once and in order.

        `after` is the last `history_id` that you dealt with, or a page's `at`. Without it, the
        stream has all that is sent after the call. It reconnects by itself, and raises
        if it has made no progress when patience runs out.
        """

        async def begin() -> AsyncIterator[Event]:
            events = self._client.watch(*kinds, after=after, member=member)
            await self._client._await_openings()
            return events

        return self._iterate(self._run(begin()))

    def close(self) -> None:
        """Closes the connections. Sends that are still open end as `Unknown`."""
        # After a fork they are the parent's, and the lock may be held for good.
        if os.getpid() == self._process:
            with self._starting:
                self._stop()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _run(self, call: Coroutine[Any, Any, T]) -> T:
        future = self._start(call)
        try:
            return future.result()
        finally:
            # After an interrupt, resends must not go on behind the caller's back.
            future.cancel()

    def _start(self, call: Coroutine[Any, Any, T]) -> Future[T]:
        if os.getpid() == self._process:
            with self._starting:
                if self._stop.alive:
                    return asyncio.run_coroutine_threadsafe(call, self._loop)
        call.close()
        raise RuntimeError("this client was closed, or made before a fork; make another")

    def _iterate(self, items: AsyncIterator[T]) -> Iterator[T]:
        async def step() -> T | None:
            return await anext(items, None)

        while (item := self._run(step())) is not None:
            yield item


def _serve(loop: asyncio.AbstractEventLoop, client: AsyncClient) -> None:
    async def finish() -> None:
        await client.close()
        while others := asyncio.all_tasks() - {asyncio.current_task()}:
            await asyncio.wait(others)
        await loop.shutdown_asyncgens()

    loop.run_forever()
    loop.run_until_complete(finish())
    loop.close()


def _stop(loop: asyncio.AbstractEventLoop, thread: threading.Thread) -> None:
    if thread.is_alive():
        loop.call_soon_threadsafe(loop.stop)
        # The garbage collector may call this on the client's own thread.
        if thread is not threading.current_thread():
            thread.join()
