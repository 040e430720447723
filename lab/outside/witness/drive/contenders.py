"""Clients whose transactions are sure to meet, each in one of the shapes of docs/contention.md."""

import time

from .sender import SETTLED, Specialist, recent_or_old
from .stage import request


class Contender(Specialist):
    def step(self):
        if self.answered and self.random.random() < 0.1:
            return self.resend()
        super().step()

    def turn(self, _purse):
        knobs = self.random.sample(self.stage.knobs, self.random.randint(1, 3))
        knobs += self.random.sample(self.stage.grains, self.random.randint(0, 2))
        return "turn", {"knobs": knobs, "salt": self.random.randrange(10**9)}

    def queue(self, _purse):
        """Takers keep up, so that lines are often empty."""
        line, naming = self.random.choice(list(self.stage.lines.items()))
        (message,) = self.random.choices(["push", "take", "walk"], [10, 7, 3])
        if message == "push":
            return message, {"line": line, **naming, "salt": self.random.randrange(10**9)}
        return message, {"line": line, "most": self.random.randint(1, 3)}

    def tell_time(self, purse):
        cells = self.random.sample([*self.stage.dials, *self.others(purse, 2)], self.random.randint(0, 2))
        if self.random.random() < 0.3:
            return "peek", {"cells": cells}
        return "stamp", {"cells": cells, "prefix": self.random.choice(["", f"{self.stage.run}-at-"])}

    def sweep(self, _purse):
        time.sleep(0.4)  # Each fills kilobytes of the record.
        knobs = self.stage.grains + self.random.sample(self.stage.knobs, self.random.randint(0, 3))
        self.random.shuffle(knobs)
        if self.random.random() < 0.25:
            return "resweep", {"knobs": knobs, "at": recent_or_old(self.cuts, self.random)}
        return "sweep", {"knobs": knobs, "together": self.random.random() < 0.7, "stride": self.random.choice([0, 40])}

    def write_to_dials(self, purse):
        time.sleep(0.15)  # Nothing holds back deliveries, so they must not pile up.
        message, arguments = self.post(purse)
        return message, {**arguments, "to": self.random.choice(self.stage.dials)}


class Toucher(Contender):
    """Rewrites one small object and nothing else, so that only its three states tell transactions apart."""

    def __init__(self, *rest):
        super().__init__("turn", *rest)

    def step(self):
        self.settle(request("operator", self.random.choice(self.stage.knobs), "touch", next(self._keys)))


class Weigher(Contender):
    """Sends the one message that deployments change, and resends it under whichever version follows."""

    def __init__(self, *rest):
        super().__init__("turn", *rest)
        self._sent = []

    def step(self):
        time.sleep(0.02)
        if self._sent and self.random.random() < 0.5:
            sent = self.random.choice(self._sent[-200:])
            return self.client.send(sent, blanks=self.random.choice(["", " ", "\t"]))
        purse = self.random.choice(self._purses)
        north, south = self.random.sample(range(10**9), 2)
        arguments = {"north": north, "south": south, "cells": self.lively(self.random.randint(0, 1))}
        sent = request(self.stage.purses[purse], purse, "weigh", next(self._keys), **arguments)
        self._sent.append(sent)
        if self.send_rudely(sent)["status"] in SETTLED:
            self.client.receipt(sent, blanks=self.random.choice(["", " "]))


class Glutton:
    """Asks for more fuel than its quota allows."""

    def __init__(self, stage, client):
        self.stage, self.client, self._sent, self._answered = stage, client, 0, []

    def step(self):
        time.sleep(0.03)
        if self._answered and self.client.random.random() < 0.3:
            return self.client.send(self.client.random.choice(self._answered))
        self._sent += 1
        arguments = {"knobs": self.stage.grains[:30], "together": True, "stride": 10}
        sent = request(self.stage.glutton, self.stage.id("trough"), "sweep", f"glutton-{self._sent}", **arguments)
        if self.client.send(sent)["status"] in SETTLED:
            self._answered.append(sent)
