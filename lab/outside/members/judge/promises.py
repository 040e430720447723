"""Holds all that members were told against the final feed."""

from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate, pairwise

from verdicts import Verdicts

from .past import Past, cut_of, essence, may_read, milliseconds
from .restores import Record, Restore

TRANSIENT = (-1, 0, 429, 503, 504)
TRIES = 3  # By the program's policy.


def by_op(events: list[dict]) -> Record:
    record = defaultdict(list)
    for event in events:
        record[event["op"]].append(event)
    return record


def judge_the_run(record: Record, check: Verdicts) -> None:
    check("O1", bool(record["audit"]), "the run did not reach its end", *record["gave_up"])
    for event in record["fault"] + record["survivors"]:
        check("O1", not event["exits"], "a node exited by itself", event)
    for event in record["upgrade"]:
        check("O1", event["held"], event["otherwise"], event["said"])
    for audit in record["audit"]:
        check("O10", audit["exit"] == 0, "the audit failed", audit)


def judge(record: Record) -> Verdicts:
    check = Verdicts()
    judge_the_run(record, check)
    if not record["backup"]:
        for restore in record["restore"]:
            check("R8", restore["report"]["whole"], "a restore from every disk was not called whole", restore)
    elif record["last_cut"]:
        from_backup = Restore(record, check)
        from_backup.judge()
        record = from_backup.shared_past()
    for archive in record["archive"]:
        check.observations.append(f"The nodes had made {archive['gets']:,} reads of the archive since they started")
    if record["last_cut"]:
        Judge(record, check).run()
    return check


class Judge:
    def __init__(self, record: Record, check: Verdicts) -> None:
        self.record, self.check, self.answers = record, check, defaultdict(Counter)
        self.past = Past([each for page in record["feed"] for each in page["transactions"]])
        saved = [send for send in record["send"] if send["status"] == 200]
        self._times = [send["ended"] for send in saved]
        self._highest = ["", *accumulate((send["body"]["history_id"] for send in saved), max)]

    def run(self) -> None:
        self.sends()
        self.letters()
        for op, one in ("query", self.query), ("walk", self.walk), ("stream", self.stream):
            for event in self.record[op]:
                one(event)
        for row in "Q1", "Q2", "Q3":
            self.check(row, self.answers[row]["200"] > 0, "nothing was ever answered")
            self.check.observations.append(f"Answers under {row}: {dict(self.answers[row].most_common())}")

    def fresh(self, row: str, call: dict, cut: str) -> None:
        due = self._highest[bisect_left(self._times, call["began"])]
        self.check(row, cut >= due, "the cut misses what was acknowledged before the call", due, call)

    def dated(self, identifier: str, time: str) -> None:
        is_right = int(identifier[:16], 16) // 10**6 == milliseconds(time)
        self.check("Q6", is_right, "a time is not its identifier's", identifier, time)

    def answered(self, row: str, call: dict, *excuses: str) -> bool:
        status, code = call["status"], call["body"].get("code", "")
        self.answers[row][f"{status} {code}".strip()] += 1
        is_excused = code in excuses or (code == "abandoned_history" and bool(self.record["restore"]))
        self.check(row, status in (200, *TRANSIENT) or is_excused, "a good request was turned away", call)
        return status == 200

    def is_sent_by_clients(self, transaction: dict) -> bool:
        return transaction["message"] != "deliver"

    def sends(self) -> None:
        check, ran, tries = self.check, {}, defaultdict(list)
        for send in self.record["send"]:
            tries[send["key"]].append(send)
        for earlier, later in pairwise(self.past.feed):
            check("O12", earlier["history_id"] < later["history_id"], "the feed is out of order", earlier, later)
        for object, history in self.past.histories.items():
            check("P4", all(entry["seq"] == seq for seq, entry in enumerate(history, 1)), "a history has a gap", object)
        for each in self.past.feed:
            if self.is_sent_by_clients(each):
                check("P6a", ran.setdefault(each["request"], each) is each, "a key ran twice", each)
                outcomes = {send["body"].get("outcome") for send in tries[each["request"]]}
                check("P11", bool(outcomes - {"aborted", "rejected"}), "it ran, though no send could have", each)
        for send in self.record["send"]:
            if send["status"] in (200, 422):
                found = ran.get(send["key"], {})
                is_same = all(found.get(name) == send["body"][name] for name in ("history_id", "outcome"))
                check("Q7" if send.get("gathered") else "P1", is_same, "the feed lacks an answer", send, found)
            if send["status"] == 200:
                self.dated(send["body"]["history_id"], send["body"]["committed_at"])

    def letters(self) -> None:
        done = [each for each in self.past.feed if each["outcome"] == "committed"]
        posted = Counter(each["arguments"]["tag"] for each in done if each["message"] == "post")
        taken, tries, retries, counts = Counter(), Counter(), Counter(), Counter()
        for each in done:
            letter = each["object"]
            retries[letter] += each["message"] == "retry"
            if each["message"] == "deliver":
                tries[letter] += 1
                self.check("Q5", tries[letter] <= TRIES + retries[letter], "a letter had a try too many", each)
                if "delivery" in each:
                    self.check("Q5", each["delivery"]["again"] == (tries[letter] < TRIES), "not by its policy", each)
                for entry in each["entries"]:
                    if entry["object"].startswith("hatch:"):
                        taken[entry["fields"]["last"]] += 1
                        counts[entry["object"]] += 1
                        self.check("Q5", entry["fields"]["taken"] == counts[entry["object"]], "a wrong count", each)
        for tag in posted | taken:
            self.check("Q5", posted[tag] == taken[tag] == 1, "a letter did not take effect once", tag, taken[tag])
        again = sum(count > 1 for count in tries.values())
        self.check.observations.append(f"{len(posted)} letters, {again} tried again, {retries.total()} `retry`s")

    def query(self, query: dict) -> None:
        body, row = query["body"], "Q6" if ":" in (query["at"] or "") else "Q1"
        is_answered = self.answered("Q1", query, "not_found")
        if not is_answered and body.get("code") != "not_found":
            return
        cut = cut_of(query["at"] or body["at"])
        if not query["at"]:
            self.fresh(row, query, cut)
        self.dated(cut, body["time"])
        fields = self.past.entry(query["object"], cut)["fields"]
        if not may_read(query["caller"], fields):
            self.check("Q4", not is_answered, "a member queried another's object", query, fields)
            return
        due = fields.get("rank")
        if arguments := query["arguments"]:
            latest, earlier = (self.past.balances(arguments["purses"], at) for at in (cut, cut_of(arguments["since"])))
            self.check("P2", sum(latest) == 0, "money was made or lost", cut, latest)
            due = {"latest": latest, "earlier": earlier, "now": body["time"]}
        self.check(row, body.get("result") == due, "a query disagrees with the feed", query, due)

    def walk(self, walk: dict) -> None:
        search = {name: value for name, value in walk.items() if name != "pages"}
        if walk["name"] not in (walk["caller"], "*"):
            self.check("Q4", walk["pages"][0]["status"] != 200, "a member searched under another's name", walk)
            return
        excuses = ["cut_expired", *["unknown_index"] * (walk["index"] == "all")]
        if not (calls := [page for page in walk["pages"] if self.answered("Q2", page, *excuses)]):
            return
        cut, objects = calls[0]["body"]["at"], [each for call in calls for each in call["body"]["objects"]]
        self.fresh("Q2", calls[0], cut)
        for each in objects:
            self.check("Q4", may_read(walk["caller"], each["fields"]), "a page has another's object", search, each)
            self.dated(each["history_id"], each["time"])
        listed = [(each["id"], each["seq"], each["history_id"], each["fields"]) for each in objects]
        due = self.past.listing(walk, cut)[: len(listed) if calls[-1]["body"]["next"] else None]
        self.check("Q2", listed == due, "pages disagree with the feed", search, cut, difference(listed, due))

    def stream(self, stream: dict) -> None:
        if not self.answered("Q3", stream) or not (events := stream["events"]):
            return
        firm, call = stream["caller"], {name: value for name, value in stream.items() if name != "events"}
        places = [event["history_id"] for event in events]
        start = stream["after"] or places[0]
        self.check("Q3", [start, *places] == sorted([start, *places]), "a stream's place went back", call)
        for event in events:
            self.dated(event["history_id"], event["time"])
            for entry in event["entries"]:
                self.check("Q4", self.past.goes_to(firm, entry), "a stream has another's entry", call, entry)
        told = [(event["history_id"], essence(event["entries"])) for event in events if event["entries"]]
        due = self.past.changes(firm, start, places[-1])
        self.check("Q3", told == due, "a stream disagrees with the feed", call, difference(told, due))


def difference(given: list, due: list) -> dict:
    pairs = enumerate(zip(given, due, strict=False))
    place = next((place for place, (one, other) in pairs if one != other), min(len(given), len(due)))
    return {"place": place, "given": given[place : place + 1], "due": due[place : place + 1]}
