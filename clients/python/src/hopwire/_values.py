"""A program's values: from Python to JSON, and from JSON to what an annotation says."""

import dataclasses
import json
from collections.abc import Iterator, Mapping, Sequence
from datetime import date, datetime
from decimal import Decimal
from types import UnionType
from typing import Any, Literal, Union, get_args, get_origin

_INT64 = range(-(2**63), 2**63)


def encode(value: object, *, quotes_wide_integers: bool = True) -> bytes:
    """In a program's arguments, a node would take a number beyond 64 bits for a float."""
    text = json.dumps(_plain(value, quotes_wide_integers), allow_nan=False, ensure_ascii=False)
    # Half of a surrogate pair has no UTF-8. It is escaped, for the node to reject.
    return text.encode(errors="backslashreplace")


def spell_time(time: date) -> str:
    if isinstance(time, datetime) and time.utcoffset() is None:
        raise ValueError(f"{time} has no time zone; give it one, such as `tzinfo=UTC`")
    return time.isoformat()


def _plain(value: object, quotes: bool) -> object:
    match value:
        case str() | bytes() | bytearray() | None:
            return value
        case int() if quotes:
            return value if _INT64.start <= value < _INT64.stop else str(value)
        case Mapping():
            return {key: _plain(member, quotes) for key, member in value.items()}
        case Sequence():
            return [_plain(element, quotes) for element in value]
        case Decimal():
            return format(value, "f")
        case date():
            return spell_time(value)
    if dataclasses.is_dataclass(value):
        members = {_name(it): getattr(value, it.name) for it in dataclasses.fields(value)}
        return _plain(members, quotes)
    return value


def decode(annotation: Any, value: Any) -> Any:
    """Raises `ValueError` unless it fits. A later version's fields are passed over."""
    origin, inner = get_origin(annotation), get_args(annotation)
    match value:
        case _ if annotation is None:
            return None
        case _ if origin in (Union, UnionType):
            return None if value is None else decode(inner[0], value)
        case _ if type(value) is annotation:
            return value
        case str() if origin is Literal:
            return value
        case str() if annotation is int and value == str(int(value)):
            return int(value)
        case str() if annotation is Decimal and value.lstrip("-").replace(".", "", 1).isdecimal():
            return Decimal(value)
        case str() if annotation is datetime:
            return datetime.fromisoformat(value)
        case list() if origin is list:
            return [decode(inner[0], element) for element in value]
        case dict() if origin is dict:
            return {key: decode(inner[1], member) for key, member in value.items()}
        case dict() if isinstance(annotation, type) and dataclasses.is_dataclass(annotation):
            return annotation(**dict(_members(annotation, value)))
    raise ValueError(f"{value!r:.80} is no {annotation}")


def _members(record: Any, value: dict[str, Any]) -> Iterator[tuple[str, Any]]:
    """An earlier version lacks later members. But beside an unknown one, it may be a renaming."""
    members = dataclasses.fields(record)
    has_unknown = not value.keys() <= set(map(_name, members))
    for member in members:
        if _name(member) in value:
            yield member.name, decode(member.type, value[_name(member)])
        elif has_unknown or member.default is member.default_factory is dataclasses.MISSING:
            raise ValueError(f"{_name(member)} is missing")


def _name(member: dataclasses.Field[Any]) -> str:
    return str(member.metadata.get("json", member.name))
