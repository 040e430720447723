// @ts-check
// The Cluster view: a table of nodes, and the panels of ranges, moves and backups.

/** @import { Cluster, Node, Placement } from "./answers.js" */
/** @import { Column } from "./tables.js" */

import { everySecond, get, isSignedIn } from "./api.js";
import { showBackups } from "./backups.js";
import { element, empty, find, grouped, render } from "./dom.js";
import { showMoves } from "./moves.js";
import { balancing, stateOf } from "./nodes.js";
import { filterRanges, showRanges } from "./ranges.js";
import { table } from "./tables.js";

/** @type {Cluster | undefined} */
let cluster;
/** @type {Placement | undefined} */
let placement;

/** @param {Cluster} latest */
export function showCluster(latest) {
  if (!cluster) everySecond(readPlacement);
  cluster = latest;
  draw();
}

/** Each call makes the node ask all the others, so none is made while another view is shown. */
async function readPlacement() {
  if (!find("#ranges").checkVisibility()) return isSignedIn();
  try {
    placement = await get("v1/placement");
    render(find("#ranges [role=alert]"));
    draw();
  } catch (problem) {
    render(find("#ranges [role=alert]"), `Cannot read the ranges. ${/** @type {Error} */ (problem).message}`);
    if (!placement) render(find("#ranges .scroll"), empty("Trying again every second."));
  }
  return true;
}

function draw() {
  if (!cluster) return;
  render(find("#machines .scroll"), nodeTable(cluster));
  render(find("#machines > p"), upgradeState(cluster));
  showMoves(cluster.balancer, placement?.splits ?? []);
  showBackups(cluster);
  if (placement) showRanges(cluster, placement);
}

/** @param {Cluster} cluster */
function upgradeState({ protocol, nodes }) {
  if (protocol === undefined) return null;
  const newer = nodes.filter(({ build }) => build && build.newest_protocol > protocol).length;
  const progress = ` An upgrade is unfinished: ${newer} of ${nodes.length} nodes run a newer build.`;
  return element("small", { class: newer ? "warn" : "" }, `Protocol ${protocol} is in force.`, newer > 0 && progress);
}

/** @param {Cluster} cluster */
function nodeTable({ nodes, balancer }) {
  /** @param {Node} node */
  const link = ({ name, url }) =>
    element("button", { class: "link", title: url, onclick: () => filterRanges(name) }, name);
  /** @param {Node} node */
  const isWell = (node) => stateOf(node)[0] === "well";
  /** @param {Node} node */
  const state = (node) => {
    const notes = [...(isWell(node) ? [] : [stateOf(node)[1]]), ...balancing(node, { ...balancer, moves: [] })];
    const tone = notes.length ? "warn" : "good";
    return element("span", { class: node.up ? tone : "bad" }, notes.join(", ") || "ready");
  };
  const sorted = nodes.toSorted(
    (a, b) => Number(isWell(a)) - Number(isWell(b)) || a.name.localeCompare(b.name, "en", { numeric: true }),
  );
  /** @type {Column<Node>} */
  const build = ["Build", (node) => node.build?.version ?? "–", "note"];
  return table(sorted, [
    ["Node", link],
    ["State", state],
    ["Region", (node) => node.region],
    ["Replicas", (node) => node.replicas.length, "number"],
    ["Leads", (node) => node.replicas.filter(({ leader }) => leader).length, "number"],
    ["Busy", ({ load }) => (load ? `${Math.round(100 * load.busy)}%` : "–"), "number"],
    ["Requests/s", ({ load }) => (load ? grouped(load.requests_per_second) : "–"), "number"],
    ...(nodes.some((node) => node.build) ? [build] : []),
  ]);
}
