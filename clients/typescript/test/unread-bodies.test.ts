// A node may answer before it has read a request's body.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http2";
import type { AddressInfo } from "node:net";
import { test } from "node:test";

import { Client } from "@hopwire/client";

import { named } from "./naming.js";

test("a client goes on hearing answers, however much of its bodies was left unread", async (t) => {
  const server = createServer().on("stream", (stream, headers) => {
    stream.on("error", () => {});
    stream.respond({ ":status": 401 });
    stream.end(named('{"outcome":"rejected","code":"unauthorized"}', headers));
  });
  server.on("session", (session) => session.unref());
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const urls = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const client = new Client({ urls, token: "t", timeoutMs: 30_000, silenceMs: 30_000 });
  t.after(() => client.close());
  const text = "t".repeat(500_000);
  for (let sent = 0; sent < 100; sent++) {
    await assert.rejects(client.send("a:b", "m", { text }), { name: "Rejected" }, `send ${sent}`);
  }
});
