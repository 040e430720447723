// A list of sampled transactions, and one of them step by step.

import { duration, element, empty, find, plural, render } from "./dom.js";
import { objectLink } from "./history.js";

const KEPT_MAX = 1500;
const LISTED_MAX = 30;

const newest = (a, b) => b.began_unix_us - a.began_unix_us;
const VIEWS = {
  slowest: (all) => all.sort((a, b) => b.took_us - a.took_us),
  newest: (all) => all.sort(newest),
  retried: (all) => all.filter((trace) => runsOf(trace) > 1).sort(newest),
  uncommitted: (all) => all.filter((trace) => trace.outcome !== "committed").sort(newest),
};

const [view, list] = [find("#transactions select"), find("#traces")];
const kept = new Map();
let listed = [];
/** Until the user chooses one, the first in the list is shown. */
let chosen = null;

view.onchange = () => {
  chosen = null;
  relist();
};

export function showTraces(traces) {
  for (const trace of traces) kept.set(trace.span_id, trace);
  for (const id of kept.keys()) if (kept.size > KEPT_MAX) kept.delete(id);
  // A list that moves under the pointer cannot be clicked.
  if (!list.matches(":hover, :has(:focus-visible)") || !listed.length) relist();
}

function relist() {
  listed = VIEWS[view.value]([...kept.values()]).slice(0, LISTED_MAX);
  draw();
}

function draw() {
  const shown = chosen ?? listed[0];
  render(list, listed.map((trace) => item(trace, trace.span_id === shown.span_id)));
  render(find("#timeline"), shown ? timeline(shown) : empty("None yet. Each node samples a few a second."));
}

function item(trace, isShown) {
  const onclick = () => {
    chosen = trace;
    draw();
  };
  const hops = trace.spans.filter((span) => span.name.startsWith("hop")).length;
  return element(
    "button",
    { "aria-pressed": isShown, onclick },
    element("span", { class: "clip" }, `${trace.message} ${trace.object}`),
    element("span", { class: "number" }, duration(trace.took_us / 1000)),
    element("small", { class: "clip" }, `${plural(hops, "hop")}, ${plural(trace.attempts, "attempt")}`),
    element("small", { class: `number ${toneOf(trace)}` }, trace.outcome),
  );
}

function timeline(trace) {
  const ticks = [0, 0.5, 1].map((share) => (share ? duration((share * trace.took_us) / 1000) : "0"));
  const facts = `key ${trace.key}, from ${trace.caller} through ${trace.gateway}`;
  return [
    element(
      "h3",
      {},
      trace.message,
      objectLink(trace.object, trace.history_id),
      element("span", { class: `pill ${toneOf(trace)}` }, trace.outcome),
    ),
    element(
      "p",
      { class: "note clip", title: `trace ${trace.trace_id}` },
      facts,
      trace.history_id && [", at ", element("code", {}, trace.history_id)],
    ),
    element("div", { class: "ruler" }, element("div", {}, ticks.map((tick) => element("span", {}, tick)))),
    trace.spans.map((span) => row(span, Math.max(1, trace.took_us))),
  ];
}

function row({ step, name, parent, start_us, end_us, object, failed }, whole) {
  const place = `left: ${(100 * start_us) / whole}%; width: ${(100 * (end_us - start_us)) / whole}%`;
  const label = [name, object && [step === "wait" ? " for " : " over ", objectLink(object)]];
  // Only the time of a whole run is measured. Its hops share it.
  const about = step === "hop" ? "≈" : "";
  return element(
    "div",
    { class: `span ${parent === null ? "" : "child"}`, "data-step": step, title: `${name} ${object ?? ""}` },
    element("span", { class: "clip" }, label, failed && step === "run" && ", not heard from"),
    element("span", { class: "lane" }, element("i", { class: failed ? "bad" : step, style: place })),
    element("small", { class: "number clip" }, about + duration((end_us - start_us) / 1000)),
  );
}

const runsOf = (trace) => trace.spans.filter(({ step, name }) => step === "run" || name.startsWith("in the lane")).length;
const toneOf = ({ outcome }) => ({ committed: "good", refused: "warn" })[outcome] ?? "bad";
