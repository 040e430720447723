"""Clients that only watch: an auditor who reads objects, and one who follows the feed."""

import time

from .sender import recent_or_old


class Reader:
    def __init__(self, stage, client, cuts):
        self.stage, self.client, self.random, self.cuts = stage, client, client.random, cuts
        self._last_seq = {}

    def step(self):
        reads = [self.latest, self.pinned, self.history, self.now, self.listing, self.ahead]
        self.random.choices(reads, [8, 6, 3, 3, 1, 1])[0]()
        time.sleep(0.005)

    def any_object(self):
        hot = [*self.stage.pots, *self.stage.tills, *self.stage.dials, self.stage.slip(self.random)]
        hot += [*self.stage.knobs, *self.stage.lines, *self.stage.rulebooks]
        return self.random.choice(hot if self.random.random() < 0.7 else list(self.stage.purses))

    def any_cut(self):
        return recent_or_old(self.cuts, self.random)

    def latest(self):
        event = self.client.get(self.any_object())
        if event["status"] == 200:
            self._last_seq[event["object"]] = event["body"]["seq"]
            self.cuts.append(event["body"]["at"])

    def pinned(self):
        self.client.get(self.any_object(), self.any_cut())

    def history(self):
        object = self.any_object()
        after = max(0, self._last_seq.get(object, 0) - self.random.randrange(12))
        self.client.history(object, after, 16, self.random.choice([None, self.any_cut()]))

    def now(self):
        event = self.client.now()
        if event["status"] == 200:
            self.cuts.append(event["body"]["history_id"])

    def listing(self):
        """Over many controllers a page may be short, and then the next is read too."""
        after, at = self.stage.id(""), self.random.choice([None, self.any_cut()])
        while self.stage.run in (after or ""):
            page = self.client.read("list", "/v1/kinds/cell/objects", query={"after": after, "limit": 1000, "at": at})
            after, at = page["body"].get("next"), page["body"].get("at")

    def ahead(self):
        """A made-up cut, just ahead of the present, may be rejected. If it is answered, it must hold."""
        cut = self.cuts[-1]
        ahead = f"{int(cut[:16], 16) + self.random.randrange(300_000_000):016x}{cut[16:]}"
        self.client.get(self.any_object(), ahead, made_up=True)


class Follower:
    def __init__(self, client, after):
        self.client, self.after = client, after

    def step(self, at=None):
        query = {"after": self.after, "limit": self.client.random.choice([7, 200, 1000]), "at": at}
        event = self.client.read("feed", "/v1/feed", query=query, timeout=8)
        if event["status"] == 200:
            self.after = event["body"]["next"]
            if at is None and "others" in event["body"] and not event["body"]["caught_up"]:
                self.leap()
        if event["body"].get("caught_up", True):
            time.sleep(0.05)
        return event

    def leap(self):
        """Nobody in Python keeps up with a crowd, and mistakes are likeliest at the head. The rest is read later."""
        if self.client.random.random() < 0.3:
            self.after = max(self.after, self.client.now()["body"].get("history_id", ""))
