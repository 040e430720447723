"""What operators and auditors do: the feed, deployments, tokens and quotas."""

import asyncio

from ..judge.model import (
    ADD,
    TICKET,
)
from .caller import COLD, checksum, script


class Operators:
    async def follow_feed(self):
        after = self.plan.first_cut
        trim = lambda page: dict(page, transactions=[[t["history_id"], checksum(t)] for t in page["transactions"]])
        while await self.rest(0.2):
            page = await self.call(
                "feed", "GET", f"/v1/feed?after={after}&limit=300", who="auditor", trim=trim, after=after, ms=1000
            )
            if page["status"] == 200:
                after = page["answer"]["next"] if self.random.random() < 0.7 else max(after, self.cuts[-1])

    async def tail_feed(self):
        """The very end of the feed, where transactions are still being decided."""
        trim = lambda page: dict(page, transactions=[[t["history_id"], checksum(t)] for t in page["transactions"]])
        while await self.rest(0.3):
            self.spawn(
                self.call(
                    "feed", "GET", f"/v1/feed?after={self.latest}&limit=100", trim=trim, after=self.latest, ms=1000
                )
            )

    async def replace(self, *request, **more):
        """One try of a command that replaces a setting. Without the catalog's version it is not sent."""
        node = self.node()
        read = await self.call("catalog", "GET", "/v1/catalog", node=node)
        if read["status"] != 200:
            return read
        return await self.call(*request, header=f"Hopwire-Seen: {read['answer']['version']}\r\n", node=node, **more)

    async def deploy(self):
        version = 1
        while await self.rest(0.2 if self.plan.hasty.value else self.random.uniform(2, 8)):
            done = await self.replace(
                "deploy",
                "POST",
                "/v1/programs",
                self.cluster.module(version),
                version=version,
                trim=lambda p: dict(hash=p["hash"]),
            )
            version += done["status"] == 200
            for _ in range(6 * (done["status"] == 200)):  # at once, and anywhere: none may run an older version
                target = self.cell(f"c{self.random.randrange(COLD)}")
                self.spawn(
                    self.send(
                        target,
                        "run",
                        script([(ADD, target, 1), (TICKET, self.cell("s1"), 3)][: self.random.randint(1, 2)]),
                        self.key(),
                    )
                )

    async def churn_token(self):
        who = self.random.choice(("m0", "operator"))
        made = await self.call("issue", "POST", "/v1/tokens", dict(role="member" if who == "m0" else who, names=[who]))
        if made["status"] != 200:
            return
        token = made["answer"]["tokens"][0]
        use = lambda **more: self.random.choice(
            (
                lambda: self.get(self.cell("c0"), who=who, token=token["token"], **more),
                lambda: self.send(self.cell("c9"), "mine", {}, self.key(), who=who, token=token["token"], **more),
            )
        )()
        await asyncio.gather(*(use() for _ in range(4)))
        await self.rest(3 * self.random.random())
        for _ in range(20):
            if (revoked := await self.call("revoke", "DELETE", f"/v1/tokens/{token['id']}"))["status"] == 200:
                break
            if not await self.rest(1):
                return
        else:
            return
        if who == "operator":
            await self.call(
                "issue",
                "POST",
                "/v1/tokens",
                dict(role="auditor", names=["late"]),
                token=token["token"],
                revoked=revoked["t1"],
            )
        await self.rest(10)
        for _ in range(60):
            if not await self.rest(0.3):
                return
            self.spawn(use(revoked=revoked["t1"]))

    async def keepsakes(self):
        """Tokens that are kept, or stay revoked, for the whole run: the directory must lose neither fact."""
        random = self.random
        if random.random() < 0.05:
            made = await self.call("issue", "POST", "/v1/tokens", dict(role="auditor", names=[self.key()]))
            if made["status"] == 200:
                token = made["answer"]["tokens"][0]
                if random.random() < 0.5:
                    self.kept.append(token["token"])
                elif (gone := await self.call("revoke", "DELETE", f"/v1/tokens/{token['id']}"))[
                    "status"
                ] == 200 and await self.rest(10):
                    self.dropped.append((token["token"], gone["t1"]))
        elif random.random() < 0.5 and self.kept:
            await self.call(
                "now", "GET", "/v1/now", who="auditor", token=random.choice(random.choice((self.kept, self.kept[-3:])))
            )
        elif self.dropped:
            token, when = random.choice(random.choice((self.dropped, self.dropped[-3:])))
            await self.call("now", "GET", "/v1/now", who="auditor", token=token, revoked=when)

    async def count_in_quota(self):
        """A counter kept in the directory, as the quota of a member that sends nothing."""
        number = 10**6
        while await self.rest(0.5):
            number += 1
            await self.replace(
                "quota_put",
                "PUT",
                "/v1/quotas/tally",
                dict(fuel_per_second=number),
                number=number,
                trim=lambda _: {},
                ms=2000,
            )
            self.spawn(self.call("quota_get", "GET", "/v1/quotas"))
