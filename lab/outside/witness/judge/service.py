"""The promises about the form of answers, about audits, and about coming back from faults."""

import json
from collections import defaultdict
from typing import Any

from .deployments import is_misfit
from .evidence import Evidence

OUTCOMES = {200: "committed", 422: "refused", 429: "aborted", 503: "aborted", 504: "unknown"}
OUTCOMES |= dict.fromkeys([400, 401, 403, 404, 409, 413], "rejected")
ABORT_CODES = ("contended", "unreachable", "overloaded", "not_ready", "too_old")
LIMITS = ("fuel_quota", "memory_quota", "connection_quota", "disk_space", "split")


def clear_answers(evidence):
    for send in evidence.all("send"):
        body = send["body"]
        if send["status"] > 0:
            yield body.get("outcome", "") == OUTCOMES.get(send["status"]), "status and outcome disagree", send
        if body.get("outcome") == "aborted":
            yield body.get("code") in ABORT_CODES and bool(body.get("message")), "an abort gives no reason", send


def aborts_name_their_cause(evidence):
    """A firm is not told the object, and `firms_apart` holds it to that."""
    controllers = {None, *evidence.controllers}
    for call in evidence.all("send"):
        body, code = call["body"], call["body"].get("code")
        if body.get("outcome") != "aborted":
            continue
        if code in ("unreachable", "overloaded"):
            yield body.get("controller", "missing") in controllers, "it names no controller, nor the directory", call
        if code == "overloaded":
            yield call.get("retry_after") in ("1", "2", "3", "4"), "no `Retry-After` of 1 to 4 s", call
        if "limit" in body:
            allowed = ("disk_space", "split") if call["caller"] == "operator" else LIMITS
            yield code == "overloaded" and body["limit"] in allowed, "it names a limit that cannot apply", call
        if code == "contended" and call["caller"] == "operator":
            yield bool(body.get("object")), "it names no object", call


def overload_is_true(evidence):
    """Without a crowd the record holds all the load that there was, and so shows who had no part in any."""
    if not evidence.run["own_cluster"] or evidence.run["crowd"] or evidence.run["starve"]:
        return
    sends = defaultdict(list)
    for send in evidence.all("send"):
        sends[send["caller"], send["node"]].append(send)
    for own in sends.values():
        for send in own:
            # A gathered send is recorded as ending with the slowest of its request.
            late = not send.get("gathered") and send["ended"] - send["began"] >= send["deadline_ms"] / 1000
            # An answer with a `limit` does not blame load, and `limits_are_true` judges it.
            if late and send["body"].get("outcome") == "aborted" and "limit" not in send["body"]:
                alone = sum(other["began"] < send["ended"] and send["began"] < other["ended"] for other in own) == 1
                if alone:
                    yield send["body"].get("code") != "overloaded", "a deadline that passed is called overload", send


def is_amid_a_split(evidence: Evidence, send: dict[str, Any]) -> bool:
    """An order whose command gave no answer may still stand."""
    order = ["split", str(send["body"].get("controller"))]
    return any(
        change["began"] < send["ended"] and (change["exit"] != 0 or send["began"] < change["ended"] + 2)
        for change in evidence.all("change")
        if change["arguments"][:2] == order
    )


def is_amid_an_unasked_split(evidence: Evidence, send: dict[str, Any]) -> bool:
    """The balancer's own show only as a child that is new in the placement, and that no command reported."""
    ordered = {
        json.loads(change["output"])["id"]
        for change in evidence.all("change")
        if change["arguments"][0] == "split" and change["exit"] == 0
    }
    return any(
        child["id"] not in ordered
        and child["parent"] == send["body"].get("controller")
        and child["began"] - 5 < send["ended"]
        and send["began"] < child["ended"] + 5
        for child in evidence.all("child")
    )


def limits_are_true(evidence):
    """A disk is short of space only in one fault, and only one firm has a quota within reach."""
    full = [(fault["began"], fault["ended"] + 10) for fault in evidence.all("fault") if fault["fault"] == "fill_disk"]
    for request in evidence.requests.values():
        for send in request.sends:
            if not (limit := send["body"].get("limit")):
                continue
            if limit == "disk_space":
                true = not evidence.run["own_cluster"] or any(a < send["ended"] and send["began"] < b for a, b in full)
            elif limit == "split":
                is_amid_one = is_amid_a_split(evidence, send) or is_amid_an_unasked_split(evidence, send)
                true = not evidence.run["own_cluster"] or is_amid_one
            else:
                true = (send["caller"], limit) == (evidence.stage["glutton"], "fuel_quota")
            yield true, "it names a limit that was not reached", send
            resent = request.acknowledgments and request.acknowledgments[0]["ended"] < send["began"]
            yield not resent, "a resend was held back by a limit", send, request


def damage_is_repaired(evidence):
    for fault in evidence.all("fault"):
        for repair in fault["repairs"]:
            yield repair["scrubbed"], "damage is outstanding, or the disk is not scrubbed", repair, fault["notes"]
            yield repair["restored"], "a bit of history is still flipped, or a file missing", repair, fault["notes"]


def crowd_balances(evidence):
    for crowd in evidence.all("crowd"):
        checked = crowd["figures"].get("checked")
        yield crowd["exit"] == 0 and crowd["figures"].get("wrong") == 0, "its check failed; read crowd.log", checked


def good_requests_are_not_rejected(evidence):
    """A node that answered before it had caught up would call a token, a kind or a cut unknown."""
    for call in evidence.calls:
        if call["status"] > 0 and "misuse" not in call:
            code = call["body"].get("code")
            absent = code == "not_found" and call["op"] in ("get", "receipt")
            excused = absent or (code == "future_identifier" and call.get("made_up", False)) or is_misfit(call)
            yield call["status"] in OUTCOMES and (OUTCOMES[call["status"]] != "rejected" or excused), "rejected", call


def audits(evidence):
    commands = evidence.all("command")
    for command in commands:
        yield command["exit"] == 0 and command["body"].get("sound", True), "the command failed", command
    digests = [
        (command["purpose"], command["body"].get("digest"))
        for command in commands
        if command["purpose"] in ("audit", "replica_digest", "export_audit")
    ]
    for purpose, digest in digests[1:]:
        yield digest == digests[0][1], "digests of one cut differ", digests[0], purpose, digest
    for command in commands:
        if command["purpose"] == "audit" and command["exit"] == 0 and evidence.run["own_cluster"]:
            report, entries = command["body"], sum(map(len, evidence.appends.values()))
            counted = report["transactions"], report["replayed"], report["entries"], report["sums"][0]["total"]
            transactions = len(evidence.transactions) + len(evidence.deliveries) + len(evidence.late_couriers)
            if evidence.run["crowd"]:  # Otherwise nobody sent anything to another program.
                transactions += evidence.others("transactions")
                entries += evidence.others("entries")
            else:
                others = evidence.others("transactions"), evidence.others("entries")
                yield others == (0, 0), "the feed has transactions that nobody sent", others
            due = transactions, transactions, entries, evidence.stage["money"]
            yield counted == due, "the audit's counts and sum are not the clients'", counted, due


def recovery(evidence):
    for event in evidence.all("gave_up"):
        yield False, "the cluster did not come back", event["reason"]
    for fault in evidence.all("fault"):
        yield not fault["unready"], "a node did not catch up", fault
    for event in evidence.all("fault") + evidence.all("survivors"):
        yield not event["exits"], "a node exited by itself", event
    for event in evidence.all("upgrade"):
        yield event["held"], event["otherwise"], event["said"]
    last = [send for send in evidence.all("send") if send.get("final")]
    freed = {send["object"] for send in last if send["status"] in (200, 422)}
    for object in {send["object"] for send in last}:
        yield object in freed, "an object is still held", object
