// Rates and waits, from the difference between each gateway's counts and its last ones.

import { Series, chart } from "./charts.js";
import { duration, element, find, grouped, render } from "./dom.js";

const FAILURES = ["contended", "overloaded", "unreachable", "unknown"];
/** Counts from longer ago than this would be spread thinly over a time when nobody looked. */
const FRESH_SECONDS = 5;

const [settled, median, tail, retried, failed] = Array.from({ length: 5 }, () => new Series());
let before = new Map();

/** Returns what each node did in the last second. */
export function showRates({ gateways, cluster, wait_bounds_ms }) {
  // A node that has just been retired still replies, and is no longer in the cluster.
  const current = gateways.filter(({ name }) => cluster.nodes.some((node) => node.name === name));
  const now = new Map(current.map((gateway) => [gateway.name, countsOf(gateway, cluster)]));
  const rates = new Map();
  for (const [name, counts] of now) {
    const rate = before.has(name) && perSecond(before.get(name), counts);
    if (rate) rates.set(name, rate);
  }
  before = now;

  const total = (pick) => (rates.size ? sum([...rates.values()].map(pick)) : null);
  const waits = wait_bounds_ms.map((_, bucket) => total((rate) => rate.waits[bucket]));
  settled.push(total((rate) => rate.committed + rate.refused));
  retried.push(total((rate) => rate.retried));
  failed.push(total((rate) => rate.failed));
  median.push(quantile(0.5, waits, wait_bounds_ms));
  tail.push(quantile(0.99, waits, wait_bounds_ms));

  const refusals = `${grouped(total((rate) => rate.refused) ?? 0)} of them refused by their program`;
  figure("#rate", "Settled", refusals, grouped, [["accent", settled, "a second"]]);
  figure("#waits", "Wait", "from a request to its answer", duration, [
    ["hop", median, "median"],
    ["accent", tail, "p99"],
  ]);
  figure("#friction", "Friction", "a second; unsettled ones are safe to resend", grouped, [
    ["warn", retried, "retried"],
    ["bad", failed, "unsettled"],
  ]);
  return rates;
}

function countsOf({ name, sends: { outcomes, waits } }, cluster) {
  const { counters } = cluster.nodes.find((node) => node.name === name);
  return {
    seconds: performance.now() / 1000,
    waits,
    counts: {
      committed: outcomes.committed,
      refused: outcomes.refused,
      failed: sum(FAILURES.map((failure) => outcomes[failure])),
      retried: counters.Retried ?? 0,
      runs: (counters.ProgramStarted ?? 0) + (counters.ProgramResumed ?? 0),
    },
  };
}

/** Null if the node has restarted in between. */
function perSecond(earlier, later) {
  const seconds = later.seconds - earlier.seconds;
  const rates = Object.entries(later.counts).map(([name, count]) => [name, (count - earlier.counts[name]) / seconds]);
  if (seconds > FRESH_SECONDS || rates.some(([, rate]) => rate < 0)) return null;
  const waits = later.waits.map((count, bucket) => (count - earlier.waits[bucket]) / seconds);
  return { ...Object.fromEntries(rates), waits };
}

function quantile(share, counts, bounds) {
  let left = share * sum(counts);
  if (left <= 0) return null;
  for (const [bucket, count] of counts.entries()) {
    const lower = bounds[bucket - 1] ?? 0;
    if (left <= count) return lower + ((bounds[bucket] - lower) * left) / count;
    left -= count;
  }
  return bounds.at(-1);
}

function figure(selector, title, note, format, lines) {
  const reading = ([colour, { latest }, label]) => [
    element("strong", {}, latest === null ? "–" : format(latest)),
    element("small", { class: colour }, label),
  ];
  render(
    find(selector),
    element("h2", {}, title),
    element("p", { class: "clip" }, lines.map(reading)),
    chart(Object.fromEntries(lines.map(([colour, series]) => [colour, series.values]))),
    element("p", { class: "note clip" }, note),
  );
}

const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
