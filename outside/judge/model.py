"""What witness/index.ts does when it runs alone, against one state."""

from dataclasses import dataclass, field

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
    transaction = Transaction(request, history_id, histories)
    try:
        if request.message != "open":
            firm = transaction.get(request.object)["firm"]
            if request.caller not in ("operator", firm):
                raise Refusal("not_found", None)
        result = getattr(transaction, request.message)(**request.arguments)
    except Refusal as refusal:
        return Ending("refused", None, *refusal.args)
    return Ending("committed", result, writes=transaction.writes)


class Transaction:
    def __init__(self, request, history_id, histories):
        self.this, self.caller = request.object, request.caller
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
        return entry and entry["fields"]

    def get(self, cell):
        if (fields := self.find(cell)) is None:
            raise Refusal("not_found", None)
        return fields

    def create(self, cell, firm, cap, balance):
        if entry := self.histories[cell].entry_before(self.history_id):
            raise Refusal("already_exists" if entry["fields"] else "destroyed", None)
        self.writes[cell] = {"firm": firm, "cap": cap, "value": 0, "writes": 0, "balance": balance}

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
