"""What program/index.ts does when it runs alone, against one state."""

import json
import re
from dataclasses import dataclass, field
from functools import reduce
from itertools import chain, repeat

MODULUS = 1_000_000_007
MISDATED = ("id_too_old", "id_too_far_ahead")
EDITIONS = ("plain", "swapped", "invalid_arguments", "unknown_message", "forbidden")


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


def edition(version):
    """How the version declares `weigh`, or the code with which it rejects a member's."""
    return EDITIONS[version % len(EDITIONS)]


def milliseconds(history_id):
    return int(history_id[:16], 16) // 1_000_000


def date_of(object):
    dated = re.match(r"\w+:~(\d+)-", object)
    return dated and int(dated[1])


def run(request, history_id, histories):
    """Runs the request against the state just before `history_id`."""
    transaction = Transaction(request.object, request, history_id, histories)
    try:
        if request.message != "open":
            firm = transaction.get(request.object).get("firm")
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
        self.code = request.answer.get("code")  # No record shows when a request came. `dated_ids` bounds that.
        self.history_id, self.histories, self.writes = history_id, histories, {}

    def open(self, **cell):
        if cell:
            self.create(self.this, **cell)
        else:
            self.make(self.this, pushed=0, touches=0, head=None, tail=None)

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
        member = "" if self.caller == "operator" else self.caller
        for letter, salt in zip(letters, salts):
            fields = {"member": member, "sender": self.this, "target": to, "refused": "", "salt": salt}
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

    def turn(self, knobs, salt):
        seen, carried = [], salt
        for knob in knobs:
            seen.append(self.turn_knob(knob, carried))
            carried = mix(carried, seen[-1])
        return self.keep(seen)

    def turn_knob(self, knob, by):
        before = self.get(knob)["value"]
        if by % 3:
            self.change(knob, value=(before + by) % 3)
        return before

    def sweep(self, knobs, together, stride):
        carried = 0
        for index, knob in enumerate(knobs):
            carried = mix(carried, self.turn_knob(knob, carried if stride and index % stride == 0 else 0))
        return carried

    def resweep(self, knobs, at):
        states = (self.histories[knob].fields_at(at) for knob in knobs)
        return reduce(mix, (fields["value"] if fields else -1 for fields in states), 0)

    def sow(self, knobs):
        for knob in knobs:
            self.make(knob, value=0)

    def push(self, line, prefix, suffix, salt):
        queue = self.get(line)
        newest = f"link:{prefix}{queue['pushed']}{suffix}"
        self.make(newest, salt=salt, payee=self.this, next=None)
        if queue["tail"]:
            self.change(queue["tail"], next=newest)
        self.change(line, head=queue["head"] or newest, tail=newest, pushed=queue["pushed"] + 1)
        return queue["pushed"]

    def take(self, line, most):
        salts = []
        if not self.get(line)["head"]:
            raise Refusal("empty", None)
        while len(salts) < most and (oldest := self.get(line)["head"]):
            link = self.get(oldest)
            self.keep([link["salt"]], link["payee"])
            salts.append(link["salt"])
            self.change(line, head=link["next"], tail=link["next"] and self.get(line)["tail"])
            self.writes[oldest] = None
        return salts

    def walk(self, line, most):
        salts, link = [], self.get(line)["head"]
        while len(salts) < most and link:
            salts.append(self.get(link)["salt"])
            link = self.get(link)["next"]
        return salts

    def stamp(self, cells, prefix):
        seen = self.peek(cells)
        if prefix:
            self.make(f"link:{prefix}{seen[0]}", salt=seen[0], payee=self.this, next=None)
        for cell in cells:
            self.keep(seen, cell)
        if seen[0] % 11 == 0:
            raise Refusal("unlucky", str(seen[0]))
        return self.keep(seen)

    def peek(self, cells):
        return [milliseconds(self.history_id), *self.look(cells)]

    def weigh(self, north, south, cells):
        version = self.reported[0] if self.reported else 0
        seen = [south, north] if edition(version) == "swapped" else [north, south]
        for cell in cells:
            self.keep(seen, cell)
        return [version, *self.keep(seen)]

    def touch(self):
        if self.this.startswith("knob:"):
            return self.turn_knob(self.this, 1)
        if self.this.startswith("line:"):
            return self.change(self.this, touches=self.get(self.this)["touches"] + 1)
        self.write(self.this, self.get(self.this)["value"])
        return self.caller

    def keep(self, seen, cell=None):
        cell = cell or self.this
        self.write(cell, reduce(mix, seen, self.get(cell)["value"]))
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
        self.make(cell, firm=firm, cap=cap, value=0, writes=0, balance=balance, timer=None)

    def make(self, object, **fields):
        if date_of(object) and self.code in MISDATED:
            raise Refusal(self.code, None)
        if entry := self.histories[object].entry_before(self.history_id):
            raise Refusal("already_exists" if entry["fields"] else "destroyed", None)
        self.writes[object] = fields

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
