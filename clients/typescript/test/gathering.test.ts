// Sends that are made at the same time, against scripted servers.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { test } from "node:test";

import { Client } from "@hopwire/client";

type Sends = { key: string }[];
/** The status and the body for the sends of a request. A status of 0 is a 200 that never ends. */
type Script = (sends: Sends) => [number, string];

function commit(key: unknown): object {
  const run = { history_id: key, result: null, hops: 0, attempts: 1 };
  return { outcome: "committed", id: "a:b", key, ...run };
}

function commits(sends: Sends): string[] {
  return sends.map(
    ({ key }, index) => JSON.stringify({ index, status: 200, ...commit(key) }) + "\n",
  );
}

const backwards: Script = (sends) => [200, commits(sends).reverse().join("")];

/** Lone sends commit. It sees the size of each request of many, and each lone key and doubt. */
async function serve(script: Script, patienceMs = 0): Promise<{ client: Client; seen: unknown[] }> {
  const seen: unknown[] = [];
  const server = createServer(async (request, response) => {
    const { sends } = (await json(request)) as { sends: Sends };
    const { "idempotency-key": key, "hopwire-doubt-after": doubt = "none" } = request.headers;
    response.setHeader("hopwire-time", "7");
    if (request.url !== "/v1/sends") {
      seen.push(`${key}, doubt ${doubt}`);
      return response.end(JSON.stringify(commit(key)));
    }
    if (request.headers["hopwire-sent-after"] === "0") {
      return response.writeHead(429).end('{"outcome":"aborted","code":"too_old"}');
    }
    seen.push(sends.length);
    const [status, text] = script(sends);
    return status ? response.writeHead(status).end(text) : response.write(text);
  });
  server.on("session", (session) => session.unref());
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const urls = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return {
    client: new Client({ urls, token: "t", followNodes: false, patienceMs, timeoutMs: 60_000 }),
    seen,
  };
}

/** Each send's history identifier, or its failure's name and key. */
function sendAtOnce(client: Client, count: number): Promise<string>[] {
  return Array.from({ length: count }, (_, key) =>
    client.send("a:b", "m", {}, { key: String(key) }).then(
      ({ historyId }) => historyId,
      (failure) => `${failure.name} ${failure.key}`,
    ),
  );
}

test("concurrent sends share requests of a thousand at most, and a lone one goes alone", async () => {
  const { client, seen } = await serve(backwards);
  const endings = await Promise.all(sendAtOnce(client, 2500));
  assert.deepEqual(endings, Object.keys(endings));
  assert.deepEqual(seen.splice(0).sort(), [1000, 1000, 500]);
  await Promise.all(sendAtOnce(client, 1));
  assert.deepEqual(seen, ["0, doubt none"]);
});

test("an answer is passed on while others are awaited", async () => {
  const { client } = await serve((sends) => [0, commits(sends)[1]]);
  const sends = sendAtOnce(client, 2);
  assert.equal(await Promise.race(sends), "1");
  client.close();
  assert.equal(await sends[0], "Unknown 0");
});

test("only sends that lack answers are sent again, and with the date of their doubt", async () => {
  const { client, seen } = await serve((sends) => [200, commits(sends).slice(0, 2).join("")], 30e3);
  assert.deepEqual(await Promise.all(sendAtOnce(client, 3)), ["0", "1", "2"]);
  assert.deepEqual(seen, [3, "2, doubt 7"]);
});

test("sends go alone and in no doubt when a node refuses their request", async () => {
  const { client, seen } = await serve(() => [
    404,
    '{"outcome":"rejected","code":"unknown_route"}',
  ]);
  assert.deepEqual(await Promise.all(sendAtOnce(client, 2)), ["0", "1"]);
  assert.deepEqual(seen, [2, "0, doubt none", "1, doubt none"]);
});

test("what is not a node's answer to that send leaves it unknown", async () => {
  const strays: Script[] = [
    () => [503, '{"code":"upstream_reset"}'],
    () => [429, '{"outcome":"aborted","code":"contended","id":"a:c","key":"k"}'],
    () => [200, "maintenance\n"],
    () => [200, "{}"],
    (sends) => [200, commits(sends.reverse()).join("")],
  ];
  for (const stray of strays) {
    const { client } = await serve(stray);
    assert.deepEqual(await Promise.all(sendAtOnce(client, 2)), ["Unknown 0", "Unknown 1"]);
  }
});
