"""Light requests, whose time and errors are judged, and the flood that they must survive."""

import asyncio

from ..judge.model import (
    ADD,
    BURN,
    NOW,
    PEEK,
    SEND,
    TICKET,
)
from .caller import script

PROBES = ("solo", "pair", "get", "now", "letter", "hot", "shared", "get_shared")


class Probes:
    async def probe(self):
        random = self.random
        probe, (k, j) = random.choice(PROBES), random.sample(self.controllers, 2)
        more = dict(probe=probe, needs=[f"c{k}", f"c{j}"][: 2 if probe in ("pair", "letter") else 1], who="prober")
        solo, inbox = self.cell("solo", k), self.cell(f"inbox{random.randrange(8)}", j)
        if probe.startswith("get"):
            return await self.get(solo if probe == "get" else self.cell("s0", k), **{**more, "who": "auditor"})
        steps = dict(
            solo=[(ADD, solo, 1)],
            pair=[(ADD, solo, 1), (ADD, self.cell("solo", j), 1)],
            now=[(NOW, self.cell("clock", k))],
            letter=[(PEEK, self.cell("mail", k)), (SEND, inbox, 0)],
            hot=[(TICKET, self.cell("hot", k), 3)],
            shared=[(TICKET, self.cell("s0", k), 3)],
        )[probe]
        await asyncio.gather(
            *(
                self.send(steps[0][1], "run", script(steps), self.key(), **more)
                for _ in range(2 if probe == "hot" else 1)
            )
        )

    async def flood(self):
        target = self.cell("flood", self.plan.flooded.value)
        await self.send(target, "run", script([(BURN, target, 100000), (ADD, target, 1)]), self.key(), who="flooder")
