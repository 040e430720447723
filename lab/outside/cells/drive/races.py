"""Requests that are timed to meet a commit, a timer, an expiry or a leap."""

import asyncio

from ..judge.model import (
    ADD,
    CANCEL,
    MUST_ADD,
    REFUSE,
    SEND,
    SEND_AT,
    TICKET,
    TRY_ADD,
)
from .caller import COLD, MEMBERS, script


class Races:
    async def write_then_look(self):
        """One transaction on every controller, watched while it is in flight, and looked for everywhere once it is
        answered.
        """
        random, key, name = self.random, self.key(), f"c{self.random.randrange(3, COLD)}"
        cells = random.sample([self.cell(name, k) for k in self.controllers], len(self.controllers))
        steps = [random.choice(((ADD, cell, 1), (ADD, cell, 1), (TICKET, cell, 1000))) for cell in cells] + [
            (SEND, random.choice(cells), random.randrange(999))
        ] * random.randrange(2)
        receipt = lambda kind: self.call(
            kind, "GET", f"/v1/objects/{cells[0]}/requests/{key}", object=cells[0], key=key
        )

        async def watch():
            await asyncio.sleep(random.random() * random.choice((0.01, 0.2, 1)))
            await asyncio.gather(receipt("early_receipt"), self.get(random.choice(cells)))

        self.spawn(watch())
        sent = await self.send(cells[0], "run", script(steps), key, ms=random.choice((5000, 5000, 5000, 150)))
        if sent["status"] in (200, 422):
            here = sent["answer"]["history_id"]
            await asyncio.gather(
                receipt("receipt"),
                self.get(random.choice(cells)),
                self.get(random.choice(cells), here),
                self.get(random.choice(cells), f"{int(here, 16) - 1:032x}"),
            )
        else:  # never resent: the receipt must agree with the feed
            await self.rest(random.choice((0, 2, 10)))
            await receipt("early_receipt")

    async def held_copy(self):
        """A dated send whose copies come up to 150 s late, or which is resent that late with its doubt.

        It must never run twice.
        """
        random, key, date = self.random, self.key(), self.date
        cells = [self.cell(f"c{random.randrange(3, COLD)}") for _ in range(random.randint(1, 3))]
        args = script([random.choice(((ADD, cell, 1), (ADD, cell, 1), (TICKET, self.cell("s1"), 3))) for cell in cells])
        send = lambda headers: self.send(cells[0], "run", args, key, headers=headers, dated=headers)
        await send(f"\r\nHopwire-Sent-After: {date}")
        for wait in random.uniform(5, 65), random.uniform(0, 25), random.uniform(0, 60):
            if not await self.rest(wait):
                return
            await send(
                random.choice(
                    (
                        f"\r\nHopwire-Sent-After: {date}",
                        f"\r\nHopwire-Sent-After: {self.date}\r\nHopwire-Doubt-After: {date}",
                    )
                )
                if date != "0"
                else "\r\nHopwire-Sent-After: 0"
            )

    async def long_timer(self):
        """Timers that outlast whole faults and many deployments, and are cancelled about when they are due."""
        random = self.random
        holder, ms = self.cell(f"c{random.randrange(3, COLD)}"), random.randrange(5000, 40000)
        await self.send(
            holder,
            "run",
            script([(SEND_AT, self.cell(f"c{random.randrange(COLD)}"), random.randrange(999), ms)]),
            self.key(),
        )
        if random.random() < 0.4 and await self.rest(ms / 1000 - random.random() * 0.5):
            await self.send(holder, "run", script([(CANCEL, holder)]), self.key())

    async def deposits(self):
        """Both members at once into the same bounded tallies, some under keys that are doomed."""
        random = self.random
        tally = self.cell(f"t{random.randrange(2)}")
        for _ in range(random.randint(2, 6)):
            own, key, who = self.cell(f"c{random.randrange(3, COLD)}"), self.key(), random.choice(MEMBERS)
            steps = [(ADD, own, 1), (random.choice((MUST_ADD, TRY_ADD)), tally, random.randint(-4, 4), 8)] + [
                (REFUSE, own, 1, 0)
            ] * (random.random() < 0.2)
            doomed = dict(altered=True) if random.random() < 0.3 else {}
            if doomed:
                key = "again-" + key
                self.spawn(self.send(own, "run", script(steps[:1]), key, who=who, **doomed))
            self.spawn(self.send(own, "run", script(steps), key, who=who, **doomed))
            await asyncio.sleep(random.choice((0, 0.005, 0.03)))

    async def cancelled(self):
        """Hangs up on a send, and perhaps resends it.

        The time limit is recorded as 60 s, which no phase lasts, so that no answer is awaited.
        """
        random, key, request = self.random, self.key(), self.invent()
        who = random.choice(MEMBERS)
        await self.send(*request, key, who=who, ms=60000, hang_up=random.choice((0.001, 0.005, 0.05, 0.3)))
        if random.random() < 0.5:
            await self.send(*request, key, who=who)

    async def pages(self):
        """Reads on through large entries, with a large limit."""
        target, after, at = self.cell("big"), self.random.randrange(20), self.latest
        for _ in range(6):
            page = await self.call(
                "history",
                "GET",
                f"/v1/objects/{target}/history?after={after}&limit=1000&at={at}",
                who="auditor",
                object=target,
                at=at,
                after=after,
                limit=1000,
            )
            if page["status"] != 200 or not page["answer"]["entries"]:
                return
            after += len(page["answer"]["entries"])

    async def open_alone(self):
        """Nothing else ever names this object, so nothing can contend with the send."""
        key = self.key()
        date = self.random.choice(("", f"\r\nHopwire-Sent-After: {self.date}"))
        await self.send(self.cell(f"alone-{key}"), "open", dict(firm=""), key, headers=date, alone=True)
