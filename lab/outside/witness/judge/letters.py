"""The promises about the messages that programs send, and about versions of a program."""

import json
from collections import defaultdict
from itertools import pairwise

from . import model

ONE_FIRMS_SHARE = 200_000
LONG_SECONDS = 30  # A letter this old must have ended, even if nobody waited for it.


def arrive_once(evidence):
    """A second delivery, or one of a letter that was never saved, is an entry that nothing accounts for."""
    awaited = evidence.all("awaited_letters")[0]["began"]
    long_before = evidence.floor(awaited - LONG_SECONDS)
    for letter in evidence.letters:
        entries = evidence.histories[letter.id].entries
        yield len(entries) <= 2, "it ended more than once", letter, entries
        if letter.post.answers[0]["ended"] < awaited or letter.post.history_id <= long_before:
            yield len(entries) >= 2, "neither delivered nor cancelled", letter, entries
    for history_id, letter in evidence.deliveries.items():
        expected, found = model.deliver(letter, history_id, evidence.histories), evidence.writes(history_id)
        yield found == expected, "early, or not what it does when run alone", letter, found, expected
    for history_id, entries in evidence.appends.items():
        if any(entry["request"].startswith("letter:") for entry in entries.values()):
            yield history_id in evidence.deliveries, "a delivery of no waiting letter", entries


def arrive_in_order(evidence):
    arrivals = {letter.id: history_id for history_id, letter in evidence.deliveries.items()}
    routes = defaultdict(list)
    for letter in evidence.letters:
        if not letter.post.arguments["delay"] and letter.id in arrivals:
            routes[letter.post.object, letter.post.arguments["to"]].append(letter)
    for letters in routes.values():
        for earlier, later in pairwise(letters):
            yield arrivals[earlier.id] < arrivals[later.id], "a letter overtook another", earlier, later


def fair_shares(evidence):
    for hoard in evidence.all("hoard"):
        yield hoard["saved"] <= ONE_FIRMS_SHARE, "one firm took more than its share", hoard
        yield hoard["saved"] + hoard["step"] > ONE_FIRMS_SHARE, "one firm alone was stopped short of its share", hoard
        yield (hoard["stopped_by"] or {}).get("code") == "contended", "it was not told `contended`", hoard
        yield hoard["beside"] > 0, "it left no room for another firm", hoard


def one_version(evidence):
    versions = {deploy["body"]["hash"]: deploy["version"] for deploy in evidence.proper("deploy")}
    recorded = {item["history_id"]: versions.get(item["program"]) for item in evidence.feed}
    for request in evidence.transactions:
        if request.message == "sign" and request.answer["outcome"] == "committed":
            before, after = request.answer["result"]
            same = before == after and recorded.get(request.history_id) in (before, None)
            yield same, "it ran two versions, or its record names another", request, request.answer
    for history_id, letter in evidence.deliveries.items():
        posted, ended = (entry["fields"] for entry in evidence.histories[letter.id].entries[:2])
        sent_by, delivered_by = json.loads(posted["arguments"])["sentBy"], recorded.get(history_id)
        older = (ended and ended["refused"] == "older_version") or (delivered_by or sent_by) < sent_by
        yield not older, "an older version delivered it", letter, sent_by, delivered_by
