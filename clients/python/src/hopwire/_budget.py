"""How many requests that were told `overloaded` may be sent again.

Pauses alone do not bound the load: while new requests keep coming and each old one is kept, the
resends add up to many times what was asked. So they are paid for out of what succeeds.
"""

import asyncio
import random
from time import monotonic

_RESENDS_SAVED_MAX = 100.0
_RESENDS_PER_SUCCESS = 0.1
#: So that a client for which nothing succeeds still finds out when that changes.
_RESENDS_PER_SECOND = 10.0
_PAUSE_MIN_SECONDS = 1.0


class ResendBudget:
    def __init__(self) -> None:
        self._resends, self._counted_at = _RESENDS_SAVED_MAX, monotonic()

    def earn(self) -> None:
        """For each request that the cluster had room for."""
        self._resends += _RESENDS_PER_SUCCESS

    async def wait_for_turn(self, asked: float, deadline: float) -> bool:
        """Waits as long as asked, and again until a resend is paid for. False if out of time."""
        asked = max(asked, _PAUSE_MIN_SECONDS)
        while monotonic() + asked < deadline:
            await asyncio.sleep(asked * random.uniform(1, 1.5))
            if self._spend():
                return True
        return False

    def _spend(self) -> bool:
        now = monotonic()
        accrued = (now - self._counted_at) * _RESENDS_PER_SECOND
        self._resends, self._counted_at = min(self._resends + accrued, _RESENDS_SAVED_MAX), now
        can_pay = self._resends >= 1
        self._resends -= can_pay
        return can_pay
