"""A record, arranged for questioning.

The histories read at the last cut are taken as the cluster's account of what happened. They are not
trusted: each transaction is run again by the model against the entries before it, and every entry
must come from such a run. By induction, they are then those of one serial execution. Everything else
that a client saw is compared with them.
"""

import re
from bisect import bisect_left, bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from itertools import accumulate

from . import model

NEVER_SENT = -1
SETTLED = (200, 422)


class History:
    def __init__(self, entries=()):
        self.entries = list(entries)
        self._ids = [entry["history_id"] for entry in self.entries]

    def length_at(self, cut):
        return bisect_right(self._ids, cut)

    def entry_at(self, cut):
        return self._last_of(self.length_at(cut))

    def entry_before(self, history_id):
        return self._last_of(bisect_left(self._ids, history_id))

    def fields_at(self, cut):
        entry = self.entry_at(cut)
        return entry and entry["fields"]

    def _last_of(self, length):
        return self.entries[length - 1] if length else None


@dataclass
class Request:
    """All the sends of one key, by one caller, to one object."""

    caller: str
    object: str
    key: str
    message: str
    arguments: dict
    sends: list = field(default_factory=list, repr=False)
    receipts: list = field(default_factory=list, repr=False)

    @cached_property
    def acknowledgments(self):
        return [send for send in self.sends if send["status"] in SETTLED]

    @cached_property
    def answers(self):
        """The calls that said how it ended, earliest first."""
        found = [receipt for receipt in self.receipts if receipt["status"] in SETTLED]
        return sorted(self.acknowledgments + found, key=lambda event: event["ended"])

    @cached_property
    def live_sends(self):
        """The sends that could have taken effect, by what their answers said."""
        return [
            send
            for send in self.sends
            if send["status"] != NEVER_SENT and send["body"].get("outcome") not in ("aborted", "rejected")
        ]

    @property
    def answer(self):
        return self.answers[0]["body"]

    @property
    def history_id(self):
        return self.answer["history_id"]


@dataclass
class Letter:
    id: str
    salt: int
    post: Request


class Evidence:
    def __init__(self, events):
        self.events = events
        self._by_op = defaultdict(list)
        for event in events:
            self._by_op[event["op"]].append(event)
        self.run = self.all("run")[0]
        self.complete = bool(self.all("last_cut"))
        if self.complete:
            self.stage, self.cut = self.all("stage")[0], self.all("last_cut")[0]["cut"]

    def all(self, op):
        return self._by_op[op]

    def is_ours(self, object):
        """Whether this run named it, with or without a date."""
        return bool(re.match(rf"\w+:(~\d+-)?{self.stage['run']}-", object))

    def proper(self, op, statuses=(200,)):
        """The calls of one kind that were allowed, and were answered."""
        return [event for event in self.all(op) if "misuse" not in event and event["status"] in statuses]

    @cached_property
    def controllers(self):
        """A split that gives up leaves a gap in their numbers."""
        later = (each["id"] for placement in self.all("placement") for each in placement["map"]["controllers"])
        return {*range(self.stage["controllers"]), *later, *(child["id"] for child in self.all("child"))}

    @cached_property
    def calls(self):
        return [event for event in self.events if "status" in event]

    @cached_property
    def histories(self):
        entries = defaultdict(list)
        for page in self.proper("history"):
            if page.get("final"):
                entries[page["object"]] += page["body"]["entries"]
        return defaultdict(History, {object: History(found) for object, found in entries.items()})

    @cached_property
    def appends(self):
        """Each history identifier's entries, by object."""
        appends = defaultdict(dict)
        for object, history in self.histories.items():
            for entry in history.entries:
                appends[entry["history_id"]][object] = entry
        return dict(appends)

    @cached_property
    def requests(self):
        requests = {}
        for send in self.all("send"):
            if send.get("misuse") != "reused_key":
                fresh = Request(*identity(send), send["message"], send["arguments"])
                requests.setdefault(identity(send), fresh).sends.append(send)
        for receipt in self.all("receipt"):
            if identity(receipt) in requests:
                requests[identity(receipt)].receipts.append(receipt)
        return requests

    @cached_property
    def transactions(self):
        """The requests that settled by the last cut, in identifier order."""
        settled = [each for each in self.requests.values() if each.answers and each.history_id <= self.cut]
        return sorted(settled, key=lambda request: request.history_id)

    @cached_property
    def replays(self):
        return [(each, model.run(each, each.history_id, self.histories)) for each in self.transactions]

    @cached_property
    def letters(self):
        """In the order of their transactions, and of sending within one."""
        posts = (each for each in self.transactions if each.message == "post" and "result" in each.answer)
        return [Letter(*sent, post) for post in posts for sent in zip(post.answer["result"], post.arguments["salts"])]

    @cached_property
    def deliveries(self):
        """The letters that were not cancelled, by the identifier of the transaction that ended them."""
        return {
            entry["history_id"]: letter
            for letter in self.letters
            for entry in self.histories[letter.id].entries[1:2]
            if entry["request"] == letter.id
        }

    @cached_property
    def feed_pages(self):
        """By where they were asked to begin, since some spans are read late."""
        return [page["body"] for page in sorted(self.proper("feed"), key=lambda page: page["after"])]

    @cached_property
    def feed(self):
        return [item for page in self.feed_pages for item in page["transactions"]]

    def others(self, what):
        """How many `transactions` or `entries` of other programs the feed gave."""
        return sum(page["others"][what] for page in self.feed_pages if "others" in page)

    @cached_property
    def late_couriers(self):
        """Attempts to deliver a letter that had ended. Only the feed shows them, as refusals."""
        letters = {letter.id for letter in self.letters}
        return [item for item in self.feed if item["object"] in letters and item["outcome"] == "refused"]

    def writes(self, history_id):
        entries = self.appends.get(history_id, {})
        return {object: model.foreseeable(object, entry["fields"]) for object, entry in entries.items()}

    @cached_property
    def first_sent(self):
        """When the request that led to each transaction was first sent."""
        causes = {each.history_id: each for each in self.transactions}
        causes |= {history_id: letter.post for history_id, letter in self.deliveries.items()}
        return {history_id: min(send["began"] for send in cause.sends) for history_id, cause in causes.items()}

    def floor(self, moment):
        """The latest history identifier that had been acknowledged to anyone before the moment."""
        moments, highest = self._acknowledged
        return highest[bisect_left(moments, moment)]

    def ceiling(self, moment):
        """The earliest history identifier of a request that was first sent after the moment."""
        moments, lowest = self._sent
        return lowest[bisect_right(moments, moment)]

    @cached_property
    def _sent(self):
        sent = sorted((self.first_sent[each.history_id], each.history_id) for each in self.transactions)
        lowest = list(accumulate((history_id for _, history_id in reversed(sent)), min, initial="~"))
        return [moment for moment, _ in sent], lowest[::-1]

    @cached_property
    def _acknowledged(self):
        answers = [send for send in self.all("send") if send["status"] in SETTLED]
        answers.sort(key=lambda send: send["ended"])
        ids = (send["body"]["history_id"] for send in answers)
        return [send["ended"] for send in answers], list(accumulate(ids, max, initial=""))


def identity(event):
    return event["caller"], event["object"], event["key"]
