// An answer of any length costs about its length, and its integers stay exact.

import assert from "node:assert/strict";
import { constants } from "node:buffer";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { Readable } from "node:stream";
import { test } from "node:test";
import { promisify } from "node:util";

import { Client } from "@hopwire/client";

import { named } from "./naming.js";

const ID = "0".repeat(32);

/** Commits every send, with this JSON for its result. */
async function serve(...result: string[]): Promise<string> {
  const rest = `"outcome":"committed","history_id":"${ID}","hops":1,"attempts":1`;
  const server = createServer(({ headers }, response) =>
    Readable.from([named(`{${rest},"result":`, headers), ...result, "}"]).pipe(response),
  );
  server.on("session", (session) => session.unref());
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** The length of the result, or the failure, as a process with such a heap has it. */
async function readIn(heapMb: number, urls: string): Promise<string> {
  const script = `
    import { Client } from "@hopwire/client";
    const client = new Client({ urls: "${urls}", token: "t", timeoutMs: 600_000, patienceMs: 0 });
    console.log(await client.send("a:b", "m").then(({ result }) => result.length, String));`;
  const flags = [`--max-old-space-size=${heapMb}`, "--input-type=module", "--eval", script];
  const { stdout } = await promisify(execFile)(process.execPath, flags);
  return stdout.trim();
}

async function read(item: unknown, heapMb: number): Promise<void> {
  const urls = await serve(JSON.stringify(Array(2_000).fill(item)));
  assert.equal(await readIn(heapMb, urls), "2000");
}

test("30 MB of text is read in a heap of 256 MB", () => read("t".repeat(15_000), 256));

test("36 million integers are read in 3 GB", () => read(Array(18_000).fill(0), 3_000));

test("integers are exact, and nothing else is taken for one", async () => {
  const urls = await serve(
    String.raw`[-9223372036854775807, 0, 1.5, 2.0, 1e21, -3e-7, "7", "\"8\\", "\\\" 9", null]`,
  );
  const { result } = await new Client({ urls, token: "t" }).send("a:b", "m");
  const texts = ["7", '"8\\', '\\" 9'];
  assert.deepEqual(result, [-9223372036854775807n, 0n, 1.5, 2, 1e21, -3e-7, ...texts, null]);
});

test("a value is read whole wherever a piece of the answer ends", async () => {
  const item = String.raw`"a\"b\\" , -1234567890123456789,1.5e3, true,{"k": null},`;
  const urls = await serve("[", item.repeat(500_000), " ".repeat(9 << 20), "0]");
  const client = new Client({ urls, token: "t", timeoutMs: 600_000, followNodes: false });
  const values = ['a"b\\', -1234567890123456789n, 1500, true, { k: null }];
  const { result } = await client.send("a:b", "m");
  assert.deepEqual(result, [...Array(500_000).fill(values).flat(), 0n]);
});

test("an answer that no string can hold is read, or refused if the heap is too small", async () => {
  const item = `"${"t".repeat(1 << 20)}",`;
  const items = Array(Math.ceil(constants.MAX_STRING_LENGTH / item.length) + 64).fill(item);
  const urls = await serve("[", ...items, "0]");
  assert.equal(await readIn(3_000, urls), String(items.length + 1));
  // The first has no room for its text, and the second none for its values.
  for (const heapMb of [650, 1_000]) assert.match(await readIn(heapMb, urls), /max-old-space-size/);
});
