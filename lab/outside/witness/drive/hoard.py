"""One firm sets timers until it is stopped. Then another, on the same controller, sets some too.

The timers stay for a day, so this comes after the last cut, and only on a cluster of the check's own.
"""

import itertools

from .client import insist
from .stage import request

LETTERS_PER_POST = 500
DAY_MS = 86_400_000
MOST_POSTS = 600
ABORTS_IN_A_ROW = 5


def hoard(stage, client):
    greedy, modest = stage.firms[:2]
    saved, stopped_by = set_timers(stage, client, greedy, MOST_POSTS)
    beside, _ = set_timers(stage, client, modest, 20)
    outcome = {"saved": saved, "stopped_by": stopped_by, "beside": beside}
    client.recorder.write({"op": "hoard", "step": LETTERS_PER_POST, **outcome})


def set_timers(stage, client, firm, posts):
    """Gives how many were saved, and the answer that stopped it, if any did."""
    cell, salts, saved = stage.id(f"hoard-{firm}@hoard"), itertools.count(), 0
    send(client, request("operator", cell, "open", "open", firm=firm, cap=0, balance=0))
    for number in range(posts):
        letters = {"to": cell, "salts": list(itertools.islice(salts, LETTERS_PER_POST)), "delay": DAY_MS}
        answer = send(client, request(firm, cell, "post", f"hoard-{number}", **letters))
        if answer["outcome"] == "aborted":
            return saved, answer
        saved += len(answer["result"]) if answer["outcome"] == "committed" else 0
    return saved, None


def send(client, sent):
    """Resends until it is settled, or has been aborted several times running."""
    path, headers = f"/v1/objects/{sent['object']}/{sent['message']}", {"Idempotency-Key": sent["key"]}
    for _ in range(ABORTS_IN_A_ROW):
        event = insist(
            lambda: client.call({"caller": sent["caller"]}, "POST", path, sent["arguments"], headers, timeout=8),
            (200, 422, 429),
        )
        if event["status"] != 429:
            break
    return event["body"]
