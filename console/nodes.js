// Every node by region, with its replicas. Under `hopwire demo`, each also has a button that harms it.

import { call, get } from "./api.js";
import { element, find, grouped, plural, render } from "./dom.js";

/** A node with more shows only those in trouble, and no more of them than this. */
const REPLICAS_SHOWN_MAX = 24;
const DETOURS_SHOWN_MAX = 5;

/** What the demo has done to the cluster. Null anywhere else: a node has no such routes. */
let harm = null;
let redraw;

export const groupName = (controller) => (controller === null ? "dir" : `c${controller}`);

export async function findDemo() {
  harm = await get("demo").catch(() => null);
}

export function showNodes(cluster, rates) {
  const column = ([region, nodes]) =>
    element("div", {}, heading(region), nodes.map((node) => tile(node, rates.get(node.name), cluster.balancer)));
  const regions = [...Map.groupBy(cluster.nodes, (node) => node.region)];
  redraw = () => render(find("#nodes .scroll"), element("div", { class: "regions" }, regions.map(column)));
  redraw();
}

function heading(region) {
  const isCut = harm?.cut_region === region;
  return element(
    "div",
    { class: `region ${isCut ? "bad" : ""}` },
    region,
    harm && toggle(`demo/cut/${region}`, isCut, isCut ? "Rejoin" : "Cut off", region),
  );
}

function tile(node, rate, balancer) {
  const isKilled = Boolean(harm?.killed.includes(node.name));
  const [look, state] = isKilled ? ["absent", "killed"] : stateOf(node, rate);
  return element(
    "div",
    { class: `node ${look}`, "data-name": node.name, title: node.url },
    element("b", { class: "clip" }, node.name),
    harm && toggle(`demo/killed/${node.name}`, isKilled, isKilled ? "Start" : "Kill", node.name),
    element("small", { class: "clip" }, state),
    element("div", {}, replicas(node)),
    detours(node).map((text) => element("small", { class: "warn" }, text)),
    balancing(node, balancer).map((text) => element("small", { class: "warn clip", title: text }, text)),
  );
}

function detours({ broken_links }) {
  if (broken_links.length > DETOURS_SHOWN_MAX) return [`reaches ${broken_links.length} nodes through others`];
  return broken_links.map(({ to, through }) => `reaches ${to} through ${through}`);
}

export function balancing({ name, draining }, { moves, slow, given_up }) {
  const arrival = ({ controller, from, reason }) =>
    `takes ${groupName(controller)}${from.length ? ` from ${from.join(", ")}` : ""} (${reason})`;
  const notes = [draining && "draining", given_up.includes(name) && "given up", name in slow && `${slow[name]}% speed`];
  return [...notes.filter(Boolean), ...moves.filter(({ to }) => to.includes(name)).map(arrival)];
}

const IMPAIRMENTS = { cores: "short of CPU", disk: "slow disk", returning: "returning", catching_up: "catching up", cut_off: "cut off" };

function steppedAside({ state, share, cause }) {
  const takes = { out: "out", follower_only: `follower only, takes ${share}%` }[state] ?? `takes ${share}%`;
  return `${IMPAIRMENTS[cause] ?? "stepped aside"}: ${takes}`;
}

export function stateOf(node, rate) {
  if (!node.up) return ["absent", harm?.cut_region === node.region ? "cut off" : "no reply"];
  if (node.replicas.some((replica) => replica.waiting_for.length && !replica.arriving)) return ["troubled", "awaits its peers"];
  if (node.replicas.some((replica) => replica.consensus?.disk_stalled)) return ["troubled", "disk stalled"];
  if (node.disk_nearly_full) return ["troubled", "disk nearly full"];
  if (!node.ready) return ["troubled", "catching up"];
  if (node.service) return ["troubled", steppedAside(node.service)];
  return ["well", `${grouped(rate?.runs ?? 0)} runs/s, ${Math.round(100 * node.load.busy)}% busy`];
}

function replicas(node) {
  if (node.replicas.length <= REPLICAS_SHOWN_MAX) return node.replicas.map(replica);
  const leaders = node.replicas.filter(({ leader }) => leader).length;
  const troubled = node.up ? node.replicas.filter(troubleOf).slice(0, REPLICAS_SHOWN_MAX) : [];
  return [element("small", {}, `${plural(node.replicas.length, "replica")}, leads ${leaders}`), troubled.map(replica)];
}

function replica(status) {
  const { controller, leader, consensus, pending } = status;
  const [trouble, role] = [troubleOf(status), leader ? "leader" : "follower"];
  const detail = consensus ? `: term ${consensus.term}, log at ${consensus.committed}, ${pending} votes pending` : "";
  const attributes = { class: `replica ${trouble ? "troubled" : role}`, title: `${trouble ?? role}${detail}` };
  return element("span", attributes, groupName(controller));
}

export function troubleOf({ running, led_by, ready, arriving }) {
  if (arriving) return "arriving";
  if (!running) return "not running";
  if (!led_by) return "no leader";
  return ready ? null : "catching up";
}

function toggle(path, isHarmed, verb, victim) {
  const onclick = async () => {
    harm = await call(isHarmed ? "DELETE" : "PUT", path).catch(() => harm);
    redraw();
  };
  return element("button", { class: isHarmed ? "mend" : "harm", "aria-label": `${verb} ${victim}`, onclick }, verb);
}
