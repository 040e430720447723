"""The load: transactions of every shape, with their resends, and reads."""

import asyncio

from ..judge.model import (
    ADD,
    ALL,
    CANCEL,
    CHASE,
    FLIP,
    GIVE,
    MUST_ADD,
    NOW,
    PAD,
    PAST,
    PEEK,
    READ,
    REFUSE,
    SEND,
    SEND_AT,
    SET,
    TICKET,
    TRY_ADD,
)
from .caller import COLD, MEMBERS, RETENTION, STATES, script
from .cluster import clock


class Load:
    def cut(self):
        return self.random.choice((self.latest, self.cuts[-1], self.random.choice(self.cuts), self.made_up_cut()))

    def made_up_cut(self):
        """One that the cluster never gave out, a little before or after the present."""
        return (
            f"{int(self.latest[:16], 16) + self.random.randrange(-(10**7), 10 ** self.random.randint(6, 9)):016x}"
            + "e" * 16
        )

    def invent(self):
        random = self.random
        small, tally, cold = (
            lambda name=name, n=n: self.cell(f"{name}{random.randrange(n)}")
            for name, n in (("s", 2), ("t", 2), ("c", COLD))
        )
        brief = lambda: self.cell(f"e{int(clock() * 2)}-{random.randrange(2)}")
        some = lambda: random.choice((small, tally, cold))()
        shape = random.choices(
            "ticket tickets bounds look mixed life open past many post mine swap rare pad".split(),
            (16, 10, 16, 8, 16, 5, 2, 4, 0.5, 4, 2, 2, 2, 1),
        )[0]
        if shape == "open":
            return brief(), "open", dict(firm=random.choice(MEMBERS))
        if shape in ("mine", "rare", "swap"):
            return cold(), shape, dict(a=random.randrange(999), b=random.randrange(999)) if shape == "swap" else {}
        if shape == "many":
            cells = [self.cell(f"c{i}", k) for k in self.controllers for i in range(COLD)]
            steps = [(ALL, cells[0], 1, random.randrange(2))] + [
                (TICKET, cold(), 5) for _ in range(random.choice((0, 0, 1, 40)))
            ]
            return cells[0], "run", script(steps, self.cut(), random.sample(cells, random.randrange(20, len(cells))))
        amount, timer = random.randint(1, 4), self.cell(f"c{random.randrange(3)}")
        step = lambda: random.choice(
            (
                (READ, some()),
                (PEEK, small()),
                (TICKET, small(), 3),
                (TICKET, cold(), 2),
                (ADD, cold(), amount),
                (NOW, cold()),
                (TRY_ADD, tally(), random.randint(-3, 3), 8),
                (REFUSE, cold(), 4, random.randrange(2)),
                (CHASE, small(), 3),
                (SET, some(), 3),
                (PAST, some()),
                (GIVE, cold(), random.randrange(2)),
                (READ, brief()),
            )
        )
        steps = {
            "ticket": lambda: [(TICKET, small(), random.choice((2, 3, 3)))],
            "tickets": lambda: [(TICKET, small(), 3) for _ in range(random.randint(2, 3))],
            "bounds": lambda: [(MUST_ADD, tally(), -amount, 8), (MUST_ADD, tally(), amount, 8)][
                :: random.choice((1, -1))
            ][: random.choice((1, 2, 2))],
            "look": lambda: (
                [(READ, some()) for _ in range(random.randint(1, 4))] + [(NOW, cold())] * (random.random() < 0.3)
            ),
            "mixed": lambda: [step() for _ in range(random.randint(2, 6))],
            "life": lambda: [(READ, brief()), (FLIP, brief())][random.randrange(2) :],
            "past": lambda: [(PAST, some()) for _ in range(3)],
            "post": lambda: [
                (PEEK, timer),
                *random.choice(
                    (
                        [(CANCEL, timer)],
                        [(SEND, random.choice((small, cold, cold, brief))(), random.randrange(999))] * 2,
                        [(SEND_AT, some(), random.randrange(999), random.randrange(3000))],
                    )
                ),
            ],
            "pad": lambda: [(PAD, self.cell("big"), random.randrange(8000), random.randrange(10))],
        }[shape]()
        return steps[0][1] if shape != "mixed" or random.random() < 0.5 else cold(), "run", script(steps, self.cut())

    async def transact(self):
        random, key, began, request = self.random, self.key(), clock(), self.invent()
        who = random.choice(("operator", *MEMBERS))
        ms = lambda: random.choice((5000,) * 8 + (2000, 300, 40))
        send = lambda **more: self.send(*request, key, who=who, ms=ms(), gathered=random.random() < 0.3, **more)
        for _ in range(5):
            tries = await asyncio.gather(*(send() for _ in range(random.choice((1,) * 8 + (2, 3)))))
            if any(t["status"] in (200, 422) for t in tries):
                break
            if random.random() < 0.25 or clock() - began > 30 or not await self.rest(random.random()):
                return
        else:
            return
        if random.random() < 0.05:
            await self.call(
                "receipt", "GET", f"/v1/objects/{request[0]}/requests/{key}", who=who, object=request[0], key=key
            )
        if random.random() < 0.02:
            await self.send(request[0], "swap", dict(a=-1, b=-1), key, who=who, altered=True)
        if random.random() < (0.08 if request[1] in ("run", "open") else 0.6):
            wait = random.choice((0, random.random() * 8, began + RETENTION - 3 - clock()))
            if await self.rest(wait) and clock() - began < RETENTION - 2:
                await send(blanks=random.choice(("", "  ")))

    async def queue_up(self):
        """Many take a ticket at once from counters of few states, which nothing else touches."""
        states, node = self.random.choice(STATES), self.random.choice((None, self.node()))
        counters = [f"counter:of{states}@{home}" for home in self.random.sample(self.plan.homes, 2)]
        for _ in range(self.random.choice((3, 5, 8, 20))):
            first, *others = self.random.sample(counters, self.random.choice((1, 1, 2)))
            self.spawn(self.send(first, "take", dict(others=others, states=states), self.key(), node=node))
            await asyncio.sleep(self.random.choice((0, 0, 0.003)))

    async def reuse_key(self):
        """The same few keys all through the run, so that they are sent just as they expire, and used anew."""
        number = self.random.randrange(min(100, int(clock() - self.cluster.zero)))
        target = self.cell(f"c{number % COLD}", number % len(self.controllers))
        args = lambda: script(
            [(ADD, target, self.random.choice((1, 1, 1, 2)))] + [(TICKET, self.cell("s1", 0), 3)] * (number % 2)
        )
        await asyncio.gather(
            *(
                self.send(target, "run", args(), f"again-{number}", altered=True)
                for _ in range(self.random.randint(1, 3))
            )
        )

    async def read(self):
        random = self.random
        target = self.cell(
            random.choice(
                (
                    f"s{random.randrange(2)}",
                    f"t{random.randrange(2)}",
                    f"c{random.randrange(COLD)}",
                    f"e{int(clock() * 2)}-0",
                )
            )
        )
        at, who, what = (
            random.choice((None, None, self.cut())),
            random.choice(("operator", "auditor", *MEMBERS)),
            random.random(),
        )
        query = f"&at={at}" if at else ""
        if what < 0.8:
            await self.get(target, at, who=who)
        elif what < 0.9:
            after = random.choice((0, random.randrange(50), random.randrange(2000)))
            await self.call(
                "history",
                "GET",
                f"/v1/objects/{target}/history?after={after}&limit=8{query}",
                who=who,
                object=target,
                at=at,
                after=after,
            )
        elif what < 0.98:
            await self.call("now", "GET", "/v1/now", who=who)
        else:
            await self.call(
                "list",
                "GET",
                f"/v1/kinds/cell/objects?after={target}&limit=30{query}",
                who="auditor",
                after=target,
                at=at,
            )
