"""The client for asyncio."""

import json
import secrets
from collections.abc import AsyncIterator, Iterable, Mapping
from typing import Any, Self, Unpack

from ._answers import Append, Committed, Entry, Object, Transaction, build
from ._cluster import Cluster, Options
from ._errors import HopwireError, Rejected
from ._http import Request, header_text, path

_PAGE = 1000
_COMMITTED = ("outcome", "history_id", "result", "hops", "attempts")
_OBJECT = ("id", "seq", "history_id", "fields", "at")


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
        """
        key = secrets.token_hex(16) if key is None else header_text("key", key)
        headers = {"Idempotency-Key": key, "Content-Type": "application/json"}
        text = json.dumps(dict(arguments or {}), allow_nan=False, ensure_ascii=False)
        # Half of a surrogate pair has no UTF-8. It is escaped, for the node to reject.
        body = text.encode(errors="backslashreplace")
        target = path("objects", object, message)
        request = Request("POST", target, headers, body, _COMMITTED, object, key, message)
        try:
            return build(Committed, await self._cluster.ask(request), key=key)
        except HopwireError as failure:
            failure.key = key
            raise

    async def receipt(self, object: str, key: str) -> Committed | None:
        """The stored answer to a send; a refusal is raised. None if it has not settled so far."""
        wanted = path("objects", object, "requests", key)
        body = await self._fetch_unless_absent(wanted, *_COMMITTED, object=object, key=key)
        return None if body is None else build(Committed, body, key=key)

    async def get(self, object: str, *, at: str | None = None) -> Object | None:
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
        self, object: str, *, after: int = 0, at: str | None = None
    ) -> AsyncIterator[Entry]:
        """An object's entries beyond the number `after`, up to the cut `at` or else to now."""
        while True:
            wanted = path("objects", object, "history", after=after, at=at, limit=_PAGE)
            page = await self._fetch(wanted, "entries", "at", object=object)
            if not page["entries"]:
                return
            for entry in page["entries"]:
                yield build(Entry, entry)
            after, at = page["entries"][-1]["seq"], page["at"]

    async def feed(
        self, *, after: str | None = None, at: str | None = None
    ) -> AsyncIterator[Transaction]:
        """Every transaction beyond `after`, once and in order, up to `at` or else to now.

        To go on later, give the last `history_id` that you dealt with. For auditors and operators.
        """
        at = at or await self.now()
        while True:
            page = await self._fetch(
                path("feed", after=after, at=at), "transactions", "next", "caught_up"
            )
            for transaction in page["transactions"]:
                entries = tuple(build(Append, entry) for entry in transaction["entries"])
                yield build(Transaction, transaction, entries=entries)
            if page["caught_up"]:
                return
            after = page["next"]

    async def list(self, kind: str, *, at: str | None = None) -> AsyncIterator[Object]:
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

    async def close(self) -> None:
        """Closes the connections. Sends that are still open end as `Unknown`."""
        await self._cluster.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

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
