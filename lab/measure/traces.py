"""Takes a node's traces, as a collector would, and divides each request's time into steps."""

import collections
import http.server
import json
from collections.abc import Callable
from typing import Any

Span = dict[str, Any]
STEPS = {
    "running": "Running and hopping",
    "given_up": "Attempts that were given up",
    "votes": "Votes",
    "seals": "Seals",
}


def bounds_ms(span: Span) -> tuple[float, float]:
    return int(span["startTimeUnixNano"]) / 1e6, int(span["endTimeUnixNano"]) / 1e6


def duration_ms(span: Span) -> float:
    began, ended = bounds_ms(span)
    return ended - began


def answers(spans: list[Span], attempt: Span, word: str) -> dict[str, float]:
    """When each controller gave that answer."""
    given = (it for it in spans if it["parentSpanId"] == attempt["spanId"] and it["name"].endswith(word))
    return {it["name"].split()[0]: bounds_ms(it)[1] for it in given}


def steps_of(spans: list[Span]) -> dict[str, Any]:
    """All before the last run counts as given up. The seals include the wait before the answer."""
    root, *rest = spans
    began, ended = bounds_ms(root)
    outcome = next(it["value"]["stringValue"] for it in root["attributes"] if it["key"] == "hopwire.outcome")
    row: dict[str, Any] = {"unix": round(began / 1000, 3), "outcome": outcome, "took": round(ended - began)}
    runs = [it for it in rest if it["name"].startswith("run ")]
    attempts = [it for it in rest if it["name"].startswith(("attempt ", "in the lane"))]
    if not runs or not attempts:
        return row
    launched, asked = bounds_ms(runs[-1] if len(attempts) > 1 else runs[0])[0], bounds_ms(attempts[-1])[0]
    votes, seals = (answers(rest, attempts[-1], word) for word in ("votes Yes", "seals"))
    voted = max(votes.values(), default=ended)
    steps = {"given_up": launched - began, "running": asked - launched, "votes": voted - asked, "seals": ended - voted}
    hops = {it["name"].split()[2]: duration_ms(it) for it in rest if it["name"].startswith(("hop to", "wait at"))}
    # Whom the longest step waited for. A first attempt is taken to have asked the same controllers as the last.
    awaited = {
        "given_up": sorted(votes.keys() - answers(rest, attempts[0], "votes Yes").keys()),
        "running": sorted(hops, key=hops.__getitem__)[-1:],
        "votes": sorted(votes, key=votes.__getitem__)[-1:],
        "seals": sorted(seals, key=seals.__getitem__)[-1:],
    }[max(steps, key=steps.__getitem__)]
    steps["first_vote"] = min(votes.values(), default=ended) - asked
    return row | {name: round(ms) for name, ms in steps.items()} | {"attempts": len(attempts), "awaited": awaited}


def collect(port: int, write: Callable[[object], None]) -> None:
    class Collector(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            by_trace = collections.defaultdict(list)
            for span in body["resourceSpans"][0]["scopeSpans"][0]["spans"]:
                by_trace[span["traceId"]].append(span)
            for spans in by_trace.values():
                write(steps_of(spans))
            self.send_response(200)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_: Any) -> None:
            """A line for each batch would drown the recorder's own errors."""

    http.server.HTTPServer(("127.0.0.1", port), Collector).serve_forever()
