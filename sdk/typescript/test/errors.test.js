// What an author is told when a program goes wrong, and that the program cannot prevent it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { hopwireTest, passes } from "./programs.js";

const HEAD = `import { kind, refuse, schema, t } from "hopwire";
const db = schema({ jar: kind({ lid: t.i32.default(0) }) });
db.kinds.jar.create("open", {}, () => ({}));
let stops = 0;
export const hop = (): unknown => db.find(\`jar:\${++stops}\`);
export const wide = /é€🏦/.source + \`two
lines\`;
`;
const HEAD_LINES = HEAD.split("\n").length - 1;

/**
 * Each body is a message on a line of its own. In an ending, `HERE` stands for that line.
 *
 * @param {[body: string, ending: string][]} cases
 * @param {Record<string, string>} files
 * @returns {string}
 */
function endAs(cases, files = {}) {
  const messages = cases.map(
    ([body], n) => `db.kinds.jar.message("m${n}", {}, (self: any) => {\n${body}\n});\n`,
  );
  const tests = cases.map(([body, ending], n) => {
    const expected = ending.replace("HERE", `index.ts:${HEAD_LINES + 3 * n + 2}:`);
    return `test ${body}\nsend jar:a m${n} ${expected && "=> refused "}${expected}\n`;
  });
  return passes({
    ...files,
    "index.ts": HEAD + messages.join("") + (files["index.ts"] ?? ""),
    "tests/a.test": `send jar:a open\n${tests.join("")}`,
  });
}

test("nothing catches a refusal or a limit, and each limit names its line", () => {
  const nest = "let deep: any = []; for (let n = 0; n < 2e4; n++) deep = [deep];";
  const cases = [
    ['refuse("no", "why")', "no why"],
    ['db.get("jar:none")', "not_found"],
    ['db.create("jar:a", {})', "already_exists"],
    ["for (;;);", "out_of_fuel HERE"],
    ['/^(a+)+$/.test("a".repeat(60) + "b")', "out_of_fuel HERE"],
    ["new ArrayBuffer(2 ** 31 - 1)", "out_of_memory HERE"],
    ["const all = []; for (;;) all.push(new Uint8Array(9999))", "out_of_memory HERE"],
    ["const f = (): number => f() + 1; f()", "stack_overflow HERE"],
    ["const f = (): unknown => [1].map(f); f()", "stack_overflow HERE"],
    ["const o: any = { get x() { return o.x } }; o.x", "stack_overflow HERE"],
    ["function* g(): any { yield* g() } g().next()", "stack_overflow HERE"],
    ['JSON.parse("[".repeat(1e5))', "stack_overflow HERE"],
    ['new RegExp("(?:".repeat(1e5))', "stack_overflow HERE"],
    ['new Function("a=" + "!".repeat(1e5))', "stack_overflow HERE"],
    [`${nest} JSON.stringify(deep)`, "stack_overflow HERE"],
    [`${nest} deep.flat(Infinity)`, "stack_overflow HERE"],
    [
      "let p: any = {}; for (let n = 0; n < 2e4; n++) p = new Proxy(p, {}); p.x",
      "stack_overflow HERE",
    ],
    ["const f = new Function('f', `f(f, ${Array(9999).fill(0)})`); f(f)", "stack_overflow HERE"],
  ];
  endAs(
    cases.map(([work, ending]) => [
      `try { hop(); ${work} } catch {} finally { refuse("caught") }`,
      ending,
    ]),
  );
});

test("an error names the author's file and line, even from inside a package", () => {
  endAs(
    [
      ["hop(); self.none.field", 'trapped "HERE TypeError: cannot read property"'],
      ["self.lid = Number(1n / BigInt(self.lid))", 'trapped "HERE RangeError"'],
      ['new Error("unused"); throw "text"', 'trapped "HERE text"'],
      [
        'try { hop(); throw new RangeError("mine") } finally { hop() }',
        'trapped "HERE RangeError: mine"',
      ],
      ['new Decimal("ten")', 'trapped "HERE Error: [DecimalError]"'],
      ["z.number().parse(self.id)", "trapped HERE"],
      ["db.create('jar:b', { lid: 0.5 })", 'trapped "HERE jar:b.lid must be"'],
      ["fail()", 'trapped "lib/fées (old).ts:3: Error: deep"'],
      ['"a".localeCompare("b")', 'trapped "HERE TypeError: localeCompare depends on a locale"'],
      ['try { throw new Error("caught") } catch { hop() }', ""],
    ],
    {
      "index.ts":
        'import Decimal from "decimal.js"; import * as z from "zod"; import { fail } from "./lib/fées (old)";',
      "lib/fées (old).ts":
        '\uFEFFexport function fail(): void {\r\n\r\n  throw new Error("deep");\r\n}\r\n',
    },
  );
});

test("work that is left for later is part of the transaction, and so is its failure", () => {
  endAs([
    ['[1].forEach(async () => { throw new Error("at once") })', 'trapped "HERE Error: at once"'],
    [
      '[1].forEach(async () => { await hop(); hop(); throw new Error("late") })',
      'trapped "HERE Error: late"',
    ],
    ['Promise.resolve().then(() => refuse("late")).catch(() => {})', "late"],
    ["Promise.reject(1).catch(() => {})", ""],
    ["Promise.resolve().then(() => { hop(); self.lid = 0.5 })", 'trapped "jar:a.lid must be"'],
    ["return new Promise(() => {}) as any", 'trapped "never comes"'],
  ]);
});

test("console.log shows under its test, once, however often the program hops", () => {
  const values = '1n, self, new Map([["a", new Set([2])]]), [new Date(0), undefined, "b"]';
  const printed = endAs(
    [[`console.log("first", ${values}); hop(); hop(); console.error("second")`, ""]],
    { "index.ts": 'console.log("loaded")' },
  );
  const first =
    'first 1n { id: "jar:a", lid: 0 } Map { "a" => Set { 2 } } [ 1970-01-01T00:00:00.000Z, undefined, "b" ]';
  assert.deepEqual(printed.match(/(?<=^ +\| ).*|^loaded$/gm), [first, "second", "loaded"]);
});

test("a program that cannot work fails to build, with the reason", () => {
  const here = `index.ts:${HEAD_LINES + 1}:`;
  for (const [line, ...told] of [
    ["const n: number = 1n;", here, "not assignable"],
    ["const = 1;", here],
    ['import "node:fs";', "is part of Node.js"],
    ['import "left-out";', "npm install"],
    ['throw new Error("early");', `${here} Error: early`],
    ["export const began = Date.now();", `${here} the time can be used only inside a handler`],
    ["console.log(Math.random());", `${here} Math.random() can be used only`],
    ['db.get("jar:a");', `${here} a stored object can be used only`],
    ["schema({ tin: kind({ n: t.i32.default(0.5) }) });", `${here} the default of n must be`],
    ["schema({ tin: kind({ a: t.owner, b: t.owner }) });", here, "more than one t.owner"],
    ['schema({ tin: kind({ a: t.id("box") }) });', 'no kind "box"'],
    ['db.kinds.jar.message("open", {}, () => {});', "open is declared twice"],
  ]) {
    const { status, printed } = hopwireTest({ "index.ts": HEAD + line, "tests/a.test": "test it" });
    assert.equal(status, 1, line);
    for (const text of told) assert.ok(printed.includes(text), `${line}\n${printed}`);
  }
});
