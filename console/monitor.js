// @ts-check
// What a monitor's token may read: the metrics of the one node that serves the page.

/** @typedef {{ series: string, value: number, help: string }} Sample */

import { empty, find, render } from "./dom.js";
import { table } from "./tables.js";

/** @type {HTMLInputElement} */
const filter = find("#metrics input");
/** @type {Sample[]} */
let samples = [];

filter.oninput = draw;

/**
 * @param {string} exposition The answer of `/metrics`.
 * @returns {boolean} Whether the node is ready.
 */
export function showMetrics(exposition) {
  samples = [...parse(exposition)];
  draw();
  return samples.some(({ series, value }) => series === "ready" && value === 1);
}

/**
 * Of a histogram, only the sum and the count are kept.
 * @param {string} exposition
 * @returns {Generator<Sample>}
 */
function* parse(exposition) {
  let help = "";
  for (const line of exposition.split("\n")) {
    help = /^# HELP \S+ (.*)/.exec(line)?.[1] ?? help;
    const [, series, value] = /^hopwire_(.*) (\S+)$/.exec(line) ?? [];
    if (series && !series.includes("_bucket{")) yield { series, value: Number(value), help };
  }
}

function draw() {
  const wanted = filter.value.trim().toLowerCase();
  const shown = samples.filter(({ series, help }) => `hopwire_${series} ${help}`.toLowerCase().includes(wanted));
  shown.sort((a, b) => a.series.localeCompare(b.series));
  const listing = table(shown, [
    ["Metric", ({ series }) => series],
    ["Value", ({ value }) => value.toLocaleString("en-US"), "number"],
    ["Meaning", ({ help }) => help, "note"],
  ]);
  render(find("#metrics .scroll"), shown.length ? listing : empty("No metric matches."));
}
