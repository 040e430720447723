"""Lies that are planted in a sound record, one at a time. The row that is named must catch each."""

import json

from members.judge.corruptions import Lie, first
from members.judge.restores import Record


def page(record: Record, **asked: object) -> dict:
    pages = (each for each in record["page"] if each["status"] == 200 and asked.items() <= each.items())
    return next(each for each in pages if len(each["body"]["transactions"]) > 2)


def paged(record: Record, **asked: object) -> list[list[str]]:
    return page(record, **asked)["body"]["transactions"]


def stop_short(record: Record) -> None:
    """The page is true up to its `next`, but says that nothing follows."""
    body = page(record)["body"]
    body["transactions"].pop()
    body.update(next=body["transactions"][-1][0], caught_up=True)


def printed(record: Record) -> list[list[str]]:
    return next(each["transactions"] for each in record["printed"] if len(each["transactions"]) > 2)


def statement(record: Record) -> dict:
    newest = (each for each in record["statement"] if not each["at"] and each["order"] == "desc")
    return next(each for each in newest if len(each["pages"][0]["body"].get("entries", [])) > 2)


def entries(record: Record) -> list[dict]:
    return statement(record)["pages"][0]["body"]["entries"]


def transaction(record: Record, **having: object) -> dict:
    feed = (each for page in record["feed"] for each in page["transactions"])
    return next(each for each in feed if having.items() <= each.items())


def edit_output(event: dict, **changes: object) -> None:
    event["output"] = json.dumps(json.loads(event["output"]) | changes)


def batches(record: Record, feed: str) -> list[list]:
    return [each["body"].get("events", []) for each in record["hook"] if each["body"]["feed"] == feed]


def never_deliver(record: Record, feed: str) -> None:
    lost = next(events[1] for events in batches(record, feed) if len(events) > 2)
    for events in batches(record, feed):
        events[:] = [event for event in events if event != lost]


def visits(record: Record) -> list[dict]:
    """The first visit to one bond, and its later entries."""
    step = transaction(record, message="accrue-step", outcome="committed")
    visit = next(entry for entry in step["entries"] if entry["object"].startswith("bond:"))
    entries = (entry for page in record["feed"] for each in page["transactions"] for entry in each["entries"])
    later = (entry for entry in entries if entry["object"] == visit["object"] and entry["seq"] >= visit["seq"])
    return [entry for entry in later if entry["fields"]]


def shift(entries: list[dict], tally: str, amount: int) -> None:
    for entry in entries:
        entry["fields"][tally] += amount


def visit_twice(record: Record) -> None:
    entry = visits(record)[-1]
    again = {**entry, "seq": entry["seq"] + 1, "fields": dict(entry["fields"])}
    shift([again], "visits", visits(record)[0]["fields"]["visits"])
    record["feed"][-1]["transactions"][-1]["entries"].append(again)


def ending(record: Record) -> dict:
    feed = (each for page in record["feed"] for each in page["transactions"] if each["message"] == "deliver")
    return next(each for each in feed if any(entry["object"].startswith("payout:") for entry in each["entries"]))


def person(record: Record) -> dict:
    return next(each for each in record["person"] if each["erasure"]["status"] == 200)


def serve_during(record: Record, closure: dict) -> None:
    calls = (each for each in record["page"] if closure["died"] < each["began"] < closure["confirming"])
    next(each for each in calls if each["ended"] < closure["confirming"]).update(status=404)


LIES: list[Lie] = [
    ("A1", "a gap in a page", lambda it: paged(it).pop(1)),
    ("A1", "a page whose `next` skips one", lambda it: paged(it).pop()),
    ("A1", "a repeat in a page", lambda it: paged(it).append(paged(it)[-1])),
    ("A1", "a repeat on resuming", lambda it: page(it).update(after=paged(it)[0][0])),
    ("A1", "a page out of order", lambda it: paged(it).reverse()),
    ("A1", "a changed transaction", lambda it: paged(it)[0].__setitem__(1, "0")),
    ("A1", "a page of other kinds", lambda it: page(it, kinds="wallet").update(kinds="payout")),
    ("A1", "a page that has not caught up", stop_short),
    ("A1", "a stale page", lambda it: page(it, at=None).update(began=float("inf"))),
    ("A2", "a missing line", lambda it: printed(it).pop(1)),
    ("A2", "a repeated line", lambda it: printed(it).append(printed(it)[-1])),
    ("A2", "a command that fails", lambda it: first(it, "printed").update(exit=1)),
    ("A3", "a missing entry", lambda it: entries(it).pop(1)),
    ("A3", "a missing line", lambda it: entries(it)[0]["lines"].pop()),
    ("A3", "a wrong amount", lambda it: entries(it)[0]["lines"][0].update(amount=10**9)),
    ("A3", "a wrong balance", lambda it: entries(it)[0]["lines"][0].update(balance=10**9)),
    ("A3", "a lost counterparty", lambda it: entries(it)[0]["lines"][0].update(counterparty=None)),
    ("A3", "a stale statement", lambda it: statement(it)["pages"][0].update(began=float("inf"))),
    ("A4", "another's statement", lambda it: statement(it).update(caller="stranger")),
    ("A5", "a wrong transaction", lambda it: edit_output(first(it, "show", exit=0), outcome="other")),
    ("A5", "a replay that differs", lambda it: edit_output(first(it, "replay", exit=0), entries={"a:b": {}})),
    ("A5", "a transaction that is not found", lambda it: first(it, "show", exit=0).update(exit=3)),
    ("A6", "money that is made", lambda it: transaction(it, code="unbalanced").pop("code")),
    ("A6", "a wrong refusal", lambda it: transaction(it, message="pay", outcome="committed").update(code="unbalanced")),
    ("A6", "a changed total", lambda it: edit_output(first(it, "audit"), sums=[])),
    ("W1", "a gap at a receiver", lambda it: never_deliver(it, "all")),
    ("W1", "events out of order", lambda it: [events.reverse() for events in batches(it, "money")]),
    ("W2", "a bad signature", lambda it: first(it, "hook").update(is_signed=False)),
    ("W3", "a gap in a member's feed", lambda it: never_deliver(it, "member")),
    ("W5", "a second visit", visit_twice),
    ("W5", "a missed object", lambda it: shift(visits(it), "visits", -visits(it)[0]["fields"]["visits"])),
    ("W5", "a wrong count", lambda it: first(it, "job").update(gone=10**9)),
    ("W6", "a wrong past", lambda it: shift(visits(it), "accrued", 1)),
    ("W7", "a worker that gives up", lambda it: first(it, "worker").update(exit=1)),
    ("W8", "a call that was never saved", lambda it: first(it, "bank").update(key="payout:none")),
    ("W9", "a call that never ends", lambda it: ending(it).update(entries=[])),
    ("W9", "a call that ends twice", lambda it: it["feed"][-1]["transactions"].append(ending(it))),
    ("W9", "an answer that nobody gave", lambda it: [each.update(fate="refused") for each in it["bank"]]),
    ("E1", "another value", lambda it: person(it)["allowed"][0].update(status=200, body={"value": ""})),
    ("E1", "a stranger's read", lambda it: person(it)["denied"][0].update(status=200)),
    ("E2", "a value that outlives its erasure", lambda it: person(it)["erased"][0].update(status=200)),
    ("E2", "a value that is stored again", lambda it: person(it)["again"].update(status=200)),
]
# Each needs a record with that fault, or with a restore.
REBOOT_LIES: list[Lie] = [
    ("T1", "no closure", lambda it: first(it, "closure").update(before=None)),
    ("T1", "an `open` that works", lambda it: first(it, "closure").update(open_exit=0)),
    ("T1", "an answer before the confirmation", lambda it: serve_during(it, first(it, "closure", is_whole=True))),
    ("T3", "whole disks that are refused", lambda it: first(it, "closure", is_whole=True).update(after={"a": 1})),
]
FAULTS_LIES: dict[str, list[Lie]] = {
    "reboot_everything": REBOOT_LIES,
    "revert_everything": [
        ("T2", "old disks that pass", lambda it: first(it, "closure", is_whole=False).update(after=None)),
        ("T2", "an answer from old disks", lambda it: serve_during(it, first(it, "closure", is_whole=False))),
    ],
    "reboot_region": [("T4", "a needless closure", lambda it: first(it, "small_reboot").update(closure={"a": 1}))],
}
RESTORE_LIES: list[Lie] = [
    ("R10", "a refusal of the shared past", lambda it: page(it).update(status=400, body={"code": "abandoned_history"})),
    ("W4", "another cut", lambda it: [each["body"].update(cut="f") for each in it["hook"] if "cut" in each["body"]]),
]


def suited_to(record: Record) -> list[Lie]:
    dealt = {each["fault"] for each in record["fault"]}
    of_faults = [lie for fault, lies in FAULTS_LIES.items() if fault in dealt for lie in lies]
    return LIES + of_faults + RESTORE_LIES * bool(record["restore"])
