"""Choosing a node, and trying again."""

import asyncio
import math
import os
import random
import ssl
from collections.abc import AsyncIterator, Coroutine, Iterable
from contextlib import asynccontextmanager, nullcontext, suppress
from dataclasses import replace
from time import monotonic
from typing import Any, TypedDict

import aiohttp
from yarl import URL

from ._budget import ResendBudget
from ._dates import Dates, Tries
from ._discovery import choose_urls, lists_any
from ._errors import Aborted, HopwireError, Refused, Unknown
from ._gather import Batch, Gatherer
from ._http import Request, Response, header_text
from ._lost import LostObjects, blames_a_controller
from ._node import Node
from ._traffic import Connector
from ._window import Window

#: Round trips that differ by less than this are equal, so that noise does not reorder a region.
_NEAR_SECONDS = 0.005
#: Time for a node's own `unknown` to arrive, before the client stops listening.
_GRACE_SECONDS = 1.0
#: With no other node to turn to, hanging up on a busy one gains nothing.
_SILENCE_ALONE_SECONDS = 12.0
_SILENCE_SECONDS = 1.0
_DISCOVER_EVERY_SECONDS = 5.0
_HELD_MIN_SECONDS = 1.0
_PAUSE_FIRST_SECONDS = 0.01
_PAUSE_MAX_SECONDS = 0.5
#: Each open request takes a socket. Further ones wait their turn. Reads have so many, and so do
#: changes, since a node holds a read of a lost controller for the whole of its timeout.
_OPEN_REQUESTS_MAX = 256


class Options(TypedDict, total=False):
    """What both clients take beside their URLs and token. Times are in seconds."""

    #: The cluster's `ca.pem`. Without it `HOPWIRE_CA`, or else the system's authorities.
    ca: str | os.PathLike[str] | None
    #: How long a node may work on one send before it answers `unknown`. 5 by default.
    timeout: float
    #: How long a call goes on trying again. 30 by default; 0 means one try.
    patience: float
    #: How long a node may answer nothing, not even a ping, before it is left. 1 by default.
    silence: float
    #: Ask the cluster for its nodes every 5 s, use a near one of this client's own choosing, and
    #: fall back on the URLs. By default a client that is still in use after 5 s does so, if the
    #: cluster lists one of its URLs. True does so at once and even from behind a proxy.
    follow_nodes: bool
    #: Have the cluster remember each send's key for good, and not only for its retention. Off by
    #: default, since each such key takes storage for ever. Use it for keys that may be sent again
    #: days later. See journal/bugs/file-sent-again-pays-twice.md.
    keep_keys: bool


class Cluster:
    def __init__(
        self, urls: str | Iterable[str] | None, token: str | None, options: Options
    ) -> None:
        urls = _variable("HOPWIRE_URL") if urls is None else urls
        listed = urls.split(",") if isinstance(urls, str) else urls
        urls = [url for url in map(_trimmed, listed) if url]
        if not urls:
            raise ValueError("give the URL of at least one node")
        follows = options.get("follow_nodes")
        self._is_alone = len(urls) == 1 and not follows
        self._silence = options.get("silence", _SILENCE_SECONDS)
        silence = (
            options.get("silence", _SILENCE_ALONE_SECONDS) if self._is_alone else self._silence
        )
        self._given = [Node(url, silence) for url in urls]
        #: Those that it has discovered, and then the rest of those that it was given.
        self._nodes = self._given
        #: All that it has ever used, by URL. Requests may still be open on any.
        self._known = {node.url: node for node in self._given}
        self._seed = os.urandom(16)
        #: None until the cluster's list shows whether this client talks to its nodes directly.
        self._follows = follows
        #: A short-lived client would gain nothing from connections to further nodes.
        self._follow_at = monotonic() + (_DISCOVER_EVERY_SECONDS if follows is None else 0)
        self._background: set[asyncio.Task[None]] = set()
        self._timeout = options.get("timeout", 5.0)
        self._patience = options.get("patience", 30.0)
        token = _variable("HOPWIRE_TOKEN") if token is None else token
        self._headers = {
            "Authorization": f"Bearer {header_text('token', _trimmed(token))}",
            "Hopwire-Timeout-Ms": str(math.ceil(self._timeout * 1000)),
        }
        ca = options.get("ca") or _trimmed(os.environ.get("HOPWIRE_CA", ""))
        self._trust = ssl.create_default_context(cafile=ca) if ca else None
        if self._trust:
            # The cluster's authority may be an intermediate one.
            self._trust.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        self._places_of_reads = asyncio.Semaphore(_OPEN_REQUESTS_MAX)
        self._places_of_changes = asyncio.Semaphore(_OPEN_REQUESTS_MAX)
        #: Those that a lost controller has failed would otherwise pile up, and take every place.
        self._places_of_the_stuck = asyncio.Semaphore(_OPEN_REQUESTS_MAX // 4)
        self._lost = LostObjects()
        self._budget = ResendBudget()
        #: Apart from the sends' budget, which many waiting reads would otherwise use up.
        self._budget_of_receipts = ResendBudget()
        #: A node pays even for a read that it refuses, so after one, new ones wait here.
        self._receipts_held_until = -math.inf
        self._session: aiohttp.ClientSession | None = None
        #: The process that opened the session. Its children share its sockets.
        self._process: int | None = None
        self._dates = Dates(keeps_keys=options.get("keep_keys", False))
        self._window = Window()
        self._gatherer = Gatherer(self._post_batch)
        self._is_closed = False

    async def ask(self, request: Request) -> dict[str, Any]:
        """Repeats a request until it has a lasting answer, or patience runs out."""
        deadline, longest = monotonic() + self._patience, _PAUSE_FIRST_SECONDS
        doubt: Unknown | None = None
        tries = Tries()
        stuck: HopwireError | None = self._lost.failure_awaiting(request)
        resent_at: float | None = None
        budget = self._budget_of(request)
        if request.is_receipt and (held := self._receipts_held_until - monotonic()) > 0:
            if not await budget.wait_for_turn(held, deadline):
                raise Aborted("overloaded", "a node has just refused such a read; ask again later")
            resent_at = monotonic()
        while True:
            confined = self._places_of_the_stuck
            async with self._place(confined, deadline, stuck) if stuck else nullcontext():
                answer, wait = await self._ask_once(request, tries, deadline)
            # A client that was idle is told the time this way. After a doubt, patience comes first.
            if isinstance(answer, Aborted) and answer.code == "too_old" and not doubt:
                answer, wait = await self._ask_once(request, tries, deadline)
            self._lost.learn(request, answer)
            if request.stream and request.stream.has_advanced:
                return {}
            if resent_at is not None and not isinstance(answer, Aborted | Unknown):
                budget.widen(resent_at)
            if isinstance(answer, dict):
                return answer
            if isinstance(answer, Refused) or answer.code == "index_too_large":
                raise answer
            if isinstance(answer, Unknown) and request.is_change:
                doubt, tries.doubt = answer, tries.doubt or tries.latest
            stuck = (
                (doubt or answer) if blames_a_controller(answer) and not request.stream else None
            )
            may_pass = isinstance(answer, Aborted | Unknown) and not self._is_closed
            if may_pass and answer.code == "overloaded":
                if request.is_receipt and answer.status == 429 and answer.limit is None:
                    self._receipts_held_until = monotonic() + max(wait, _HELD_MIN_SECONDS)
                if await budget.wait_for_turn(wait, deadline):
                    resent_at = monotonic()
                    continue
                may_pass = False
            if not may_pass or monotonic() + wait >= deadline:
                # A later abort or rejection says nothing of an earlier try that may yet commit.
                raise doubt or answer
            # Random, so that clients that failed together do not return together.
            await asyncio.sleep(wait + random.uniform(0, max(longest, wait / 2)))
            longest = min(longest * 2, _PAUSE_MAX_SECONDS)

    def until_closed(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Runs `work` in the background."""
        task = asyncio.create_task(work)
        self._background.add(task)
        task.add_done_callback(self._background.discard)
        return task

    async def close(self) -> None:
        self._is_closed = True
        if self._is_inherited():
            return
        for task in self._background:
            task.cancel()
        await asyncio.gather(*self._background, return_exceptions=True)
        for node in {*self._given, *self._known.values()}:
            await node.stop()
        if self._session:
            await self._session.close()

    async def _ask_once(
        self, request: Request, tries: Tries, deadline: float
    ) -> tuple[dict[str, Any] | HopwireError, float]:
        """With how long to wait before another try."""
        if self._is_inherited():
            raise RuntimeError("this client was used before a fork; make another in this process")
        wait = 0.0
        try:
            ask = self._ask_alone if request.message is None else self._send
            node, response = await ask(request, tries, deadline)
            self._dates.hear(response.time)
            if request.stream and (ending := request.stream.failure):
                request.stream.failure = None
                node.note_failure()
                raise ending
            if response.status < 500 and response.status != 429:
                self._budget_of(request).earn()
            # A node in trouble speaks only for itself. Overload and contention are everywhere.
            if response.status < 500 or self._best_node().standing_failure() > -math.inf:
                wait = response.retry_after
            try:
                return response.success(request), 0
            except Unknown:
                node.note_failure()
                raise
        except HopwireError as failure:
            return failure, wait

    async def _send(self, request: Request, tries: Tries, deadline: float) -> tuple[Node, Response]:
        await self._window.enter(self._wait_for_place(deadline))
        began, status = monotonic(), None
        try:
            shared = await self._gatherer.send(request, tries, deadline)
            node, response = shared or await self._ask_alone(request, tries, deadline)
            status = response.status
            return node, response
        finally:
            self._window.leave(status, monotonic() - began)

    async def _ask_alone(
        self, request: Request, tries: Tries, deadline: float
    ) -> tuple[Node, Response]:
        places = self._places_of_changes if request.is_change else self._places_of_reads
        # A stream would keep its place for good.
        async with nullcontext() if request.stream else self._place(places, deadline):
            session = self._open_session()
            node = self._choose_node(session)
            if request.message is not None:
                dates = self._dates.headers(tries)
                request = replace(request, headers={**request.headers, **dates})
            return node, await node.exchange(session, request, self._timeout + _GRACE_SECONDS)

    async def _post_batch(self, batch: Batch) -> None:
        async with self._place(self._places_of_changes, batch.deadline):
            session, tries = self._open_session(), Tries()
            node, dates = self._choose_node(session), self._dates.headers(tries)
            request = batch.request(node, dates, tries.latest)
            response = await node.exchange(session, request, self._timeout + _GRACE_SECONDS)
        batch.end(node, request, response)

    def _choose_node(self, session: aiohttp.ClientSession) -> Node:
        """It also starts the probes and the discovery that are due."""
        for node in () if self._is_alone else self._nodes:
            node.probe_if_due(session)
        if monotonic() >= self._follow_at:
            self._follow_at = math.inf
            self.until_closed(self._follow(session))
        return self._best_node()

    async def _follow(self, session: aiohttp.ClientSession) -> None:
        """Also while it sends nothing, since every node that it knows may leave meanwhile."""
        while self._follows is not False:
            await self._discover(session)
            await asyncio.sleep(_DISCOVER_EVERY_SECONDS)

    async def _discover(self, session: aiohttp.ClientSession) -> None:
        """If it fails, the nodes that it has will do until the next time."""
        with suppress(HopwireError, LookupError, TypeError, ValueError):
            request = Request("GET", "/v1/nodes", members=("nodes",))
            node = self._choose_node(session)
            response = await node.exchange(session, request, _DISCOVER_EVERY_SECONDS)
            listed = response.success(request)["nodes"]
            if self._follows is None:
                self._follows = lists_any(listed, [given.url for given in self._given])
                if not self._follows:
                    return
                # Once measured, it is preferred to any new node until that has answered too.
                await node.measure(session)
                self._is_alone, node.silence = False, self._silence
            urls = choose_urls(listed, URL(self._given[0].url).scheme, self._seed)
            chosen = [self._known.setdefault(url, Node(url, self._silence)) for url in urls]
            self._nodes = chosen + [node for node in self._given if node not in chosen]

    @asynccontextmanager
    async def _place(
        self, places: asyncio.Semaphore, deadline: float, stuck: HopwireError | None = None
    ) -> AsyncIterator[None]:
        """Only the wait has this deadline, or a request that had left would be called aborted."""
        try:
            async with asyncio.timeout(self._wait_for_place(deadline)):
                await places.acquire()
        except TimeoutError:
            raise stuck or Aborted("overloaded", "this client has too many requests open") from None
        try:
            yield
        finally:
            places.release()

    def _budget_of(self, request: Request) -> ResendBudget:
        return self._budget_of_receipts if request.is_receipt else self._budget

    def _wait_for_place(self, deadline: float) -> float:
        return deadline - monotonic() if self._patience else self._timeout + _GRACE_SECONDS

    def _best_node(self) -> Node:
        """The first near node in good standing, or else the one that failed longest ago.

        A node that has stepped aside passes on the requests that it does not want to the next.
        """
        standings = [(node.is_down, node.standing_failure()) for node in self._nodes]
        best = min(standings)
        fit = [node for node, own in zip(self._nodes, standings, strict=True) if own == best]
        near = min(node.round_trip for node in fit) + _NEAR_SECONDS
        fit.sort(key=lambda node: max(node.round_trip, near))
        return next(filter(Node.wants_another, fit), None) or max(fit, key=Node.share)

    def _is_inherited(self) -> bool:
        return self._process not in (None, os.getpid())

    def _open_session(self) -> aiohttp.ClientSession:
        if self._is_closed:
            raise Aborted("closed", "this client has been closed")
        if self._session is None:
            # The pool has no limit of its own, so that a ping never queues behind requests.
            connector = Connector(limit=0, ssl=self._trust or True)
            # By default aiohttp ends any answer after five minutes, however steadily it comes.
            self._session = aiohttp.ClientSession(
                connector=connector, headers=self._headers, timeout=aiohttp.ClientTimeout()
            )
            self._process = os.getpid()
        return self._session


def _trimmed(setting: str) -> str:
    """One that comes from a file may have its byte order mark, or the end of its line."""
    return setting.removeprefix("\ufeff").strip()


def _variable(name: str) -> str:
    if value := os.environ.get(name):
        return value
    raise ValueError(f"give the client its URLs and token, or set {name}")
