"""The promises about leases, dated ids, splits and moves. All the others must hold through these as well."""

import json
from itertools import pairwise

from . import model


def leased_reads(evidence):
    for item in evidence.feed:
        for read in item["leased"]:
            latest = evidence.histories[read["object"]].entry_before(item["history_id"])
            yield latest is not None and latest["seq"] == read["seq"], "not the latest version", read, latest, item
            yield read["object"] != item["object"], "the addressed object was read under a lease", item


def dated_ids(evidence):
    """A request came after all that was acknowledged before its first send, and before its own identifier."""
    for object, history in evidence.histories.items():
        if (date := model.date_of(object)) and history.entries and object.startswith("cell:"):
            within = abs(model.milliseconds(history.entries[0]["history_id"]) - date) <= evidence.run["window_ms"]
            yield within, "created outside its window", object, history.entries[0]
            creations = [entry for entry in history.entries if entry["change"] == "created"]
            yield len(creations) == 1, "created twice", object, creations
    for request in evidence.transactions:
        if (code := request.answer.get("code")) in model.MISDATED:
            date, window = model.date_of(request.arguments["child"]), evidence.run["window_ms"]
            earliest = model.milliseconds(evidence.floor(evidence.first_sent[request.history_id]))
            late = model.milliseconds(request.history_id) - date >= window
            true = late if code == "id_too_old" else date - earliest >= window
            yield true, "refused for its date within its window", request, request.answer


def changes_are_true(evidence):
    placements = evidence.all("placement")
    for placement in placements:
        ranges = [each["range"] for each in placement["map"]["controllers"]]
        ranges = sorted((int(each["first"], 16), int(each["last"], 16)) for each in ranges)
        whole = all(last + 1 == first for (_, last), (first, _) in pairwise([(0, -1), *ranges, (2**64, 0)]))
        yield whole, "a key has no controller, or two", placement
        yield all(len(set(group["replicas"])) >= 3 for group in groups(placement)), "under three replicas", placement
    for change in evidence.all("change"):
        yield change["exit"] is not None, "the command never ended", change
        command, subject, *_ = change["arguments"]
        for later in (each for each in placements if change["exit"] == 0 and each["began"] > change["ended"]):
            if command == "drain":
                yield all(subject not in group["replicas"] for group in groups(later)), "not drained", change, later
            if command == "split":
                child = json.loads(change["output"])["id"], int(subject)
                yield child in [(each["id"], each["parent"]) for each in groups(later)], "not split", change, later
    for absence in evidence.all("absence"):
        yield absence["replaced"], "a dead node kept its replicas for 2 minutes", absence


def groups(placement):
    return [placement["map"]["directory"], *placement["map"]["controllers"]]
