// Where transactions get in each other's way: hot objects, queues, and attempts in doubt.

import { duration, element, empty, find, plural, render } from "./dom.js";
import { objectLink } from "./history.js";
import { groupName } from "./nodes.js";

/** Most queues last less than a second, which is too short to read. */
const REMEMBER_MS = 30_000;
const IN_DOUBT_LISTED_MAX = 50;

/** The last queue seen for each object. */
const holdups = new Map();

export function showContention({ hot, sampled, gateways, cluster }) {
  render(find("#hot .scroll"), hot.length ? hotTable(hot, sampled) : empty("Nothing has changed lately."));
  showHoldups(gateways);
  showDoubts(cluster.nodes);
}

function hotTable(hot, sampled) {
  const row = ({ object, changes, lost, waited_us }) =>
    element(
      "tr",
      {},
      element("td", {}, objectLink(object)),
      element(
        "td",
        { class: "share" },
        element("i", { style: `width: ${(70 * changes) / sampled}%` }),
        `${((100 * changes) / sampled).toFixed(changes * 10 < sampled ? 1 : 0)}%`,
      ),
      element("td", { class: `number ${lost ? "bad" : "note"}` }, lost),
      element("td", { class: "number note" }, waited_us ? duration(waited_us / 1000) : "–"),
    );
  const headings = ["Object", "Changed by", "No votes", "Waited"].map((text, column) =>
    element("th", { class: column > 1 ? "number" : "" }, text),
  );
  return element("table", {}, element("tr", {}, headings), hot.map(row));
}

function showHoldups(gateways) {
  const now = performance.now();
  for (const gateway of gateways) {
    for (const holdup of gateway.holdups) holdups.set(holdup.object, { ...holdup, node: gateway.name, seen: now });
  }
  for (const [object, { seen }] of holdups) if (now - seen > REMEMBER_MS) holdups.delete(object);
  const item = ({ object, holders, waiters, node, seen }) =>
    entry(
      [objectLink(object), element("small", {}, `${node}, ${seen === now ? "now" : `${Math.round((now - seen) / 1000)} s ago`}`)],
      element("span", { class: "warn" }, named(waiters)),
      waiters.count === 1 ? " waits for " : " wait for ",
      holders.count ? named(holders) : "its turn in the lane",
    );
  const items = [...holdups.values()].sort((a, b) => b.seen - a.seen).map(item);
  render(find("#holdups .scroll"), items.length ? items : empty("No transaction is waiting for another."));
}

function named({ count, keys }) {
  return keys.slice(0, 2).join(", ") + (count > 2 ? ` and ${count - 2} more` : "");
}

function showDoubts(nodes) {
  const doubts = nodes.flatMap(({ name, replicas }) =>
    replicas.flatMap(({ controller, in_doubt }) =>
      in_doubt.map((doubt) => ({ ...doubt, at: `${groupName(controller)} on ${name}` })),
    ),
  );
  doubts.sort((a, b) => b.waited_ms - a.waited_ms);
  const item = ({ attempt, waited_ms, holds, waiting_for, at }) =>
    entry(
      [
        element("span", { title: `attempt ${attempt}` }, `${at} needs ${waiting_for.map(groupName).join(", ") || "its own log"}`),
        element("span", { class: "bad" }, duration(waited_ms)),
      ],
      `holds ${plural(holds.length, "object")}: `,
      holds.map((object) => [objectLink(object), " "]),
    );
  const none = "None. If a gateway dies in mid-commit, the controllers finish its work among themselves.";
  render(find("#doubt .scroll"), doubts.length ? doubts.slice(0, IN_DOUBT_LISTED_MAX).map(item) : empty(none));
}

function entry(heading, ...detail) {
  return element("div", { class: "item" }, element("p", {}, heading), element("p", { class: "note clip" }, detail));
}
