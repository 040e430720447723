"""What program/index.ts does when its transactions run one at a time."""

import bisect
import collections

(
    READ,
    PEEK,
    TICKET,
    ADD,
    TRY_ADD,
    MUST_ADD,
    CREATE,
    FLIP,
    NOW,
    PAST,
    ALL,
    REFUSE,
    CHASE,
    SET,
    SEND,
    SEND_AT,
    CANCEL,
    GIVE,
    PAD,
    BURN,
) = range(20)
BLANK = dict(firm="", n=0, pad="", timer=None, t=0)


def millis(history_id):
    return int(history_id[:16], 16) // 10**6


def made_up(cut):
    return bool(cut) and cut.endswith("e" * 16)


def weigh(cell):
    return 1 + cell["n"] * 100003 + cell["t"] if cell else 0


class Refusal(Exception):
    pass


class World:
    """Every object's history. An entry is as the API shows it."""

    def __init__(self):
        self.ids, self.entries = collections.defaultdict(list), collections.defaultdict(list)

    def upto(self, name, cut):
        return bisect.bisect_right(self.ids.get(name, ()), cut)

    def state(self, name, cut="g"):
        count = self.upto(name, cut)
        return self.entries[name][count - 1]["fields"] if count else None

    def append(self, name, entry):
        self.ids[name].append(entry["history_id"])
        self.entries[name].append(entry)


class Run:
    """One transaction. The cluster names its letters, and may say that a made-up cut came `too_soon`."""

    def __init__(self, world, history_id, version, letter_ids, too_soon):
        self.id, self.too_soon = history_id, too_soon
        self.world, self.now, self.version, self.letter_ids = world, millis(history_id), version, list(letter_ids)
        self.open, self.letters = {}, {}

    def find(self, name):
        if name not in self.open:
            state = self.world.state(name)
            self.open[name] = state and dict(state)
        return self.open[name]

    def get(self, name):
        if not self.find(name):
            raise Refusal("not_found")
        return self.open[name]

    def create(self, name):
        if self.find(name) or self.world.ids.get(name):
            raise Refusal("already_exists" if self.find(name) else "destroyed")
        self.open[name] = dict(BLANK)
        return self.open[name]

    def changes(self):
        return {name: state for name, state in self.open.items() if state != self.world.state(name)}

    def call(self, target, message, args, caller):
        if message == "open":
            return self.create(target).update(firm=args["firm"])
        if message == "start":
            return self.open.update({target: dict(n=0)})
        if message == "take":
            return [self.ticket(self.get(name), args["states"]) for name in (target, *args["others"])]
        this = self.get(target)
        if message == "mine":
            if caller not in ("operator", this["firm"]):
                raise Refusal("not_found")
            this["n"] += 1
            return caller
        if message == "hear":
            if args["tag"] % 7 == 6:
                raise Refusal("deaf")
            this.update({"n": (this["n"] * 31 + args["tag"]) % 1009} if args["tag"] % 2 else {"t": this["t"] + 1})
            return self.version
        if message == "rare":
            return self.ticket(this, 2**63)
        if message == "swap":
            this["n"] = args["a"] * 1000 + args["b"]
            return this["n"]
        out, steps, refs = [], args["steps"], args["refs"]
        for i in range(0, len(steps), 4):
            out.append(
                self.step(this, refs, steps[i], refs[steps[i + 1]], steps[i + 2], steps[i + 3], args["at"], sum(out))
                or 0
            )
        return [self.version, *out, self.version]

    def ticket(self, cell, states):
        was, cell["n"] = cell["n"], (cell["n"] + 1) % states
        return was

    def step(self, this, refs, op, ref, a, b, at, total):
        if op == READ:
            return weigh(self.find(ref))
        if op == PEEK:
            return self.get(ref)["n"]
        if op in (TICKET, CHASE):
            return self.ticket(self.get(ref if op == TICKET else refs[total % len(refs)]), a)
        if op in (ADD, TRY_ADD, MUST_ADD):
            fits = op == ADD or 0 <= self.get(ref)["t"] + a <= b
            self.get(ref)["t"] += a * fits
            if op == MUST_ADD and not fits:
                raise Refusal("bounds")
            return int(fits and op == TRY_ADD)
        if op == CREATE:
            self.create(ref)["firm"] = f"m{a}"
        if op == FLIP:
            self.open[ref] = None if self.find(ref) else self.create(ref)
        if op == NOW:
            return self.now
        if (op == PAST or op == ALL and b) and (at >= self.id or self.too_soon and made_up(at)):
            raise Refusal("future_identifier")
        if op == PAST:
            return weigh(self.world.state(ref, at))
        if op == ALL:
            result = 0
            for each in refs:
                result = (result * 31 + 1 + weigh(self.world.state(each, at) if b else self.find(each))) % 1000000007
            return result
        if op == REFUSE and total % a == 0:
            raise Refusal("trapped" if b else "unlucky")
        if op == SET:
            self.get(ref)["n"] = total % a
        if op in (SEND, SEND_AT):
            name = self.letter_ids.pop(0) if self.letter_ids else f"a letter that is missing {len(self.letters)}"
            self.letters[name] = dict(target=ref, arguments='{"tag":%d}' % a, due=self.now + b if op == SEND_AT else -1)
            if op == SEND_AT:
                this["timer"] = name
        if op == CANCEL and this["timer"] and self.find(this["timer"]) and not self.find(this["timer"])["refused"]:
            self.open[this["timer"]] = None
            return 1
        if op == GIVE:
            self.get(ref)["firm"] = f"m{a}"
        if op == PAD:
            self.get(ref)["pad"] = str(b) * a
        if op == BURN:
            return pow(3, a, 1000003)
