// Adds up fields of every object at one fresh cut, again and again. It uses the auditor's API and
// does the sum here, so no node's word is taken for the total.

import { everySecond, get } from "./api.js";
import { Series, chart } from "./charts.js";
import { element, find, grouped, plural, render } from "./dom.js";

/** Beyond this it is a job for an audit, and no longer for a page that asks every second. */
const PAGES_MAX = 5;
const TOO_MANY = "Too many objects to add up here. Use hopwire audit --sum.";

const input = find("#money input");
let totals, last, steadyCuts, isTooMany;

export function watchMoney(reveal) {
  (input.onchange = startAfresh)();
  everySecond(async () => {
    if (isTooMany) return;
    const fields = input.value;
    const reading = await addUp(fields).catch((problem) => problem);
    if (reading.status === 401 || reading.status === 403) return false;
    if (fields !== input.value) return;
    if (reading instanceof Error) showProblem(reading.message);
    else showTotal(reading);
    if (reading.status !== 0) reveal();
  });
}

function startAfresh() {
  [totals, last, steadyCuts, isTooMany] = [new Series(), null, 0, false];
}

/** `fields` is like `account.balance+escrow.balance`. */
async function addUp(fields) {
  let [total, pages, at] = [0n, 0, null];
  for (const [kind, field] of fields.split("+").map((term) => term.trim().split("."))) {
    let after = null;
    do {
      isTooMany = ++pages > PAGES_MAX;
      if (isTooMany) throw new Error(TOO_MANY);
      const page = await get(`v1/kinds/${encodeURIComponent(kind)}/objects`, { at, after, limit: 1000 });
      for (const object of page.objects) total += amount(object, field);
      ({ at, next: after } = page);
    } while (after !== null);
  }
  return { total, at };
}

function amount({ id, fields }, field) {
  if (!["number", "bigint"].includes(typeof fields[field])) throw new Error(`${id} has no amount "${field}"`);
  return BigInt(fields[field]);
}

function showTotal(reading) {
  const change = reading.total - (last?.total ?? reading.total);
  steadyCuts = change ? 1 : steadyCuts + 1;
  last = reading;
  totals.push(Number(reading.total));
  const verdict = change ? `moved by ${grouped(change)}` : "unchanged";
  const cuts = change ? "at" : `the same at ${plural(steadyCuts, "cut")} in a row, up to`;
  show(change ? "warn" : "good", verdict, `${cuts} ${reading.at}`);
}

function showProblem(message) {
  totals.push(null);
  show("warn", last ? "last read" : "", message);
}

function show(tone, verdict, note) {
  render(
    find("#money > div"),
    element(
      "p",
      { class: "clip" },
      element("strong", {}, last ? grouped(last.total) : "–"),
      element("small", { class: tone }, verdict),
    ),
    chart({ good: totals.values }),
    element("p", { class: "note clip", title: note }, note),
  );
}
