"""The objects whose controllers have lately been out of reach. A wrong belief costs only time."""

from time import monotonic
from typing import Any

from ._errors import Aborted, HopwireError, Unknown
from ._http import Request

_BELIEVED_SECONDS = 30.0
_OBJECTS_MAX = 10_000


def blames_a_controller(failure: HopwireError) -> bool:
    return failure.code == "unreachable" and failure.controller is not None


class LostObjects:
    def __init__(self) -> None:
        #: When each was last found to be lost, and its controller. The oldest comes first.
        self._objects: dict[str, tuple[float, int | None]] = {}

    def learn(self, request: Request, answer: dict[str, Any] | HopwireError) -> None:
        """A send or a query may have failed for another object, so only a GET shows a loss."""
        if request.object is None:
            return
        if not isinstance(answer, Aborted | Unknown):
            self._objects.pop(request.object, None)
        elif request.method == "GET" and blames_a_controller(answer):
            self._objects.pop(request.object, None)
            self._objects[request.object] = monotonic(), answer.controller
            if len(self._objects) > _OBJECTS_MAX:
                del self._objects[next(iter(self._objects))]

    def failure_awaiting(self, request: Request) -> Aborted | None:
        """How a new request is likely to end, if its object is among these."""
        known = self._objects.get(request.object or "")
        if known is None or monotonic() - known[0] > _BELIEVED_SECONDS:
            return None
        failure = Aborted("unreachable", "this object's controller has lately been out of reach")
        failure.object, failure.controller = request.object, known[1]
        return failure
