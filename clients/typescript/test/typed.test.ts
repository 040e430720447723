// A client with generated types. `scripts/test-clients` writes `sampler.ts`.

import assert from "node:assert/strict";
import { cpSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { test } from "node:test";

import { connect, type Declared, type State } from "@hopwire/client";

import { devCluster, operate } from "./dev-cluster.js";
import type * as sampler from "./sampler.js";

const SAMPLER = process.env["HOPWIRE_SAMPLER"]!;
const NOON = new Date("2027-01-08T12:00:00.001Z");
const FILLS = [{ at: NOON, price: "0.1" }];
const TERMS: State<typeof sampler, "deal">["terms"] = {
  side: "buy",
  quantity: 3,
  fees: new Map([
    ["10", 1n],
    ["9", 1n],
    ["__proto__", 1n],
    ["a_b", -(2n ** 127n)],
  ]),
  fills: FILLS,
  dueAt: null,
};

interface Agents {
  db: Declared.Database<{ agent: { fields: {}; indexes: {}; watched: false } }>;
  handlers:
    | Declared.Message<"agent", "hire", Record<string, never>, null>
    | Declared.Message<"agent", "tell", Record<string, never>, bigint | string>
    | Declared.Query<"agent", "ask", Record<string, never>, bigint | string>;
}

test("a typed client", async (context) => {
  const cluster = await devCluster(context, "--controllers", "1", "--nodes", "3");
  const { token, nodes } = cluster;
  const urls = nodes.map((node) => node.url).join();
  const hopwire = connect<typeof sampler>({ urls, token });
  context.after(() => hopwire.close());
  // So it has heard the schemas before the program is deployed.
  assert.equal(await hopwire.get("deal:1"), null);
  operate(cluster, "deploy", "--patience=90s", SAMPLER);
  const struck = await hopwire.send("deal:1", "strike", { firm: "acme", terms: TERMS });

  await context.test("gets every type back as it was sent", async () => {
    const { result } = await hopwire.send("deal:1", "pay");
    assert.deepEqual([...result.fees.keys()], [...TERMS.fees.keys()]);
    assert.deepEqual(result, TERMS);
    const fields = {
      firm: "acme",
      parties: [],
      terms: TERMS,
      isOpen: true,
      paid: 1n,
      room: 0n,
      replaces: null,
    };
    assert.deepEqual((await hopwire.get("deal:1"))?.fields, fields);
    const states = [];
    for await (const entry of hopwire.history("deal:1")) states.push(entry.fields);
    for await (const listed of hopwire.list("deal")) states.push(listed.fields);
    assert.deepEqual(states, [{ ...fields, paid: 0n }, fields, fields]);
  });

  await context.test("reads a statement with exact amounts, in either order", async () => {
    await hopwire.send("deal:stated", "strike", { firm: "stated", terms: TERMS });
    const amount = 2n ** 62n + 1n;
    await hopwire.send("deal:stated", "pay", { amount });
    const line = { tally: "paid", amount, balance: amount, message: "pay", counterparty: null };
    for (const order of ["asc", "desc"] as const) {
      const lines = [];
      for await (const entry of hopwire.untyped.statement("deal:stated", { order }))
        lines.push(entry.lines);
      assert.deepEqual(order === "asc" ? lines : lines.reverse(), [[], [{ ...line, ref: "é" }]]);
    }
  });

  await context.test("reads personal data by its reference until it is erased", async () => {
    const value = { full_name: "Zoë", time: "soon", number: 2n ** 62n + 1n };
    const given = await hopwire.personal.put("k1@acme", "1", value, { readers: ["bolt"] });
    await hopwire.send("customer:k1", "enrol", { details: given });
    const { details } = (await hopwire.get("customer:k1"))!.fields;
    assert.deepEqual(await hopwire.personal.get(details), value);
    assert.equal(await hopwire.personal.erase("k1@acme"), 1);
    assert.equal(await hopwire.personal.get(details), null);
    await assert.rejects(hopwire.personal.put("k1@acme", "2", value), { code: "erased" });
  });

  await context.test("sees a collection's root, and its items through a query", async () => {
    const fills = ["9.5", "10"].map((price) => ({ at: NOON, price }));
    await hopwire.send("ladder:1", "begin", { fills });
    const { fields } = (await hopwire.get("ladder:1"))!;
    assert.match(fields.fills.root!, /^ladder_page0_/);
    assert.deepEqual(fields.terms, { root: null });
    assert.deepEqual((await hopwire.query("ladder:1", "best")).result, [fills[1], fills[0]]);
  });

  await context.test("is told when a send committed", async () => {
    const then = await hopwire.get("deal:1", { at: struck.historyId });
    assert.deepEqual(struck.committedAt, then!.time);
  });

  await context.test("asks queries", async () => {
    const at = struck.historyId;
    const queried = await hopwire.query("deal:1", "fillsSince", { since: NOON }, { at });
    assert.deepEqual([queried.result, queried.at], [FILLS, at]);
    assert.ok(Math.abs(queried.time.getTime() - Date.now()) < 3_600_000);
    const since = new Date("2100-01-01");
    const refusal = { name: "Refused", code: "no_fills", historyId: at };
    await assert.rejects(hopwire.query("deal:1", "fillsSince", { since }, { at }), refusal);
  });

  await context.test("gives each of many sends its own answer", async () => {
    const answers = await hopwire.sendMany([
      { object: "odd_one:a", message: "get", arguments: {} },
      { object: "deal:none", message: "pay", arguments: { amount: 2n } },
      { object: "deal:a b", message: "pay", arguments: {} },
      { object: "deal:1", message: "pay", arguments: {}, key: " " },
    ]);
    assert.deepEqual(
      answers.map((answer) => answer.outcome),
      ["committed", "refused", "rejected", "rejected"],
    );
  });

  await context.test("pages through an index at one cut", async () => {
    const write = (name: string, at: Date) =>
      hopwire.send(`note:${name}`, "write", { firm: "bolt", at });
    for (const day of [1, 2, 3, 4, 5]) await write(`${day}`, new Date(day));
    const search = { is: ["bolt"], from: new Date(2), to: new Date(5), order: "desc" } as const;
    const { objects, next, at } = await hopwire.page("note", "byTime", { ...search, limit: 2 });
    await write("late", new Date(2));
    const rest = await hopwire.page("note", "byTime", { ...search, after: next!, at });
    assert.deepEqual(
      [...objects, ...rest.objects].map((it) => it.fields.at.getTime()),
      [4, 3, 2],
    );
  });

  await context.test("decodes a result as the version that ran meant it", async (inner) => {
    const folder = mkdtempSync(join(tmpdir(), "hopwire-"));
    inner.after(() => rmSync(folder, { recursive: true }));
    cpSync(join(dirname(SAMPLER), "tsconfig.json"), join(folder, "tsconfig.json"));
    const manifest = { name: "agents", type: "module", hopwire: { language: "typescript" } };
    writeFileSync(join(folder, "package.json"), JSON.stringify(manifest));
    const deploy = (type: string, value: string): void => {
      const source = `import { kind, schema, t } from "hopwire";
        const { agent } = schema({ agent: kind({}) }).kinds;
        agent.create("hire", {}, () => ({}));
        agent.message("tell", { returns: t.${type} }, () => ${value});
        agent.query("ask", { returns: t.${type} }, () => ${value});`;
      writeFileSync(join(folder, "index.ts"), source);
      operate(cluster, "deploy", "--patience=90s", folder);
    };
    const agents = connect<Agents>({ urls, token });
    inner.after(() => agents.close());
    const tell = async (key: string) => (await agents.send("agent:a", "tell", {}, { key })).result;
    deploy("i128", "7n");
    await agents.send("agent:a", "hire");
    assert.equal(await tell("first"), 7n);
    deploy("string", '"007"');
    assert.equal(await tell("second"), "007");
    assert.equal((await agents.query("agent:a", "ask")).result, "007");
    assert.equal(await tell("first"), 7n);
  });

  await context.test("makes compile errors of what the cluster would reject", async () => {
    const mistakes = [
      // @ts-expect-error A deal takes no such message.
      () => hopwire.send("deal:1", "get", {}),
      // @ts-expect-error A query is no message.
      () => hopwire.send("deal:1", "fillsSince", { since: NOON }),
      // @ts-expect-error A message is no query.
      () => hopwire.query("deal:1", "pay", {}),
      // @ts-expect-error An argument is missing.
      () => hopwire.query("deal:1", "fillsSince"),
      // @ts-expect-error An amount is a bigint, and never a float.
      () => hopwire.send("deal:1", "pay", { amount: 0.5 }),
      // @ts-expect-error The values skip the first field of the index.
      () => hopwire.page("note", "byTime", { is: [NOON, "bolt"] }),
      // @ts-expect-error That kind is not declared as `watched`.
      () => hopwire.watch(["odd_one"], { member: "acme" })[Symbol.asyncIterator]().next(),
    ];
    for (const mistake of mistakes) await assert.rejects(mistake, { name: "Rejected" });
  });
});

test("a slow watcher gets each change once, though its node is killed", async (context) => {
  const cluster = await devCluster(context);
  const { token, nodes } = cluster;
  const urls = nodes.map((node) => node.url);
  operate(cluster, "deploy", "--patience=90s", SAMPLER);
  const hopwire = connect<typeof sampler>({ urls: urls.slice(0, 2), token });
  context.after(() => hopwire.close());
  const ids = Array.from({ length: 60 }, (_, number) => `note:${number}` as const);
  const write = async (some: typeof ids): Promise<void> => {
    for (const id of some) await hopwire.send(id, "write", { firm: "acme", at: NOON });
  };
  const seen: string[] = [];
  const after = await hopwire.untyped.now();
  await write(ids.slice(0, 20));
  for await (const { time, entries } of hopwire.watch(["note", "deal"], {
    after,
    member: "acme",
  })) {
    assert.ok(time instanceof Date);
    for (const entry of entries) {
      assert.deepEqual(entry.kind === "note" && entry.fields?.at, NOON);
      if (seen.push(entry.object) !== 10) continue;
      await write(ids.slice(20, 40));
      process.kill(nodes[0]!.pid, "SIGKILL");
      await write(ids.slice(40));
    }
    if (seen.length >= ids.length) break;
  }
  assert.deepEqual(seen, ids);
});
