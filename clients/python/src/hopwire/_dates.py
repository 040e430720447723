"""The cluster times that date a send."""

from dataclasses import dataclass
from time import monotonic


@dataclass(slots=True)
class Departure:
    """When one try of a send left."""

    at: float
    #: Fixed as early as it is known, since this process may stand still with its clock.
    date: int | None


class Dates:
    def __init__(self) -> None:
        #: Cluster time in milliseconds, as the latest answer told it, and when that was.
        self._told, self._told_at = 0, 0.0
        #: No send can have run before, since it bore the date 0.
        self._first = 0

    def hear(self, time: str | None) -> None:
        """A node that has just started tells 0."""
        if told := int(time or 0):
            self._told, self._told_at = told, monotonic()
            self._first = self._first or told

    def depart(self) -> Departure:
        at = monotonic()
        return Departure(at, self._reckon(at))

    def headers(self, doubted: Departure | None) -> dict[str, str]:
        """`doubted` is the first try that may have been applied."""
        headers = {"Hopwire-Sent-After": str(self._told)}
        if doubted and (reckoned := self._reckon(doubted.at)) is not None:
            doubted.date = min(reckoned, self._first) if doubted.date is None else doubted.date
            headers["Hopwire-Doubt-After"] = str(min(doubted.date, reckoned))
        return headers

    def _reckon(self, at: float) -> int | None:
        return max(self._told + int((at - self._told_at) * 1000), 0) if self._told else None
