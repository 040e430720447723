// Each fix of quickjs-ng, and of how esbuild treats functions. Older versions of Node.js lack some of
// what these use, so the answers are written down.

import { test } from "node:test";
import { CASES, expressionOf } from "./engine-cases.js";
import { passes } from "./programs.js";

test("the engine and the bundler give what Node.js gives where they once did not", () => {
  const cases = Object.entries(CASES);
  const steps = cases.map(
    ([name, [, answer]], n) =>
      `test ${name}\nsend jar:a run n=${n} => ${JSON.stringify(JSON.stringify(answer))}`,
  );
  passes({
    "index.ts": `import { kind, schema, t } from "hopwire";
      import { cases } from "./cases.js";
      const { jar } = schema({ jar: kind({}) }).kinds;
      jar.create("open", {}, () => ({}));
      jar.message("run", { args: { n: t.i32 }, returns: t.string }, (_, { n }) => cases[n]());`,
    "cases.js": `export const cases = [${cases.map(([, [body]]) => `() => ${expressionOf(body)}`)}];`,
    // A handler may answer with a promise, though its type does not say so.
    "cases.d.ts": "export const cases: (() => string)[];",
    "tests/cases.test": `send jar:a open\n${steps.join("\n")}`,
  });
});
