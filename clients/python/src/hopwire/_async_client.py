"""The client for asyncio."""

import asyncio
import secrets
from collections.abc import AsyncGenerator, AsyncIterator, Iterable, Mapping, Sequence
from contextlib import aclosing
from typing import Any, Self, TypedDict, Unpack

from . import _feed
from ._answers import (
    Committed,
    Cut,
    Entry,
    Event,
    Line,
    Object,
    Page,
    Queried,
    StatementEntry,
    Transaction,
    build,
)
from ._cluster import Cluster, Options
from ._errors import HopwireError, Rejected
from ._http import Request, header_text, path
from ._personal import AsyncPersonal
from ._values import encode
from ._watch import Opening, watch

_PAGE = 1000
_COMMITTED = ("outcome", "history_id", "result", "hops", "attempts")
_QUERIED = ("result", "at", "time")
_OBJECT = ("id", "seq", "history_id", "fields", "at")


class Search(TypedDict, total=False):
    """Which part of an index to read."""

    #: The field after those that were given is at least this.
    start: object
    #: That field is below this.
    stop: object
    descending: bool
    #: Only ids that end in `@home`. Then only that home's controllers need be up.
    home: str | None
    limit: int | None
    #: The last page's `next`. It never expires.
    after: str | None
    #: The last page's `at`, to stay at one cut. It lasts a minute.
    at: Cut | None


class AsyncClient:
    """A handle on a cluster, for the tasks of one event loop, in the process that first uses it.

    `urls` and `token` default to `HOPWIRE_URL` (separated by commas) and `HOPWIRE_TOKEN`. Any node
    accepts any request: the nearest that works is used, and among equals the first.
    """

    def __init__(
        self,
        urls: str | Iterable[str] | None = None,
        token: str | None = None,
        **options: Unpack[Options],
    ) -> None:
        self._cluster = Cluster(urls, token, options)
        #: For storing, reading and erasing personal data.
        self.personal = AsyncPersonal(self._cluster)
        #: The places of new streams, while they are asked for. Later sends must come after those.
        self._openings: set[Opening] = set()

    async def send(
        self,
        object: str,
        message: str,
        arguments: Mapping[str, Any] | None = None,
        *,
        key: str | None = None,
    ) -> Committed:
        """Runs a transaction at most once, resending it as needed.

        Raises `Refused`, `Rejected`, `Aborted` or `Unknown` unless it is saved. To be able to ask
        again after a crash or a cancellation of your own, choose the `key` yourself and keep it.
        The cluster forgets a key after its retention, 24 hours by default, unless the client has
        `keep_keys`. A send with a forgotten key runs as a new one.
        """
        key = secrets.token_hex(16) if key is None else header_text("key", key)
        headers = {"Idempotency-Key": key, "Content-Type": "application/json"}
        target, body = path("objects", object, message), encode(dict(arguments or {}))
        request = Request("POST", target, headers, body, _COMMITTED, object, key, message)
        await self._await_openings()
        try:
            return build(Committed, await self._cluster.ask(request), key=key)
        except HopwireError as failure:
            failure.key = key
            raise

    async def query(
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
        target, body = (
            path("objects", object, "queries", query, at=at),
            encode(dict(arguments or {})),
        )
        headers = {"Content-Type": "application/json"}
        answer = await self._cluster.ask(Request("POST", target, headers, body, _QUERIED, object))
        return build(Queried, answer)

    async def receipt(
        self, object: str, key: str, *, caller: str | None = None, role: str | None = None
    ) -> Committed | None:
        """The stored answer to a send; a refusal is raised.

        None if it has not settled so far, or its key is forgotten. Keys belong to their caller, so
        an operator or auditor names the sender as `caller`, whose `role` is "member" unless given.
        """
        wanted = path("objects", object, "requests", key, caller=caller, role=role)
        body = await self._fetch_unless_absent(wanted, *_COMMITTED, object=object, key=key)
        return None if body is None else build(Committed, body, key=key)

    async def get(self, object: str, *, at: Cut | None = None) -> Object | None:
        """An object at the cut `at`, or else now. None if it does not exist there."""
        wanted = path("objects", object, at=at)
        body = await self._fetch_unless_absent(wanted, *_OBJECT, object=object)
        return None if body is None else build(Object, body)

    async def now(self) -> str:
        """A history identifier that covers everything acknowledged before the call."""
        return str((await self._fetch(path("now"), "history_id"))["history_id"])

    async def dated_id(self, kind: str, name: str) -> str:
        """`kind:~MILLISECONDS-name`, dated by the cluster's clock. `name` may end in `@home`.

        It can be created only within an hour, so the cluster need not remember it for ever once
        it is destroyed. Keep it with the key: a resend must name the same id.
        """
        return f"{kind}:~{(await self._fetch(path('now')))['milliseconds']}-{name}"

    async def history(
        self,
        object: str,
        *,
        after: int = 0,
        at: Cut | None = None,
        start: Cut | None = None,
        stop: Cut | None = None,
    ) -> AsyncIterator[Entry]:
        """An object's entries beyond the number `after`, up to the cut `at` or else to now.

        With `start` and `stop`, only those between the two cuts.
        """
        span = {"from": start, "to": stop}
        while True:
            wanted = path("objects", object, "history", after=after, at=at, limit=_PAGE, **span)
            page = await self._fetch(wanted, "entries", "at", object=object)
            if not page["entries"]:
                return
            for entry in page["entries"]:
                yield build(Entry, entry)
            after, at = page["entries"][-1]["seq"], page["at"]

    async def statement(
        self,
        object: str,
        *,
        descending: bool = False,
        at: Cut | None = None,
        start: Cut | None = None,
        stop: Cut | None = None,
    ) -> AsyncIterator[StatementEntry]:
        """An object's entries, each with the amounts that it added to the tallies.

        With `start` and `stop`, only those between the two cuts.
        """
        order, cursor = ("desc", "before") if descending else ("asc", "after")
        part: dict[str, Any] = {"order": order, "from": start, "to": stop, "at": at}
        while True:
            wanted = path("objects", object, "history", "changes", limit=_PAGE, **part)
            page = await self._fetch(wanted, "entries", "at", object=object)
            if not page["entries"]:
                return
            for entry in page["entries"]:
                lines = entry["lines"]
                lines = None if lines is None else tuple(build(Line, line) for line in lines)
                yield build(StatementEntry, entry, lines=lines)
            part |= {cursor: page["entries"][-1]["seq"], "at": page["at"]}

    async def feed(
        self,
        *,
        after: Cut | None = None,
        at: Cut | None = None,
        kinds: Iterable[str] | None = None,
        follow: bool = False,
    ) -> AsyncIterator[Transaction]:
        """Every transaction beyond `after`, once and in order, up to `at` or else to now.

        With `follow` and no `at`, it goes on past now and waits for news. With `kinds`, it has only
        the transactions that addressed or changed an object of one of those. To go on later, give
        the last `history_id` that you dealt with. For auditors and operators.
        """
        async with aclosing(self._feed_pages(after, at, kinds, follow)) as pages:
            async for page in pages:
                for transaction in page:
                    yield transaction

    async def _feed_pages(
        self, after: Cut | None, at: Cut | None, kinds: Iterable[str] | None, follow: bool
    ) -> AsyncGenerator[Sequence[Transaction], None]:
        end = at or (None if follow else await self.now())
        async with aclosing(_feed.pages(self._cluster, after, end, kinds)) as pages:
            async for page in pages:
                yield page

    async def list(self, kind: str, *, at: Cut | None = None) -> AsyncIterator[Object]:
        """The objects of a kind at one cut, in order of id. For auditors and operators."""
        after = None
        while True:
            wanted = path("kinds", kind, "objects", after=after, at=at, limit=_PAGE)
            page = await self._fetch(wanted, "objects", "next", "at")
            after, at = page["next"], page["at"]
            for listed in page["objects"]:
                yield build(Object, listed, at=at)
            if after is None:
                return

    async def page(self, kind: str, index: str, *values: object, **search: Unpack[Search]) -> Page:
        """One page of an index, among the objects whose first fields have these `values`.

        A member gives its own name first.
        """
        query: dict[str, Any] = {**search, "index": index, "is": encode(values).decode()}
        for bound, name in (("start", "from"), ("stop", "to")):
            if (value := query.pop(bound, None)) is not None:
                query[name] = encode(value).decode()
        query["order"] = "desc" if query.pop("descending", False) else query.get("order")
        page = await self._fetch(path("kinds", kind, "objects", **query), "objects", "next", "at")
        objects = tuple(build(Object, listed, at=page["at"]) for listed in page["objects"])
        return build(Page, page, objects=objects)

    def watch(
        self, *kinds: str, after: Cut | None = None, member: str | None = None
    ) -> AsyncIterator[Event]:
        """What each transaction changes of a member's objects of these kinds, once and in order.

        `after` is the last `history_id` that you dealt with, or a page's `at`. Without it, the
        stream has all that this client sends after the call. It reconnects by itself, and raises
        if it has made no progress when patience runs out.
        """
        return watch(
            self._cluster, ",".join(kinds), self._open_now() if after is None else after, member
        )

    async def close(self) -> None:
        """Closes the connections. Sends that are still open end as `Unknown`."""
        await self._cluster.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _open_now(self) -> Opening:
        async def ask() -> str:
            try:
                return await self.now()
            finally:
                self._openings.discard(opening)

        opening = Opening(ask)
        self._openings.add(opening)
        return opening

    async def _await_openings(self) -> None:
        if self._openings:
            await asyncio.wait([opening.place() for opening in self._openings])

    async def _fetch(
        self, path: str, *members: str, object: str | None = None, key: str | None = None
    ) -> dict[str, Any]:
        return await self._cluster.ask(
            Request("GET", path, members=members, object=object, key=key)
        )

    async def _fetch_unless_absent(
        self, path: str, *members: str, object: str, key: str | None = None
    ) -> dict[str, Any] | None:
        try:
            return await self._fetch(path, *members, object=object, key=key)
        except Rejected as rejection:
            # Any other 404, such as a misspelt route's, must not pass for absence.
            if rejection.code == "not_found":
                return None
            raise
