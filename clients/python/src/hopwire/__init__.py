"""The Python client for Hopwire. `Client` blocks; `AsyncClient` is the same for asyncio."""

from ._answers import Append, Committed, Entry, Object, Transaction
from ._async_client import AsyncClient
from ._client import Client
from ._errors import Aborted, HopwireError, Refused, Rejected, Unknown

__all__ = [
    "Aborted",
    "Append",
    "AsyncClient",
    "Client",
    "Committed",
    "Entry",
    "HopwireError",
    "Object",
    "Refused",
    "Rejected",
    "Transaction",
    "Unknown",
]
