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
PROBED = ("solo", "s0", "clock", "mail", "hot", *(f"inbox{i}" for i in range(8)))  # The cells, in each home.


def find_owners(cluster, plan):
    """A split may part the cells of one home."""
    cells = [f"cell:{name}@{home}" for home in plan.homes for name in PROBED]
    plan.owners[:] = [cluster.ask("GET", f"/v1/objects/{cell}/owner")["controller"] for cell in cells]


class Probes:
    def owner(self, cell):
        name, home = cell.removeprefix("cell:").split("@")
        return f"c{self.plan.owners[self.plan.homes.index(home) * len(PROBED) + PROBED.index(name)]}"

    async def probe(self):
        random = self.random
        probe, (k, j) = random.choice(PROBES), random.sample(self.controllers, 2)
        more = dict(probe=probe, who="prober")
        solo, inbox = self.cell("solo", k), self.cell(f"inbox{random.randrange(8)}", j)
        if probe.startswith("get"):
            target = solo if probe == "get" else self.cell("s0", k)
            return await self.get(target, probe=probe, needs=[self.owner(target)], who="auditor")
        steps = dict(
            solo=[(ADD, solo, 1)],
            pair=[(ADD, solo, 1), (ADD, self.cell("solo", j), 1)],
            now=[(NOW, self.cell("clock", k))],
            letter=[(PEEK, self.cell("mail", k)), (SEND, inbox, 0)],
            hot=[(TICKET, self.cell("hot", k), 3)],
            shared=[(TICKET, self.cell("s0", k), 3)],
        )[probe]
        more["needs"] = [self.owner(step[1]) for step in steps]
        await asyncio.gather(
            *(
                self.send(steps[0][1], "run", script(steps), self.key(), **more)
                for _ in range(2 if probe == "hot" else 1)
            )
        )

    async def flood(self):
        target = self.cell("flood", self.plan.flooded.value)
        await self.send(target, "run", script([(BURN, target, 100000), (ADD, target, 1)]), self.key(), who="flooder")
