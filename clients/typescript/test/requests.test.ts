// What calls other than sends put in their requests, and what they conclude without an answer.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test } from "node:test";

import { Client } from "@hopwire/client";

type Answer = [status: number, body: object];
const ABORTED: Answer = [503, { outcome: "aborted", code: "unreachable" }];
const REJECTED: Answer = [401, { outcome: "rejected", code: "unauthorized" }];

/** Its node gives the answers in turn, then repeats the last. `asked` has each path and body. */
async function clientOf(...script: Answer[]): Promise<{ client: Client; asked: string[] }> {
  const asked: string[] = [];
  const server = createServer(async (request, response) => {
    const count = asked.push(`${request.url} ${await text(request)}`.trim());
    const [status, body] = script[Math.min(count, script.length) - 1]!;
    response.writeHead(status).end(JSON.stringify(body));
  });
  server.on("session", (session) => session.unref());
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const urls = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const options = { urls, token: "t", timeoutMs: 99_000, patienceMs: 300, followNodes: false };
  return { client: new Client(options), asked };
}

test("a change of personal data whose answer is lost stays unknown", async () => {
  for (const later of [ABORTED, REJECTED]) {
    const storing = (await clientOf([502, {}], later)).client.personal.put("k1", "a", "Ann");
    await assert.rejects(storing, { name: "Unknown" });
    const erasing = (await clientOf([502, {}], later)).client.personal.erase("k1");
    await assert.rejects(erasing, { name: "Unknown" });
  }
});

test("a personal integer of any size is stored as a number", async () => {
  const { client, asked } = await clientOf([200, { reference: "personal:k1@acme/a/0" }]);
  await client.personal.put("k1", "a", new Map([["sim", [89445001021983048261n]]]));
  assert.deepEqual(asked, [
    '/v1/personal/k1/a {"value":{"sim":[89445001021983048261]},"readers":[]}',
  ]);
});

test("an option that is null is left out", async () => {
  const { client, asked } = await clientOf(REJECTED);
  const none = null as never;
  await assert.rejects(client.page("a", "mine", { is: none, home: none, after: none, at: none }));
  const events = client.watch(["a"], { after: "0a", member: none });
  await assert.rejects(events[Symbol.asyncIterator]().next());
  await assert.rejects(client.receipt("a:b", "k", { caller: none, role: none }));
  assert.deepEqual(
    [...new Set(asked)],
    [
      "/v1/kinds/a/objects?index=mine",
      "/v1/watch?kinds=a&after=0a",
      "/v1/objects/a%3Ab/requests/k",
    ],
  );
});
