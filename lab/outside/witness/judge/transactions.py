"""The promises about transactions. Each check yields facts: whether one held, what failed, and the evidence."""

from collections import Counter

from .evidence import SETTLED, identity


def essence(answer):
    return [answer.get(name) for name in ("outcome", "history_id", "result", "code", "message")]


def saved(evidence):
    for request in evidence.requests.values():
        if not request.acknowledgments:
            continue
        answer = request.acknowledgments[0]["body"]
        kept = [each["body"] for each in request.receipts if each.get("final") and each["status"] in (*SETTLED, 404)]
        yield list(map(essence, kept)) == [essence(answer)], "its receipt is lost or changed", request, answer, kept
        if answer["outcome"] == "committed" and not changes_nothing(request, answer):
            yield answer["history_id"] in evidence.appends, "an acknowledged commit left no entry", request, answer


def changes_nothing(request, answer):
    """Whether a sweep does depends on what it found, which `all_or_nothing` knows."""
    reads = ("look", "sign", "walk", "peek", "sweep", "resweep")
    return request.message in reads or (request.message == "cancel" and not answer["result"])


def all_or_nothing(evidence):
    for request, expected in evidence.replays:
        found = evidence.appends.get(request.history_id, {})
        yield found.keys() == expected.writes.keys(), "not exactly its entries", request, expected, found
    for listing in evidence.proper("list"):
        page = listing["body"]
        opened = listing["began"] > evidence.stage["ended"] and page["at"] >= evidence.floor(evidence.stage["ended"])
        if opened and is_complete(evidence, listing):
            money = sum(each["fields"]["balance"] for each in page["objects"] if evidence.is_ours(each["id"]))
            yield money == evidence.stage["money"], "a reader saw money made or lost", money, page["at"]


def is_complete(evidence, listing):
    following = listing["body"]["next"]
    return listing["after"] == evidence.stage["prefix"] and (following is None or not evidence.is_ours(following))


def serial_order(evidence):
    uses = Counter(request.history_id for request in evidence.transactions)
    uses.update(evidence.deliveries.keys())
    for request, expected in evidence.replays:
        yield uses[request.history_id] == 1, "two transactions share an identifier", request, request.answer
        if request.answer["outcome"] == "committed":
            yield from replayed(evidence, request, expected)


def replayed(evidence, request, expected):
    found = evidence.writes(request.history_id)
    same = expected.matches(request.answer) and found == expected.writes
    yield same, "run alone at its identifier, it ends otherwise", request, request.answer, found, expected


def real_time_order(evidence):
    for request in evidence.transactions:
        if request.live_sends:
            floor = evidence.floor(min(send["began"] for send in request.live_sends))
            yield request.history_id > floor, "it precedes one answered before it began", request, request.answer, floor


def pinned_reads(evidence):
    for request, expected in evidence.replays:
        if request.message == "recall":
            yield from replayed(evidence, request, expected)


def exact_reads(evidence):
    for request, expected in evidence.replays:
        if is_survey(request):
            yield from replayed(evidence, request, expected)


def is_survey(request):
    return request.message == "look" and any("-till" in cell for cell in request.arguments["cells"])


def tangles(evidence):
    for request, expected in evidence.replays:
        if is_tangle(request):
            yield from replayed(evidence, request, expected)


def is_tangle(request):
    return request.message == "stir" and sum("-dial" in cell for cell in request.arguments["cells"]) == 2


def true_refusals(evidence):
    for request, expected in evidence.replays:
        if request.answer["outcome"] == "refused":
            yield from replayed(evidence, request, expected)


def exactly_once(evidence):
    for request in evidence.requests.values():
        for again in request.answers[1:]:
            same = essence(again["body"]) == essence(request.answer)
            yield same, "one key got two answers", request, request.answer, again
    keys = {request.history_id: request.key for request in evidence.transactions}
    keys |= {history_id: letter.id for history_id, letter in evidence.deliveries.items()}
    for history_id, entries in evidence.appends.items():
        for object, entry in entries.items():
            yield keys.get(history_id) == entry["request"], "no request's answer accounts for an entry", object, entry
    for send in evidence.all("send"):
        if send.get("misuse") == "reused_key" and 200 <= send["status"] < 500 and send["status"] != 429:
            yield send["status"] == 409, "a reused key was not rejected", send, evidence.requests[identity(send)]


def receipts_are_of_other_sends(evidence):
    for request in evidence.requests.values():
        for send in request.acknowledgments:
            if send["body"]["from_receipt"]:
                other = any(live is not send and live["began"] < send["ended"] for live in request.live_sends)
                yield other, "the only send is told that an earlier one settled it", send
            else:
                late = request.answers[0]["ended"] < send["began"]
                yield not late, "a resend of a settled request is told that it settled it", send, request.answer


def aborts_change_nothing(evidence):
    written = {entry["request"] for entries in evidence.appends.values() for entry in entries.values()}
    sharers = Counter(request.key for request in evidence.requests.values())
    for request in evidence.requests.values():
        if not request.live_sends:
            traced = request.answers or (request.key in written and sharers[request.key] == 1)
            yield not traced, "every send was aborted or rejected, yet it ran", request, request.sends, request.answers
