"""The Python client for Hopwire. `Client` blocks; `AsyncClient` is the same for asyncio."""

from ._answers import (
    Append,
    Change,
    Committed,
    Cut,
    Entry,
    Event,
    Line,
    Object,
    Page,
    Queried,
    StatementEntry,
    Transaction,
)
from ._async_client import AsyncClient, Search
from ._client import Client
from ._errors import Aborted, HopwireError, Refused, Rejected, Unknown

__all__ = [
    "Aborted",
    "Append",
    "AsyncClient",
    "Change",
    "Client",
    "Committed",
    "Cut",
    "Entry",
    "Event",
    "HopwireError",
    "Line",
    "Object",
    "Page",
    "Queried",
    "Refused",
    "Rejected",
    "Search",
    "StatementEntry",
    "Transaction",
    "Unknown",
]
