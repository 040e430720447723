// @ts-check
// Each controller's range of keys, with its replicas and their health. Those in trouble come first.

/** @import { Cluster, PlacedGroup, Placement, Replica } from "./answers.js" */
/** @typedef {Replica & { node: string }} Hosted */
/** @typedef {PlacedGroup & { replicas: Hosted[], tone: string, state: string }} Row */

import { element, empty, find, grouped, render } from "./dom.js";
import { groupName, troubleOf } from "./nodes.js";
import { table } from "./tables.js";

const TONES_WORST_FIRST = ["bad", "warn", "accent", "good"];
const KEYS = 2 ** 64;

/** @type {HTMLInputElement} */
const filter = find("#ranges input");
/** @type {Row[]} */
let rows = [];

filter.oninput = draw;

/**
 * @param {Cluster} cluster
 * @param {Placement} placement
 */
export function showRanges(cluster, placement) {
  const hosted = cluster.nodes.flatMap(({ name, replicas }) => replicas.map((replica) => ({ ...replica, node: name })));
  const byGroup = Map.groupBy(hosted, (replica) => replica.controller);
  rows = [placement.directory, ...placement.controllers].map(({ id, range }) => {
    const replicas = byGroup.get(id) ?? [];
    const [tone, state] = healthOf(id, replicas, cluster, placement);
    return { id, range, replicas, tone, state };
  });
  rows.sort((a, b) => TONES_WORST_FIRST.indexOf(a.tone) - TONES_WORST_FIRST.indexOf(b.tone));
  draw();
}

/** @param {string} name A node's or a controller's. */
export function filterRanges(name) {
  filter.value = name;
  filter.scrollIntoView({ block: "nearest" });
  draw();
}

/**
 * @param {PlacedGroup["id"]} id
 * @param {Hosted[]} replicas
 * @param {Cluster} cluster
 * @param {Placement} placement
 * @returns {[tone: string, state: string]}
 */
function healthOf(id, replicas, { outages, balancer }, { splits }) {
  const needs = outages.find(({ controller }) => controller === id)?.needs;
  if (needs) return ["bad", needs.length ? `stopped, needs ${needs.join(", ")}` : "stopped"];
  if (!replicas.some(({ leader }) => leader)) return ["bad", "no leader"];
  const serving = replicas.filter(({ arriving }) => !arriving);
  const ready = serving.filter((replica) => !troubleOf(replica));
  if (ready.length < serving.length) return ["warn", `${ready.length} of ${serving.length} ready`];
  if (balancer.moves.some(({ controller }) => controller === id)) return ["accent", "moving"];
  return splits.some(({ parent }) => parent === id) ? ["accent", "splitting"] : ["good", "ready"];
}

function draw() {
  if (!rows.length) return;
  const shown = matching(filter.value.trim().toLowerCase());
  const listing = table(shown, [
    ["Group", ({ id }) => groupName(id)],
    ["State", ({ tone, state }) => element("span", { class: tone }, state)],
    ["Keys", keys],
    ["Replicas", ({ replicas }) => replicas.map(chip)],
    ["Log, kB/s", logRate, "number"],
  ]);
  render(find("#ranges .scroll"), shown.length ? listing : empty("No range matches that name."));
}

/**
 * A whole name wins over a beginning, so that `east-1` does not also find `east-12`.
 * @param {string} wanted
 */
function matching(wanted) {
  /** @param {Row} row */
  const names = ({ id, replicas }) => [groupName(id), ...replicas.map(({ node }) => node.toLowerCase())];
  const exact = rows.filter((row) => names(row).includes(wanted));
  return exact.length ? exact : rows.filter((row) => names(row).some((name) => name.startsWith(wanted)));
}

/** @param {Row} row */
function keys({ range }) {
  if (!range) return element("small", {}, "the directory");
  const [first, last] = [range.first, range.last].map((key) => (100 * parseInt(key, 16)) / KEYS);
  const bar = element("i", { style: `left: ${first}%; width: ${last - first}%` });
  return [
    element("span", { class: "keys", title: `${range.first} to ${range.last}` }, bar),
    `${(last - first).toFixed(1)}%`,
  ];
}

/** @param {Hosted} replica */
function chip(replica) {
  const [trouble, role] = [troubleOf(replica), replica.leader ? "leader" : "follower"];
  return element("span", { class: `replica ${trouble ? "troubled" : role}`, title: trouble ?? role }, replica.node);
}

/** @param {Row} row */
function logRate({ replicas }) {
  const leader = replicas.find((replica) => replica.leader);
  return leader ? grouped(leader.log_bytes_per_second / 1000) : "–";
}
