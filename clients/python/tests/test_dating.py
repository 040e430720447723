"""A send is dated by the cluster time that its client was last told."""

import json
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import pytest

from hopwire import Client, Unknown
from hopwire._dates import Dates, Tries

Answer = tuple[int, dict[str, Any]]
SAVED = {"outcome": "committed", "history_id": "0" * 32, "result": None, "hops": 1, "attempts": 1}
COMMITTED: Answer = (200, SAVED)
UNKNOWN: Answer = (504, {"outcome": "unknown", "code": "undecided"})
TOO_OLD: Answer = (429, {"outcome": "aborted", "code": "too_old"})


@contextmanager
def serve(
    *script: Answer, header: str = "Hopwire-Sent-After", step: int = 1
) -> Iterator[tuple[str, list[str]]]:
    """Gives the answers in turn, then repeats the last. Each tells a time one `step` later."""
    dates: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            dates.append(self.headers.get(header, ""))
            status, body = script[min(len(dates), len(script)) - 1]
            self.send_response_only(status)
            self.send_header("Hopwire-Time", str(len(dates) * step))
            self.end_headers()
            names = {"id": "a:b", "key": self.headers["Idempotency-Key"]}
            self.wfile.write(json.dumps(names | body).encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", dates
        finally:
            server.shutdown()


def test_a_send_bears_the_time_last_told_and_is_dated_again_if_that_is_too_old() -> None:
    with serve(TOO_OLD, COMMITTED) as (url, dates), Client(url, "t", patience=0) as client:
        client.send("a:b", "m")
        client.send("a:b", "m")
    assert dates == ["0", "1", "2"]


@pytest.mark.parametrize("header", ["Hopwire-Sent-After", "Hopwire-Doubt-After"])
def test_a_client_that_keeps_its_keys_dates_no_try(header: str) -> None:
    node = serve(UNKNOWN, TOO_OLD, COMMITTED, header=header)
    with node as (url, dates), Client(url, "t", keep_keys=True) as client:
        client.send("a:b", "m")
    assert dates == ["", "", ""]


def test_too_old_does_not_outweigh_an_unknown() -> None:
    node = serve(UNKNOWN, TOO_OLD)
    with node as (url, _), Client(url, "t", patience=0.5) as client, pytest.raises(Unknown):
        client.send("a:b", "m")


@pytest.mark.parametrize("script", [(TOO_OLD, UNKNOWN, TOO_OLD), (UNKNOWN, TOO_OLD, UNKNOWN)])
def test_no_time_that_is_told_later_makes_a_doubt_younger(script: tuple[Answer, ...]) -> None:
    """A day passes with each answer, and the client's clock shows none of it."""
    day = 86_400_000
    node = serve(*script, COMMITTED, header="Hopwire-Doubt-After", step=day)
    with node as (url, dates), Client(url, "t") as client:
        client.send("a:b", "m")
    days = [round(int(date) / day) if date else None for date in dates]
    assert days == [None, 1 if script[0] == UNKNOWN else None, 1, 1]


def test_the_time_that_a_client_was_idle_is_no_part_of_the_date_of_a_doubt() -> None:
    """Cluster time stands still while the client is idle. Then a day passes with each answer."""
    day = 86_400_000
    node = serve(COMMITTED, UNKNOWN, COMMITTED, header="Hopwire-Doubt-After", step=day)
    with node as (url, dates), Client(url, "t") as client:
        client.send("a:b", "m")
        time.sleep(0.02)
        client.send("a:b", "m")
    assert dates == ["", "", str(day)]


def test_a_doubt_that_began_without_the_time_is_dated_by_the_first_try_that_has_it() -> None:
    """Another send hears the time, so this one's resend is the first that can run."""
    dates, tries = Dates(), Tries(doubt=0)
    assert dates.headers(tries) == {"Hopwire-Sent-After": "0"}
    for told in "1000000", "9000000":
        dates.hear(told)
        expected = {"Hopwire-Sent-After": told, "Hopwire-Doubt-After": "1000000"}
        assert dates.headers(tries) == expected


def test_a_client_that_was_idle_asks_for_the_time_unless_it_has_a_doubt(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    dates = Dates()
    dates.hear("7")
    monkeypatch.setattr("hopwire._dates.monotonic", lambda: time.monotonic() + 31)
    sent = [dates.headers(Tries(doubt=doubt))["Hopwire-Sent-After"] for doubt in (None, 5)]
    assert sent == ["0", "7"]
