"""Clients that try what they may not: a rival firm, a forger, and the holders of revoked tokens."""

import itertools
import time

from .stage import request


class Intruder:
    def __init__(self, stage, client):
        self.stage, self.client, self.random = stage, client, client.random
        self._keys = (f"intruder-{number}" for number in itertools.count())

    def step(self):
        purse, owner = self.random.choice(list(self.stage.purses.items()))
        rival = self.random.choice([firm for firm in self.stage.firms if firm != owner])
        target = self.random.choice([purse, purse, self.stage.id("never-used")])
        key, client = next(self._keys), self.client
        theft = {"cells": [purse, self.stage.pots[0]], "amounts": [-1, 1]}
        attempts = [
            lambda: client.get(target, caller=rival, misuse="rival"),
            lambda: client.history(target, caller=rival, misuse="rival"),
            lambda: client.receipt(request(rival, purse, "open", "open"), misuse="rival"),
            lambda: client.send({**request(rival, target, "move", key, **theft), "misuse": "rival"}),
            lambda: client.send({**request(owner, purse, "touch", key), "misuse": "role"}),
            lambda: client.send({**request("auditor", purse, "move", key, **theft), "misuse": "role"}),
            lambda: client.read("feed", "/v1/feed", rival, misuse="role"),
            lambda: client.read("list", "/v1/kinds/cell/objects", rival, misuse="role"),
            lambda: client.read("tokens", "/v1/tokens", rival, misuse="role"),
            lambda: client.get(purse, caller="forger", misuse="forged"),
        ]
        self.random.choice(attempts)()
        time.sleep(0.03)


class Revoker:
    """Issues a token, shows it to some nodes so that they know it, revokes it, and gives a command with it at once."""

    def __init__(self, stage, client, revoked):
        self.client, self.revoked = client, revoked
        self._names = (f"{stage.run}-leaver{number}" for number in itertools.count())
        self._issued = None

    def step(self):
        if self._issued is None:
            return self.issue()
        name, path = self._issued["name"], f"/v1/tokens/{self._issued['id']}"
        if self.client.call({"op": "revoke", "caller": "operator", "name": name}, "DELETE", path)["status"] == 200:
            self.revoked.append((time.monotonic(), name))
            command = {"op": "late_command", "caller": name, "misuse": "revoked"}
            self.client.call(command, "PUT", f"/v1/quotas/{name}", {}, {"Hopwire-Seen": "0"}, timeout=1.0)
            self._issued = None
        time.sleep(0.1)

    def issue(self):
        application = {"role": self.client.random.choice(["auditor", "operator"]), "names": [next(self._names)]}
        event = self.client.call({"caller": "operator"}, "POST", "/v1/tokens", application)
        if event["status"] == 200:
            (self._issued,) = event["body"]["tokens"]
            self.client.tokens[self._issued["name"]] = self._issued["token"]
            for _ in range(4):
                self.client.call({"caller": self._issued["name"]}, "GET", "/v1/now", timeout=0.3)
        time.sleep(0.7)


class Leaver:
    """Uses the tokens whose ten seconds have only just run out, and now and then any other."""

    def __init__(self, client, revoked):
        self.client, self.revoked = client, revoked

    def step(self):
        random = self.client.random
        overdue = [name for when, name in self.revoked if when + 10 < time.monotonic()][-1:]
        names = overdue if overdue and random.random() < 0.7 else [name for _, name in self.revoked]
        if names:
            # The owner of an id needs no other node, so even one that is cut off could answer it.
            path = random.choice(["/v1/objects/cell:any/owner", "/v1/now"])
            self.client.read("leaver", path, random.choice(names), timeout=0.3, misuse="revoked")
        time.sleep(0.02)
