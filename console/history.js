// One object's history, with a slider over its identifiers. A history can be very long, so only
// the entries around the slider are fetched.

import { get } from "./api.js";
import { chart } from "./charts.js";
import { element, empty, find, grouped, render } from "./dom.js";

const PAGE_ENTRIES = 200;
const NEIGHBOURS = 3;

const [form, slider, body] = ["form", "> input", "> div"].map((part) => find(`#history ${part}`));
/** The object's id, the cut that it is read at, and the page of entries in hand. */
let shown = null;
/** An answer to any but the last question is dropped. */
let questions = 0;

render(body, empty("Name an object, to see it as it was at any identifier."));
form.onsubmit = (event) => {
  event.preventDefault();
  open(form.object.value.trim());
};
slider.oninput = () => moveTo(slider.valueAsNumber).catch(showProblem);

/** A link to an object's history, at an identifier if one is given. */
export function objectLink(id, at) {
  const onclick = async () => {
    await open(id, at);
    find("#history").scrollIntoView({ behavior: "smooth" });
  };
  return element("button", { class: "link", onclick }, id);
}

/** Shows this one, unless the user has an object in mind. */
export function suggestObject(id) {
  if (!questions && !form.object.value && document.activeElement !== form.object) open(id);
}

async function open(id, at) {
  const question = ++questions;
  const path = `v1/objects/${encodeURIComponent(id)}`;
  form.object.value = id;
  slider.hidden = true;
  render(body, empty("Loading…"));
  try {
    const [latest, then] = await Promise.all([lastEntry(path), at && lastEntry(path, at)]);
    if (question !== questions) return;
    shown = { path, at: latest.at, entries: [] };
    Object.assign(slider, { min: 1, max: latest.seq, value: (then ?? latest).seq, hidden: false });
    await moveTo(slider.valueAsNumber).catch(showProblem);
  } catch (problem) {
    if (question === questions) showProblem(problem);
  }
}

/** A destroyed object cannot be read, but its history can. */
async function lastEntry(path, at) {
  try {
    return await get(path, { at });
  } catch (problem) {
    const last = problem.status === 404 && (await endOfHistory(path, at));
    if (!last) throw problem;
    return last;
  }
}

/** Any page may be short, so only an empty one is the end. */
async function endOfHistory(path, at) {
  for (let last = null; ; ) {
    const page = await get(`${path}/history`, { after: last?.seq, at: last?.at ?? at, limit: 1000 });
    if (!page.entries.length) return last;
    last = { seq: page.entries.at(-1).seq, at: page.at };
  }
}

async function moveTo(seq) {
  const question = ++questions;
  const has = (wanted) => shown.entries.some((entry) => entry.seq === wanted);
  if (!has(Math.max(1, seq - NEIGHBOURS)) || !has(Math.min(slider.max, seq + NEIGHBOURS))) {
    const after = Math.max(0, Math.min(seq - PAGE_ENTRIES / 2, slider.max - PAGE_ENTRIES));
    const page = (after) => get(`${shown.path}/history`, { after, limit: PAGE_ENTRIES, at: shown.at });
    let { entries } = await page(after);
    // A page of large entries is cut short.
    if (!entries.some((entry) => entry.seq >= seq)) ({ entries } = await page(seq - 1));
    if (question !== questions) return;
    shown.entries = entries;
  }
  // A member sees only the entries of its own time as the owner.
  draw(shown.entries, Math.max(0, shown.entries.findIndex((entry) => entry.seq >= seq)));
}

function draw(entries, index) {
  const entry = entries[index];
  const first = Math.max(0, Math.min(index - NEIGHBOURS, entries.length - 2 * NEIGHBOURS - 1));
  render(
    body,
    element(
      "p",
      { class: "note" },
      `Entry ${grouped(entry.seq)} of ${grouped(Number(slider.max))}, at `,
      element("code", { class: "accent" }, entry.history_id),
      `, ${entry.time}`,
    ),
    element(
      "div",
      { class: "split" },
      fieldTable(entry, entries[index - 1]),
      entryTable(entries.slice(first, first + 2 * NEIGHBOURS + 1), entry),
      trend(entries, index),
    ),
  );
}

function fieldTable({ fields }, previous) {
  if (!fields) return empty("Destroyed.");
  const row = ([name, value]) => {
    const old = previous?.fields?.[name] ?? value;
    const change = isAmount(value) ? BigInt(value) - BigInt(old) : 0n;
    const difference = change ? `${change > 0 ? "+" : ""}${grouped(change)}` : text(old) !== text(value) && `was ${text(old)}`;
    return element(
      "tr",
      { "data-field": name },
      element("td", { class: "note" }, name),
      element("td", { class: "number", title: text(value) }, text(value)),
      element("td", { class: change < 0 ? "bad" : "good" }, difference),
    );
  };
  return element("div", {}, element("table", {}, Object.entries(fields).map(row)));
}

function entryTable(entries, chosen) {
  const row = (entry) =>
    element(
      "tr",
      { class: entry === chosen ? "chosen" : "" },
      [grouped(entry.seq), entry.change, entry.request].map((cell) => element("td", { title: cell }, cell)),
      element("td", { class: "note" }, element("code", { title: entry.hash }, entry.hash)),
    );
  const headings = ["Entry", "Change", "Request", "Hash"].map((heading) => element("th", {}, heading));
  return element("div", {}, element("table", {}, element("tr", {}, headings), entries.map(row)));
}

/** The amount that takes the most values in this page. */
function trend(entries, cursor) {
  const valuesOf = (name) => entries.map(({ fields }) => (fields ? Number(fields[name]) : null));
  const variety = (name) => new Set(valuesOf(name)).size;
  const amounts = Object.entries(entries[0].fields ?? {}).filter(([, value]) => isAmount(value));
  const [name] = amounts.map(([name]) => name).sort((a, b) => variety(b) - variety(a));
  if (!name || entries.length < 2) return null;
  const caption = `${name}, over entries ${grouped(entries[0].seq)} to ${grouped(entries.at(-1).seq)}`;
  const line = chart({ accent: valuesOf(name) }, { fromZero: false, cursor });
  return element("div", {}, element("p", { class: "note" }, caption), line);
}

function showProblem({ message }) {
  slider.hidden = true;
  render(body, empty(`${form.object.value}: ${message}`));
}

const isAmount = (value) => typeof value === "bigint" || Number.isInteger(value);

export function text(value) {
  if (isAmount(value)) return grouped(value);
  return JSON.stringify(value, (_, part) => (typeof part === "bigint" ? String(part) : part));
}
