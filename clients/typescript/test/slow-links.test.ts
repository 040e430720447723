// An answer that keeps coming is waited for, and one that stops is not.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerHttp2Stream } from "node:http2";
import { type AddressInfo, connect, createServer as createLink } from "node:net";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "@hopwire/client";

const NOW = '{"history_id":"0a","time":"2027-01-08T00:00:00Z"}';
const QUERIED = '{"id":"a:b","result":7,"at":"0a","time":"2027-01-08T00:00:00Z"}';
/** The empty frame by which a node shows that it is receiving. */
const SIGN = Buffer.of(0, 0, 0, 0xf7, 0, 0, 0, 0, 0);

const event = (place: string): string =>
  `data: {"history_id":"${place}","time":"2027-01-08T00:00:00Z","entries":[]}\n\n`;

/** A client that waits 3 s. */
async function served(answer: (stream: ServerHttp2Stream) => unknown): Promise<Client> {
  const server = createServer().on("stream", (stream: ServerHttp2Stream) => {
    stream.on("error", () => {}).respond();
    answer(stream);
  });
  server.on("session", (session) => session.unref());
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const urls = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return new Client({ urls, token: "t", timeoutMs: 2_000, patienceMs: 0 });
}

async function trickle(stream: ServerHttp2Stream, text: string, ms: number): Promise<void> {
  for (const letter of text) {
    await sleep(ms / text.length);
    stream.write(letter);
  }
  stream.end();
}

describe("on a slow link", { concurrency: true }, () => {
  test("a read may outlast the timeout, and so may one that waits behind it", async () => {
    let link = Promise.resolve();
    const client = await served((stream) => (link = link.then(() => trickle(stream, NOW, 4_000))));
    assert.deepEqual(await Promise.all([client.now(), client.now()]), ["0a", "0a"]);
  });

  test("a dead connection is left, though each try is shorter than a silence", async (t) => {
    const node = createServer((_, response) => response.end(NOW));
    let connections = 0;
    const link = createLink((socket) => {
      if (connections++ === 0) socket.on("error", () => {}).resume();
      else node.emit("connection", socket);
    });
    await once(link.listen(0, "127.0.0.1").unref(), "listening");
    const urls = `http://127.0.0.1:${(link.address() as AddressInfo).port}`;
    const client = new Client({ urls, token: "t", timeoutMs: 2_000, silenceMs: 6_000 });
    t.after(() => client.close());
    assert.equal(await client.now(), "0a");
  });

  test("a query's answer may outlast the timeout", async () => {
    const client = await served((stream) => trickle(stream, QUERIED, 5_000));
    assert.equal((await client.query("a:b", "q")).at, "0a");
  });

  test("an upload may outlast every limit, while the node shows that it arrives", async (t) => {
    const node = createServer({ settings: { initialWindowSize: 1 << 20 } }, (request, response) =>
      request.on("end", () => response.end(QUERIED)).resume(),
    );
    node.on("session", (session) => session.setLocalWindowSize(1 << 20));
    await once(node.listen(0, "127.0.0.1").unref(), "listening");
    const link = createLink(async (near) => {
      const far = connect((node.address() as AddressInfo).port, "127.0.0.1").unref();
      far.on("error", () => {}).pipe(near.on("error", () => {}));
      await once(far, "data");
      for (let turn = 0; turn < 60; turn++) near.write(await sleep(100, SIGN));
      near.pipe(far);
    });
    await once(link.listen(0, "127.0.0.1").unref(), "listening");
    const urls = `http://127.0.0.1:${(link.address() as AddressInfo).port}`;
    const limits = { timeoutMs: 2_000, silenceMs: 4_000, patienceMs: 0 };
    const client = new Client({ urls, token: "t", ...limits });
    t.after(() => client.close());
    assert.equal((await client.query("a:b", "q", { text: "x".repeat(900_000) })).at, "0a");
  });

  test("a read that stops is given up", async () => {
    const client = await served((stream) => stream.write(NOW.slice(0, 9)));
    await assert.rejects(client.now(), { name: "Unknown" });
  });

  test("an event may take longer than a stream may be silent", async () => {
    const client = await served((stream) => {
      stream.write(event("0a"));
      return trickle(stream, event("0b"), 22_000);
    });
    const events = client.watch(["deal"], { after: "0a" })[Symbol.asyncIterator]();
    assert.equal((await events.next()).value.historyId, "0b");
    await events.return?.();
  });
});
