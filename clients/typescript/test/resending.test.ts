// The client against scripted servers: what it resends, where, and what it concludes.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "@hopwire/client";

import { named } from "./naming.js";

type Answer = [status: number, body: string, headers?: Record<string, string>];

const COMMITTED: Answer = [
  200,
  '{"outcome":"committed","history_id":"0a","result":{"a_b":[1,2.0,"3"]},"hops":1,"attempts":1}',
];
const UNKNOWN: Answer = [504, '{"outcome":"unknown","code":"undecided"}'];
const CONTENDED: Answer = [429, '{"outcome":"aborted","code":"contended"}'];
const EXPIRED: Answer = [401, '{"outcome":"rejected","code":"unauthorized"}'];
const OVERLOADED: Answer = [
  429,
  '{"outcome":"aborted","code":"overloaded"}',
  { "retry-after": "1" },
];
const CUT_OFF: Answer = [
  503,
  '{"outcome":"aborted","code":"unreachable"}',
  { "retry-after": "3600" },
];
/** Nothing listens on port 1. */
const DEAD = "http://127.0.0.1:1";
const token = "token";

/** Gives the answers in turn, then repeats the last. Returns its URL and the keys that it saw. */
async function serve(script: Answer[], distanceMs = 0): Promise<{ url: string; keys: unknown[] }> {
  const keys: unknown[] = [];
  const server = createServer(async (request, response) => {
    if (request.url === "/v1/now" && script[0][1].startsWith("data:")) {
      return void response.end('{"history_id":"0a"}');
    }
    const seen = request.method === "POST" && keys.push(request.headers["idempotency-key"]);
    const read: Answer = request.url.startsWith("/v1/") ? script[0] : [200, ""];
    const [status, body, headers] = seen ? script[Math.min(seen, script.length) - 1] : read;
    await sleep(distanceMs);
    response.writeHead(status, headers).end(named(body, request.headers));
  });
  server.on("session", (session) => session.unref());
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, keys };
}

test("a send passes a dead node and keeps its key until it commits", async () => {
  const { url, keys } = await serve([UNKNOWN, CONTENDED, COMMITTED]);
  const { key } = await new Client({ urls: [DEAD, url], token }).send("a:b", "m");
  assert.deepEqual(keys, [key, key, key]);
});

test("nothing but a settlement outweighs an unknown", async () => {
  for (const later of [CONTENDED, EXPIRED, CUT_OFF]) {
    const { url, keys } = await serve([UNKNOWN, later]);
    const sending = new Client({ urls: url, token, patienceMs: 1000 }).send("a:b", "m");
    await assert.rejects(sending, { name: "Unknown" });
    assert.ok(keys.length > 1);
  }
});

test("a request that never left is aborted", async () => {
  const sending = new Client({ urls: DEAD, token, patienceMs: 0 }).send("a:b", "m");
  await assert.rejects(sending, { name: "Aborted", code: "unreachable" });
});

test("a proxy's 503 does not pass for an abort", async () => {
  const { url } = await serve([[503, '{"code":"upstream_reset"}']]);
  const sending = new Client({ urls: url, token, patienceMs: 0 }).send("a:b", "m");
  await assert.rejects(sending, { name: "Unknown" });
});

test("a proxy's 200 does not pass for a commit", async () => {
  for (const body of [
    '{"status":"maintenance"}',
    "[]",
    COMMITTED[1].replace("committed", "queued"),
  ]) {
    const [proxy, { url }] = [await serve([[200, body]]), await serve([COMMITTED])];
    const sending = new Client({ urls: proxy.url, token, patienceMs: 0 }).send("a:b", "m");
    await assert.rejects(sending, { name: "Unknown" });
    const saved = await new Client({ urls: [proxy.url, url], token }).send("a:b", "m");
    assert.equal(saved.historyId, "0a");
  }
});

test("the answer to another request is not believed", async () => {
  const saved = { outcome: "committed", history_id: "0a", result: null, hops: 1, attempts: 1 };
  const answers: [number, object][] = [
    [200, { id: "a:b", key: "j", ...saved }],
    [200, { id: "a:c", key: "k", ...saved }],
    [422, { id: "a:b", key: "j", ...saved, outcome: "refused", code: "no" }],
    [409, { id: "a:b", key: "j", outcome: "rejected", code: "key_reused" }],
    [404, { id: "a:c", outcome: "rejected", code: "not_found" }],
    [200, { id: "a:c", seq: 1, history_id: "0a", fields: {}, at: "0a", entries: [] }],
  ];
  for (const [status, body] of answers) {
    const { url } = await serve([[status, JSON.stringify(body)]]);
    const client = new Client({ urls: url, token, patienceMs: 0 });
    for (const call of [
      () => client.send("a:b", "m", {}, { key: "k" }),
      () => client.receipt("a:b", "k"),
      () => client.get("a:b"),
      () => client.history("a:b")[Symbol.asyncIterator]().next(),
      () => client.now(),
    ]) {
      await assert.rejects(call, { name: "Unknown" });
    }
  }
});

test("settings may have marks, spaces and line ends", async () => {
  const { url, keys } = await serve([COMMITTED]);
  await new Client({ urls: `\ufeff${url}, ${url},\r`, token: "\ufefft\r" }).send("a:b", "m");
  assert.equal(keys.length, 1);
});

test("a node at an IPv6 address is named with its brackets", async () => {
  const server = createServer((request, response) =>
    response.end(JSON.stringify({ history_id: request.authority })),
  );
  server.on("session", (session) => session.unref());
  await once(server.listen(0, "::1").unref(), "listening");
  const authority = `[::1]:${(server.address() as AddressInfo).port}`;
  assert.equal(await new Client({ urls: `http://${authority}`, token }).now(), authority);
});

test("an overloaded cluster is left alone for as long as it asks", async () => {
  const { url } = await serve([OVERLOADED, COMMITTED]);
  const began = performance.now();
  await new Client({ urls: [url, url], token }).send("a:b", "m");
  assert.ok(performance.now() - began >= 999);
});

test("resends to an overloaded cluster stop when the budget is spent", async () => {
  const { url, keys } = await serve([OVERLOADED]);
  const client = new Client({ urls: url, token, patienceMs: 2000 });
  const send = () => assert.rejects(client.send("a:b", "m"), { code: "overloaded" });
  await Promise.all(Array.from({ length: 300 }, send));
  assert.ok(keys.length > 300 && keys.length < 550, `${keys.length} sends`);
});

test("a quota is named", async () => {
  const over = '{"outcome":"aborted","code":"overloaded","limit":"fuel_quota"}';
  const { url } = await serve([[429, over, { "retry-after": "1" }]]);
  const sent = new Client({ urls: url, token, patienceMs: 500 }).send("a:b", "m");
  await assert.rejects(sent, { name: "Aborted", limit: "fuel_quota" });
});

test("one node's trouble does not delay a resend to another", async () => {
  const { url } = await serve([CUT_OFF, COMMITTED]);
  await new Client({ urls: [url, url], token }).send("a:b", "m");
});

test("the nearer node is preferred though it is given last", async () => {
  const [far, near] = [await serve([COMMITTED], 300), await serve([COMMITTED])];
  const client = new Client({ urls: [far.url, near.url], token, silenceMs: 10_000 });
  for (let send = 0; send < 20; send++) await client.send("a:b", "m");
  assert.ok(far.keys.length < 10);
});

test("a slow answer from a node that answers pings is waited for", async () => {
  const { url, keys } = await serve([COMMITTED], 1500);
  await new Client({ urls: url, token, silenceMs: 1000 }).send("a:b", "m");
  assert.equal(keys.length, 1);
});

test("a program's values keep their names, and only its integers become bigints", async () => {
  const { url } = await serve([COMMITTED]);
  const { result, hops } = await new Client({ urls: url, token }).send("a:b", "m");
  assert.deepEqual([result, hops], [{ a_b: [1n, 2, "3"] }, 1]);
});

test("a number that may have lost digits is not sent", async () => {
  const sending = new Client({ urls: DEAD, token }).send("a:b", "m", { amount: 2 ** 53 });
  await assert.rejects(sending, /give a bigint/);
});

test("a Map is sent as an object, and a Date as its time", async () => {
  let sent = "";
  const server = createServer(async (request, response) => {
    for await (const piece of request) sent += piece;
    response.end(named(COMMITTED[1], request.headers));
  });
  server.on("session", (session) => session.unref());
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const urls = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const given = { fees: new Map([["levy", 5n]]), due: new Date(0) };
  // The types rule these out, but JavaScript does not.
  await new Client({ urls, token }).send("a:b", "m", given as never);
  assert.equal(sent, '{"fees":{"levy":5},"due":"1970-01-01T00:00:00.000Z"}');
});

/** Watches a node whose every stream says one place twice, and then that a controller is away. */
async function watchStalled(seen: string[]): Promise<void> {
  const event = 'data: {"history_id":"0a","time":"2027-01-08T00:00:00Z","entries":[]}\n\n';
  const error = 'event: error\ndata: {"outcome":"aborted","code":"unreachable","controller":2}\n\n';
  const { url } = await serve([[200, event + event + error]]);
  const client = new Client({ urls: url, token, patienceMs: 0 });
  for await (const { historyId } of client.watch(["deal"])) seen.push(historyId);
}

test("a stream fails with its node's own reason", async () => {
  await assert.rejects(watchStalled([]), { name: "Aborted", code: "unreachable", controller: 2 });
});

test("a place that a stalled stream repeats is given once", async () => {
  const seen: string[] = [];
  await assert.rejects(watchStalled(seen));
  assert.deepEqual(seen, ["0a"]);
});

test("an invalid date is not sent as null", async () => {
  const { url, keys } = await serve([COMMITTED]);
  const client = new Client({ urls: url, token });
  for (const expires of [new Date(NaN), [new Date(NaN)], new Map([["a", new Date(NaN)]])]) {
    await assert.rejects(client.send("a:b", "m", { expires } as never), RangeError);
  }
  assert.deepEqual(keys, []);
});

test("a send whose head no node would read is not sent", async () => {
  const { url, keys } = await serve([COMMITTED]);
  const [client, long] = [new Client({ urls: url, token: "t" }), "k".repeat(20_000)];
  await assert.rejects(client.send("a:b", "m", {}, { key: long }), /too long/);
  await assert.rejects(client.send(`a:${long}`, "m"), /too long/);
  assert.deepEqual(keys, []);
});
