"""The promises about histories, and about what readers see of them."""

from bisect import bisect_right
from itertools import chain, pairwise


def whole_histories(evidence):
    for object, history in evidence.histories.items():
        for seq, entry in enumerate(history.entries, 1):
            yield entry["seq"] == seq, "a gap or a repeat", object, entry
            well_formed = (entry["change"] == "created") == (seq == 1)
            well_formed &= (entry["change"] == "destroyed") == (entry["fields"] is None)
            yield well_formed, "not created exactly once, and first", object, entry
        for earlier, later in pairwise(history.entries):
            follows = earlier["history_id"] < later["history_id"] and earlier["change"] != "destroyed"
            yield follows, "out of order, or after a destroy", object, earlier, later
        hashes = {entry["hash"] for entry in history.entries}
        yield len(hashes) == len(history.entries), "two entries share a hash", object


def shows(view, entry):
    return entry is not None and all(view[name] == entry[name] for name in ("seq", "history_id", "fields"))


def cut_of(read):
    return read["at"] or read["body"].get("at")


def consistent_cuts(evidence):
    for read in evidence.proper("get", (200, 404)):
        if (cut := cut_of(read)) and cut <= evidence.cut:
            entry = evidence.histories[read["object"]].entry_at(cut)
            right = shows(read["body"], entry) if read["status"] == 200 else not (entry and entry["fields"])
            yield right, "not the state at its cut", read, entry
    for read in evidence.proper("history"):
        if not read.get("final"):
            history, page = evidence.histories[read["object"]], read["body"]["entries"]
            due = history.entries[read["after"] : min(history.length_at(cut_of(read)), read["after"] + read["limit"])]
            yield page == due[: max(1, len(page))], "not the history at its cut", read, due


def fresh_reads(evidence):
    for read in evidence.proper("now"):
        floor = evidence.floor(read["began"])
        yield read["body"]["history_id"] >= floor, "now is before an acknowledgment", read, floor
    for op in ("get", "history", "list"):
        for read in evidence.proper(op):
            if read["at"] is None:
                floor = evidence.floor(read["began"])
                yield read["body"]["at"] >= floor, "it read before an acknowledgment", read, floor
    for read in evidence.proper("get", (404,)):
        if read["at"] is None:
            yield could_be_absent(evidence, read), "a 404 for an object that existed", read
    for request in evidence.requests.values():
        for read in request.receipts if request.acknowledgments else []:
            if read["status"] in (200, 404, 422) and read["began"] > request.acknowledgments[0]["ended"]:
                yield read["status"] != 404, "a 404 for an acknowledged request", read


def could_be_absent(evidence, read):
    history = evidence.histories[read["object"]]
    if history.fields_at(evidence.floor(read["began"])) is None:
        return True
    last = history.entries[-1]
    was_caused = evidence.first_sent.get(last["history_id"], read["ended"]) < read["ended"]
    # A letter may end long after its cause, but what a read has seen precedes all that is sent later.
    return last["fields"] is None and was_caused and last["history_id"] < evidence.ceiling(read["ended"])


def listings(evidence):
    objects = sorted(object for object in evidence.histories if object.startswith("cell:"))
    for read in evidence.proper("list"):
        page, cut = read["body"], cut_of(read)
        found = [each for each in page["objects"] if evidence.is_ours(each["id"])]
        covered = objects[: bisect_right(objects, page["next"])] if page["next"] else objects
        due = [object for object in covered if object > read["after"] and evidence.histories[object].fields_at(cut)]
        listed = [each["id"] for each in found]
        yield listed == due, "not the objects at its cut", cut, read["node"], sorted(set(listed) ^ set(due))
        for each in found:
            entry = evidence.histories[each["id"]].entry_at(cut)
            yield shows(each, entry), "not the state at its cut", cut, read["node"], each, entry


def feed(evidence):
    for earlier, later in pairwise(evidence.feed):
        yield earlier["history_id"] < later["history_id"], "a repeat, or out of order", earlier, later
    if evidence.others("transactions"):
        for earlier, later in pairwise(chain.from_iterable(map(identifiers, evidence.feed_pages))):
            yield earlier < later, "a repeat, or out of order, among all programs' transactions", earlier, later
    letters = {letter.id for letter in evidence.letters}
    ours = {it["history_id"]: it for it in evidence.feed if evidence.is_ours(it["object"]) or it["object"] in letters}
    for history_id, letter in evidence.deliveries.items():
        item = ours.pop(history_id, None)
        yield item is not None and is_whole(evidence, item), "a delivery is missing or wrong", letter, item
    for item in evidence.late_couriers:
        ended = evidence.histories[item["object"]].length_at(item["history_id"]) == 2
        harmless = ours.pop(item["history_id"], None) and not item["entries"] and is_whole(evidence, item)
        yield ended and harmless, "the delivery of a waiting letter was refused", item
        yield (item["message"], item.get("code")) == ("deliver", "not_found"), "not a late courier's refusal", item
    for request in evidence.transactions:
        item = ours.pop(request.history_id, None)
        yield item is not None and tells_of(evidence, item, request), "missing or wrong", request, request.answer, item
    yield not ours, "transactions that no client's answer accounts for", list(ours.values())[:3]


def identifiers(page):
    return page["identifiers"].split() if "others" in page else [item["history_id"] for item in page["transactions"]]


def tells_of(evidence, item, request):
    told = (item["caller"]["name"], item["object"], item["request"], item["message"], item["arguments"])
    return (
        told[1:] == (request.object, request.key, request.message, request.arguments)
        and request.caller in (told[0], item["caller"]["role"])
        and all(item.get(name) == request.answer.get(name) for name in ("outcome", "result", "code"))
        and is_whole(evidence, item)
    )


def is_whole(evidence, item):
    parts = ("seq", "change", "fields", "hash")
    told = [(entry["object"], *map(entry.get, parts)) for entry in sorted(item["entries"], key=lambda it: it["object"])]
    appended = sorted(evidence.appends.get(item["history_id"], {}).items())
    return told == [(object, *map(entry.get, parts)) for object, entry in appended]
