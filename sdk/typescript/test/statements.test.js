// Random programs of statements do the same in Node.js and in Hopwire, where they are bundled and also hop.
//
// STATEMENT_SEEDS=FIRST-LAST runs other seeds, with 250 programs for each. Every fourth seed's are
// in sloppy mode, as an old package is.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { passes } from "./programs.js";
import { PRELUDE, programs } from "./statements.js";

const [FIRST, LAST] = (process.env.STATEMENT_SEEDS ?? "1-4").split("-").map(Number);
const PER_SEED = 250;

const PROGRAM = `import { kind, schema, t } from "hopwire";
import { results } from "./cases.js";
const db = schema({ jar: kind({}) });
let stops = 0;
const hop = (value: unknown) => (stops < 3 && db.find(\`jar:\${++stops}\`), value);
db.kinds.jar.create("open", {}, () => ({}));
db.kinds.jar.message("run", { args: { n: t.i32 }, returns: t.string }, (_, { n }) => results(n, hop));`;

for (let seed = FIRST; seed <= LAST; seed++) {
  const isSloppy = seed % 4 === 0;
  test(`${PER_SEED} ${isSloppy ? "sloppy " : ""}programs from seed ${seed} do what they do in Node.js`, async () => {
    const cases = programs(seed, PER_SEED, isSloppy);
    const source = `${PRELUDE}
      const cases = [${cases.join(",\n")}];
      const results = (n, hop) => run(cases[n], hop);`;
    const results = Function(`${isSloppy ? "" : '"use strict";'} ${source} return results;`)();
    const expected = [];
    for (const n of cases.keys()) {
      expected.push(await results(n, (value) => value));
      // What one program has left for later must not be noted by the next.
      await setImmediate();
    }
    assert.ok(new Set(expected).size > PER_SEED * 0.8, "the programs say little");

    const steps = cases.map(
      (text, n) => `test ${text}\nsend jar:a run n=${n} => ${JSON.stringify(expected[n])}`,
    );
    const printed = passes({
      "index.ts": PROGRAM,
      "cases.js": isSloppy
        ? 'export { results } from "./old.cjs";'
        : `${source} export { results };`,
      "old.cjs": `${source} exports.results = results;`,
      // A handler may answer with a promise, though its type does not say so.
      "cases.d.ts": "export function results(n: number, hop: unknown): string;",
      "tests/cases.test": `send jar:a open\n${steps.join("\n")}`,
    });
    assert.ok(printed.includes(`${PER_SEED} passed`));
    assert.ok(printed.match(/ hops? of /g).length > PER_SEED / 20, "few of them hop");
  });
}
