"""What calls return. History identifiers are strings, and compare in their serial order."""

import dataclasses
from dataclasses import dataclass
from datetime import date, datetime
from typing import TYPE_CHECKING, Any, Generic

from ._errors import Unknown

if TYPE_CHECKING:
    from _typeshed import DataclassInstance
    from typing_extensions import TypeVar

    # Python itself takes no default before 3.13.
    Result = TypeVar("Result", covariant=True, default=Any)
    State = TypeVar("State", covariant=True, default=dict[str, Any])
else:
    from typing import TypeVar

    Result = TypeVar("Result", covariant=True)
    State = TypeVar("State", covariant=True)

#: A history identifier, or a time, which means the cut just before it. A date is midnight in UTC.
Cut = str | date
Answer = TypeVar("Answer", bound="DataclassInstance")


@dataclass(frozen=True, slots=True)
class Committed(Generic[Result]):
    """A transaction that is saved. A resend with `key` gets the same `history_id` and `result`."""

    key: str
    history_id: str
    result: Result
    hops: int
    attempts: int
    #: The time of `history_id`. Only an older node leaves it out.
    committed_at: datetime | None = None


@dataclass(frozen=True, slots=True)
class Queried(Generic[Result]):
    """What a query returned at the cut `at`, whose time is `time`."""

    result: Result
    at: str
    time: datetime


@dataclass(frozen=True, slots=True)
class Object(Generic[State]):
    """A living object as of the cut `at`. `history_id` is the transaction that last changed it."""

    id: str
    seq: int
    history_id: str
    time: datetime = dataclasses.field(kw_only=True)
    fields: State
    at: str


@dataclass(frozen=True, slots=True)
class Entry(Generic[State]):
    """One step of a history, made by the send whose key is `request`.

    `fields` is the state after it, and None after a destroy.
    """

    seq: int
    history_id: str
    time: datetime = dataclasses.field(kw_only=True)
    request: str
    change: str
    fields: State | None
    hash: str


@dataclass(frozen=True, slots=True)
class Page(Generic[State]):
    """A part of an index. It may be short: the list ends when `next` is None."""

    objects: tuple[Object[State], ...]
    next: str | None
    at: str


@dataclass(frozen=True, slots=True)
class Change(Generic[State]):
    """What a transaction did to a watched object. `fields` is None after a destroy."""

    object: str
    seq: int
    change: str
    fields: State | None


@dataclass(frozen=True, slots=True)
class Event(Generic[State]):
    """What one transaction changed of a member's objects. With none, it is only a newer place."""

    history_id: str
    time: datetime
    entries: tuple[Change[State], ...]


@dataclass(frozen=True, slots=True)
class Line:
    """One amount that was added to a tally. Only `post` gives it the last three."""

    tally: str
    amount: int
    #: The tally after this line.
    balance: int
    message: str | None
    counterparty: str | None
    ref: str | None


@dataclass(frozen=True, slots=True)
class StatementEntry:
    """An entry of a history. `lines` is None if the caller may not read the entry before."""

    seq: int
    history_id: str
    time: datetime
    request: str
    lines: tuple[Line, ...] | None


@dataclass(frozen=True, slots=True)
class Append:
    """An entry that a transaction in the feed added to the history of `object`."""

    object: str
    seq: int
    change: str
    fields: dict[str, Any] | None
    hash: str


@dataclass(frozen=True, slots=True)
class Transaction:
    """A whole transaction. Its `outcome` is "committed", or "refused" with a `code`."""

    history_id: str
    time: datetime = dataclasses.field(kw_only=True)
    object: str
    message: str
    arguments: Any
    caller: dict[str, str]
    request: str
    program: str
    outcome: str
    result: Any
    entries: tuple[Append, ...]
    code: str | None = None
    #: Only for a letter that was refused: its `target`, `message`, `refused`, `tries` and `again`.
    delivery: dict[str, Any] | None = None
    #: The text of the refusal that `code` names.
    reason: str | None = None


_NAMES: dict[type, tuple[str, ...]] = {}


def _names_in(answer: Any) -> tuple[str, ...]:
    if answer not in _NAMES:
        _NAMES[answer] = tuple(field.name for field in dataclasses.fields(answer))
    return _NAMES[answer]


def build(answer: type[Answer], body: dict[str, Any], **known: Any) -> Answer:
    """Passes over the members that a newer node may have added."""
    try:
        members = {name: body[name] for name in _names_in(answer) if name in body}
        for name in members.keys() & {"time", "committed_at"}:
            members[name] = datetime.fromisoformat(members[name])
        if not isinstance(members.get("history_id", ""), str):
            raise TypeError("its history_id is no text")
        return answer(**members | known)
    except (TypeError, ValueError) as error:
        raise Unknown("no_answer", f"an answer is not a Hopwire node's: {error}") from error
