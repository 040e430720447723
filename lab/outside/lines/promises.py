"""Replays the feed, and holds it and what clients were told against the promises."""

from collections import Counter, defaultdict, deque
from itertools import accumulate

from verdicts import Verdicts

PRICE = 7


def judge(record: dict[str, list[dict]], feed: list[dict]) -> Verdicts:
    check = Verdicts()
    check("O1", bool(record["audit"]), "the run did not reach its end", *record["gave_up"])
    for event in record["fault"] + record["survivors"]:
        check("O1", not event["exits"], "a node exited by itself", event)
    for event in record["upgrade"]:
        check("O1", event["held"], event["otherwise"], event["said"])
    for audit in record["audit"]:
        check("O10", audit["exit"] == 0, "the audit failed", audit)
        committed = [each for each in feed if each["outcome"] == "committed"]
        judge_answers(check, record["send"], feed)
        judge_state(check, committed, judge_letters(check, committed))
    done = {op: sum(each["exit"] == 0 for each in record[op]) for op in ("split", "deploy")}
    check.observations.append(f"Commands that succeeded: {done}")
    check.observations.append(f"Nodes with lanes at once: {dict(Counter(it['count'] for it in record['lanes']))}")
    check.observations += [f"Since each node last started: {each['counts']}" for each in record["counters"]]
    check.observations += [f"The backlog took {it['ended'] - it['began']:.0f} s to drain" for it in record["drained"]]
    return check


def judge_answers(check: Verdicts, sends: list[dict], feed: list[dict]) -> None:
    """No send is repeated, so one that was aborted must not be in the feed."""
    keys = Counter(each["request"] for each in feed)
    check("P6a", max(keys.values()) == 1, "a key ran twice", keys.most_common(3))
    by_key = {each["request"]: each for each in feed}
    for send in sends:
        found, body = by_key.get(send["key"]), send["body"]
        if send["status"] == 200:
            is_kept = found is not None and all(found[name] == body[name] for name in ("history_id", "result"))
            check("P1", is_kept, "an answer is lost", send, found)
        elif body.get("outcome") in ("aborted", "rejected"):
            check("P7", not found, "a send that changed nothing is in the feed", send, found)
    answered = sorted((send for send in sends if send["status"] == 200), key=lambda send: send["ended"])
    highest, place = list(accumulate((send["body"]["history_id"] for send in answered), max)), 0
    for send in sorted(answered, key=lambda send: send["began"]):
        while answered[place]["ended"] < send["began"]:
            place += 1
        check("P3b", not place or send["body"]["history_id"] > highest[place - 1], "it went back in time", send)


def judge_letters(check: Verdicts, feed: list[dict]) -> dict[str, dict]:
    """Gives each letter that was sent, by its id."""
    sent, waiting, lines, ends = {}, set(), defaultdict(deque), Counter()
    for each in feed:
        if each["message"] == "post":
            shelf, poster = each["arguments"]["shelf"], each["caller"]["name"]
            for id, letter in zip(each["result"], each["arguments"]["letters"], strict=True):
                sent[id] = {**letter, "shelf": shelf, "poster": poster, "line": (each["object"], shelf)}
                waiting.add(id)
                lines[sent[id]["line"]].append(id)
        elif each["message"] == "recall":
            id = each["arguments"]["letter"]
            check("P8a", each["result"] == (id in waiting), "a cancellation's answer is false", each)
            ends["cancelled" if each["result"] else "cancelled too late"] += 1
            waiting.discard(id)
        elif each["message"] == "deliver" and each["entries"]:
            id = each["object"]
            if not check("P8a", id in waiting, "a letter that was not waiting was delivered", each):
                continue
            line = lines[sent[id]["line"]]
            while line[0] not in waiting:
                line.popleft()
            check("P8c", line[0] == id, "a letter overtook another", line[0], each)
            is_refused = sent[id]["handler"] == "balk"
            check("P8d", is_refused == bool(each.get("delivery", {}).get("refused")), "a refusal is false", each)
            check("P10a", is_refused or each["result"] == sent[id]["poster"], "it was told another caller", each)
            ends["refused" if is_refused else "delivered"] += 1
            waiting.remove(id)
    check("P8d", not waiting, f"{len(waiting)} letters never arrived", *sorted(waiting)[:3])
    check.observations.append(f"Letters: {dict(ends)}")
    return sent


def judge_state(check: Verdicts, feed: list[dict], letters: dict[str, dict]) -> None:
    """Each transaction must leave just the entries that a run of it alone would."""
    state, leased = defaultdict(Counter), 0
    for each in feed:
        object, message, arguments, changes = each["object"], each["message"], each["arguments"], defaultdict(Counter)
        if message == "deliver" and each["entries"]:
            arguments = letters[object]
            object, message = arguments["shelf"], arguments["handler"]
        if message == "open":
            changes[object].update(arguments)
        if message in ("add", "pay", "stamp"):
            changes[object]["received"] = 1
        if message in ("trade", "stamp"):
            changes[object]["turns"] = 1
        if message in ("trade", "pay") and state[arguments["from"]]["balance"] >= PRICE:
            changes[arguments["from"]]["balance"], changes[arguments["to"]]["balance"] = -PRICE, PRICE
        if message == "trade" and not state[arguments["slip"]]["taken"]:
            changes[arguments["slip"]]["taken"] = 1
        if message == "amend":
            changes[object]["edition"] = 1
        if message == "consult":
            check("C1", each["result"] == state["decree:one"]["edition"], "it read a stale rule", each)
            leased += bool(each["leased"])
        for id, change in changes.items():
            state[id].update(change)
        left = {it["object"]: Counter(it["fields"]) for it in each["entries"] if not it["object"].startswith("letter:")}
        expected = {id: state[id] for id in changes}
        check("P2", left == expected, "its entries are not those of a run alone", each, expected)
    check.observations.append(f"{leased:,} reads of the rule were leased")
