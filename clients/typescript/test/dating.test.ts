// A send is dated by the cluster time that its client was last told.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { test } from "node:test";

import { Client } from "@hopwire/client";

import { named } from "./naming.js";

type Answer = [status: number, body: object];

const ID = "0".repeat(32);
const COMMITTED: Answer = [
  200,
  { outcome: "committed", history_id: ID, result: null, hops: 1, attempts: 1 },
];
const UNKNOWN: Answer = [504, { outcome: "unknown", code: "undecided" }];
const TOO_OLD: Answer = [429, { outcome: "aborted", code: "too_old" }];

/** Gives the answers in turn, then repeats the last. Each tells a time one `step` later. */
async function serve(
  script: Answer[],
  { header = "hopwire-sent-after", step = 1 } = {},
): Promise<{ urls: string; dates: unknown[] }> {
  const dates: unknown[] = [];
  const server = createServer((request, response) => {
    const seen = dates.push(request.headers[header]);
    const [status, body] = script[Math.min(seen, script.length) - 1];
    response
      .writeHead(status, { "hopwire-time": String(seen * step) })
      .end(named(JSON.stringify(body), request.headers));
  });
  server.on("session", (session) => session.unref());
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return { urls: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, dates };
}

test("a send bears the time last told, and is dated again if that is too old", async () => {
  const { urls, dates } = await serve([TOO_OLD, COMMITTED]);
  const client = new Client({ urls, token: "t", followNodes: false, patienceMs: 0 });
  await client.send("a:b", "m");
  await client.send("a:b", "m");
  assert.deepEqual(dates, ["0", "1", "2"]);
});

test("a client that keeps its keys dates no try, alone or among many", async () => {
  for (const header of ["hopwire-sent-after", "hopwire-doubt-after"]) {
    const { urls, dates } = await serve([UNKNOWN, TOO_OLD, COMMITTED], { header });
    await new Client({ urls, token: "t", followNodes: false, keepKeys: true }).send("a:b", "m");
    // This server cannot answer many sends, so only their request is judged.
    const client = new Client({
      urls,
      token: "t",
      followNodes: false,
      keepKeys: true,
      patienceMs: 0,
    });
    await Promise.allSettled([client.send("a:b", "m"), client.send("a:b", "m")]);
    assert.deepEqual(dates, Array(4).fill(undefined));
  }
});

test("a program's refusal is final, though its code is too_old", async () => {
  const refused: Answer = [422, { outcome: "refused", code: "too_old", history_id: ID }];
  const { urls } = await serve([refused, TOO_OLD]);
  const sending = new Client({ urls, token: "t", followNodes: false, patienceMs: 0 }).send(
    "a:b",
    "m",
  );
  await assert.rejects(sending, { name: "Refused" });
});

test("too old does not outweigh an unknown", async () => {
  const { urls } = await serve([UNKNOWN, TOO_OLD]);
  const sending = new Client({ urls, token: "t", followNodes: false, patienceMs: 500 }).send(
    "a:b",
    "m",
  );
  await assert.rejects(sending, { name: "Unknown" });
});

// A day passes with each answer, and the client's clock shows none of it.
test("no time that is told later makes a doubt younger", async () => {
  const options = { header: "hopwire-doubt-after", step: 86_400_000 };
  for (const script of [
    [TOO_OLD, UNKNOWN, TOO_OLD, COMMITTED],
    [UNKNOWN, TOO_OLD, UNKNOWN, COMMITTED],
  ]) {
    const { urls, dates } = await serve(script, options);
    await new Client({ urls, token: "t", followNodes: false }).send("a:b", "m");
    const days = dates.map((date) => date && Math.round(Number(date) / options.step));
    assert.deepEqual(days, [undefined, script[0] === UNKNOWN ? 1 : undefined, 1, 1]);
  }
});

// Cluster time stands still while the client is idle, and then a day passes with each answer.
test("the time that a client was idle is no part of the date of a doubt", async () => {
  const options = { header: "hopwire-doubt-after", step: 86_400_000 };
  const { urls, dates } = await serve([COMMITTED, UNKNOWN, COMMITTED], options);
  const client = new Client({ urls, token: "t", followNodes: false });
  await client.send("a:b", "m");
  await new Promise((resolve) => setTimeout(resolve, 20));
  await client.send("a:b", "m");
  assert.deepEqual(dates, [undefined, undefined, String(options.step)]);
});

test("a client that was idle asks for the time", async (context) => {
  const { urls, dates } = await serve([COMMITTED, TOO_OLD, COMMITTED]);
  const client = new Client({ urls, token: "t", followNodes: false });
  await client.send("a:b", "m");
  const now = performance.now.bind(performance);
  context.mock.method(performance, "now", () => now() + 30_000);
  await client.send("a:b", "m");
  assert.deepEqual(dates, ["0", "0", "2"]);
});
