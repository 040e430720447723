"""Readers of the change feed, over HTTP and with the command."""

import json
import re
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from itertools import pairwise

from members.drive.clients import any_cut
from witness.drive.client import Client, with_query

from ..marks import mark

KINDS = [None, "wallet", "payout,bond"]


def read_page(client: Client, **query: object) -> dict:
    page = client.call({"caller": "operator"}, "GET", with_query("/v1/feed", **query), timeout=8)
    if page["status"] == 200:
        page["body"]["transactions"] = list(map(mark, page["body"]["transactions"]))
    client.recorder.write({"op": "page", "after": None, "at": None, **query, **page})
    return page


def restore_cut(message: str) -> str:
    """`abandoned_history` names the cursor, and the restore's cut, which is lower."""
    return min(re.findall(r"\b[0-9a-f]{32}\b", message))


class Follower:
    """Follows the feed through the whole run, each page from any node."""

    def __init__(self, kinds: str | None) -> None:
        self.kinds, self.place = kinds, None

    def __call__(self, client: Client, _cuts: list[str]) -> None:
        limit, wait = client.random.choice([3, 100, 1000]), client.random.choice([None, "true"])
        body = read_page(client, after=self.place, kinds=self.kinds, limit=limit, wait=wait)["body"]
        self.place = body.get("next", self.place)
        if body.get("code") == "abandoned_history":
            self.place = restore_cut(body["message"])


def read_ahead(client: Client, cuts: list[str]) -> None:
    """Begins at an old place, and asks for the first few spans that the page suggests."""
    asked = {"kinds": client.random.choice(KINDS), "limit": client.random.choice([10, 100])}
    if (page := read_page(client, after=any_cut(client, cuts), **asked))["status"] == 200:
        ends = [page["body"]["next"], *page["body"]["ahead"][:3]]
        for after, at in pairwise(ends):
            read_page(client, after=after, at=at, **asked)
    time.sleep(0.3)


class Printer:
    """Runs `hopwire feed --follow`, kills it, and runs it again from the last whole line."""

    def __init__(self, kinds: str | None, command_line: Callable[..., list]) -> None:
        self.kinds, self.command_line, self.place = kinds, command_line, None

    def __call__(self, client: Client, _cuts: list[str]) -> None:
        self.run(client, ["--follow"], client.random.uniform(1, 8))

    def run(self, client: Client, flags: list[str], seconds: float) -> None:
        flags = flags + ["--after", self.place] * bool(self.place) + ["--kinds", self.kinds] * bool(self.kinds)
        event = {"op": "printed", "after": self.place, "kinds": self.kinds, "flags": flags, "began": time.monotonic()}
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        with subprocess.Popen(self.command_line("feed", *flags), **pipes) as process:
            with suppress(subprocess.TimeoutExpired):
                process.communicate(timeout=seconds)
            process.kill()
            output, error = process.communicate()
        marks = [mark(json.loads(line)) for line in output.split("\n")[:-1]]
        client.recorder.write({**event, "exit": process.returncode, "error": error[-500:], "transactions": marks})
        self.place = marks[-1][0] if marks else self.place
