// What becomes of a burst that a cluster had no room for.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";

import { Client } from "@hopwire/client";

const OVERLOADED = { status: 429, outcome: "aborted", code: "overloaded" };
const COMMITTED = { status: 200, outcome: "committed", history_id: "0a", result: null };

/** `admits` is told how many times it has seen a send's key before. */
async function serve(t: TestContext, admits: (tries: number) => boolean): Promise<string> {
  const tries = new Map<unknown, number>();
  const answer = (key: unknown) => {
    const before = tries.get(key) ?? 0;
    tries.set(key, before + 1);
    return { id: "a:b", key, hops: 0, attempts: 1, ...(admits(before) ? COMMITTED : OVERLOADED) };
  };
  const server = createServer(async (request, response) => {
    if (request.method === "GET") {
      const receipt = answer(request.url.split("/").at(-1));
      response.writeHead(receipt.status, { "retry-after": "3600" });
      return void response.end(JSON.stringify(receipt));
    }
    const { sends } = JSON.parse(await text(request));
    if (sends) {
      const line = ({ key }: { key: string }, index: number) =>
        `${JSON.stringify({ index, ...answer(key) })}\n`;
      return void response.end(sends.map(line).join(""));
    }
    const alone = answer(request.headers["idempotency-key"]);
    response.writeHead(alone.status).end(JSON.stringify(alone));
  });
  server.on("session", (session) => session.unref());
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("a burst that was refused once all settles", async (t) => {
  const urls = await serve(t, (tries) => tries > 0);
  // At ten resends a second, most would outlast their patience.
  const client = new Client({ urls, token: "t", patienceMs: 60_000, followNodes: false });
  t.after(() => client.close());
  const sent = await Promise.all(Array.from({ length: 3000 }, () => client.send("a:b", "m")));
  assert.equal(new Set(sent.map(({ key }) => key)).size, 3000);
});

test("after an overload, reads of receipts stay in the client, and sends do not", async (t) => {
  let asked = 0;
  const urls = await serve(t, () => ++asked > 1);
  const client = new Client({ urls, token: "t", timeoutMs: 60_000, followNodes: false });
  t.after(() => client.close());
  await assert.rejects(client.receipt("a:b", "busy"), { code: "overloaded" });
  await assert.rejects(client.receipt("a:b", "held"), { code: "overloaded" });
  assert.equal(asked, 1);
  await client.send("a:b", "m");
});
