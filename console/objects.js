// @ts-check
// The Objects view: choose a kind and an order, and page through what the token may read.

/** @import { Index, Kind, Page } from "./answers.js" */
/** @import { Problem } from "./api.js" */
/** @import { Column } from "./tables.js" */

import { get } from "./api.js";
import { element, empty, find, grouped, render } from "./dom.js";
import { objectLink, text } from "./history.js";
import { Listing } from "./listing.js";
import { table } from "./tables.js";

const PAGE_OBJECTS = 12;

/** @type {HTMLSelectElement[]} */
const [kindChoice, indexChoice] = [find("#objects [name=kind]"), find("#objects [name=index]")];
/** @type {HTMLInputElement} */
const term = find("#objects [name=term]");
/** @type {HTMLElement[]} */
const [form, body, footer] = ["form", ".scroll", "footer"].map((part) => find(`#objects ${part}`));

/** @type {Kind[]} */
let kinds = [];
/** An answer to any but the last question is dropped. */
let questions = 0;

kindChoice.onchange = chooseKind;
indexChoice.onchange = chooseIndex;
form.onsubmit = (event) => {
  event.preventDefault();
  list();
};

const chosenKind = () => kinds[kindChoice.selectedIndex];
const chosenIndex = () => chosenKind().indexes.find(({ name }) => name === indexChoice.value);
/** @param {Index} index */
const firstType = ({ on }) => chosenKind().fields.find(({ name }) => name === on[0])?.type;

/** The list that is shown stays, unless a deployment has changed the kinds. */
export async function openObjects() {
  if (!kinds.length) say("Loading…");
  /** @type {{ kinds: Kind[] }[]} */
  let programs;
  try {
    ({ programs } = await get("v1/programs"));
  } catch (problem) {
    return showProblem(/** @type {Problem} */ (problem), openObjects);
  }
  const deployed = programs.flatMap((program) => program.kinds).sort((a, b) => a.name.localeCompare(b.name));
  if (!deployed.length) return say("No program is deployed, so there are no objects yet.");
  if (text(deployed) === text(kinds)) return;
  kinds = deployed;
  kindChoice.replaceChildren(...kinds.map(({ name }) => new Option(name)));
  form.hidden = false;
  chooseKind();
}

function chooseKind() {
  const indexes = chosenKind().indexes.map(({ name }) => new Option(`By the index ${name}`, name));
  indexChoice.replaceChildren(new Option("By id", ""), ...indexes);
  chooseIndex();
}

function chooseIndex() {
  const index = chosenIndex();
  term.value = "";
  term.placeholder = term.ariaLabel = index ? `Where ${index.on[0]} is` : "After the name";
  list();
}

function list() {
  turnTo(new Listing(chosenKind().name, query(term.value.trim())), 0);
}

/** @param {string} typed */
function query(typed) {
  const [index, prefix] = [chosenIndex(), `${chosenKind().name}:`];
  if (!typed) return { index: index?.name };
  if (!index) return { after: typed.startsWith(prefix) ? typed : prefix + typed };
  // The API takes every other type of value as a string, which keeps 64-bit integers exact.
  const type = firstType(index);
  const isBoolean = (typeof type === "object" ? type.optional : type) === "bool" && /^(true|false)$/.test(typed);
  return { index: index.name, is: JSON.stringify([isBoolean ? typed === "true" : typed]) };
}

/**
 * @param {Listing} listing
 * @param {number} first
 */
async function turnTo(listing, first) {
  const question = ++questions;
  // The one more says whether there is a next page.
  const wanted = first + PAGE_OBJECTS + 1;
  if (!listing.isComplete && listing.objects.length < wanted) say("Loading…");
  /** @type {Problem | void} */
  const problem = await listing.readUpTo(wanted).catch((thrown) => thrown);
  if (question !== questions) return;
  if (!problem) draw(listing, first);
  else if (problem.status === 403) say(adviceForMember());
  else showProblem(problem, () => turnTo(listing, first));
}

function adviceForMember() {
  const { name, owner, indexes } = chosenKind();
  const usable = indexes.filter((index) => index.on[0] === owner || firstType(index) === "readers");
  const names = usable.map((index) => index.name).join(" or ");
  return usable.length
    ? `A member lists only its own objects. Choose the index ${names}, and give your own name.`
    : `A member lists objects only by an index on their owner or readers, and ${name} has none. Name an object under History to read it.`;
}

/**
 * @param {Listing} listing
 * @param {number} first
 */
function draw(listing, first) {
  const { objects, at, isComplete, isAtOneCut } = listing;
  const shown = objects.slice(first, first + PAGE_OBJECTS);
  const end = first + shown.length;
  const none = isComplete
    ? "No objects found."
    : "None so far: the ids that were searched are all of destroyed objects.";
  render(body, shown.length ? objectTable(shown) : empty(none));
  const count =
    shown.length > 0 &&
    `${grouped(first + 1)} to ${grouped(end)}${isComplete ? ` of ${grouped(objects.length)}` : ""}, `;
  const cut = [isAtOneCut ? "at " : "at several cuts, up to ", element("code", {}, at)];
  render(
    footer,
    element("small", { class: "clip" }, count, cut),
    button("Previous", first > 0, () => turnTo(listing, first - PAGE_OBJECTS)),
    shown.length < PAGE_OBJECTS && !isComplete
      ? button("Search further", true, () => turnTo(listing, first))
      : button("Next", end < objects.length || !isComplete, () => turnTo(listing, end)),
  );
}

/** @param {Page["objects"]} objects */
function objectTable(objects) {
  const names = [...new Set(objects.flatMap(({ fields }) => Object.keys(fields ?? {})))];
  /** @type {Column<Page["objects"][number]>[]} */
  const fields = names.map((name) => [
    name,
    (object) => text(object.fields?.[name]),
    objects.some((object) => ["number", "bigint"].includes(typeof object.fields?.[name])) ? "value number" : "value",
  ]);
  return table(objects, [
    ["Object", ({ id }) => objectLink(id)],
    ...fields,
    ["Entries", ({ seq }) => grouped(seq), "number note"],
    ["Last changed", ({ time }) => time, "note"],
  ]);
}

/**
 * @param {string} label
 * @param {boolean} isEnabled
 * @param {() => unknown} onclick
 */
function button(label, isEnabled, onclick) {
  return element("button", isEnabled ? { onclick } : { disabled: "" }, label);
}

/** @param {unknown} message */
function say(message) {
  render(body, empty(message));
  render(footer);
}

/**
 * @param {Problem} problem
 * @param {() => unknown} retry
 */
function showProblem({ message }, retry) {
  say(element("span", { class: "bad", role: "alert" }, message));
  render(footer, button("Try again", true, retry));
}
