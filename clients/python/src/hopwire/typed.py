"""What the modules that `hopwire generate --lang python` writes are built on."""

from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Mapping
from dataclasses import replace
from enum import Enum
from typing import Any, Generic, TypeVar

from ._answers import Committed, Cut, Entry, Event, Object, Page, Queried
from ._async_client import AsyncClient, Search
from ._client import Client
from ._values import decode

State = TypeVar("State")
Other = TypeVar("Other")
Methods = TypeVar("Methods")
Arguments = dict[str, object]


class Omitted(Enum):
    """An argument that is left to the program's default."""

    OMITTED = "omitted"


OMITTED = Omitted.OMITTED


class OutOfDate(Exception):
    """The call succeeded, but its `answer` is not of the generated type. A send is saved."""

    def __init__(self, message: str, answer: object) -> None:
        super().__init__(message, answer)
        self.answer = answer

    def __str__(self) -> str:
        return f"the call succeeded, but {self.args[0]}; run `hopwire generate` again"


class Handle(Generic[State]):
    """One object, which need not exist. Its generated class has a method for each handler."""

    def __init__(self, client: Client, id: str, state: type[State]) -> None:
        self.id, self._client, self._state = id, client, state

    def get(self, *, at: Cut | None = None) -> Object[State] | None:
        """The object at the cut `at`, or else now. None if it does not exist there."""
        found = self._client.get(self.id, at=at)
        return None if found is None else _with_fields(found, self._state)

    def history(
        self,
        *,
        after: int = 0,
        at: Cut | None = None,
        start: Cut | None = None,
        stop: Cut | None = None,
    ) -> Iterator[Entry[State]]:
        """Its entries beyond the number `after`, up to the cut `at` or else to now.

        With `start` and `stop`, only those between the two cuts.
        """
        for entry in self._client.history(self.id, after=after, at=at, start=start, stop=stop):
            yield _with_fields(entry, self._state)

    def _send(
        self, message: str, arguments: Arguments, result: object, key: str | None
    ) -> Committed[Any]:
        answer = self._client.send(self.id, message, _given(arguments), key=key)
        return replace(answer, result=_decoded(result, answer.result, answer))

    def _query(
        self, query: str, arguments: Arguments, result: object, at: Cut | None
    ) -> Queried[Any]:
        answer = self._client.query(self.id, query, _given(arguments), at=at)
        return replace(answer, result=_decoded(result, answer.result, answer))


class Kind(Generic[State, Methods]):
    """The objects of one kind."""

    def __init__(
        self,
        client: Client,
        name: str,
        state: type[State],
        handle: Callable[[Client, str, type[State]], Methods],
    ) -> None:
        self._client, self._name, self._state, self._handle = client, name, state, handle

    def __call__(self, name: str) -> Methods:
        """The object with this name, or with this whole id."""
        return self._handle(self._client, _id(self._name, name), self._state)

    def list(self, *, at: Cut | None = None) -> Iterator[Object[State]]:
        """All of them at one cut, in order of id. For auditors and operators."""
        for found in self._client.list(self._name, at=at):
            yield _with_fields(found, self._state)

    def watch(
        self, *others: "Kind[Other, Any]", after: Cut | None = None, member: str | None = None
    ) -> Iterator[Event[State | Other]]:
        """A member's changes to this kind and to the `others`, as the client's `watch` has them."""
        states: dict[str, type] = {kind._name: kind._state for kind in others}
        states[self._name] = self._state
        events = self._client.watch(*states, after=after, member=member)
        return (_with_entries(event, states) for event in events)

    def _page(self, index: str, values: Iterable[object], search: Search) -> Page[State]:
        given = (value for value in values if value is not OMITTED)
        page = self._client.page(self._name, index, *given, **search)
        return Page(tuple(_with_fields(it, self._state) for it in page.objects), page.next, page.at)


class AsyncHandle(Generic[State]):
    """One object, which need not exist. Its generated class has a method for each handler."""

    def __init__(self, client: AsyncClient, id: str, state: type[State]) -> None:
        self.id, self._client, self._state = id, client, state

    async def get(self, *, at: Cut | None = None) -> Object[State] | None:
        """The object at the cut `at`, or else now. None if it does not exist there."""
        found = await self._client.get(self.id, at=at)
        return None if found is None else _with_fields(found, self._state)

    async def history(
        self,
        *,
        after: int = 0,
        at: Cut | None = None,
        start: Cut | None = None,
        stop: Cut | None = None,
    ) -> AsyncIterator[Entry[State]]:
        """Its entries beyond the number `after`, up to the cut `at` or else to now.

        With `start` and `stop`, only those between the two cuts.
        """
        async for entry in self._client.history(
            self.id, after=after, at=at, start=start, stop=stop
        ):
            yield _with_fields(entry, self._state)

    async def _send(
        self, message: str, arguments: Arguments, result: object, key: str | None
    ) -> Committed[Any]:
        answer = await self._client.send(self.id, message, _given(arguments), key=key)
        return replace(answer, result=_decoded(result, answer.result, answer))

    async def _query(
        self, query: str, arguments: Arguments, result: object, at: Cut | None
    ) -> Queried[Any]:
        answer = await self._client.query(self.id, query, _given(arguments), at=at)
        return replace(answer, result=_decoded(result, answer.result, answer))


class AsyncKind(Generic[State, Methods]):
    """The objects of one kind."""

    def __init__(
        self,
        client: AsyncClient,
        name: str,
        state: type[State],
        handle: Callable[[AsyncClient, str, type[State]], Methods],
    ) -> None:
        self._client, self._name, self._state, self._handle = client, name, state, handle

    def __call__(self, name: str) -> Methods:
        """The object with this name, or with this whole id."""
        return self._handle(self._client, _id(self._name, name), self._state)

    async def list(self, *, at: Cut | None = None) -> AsyncIterator[Object[State]]:
        """All of them at one cut, in order of id. For auditors and operators."""
        async for found in self._client.list(self._name, at=at):
            yield _with_fields(found, self._state)

    def watch(
        self, *others: "AsyncKind[Other, Any]", after: Cut | None = None, member: str | None = None
    ) -> AsyncIterator[Event[State | Other]]:
        """A member's changes to this kind and to the `others`, as the client's `watch` has them."""
        states: dict[str, type] = {kind._name: kind._state for kind in others}
        states[self._name] = self._state
        events = self._client.watch(*states, after=after, member=member)
        return (_with_entries(event, states) async for event in events)

    async def _page(self, index: str, values: Iterable[object], search: Search) -> Page[State]:
        given = (value for value in values if value is not OMITTED)
        page = await self._client.page(self._name, index, *given, **search)
        return Page(tuple(_with_fields(it, self._state) for it in page.objects), page.next, page.at)


def _id(kind: str, name: str) -> str:
    return f"{kind}:{name.removeprefix(f'{kind}:')}"


def _given(arguments: Arguments) -> Arguments:
    return {name: value for name, value in arguments.items() if value is not OMITTED}


def _with_fields(answer: Any, state: type) -> Any:
    return replace(answer, fields=_decoded(state | None, answer.fields, answer))


def _with_entries(event: Event, states: Mapping[str, type]) -> Event[Any]:
    entries = (_with_fields(it, states[it.object.partition(":")[0]]) for it in event.entries)
    return replace(event, entries=tuple(entries))


def _decoded(annotation: object, value: object, answer: object) -> Any:
    try:
        return decode(annotation, value)
    except ValueError as misfit:
        raise OutOfDate(str(misfit), answer) from None
