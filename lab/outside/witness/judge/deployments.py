"""The promises about requests that meet a deployment."""

from . import model
from .contention import replays_of
from .transactions import essence

MISFITS = model.EDITIONS[2:]
STALE_SECONDS = 8


def is_misfit(call):
    """A rejection of the one message that some versions cannot take."""
    body = call["body"]
    return call.get("message") == "weigh" and body.get("outcome") == "rejected" and body["code"] in MISFITS


def weighings(evidence):
    return [request for request in evidence.requests.values() if request.message == "weigh"]


def possible_versions(evidence, began, ended):
    """Those that some node may have started between the two moments."""
    replaced = [each["version"] for each in evidence.proper("deploy") if each["ended"] + STALE_SECONDS < began]
    offered = {each["version"] for each in evidence.all("deploy") if each["began"] < ended}
    return {version for version in offered if version >= max(replaced, default=0)}


def arguments_keep_their_names(evidence):
    yield from replays_of(evidence, lambda request: request.message == "weigh")
    for request in weighings(evidence):
        if request.answers and "result" in request.answer:
            fits = model.edition(request.answer["result"][0]) not in MISFITS
            yield fits, "a version ran a request that it cannot take", request, request.answer


def resends_outlive_versions(evidence):
    for request in weighings(evidence):
        for send in request.sends:
            told = is_misfit(send) or send["status"] in (200, 409, 422)
            if told and request.answers and request.answers[0]["ended"] < send["began"]:
                same = essence(send["body"]) == essence(request.answer)
                yield same, "a resend did not get the first answer", request, request.answer, send


def rejections_are_true(evidence):
    for request in weighings(evidence):
        for send in filter(is_misfit, request.sends):
            possible = possible_versions(evidence, send["began"], send["ended"])
            unfit = [version for version in possible if model.edition(version) == send["body"]["code"]]
            yield bool(unfit), "no version in force rejects it so", send, sorted(possible)
            earlier = all(live["ended"] < send["began"] for live in request.live_sends)
            if unfit and earlier and request.answers and "result" in request.answer:
                later = request.answer["result"][0] > min(unfit)
                yield later, "an earlier send settled, and not under a later version", send, request.answer


def old_versions_stop(evidence):
    for request in evidence.transactions:
        if request.message in ("sign", "weigh") and "result" in request.answer and request.live_sends:
            began = min(send["began"] for send in request.live_sends)
            possible = possible_versions(evidence, began, request.answers[0]["ended"])
            yield request.answer["result"][0] in possible, "that version was not in force", request.answer, possible
