"""Requests and responses as HTTP carries them, and what a response proves."""

import json
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field
from datetime import date
from typing import Any, Protocol
from urllib.parse import quote, urlencode

from ._errors import Aborted, HopwireError, Refused, Rejected, Unknown
from ._values import spell_time

_FAILURES: dict[str, type[HopwireError]] = {
    "refused": Refused,
    "rejected": Rejected,
    "aborted": Aborted,
}


@dataclass(frozen=True, slots=True)
class Request:
    method: str
    path: str
    headers: Mapping[str, str] = field(default_factory=dict)
    body: bytes | None = None
    #: What a node's success has. A proxy may answer 200 too.
    members: tuple[str, ...] = ()
    #: The object and the key that every answer to it names.
    object: str | None = None
    key: str | None = None
    #: Only a send has one.
    message: str | None = None
    #: Takes each line of a 200 as it comes, with the response's time. They are no part of its body.
    on_line: Callable[[bytes, str | None], None] | None = None
    #: Only for an answer that has no end.
    stream: "Stream | None" = None

    @property
    def is_change(self) -> bool:
        """If so, it may have been applied even if it got no answer."""
        has_sends = self.message is not None or self.on_line is not None
        return has_sends or self.method in ("PUT", "DELETE")

    @property
    def is_receipt(self) -> bool:
        return self.key is not None and self.message is None


class Stream(Protocol):
    #: If so, it must not be asked for again from the same place.
    has_advanced: bool
    #: Why the node has ended it, if it said so.
    failure: HopwireError | None

    def take(self, line: bytes) -> Awaitable[None]:
        """No more is read until this has ended."""


@dataclass(frozen=True, slots=True)
class Response:
    status: int
    retry_after: float
    body: bytes
    #: A time that the cluster's had reached, as the node wrote it.
    time: str | None = None

    def success(self, request: Request) -> dict[str, Any]:
        """The body of a node's success with this request. Anything else is raised."""
        try:
            body = json.loads(self.body)
        except (ValueError, RecursionError):
            body = None
        if isinstance(body, dict) and not _answers(body, request):
            stray = Unknown("no_answer", f"HTTP {self.status}, and not about this object and key")
            stray.status = self.status
            raise stray
        if self.status == 200 and isinstance(body, dict):
            is_whole = all(name in body for name in request.members)
            if is_whole and body.get("outcome", "committed") == "committed":
                return body
        raise self._failure(body)

    def _failure(self, body: Any) -> HopwireError:
        # Only a node's own word proves that nothing was applied: a proxy's 503 does not.
        if self.status != 200 and _is_problem(body):
            failure = failure_of(body)
        else:
            failure = Unknown("no_answer", f"HTTP {self.status}, and not from a Hopwire node")
        failure.status = self.status
        return failure


def failure_of(problem: dict[str, Any]) -> HopwireError:
    sort = _FAILURES.get(str(problem["outcome"]), Unknown)
    failure = sort(problem["code"], problem.get("message", ""))
    failure.object, failure.controller = problem.get("object"), problem.get("controller")
    failure.limit = problem.get("limit")
    if isinstance(failure, Refused):
        failure.history_id = problem.get("history_id") or problem["at"]
    return failure


def _answers(body: dict[str, Any], request: Request) -> bool:
    key = request.key and request.key.strip(" \t")
    return (body.get("id"), body.get("key")) == (request.object, key)


def _is_problem(body: Any) -> bool:
    if not (isinstance(body, dict) and "outcome" in body and "code" in body):
        return False
    return body["outcome"] != "refused" or "history_id" in body or "at" in body


def path(*segments: str, **query: str | int | date | None) -> str:
    escaped = "/".join(quote(_short("id or name", segment), safe=":@") for segment in segments)
    given = {
        name: spell_time(value) if isinstance(value, date) else value
        for name, value in query.items()
        if value is not None
    }
    return f"/v1/{escaped}?{urlencode(given)}" if given else f"/v1/{escaped}"


def header_text(what: str, text: str) -> str:
    # HTTP would drop spaces at either end, and so make two keys into one.
    if not (text and text.isascii() and text.isprintable() and text == text.strip()):
        raise ValueError(f"the {what} must be printable ASCII, with no space at either end")
    return _short(what, text)


def _short(what: str, text: str) -> str:
    """A request whose head is too large gets no node's answer, and so would end as unknown."""
    if len(text.encode()) > 1 << 10:
        raise ValueError(f"the {what} is too long")
    return text
