// The same expressions give the same results in Node.js and in Hopwire, where they also hop.

import assert from "node:assert/strict";
import { test } from "node:test";
import { expressions } from "./expressions.js";
import { passes } from "./programs.js";

process.env.TZ = "UTC";
const SEEDS = Number(process.env.AGREEMENT_SEEDS ?? 3);
const PER_SEED = 2_000;

/** Where quickjs-ng was once wrong, and what chance would seldom reach. */
const WRITTEN = [
  "[-1n < -5, -9n < -2, -2 > -9n, -1n >= -2147483648, -(2n ** 70n) < -0.5]",
  "((x) => Array.from({ length: 2098 }, (_, n) => String(n ? (x *= 2) : x)).join())(5e-324)",
  "[[0xef, 0xbb, 0xbf, 65], [0xed, 0xa0, 0x80], [0xf0, 0x9f, 65], [0xc0, 0x80]].map((b) => new TextDecoder().decode(Uint8Array.from(b)))",
  '[btoa("é"), atob("6Q==")]',
];

/**
 * Tells apart what JSON would not. Only the names of errors are standard, and not their messages.
 *
 * @param {() => unknown} work
 * @returns {string}
 */
function outcome(work) {
  /** @type {(value: any) => unknown} */
  const exact = (value) => {
    if (value instanceof Date) return `date ${value.getTime()}`;
    if (typeof value === "function") return "function";
    if (typeof value !== "object" || value === null)
      return Object.is(value, -0) ? "-0" : `${typeof value} ${value}`;
    return [
      Array.isArray(value) && value.length,
      Object.keys(value).map((key) => [key, exact(value[key])]),
    ];
  };
  try {
    return JSON.stringify(exact(work()));
  } catch (error) {
    return `threw ${error.name}`;
  }
}

const PROGRAM = `import { kind, schema, t } from "hopwire";
import { results } from "./cases.js";
const db = schema({ jar: kind({}) });
let stops = 0;
const hop = (value: unknown) => (db.find(\`jar:\${++stops}\`), value);
db.kinds.jar.create("open", {}, () => ({}));
db.kinds.jar.message("run", { args: { n: t.i32 }, returns: t.string }, (_, { n }) => results(n, hop));`;

for (let seed = 1; seed <= SEEDS; seed++) {
  test(`${PER_SEED} expressions from seed ${seed} mean what they do in Node.js`, async () => {
    const cases = [...WRITTEN, ...expressions(seed, PER_SEED - WRITTEN.length)];
    // The text of a function is not kept as it was written.
    const source = `Function.prototype.toString = () => "function";
      const cases = [${cases.map((text) => `(hop) => ${text}`).join(",\n")}];
      export const results = (n, hop) => (${outcome})(() => cases[n](hop));`;
    const { toString } = Function.prototype;
    const { results } = await import(`data:text/javascript,${encodeURIComponent(source)}`);
    const expected = cases.map((_, n) => results(n, (value) => value));
    Object.assign(Function.prototype, { toString });
    assert.ok(new Set(expected).size > PER_SEED / 4, "the expressions say little");

    const steps = cases.map(
      (text, n) => `test ${text}\nsend jar:a run n=${n} => ${JSON.stringify(expected[n])}`,
    );
    const printed = passes({
      "index.ts": PROGRAM,
      "cases.js": source,
      "cases.d.ts": "export function results(n: number, hop: unknown): string;",
      "tests/cases.test": `send jar:a open\n${steps.join("\n")}`,
    });
    assert.ok(printed.includes(`${PER_SEED} passed`));
    assert.ok(printed.match(/ hops? of /g).length > PER_SEED / 10, "few of them hop");
  });
}
