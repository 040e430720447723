"""Lies that are planted in a sound record, one at a time. The row that is named must catch each."""

import pickle
from collections.abc import Callable, Iterator

from verdicts import Verdicts

from .promises import Record

FIRST_CUT = "0" * 32


def balances(record: Record, is_dated: bool = False) -> dict:
    answered = (each for each in record["query"] if each["status"] == 200 and each["arguments"])
    return next(each for each in answered if (":" in (each["at"] or "") if is_dated else not each["at"]))


def whole_walk(record: Record) -> dict:
    walks = (each for each in record["walk"] if each["name"] != "*" and each["pages"][0]["status"] == 200)
    return next(each for each in walks if len(each["pages"]) == 1 and len(each["pages"][0]["body"]["objects"]) > 2)


def objects(record: Record) -> list[dict]:
    return whole_walk(record)["pages"][0]["body"]["objects"]


def resumed(record: Record) -> dict:
    streams = (each for each in record["stream"] if each["after"] and len(each["events"]) > 3)
    return next(each for each in streams if all(event["entries"] for event in each["events"][1:]))


def events(record: Record) -> list[dict]:
    return resumed(record)["events"]


def delivery(record: Record, is_refused: bool = False) -> dict:
    feed = (each for page in record["feed"] for each in page["transactions"] if each["entries"])
    return next(each for each in feed if each["message"] == "deliver" and ("delivery" in each) == is_refused)


def saved(record: Record, is_gathered: bool) -> dict:
    return next(each for each in record["send"] if each["status"] == 200 and ("gathered" in each) == is_gathered)


def resent(record: Record) -> dict:
    """The answer of a restored cluster to a send from below the cut."""
    cut, switched = record["restore"][0]["report"]["cut"], record["restore"][0]["ended"]
    answers = (each["body"] for each in record["send"] if each["status"] == 200 and each["began"] > switched)
    return next(each for each in answers if each["history_id"] <= cut)


def first(record: Record, op: str, **having: object) -> dict:
    return next(each for each in record[op] if having.items() <= each.items())


Lie = tuple[str, str, Callable[[Record], object]]
LIES: list[Lie] = [
    ("Q1", "a torn query", lambda it: balances(it)["body"]["result"]["latest"].__setitem__(0, 10**9)),
    ("Q1", "a wrong past", lambda it: balances(it)["body"]["result"]["earlier"].__setitem__(0, 10**9)),
    ("Q1", "a stale query", lambda it: balances(it).update(began=float("inf"))),
    ("Q1", "a node's error", lambda it: balances(it).update(status=500)),
    ("Q2", "a missing row", lambda it: objects(it).pop(1)),
    ("Q2", "a list that ends early", lambda it: objects(it).pop()),
    ("Q2", "a repeated row", lambda it: objects(it).append(objects(it)[-1])),
    ("Q2", "rows out of order", lambda it: objects(it).reverse()),
    ("Q2", "a row with wrong fields", lambda it: objects(it)[0]["fields"].update(rank=99)),
    ("Q2", "a stale page", lambda it: whole_walk(it)["pages"][0].update(began=float("inf"))),
    ("Q3", "a gap on resuming", lambda it: events(it).pop(1)),
    ("Q3", "a repeat on resuming", lambda it: resumed(it).update(after=events(it)[1]["history_id"])),
    ("Q3", "a repeated event", lambda it: events(it).append(events(it)[-1])),
    ("Q3", "a missing entry", lambda it: events(it)[2]["entries"].pop()),
    ("Q4", "another's query", lambda it: balances(it).update(caller="stranger")),
    ("Q4", "another's search", lambda it: whole_walk(it).update(caller="stranger")),
    ("Q4", "another's row", lambda it: objects(it)[0].update(fields={"parties": ["stranger"]})),
    ("Q4", "another's stream", lambda it: [each.update(caller="stranger") for each in it["stream"]]),
    ("Q5", "a letter taken twice", lambda it: it["feed"][-1]["transactions"].append(delivery(it))),
    ("Q5", "a lost letter", lambda it: delivery(it).update(entries=[])),
    ("Q5", "a letter given up early", lambda it: delivery(it, True)["delivery"].update(again=False)),
    ("Q6", "another date's answer", lambda it: balances(it, True).update(at="2200-01-01T00:00:00Z")),
    ("Q6", "a wrong time", lambda it: events(it)[1].update(time="2000-01-01T00:00:00Z")),
    ("Q7", "a lost send among many", lambda it: saved(it, True)["body"].update(history_id=FIRST_CUT)),
    ("P1", "a lost send", lambda it: saved(it, False)["body"].update(history_id=FIRST_CUT)),
    ("Q6", "a misdated commit", lambda it: saved(it, False)["body"].update(committed_at="2000-01-01T00:00:00Z")),
]
BACKUP_LIES: list[Lie] = [
    ("R1", "a single backup that lags", lambda it: first(it, "backup", exit=0).update(cuts=[FIRST_CUT])),
    ("R2", "a follower that gives up", lambda it: first(it, "backup", follows=True).update(exit=1)),
    ("R2", "a cut that was not saved", lambda it: it["backup"][-1]["cuts"].append("f" * 32)),
    ("R2", "a failed drill", lambda it: first(it, "drill").update(cut="")),
    ("R17", "a long loss", lambda it: it["restore"][0]["report"].update(cut=saved(it, False)["body"]["history_id"])),
    ("R7", "a transaction lost below the cut", lambda it: it["feed"][0]["transactions"].pop(20)),
    ("R7", "another hash", lambda it: it["feed"][0]["transactions"][0]["entries"][0].update(hash="0")),
    ("R7a", "a false proof", lambda it: it["restore"][0]["report"].update(whole=True, cut=FIRST_CUT)),
    ("R9", "a token that returns", lambda it: first(it, "revoked").update(status=200)),
    ("R10", "a read of a lost past", lambda it: first(it, "reread", status=400).update(status=200, body={})),
    ("R10", "a refusal of the shared past", lambda it: first(it, "reread", status=200).update(status=400)),
    ("R11", "a lost receipt", lambda it: resent(it).update(from_receipt=False)),
    ("R12", "a restore that starts open", lambda it: first(it, "unopened").update(body={})),
]


def suited_to(record: Record) -> list[Lie]:
    return LIES + BACKUP_LIES * bool(record["backup"])


def uncaught(record: Record, lies: list[Lie], judge: Callable[[Record], Verdicts]) -> Iterator[str]:
    sound = pickle.dumps(record)  # Several times as quick as `deepcopy`.
    for row, name, plant in lies:
        corrupted = pickle.loads(sound)
        try:
            plant(corrupted)
        except StopIteration:
            yield f"the record has no place for {name}"
            continue
        if not judge(corrupted).broken[row]:
            yield f"{row} did not catch {name}"
