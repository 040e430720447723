// A program's imports run first, and nothing sees a global before it is set.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import test from "node:test";
import asc from "assemblyscript/asc";
import ts from "typescript";
import { TRAP, asProgram } from "./programs.js";

/** What `run` gives in Node.js. Each file is translated knowing the others, as it must be to tell types from values. */
function filesInNode(files) {
  const options = { target: ts.ScriptTarget.ES2022, module: ts.ModuleKind.CommonJS, noLib: true, types: [] };
  const [scripts, loaded] = [new Map(), new Map()];
  const read = (name) => files[name.slice(1)];
  const host = { ...ts.createCompilerHost(options), directoryExists: () => true, fileExists: (name) => read(name) !== undefined,
    getSourceFile: (name, version) => ts.createSourceFile(name, read(name), version), writeFile: (name, text) => scripts.set(name, text) };
  ts.createProgram(["/index.ts"], options, host).emit();
  const load = (name) => {
    if (!loaded.has(name)) new Function("exports", "require", scripts.get(`${name.slice(1)}.js`))(loaded.set(name, {}).get(name), load);
    return loaded.get(name);
  };
  return load("./index").run();
}

const LOG = "export const log: string[] = [];";
const RULES = `import { log } from "./log"; log.push("rules");
  export interface Rule { fee(): i32; } export type Fee = i32; export const enum Kind { A, B } export enum Plain { A }
  export class Plan { days: i32 = 1; } export const RATE = 2; export namespace Types { export interface Inner {} }`;

const DROPPED = /TypeScript drops this import, which gives only types/;

/** The text of index.ts, before its `run`. TypeScript drops its first import of rules.ts. */
const IMPORTS_OF_TYPES = [
  'import { Rule, Fee, Plan } from "./rules"; function f(rule: Rule, plan: Plan, all: Array<Plan>): Fee { return plan.days; }',
  'import { Rule } from "./rules"; class Own implements Rule { fee(): i32 { return 1; } }',
  'import { RATE } from "./rules"; class Own { RATE: i32 = 1; } const own: Own = { RATE: 1 }; function f(RATE: i32): i32 { return RATE + own.RATE; }',
  'import { Kind } from "./rules"; const kind = Kind.B;',
  'import * as rules from "./rules"; let plan: rules.Plan | null = null;',
  'import {} from "./rules";',
  'export { Rule, Fee, Types } from "./rules";',
  'import { Rule } from "./rules"; export { Rule };',
  'import { Plan } from "./rules"; import "./other"; import "./rules"; let plan: Plan | null = null;',
];

const IMPORTS_OF_VALUES = [
  'import "./rules";',
  'export * from "./rules";',
  'export { Rule, RATE } from "./rules";',
  'import { RATE } from "./rules"; export { RATE as OTHER };',
  'import { RATE as OTHER } from "./rules"; function f(rate: i32 = OTHER): void {}',
  'import { RATE } from "./rules"; class Own { RATE: i32 = 1; } const own: Own = { RATE };',
  'import { RATE } from "./rules"; function f(): string { return `${RATE}`; }',
  'import { RATE } from "./rules"; namespace N { export class Own { static f(): void { const g = (): i32 => { switch (1) { case RATE: return 1; } return 0; }; } } }',
  'import { RATE } from "./rules"; export default RATE;',
  'import { Plain } from "./rules"; const kind = Plain.A;',
  'import { Plan } from "./rules"; class Gold extends Plan {}',
  'import { Plan } from "./rules"; function f(): void { new Plan(); }',
  'import { Plan } from "./rules"; function f(any: Object): bool { return any instanceof Plan; }',
  'import * as rules from "./rules"; function f(): void { new rules.Plan(); }',
];

function importing(text) {
  return { "index.ts": `import { log } from "./log"; ${text} export function run(): string { return log.join(); }`,
    "log.ts": LOG, "rules.ts": RULES, "other.ts": 'import { log } from "./log"; log.push("other");' };
}

for (const text of IMPORTS_OF_TYPES) {
  test(`\`${text}\` builds only if that file runs nothing, or is also imported to be run`, async () => {
    await assert.rejects(asProgram(importing(text)), /would run rules.ts; write `import ".\/rules";` above it/);
    for (const files of [importing(`import "./rules"; ${text}`), { ...importing(text), "rules.ts": RULES.replace('log.push("rules");', "") }]) {
      assert.equal((await asProgram(files))("run"), filesInNode(files));
    }
  });
}

test("an import of types does not run a third file through one that runs nothing", () => assert.rejects(
  asProgram({ ...importing('import { Fee } from "./rules"; let fee: Fee = 0;'), "rules.ts": 'import "./other"; export type Fee = i32;' }), /would run other.ts/));

for (const text of IMPORTS_OF_VALUES) {
  test(`\`${text}\` runs the files that it does in Node.js`, async () => {
    const files = importing(text);
    assert.equal((await asProgram(files))("run"), filesInNode(files));
  });
}

const TARIFF = `export interface Tariff { fee(invoice: Invoice): i32; }
  const PERCENT = [2, 3].reduce((sum: i32, part: i32) => sum + part, 0);
  export class Gold implements Tariff { fee(invoice: Invoice): i32 { return invoice.amount * PERCENT / 100; } }`;
const INVOICE = 'import { Invoice } from "./invoice";';

async function feeBy(tariff, firstImport = "") {
  const program = await asProgram({
    "index.ts": `${firstImport} import { Gold } from "./tariff"; import { FEE } from "./invoice";
      export function run(): string { new Gold(); return FEE.toString(); }`,
    "tariff.ts": tariff,
    "invoice.ts": `import { Gold, Tariff } from "./tariff"; export class Invoice { amount: i32 = 1000; }
      const usual: Tariff = new Gold(); export const FEE = usual.fee(new Invoice());`,
  });
  return program("run");
}

for (const [where, tariff] of [["top", INVOICE + TARIFF], ["end", TARIFF + INVOICE]]) {
  test(`an import of a type at the ${where} of a file closes no cycle that changes the order`, () => assert.rejects(feeBy(tariff), DROPPED));
}

/** What has a constant initializer and is then changed, and a use of it that gives 50. */
const CHANGED = [
  ["const PARTS: i32[] = []; PARTS.push(50);", "PARTS.reduce((sum: i32, part: i32) => sum + part, 0)"],
  ["let rate = 0; rate = 50;", "rate"],
  ["let rate: i32; rate = 50;", "rate"],
  ["class Plan { static rate: i32 = 0; } Plan.rate = 50;", "Plan.rate"],
  ["namespace Plan { export let rate = 0; } Plan.rate = 50;", "Plan.rate"],
];

for (const [declaration, use] of CHANGED) {
  test(`in a cycle of imports, \`${declaration}\` is not seen before its file has run`, async () => {
    const tariff = `${INVOICE} ${declaration} export interface Tariff { fee(invoice: Invoice): i32; }
      export class Gold implements Tariff { fee(invoice: Invoice): i32 { return ${use}; } }`;
    await assert.rejects(feeBy(tariff), DROPPED);
    await assert.rejects(feeBy(`import "./invoice"; ${tariff}`), (thrown) => thrown === TRAP);
    assert.equal(await feeBy(tariff, 'import "./invoice";'), "50");
  });
}

test("in a cycle of imports, a `static readonly` number is a constant", async () => {
  const program = await asProgram({
    "index.ts": `import "./other"; class Plan { static readonly RATE: i32 = 50; } enum Fee { Gold = Plan.RATE }
      export function run(): string { const due: i64 = Plan.RATE * 2, rate = Plan.RATE; return \`\${due} \${i32(Fee.Gold)} \${[1].map<i32>((n: i32) => n * rate)[0]}\`; }`,
    "other.ts": 'import "./index";',
  });
  assert.equal(program("run"), "100 50 50");
});

test("in a cycle of imports, an arrow function may use a literal constant of a file that has yet to run", async () => {
  const files = (rate, use) => ({
    "index.ts": `export ${rate}; import { usual } from "./plan"; export function run(): string { return usual().toString(); }`,
    "plan.ts": `import { RATE } from "./index"; ${use}`,
  });
  const arrow = "export const usual = (): i64 => i64(RATE) + 1;";
  for (const rate of ["const RATE = 50", "const RATE: i64 = 50"]) assert.equal((await asProgram(files(rate, arrow)))("run"), "51");
  await assert.rejects(asProgram(files("const RATE = 50", `const early = RATE; ${arrow}`)), /before its declaration/);
});

/** Each declares `fee(due)`, which reads a constant of index.ts only if `due`. */
const FEES = [
  "export function fee(due: bool): i32 { if (due) return RATE; else return 0; }",
  "export const fee = (due: bool): i32 => due ? RATE * 2 : 0;",
  "const rate = (): i32 => RATE; export function fee(due: bool): i32 { return due ? rate() : 0; }",
  "export function fee(due: bool): i32 { return due && Plan.RATE > 0 ? 1 : 0; }",
  "export function fee(due: bool): i32 { return !due || NAME.length == 0 ? 0 : 1; }",
  "export function fee(due: bool): i32 { let sum = 0; for (; due && sum == 0; sum += RATE) {} return sum; }",
  "export function fee(due: bool): i32 { do { if (!due) break; } while (RATE < 0); return 1; }",
  "export function fee(due: bool): i32 { switch (due ? 50 : 0) { case 0: return 0; case RATE: return 1; } return 2; }",
  "export function fee(due: bool): i32 { if (!due) return 0; const rate = RATE; return [1].map<i32>((n: i32) => n * rate)[0]; }",
  "class Own { rate: i32 = RATE; } export function fee(due: bool): i32 { return due ? new Own().rate : 0; }",
  "function own(rate: i32 = RATE): i32 { return rate; } export function fee(due: bool): i32 { return due ? own() : own(0); }",
  `interface Tariff { fee(): i32; } class Gold implements Tariff { fee(): i32 { return RATE; } }
    export function fee(due: bool): i32 { const usual: Tariff = new Gold(); return due ? usual.fee() : 0; }`,
];

for (const fee of FEES) {
  test(`in a cycle of imports, \`${fee}\` traps only if it reads the constant before its file has run`, async () => {
    const files = (due) => ({
      "index.ts": `import { early, fee } from "./plan"; export const RATE = 50, NAME = "gold"; export class Plan { static readonly RATE: i32 = 50; }
        export function run(): string { return early.toString() + " " + fee(true).toString(); }`,
      "plan.ts": `import { NAME, Plan, RATE } from "./index"; ${fee} export const early = fee(${due});`,
    });
    assert.equal((await asProgram(files(false)))("run"), filesInNode(files(false)));
    await assert.rejects(asProgram(files(true)), (thrown) => thrown === TRAP);
  });
}

test("in a cycle of imports, an arrow function's use of a constant does not let the top level use it", () => assert.rejects(asProgram({
  "index.ts": 'import "./plan"; export const RATE = 50;',
  "plan.ts": 'import { RATE } from "./index"; const usual = (): i32 => RATE; const early = RATE;',
}), /before its declaration/));

/** What index.ts exports, and what plan.ts does with it. */
const ARROWS = [
  ...["let RATE = 50", "const RATE = 5 * 10", "const RATE = -50", 'const RATE = i32.parse("50")'].map((rate) => [rate, "export const usual = (): i32 => RATE;"]),
  ["const RATE = [50]", "export const usual = (): i32 => RATE[0];"],
  ["namespace RATE { export let gold = 50; }", "export const usual = (): i32 => RATE.gold;"],
  ["let RATE = 50", "function rate(): i32 { return RATE; } export const usual = (): i32 => rate();"],
  ["let RATE = 50", "class Plan { rate: i32 = RATE; } export const usual = (): i32 => new Plan().rate;"],
  ["let RATE = 50", 'import * as all from "./index"; export const usual = (): i32 => all.RATE + RATE * 0;'],
  ["let RATE = 50", "export const usual = (): i32 => [1].map<i32>((n: i32) => n * RATE)[0];"],
  ["let RATE = 50", "export const usual: (extra?: i32) => i32 = (extra: i32 = 1) => RATE + extra;"],
  ["let RATE = 50", "namespace Plan { const LEAST = 1; export const rate = (): i32 => RATE + LEAST; } export function usual(): i32 { return Plan.rate(); }"],
  ["let RATE = 50", "const all = [(): i32 => RATE++]; export function usual(): i32 { return all[0]() + all[0](); }"],
];

for (const [rate, usual] of ARROWS) {
  test(`in a cycle of imports, \`${usual}\` may use \`${rate}\`, and traps if it is called before that has run`, async () => {
    const files = (early) => ({
      "index.ts": `export ${rate}; import { usual } from "./plan"; const first = usual(); export function run(): string { return [first, usual()].join(); }`,
      "plan.ts": `import { RATE } from "./index"; ${usual} ${early}`,
    });
    const inNode = filesInNode({ ...files(""), "index.ts": files("")["index.ts"].replace("i32.parse", "Number") });
    assert.equal((await asProgram(files("")))("run"), inNode);
    await assert.rejects(asProgram(files("usual();")), (thrown) => thrown === TRAP);
  });
}

test("an arrow function that waits for another file does not see a constant of its own too early", async () => {
  const files = (early) => ({
    "index.ts": 'import { usual } from "./plan"; export let RATE = 50; export function run(): string { return usual(true).toString(); }',
    "plan.ts": `import { RATE } from "./index"; export const usual = (due: bool): i32 => due ? RATE + LEAST : LEAST; const ${early} LEAST = 1;`,
  });
  assert.equal((await asProgram(files("")))("run"), "51");
  await assert.rejects(asProgram(files("early = usual(false),")), (thrown) => thrown === TRAP);
});

test("an arrow function does not see too early what the cycle passes on from a file outside it", async () => {
  const files = (early) => ({
    "index.ts": 'import { usual } from "./plan"; export { rate } from "./rates"; export function run(): string { return usual().toString(); }',
    "plan.ts": `import { rate } from "./index"; export const usual = (): i32 => rate; ${early}`,
    "rates.ts": "export let rate = 0; rate = 50;",
  });
  assert.equal((await asProgram(files("")))("run"), "50");
  await assert.rejects(asProgram(files("usual();")), (thrown) => thrown === TRAP);
});

async function sumOfRates() {
  const program = await asProgram({
    "index.ts": 'import { RATES } from "./a"; import { first } from "./b"; export function run(): string { return (first + RATES[0]).toString(); }',
    "a.ts": 'export const RATES: i32[] = [5]; import { B } from "./b"; export class A { b: B | null = null; }',
    "b.ts": 'import { RATES } from "./a"; export class B {} export const first = RATES[0];',
  });
  return program("run");
}

test("an import of a type makes no constant be used before its declaration", () => assert.rejects(sumOfRates(), DROPPED));

test("code of a file that is imported only for a type sees that file's constants", async () => {
  const files = (rate) => ({
    "index.ts": 'import "./plan"; import { Plan } from "./plan"; export function run(): string { const plan: Plan = { days: 3 }; return plan.fee().toString(); }',
    "plan.ts": `const RATE = ${rate}; export class Plan { days: i32 = 0; fee(): i32 { return this.days * RATE; } }`,
  });
  assert.equal((await asProgram(files("5")))("run"), "15");
  assert.equal((await asProgram(files('i32.parse("5")')))("run"), "15");
});

test("a method of an object that was not made by `new` runs after its file", async () => {
  const program = await asProgram({
    "index.ts": `import "./tariff"; import { Tariff } from "./tariff"; interface Source { fee(): i32; }
      class Stored implements Source { fee(): i32 { return changetype<Tariff>(memory.data(8)).fee(); } }
      const source: Source = new Stored(); const FEE = source.fee(); export function run(): string { return FEE.toString(); }`,
    "tariff.ts": "let rate = 0; rate = 50; export class Tariff { fee(): i32 { return rate; } }",
  });
  assert.equal(program("run"), "50");
});

test("a `const enum` may be imported alone from a file that uses it", async () => {
  const program = await asProgram({
    "index.ts": 'import { Rights } from "./rights"; export function run(): string { return i32(Rights.ALL).toString(); }',
    "rights.ts": "export const enum Rights { READ = 1, WRITE = 2, ALL = READ | WRITE } export const USUAL = Rights.ALL;",
  });
  assert.equal(program("run"), "3");
});

test("an enum's members must be known when building", async () => {
  const source = (value) => `const BASE = 25; let rate = 0; function usual(): i32 { return rate; } const fee = (): i32 => Plan.Gold;
    rate = 50; enum Other { A = 50 } enum Plan { Half = BASE, Gold = ${value} } export function run(): string { return fee().toString(); }`;
  for (const value of ["usual()", "rate", 'i32.parse("50")']) await assert.rejects(asProgram(source(value)), /`Gold` is not known when building/);
  for (const value of ["50", "Half << 1", "BASE * 2", "Other.A"]) assert.equal((await asProgram(source(value)))("run"), "50");
});

test("a global that is declared without a value is 0 until it is assigned", async () => {
  const program = await asProgram("let rate: i32; export function run(): string { return rate.toString(); }");
  assert.equal(program("run"), "0");
});

test("the runtime's buffer needs nothing to run before it is used", async () => {
  const { error, stderr, text } = await asc.compileString(
    { "index.ts": 'import "./wire";', "wire.ts": readFileSync(new URL("../assembly/hopwire/wire.ts", import.meta.url), "utf8").match(/^(@inline )?(const|let) .*$/gm).join("\n") },
    { runtime: "stub" },
  );
  assert.ifError(error && stderr.toString());
  assert.match(text, /\(global \$wire\/room \(mut i32\) \(i32.const 1024\)\)/);
  assert.doesNotMatch(text, /global\.set \$wire\//);
});

/** What declares a global, and a use of it that gives 5. */
const GLOBALS = [
  ['const RATE = i32.parse("5");', "RATE"],
  ['let rate = i32.parse("4");', "rate = 5"],
  ['let rate = i32.parse("4");', "++rate"],
  ['let rate = i32.parse("5");', "rate++"],
  ['const RATE = i64.parse("5");', "i32(RATE)"],
  ["class Plan { rate: i32 = 5; } const plan = new Plan();", "plan.rate"],
  ['class Plan { static rate: i32 = max(i32.parse("5"), 1); }', "Plan.rate"],
  ['namespace Plan { export const RATE = i32.parse("5"); }', "Plan.RATE"],
];

for (const [declaration, use] of GLOBALS) {
  for (const tariff of ["interface Tariff { fee(): i32; } class Gold implements", "class Tariff { fee(): i32 { return 1; } } class Gold extends"]) {
    test(`\`${use}\` of \`${declaration}\` traps only before it is set, through ${tariff.split(" {")[0]}`, async () => {
      const classes = `${tariff} Tariff { fee(): i32 { return ${use}; } } const usual: Tariff = new Gold();`;
      const first = "const first = usual.fee(); export function run(): string { return first.toString(); }";
      assert.equal((await asProgram(classes + declaration + first))("run"), "5");
      await assert.rejects(asProgram(classes + first + declaration), (thrown) => thrown === TRAP);
    });
  }
}

test("the library's table of symbols traps before it is set", async () => {
  const source = `interface Named { key(): symbol; } class Gold implements Named { key(): symbol { return Symbol.for("gold"); } }
    const named: Named = new Gold(); const first = named.key();`;
  await assert.rejects(asProgram(source), (thrown) => thrown === TRAP);
});

for (const body of [
  "if (due && (name != null && name.length < LIMIT)) return name.length; return 0;",
  "if (!due || (name == null || name.length >= LIMIT)) return 0; return name.length;",
]) {
  test(`in a cycle of imports, the check of a constant hides no test for null in \`${body}\``, async () => {
    const files = {
      "index.ts": 'import { fee } from "./plan"; export const LIMIT = 50; export function run(): string { return [fee(true, "gold"), fee(true, null)].join(); }',
      "plan.ts": `import { LIMIT } from "./index"; export const fee = (due: bool, name: string | null): i32 => { ${body} };`,
    };
    assert.equal((await asProgram(files))("run"), filesInNode(files));
  });
}

test("an arrow function that waits for another file can be the first to allocate", async () => {
  const files = {
    "index.ts": `import { usual } from "./plan"; export let RATE = 100; const FEES: StaticArray<i32> = [7]; const first = usual();
      export function run(): string { return FEES[0].toString() + " " + first.toString(); }`,
    "plan.ts": 'import { RATE } from "./index"; export const usual = (): i32 => new Array<i32>(2000).fill(RATE)[0];',
  };
  assert.equal((await asProgram(files))("run"), "7 100");
});

test("a method that is reached through an interface does not see a constant of its own file too early", async () => {
  const files = (due) => ({
    "index.ts": `interface Tariff { fee(due: bool): i32; } class Gold implements Tariff { fee(due: bool): i32 { return due ? RATE : 0; } }
      const usual: Tariff = new Gold(); const early = usual.fee(${due}); const RATE = 50;
      export function run(): string { return early.toString() + " " + usual.fee(true).toString(); }`,
  });
  assert.equal((await asProgram(files(false)))("run"), filesInNode(files(false)));
  await assert.rejects(asProgram(files(true)), (thrown) => thrown === TRAP);
});
