// The console in a real browser, against `hopwire demo`. The tests share one demo, and run in order.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { delimiter, join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";

import { chromium } from "playwright-core";

/** Not a measure of speed: it only turns a hang into a failure. */
const PATIENCE_MS = 90_000;
const TOTAL = "1,000,000,000";

const complaints = [];
let demo, browser, address, origin, manifest;

before(async () => {
  demo = spawn(process.env.HOPWIRE_BINARY ?? "hopwire", ["demo"], { stdio: ["ignore", "pipe", "inherit"] });
  for await (const line of createInterface(demo.stdout)) {
    address ??= line.match(/http:\S+/)?.[0];
    const path = line.match(/listed in (.*)/)?.[1];
    if (path && (manifest = JSON.parse(readFileSync(path)))) break;
  }
  assert.ok(manifest, "the demo did not start");
  demo.stdout.resume();
  origin = new URL(address).origin;
  // Chromium's sandbox refuses to run as root.
  browser = await chromium.launch({ executablePath: findChromium(), chromiumSandbox: process.getuid() !== 0 });
});

after(async () => {
  await browser?.close();
  if (demo.kill()) await once(demo, "exit");
});

function findChromium() {
  const names = ["chromium", "chromium-browser", "google-chrome"];
  const paths = process.env.PATH.split(delimiter).flatMap((folder) => names.map((name) => join(folder, name)));
  return paths.find(existsSync) ?? assert.fail("chromium is not on the PATH");
}

async function visit(context, url) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  context.after(() => page.close());
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => complaints.push(error.stack));
  page.on("console", (message) => /Content Security/.test(message.text()) && complaints.push(message.text()));
  page.on("request", (request) => new URL(request.url()).origin === new URL(url).origin || complaints.push(request.url()));
  await page.goto(url);
  return page;
}

const sees = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const press = (page, name) => page.getByRole("button", { name, exact: true }).click();
const nodeUrl = () => manifest.nodes.at(-1).url;

/** `body` is text, so that it may hold a 64-bit amount. */
async function operator(path, body) {
  const headers = { authorization: `Bearer ${manifest.token}`, "idempotency-key": crypto.randomUUID() };
  for (;;) {
    const response = await fetch(nodeUrl() + path, { method: "POST", headers, body });
    if (response.ok) return response.json();
    assert.ok([429, 503, 504].includes(response.status), await response.text());
  }
}

async function tokenFor(role, name) {
  const issued = await operator("/v1/tokens", JSON.stringify({ role, names: [name] }));
  return issued.tokens[0].token;
}

async function showHistory(page, object) {
  await page.fill("#history [name=object]", object);
  await press(page, "Show the latest");
}

/** Waits until the total has been read at two more cuts, and has never moved. */
async function totalStaysPut(page) {
  const cuts = async () => Number((await page.textContent("#money .note")).match(/the same at (\d+)/)?.[1]);
  await sees(page, "#money .note", "the same at");
  const [first, began] = [await cuts(), Date.now()];
  while (!((await cuts()) >= first + 2)) {
    assert.ok(Date.now() - began < PATIENCE_MS, "no new total");
    await page.waitForTimeout(100);
  }
  assert.equal(await page.textContent("#money strong"), TOTAL);
}

test("the demo's address signs in, and shows a living cluster", async (context) => {
  const page = await visit(context, address);
  await sees(page, "#health", "15 of 15 replicas ready");
  assert.equal(page.url(), `${origin}/`);
  await sees(page, "#rate strong", /^[1-9]/);
  await sees(page, "#waits strong", /^\d/);
  await sees(page, "#hot tr:nth-child(2)", "escrow:guarantee@ember");
  await sees(page, "#holdups .item", /waits? for/);
  await page.selectOption("#transactions select", "retried");
  await sees(page, "#timeline [data-step=attempt]", "in the lane on c");
  const runs = page.locator("#timeline [data-step]", { hasText: /^(run \d|in the lane on)/ });
  await runs.nth(1).waitFor();
  await page.selectOption("#transactions select", "newest");
  await sees(page, "#timeline [data-step=hop]", "hop to c");
  await sees(page, "#timeline [data-step=vote]", "votes Yes");
  await totalStaysPut(page);
});

test("the slider shows each past state, with 64-bit amounts exact and markup as text", async (context) => {
  await operator("/v1/objects/account:rich/open", '{"balance": 0, "firm": "<img src=x>"}');
  await operator("/v1/objects/account:rich/setCreditLimit", '{"creditLimit": 9007199254740993}');
  const page = await visit(context, address);
  await showHistory(page, "account:rich");
  await sees(page, "[data-field=creditLimit] .number", "9,007,199,254,740,993");
  await sees(page, "[data-field=firm]", "<img src=x>");
  await page.locator("#history > input").press("Home");
  await sees(page, "[data-field=creditLimit] .number", /^0$/);
  await sees(page, "#history .chosen", "created");
});

test("the last entry of a destroyed object is found beyond a short page", async (context) => {
  await operator("/v1/objects/account:gone/open", '{"balance": 0}');
  await operator("/v1/objects/account:gone/setCreditLimit", '{"creditLimit": 1}');
  await operator("/v1/objects/account:gone/setCreditLimit", '{"creditLimit": 2}');
  const page = await visit(context, address);
  await page.route(/account%3Agone$/, (route) => route.fulfill({ status: 404, json: { message: "destroyed" } }));
  await page.route(/account%3Agone\/history/, (route) =>
    route.continue({ url: route.request().url().replace("limit=1000", "limit=1") }),
  );
  await showHistory(page, "account:gone");
  await sees(page, "#history .chosen", "rewritten");
  await sees(page, "#history .note", "Entry 3 of 3");
});

test("a node serves the console too, asks for a token, and has no buttons that do harm", async (context) => {
  const page = await visit(context, nodeUrl());
  await page.fill("[name=token]", "wrong");
  await press(page, "Sign in");
  await sees(page, "[role=alert]", "does not know that token");
  await page.fill("[name=token]", manifest.token);
  await press(page, "Sign in");
  await sees(page, ".replica.leader", "leader");
  assert.equal(await page.locator("button.harm").count(), 0);
});

test("an auditor sees the money, and a member only its own objects", async (context) => {
  const [auditor, member] = [await tokenFor("auditor", "revenue"), await tokenFor("member", "bolt")];
  const auditors = await visit(context, `${origin}/#token=${auditor}`);
  await sees(auditors, "#money strong", TOTAL);
  assert.equal(await auditors.locator(".card:visible").count(), 2);

  const members = await visit(context, `${origin}/#token=${member}`);
  await showHistory(members, "account:3@bolt");
  await sees(members, "[data-field=firm]", "bolt");
  await showHistory(members, "account:3@acme");
  await sees(members, "#history", "you have no such object");
  assert.equal(await members.locator(".card:visible").count(), 1);

  for (const token of [auditor, member, ""]) {
    const headers = { authorization: `Bearer ${token}` };
    assert.equal((await fetch(`${origin}/demo/killed/c0-a`, { method: "PUT", headers })).status, 403);
    assert.equal((await fetch(`${origin}/v1/activity`, { headers })).ok, false);
  }
});

test("the total stays put while replicas are killed and regions cut off", async (context) => {
  const page = await visit(context, address);
  for (const [harm, mend, sign] of [
    ["Kill dir-a", "Start dir-a", "14 of 15"],
    ["Kill c1-b", "Start c1-b", "14 of 15"],
    ["Cut off region 0", "Rejoin region 0", "10 of 15"],
  ]) {
    await press(page, harm);
    await sees(page, "#health", new RegExp(`${sign} replicas ready$`));
    await totalStaysPut(page);
    await sees(page, "#rate strong", /^[1-9]/);
    await press(page, mend);
    await sees(page, "#health", "15 of 15");
  }
  await totalStaysPut(page);
});

test("attempts in doubt are listed, the oldest first", async (context) => {
  // No button is sure to strand one, so two are added to a real answer.
  const page = await visit(context, address);
  await page.route("**/v1/activity*", async (route) => {
    const json = await (await route.fetch()).json();
    const doubt = (waited_ms, holds) => ({ attempt: "1", waited_ms, holds, waiting_for: [2] });
    json.cluster.nodes[3].in_doubt = [doubt(900, ["book:gilts"]), doubt(70_000, ["account:1@acme"])];
    await route.fulfill({ json });
  });
  await sees(page, "#doubt .item:first-child", /c0-a needs c2.*70.0 s.*account:1@acme/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("only a transaction that ran again is listed as retried, and its runs are named", async (context) => {
  // The demo's retries may all be in lanes, so a real trace is given the runs of each sort.
  const page = await visit(context, address);
  const sorts = { once: ["run 1"], again: ["run 1", "run 2"], handed: ["run 1", "in the lane on c0-a"] };
  await page.route("**/v1/activity*", async (route) => {
    const json = await (await route.fetch()).json();
    const span = (name) => ({ step: name.startsWith("run") ? "run" : "attempt", name, parent: null, start_us: 0, end_us: 1 });
    const like = (real) =>
      Object.entries(sorts).map(([message, names]) => ({ ...real, span_id: message, message, spans: names.map(span) }));
    json.traces = json.traces.slice(0, 1).flatMap(like);
    await route.fulfill({ json });
  });
  await page.reload();
  await sees(page, "#traces .clip", /^once /);
  await page.selectOption("#transactions select", "retried");
  const listed = await page.locator("#traces span.clip").allTextContents();
  assert.deepEqual(listed.map((text) => text.split(" ")[0]), ["again", "handed"]);
  await sees(page, "#timeline [data-step=run]", "run 2");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("no page threw, broke its policy or reached for another host", () => {
  assert.deepEqual(complaints, []);
});
