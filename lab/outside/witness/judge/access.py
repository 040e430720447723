"""The promises about who may do and see what."""

import json

REVOCATION_SECONDS = 10


def decided(call):
    """A node that is busy or out of touch decides nothing, and may say so to anyone."""
    return 200 <= call["status"] < 500 and call["status"] != 429


def firms_apart(evidence):
    misuses = [call for call in evidence.calls if decided(call) and "misuse" in call]
    for call in misuses:
        if call["misuse"] in ("role", "forged"):
            yield call["status"] == (403 if call["misuse"] == "role" else 401), "not turned away", call
    rivals = [call for call in misuses if call["misuse"] == "rival"]
    unused = {call["op"]: impression(call) for call in rivals if call["object"].endswith("never-used")}
    for call in rivals:
        blank = call["body"].get("code") == "not_found" or call["body"].get("entries") == []
        yield blank, "a rival saw or used another firm's object", call
        if call["op"] in unused:
            yield impression(call) == unused[call["op"]], "unlike an id never used", call, unused[call["op"]]
    for send in evidence.all("send"):
        if send["caller"] in evidence.stage["firms"] and send["status"] > 0:
            body = without_own_names(send)
            told = body.get("route") or (body.get("code") == "contended" and evidence.stage["run"] in json.dumps(body))
            yield not told, "a firm was told a route, or a contended object", send
            if send["message"] == "move" and send["status"] == 200:
                yield body["result"] == send["caller"], "the program was told another caller", send


def without_own_names(call):
    """An answer, less the object and the key that its own request gave."""
    own = {"id": call.get("object"), "key": call.get("key")}
    return {name: value for name, value in call["body"].items() if name not in own or value != own[name]}


def impression(call):
    """An answer, less what the threat model lists as signs of activity."""
    signs = ("at", "history_id", "attempts", "hops")
    body = {name: value for name, value in without_own_names(call).items() if name not in signs}
    return call["status"], json.dumps(body, sort_keys=True).replace(call["object"], "ID")


def revocation(evidence):
    revoked = {event["name"]: event["ended"] for event in evidence.proper("revoke")}
    for call in evidence.all("leaver"):
        if call["status"] > 0 and call["began"] > revoked[call["caller"]] + REVOCATION_SECONDS:
            yield call["status"] in (401, 503), "a revoked token still works", call, revoked[call["caller"]]


def late_commands(evidence):
    for call in evidence.all("late_command"):
        if call["status"] > 0:
            yield call["status"] != 200, "a command was carried out for a revoked token", call
