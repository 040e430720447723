"""The cluster times that date a send."""

from dataclasses import dataclass
from time import monotonic

#: A doubt is good for the retention from its date, so an old date would leave it little of that.
_FRESH_SECONDS = 30.0


@dataclass(slots=True)
class Tries:
    """The tries of one send."""

    #: The date that the latest one bore.
    latest: int = 0
    #: The date of the first that may have been applied.
    doubt: int | None = None


class Dates:
    """Nothing is ever added to a time that was told: cluster time may have stood still since."""

    def __init__(self, *, keeps_keys: bool = False) -> None:
        self._keeps_keys = keeps_keys
        #: Cluster time in milliseconds, as the latest answer told it, and when that was.
        self._told, self._told_at = 0, 0.0

    def hear(self, time: str | None) -> None:
        """A node that has just started tells 0."""
        if told := int(time or 0):
            self._told, self._told_at = told, monotonic()

    def headers(self, tries: Tries) -> dict[str, str]:
        """Dates the next try. One with the date 0 only asks for the time, and never runs."""
        if self._keeps_keys:
            # The key of a send with no date is remembered for good.
            return {}
        is_fresh = monotonic() - self._told_at < _FRESH_SECONDS
        tries.latest = self._told if is_fresh or tries.doubt else 0
        if tries.doubt == 0:
            tries.doubt = tries.latest
        headers = {"Hopwire-Sent-After": str(tries.latest)}
        if tries.doubt:
            headers["Hopwire-Doubt-After"] = str(tries.doubt)
        return headers
