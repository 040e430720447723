"""A member's client: it sends transactions, resends them well and badly, and reads its writes."""

import itertools
import threading
import time

from .client import Client
from .stage import request

SETTLED = (200, 422)


class Sender:
    """`cuts` and `answered` are shared by the threads of a process, and only ever grow."""

    def __init__(self, name, stage, client, cuts, answered):
        self.stage, self.client, self.random = stage, client, client.random
        self.cuts, self.answered = cuts, answered
        self._keys = (f"{name}-{number}" for number in itertools.count())
        self._purses = list(stage.purses)
        self._twin = Client(client.nodes, client.tokens, client.recorder, client.random)
        self._mix = {
            self.pay: 20, self.use_pots: 25, self.stir: 14, self.copy: 8, self.look: 8,
            self.recall: 7, self.spawn: 5, self.absorb: 4, self.post: 6, self.cancel: 4, self.sign: 3,
        }  # fmt: skip

    def step(self):
        if self.answered and self.random.random() < 0.12:
            self.random.choice([self.resend, self.resend, self.reuse_key, self.borrow_key])()
            return
        purse = self.random.choice(self._purses)
        (draw,) = self.random.choices(list(self._mix), list(self._mix.values()))
        message, arguments = draw(purse)
        self.settle(request(self.stage.purses[purse], purse, message, next(self._keys), **arguments))

    def settle(self, sent):
        """Some requests are given up, so that what an abort or silence left behind is not covered over."""
        for _ in range(self.random.choice([1, 1, 3, 8])):
            event = self.send_rudely(sent)
            if event["status"] in SETTLED:
                self.cuts.append(event["body"]["history_id"])
                self.answered.append(sent)
                return self.read_back(sent)
            time.sleep(0.02)

    def send_rudely(self, sent):
        manner = self.random.random()
        if manner < 0.03:
            return self.client.send(sent, timeout=self.random.uniform(0.001, 0.05))
        if manner < 0.08:
            return self.client.send(sent, deadline_ms=self.random.choice([1, 5, 20, 80, 200]))
        if manner < 0.14:
            twin = threading.Thread(target=self._twin.send, args=[sent])
            twin.start()
            event = self.client.send(sent)
            twin.join()
            return event
        deadline_ms = self.random.choice([600, 2000, 2500])
        if manner < 0.29:
            company = [self.companion(sent) for _ in range(self.random.randint(1, 3))]
            return self.client.send_together([sent, *company], deadline_ms)[0]
        return self.client.send(sent, deadline_ms=deadline_ms)

    def companion(self, sent: dict) -> dict:
        """What shares a request with `sent`: the same send again, an earlier one, or any firm's new payment."""
        kind = self.random.random()
        if kind < 0.2:
            return sent
        if kind < 0.4 and self.answered:
            return recent_or_old(self.answered, self.random)
        purse = self.random.choice(self._purses)
        message, arguments = self.pay(purse)
        return request(self.stage.purses[purse], purse, message, next(self._keys), **arguments)

    def read_back(self, sent):
        """The moment after an answer is when another node is most likely to be behind."""
        arguments, manner = sent["arguments"], self.random.random()
        if "child" in arguments:
            self.client.get(arguments["child"])
        elif manner < 0.2:
            self.client.get(self.random.choice(arguments.get("cells") or [sent["object"]]))
        elif manner < 0.3:
            self.client.get(sent["object"], caller=sent["caller"])
        elif manner < 0.35:
            self.client.receipt(sent)

    def pay(self, purse):
        payees = self.others(purse, self.random.randint(1, 4))
        amounts = [self.random.randint(1, 9) for _ in payees]
        return "move", {"cells": [*payees, purse], "amounts": [*amounts, -sum(amounts)]}

    def use_pots(self, purse):
        pots = self.random.sample(self.stage.pots, self.random.choice([1, 1, 2]))
        amounts = [self.random.choice([-1, 1]) * self.random.randint(1, 6) for _ in pots]
        legs = [(cell, amount) for cell, amount in zip([*pots, purse], [*amounts, -sum(amounts)]) if amount]
        self.random.shuffle(legs)
        return "move", {"cells": [cell for cell, _ in legs], "amounts": [amount for _, amount in legs]}

    def stir(self, purse):
        hot = self.stage.pots if self.random.random() < 0.1 else self.stage.dials
        cells = self.random.sample(hot, self.random.choice([1, 1, 2])) + self.others(purse, self.random.randint(0, 2))
        if self.random.random() < 0.3:
            self.random.shuffle(cells)
        return "stir", {"cells": cells, "salt": self.random.randrange(10**9)}

    def copy(self, purse):
        return "copy", {"cells": self.others(purse, 3) + self.lively(self.random.randint(0, 1))}

    def look(self, purse):
        return "look", {"cells": self.others(purse, 2) + self.lively(2)}

    def recall(self, purse):
        return "recall", {"cells": [purse] + self.lively(3), "at": recent_or_old(self.cuts, self.random)}

    def spawn(self, _purse):
        return "spawn", {"child": self.stage.slip(self.random), "amount": self.random.randint(1, 5)}

    def absorb(self, _purse):
        return "absorb", {"child": self.stage.slip(self.random)}

    def post(self, purse):
        """Most letters go to the sender's one neighbour, so that they queue behind each other."""
        neighbour = self._purses[self._purses.index(purse) - 1]
        to = self.lively(1)[0] if self.random.random() < 0.3 else neighbour
        salts = [self.random.randrange(10**9) for _ in range(self.random.randint(1, 3))]
        return "post", {"to": to, "salts": salts, "delay": self.random.choice([0, 0, 0, 50, 500, 2000])}

    def cancel(self, _purse):
        return "cancel", {}

    def sign(self, purse):
        return "sign", {"cells": self.others(purse, 4)}

    def resend(self):
        self.client.send(recent_or_old(self.answered, self.random))

    def reuse_key(self):
        sent = recent_or_old(self.answered, self.random)
        other = {"message": "copy", "arguments": {"cells": [sent["object"]]}, "misuse": "reused_key"}
        self.client.send({**sent, **other})

    def borrow_key(self):
        """Another caller's key is only a string: the same one must start a transaction of its own."""
        sent = recent_or_old(self.answered, self.random)
        self.client.send(request("operator", sent["object"], "touch", sent["key"]))

    def others(self, purse, count):
        return [other for other in self.random.sample(self._purses, count + 1) if other != purse][:count]

    def lively(self, count):
        return self.random.sample([*self.stage.pots, *self.stage.dials, self.stage.slip(self.random)], count)


class Specialist(Sender):
    """Keeps to one kind of transaction, so that the others' waits do not thin it out."""

    def __init__(self, trade, *rest):
        super().__init__(*rest)
        self._draw = getattr(self, trade)

    def step(self):
        purse = self.random.choice(self._purses)
        message, arguments = self._draw(purse)
        # A crowd trades as the operator, so it is the operator who is turned away first.
        caller = "operator" if self.random.random() < 0.25 else self.stage.purses[purse]
        self.settle(request(caller, purse, message, next(self._keys), **arguments))

    def shift(self, _purse):
        """Adds to two tills, and takes from the third."""
        amounts = [self.random.randint(1, 9), self.random.randint(1, 9)]
        return "move", {"cells": self.random.sample(self.stage.tills, 3), "amounts": [*amounts, -sum(amounts)]}

    def survey(self, _purse):
        """Reads the exact values of tallies that are being added to. Seldom, it also writes."""
        tallies = self.stage.tills if self.random.random() < 0.8 else self.stage.pots
        message = "look" if self.random.random() < 0.95 else "copy"
        return message, {"cells": self.random.sample(tallies, self.random.randint(1, 3))}

    def tangle(self, _purse):
        """Rewrites two hot objects on different controllers, in either order."""
        return "stir", {"cells": self.random.sample(self.stage.dials, 2), "salt": self.random.randrange(10**9)}


def recent_or_old(items, random):
    return random.choice(items[-5:] if random.random() < 0.6 else items)
