"""Holds each reading of the feed, by a client, the command or a worker, against the final feed."""

import signal

from members.judge.past import count_through, essence
from members.judge.promises import Judge, difference

from ..drive.workers import FEEDS
from ..marks import mark

FIRST_CUT = ""
OUT_OF_PATIENCE = 4


def kinds_of(transaction: dict) -> set[str]:
    objects = [transaction["object"], *(entry["object"] for entry in transaction["entries"])]
    return {object.partition(":")[0] for object in objects}


class Feeds:
    def __init__(self, judge: Judge) -> None:
        self.judge, self.record, self.check, self.feed = judge, judge.record, judge.check, judge.past.feed
        self.marks, self.kinds = list(map(mark, self.feed)), list(map(kinds_of, self.feed))

    @property
    def worked(self) -> str:
        """The cut that every receiver, and the command's last run, must reach."""
        return self.record["last_cut"][0]["worked"]

    def readers(self) -> None:
        for page in self.record["page"]:
            self.page(page)
        for printed in self.record["printed"]:
            self.printed(printed)

    def receivers(self) -> None:
        for name in FEEDS:
            self.webhook(name)

    def span(self, after: str | None, through: str, kinds: list[str] | None) -> list[list[str]]:
        places = range(count_through(self.feed, after or FIRST_CUT), count_through(self.feed, through))
        return [self.marks[place] for place in places if not kinds or not self.kinds[place].isdisjoint(kinds)]

    def shared(self, call: dict, place: str) -> str:
        """A restored cluster shares only the past up to its cut with the one before."""
        cuts = [restore["report"]["cut"] for restore in self.record["restore"] if call["began"] < restore["ended"]]
        return min([place, *cuts])

    def page(self, page: dict) -> None:
        if page["body"].get("code") == "abandoned_history":
            cuts = [restore["report"]["cut"] for restore in self.record["restore"]]
            is_above = any(max(page["after"] or FIRST_CUT, page["at"] or FIRST_CUT) > cut for cut in cuts)
            self.check("R10", is_above, "a place from below a restore's cut was refused", page)
        if not self.judge.answered("A1", page):
            return
        body, call = page["body"], {**page, "body": {**page["body"], "transactions": None}}
        if not page["at"]:
            self.judge.fresh("A1", call, body["at"])
        kinds = page["kinds"] and page["kinds"].split(",")
        # The next page begins after `next`, and a reader that has caught up may go on from `at`.
        for through in [body["next"], *[body["at"]] * body["caught_up"]]:
            given, due = body["transactions"], self.span(page["after"], self.shared(page, through), kinds)
            self.check("A1", given == due, "a page disagrees with the final feed", call, difference(given, due))
        self.check("A1", len(body["transactions"]) <= page["limit"], "a page is over its limit", call)

    def printed(self, run: dict) -> None:
        call, given, follows = {**run, "transactions": None}, run["transactions"], "--follow" in run["flags"]
        endings = (-signal.SIGKILL, OUT_OF_PATIENCE) if follows else (0,)
        self.check("A2", run["exit"] in endings, "the command stopped with an error", call)
        through = max(given[-1][0] if given else FIRST_CUT, FIRST_CUT if follows else self.worked)
        due = self.span(run["after"], through, run["kinds"] and run["kinds"].split(","))
        self.check("A2", given == due, "the lines disagree with the final feed", call, difference(given, due))

    def webhook(self, name: str) -> None:
        """What the receiver of docs/worker.md would have applied must be just the final feed."""
        hooks = [hook for hook in self.record["hook"] if hook["body"]["feed"] == name]
        member, applied, last, era, repeats = FEEDS[name].get("member"), [], FIRST_CUT, "", 0
        for body in (hook["body"] for hook in hooks if hook["fate"] != "refused"):
            if body["type"] == "restored" and body["era"] != era:
                applied = [event for event in applied if event[0] <= body["cut"]]
                last, era = min(last, body["cut"]), body["era"]
            elif body["type"] == "events" and body["era"] == era:
                for event in body["events"]:
                    event = (event["history_id"], essence(event["entries"])) if member else event
                    repeats += event[0] <= last
                    if event[0] > last:
                        applied.append(event)
                        last = event[0]
        start, through = self.record["start"][0]["cut"], max(last, self.worked)
        if member:
            due = self.judge.past.changes(member, start, through)
        else:
            saves = {each["history_id"] for each in self.feed if each["object"].startswith("hopwire_lease:")}
            due = [each for each in self.span(start, through, FEEDS[name].get("kinds")) if each[0] not in saves]
        problem = "a receiver's events are not the final feed"
        self.check("W3" if member else "W1", applied == due, problem, name, difference(applied, due))
        for restore in self.record["restore"]:
            cuts = {hook["body"]["cut"] for hook in hooks if hook["body"]["type"] == "restored"}
            self.check("W4", cuts == {restore["report"]["cut"]}, "a receiver was not told the cut", name, [*cuts])
        self.check.observations.append(f"The feed `{name}` gave {len(applied):,} events, and {repeats:,} repeats")
