// Every replica, by group and region. Under `hopwire demo`, each also has a button that harms it.

import { call, get } from "./api.js";
import { element, find, grouped, render } from "./dom.js";

const REGIONS = [0, 1, 2];

/** What the demo has done to the cluster. Null anywhere else: a node has no such routes. */
let harm = null;
let redraw;

export async function findDemo() {
  harm = await get("demo").catch(() => null);
}

export function showReplicas(cluster, rates) {
  const groups = Map.groupBy(cluster.nodes, (node) => node.controller);
  const row = ([controller, nodes]) => [
    element("small", {}, controller === null ? "dir" : `c${controller}`),
    REGIONS.map((region) => {
      const here = nodes.filter((node) => node.region === region);
      return element("div", {}, here.map((node) => replica(node, rates.get(node.name))));
    }),
  ];
  redraw = () => {
    const cells = [element("span"), REGIONS.map(heading), [...groups].map(row)];
    render(find("#replicas .scroll"), element("div", { class: "regions" }, cells));
  };
  redraw();
}

function heading(region) {
  const isCut = harm?.cut_region === region;
  return element(
    "div",
    { class: `region ${isCut ? "bad" : ""}` },
    `Region ${region}`,
    harm && toggle(`demo/cut/${region}`, isCut, isCut ? "Rejoin" : "Cut off", `region ${region}`),
  );
}

function replica(node, rate) {
  const isKilled = Boolean(harm?.killed.includes(node.name));
  const [look, state] = isKilled ? ["absent", "killed"] : stateOf(node, rate);
  const { term, committed } = node.consensus ?? {};
  return element(
    "div",
    {
      class: `replica ${look}`,
      "data-name": node.name,
      title: node.up ? `${node.url}\nterm ${term}, log at ${committed}, ${node.pending} votes pending` : node.url,
    },
    element("b", { class: "clip" }, node.name),
    harm && toggle(`demo/killed/${node.name}`, isKilled, isKilled ? "Start" : "Kill", node.name),
    element("small", { class: "clip" }, state),
  );
}

function stateOf(node, rate) {
  if (!node.up) return ["absent", harm?.cut_region === node.region ? "cut off" : "no reply"];
  if (node.consensus.waiting_for.length) return ["troubled", "awaits its peers"];
  if (node.consensus.disk_stalled) return ["troubled", "disk stalled"];
  if (!node.led_by) return ["troubled", "no leader"];
  if (!node.ready) return ["troubled", "catching up"];
  const role = node.leader ? "leader" : "follower";
  return [role, rate?.runs ? `${role}, ${grouped(rate.runs)} runs/s` : role];
}

function toggle(path, isHarmed, verb, victim) {
  const onclick = async () => {
    harm = await call(isHarmed ? "DELETE" : "PUT", path).catch(() => harm);
    redraw();
  };
  return element("button", { class: isHarmed ? "mend" : "harm", "aria-label": `${verb} ${victim}`, onclick }, verb);
}
