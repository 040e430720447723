"""Reading the feed side by side, from a node whose suggestions are as awkward as they may be."""

import asyncio
from contextlib import aclosing
from typing import Any, cast
from urllib.parse import parse_qsl, urlsplit

import pytest

from hopwire import Rejected, _feed

PRESENT, PAGE = 5000, 20
#: Quiet spells and bursts take turns.
TIMES = [time for time in range(1, PRESENT + 1) if time % (1, 97, 3, 11)[time // 400 % 4] == 0]
REST = dict.fromkeys(("object", "message", "arguments", "caller", "request", "program"))
REST |= dict.fromkeys(("outcome", "result"))


class Node:
    def __init__(self) -> None:
        self.open = self.most_open = 0

    async def ask(self, request: Any) -> dict[str, Any]:
        wanted = dict(parse_qsl(urlsplit(request.path).query))
        after, at = int(wanted["after"]), int(wanted.get("at", PRESENT))
        self.open += 1
        self.most_open = max(self.most_open, self.open)
        try:
            await asyncio.sleep(0)
        finally:
            self.open -= 1
        found = [time for time in TIMES if after < time <= at]
        end, step = found[PAGE - 1] if len(found) > PAGE else at, (1, 15, 40, 300, 7)[after % 5]
        return {
            "transactions": [
                {"history_id": f"{time:08}", "time": "2027-01-08", "entries": [], **REST}
                for time in found[:PAGE]
            ],
            "next": f"{end:08}",
            "caught_up": end == at,
            "at": f"{at:08}",
            "ahead": [f"{cut:08}" for cut in range(end + step, PRESENT + 1, step)[:32]],
        }


@pytest.mark.parametrize("end", ["4321", None])
def test_no_suggestion_causes_a_gap_or_a_repeat(end: str | None) -> None:
    node, expected = Node(), [time for time in TIMES if 123 < time <= int(end or PRESENT)]

    async def read() -> list[int]:
        times: list[int] = []
        async for page in _feed.pages(cast(Any, node), "00000123", end, None):
            times += [int(each.history_id) for each in page]
            if end is None and len(times) >= len(expected):
                break
        return times

    assert asyncio.run(read()) == expected
    assert node.most_open > 1


class RestoredNode(Node):
    """Its first page is the old cluster's, and suggests cuts that are above the restore's."""

    CUT = 4000

    def __init__(self) -> None:
        super().__init__()
        self.is_restored = False

    async def ask(self, request: Any) -> dict[str, Any]:
        wanted = dict(parse_qsl(urlsplit(request.path).query))
        if not self.is_restored:
            self.is_restored = True
            return await super().ask(request) | {"ahead": ["00004500", "00004600"]}
        if max(int(wanted["after"]), int(wanted.get("at", 0))) > self.CUT:
            raise Rejected("abandoned_history", "")
        return await super().ask(request) | {"ahead": []}


def test_a_restore_stops_only_a_reader_whose_own_place_is_above_its_cut() -> None:
    async def second_page(after: str) -> list[int]:
        pages = _feed.pages(cast(Any, RestoredNode()), after, None, None)
        async with aclosing(pages):
            await anext(pages)
            return [int(each.history_id) for each in await anext(pages)]

    assert asyncio.run(second_page("00000000")) == TIMES[PAGE : 2 * PAGE]
    with pytest.raises(Rejected, match="abandoned_history"):
        asyncio.run(second_page("00004000"))
