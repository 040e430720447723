"""How many sends are open at once, so that a burst waits here and is not refused by a node."""

import asyncio
import math
from collections import deque

from ._errors import Aborted

_OPEN_MIN = 256
#: They take little more than half of a member's usual quota of memory.
_OPEN_MAX = 8192
#: A send that takes this much longer than the quickest has queued. A node lets it queue for 1 s.
_QUEUEING_SECONDS = 0.4


def has_queued(seconds: float, quickest: float) -> bool:
    return seconds > quickest + max(_QUEUEING_SECONDS, quickest)


class Window:
    """While sends wait for it, it doubles with each round trip, until they queue in the cluster."""

    def __init__(self) -> None:
        self._size, self._open, self._quickest = _OPEN_MIN, 0, math.inf
        self._line: deque[asyncio.Future[None]] = deque()

    async def enter(self, wait: float) -> None:
        if self._open < self._size:
            self._open += 1
            return
        turn = asyncio.get_running_loop().create_future()
        self._line.append(turn)
        try:
            async with asyncio.timeout(wait):
                await self._await_turn(turn)
        except TimeoutError:
            raise Aborted("overloaded", "this client has too many sends open") from None

    def leave(self, status: int | None, seconds: float) -> None:
        if status == 200:
            self._quickest = min(self._quickest, seconds)
        # One that waited for a lost controller was in no queue.
        is_slow = status != 503 and has_queued(seconds, self._quickest)
        if status == 429 or is_slow:
            self._size = max(self._size - 1, _OPEN_MIN)
        elif status == 200 and self._line:
            self._size = min(self._size + 1, _OPEN_MAX)
        self._open -= 1
        while self._line and self._open < self._size:
            if not (turn := self._line.popleft()).done():
                self._open += 1
                turn.set_result(None)

    async def _await_turn(self, turn: asyncio.Future[None]) -> None:
        try:
            await turn
        except asyncio.CancelledError:
            # Its turn may have come at the same moment.
            if not turn.cancelled():
                self.leave(None, 0)
            raise
