"""What calls return. History identifiers are strings, and compare in their serial order."""

import dataclasses
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, TypeVar

if TYPE_CHECKING:
    from _typeshed import DataclassInstance

Answer = TypeVar("Answer", bound="DataclassInstance")


@dataclass(frozen=True, slots=True)
class Committed:
    """A transaction that is saved. A resend with `key` gets the same `history_id` and `result`."""

    key: str
    history_id: str
    result: Any
    hops: int
    attempts: int


@dataclass(frozen=True, slots=True)
class Object:
    """A living object as of the cut `at`. `history_id` is the transaction that last changed it."""

    id: str
    seq: int
    history_id: str
    fields: dict[str, Any]
    at: str


@dataclass(frozen=True, slots=True)
class Entry:
    """One step of a history, made by the send whose key is `request`.

    `fields` is the state after it, and None after a destroy.
    """

    seq: int
    history_id: str
    request: str
    change: str
    fields: dict[str, Any] | None
    hash: str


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


def build(answer: type[Answer], body: dict[str, Any], **known: Any) -> Answer:
    """Passes over the members that a newer node may have added."""
    names = (field.name for field in dataclasses.fields(answer))
    return answer(**{name: body[name] for name in names if name in body} | known)
