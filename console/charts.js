// Small line charts.

import { element } from "./dom.js";

const POINTS = 60;

/** The last minute of some figure. A null is a second with no reading. */
export class Series {
  values = Array(POINTS).fill(null);

  push(value) {
    this.values = [...this.values.slice(1), value];
  }

  get latest() {
    return this.values.at(-1);
  }
}

/** `lines` maps a colour's class to its values. `cursor` is the index of a value to point at. */
export function chart(lines, { fromZero = true, cursor } = {}) {
  const known = Object.values(lines).flat().filter((value) => value !== null);
  const low = fromZero ? 0 : Math.min(...known);
  const range = (Math.max(low, ...known) - low) * 1.1 || 1;
  const x = (index) => (100 * index) / Math.max(1, Object.values(lines)[0].length - 1);
  const y = (value) => 100 - (100 * (value - low)) / range;
  const draw = ([colour, values]) => {
    const runs = unbroken(values);
    const line = (run) => "M" + run.map((index) => `${x(index)} ${y(values[index])}`).join("L");
    const area = (run) => `${line(run)}V100H${x(run[0])}Z`;
    return [
      element("path", { class: `area ${colour}`, d: runs.map(area).join("") }),
      element("path", { class: colour, d: runs.map((run) => `${line(run)}h0`).join("") }),
    ];
  };
  return element(
    "svg",
    { class: "chart", viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": true },
    element("path", { class: "axis", d: "M0 100H100" }),
    Object.entries(lines).map(draw),
    cursor !== undefined && element("path", { class: "warn", d: `M${x(cursor)} 0V100` }),
  );
}

/** The indexes of each stretch that has no null. */
function unbroken(values) {
  const runs = [];
  values.forEach((value, index) => {
    if (value === null) return;
    if (index === 0 || values[index - 1] === null) runs.push([]);
    runs.at(-1).push(index);
  });
  return runs;
}
