"""One process of clients.

It writes a line for every request: when it was sent, to which node, and what came back when.
"""

import asyncio
import collections
import gc
import json
import random
import zlib

from .cluster import clock

MEMBERS, COLD, RETENTION, STATES = ("m0", "m1"), 60, 60, (2, 3, 10**6)


def script(steps, at="", refs=()):
    """The arguments of `run`, from steps of (what, object, a, b)."""
    refs = list(dict.fromkeys([*refs, *(step[1] for step in steps)]))
    return dict(
        refs=refs, steps=[x for op, ref, *rest in steps for x in (op, refs.index(ref), *[*rest, 0, 0][:2])], at=at
    )


def checksum(transaction):
    return zlib.crc32(json.dumps(transaction, sort_keys=True).encode())


def as_if_alone(answer: dict) -> tuple[int, dict, str | None]:
    """The status, body and `Retry-After` that an answer of `/v1/sends` stands for."""
    body = {name: value for name, value in answer.items() if name not in ("index", "status", "retry_after", "time")}
    return answer["status"], body, str(answer["retry_after"]) if "retry_after" in answer else None


class Caller:
    def __init__(self, name, cluster, plan, seed):
        self.name, self.cluster, self.plan, self.random, self.tokens = (
            name,
            cluster,
            plan,
            random.Random(f"{seed}{name}"),
            dict(plan.tokens),
        )
        self.file = open(cluster.dir / f"{name}.jsonl", "w")
        self.idle, self.busy, self.tasks, self.keys = collections.defaultdict(list), collections.Counter(), set(), 0
        self.kept, self.dropped, self.date = [], [], "0"
        self.latest, self.cuts, self.controllers = plan.first_cut, [plan.first_cut], range(len(plan.homes))

    def cell(self, name, controller=None):
        return (
            f"cell:{name}@{self.plan.homes[self.random.choice(self.controllers) if controller is None else controller]}"
        )

    def node(self):
        """Any node, sick or well, unless the fault in force asks for some to be left alone."""
        for _ in range(20):
            node = self.random.choice(self.cluster.nodes)
            if not self.plan.shunned[node.index] and self.busy[node] < 300:
                break
        return node

    def key(self):
        self.keys += 1
        return f"{self.name}-{self.keys}"

    def spawn(self, work):
        task = asyncio.ensure_future(work)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)

    def write(self, **fact):
        self.file.write(json.dumps(fact, separators=(",", ":")) + "\n")
        return fact

    async def exchange(self, node, request, link):
        while self.idle[node] and not link:
            reader, writer, since = self.idle[node].pop()
            if reader.at_eof() or reader.exception() or clock() - since > 10:
                writer.close()
            else:
                link += reader, writer
        link += () if link else await asyncio.open_connection(node.address(), 7400)
        reader, writer = link
        writer.write(request)
        first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().strip().split("\r\n")
        headers = dict(line.split(": ", 1) for line in lines)
        self.date = headers.get("hopwire-time", self.date)
        body = await reader.readexactly(int(headers.get("content-length", 0)))
        while (
            "transfer-encoding" in headers
            and len(chunk := await reader.readexactly(int(await reader.readuntil(), 16) + 2)) > 2
        ):
            body += chunk[:-2]
        if headers.get("connection") != "close":
            self.idle[node].append((*link, clock()))
            link.clear()
        return int(first.split()[1]), json.loads(body) if body[:1] == b"{" else {}, headers.get("retry-after")

    async def call(
        self, kind, method, path, body=b"", who="operator", token=None, header="", ms=5000, node=None, trim=None, **more
    ):
        """One try. The status is 0 if there was no answer, and -1 if nothing was sent."""
        node, link, retry, answer = node or self.node(), [], None, {}
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        request = (
            f"{method} {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token or self.tokens[who]}\r\n{header}"
            f"Hopwire-Timeout-Ms: {ms}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
        ).encode() + body
        self.busy[node] += 1
        sent = clock()
        try:
            async with asyncio.timeout(more.get("hang_up", ms / 1000 + 5)):
                status, answer, retry = await self.exchange(node, request, link)
        except (OSError, EOFError, TimeoutError):
            status = 0 if link else -1
        ended, self.busy[node] = clock(), self.busy[node] - 1
        if link:
            link[1].close()
        if path == "/v1/sends" and status == 200:
            status, answer, retry = as_if_alone(*answer["answers"])
        if cut := answer.get("history_id"):
            self.latest = max(self.latest, cut)
            self.cuts += [cut] * (self.random.random() < 0.05)
        return self.write(
            kind=kind,
            node=node.name,
            t0=sent - self.cluster.zero,
            t1=ended - self.cluster.zero,
            ms=ms,
            who=who,
            status=status,
            answer=trim(answer) if trim and status == 200 else answer,
            retry=retry,
            **more,
        )

    def send(self, target, message, args, key, blanks="", headers="", gathered=False, **more):
        path, body = f"/v1/objects/{target}/{message}", args
        if gathered:
            send = dict(object=target, message=message, arguments=args, key=key + blanks)
            path, body = "/v1/sends", dict(sends=[send])
        return self.call(
            "send",
            "POST",
            path,
            body,
            header=f"Idempotency-Key: {key}{blanks}{headers}\r\n",
            object=target,
            message=message,
            args=args,
            key=key,
            **more,
        )

    def get(self, target, at=None, **more):
        return self.call(
            "get", "GET", f"/v1/objects/{target}" + (f"?at={at}" if at else ""), object=target, at=at, **more
        )

    async def steadily(self, rate, work, wanted=lambda: True):
        """Starts `work` so many times a second, whether or not earlier ones have ended."""
        due = clock()
        while not self.plan.stop.value:
            due = max(due + self.random.expovariate(rate), clock() - 0.2)
            if wanted():
                self.spawn(work())
            if due > clock():
                await asyncio.sleep(due - clock())
                if clock() - due > 0.3 and self.name != "flood":
                    self.write(kind="lag", t0=due - self.cluster.zero, t1=clock() - self.cluster.zero)

    async def rest(self, seconds):
        end = clock() + seconds
        while clock() < end and not self.plan.stop.value:
            await asyncio.sleep(min(1, end - clock()))
        return not self.plan.stop.value

    def main(self, *jobs):
        async def everything():
            await asyncio.gather(*(job(self) for job in jobs))
            while self.tasks:
                await asyncio.gather(*self.tasks)

        gc.set_threshold(100000)  # or its pauses look like a busy machine
        asyncio.run(everything())
        self.file.close()
