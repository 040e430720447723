"""Holds all that clients, commands and receivers were told against the final feed."""

import json
import signal
from collections import Counter

from members.judge import promises as members
from members.judge.past import count_through
from members.judge.promises import TRANSIENT, difference
from members.judge.restores import Record
from verdicts import Verdicts

from ..drive.clients import WALLETS
from . import work
from .feeds import OUT_OF_PATIENCE, Feeds
from .ledger import LINE, Ledger

ENTRY = ("seq", "history_id", "change", "fields", "hash")
SERVED = (200, 404, 410, 422)


def judge(record: Record) -> Verdicts:
    check = Verdicts()
    members.judge_the_run(record, check)
    for restore in record["restore"]:
        check("R8", restore["report"]["whole"], "a restore from every disk was not called whole", restore)
    for worker in record["worker"]:
        check("W7", worker["exit"] in (0, -signal.SIGKILL), "a worker stopped by itself", worker)
    for request in record["hook"] + record["bank"]:
        check("W2", request["is_signed"], "a request was not signed", {**request, "body": None})
    reboots(record, check)
    for person in record["person"]:
        personal_data(person, check)
    if record["last_cut"]:
        Judge(record, check).run()
    return check


def reboots(record: Record, check: Verdicts) -> None:
    calls = record["send"] + record["page"] + [page for each in record["statement"] for page in each["pages"]]
    for closure in record["closure"]:
        check("T1", bool(closure["before"]) and closure["open_exit"] != 0, "reboots did not close it", closure)
        row, until = ("T1", closure["confirming"]) if closure["is_whole"] else ("T2", closure["ended"])
        for call in (call for call in calls if closure["died"] < call["began"] and call["ended"] < until):
            check(row, call["status"] not in SERVED, "it served before its history was confirmed", call)
        if closure["is_whole"]:
            check("T3", not closure["after"], "whole disks were not confirmed", closure)
        else:
            check("T2", bool((closure["after"] or {}).get("refusal")), "old disks were not refused", closure)
    for reboot in record["small_reboot"]:
        check("T4", not reboot["closure"], "the reboot of one region closed the cluster", reboot)


def personal_data(person: dict, check: Verdicts) -> None:
    def expect(row: str, calls: list[dict], status: int, value: str | None, problem: str) -> None:
        for call in (call for call in calls if call["status"] not in TRANSIENT):
            check(row, (call["status"], call["body"].get("value")) == (status, value), problem, call)

    expect("E1", person["allowed"], 200, person["value"], "a reader did not get the value")
    expect("E1", person["denied"], 404, None, "a stranger was not told that there is none")
    if person["erasure"]["status"] == 200:
        expect("E2", person["erased"], 404, None, "an erased value was given out")
        expect("E2", [person["again"]], 410, None, "a value was stored for an erased person")


class Judge(members.Judge):
    def run(self) -> None:
        record, check = self.record, self.check
        self.ledger = Ledger(self.past.feed, check)
        self.sends()
        self.audit()
        (feeds := Feeds(self)).readers()
        feeds.receivers()
        for statement in record["statement"]:
            self.statement(statement)
        self.looks()
        work.jobs(record, self.past, check)
        work.calls(record, self.past, check)
        for row in "A1", "A3":
            check(row, self.answers[row]["200"] > 0, "nothing was ever answered")
            check.observations.append(f"Answers under {row}: {dict(self.answers[row].most_common())}")
        check.observations.append(f"Payments: {dict(self.ledger.outcomes)}")

    def is_sent_by_clients(self, transaction: dict) -> bool:
        return transaction["object"].startswith(("wallet:", "bond:"))

    def audit(self) -> None:
        totals = Counter()
        for opening in WALLETS.values():
            totals[f'wallet.balance by currency in "{opening["currency"]}"'] += opening["balance"]
        for report in (json.loads(audit["output"]) for audit in self.record["audit"] if audit["exit"] == 0):
            sums = {each["sum"]: each["total"] for each in report["sums"]}
            self.check("A6", totals.items() <= sums.items(), "a currency's total has changed", sums)
            self.check("O12", report["transactions"] == len(self.past.feed), "the audit counts otherwise", report)

    def statement(self, statement: dict) -> None:
        wallet, asked = statement["object"], {**statement, "pages": None}
        if statement["caller"] not in ("operator", WALLETS[wallet]["firm"]):
            shown = statement["pages"][0]["body"].get("entries")  # An unused id has an empty page too.
            self.check("A4", not shown, "a member read another's statement", statement)
            return
        if not (pages := [page for page in statement["pages"] if self.answered("A3", page)]):
            return
        cut = statement["at"] or pages[0]["body"]["at"]
        if not statement["at"]:
            self.fresh("A3", pages[0], cut)
        history = self.past.histories[wallet]
        history = history[statement["after"] or 0 : count_through(history, cut)]
        due = [(*map(entry.get, ENTRY), self.ledger.lines[wallet, entry["seq"]]) for entry in history]
        given = [
            (*map(entry.get, ENTRY), [tuple(map(line.get, LINE)) for line in entry["lines"] or []])
            for page in pages
            for entry in page["body"]["entries"]
        ]
        due = due[:: -1 if statement["order"] == "desc" else 1][: len(given) if pages[-1]["body"]["entries"] else None]
        self.check("A3", given == due, "a statement disagrees with the history", asked, difference(given, due))

    def looks(self) -> None:
        transactions = {each["history_id"]: each for each in self.past.feed}
        for look in self.record["show"] + self.record["replay"]:
            if look["exit"] == OUT_OF_PATIENCE or not self.check("A5", look["exit"] == 0, "the command failed", look):
                continue
            shown, due = json.loads(look["output"]), transactions.get(look["history_id"], {"entries": []})
            if look["op"] == "replay":
                entries = {entry["object"]: entry["fields"] for entry in due["entries"]}
                due = {"outcome": due.get("outcome"), "entries": entries, "differences": []}
                shown = {name: shown.get(name) for name in due}
            self.check("A5", shown == due, f"{look['op']} disagrees with the feed", shown, due)
