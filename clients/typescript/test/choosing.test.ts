// Which node a client uses, when nodes step aside and when the cluster names others.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type Http2Session } from "node:http2";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, type Options } from "@hopwire/client";

const COMMITTED = { status: 200, outcome: "committed", history_id: "0a", result: null };
const NOT_READY = { status: 503, outcome: "aborted", code: "not_ready", retry_after: 3600 };
const PATIENT = { timeout: 120_000 };

interface Node {
  url: string;
  headers: Record<string, string>;
  listed: Node[];
  outcome: { status: number };
  /** The path of each request, but "send" for each send. */
  asked: string[];
  stop(): void;
}

async function serve(t: TestContext, distanceMs = 0): Promise<Node> {
  const sessions: Http2Session[] = [];
  const server = createServer(async (request, response) => {
    const answer = (key: unknown, index = 0) => {
      node.asked.push("send");
      return `${JSON.stringify({ index, id: "a:b", key, hops: 0, attempts: 1, ...node.outcome })}\n`;
    };
    if (request.method === "POST") {
      const { sends } = (await json(request)) as { sends?: { key: string }[] };
      if (sends) return void response.end(sends.map(({ key }, at) => answer(key, at)).join(""));
      response.writeHead(node.outcome.status);
      return void response.end(answer(request.headers["idempotency-key"]));
    }
    node.asked.push(request.url);
    if (request.url === "/readyz") await sleep(distanceMs);
    const nodes = node.listed.map(({ url }) => ({ url, region: "east", leaving: false }));
    response.writeHead(200, node.headers).end(JSON.stringify({ history_id: "0a", nodes }));
  });
  server.on("session", (session) => sessions.push(session));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const stop = () => {
    server.close();
    for (const session of sessions) session.destroy();
  };
  t.after(stop);
  const node: Node = { url, headers: {}, listed: [], outcome: COMMITTED, asked: [], stop };
  return node;
}

function connect(t: TestContext, nodes: Node[], options: Options = {}): Client {
  const client = new Client({ urls: nodes.map(({ url }) => url), token: "t", ...options });
  t.after(() => client.close());
  return client;
}

const count = (node: Node, what: string) => node.asked.filter((each) => each === what).length;

async function readsTaken(client: Client, node: Node, reads: number): Promise<number> {
  node.asked = [];
  for (let read = 0; read < reads; read++) await client.now();
  return count(node, "/v1/now");
}

test("a node that steps aside gets its share until it is back", PATIENT, async (t) => {
  const [near, far] = [await serve(t), await serve(t, 2000)];
  const client = connect(t, [near, far], { silenceMs: 60_000, followNodes: false });
  near.headers = { "hopwire-share": "30" };
  const taken = await readsTaken(client, near, 400);
  assert.ok(taken > 60 && taken < 180, `${taken} reads`);
  near.headers = { "hopwire-share": "0" };
  assert.ok((await readsTaken(client, near, 400)) < 60);
  near.headers = {};
  while ((await readsTaken(client, near, 50)) < 50);
});

test("sends whose lines say not_ready go to another node without waiting", PATIENT, async (t) => {
  const [near, far] = [await serve(t), await serve(t, 2000)];
  const client = connect(t, [near, far], { silenceMs: 60_000, followNodes: false });
  near.outcome = NOT_READY;
  await Promise.all(Array.from({ length: 10 }, () => client.send("a:b", "m")));
  assert.ok(count(near, "send") >= 10);
  assert.equal(count(far, "send"), 10);
});

test("by default a client outlives the node that it was given", PATIENT, async (t) => {
  const [given, joined] = [await serve(t), await serve(t)];
  given.listed = joined.listed = [given, joined];
  const client = connect(t, [given]);
  while (joined.asked.length === 0) await sleep(50).then(() => client.now());
  given.stop();
  assert.ok((await readsTaken(client, joined, 1)) >= 1);
});

test("a client behind a proxy stays there", PATIENT, async (t) => {
  const [proxy, node] = [await serve(t), await serve(t)];
  proxy.listed = [node];
  const client = connect(t, [proxy]);
  while (count(proxy, "/v1/nodes") === 0) await sleep(50).then(() => client.now());
  assert.equal(await readsTaken(client, proxy, 100), 100);
  assert.deepEqual(node.asked, []);
});
