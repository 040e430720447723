// @ts-check
// The moves and splits that are under way, and what holds the balancer back.

/** @import { Balancer, Move, Placement } from "./answers.js" */

import { element, empty, find, render } from "./dom.js";
import { groupName } from "./nodes.js";

/** @type {Record<string, string>} */
const REASONS = {
  load: "to even the load",
  dead: "to replace a dead node",
  drain: "to drain a node",
  safety: "to survive more faults",
  stalled: "to take back a move that had stalled",
};

/**
 * @param {Balancer} balancer
 * @param {Placement["splits"]} splits
 */
export function showMoves({ paused, moves, lost_regions }, splits) {
  render(
    find("#moves small"),
    element("span", { class: paused ? "warn" : "" }, `the balancer is ${paused ? "paused" : "on"}`),
  );
  const items = [
    ...lost_regions.map((region) => item(`Most of ${region} is silent`, "its replicas stay where they are")),
    ...moves.map((move) => item(route(move), REASONS[move.reason] ?? move.reason)),
    ...splits.map(({ parent, child }) =>
      item(`${groupName(parent)} splits`, `${groupName(child)} takes part of its range`),
    ),
  ];
  render(find("#moves .scroll"), items.length ? items : empty("Nothing is moving or splitting."));
}

/** @param {Move} move */
function route({ controller, from, to }) {
  return [
    groupName(controller),
    from.length > 0 && ` from ${from.join(", ")}`,
    to.length > 0 && ` to ${to.join(", ")}`,
  ];
}

/**
 * @param {unknown} what
 * @param {string} why
 */
function item(what, why) {
  return element("div", { class: "item" }, element("p", {}, element("span", {}, what), element("small", {}, why)));
}
