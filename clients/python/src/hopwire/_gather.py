"""Gathers the sends of one turn of the event loop into one `POST /v1/sends`.

It stands in for one try of each, and no more. A send gets the response that it would have had
alone, so the rules for trying again know nothing of this.
"""

import asyncio
import json
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace
from typing import Any

from ._dates import Tries
from ._errors import Aborted, HopwireError, Rejected, Unknown
from ._http import Request, Response
from ._node import Node

_SENDS_MAX = 1000
_BODY_BYTES = 224 << 10
#: A larger send gains nothing from company.
_SEND_BYTES_MAX = 16 << 10
_HEADERS = {"Content-Type": "application/json", "Accept": "application/x-ndjson"}

#: None says that the send has not run, and is to go alone.
Reply = tuple[Node, Response] | None


@dataclass(frozen=True, slots=True)
class _Passenger:
    send: Request
    text: bytes
    tries: Tries
    deadline: float
    reply: asyncio.Future[Reply | HopwireError]

    def tell(self, reply: Reply | HopwireError) -> None:
        if not self.reply.done():
            self.reply.set_result(reply)


class Batch:
    """The sends of one request."""

    def __init__(self) -> None:
        self.passengers: list[_Passenger] = []
        self.bytes = 0

    @property
    def deadline(self) -> float:
        return min(each.deadline for each in self.passengers)

    def request(self, node: Node, dates: dict[str, str], date: int) -> Request:
        """Leaves out the sends that have been cancelled, and dates the rest."""
        self.passengers = [each for each in self.passengers if not each.reply.done()]
        for each in self.passengers:
            each.tries.latest = date
        body = b'{"sends":[%b]}' % b",".join(each.text for each in self.passengers)
        return Request(
            "POST",
            "/v1/sends",
            _HEADERS | dates,
            body,
            on_line=lambda line, time: self._pass_on(node, line, time),
        )

    def end(self, node: Node, request: Request, response: Response) -> None:
        """Only a node's own refusal of the whole request proves that none of its sends ran."""
        if all(each.reply.done() for each in self.passengers):
            return
        try:
            response.success(request)
        except (Aborted, Rejected) as refusal:
            for each in self.passengers:
                is_shared = refusal.code == "too_old"
                each.tell((node, _addressed(response, each.send)) if is_shared else None)
        except HopwireError:
            node.note_failure()

    def _pass_on(self, node: Node, line: bytes, time: str | None) -> None:
        try:
            head: Any = json.loads(line)
            passenger, status = self.passengers[head["index"]], int(head["status"])
            wait, told = float(head.get("retry_after", 0)), int(head.get("time", time or 0))
        except (ValueError, LookupError, TypeError):
            raise Unknown("no_answer", "the answers to many sends are not a node's") from None
        if status >= 500:
            node.note_failure()
        passenger.tell((node, Response(status, wait, line, str(told))))


class Gatherer:
    def __init__(self, post: Callable[[Batch], Awaitable[None]]) -> None:
        self._post = post
        #: The request that has yet to leave.
        self._boarding: Batch | None = None
        self._carriers: set[asyncio.Task[None]] = set()

    async def send(self, send: Request, tries: Tries, deadline: float) -> Reply:
        """One in doubt goes alone, since the dates of a request hold for all that is in it."""
        if send.message is None or send.body is None or tries.doubt is not None:
            return None
        names = json.dumps({"object": send.object, "message": send.message, "key": send.key})
        text = b'%b,"arguments":%b}' % (names[:-1].encode(), send.body)
        if len(text) > _SEND_BYTES_MAX:
            return None
        batch = self._boarding
        if batch is None or len(batch.passengers) == _SENDS_MAX or batch.bytes >= _BODY_BYTES:
            batch = self._boarding = Batch()
            # It starts after every task that is ready now.
            carrier = asyncio.create_task(self._carry(batch))
            self._carriers.add(carrier)
            carrier.add_done_callback(self._carriers.discard)
        reply = asyncio.get_running_loop().create_future()
        passenger = _Passenger(send, text, tries, deadline, reply)
        batch.passengers.append(passenger)
        batch.bytes += len(text)
        told = await passenger.reply
        if isinstance(told, HopwireError):
            # Each caller writes its own key on its failure.
            raise type(told)(told.code, told.message)
        return told

    async def _carry(self, batch: Batch) -> None:
        if self._boarding is batch:
            self._boarding = None
        rest: HopwireError | None = None
        try:
            if len(batch.passengers) > 1:
                rest = Unknown("no_answer", "the answers to many sends lack this one's")
                await self._post(batch)
        except (Aborted, Unknown) as failure:
            rest = failure
        finally:
            for each in batch.passengers:
                each.tell(rest)


def _addressed(response: Response, send: Request) -> Response:
    body = json.loads(response.body) | {"id": send.object, "key": send.key}
    return replace(response, body=json.dumps(body).encode())
