"""Reading the change feed several pages at a time.

A page says where the next one starts, so pages alone would come one to a round trip. But each also
suggests cuts further on, and the spans between those are asked for side by side. Every span begins
where the one before it ends, so no suggestion can cause a gap or a repeat.
"""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Iterable
from typing import Any, NamedTuple

from ._answers import Append, Cut, Transaction, build
from ._cluster import Cluster
from ._errors import Rejected, Unknown
from ._http import Request, path

_SPANS_MAX = 8
_MEMBERS = ("transactions", "next", "caught_up")


class _Span(NamedTuple):
    #: `None` if it goes to the feed's end. Such a span is asked for only when there is no other.
    through: str | None
    page: asyncio.Task[dict[str, Any]]


async def pages(
    cluster: Cluster, after: Cut | None, end: Cut | None, kinds: str | Iterable[str] | None
) -> AsyncGenerator[list[Transaction], None]:
    """With no `end`, it goes on for ever and waits for news."""
    named = kinds if kinds is None or isinstance(kinds, str) else ",".join(kinds)
    spans: deque[_Span] = deque()

    def ask(after: Cut | None, through: str | None) -> _Span:
        at = through or end
        wanted = path("feed", after=after, at=at, kinds=named, wait=None if at else "true")
        request = Request("GET", wanted, members=_MEMBERS)
        return _Span(through, asyncio.create_task(cluster.ask(request)))

    def abandon() -> None:
        for span in spans:
            # A failure that nobody has looked at would be logged.
            if not span.page.cancel() and not span.page.cancelled():
                span.page.exception()
        spans.clear()

    try:
        place: Any = after
        spans.append(ask(place, None))
        while spans:
            through = spans[0].through
            try:
                page = await spans[0].page
            except Rejected as failure:
                # A restore may have dropped the suggested cut, and not this reader's own place.
                if failure.code != "abandoned_history" or through is None:
                    raise
                abandon()
                spans.append(ask(place, None))
                continue
            spans.popleft()
            # Nodes of earlier releases give neither `ahead` nor `at`.
            place, ahead = page["next"], page.get("ahead", [])
            if through is None and end:
                # A date becomes an identifier, which can be compared with the suggestions.
                end = page.get("at", end)
            elif through and not page["caught_up"]:
                # If much is left, the traffic has grown, and the later spans are too long as well.
                if len(ahead) > 2 and ahead[2] < through:
                    abandon()
                else:
                    spans.appendleft(ask(place, through))
            if through or not end or not page["caught_up"]:
                asked = (spans[-1].through if spans else None) or place
                for cut in ahead:
                    if asked < cut and len(spans) < _SPANS_MAX and (not end or cut < end):
                        spans.append(ask(asked, cut))
                        asked = cut
                if not spans:
                    spans.append(ask(place, None))
            yield [_transaction(each) for each in page["transactions"]]
    finally:
        abandon()


def _transaction(body: dict[str, Any]) -> Transaction:
    match body:
        case {"entries": list(entries)}:
            return build(Transaction, body, entries=tuple(build(Append, it) for it in entries))
    raise Unknown("no_answer", "a page of the feed is not a Hopwire node's")
