"""Follows a member's stream of server-sent events, from one node and then from another."""

import asyncio
import json
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import suppress
from typing import Any

from ._answers import Change, Cut, Event, build
from ._cluster import Cluster
from ._errors import HopwireError, Unknown
from ._http import Request, failure_of, path

_EVENTS_READ_AHEAD = 64


class Opening:
    """Where a new stream starts. That is asked for at once, or else as soon as there is a loop."""

    def __init__(self, ask: Callable[[], Coroutine[Any, Any, str]]) -> None:
        self._ask = ask
        self._task: asyncio.Task[str] | None = None
        with suppress(RuntimeError):
            self.place()

    def place(self) -> asyncio.Task[str]:
        self._task = self._task or asyncio.get_running_loop().create_task(self._ask())
        return self._task


async def watch(
    cluster: Cluster, kinds: str, start: Cut | Opening, member: str | None
) -> AsyncIterator[Event]:
    """A place that the caller did not give is its first event."""
    seen: Cut | None
    after, seen = (await start.place(), None) if isinstance(start, Opening) else (start, start)
    while True:
        stream = _Stream(seen)
        wanted = path("watch", kinds=kinds, after=after, member=member)
        reading = cluster.until_closed(stream.read(cluster, wanted))
        reading.add_done_callback(stream.end)
        try:
            while isinstance(event := await stream.events.get(), Event):
                stream.events.task_done()
                after = seen = event.history_id
                yield event
        finally:
            reading.cancel()
        if event:
            raise event


class _Stream:
    """The events beyond one place, for as long as one connection lasts."""

    def __init__(self, after: Cut | None) -> None:
        #: Last comes None, or else why no progress could be made.
        self.events = asyncio.Queue[Event | Exception | None]()
        self.has_advanced = False
        self.failure: HopwireError | None = None
        self._after, self._is_error = after, False

    async def read(self, cluster: Cluster, wanted: str) -> None:
        try:
            await cluster.ask(Request("GET", wanted, members=("entries",), stream=self))
        except Exception as failure:
            self.events.put_nowait(failure)

    def end(self, _: object) -> None:
        self.events.put_nowait(None)

    async def take(self, line: bytes) -> None:
        if not line.startswith(b"data:"):
            self._is_error = line == b"event: error"
        elif isinstance(event := _parse(line, self._is_error), HopwireError):
            self.failure = event
        elif event.history_id != self._after:
            self.has_advanced, self._after = True, event.history_id
            self.events.put_nowait(event)
            if self.events.qsize() >= _EVENTS_READ_AHEAD:
                await self.events.join()


def _parse(line: bytes, is_error: bool) -> Event | HopwireError:
    try:
        body = json.loads(line.removeprefix(b"data:"))
        if is_error:
            return failure_of(body)
        return build(Event, body, entries=tuple(build(Change, it) for it in body["entries"]))
    except (ValueError, TypeError, KeyError) as error:
        raise Unknown("no_answer", "a stream's events are not a Hopwire node's") from error
