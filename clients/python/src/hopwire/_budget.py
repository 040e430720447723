"""How many requests that were told `overloaded` may be sent again.

Pauses alone do not bound the load: while new requests keep coming and each old one is kept, the
resends add up to many times what was asked. So they are paid for out of what succeeds.

After a burst there are no new requests to pay for them. So resends also pay for each other, as in
TCP's slow start, until they begin to queue or any request is refused again.
"""

import asyncio
import math
import random
from time import monotonic

from ._window import has_queued

_RESENDS_SAVED_MAX = 100.0
_RESENDS_PER_SUCCESS = 0.1
#: So that a client for which nothing succeeds still finds out when that changes.
_RESENDS_PER_SECOND = 10.0
_PAUSE_MIN_SECONDS = 1.0
#: Resends double with each round trip while the cluster has room, and halve while they queue.
_RESENDS_PER_QUICK_RESEND = 2.0
_RESENDS_PER_QUEUED_RESEND = 0.5


class ResendBudget:
    def __init__(self) -> None:
        self._resends, self._counted_at = _RESENDS_SAVED_MAX, monotonic()
        #: What resends have earned since the latest refusal, and the quickest of them.
        self._refused_at, self._widening, self._quickest = -math.inf, 0.0, math.inf

    def earn(self) -> None:
        """For each request that the cluster had room for."""
        self._resends += _RESENDS_PER_SUCCESS

    def widen(self, resent_at: float) -> None:
        """For each resend that the cluster had room for."""
        if resent_at < self._refused_at:
            return
        took = monotonic() - resent_at
        self._quickest = min(self._quickest, took)
        is_slow = has_queued(took, self._quickest)
        self._widening += _RESENDS_PER_QUEUED_RESEND if is_slow else _RESENDS_PER_QUICK_RESEND

    async def wait_for_turn(self, asked: float, deadline: float) -> bool:
        """Waits as long as asked, and again until a resend is paid for. False if out of time."""
        self._refused_at, self._widening, self._quickest = monotonic(), 0.0, math.inf
        asked = max(asked, _PAUSE_MIN_SECONDS)
        while monotonic() + asked < deadline:
            await asyncio.sleep(asked * random.uniform(1, 1.5))
            if self._spend():
                return True
        return False

    def _spend(self) -> bool:
        if self._widening >= 1:
            self._widening -= 1
            return True
        now = monotonic()
        accrued = (now - self._counted_at) * _RESENDS_PER_SECOND
        self._resends, self._counted_at = min(self._resends + accrued, _RESENDS_SAVED_MAX), now
        can_pay = self._resends >= 1
        self._resends -= can_pay
        return can_pay
