"""Personal data, which is kept outside the record so that it can be erased.

A person is `NAME@FIRM`, and a member may leave out its own firm. That name is kept for ever.
"""

from collections.abc import Callable, Coroutine, Sequence
from typing import Any

from ._cluster import Cluster
from ._errors import Rejected
from ._http import Request, path
from ._values import encode


class AsyncPersonal:
    """`AsyncClient.personal`."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster

    async def put(
        self, person: str, label: str, value: object, *, readers: Sequence[str] = ()
    ) -> str:
        """Stores a value, and returns the reference to give a program.

        `label` is new for each of that person's values, and a repeat returns the same reference.
        `readers` are the other members that may read it.
        """
        target, headers = path("personal", person, label), {"Content-Type": "application/json"}
        body = encode({"value": value, "readers": readers}, quotes_wide_integers=False)
        answer = await self._cluster.ask(Request("PUT", target, headers, body, ("reference",)))
        return str(answer["reference"])

    async def get(self, reference: str) -> Any:
        """The value behind a reference. None if it was erased, or is not for this caller."""
        parts = reference.removeprefix("personal:").split("/")
        if len(parts) != 3 or not reference.startswith("personal:"):
            raise ValueError("a reference is personal:NAME@FIRM/LABEL/HASH")
        request = Request("GET", path("personal", *parts), members=("reference", "value"))
        try:
            return (await self._cluster.ask(request))["value"]
        except Rejected as rejection:
            if rejection.code == "not_found":
                return None
            raise

    async def erase(self, person: str) -> int:
        """Deletes all of a person's values for good, and returns how many."""
        request = Request("DELETE", path("personal", person), members=("person", "deleted"))
        return int((await self._cluster.ask(request))["deleted"])


class Personal:
    """`Client.personal`. Its calls are those of `AsyncPersonal`, and block."""

    def __init__(
        self, inner: AsyncPersonal, run: Callable[[Coroutine[Any, Any, Any]], Any]
    ) -> None:
        self._inner, self._run = inner, run

    def put(self, person: str, label: str, value: object, *, readers: Sequence[str] = ()) -> str:
        """Stores a value, and returns the reference to give a program."""
        return str(self._run(self._inner.put(person, label, value, readers=readers)))

    def get(self, reference: str) -> Any:
        """The value behind a reference. None if it was erased, or is not for this caller."""
        return self._run(self._inner.get(reference))

    def erase(self, person: str) -> int:
        """Deletes all of a person's values for good, and returns how many."""
        return int(self._run(self._inner.erase(person)))
