// The SDK's example and its back end, which `scripts/test-clients` copies here and builds.

import assert from "node:assert/strict";
import { test } from "node:test";

import { connect } from "@hopwire/client";

import { devCluster, operate } from "./dev-cluster.js";
import type * as clearing from "./example/index.js";

const TOMORROW = new Date(Date.now() + 86_400_000);

test("a member's back end goes through a day of clearing", async (context) => {
  const cluster = await devCluster(context);
  operate(cluster, "deploy", "--patience=90s", "example/clearing.wasm");
  const issued = JSON.parse(operate(cluster, "token", "issue", "member", "acme", "--json"));
  process.env["HOPWIRE_URL"] = cluster.nodes.map(({ url }) => url).join();
  process.env["HOPWIRE_TOKEN"] = issued.tokens[0].token;
  const backend = await import("./example/backend.js");
  const house = connect<typeof clearing>({ token: cluster.token });
  context.after(() => house.close());

  const firms = ["acme", "bolt", "cork"];
  for (const firm of firms) await house.send(`member:m@${firm}`, "join", { currencies: ["USD"] });
  await house.send("cash:USD@acme", "deposit", { amount: 100_000n });
  // A `Date` cannot tell two transactions of one millisecond apart. A read waits for its cut.
  const awaitNextMillisecond = async (): Promise<void> => {
    const { time } = (await house.get("cash:USD@acme"))!;
    await house.get("cash:USD@acme", { at: new Date(time.getTime() + 1) });
  };
  await awaitNextMillisecond();
  await house.send("cycle:today", "open", { firms, cutoff: TOMORROW });
  const row = (id: string, buyer: string, seller: string): Map<string, string> =>
    new Map(Object.entries({ id, buyer, seller, currency: "usd", quantity: "1", price: "1.25" }));
  const names = Array.from({ length: 120 }, (_, number) => `t${100 + number}`);
  const rows = [...names.map((name) => row(name, "acme", "bolt")), row("other", "bolt", "cork")];
  const booked = await house.send("cycle:today", "submit", { rows });
  assert.deepEqual(booked.result, { accepted: 121, rejected: [] });
  const bookedAt = (await house.get("trade:t100"))!.time;
  const unsettled = async (firm: string): Promise<string[]> => {
    const ids = [];
    for await (const { id } of backend.unsettledTrades(firm)) ids.push(id);
    return ids;
  };

  await context.test("it pages through its own trades, and no other firm's", async () => {
    assert.deepEqual(await unsettled("acme"), names.map((name) => `trade:${name}`).reverse());
    await assert.rejects(unsettled("bolt"), { code: "forbidden" });
  });

  await context.test("it places many orders, and lists those that are open", async () => {
    const orders = ["1.5", "1,5", "2"].map((price, number) => ({ ref: `o${number}`, price }));
    const failed = await backend.placeOrders("acme", orders);
    assert.deepEqual(
      failed.map(({ key, outcome }) => `${key} ${outcome}`),
      ["o1 rejected"],
    );
    await house.send("limit_order:o0@acme", "cancel");
    assert.deepEqual(await backend.oldestOpenOrders("acme"), ["limit_order:o2@acme"]);
  });

  await context.test("it meets each margin call once, though it crashes", async () => {
    let place = booked.historyId;
    for (const count of [1n, 2n]) {
      const terms = { firm: "acme", due: { currency: "USD", amount: 500n }, by: TOMORROW } as const;
      const call = await house.send(`margin_call:c${count}@acme`, "issue", terms);
      const save = async (historyId: string): Promise<void> => {
        if (historyId >= call.historyId) throw new Error("crashed");
        place = historyId;
      };
      await assert.rejects(backend.meetMarginCalls({ load: async () => place, save }), /crashed/);
      assert.equal((await house.get("cash:USD@acme"))?.fields.margin, 500n * count);
    }
  });

  await context.test("it sees the cycle settle", async () => {
    await awaitNextMillisecond();
    const { historyId: after } = await house.send("cycle:today", "settle");
    for await (const { entries } of house.watch(["trade"], { after, member: "acme" })) {
      if (entries.length > 0) break;
    }
    assert.deepEqual(await unsettled("acme"), []);
    assert.deepEqual(await backend.movedSince("acme", bookedAt), [["USD", -16_000n]]);
  });

  await context.test("it makes a statement for the time between booking and settling", async () => {
    const settled = (await house.get("cycle:today"))!.time;
    const { opening, lines, closing } = await backend.statement("acme", bookedAt, settled);
    const moves = lines.map(({ request, amount }) => `${request} ${amount}`);
    assert.deepEqual([opening, moves, closing], [100_000n, ["meet -500", "meet -500"], 99_000n]);
    assert.ok(lines.every(({ time }) => bookedAt <= time && time < settled));
  });
});
