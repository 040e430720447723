// What a client does before its stream is read, and while it sends nothing.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "@hopwire/client";

async function serve(t: TestContext, answer: (url: URL) => Promise<string>): Promise<string> {
  const server = createServer(async (request, response) => {
    response.end(await answer(new URL(request.url, "http://node")));
  });
  server.on("session", (session) => session.unref());
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("a stream has what is sent before it is first read", async (t) => {
  let latest = "0a";
  const urls = await serve(t, async ({ pathname, searchParams }) => {
    if (pathname === "/v1/now") return sleep(200).then(() => `{"history_id":"${latest}"}`);
    const place = searchParams.get("after") ?? latest;
    if (pathname === "/v1/watch") return `data: {"history_id":"${place}","entries":[]}\n\n`;
    latest = "0b";
    const rest = { result: null, hops: 0, attempts: 1, id: "a:b", key: "k" };
    return JSON.stringify({ outcome: "committed", history_id: latest, ...rest });
  });
  const client = new Client({ urls, token: "t" });
  t.after(() => client.close());
  const events = client.watch(["a"])[Symbol.asyncIterator]();
  await client.send("a:b", "m", {}, { key: "k" });
  assert.equal((await events.next()).value.historyId, "0a");
});

test("an idle client follows the nodes", { timeout: 60_000 }, async (t) => {
  let asked = 0;
  const urls = await serve(t, async ({ pathname }) => {
    asked += Number(pathname === "/v1/nodes");
    return '{"history_id":"0a","nodes":[]}';
  });
  const client = new Client({ urls, token: "t", followNodes: true });
  t.after(() => client.close());
  assert.equal(await client.now(), "0a");
  while (asked < 2) await sleep(50, undefined, { signal: t.signal });
});
