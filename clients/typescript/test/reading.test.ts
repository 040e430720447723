// Answers and events that cannot be read, and those that are only hard to read.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "@hopwire/client";

const UNREADABLE = ['{"history_id":', '{"history_id":null,"entries":[]}', "[".repeat(100_000)];

/** Its node answers every request with these pieces, each in frames of its own. */
async function clientOf(piecesAfter: (after: string) => string[]): Promise<Client> {
  const server = createServer(async (request, response) => {
    const after = new URL(request.url, "http://node").searchParams.get("after") ?? "";
    for (const piece of piecesAfter(after)) await new Promise((on) => response.write(piece, on));
    response.end();
  });
  server.on("session", (session) => session.unref());
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const urls = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return new Client({ urls, token: "t", timeoutMs: 99_000, patienceMs: 200, followNodes: false });
}

function event(place: string, fields: unknown = null): string {
  const entries = [{ object: "a:b", seq: 1, change: "created", fields }];
  return `data: ${JSON.stringify({ history_id: place, time: "2027-01-08T00:00Z", entries })}\n\n`;
}

test("a watch does not pass an event that it cannot read", async () => {
  for (const bad of UNREADABLE) {
    const places = ["0a", "0b", "0c", "0d", "0e"];
    const text = (place: string): string => (place === "0b" ? `data: ${bad}\n\n` : event(place));
    const client = await clientOf((after) => places.filter((it) => it >= after).map(text));
    const seen: string[] = [];
    const watching = async (): Promise<void> => {
      for await (const { historyId } of client.watch(["a"], { after: "09" })) {
        seen.push(historyId);
        // The later events arrive meanwhile.
        await sleep(100);
      }
    };
    await assert.rejects(watching, { name: "Unknown" });
    assert.deepEqual(seen, ["0a"]);
  }
});

test("nor does it take the events that had arrived behind that one", async () => {
  const later = Array.from({ length: 60 }, (_, at) => event(`1${100 + at}`, "t".repeat(1000)));
  const client = await clientOf(() => [[event("0a"), "data: {\n\n", ...later].join("")]);
  const events = client.watch(["a"], { after: "0a" })[Symbol.asyncIterator]();
  await assert.rejects(events.next(), { name: "Unknown" });
});

test("an answer that cannot be read ends its call", async () => {
  for (const bad of UNREADABLE) {
    const client = await clientOf(() => [bad]);
    await assert.rejects(client.send("a:b", "m", {}, { key: "k" }), { name: "Unknown", key: "k" });
    const feed = client.feed({ after: "0a", follow: true })[Symbol.asyncIterator]();
    await assert.rejects(feed.next(), { name: "Unknown" });
  }
});

// A search from the line's start after each piece would look at 100 GB.
test("a large event of keys that collide is read quickly", { timeout: 60_000 }, async () => {
  // "Aa" and "BB" are alike to the usual hash that multiplies by 31.
  const key = (number: number): string =>
    Array.from({ length: 18 }, (_, bit) => ((number >> bit) & 1 ? "Aa" : "BB")).join("");
  const map = Object.fromEntries(Array.from({ length: 1 << 18 }, (_, at) => [key(at), true]));
  const fields = { map, text: "t".repeat(4 << 20) };
  const text = event("0a", fields);
  assert.ok(text.length > 14_000_000);
  const client = await clientOf(() => text.match(/.{1,1024}/gs)!);
  for await (const { entries } of client.watch(["a"], { after: "09" })) {
    assert.ok(JSON.stringify(entries[0]!.fields) === JSON.stringify(fields));
    break;
  }
});
