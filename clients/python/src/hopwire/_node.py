"""One node, and what a client believes about it. A wrong belief costs time and no more."""

import asyncio
import math
import random
from time import monotonic

import aiohttp
from yarl import URL

from ._errors import Aborted, HopwireError, Unknown
from ._http import Request, Response
from ._traffic import OF_THIS_TASK, Traffic

#: Other nodes are preferred for this long after one has failed, or has come back.
_AVOIDED_SECONDS = 2.0
_PROBE_DOWN_SECONDS = 0.5
_PROBE_UP_SECONDS = 30.0
#: The first pays for the connection, and any may meet a busy moment, so the quickest counts.
_ROUND_TRIPS_PER_PROBE = 3
#: The percentage of its requests that a node gets, whatever it asks, so its answers stay fresh.
_SHARE_MIN = 2
_SHARE_BELIEVED_SECONDS = 5.0
#: A node that works says something on a stream well within this.
_STREAM_SILENCE_SECONDS = 20.0
#: A body is given the time that it takes on so slow a link. Pings notice a dead node sooner.
_UPLOAD_BYTES_PER_SECOND = 16 << 10


class Node:
    def __init__(self, url: str, silence: float) -> None:
        parsed = URL(url)
        if parsed.scheme not in ("http", "https") or not parsed.host or parsed.path != "/":
            raise ValueError(f"{url!r} is not a node's URL: write it as https://HOST:PORT")
        self.url = str(parsed.origin())
        self.round_trip = math.inf
        #: Time alone does not clear this. Finding that a node is still silent is slow, so a probe
        #: pays for it and no request does.
        self.is_down = False
        self.silence = silence
        self._failed_at = self._heard_at = self._probe_at = -math.inf
        self._share, self._share_at = 100, -math.inf
        self._ping: asyncio.Task[bool] | None = None
        self._probe: asyncio.Task[None] | None = None

    def standing_failure(self) -> float:
        """When it failed, if another node is to be preferred."""
        stands = self.is_down or monotonic() - self._failed_at < _AVOIDED_SECONDS
        return self._failed_at if stands else -math.inf

    def share(self) -> int:
        """The percentage of its usual requests that it wants. Under 100, it has stepped aside."""
        return self._share if monotonic() - self._share_at < _SHARE_BELIEVED_SECONDS else 100

    def wants_another(self) -> bool:
        """True at random, as often as it has asked."""
        return random.random() * 100 < max(self.share(), _SHARE_MIN)

    async def exchange(
        self, session: aiohttp.ClientSession, request: Request, wait: float
    ) -> Response:
        """Raises `Aborted` if the request never left, and `Unknown` if no answer came."""
        traffic = Traffic(goes_once=request.is_change)
        answer = asyncio.create_task(self._transmit(session, request, wait, traffic))
        # Pings for as long as a stream is quiet would cost more than the stream.
        silence = (
            answer if request.stream else asyncio.create_task(self._until_silent(session, traffic))
        )
        try:
            await asyncio.wait([answer, silence], return_when=asyncio.FIRST_COMPLETED)
            if not answer.done():
                raise Unknown("no_answer", f"{self.url} has fallen silent")
            if answer.cancelled():
                # aiohttp does that to a request that awaits another's lookup of the same name.
                raise Unknown("no_answer", "this client has been closed")
            response = answer.result()
        except (Aborted, Unknown):
            self._handle_silence()
            raise
        finally:
            answer.cancel()
            silence.cancel()
        if response.status >= 500:
            self.note_failure()
        return response

    def note_failure(self) -> None:
        self._failed_at = monotonic()

    def probe_if_due(self, session: aiohttp.ClientSession) -> None:
        if monotonic() >= self._probe_at and (self._probe is None or self._probe.done()):
            self._probe = asyncio.create_task(self.measure(session))

    async def stop(self) -> None:
        tasks = [task for task in (self._ping, self._probe) if task]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _transmit(
        self, session: aiohttp.ClientSession, request: Request, wait: float, traffic: Traffic
    ) -> Response:
        if session.closed:
            raise Aborted("closed", "this client has been closed")
        OF_THIS_TASK.set(traffic)
        url = URL(self.url + request.path, encoded=True)
        upload = len(request.body or b"") // _UPLOAD_BYTES_PER_SECOND
        try:
            async with (
                asyncio.timeout(wait + upload) as limit,
                session.request(
                    request.method,
                    url,
                    headers=request.headers,
                    data=request.body,
                    allow_redirects=False,
                ) as response,
            ):
                share = response.headers.get("Hopwire-Share", "")
                self._share = int(share) if share.isdecimal() and len(share) <= 2 else 100
                self._share_at = monotonic()
                told = response.headers.get("Hopwire-Time", "")
                time, body = told if told.isdecimal() else None, bytearray()
                async for piece in response.content.iter_any():
                    self._heard_at = monotonic()
                    body += piece
                    # A read's answer may be of any size, so only its silences are limited.
                    if not request.is_change and not limit.expired():
                        silence = _STREAM_SILENCE_SECONDS if request.stream else wait
                        limit.reschedule(asyncio.get_running_loop().time() + silence)
                    has_lines = (request.on_line or request.stream) and response.status == 200
                    if has_lines and b"\n" in piece:
                        *lines, body = body.split(b"\n")
                        await _hand_over(lines, request, time, limit)
        except aiohttp.ClientConnectorError as error:
            raise Aborted("unreachable", f"cannot connect to {self.url}: {error}") from error
        except HopwireError:
            raise
        except Exception as error:
            raise Unknown("no_answer", f"no answer from {self.url}: {error!r}") from error
        self._heard_at = monotonic()
        retry_after = response.headers.get("Retry-After", "")
        wait = float(retry_after) if retry_after.isdecimal() else 0
        return Response(response.status, wait, bytes(body), time)

    async def _until_silent(self, session: aiohttp.ClientSession, traffic: Traffic) -> None:
        """A paused process closes nothing, and a slow transaction looks the same. A ping tells."""
        while True:
            await asyncio.sleep(self.silence / 4)
            asked_at, count = monotonic(), traffic.count()
            if asked_at - self._heard_at < self.silence / 4:
                continue
            if self._ping is None or self._ping.done():
                self._ping = asyncio.create_task(self._is_ok(session, "/healthz"))
            is_heard = await asyncio.shield(self._ping) or self._heard_at >= asked_at
            if not is_heard and traffic.count() <= count:
                return

    async def measure(self, session: aiohttp.ClientSession) -> None:
        quickest = math.inf
        for _ in range(_ROUND_TRIPS_PER_PROBE):
            began = monotonic()
            if not await self._is_ok(session, "/readyz"):
                self._handle_silence()
                return
            quickest = min(quickest, monotonic() - began)
        if self.is_down:
            self._failed_at = monotonic()
        self.round_trip, self.is_down = quickest, False
        self._probe_at = monotonic() + _PROBE_UP_SECONDS

    async def _is_ok(self, session: aiohttp.ClientSession, path: str) -> bool:
        try:
            request, wait = Request("GET", path), self.silence * 3 / 4
            response = await self._transmit(session, request, wait, Traffic())
        except (Aborted, Unknown):
            return False
        return response.status == 200

    def _handle_silence(self) -> None:
        self.is_down, self._failed_at = True, monotonic()
        self._probe_at = self._failed_at + _PROBE_DOWN_SECONDS


async def _hand_over(
    lines: list[bytearray], request: Request, time: str | None, limit: asyncio.Timeout
) -> None:
    if request.on_line:
        for line in lines:
            request.on_line(bytes(line), time)
    elif request.stream:
        limit.reschedule(None)
        for line in lines:
            await request.stream.take(bytes(line))
        limit.reschedule(asyncio.get_running_loop().time() + _STREAM_SILENCE_SECONDS)
