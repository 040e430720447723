// The client against real processes, with TLS.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, type Committed } from "@hopwire/client";

import { devCluster, devClusterUnderARoot } from "./dev-cluster.js";

/** Odd and above 2^53, so no float can hold them. */
const AMOUNT = 2n ** 53n + 1n;
const FORTUNE = 2n ** 63n - 1n;
const PAYERS = 16;
const PAYMENTS_EACH = 10;

interface Account {
  balance: bigint;
}

async function all<Item>(items: AsyncIterable<Item>): Promise<Item[]> {
  const found = [];
  for await (const item of items) found.push(item);
  return found;
}

async function balances(client: Client, at?: string): Promise<Record<string, bigint>> {
  const accounts = await all(client.list<Account>("account", { at }));
  return Object.fromEntries(accounts.map(({ id, fields }) => [id, fields.balance]));
}

test("on a healthy cluster", async (t) => {
  const { nodes, token, ca } = await devCluster(t, "--tls");
  const urls = nodes.map((node) => node.url);
  const client = new Client({ urls, token, ca });

  await t.test("a payment is exact in every way of reading it", async () => {
    await client.send("account:rich", "open", { balance: FORTUNE });
    await client.send("account:poor", "open", { balance: 0 });
    const [before, key] = [await client.now(), "a/b ?"];
    const payment = { to: "account:poor", amount: AMOUNT };
    const paid = await client.send("account:rich", "pay", payment, { key });

    assert.equal((await client.get<Account>("account:rich"))?.fields.balance, FORTUNE - AMOUNT);
    assert.equal((await client.get("account:rich", { at: before }))?.fields["balance"], FORTUNE);
    const entries = await all(client.history("account:poor", { after: 1 }));
    assert.deepEqual(
      entries.map(({ seq, request }) => [seq, request]),
      [[2, key]],
    );
    assert.deepEqual(await client.receipt("account:rich", key), paid);
    const sender = { caller: "operator", role: "operator" };
    assert.deepEqual(await client.receipt("account:rich", key, sender), paid);
    assert.equal(await client.receipt("account:rich", key, { caller: "acme" }), null);
    const fed = await all(client.feed({ after: before }));
    assert.deepEqual(
      fed.map((each) => [each.historyId, each.arguments]),
      [[paid.historyId, payment]],
    );
    assert.deepEqual(await balances(client, before), {
      "account:poor": 0n,
      "account:rich": FORTUNE,
    });
    assert.equal((await client.send("account:poor", "statement")).result, AMOUNT);
  });

  await t.test("lists and the feed go on past a page", async () => {
    const before = await client.now();
    const names = Array.from({ length: 1100 }, (_, number) => `account:many-${1000 + number}`);
    await Promise.all(names.map((name) => client.send(name, "open", { balance: 1 })));
    assert.deepEqual(
      Object.keys(await balances(client)).filter((id) => /many/.test(id)),
      names,
    );
    const fed = await all(client.feed({ after: before }));
    assert.deepEqual(fed.map((each) => each.object).sort(), names);
  });

  await t.test("the feed of some kinds can be followed", async () => {
    const after = await client.now();
    const open = async (id: string) => (await client.send(id, "open", { balance: 1 })).historyId;
    const sent = [await open("account:followed")];
    const fed = [];
    for await (const each of client.feed({ after, kinds: ["account", "escrow"], follow: true })) {
      if (fed.push(each.historyId) === 2) break;
      sent.push(await open("account:followed-too"));
    }
    assert.deepEqual(fed, sent);
    assert.deepEqual(await all(client.feed({ after, kinds: ["escrow"] })), []);
  });

  await t.test("a dated id can be created, and an old one cannot", async () => {
    const fresh = await client.datedId("account", "brief@acme");
    await client.send(fresh, "open", { balance: 1 });
    assert.match((await client.get(fresh))?.id ?? "", /^account:~\d{13}-brief@acme$/);
    const old = client.send("account:~1000-brief@acme", "open", { balance: 1 });
    await assert.rejects(old, { name: "Refused", code: "id_too_old" });
  });

  await t.test("refusals and rejections are thrown, and absence is null", async () => {
    const open = (balance: number) =>
      client.send("account:owing", "open", { balance }, { key: "k" });
    await assert.rejects(open(-1), { name: "Refused", key: "k" });
    await assert.rejects(client.receipt("account:owing", "k"), { name: "Refused", historyId: /./ });
    await assert.rejects(open(1), { name: "Rejected", code: "key_reused" });
    assert.equal(await client.get("account:owing"), null);
    assert.equal(await client.receipt("account:owing", "never"), null);
  });

  await t.test("a node that no trusted authority vouches for is sent nothing", async () => {
    const wary = new Client({ urls, token, patienceMs: 0 });
    await assert.rejects(wary.send("account:a", "open"), {
      name: "Aborted",
      message: /certificate/,
    });
  });
});

for (const fault of ["SIGKILL", "SIGSTOP"]) {
  test(`payments apply exactly once while their node gets ${fault}`, async (t) => {
    // The delay keeps commits in flight, so that a fault loses the answers to some.
    const { nodes, token, ca } = await devCluster(t, "--tls", "--link-delay", "20ms");
    // The first two share no group, so the cluster outlives them both.
    const gateways = nodes.filter(({ name }) => ["east-1", "west-2", "north-2"].includes(name));
    // A timeout beyond its patience: only noticing the silence can save a send.
    const client = new Client({
      urls: gateways.map(({ url }) => url),
      token,
      ca,
      timeoutMs: 60_000,
      followNodes: false,
    });
    await client.send("account:payer", "open", { balance: FORTUNE });
    await client.send("account:payee", "open", { balance: 0 });

    const victims = new Map([
      [30, gateways[0]],
      [90, gateways[1]],
    ]);
    const commits: Committed[] = [];
    const pay = async () => {
      for (let payment = 0; payment < PAYMENTS_EACH; payment++) {
        commits.push(
          await client.send("account:payer", "pay", { to: "account:payee", amount: AMOUNT }),
        );
        const victim = victims.get(commits.length);
        if (victim) process.kill(victim.pid, fault);
      }
    };
    await Promise.all(Array.from({ length: PAYERS }, pay)).finally(() => {
      // What a paused node was sent, it now acts on.
      if (fault === "SIGSTOP") victims.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
    });

    const entries = await all(client.history("account:payee", { after: 1 }));
    assert.deepEqual(
      entries.map(({ request, historyId }) => [request, historyId]).sort(),
      commits.map(({ key, historyId }) => [key, historyId]).sort(),
    );
    const paid = BigInt(PAYERS * PAYMENTS_EACH) * AMOUNT;
    assert.deepEqual(await balances(client), {
      "account:payee": paid,
      "account:payer": FORTUNE - paid,
    });
  });
}

test("a client that follows the nodes outlives the only one that it was given", async (t) => {
  const { nodes, token, ca } = await devCluster(t, "--tls");
  const given = nodes.find(({ name }) => name === "east-2")!;
  const client = new Client({ urls: given.url, token, ca, followNodes: true });
  await client.send("account:payer", "open", { balance: 5 });
  await client.send("account:payee", "open", { balance: 0 });
  process.kill(given.pid, "SIGKILL");
  await client.send("account:payer", "pay", { to: "account:payee", amount: 5 });
});

test("the cluster's authority need not be a root", async (t) => {
  const { nodes, token, ca } = await devClusterUnderARoot(t);
  const urls = nodes.map((node) => node.url);
  const client = new Client({ urls, token, ca });
  await client.send("account:a", "open", { balance: 1 });
  assert.deepEqual(await balances(client), { "account:a": 1n });
  const stranger = new Client({ urls, token, patienceMs: 0 });
  await assert.rejects(stranger.now(), /certificate/);
});
