// The console in a real browser, against `hopwire demo`. The tests share one demo, and run in order.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { promisify } from "node:util";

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
  await sees(page, "#health", "6 of 6 nodes ready");
  assert.equal(page.url(), `${origin}/`);
  await sees(page, "#rate strong", /^[1-9]/);
  await sees(page, "#waits strong", /^\d/);
  await sees(page, "#hot tr:nth-child(2)", "escrow:guarantee@ember");
  await sees(page, "#holdups .item", /waits? for/);
  await page.selectOption("#transactions select", "retried");
  await sees(page, "#timeline [data-step=attempt]", /in the lane on \w+-\d/);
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
  await sees(page, ".replica.leader", "dir");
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
    assert.equal((await fetch(`${origin}/demo/killed/east-1`, { method: "PUT", headers })).status, 403);
    assert.equal((await fetch(`${origin}/v1/activity`, { headers })).ok, false);
  }
});

test("the total stays put while nodes are killed and regions cut off", async (context) => {
  const page = await visit(context, address);
  for (const [harm, mend, sign] of [
    ["Kill east-1", "Start east-1", "5 of 6"],
    ["Kill west-2", "Start west-2", "5 of 6"],
    ["Cut off east", "Rejoin east", "4 of 6"],
  ]) {
    await press(page, harm);
    await sees(page, "#health", new RegExp(`${sign} nodes ready$`));
    await totalStaysPut(page);
    await sees(page, "#rate strong", /^[1-9]/);
    await press(page, mend);
    await sees(page, "#health", "6 of 6");
  }
  await totalStaysPut(page);
});

test("attempts in doubt are listed, the oldest first", async (context) => {
  // No button is sure to strand one, so two are added to a real answer.
  const page = await visit(context, address);
  await page.route("**/v1/activity*", async (route) => {
    const json = await (await route.fetch()).json();
    const doubt = (waited_ms, holds) => ({ attempt: "1", waited_ms, holds, waiting_for: [2] });
    const replica = json.cluster.nodes[3].replicas.find(({ controller }) => controller === 0);
    replica.in_doubt = [doubt(900, ["book:gilts"]), doubt(70_000, ["account:1@acme"])];
    await route.fulfill({ json });
  });
  await sees(page, "#doubt .item:first-child", /c0 on east-2 needs c2.*70.0 s.*account:1@acme/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a transaction is among the retried if it ran twice, or again in a lane", async (context) => {
  // Nothing is sure to make a gateway run one twice, so these replace the traces of a real answer.
  const span = (step, name) => ({ step, name, parent: null, start_us: 0, end_us: 5, object: null, failed: false });
  const trace = (key, began_unix_us, ...later) => ({
    trace_id: key, span_id: key, key, gateway: "east-1", caller: "acme", outcome: "committed", attempts: 1,
    message: "pay", object: `account:${key}`, began_unix_us, took_us: 9, spans: [span("run", "run 1"), ...later],
  });
  const traces = [
    trace("once", 3),
    trace("twice", 2, span("run", "run 2")),
    trace("queued", 1, span("attempt", "in the lane on west-1")),
  ];
  const page = await visit(context, address);
  await page.route("**/v1/activity*", async (route) => {
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), traces } });
  });
  await page.reload();
  await page.selectOption("#transactions select", "retried");
  await sees(page, "#timeline [data-step=run]", "run 2");
  const listed = await page.locator("#traces button > span.clip").allTextContents();
  assert.deepEqual(listed, ["pay account:twice", "pay account:queued"]);
  await page.locator("#traces button").last().click();
  await sees(page, "#timeline [data-step=attempt]", "in the lane on west-1");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a peer that is reached only through a third node is shown so", async (context) => {
  const page = await visit(context, address);
  const cut = async (from, nodes) => {
    const { url } = manifest.nodes.find(({ name }) => name === from);
    const request = { method: "PUT", headers: { authorization: `Bearer ${manifest.token}` } };
    assert.ok((await fetch(`${url}/v1/rehearsal/cuts`, { ...request, body: JSON.stringify({ nodes }) })).ok);
  };
  await Promise.all([cut("west-2", ["north-2"]), cut("north-2", ["west-2"])]);
  await sees(page, ".node[data-name=west-2]", "reaches north-2 through");
  await Promise.all([cut("west-2", []), cut("north-2", [])]);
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

const column = (page, card, place) => page.locator(`${card} td:nth-child(${place})`).allTextContents();

/** A real answer of the node's, for a test to change. */
async function answerTo(path) {
  for (;;) {
    const response = await fetch(nodeUrl() + path, { headers: { authorization: `Bearer ${manifest.token}` } });
    if (response.ok) return response.json();
    assert.ok([429, 503, 504].includes(response.status), await response.text());
  }
}

/** As `sees`, but it tries again, as a user would, if a busy cluster turns the read away. */
async function lists(page, hasText) {
  const [wanted, retry] = [page.locator("#objects", { hasText }), page.getByRole("button", { name: "Try again" })];
  for (const began = Date.now(); Date.now() - began < PATIENCE_MS; await retry.click()) {
    await wanted.or(retry).first().waitFor();
    if (await wanted.isVisible()) return;
  }
  assert.fail(await page.textContent("#objects"));
}

async function browse(context, token, kind) {
  const page = await visit(context, `${origin}/#token=${token}`);
  await press(page, "Objects");
  await lists(page, "By id");
  await page.selectOption("[name=kind]", kind);
  return page;
}

async function search(page, term) {
  await page.fill("[name=term]", term);
  await press(page, "List");
}

/** Acme has `slip:10` to `slip:36`, and Bolt `slip:37` to `slip:39`. */
async function deploySlips(context) {
  const cwd = mkdtempSync(join(tmpdir(), "hopwire-console-"));
  context.after(() => rmSync(cwd, { recursive: true }));
  const env = { ...process.env, HOPWIRE_URL: nodeUrl(), HOPWIRE_TOKEN: manifest.token };
  const hopwire = (cwd, ...words) => promisify(execFile)(demo.spawnfile, words, { cwd, env });
  await hopwire(cwd, "new", "slips");
  writeFileSync(
    join(cwd, "slips/index.ts"),
    `import { kind, schema, t } from "hopwire";
    const db = schema({
      pad: kind({}),
      slip: kind({ firm: t.owner, memo: t.string, amount: t.i64 }, { indexes: { own: { on: ["firm"] } } }),
      unused: kind({}),
    });
    db.kinds.pad.create("fill", {}, () => {
      const fields = { memo: "<img src=x>", amount: 9007199254740993n };
      for (let n = 10; n < 40; n++) db.create(\`slip:\${n}\`, { ...fields, firm: n < 37 ? "acme" : "bolt" });
      return {};
    });`,
  );
  await hopwire(join(cwd, "slips"), "deploy", "--patience", `${PATIENCE_MS}ms`);
  await operator("/v1/objects/pad:1/fill", "{}");
}

const slips = (first, count) => Array.from({ length: count }, (_, place) => `slip:${first + place}`);

test("objects are paged by kind, with amounts exact and markup as text, and lead to their histories", async (context) => {
  await deploySlips(context);
  const page = await browse(context, manifest.token, "slip");
  await lists(page, "slip:10");
  assert.deepEqual(await column(page, "#objects", 1), slips(10, 12));
  assert.match(await page.textContent("#objects tbody tr"), /"acme""<img src=x>"9,007,199,254,740,993/);
  await press(page, "Next");
  await lists(page, "13 to 24");
  await press(page, "Next");
  await lists(page, "25 to 30 of 30");
  assert.ok(await page.getByRole("button", { name: "Next" }).isDisabled());
  await press(page, "Previous");
  await lists(page, "13 to 24");
  assert.deepEqual(await column(page, "#objects", 1), slips(22, 12));
  await search(page, " 37 ");
  await lists(page, "1 to 2 of 2");
  await press(page, "slip:38");
  await sees(page, "#history [data-field=firm]", "bolt");
  await page.selectOption("[name=kind]", "unused");
  await lists(page, "No objects found");
});

test("a member lists only its own objects, and is told how", async (context) => {
  const page = await browse(context, await tokenFor("member", "bolt"), "account");
  await lists(page, "account has none");
  await page.selectOption("[name=kind]", "slip");
  await page.selectOption("[name=index]", "own");
  await search(page, "bolt");
  await lists(page, "1 to 3 of 3");
  assert.deepEqual(await column(page, "#objects", 1), slips(37, 3));
  await search(page, "acme");
  await lists(page, "Choose the index own, and give your own name");
  assert.deepEqual(await page.locator("nav button:visible").allTextContents(), ["Activity", "Objects"]);
});

test("a list keeps its cut and its place across empty pages and a failure, and says when the cut expires", async (context) => {
  const page = await browse(context, manifest.token, "unused");
  const objects = (ids) => ids.map((id) => ({ id, seq: 1, time: "", fields: {} }));
  const answers = [
    ...Array.from({ length: 10 }, () => ({ json: { objects: [], next: "a", at: "1" } })),
    { json: { objects: objects(slips(10, 2)), next: "b", at: "1" } },
    { status: 503, json: { message: "controller 2 is unreachable" } },
    { status: 410, json: { message: "expired" } },
    { json: { objects: objects(slips(12, 1)), next: null, at: "2" } },
  ];
  const asked = [];
  await page.route("**/v1/kinds/slip/*", (route) => {
    const query = new URL(route.request().url()).searchParams;
    asked.push(`${query.get("after")} at ${query.get("at")}`);
    return route.fulfill(answers.shift());
  });
  await page.selectOption("[name=kind]", "slip");
  await press(page, "Search further");
  await sees(page, "#objects [role=alert]", "controller 2 is unreachable");
  await press(page, "Try again");
  await sees(page, "#objects footer", "1 to 3 of 3, at several cuts");
  assert.deepEqual(await column(page, "#objects", 1), slips(10, 3));
  assert.deepEqual(asked.slice(10), ["a at 1", "b at 1", "b at 1", "b at null"]);
});

test("a monitor sees one node's metrics, and is told what it cannot see", async (context) => {
  const page = await visit(context, `${origin}/#token=${await tokenFor("monitor", "prometheus")}`);
  await sees(page, "#health", "This node is ready");
  await sees(page, "#metrics", "For those, sign in as an operator");
  await page.fill("#metrics input", "hopwire_replicas_running");
  assert.deepEqual(await column(page, "#metrics", 1), ["replicas_running"]);
  assert.equal(await page.locator(".card:visible, nav:visible").count(), 1);
});

test("the cluster's view has the real nodes and ranges", async (context) => {
  const page = await visit(context, address);
  await press(page, "Cluster");
  await sees(page, "#ranges tr:has(.leader)", /^dirready/);
  await sees(page, "#ranges tr:has(.leader)", /^c5ready[\d.]+%(\w+-\d){3}/);
  assert.deepEqual((await column(page, "#machines", 1)).toSorted(), manifest.nodes.map(({ name }) => name).toSorted());
  await sees(page, "#moves", "the balancer is on");
});

test("the page goes on when a node that has just been retired still replies", async (context) => {
  const activity = await answerTo("/v1/activity");
  activity.gateways.push({ ...activity.gateways[0], name: "retired", holdups: [] });
  activity.cluster.link_delay_ms = 77;
  const page = await visit(context, address);
  await page.route("**/v1/activity*", (route) => route.fulfill({ json: activity }));
  await sees(page, "#shape", "77 ms apart");
  activity.cluster.link_delay_ms = 78;
  await sees(page, "#shape", "78 ms apart");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("among 36 nodes and 100 ranges trouble comes first, a node's ranges are found, and a phone's width is enough", async (context) => {
  // So large a cluster would slow the other tests, so real answers are enlarged.
  const [activity, placement] = [await answerTo("/v1/activity"), await answerTo("/v1/placement")];
  const { cluster } = activity;
  const [real] = cluster.nodes.flatMap(({ replicas }) => replicas);
  const well = { ...real, running: true, ready: true, arriving: false, led_by: "n", waiting_for: [], consensus: null };
  const node = { ...cluster.nodes[0], up: true, ready: true, disk_nearly_full: false };
  const build = (place) => ({ version: place < 2 ? "0.2.0" : "0.1.0", newest_protocol: place < 2 ? 8 : 7 });
  cluster.nodes = Array.from({ length: 36 }, (_, n) => ({ ...node, name: `n-${n}`, build: build(n), replicas: [] }));
  placement.controllers = Array.from({ length: 100 }, (_, id) => ({ ...placement.controllers[0], id }));
  for (const { id } of [placement.directory, ...placement.controllers]) {
    for (const step of [0, 1, 2]) cluster.nodes[(id + step) % 36].replicas.push({ ...well, controller: id, leader: !step });
  }
  cluster.nodes[30].up = cluster.nodes[30].ready = false;
  for (const replica of cluster.nodes[30].replicas) replica.running = replica.leader = false;
  cluster.nodes[3].replicas[0].archive_failure = "<b>denied</b>";
  const moves = [{ controller: 99, from: ["n-27"], to: ["n-3"], reason: "drain" }];
  Object.assign(cluster, { controllers: 100, protocol: 7, archive: "s3://old", outages: [{ controller: 66, needs: ["n-30"] }] });
  Object.assign(cluster.balancer, { paused: true, moves, lost_regions: [] });
  cluster.backup = { time: "2027-01-08T12:00:00Z", lag_ms: 3 * 3_600_000 };
  placement.splits = [{ parent: 98, child: 100 }];

  const page = await visit(context, address);
  let placed = { status: 503, json: { message: "too busy" } };
  await page.route("**/v1/activity*", (route) => route.fulfill({ json: activity }));
  await page.route("**/v1/placement", (route) => route.fulfill(placed));
  await page.setViewportSize({ width: 390, height: 800 });
  await sees(page, "#health", "35 of 36");
  await press(page, "Cluster");
  await sees(page, "#ranges [role=alert]", "too busy");
  placed = { json: placement };
  await sees(page, "#ranges tbody tr:first-child", "c30no leader");
  const states = await column(page, "#ranges", 2);
  const troubles = ["no leader", "stopped, needs n-30", ...Array(4).fill("2 of 3 ready"), "splitting", "moving"];
  assert.deepEqual(states, [...troubles, ...Array(93).fill("ready")]);
  await sees(page, "#machines tbody tr:first-child", "n-30no reply");
  await sees(page, "#machines", /Protocol 7 is in force. An upgrade is unfinished: 2 of 36.*0\.2\.0/s);
  await sees(page, "#moves", /paused\s*c99 from n-27 to n-3to drain a nodec98 splitsc100/);
  await sees(page, "#backup .warn", "3 hours behind");
  await sees(page, "#archive", /Failing for 1 replica.*<b>denied<\/b>/);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  await press(page, "n-3");
  assert.deepEqual(await column(page, "#ranges", 1), [1, 2, 3, 37, 38, 39, 73, 74, 75].map((id) => `c${id}`));
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("no page threw, broke its policy or reached for another host", () => {
  assert.deepEqual(complaints, []);
});
