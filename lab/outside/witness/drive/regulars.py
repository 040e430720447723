"""Clients for what a reshaped cluster is set to do often: lease objects, and forget dated ids."""

import time

from .contenders import Contender
from .stage import request

TRADES = ["consult"] * 4 + ["amend", "date", "date"]
DATES_PER_SECOND = 3


class Regular(Contender):
    def step(self):
        self.consult() if self._draw == self.consult else super().step()

    def consult(self):
        """Reads rulebooks, which are seldom changed and so get leased. Some write what they saw."""
        desk, other = self.random.sample(self.stage.desks, 2)
        cells = self.random.sample(self.stage.rulebooks, self.random.randint(1, 3))
        cells += self.random.choice([[], [], [other]])
        message = self.random.choice(["look", "look", "copy", "copy", "peek"])
        self.settle(request("operator", desk, message, next(self._keys), cells=cells))

    def amend(self, purse):
        """Rewrites one or two, adds to one, or sends it a letter."""
        time.sleep(self.random.uniform(2, 8))
        books, salt = self.random.sample(self.stage.rulebooks, 2), self.random.randrange(10**9)
        return self.random.choice([
            ("stir", {"cells": books[:1], "salt": salt}),
            ("stir", {"cells": books, "salt": salt}),
            ("move", {"cells": [books[0], purse], "amounts": [1, -1]}),
            ("post", {"to": books[0], "salts": [salt], "delay": 0}),
        ])  # fmt: skip

    def date(self, _purse):
        """Races to create and destroy ids that are fresh, at either edge of the window, and long past it."""
        now, window = int(self.cuts[-1][:16], 16) / 1e9, self.stage.window
        age = self.random.choice([0, 0, window, window, -window, self.random.uniform(0, 8 * window)])
        date = int((now - age + self.random.uniform(-0.7, 0.7)) * DATES_PER_SECOND) * 1000 // DATES_PER_SECOND
        child = f"cell:~{date}-{self.stage.run}-slip"
        if self.random.random() < 0.6:
            return "spawn", {"child": child, "amount": 1}
        return "absorb", {"child": child}
