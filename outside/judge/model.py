"""What witness/index.ts does when it runs alone, against one state."""

import json
from dataclasses import dataclass, field
from itertools import chain, repeat

MODULUS = 1_000_000_007


@dataclass
class Ending:
    """`writes` maps each changed object to its fields afterwards, or to None if it is destroyed."""

    outcome: str
    result: object = None
    code: str = None
    message: str = None  # Only where the program chose it.
    writes: dict = field(default_factory=dict)

    def matches(self, answer):
        if answer["outcome"] != self.outcome:
            return False
        if self.outcome == "committed":
            return answer["result"] == self.result
        return answer["code"] == self.code and self.message in (None, answer["message"])


class Refusal(Exception):
    pass


def mix(value, other):
    return (value * 31 + other + 1) % MODULUS


def run(request, history_id, histories):
    """Runs the request against the state just before `history_id`."""
    transaction = Transaction(request.object, request, history_id, histories)
    try:
        if request.message != "open":
            firm = transaction.get(request.object)["firm"]
            if request.caller not in ("operator", firm):
                raise Refusal("not_found", None)
        result = getattr(transaction, request.message)(**request.arguments)
    except Refusal as refusal:
        return Ending("refused", None, *refusal.args)
    return Ending("committed", result, writes=transaction.writes)


def deliver(letter, history_id, histories):
    """Gives what delivering the letter at `history_id` writes."""
    transaction = Transaction(letter.post.arguments["to"], letter.post, history_id, histories)
    try:
        transaction.write_or_refuse(letter.salt)
    except Refusal as refusal:
        return {letter.id: {**transaction.get(letter.id), "refused": refusal.args[0]}}
    return {**transaction.writes, letter.id: None}


def foreseeable(object, fields):
    """The fields, less those of a letter that depend on the time and on the version."""
    if fields is None or not object.startswith("letter:"):
        return fields
    kept = {name: fields[name] for name in ("member", "sender", "target", "refused")}
    return {**kept, "salt": json.loads(fields["arguments"])["salt"]}


class Transaction:
    def __init__(self, this, request, history_id, histories):
        self.this, self.caller = this, request.caller
        self.reported = request.answer.get("result")  # For letters' ids and versions, which are the host's choice.
        self.history_id, self.histories, self.writes = history_id, histories, {}

    def open(self, firm, cap, balance):
        self.create(self.this, firm, cap, balance)

    def move(self, cells, amounts):
        for cell, amount in zip(cells, amounts):
            self.try_add(cell, amount, cell)
        return self.caller

    def stir(self, cells, salt):
        carried = salt
        for cell in cells:
            carried = mix(carried, self.get(cell)["value"])
            self.write(cell, carried)
        self.write(self.this, mix(carried, self.get(self.this)["value"]))
        if carried % 11 == 0:
            raise Refusal("unlucky", str(carried))
        if carried % 13 == 0:
            raise Refusal("trapped", None)
        return carried

    def copy(self, cells):
        return self.keep(self.look(cells))

    def look(self, cells):
        return noted(self.find(cell) for cell in cells)

    def recall(self, cells, at):
        return self.keep(noted(self.histories[cell].fields_at(at) for cell in cells))

    def spawn(self, child, amount):
        parent = self.get(self.this)
        self.create(child, parent["firm"], parent["cap"], amount)
        self.try_add(self.this, -amount, None)

    def absorb(self, child):
        amount = self.get(child)["balance"]
        self.writes[child] = None
        self.change(self.this, balance=self.get(self.this)["balance"] + amount)
        return amount

    def sign(self, cells):
        return self.reported

    def post(self, to, salts, delay):
        self.write_or_refuse(salts[0])
        letters = [letter for _, letter in zip(salts, chain(self.reported or [], repeat("letter:missing")))]
        for letter, salt in zip(letters, salts):
            fields = {"member": self.caller, "sender": self.this, "target": to, "refused": "", "salt": salt}
            self.writes[letter] = fields
            if delay:
                self.change(self.this, timer=letter)
        return letters

    def cancel(self):
        timer = self.get(self.this)["timer"]
        letter = timer and self.find(timer)
        if not letter or letter["refused"]:
            return False
        self.writes[timer] = None
        return True

    def write_or_refuse(self, salt):
        value = mix(self.get(self.this)["value"], salt)
        self.write(self.this, value)
        if value % 11 == 0:
            raise Refusal("unlucky", str(value))

    def touch(self):
        self.write(self.this, self.get(self.this)["value"])
        return self.caller

    def keep(self, seen):
        value = self.get(self.this)["value"]
        for other in seen:
            value = mix(value, other)
        self.write(self.this, value)
        return seen

    def find(self, cell):
        if cell in self.writes:
            return self.writes[cell]
        entry = self.histories[cell].entry_before(self.history_id)
        return entry and foreseeable(cell, entry["fields"])

    def get(self, cell):
        if (fields := self.find(cell)) is None:
            raise Refusal("not_found", None)
        return fields

    def create(self, cell, firm, cap, balance):
        if entry := self.histories[cell].entry_before(self.history_id):
            raise Refusal("already_exists" if entry["fields"] else "destroyed", None)
        self.writes[cell] = {"firm": firm, "cap": cap, "value": 0, "writes": 0, "balance": balance, "timer": None}

    def change(self, cell, **fields):
        self.writes[cell] = {**self.get(cell), **fields}

    def write(self, cell, value):
        self.change(cell, value=value, writes=self.get(cell)["writes"] + 1)

    def try_add(self, cell, amount, message):
        fields = self.get(cell)
        if not 0 <= fields["balance"] + amount <= fields["cap"]:
            raise Refusal("out_of_bounds", message)
        self.change(cell, balance=fields["balance"] + amount)


def noted(states):
    return [fields[name] if fields else -1 for fields in states for name in ("value", "balance")]
