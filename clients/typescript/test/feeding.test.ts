// Reading the feed side by side, from a node whose suggestions are as awkward as they may be.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { test } from "node:test";

import { Client } from "@hopwire/client";

const PRESENT = 5000;
const PAGE = 20;
/** Quiet spells and bursts take turns. */
const TIMES = Array.from({ length: PRESENT }, (_, place) => place + 1).filter(
  (time) => time % ([1, 97, 3, 11][Math.floor(time / 400) % 4] ?? 1) === 0,
);

const id = (time: number): string => String(time).padStart(8, "0");

function page(after: number, at: number): object {
  const found = TIMES.filter((time) => after < time && time <= at);
  const next = (found.length > PAGE && found[PAGE - 1]) || at;
  const step = [1, 15, 40, 300, 7][after % 5] ?? 1;
  const ahead = Array.from({ length: 32 }, (_, count) => next + (count + 1) * step);
  return {
    transactions: found.slice(0, PAGE).map((time) => ({ history_id: id(time) })),
    next: id(next),
    caught_up: next === at,
    at: id(at),
    ahead: ahead.filter((cut) => cut <= PRESENT).map(id),
  };
}

async function clientOf(answer: (wanted: URLSearchParams) => object): Promise<Client> {
  const server = createServer(({ url }, response) => {
    const body = answer(new URL(url, "http://node").searchParams);
    response.writeHead("code" in body ? 400 : 200).end(JSON.stringify(body));
  });
  server.on("session", (session) => session.unref());
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const urls = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return new Client({ urls, token: "t" });
}

for (const at of ["4321", undefined]) {
  test(`no suggestion causes a gap or a repeat, up to ${at ?? "the present"}`, async () => {
    const ends = new Set<string | null>();
    const client = await clientOf((wanted) => {
      ends.add(wanted.get("at"));
      return page(Number(wanted.get("after")), Number(wanted.get("at") ?? PRESENT));
    });
    const expected = TIMES.filter((time) => 123 < time && time <= Number(at ?? PRESENT));
    const read = [];
    for await (const { historyId } of client.feed({ after: id(123), at, follow: true })) {
      if (read.push(Number(historyId)) === expected.length && !at) break;
    }
    client.close();
    assert.deepEqual(read, expected);
    assert.ok(ends.size > 2, "no suggestion was taken up");
  });
}

test("a restore stops only a reader whose own place is above its cut", async () => {
  const CUT = 4000;
  // The first page is the old cluster's, and suggests cuts that are above the restore's.
  const client = await clientOf((wanted) => {
    const after = Number(wanted.get("after"));
    if (after === 0 || after === CUT)
      return { ...page(after, PRESENT), ahead: [id(4500), id(4600)] };
    if (Math.max(after, Number(wanted.get("at"))) > CUT)
      return { outcome: "rejected", code: "abandoned_history" };
    return { ...page(after, PRESENT), ahead: [] };
  });
  const twoPages = async (after: number): Promise<number[]> => {
    const read = [];
    for await (const { historyId } of client.feed({ after: id(after), follow: true })) {
      if (read.push(Number(historyId)) === 2 * PAGE) break;
    }
    return read;
  };
  try {
    assert.deepEqual(await twoPages(0), TIMES.slice(0, 2 * PAGE));
    await assert.rejects(twoPages(CUT), { code: "abandoned_history" });
  } finally {
    client.close();
  }
});
