// Each program here once built with a name, or an import, that meant something else than in TypeScript.

import assert from "node:assert/strict";
import { mkdir, mkdtemp, rm, symlink, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";
import test from "node:test";
import { build } from "../lib/build.js";
import { asProgram, inNode } from "./programs.js";

/** Each file is a text, or `{ link }`. */
async function buildFiles(files) {
  const folder = await mkdtemp(path.join(tmpdir(), "hopwire-sdk-"));
  try {
    for (const [name, content] of Object.entries({ "package.json": '{"name": "example"}', ...files })) {
      const file = path.join(folder, name);
      await mkdir(path.dirname(file), { recursive: true });
      await (typeof content === "string" ? writeFile(file, content) : symlink(content.link, file));
    }
    return await build(folder);
  } finally {
    await rm(folder, { recursive: true });
  }
}

const answering = (value) => `@object class Wallet { @message ask(): i64 { return ${value}; } }`;
const fee = (amount) => `export function fee(): i32 { return ${amount}; }`;
const RULES = {
  "index.ts": `import { fee } from "fees"; import { charge } from "rules"; ${answering("i64(fee()) + charge()")}`,
  "node_modules/fees/index.ts": fee(2),
  "node_modules/rules/index.ts": 'import { fee } from "fees"; export function charge(): i32 { return fee(); }',
};
const tariff = (text, others) => ({
  "index.ts": `import * as tariff from "./tariff"; ${answering("tariff.fee()")}`,
  "tariff.ts": text, "standard.ts": fee(100), "cheap.ts": fee(7), ...others,
});
const PLAN = "const FEE = 5; export class Plan { constructor(public fee: i32 = FEE, public days: i32 = -1) {} }";
const gold = (declarations, value) => ({ "index.ts": `import { Plan } from "./plan"; const FEE = 99; ${declarations} ${answering(value)}`, "plan.ts": PLAN });
const alone = (declarations, value) => ({ "index.ts": `${declarations} ${answering(value)}` });
const holding = (declarations, member, others) => ({ "index.ts": `${declarations} @object class Wallet { ${member} @create open(): void {} }`, ...others });
const ACCOUNTS = { "kinds.ts": "@object export class Account { a: i64 = 0; } @object export class Bank { b: i64 = 0; }" };

/** What the test is named, the files, and what the build says. */
const REFUSED = [
  ["two versions of a package", { ...RULES, "node_modules/rules/node_modules/fees/index.ts": fee(1) }, /rules\/index.ts:1: "fees" is .*one copy/],
  ["two copies of a package, each with its own globals", { ...RULES, "node_modules/rules/node_modules/fees/index.ts": fee(2) }, /one copy/],
  ["a package that has the name of a file of the library", { ...alone('import { Date } from "date";', "Date.UTC(2000)"),
    "node_modules/date/index.ts": "export class Date { static UTC(year: i32): i64 { return 1; } }" }, /another name/],
  ["one file under two names", { ...RULES, "index.ts": `import "./node_modules/fees"; ${RULES["index.ts"]}` }, /built twice/],
  ["an export that `export *` gives too", tariff(`export * from "./standard"; ${fee(7)}`), /`fee` is exported twice/],
  ["a passed-on export that `export *` gives too", tariff('export * from "./standard"; export { fee } from "./cheap";'), /`fee` is exported twice/],
  ["an export that a further `export *` gives too", tariff(`export * from "./all"; ${fee(7)}`, { "all.ts": 'export * from "./standard";' }), /exported twice/],
  ["two of `export *` that give one name", tariff('export * from "./standard"; export * from "./cheap";'), /exported twice/],
  ["an inherited constructor's default from another file", gold("class Gold extends Plan {}", "new Gold().fee"), /give Gold a constructor/],
  ["such a default through `super`", gold("class Gold extends Plan {} class Top extends Gold { constructor() { super(); } }", "new Top().fee"), /give Gold a constructor/],
  ["an inherited constructor's default from another namespace",
    alone(`${PLAN} namespace N { const FEE = 9; export class Gold extends Plan {} }`, "new N.Gold().fee"), /give Gold a constructor/],
  ["an enum's member that has a namesake outside", alone("const READ = 4; enum Rights { READ = 1, ALL = READ | 2 }", "Rights.ALL"), /the `READ` of Rights/],
  ["a namespace's constant that has a namesake outside", alone("const DAY = 4; namespace N { const DAY = 1; export const WEEK = DAY * 7; }", "N.WEEK"), /the `DAY` of N/],
  ["a namespace's class that has a namesake outside",
    alone("class Box { n: i32 = 1; } namespace N { class Box { n: i32 = 2; } export const SIZE = new Box().n; }", "N.SIZE"), /the `Box` of N/],
  ["a static's initializer whose name has a namesake outside the namespace",
    alone("const DAY = 4; namespace N { const DAY = 1; export class Plan { static week: i32 = DAY * 7; } }", "N.Plan.week"), /the `DAY` of N/],
  ["a namespace in two blocks",
    alone("const DAY = 4; namespace N { export const DAY = 1; } namespace N { export function week(): i32 { return DAY * 7; } }", "N.week()"), /one block/],
  ["a namespace with a name that its class has too",
    alone("class Plan { static fee(): i32 { return 1; } } namespace Plan { function fee(): i32 { return 2; } }", "Plan.fee()"), /Plan has another `fee`/],
  ["a `var` in a top-level block that its file declares too", alone("var rate = 10; if (rate > 0) { var rate = 50; }", "rate"), /`rate` is declared outside this block too/],
  ["a `var` in a top-level `for` that its file declares too", alone("var at = 0; for (var at = 0; at < 3; at++) {}", "at"), /`at` is declared outside/],
  ["a default export that may change", tariff(`let rate = 50; export default rate; ${fee(7)}`), /must not change/],
  ["a default export of an imported variable", tariff(`import { rate } from "./rate"; export default rate; ${fee(7)}`, { "rate.ts": "export let rate = 5;" }), /must not change/],
  ["a field of the program's own `Timer`", holding("class Timer { elapsed: i64 = 0; }", "timer: Timer = new Timer();"), /not the built-in `Timer`/],
  ["a field of an imported `Timer`", holding('import { Watch as Timer } from "./watch";', "timers: Timer[] = [];",
    { "watch.ts": "export class Watch { elapsed: i64 = 0; }" }), /not the built-in `Timer`/],
  ["a reference to one kind under the name of another", holding('import { Bank as Account } from "./kinds";', "to: Ref<Account>;", ACCOUNTS), /not the @object class/],
];

const BUILT = [
  ...[[".", "a"], ["./", "a"], ["..", "sub/a"], ["../", "sub/a"]].map(([root, file]) => [`an import of the program's folder as "${root}"`, {
    "index.ts": `import { charge } from "./${file}"; ${fee(2)} ${answering("charge()")}`,
    [`${file}.ts`]: `import { fee } from "${root}"; import * as all from "${root}"; export { fee as other } from "${root}";
      export function charge(): i32 { return fee() + all.fee(); }` }]),
  ["an @object whose file is imported only for its type", { ...alone('import { Bank } from "./bank";', 'Ref.named<Bank>("a").get().fee()'),
    "bank.ts": "const FEES = new Map<i32, i32>(); @object export class Bank { @message fee(): i32 { return FEES.size; } }" }],
  ["a top-level arrow function that takes a `Ref`, whose file has a global to set", {
    ...alone('import { Bank } from "./bank"; const fee = (bank: Ref<Bank>): i32 => bank.get().rate;', 'fee(Ref.named<Bank>("a"))'),
    "bank.ts": "const SEEN = new Map<i32, i32>(); @object export class Bank { rate: i32 = 5; @create open(): void {} }" }],
  ["an imported file with CRLF line ends", tariff(`// The usual.\r\n${fee(7)}\r\n`)],
  ["a `var` in a top-level block with no namesake", alone("let sum = 0; for (var at = 0; at < 3; at++) { let sum = at; } function f(): i32 { var sum = 1; return sum; }", "f()")],
  ["a default export of a constant", tariff(`const RATE = 50; export default RATE; ${fee(7)}`)],
  ["a variable that is exported as `default`", tariff(`let rate = 50; export { rate as default }; ${fee(7)}`)],
  ["a package that two others share", RULES],
  ["a package that is linked, with its own packages", { "index.ts": RULES["index.ts"], "node_modules/fees/index.ts": fee(2), "node_modules/rules": { link: "../rules" },
    "rules/index.ts": 'export { fee as charge } from "./inner/";', "rules/inner/index.ts": 'export * from "old";', "rules/node_modules/old/index.ts": fee(1) }],
  ["a file of the library that is imported", alone('import { Date } from "date";', "Date.UTC(2000)")],
  ["one export that comes by several ways", tariff('export * from "./standard"; export * from "./all"; export { fee } from "./standard";', { "all.ts": 'export * from "./standard";' })],
  ["an inherited constructor that is given what it would look up", gold("class Gold extends Plan {}", "new Gold(1).fee")],
  ["a constructor that leaves a default to its base", gold("class Gold extends Plan { constructor() { super(); } }", "new Gold().fee")],
  ["a `Timer` of the program's own that is not stored", alone("class Timer { elapsed: i64 = 0; }", "new Timer().elapsed")],
  ["a reference to an imported kind", holding('import { Account } from "./kinds";', "to: Ref<Account>[]; timer: Timer; sum: Tally;", ACCOUNTS)],
];

test("names in enums, namespaces and inherited defaults that the compiler finds rightly still build", async () => {
  const source = `const READ = 4, DAY = 4; ${PLAN} class Gold extends Plan {} class Box { n: i32 = 1; }
    enum Rights { READ = 1, WRITE = 2, ALL = Rights.READ | WRITE }
    namespace N { export const DAY = 1, HOURS = 24, LONG = N.DAY * HOURS; class Box { n: i32 = 2; }
      export function week(): i32 { const HOURS = 7; return DAY * HOURS + new Box().n + READ; } }
    namespace Box { export function make(): Box { return new Box(); } }
    export function run(): string { return [Rights.ALL, N.LONG, N.week(), new Gold().fee, Box.make().n].join(); }`;
  assert.equal((await asProgram(source.replace("export class", "class")))("run"), inNode(source)("run"));
});

test("`export *` brings no name into its own file", async () => {
  const program = await asProgram({
    "index.ts": 'export * from "./other"; export function run(): string { return parseInt("12").toString(); }',
    "other.ts": "function parseInt(text: string): f64 { return 7; }",
  });
  assert.match(program("run"), /^12/);
});

test("`export *` does not hide a file's own default", async () => {
  const other = "export default function other(): i32 { return 2; }";
  for (const own of ["export default function own(): i32 { return 1; }", "function own(): i32 { return 1; } export { own as default };", 'export { fee as default } from "./fee";']) {
    const program = await asProgram({
      "index.ts": 'import fee from "./all"; import * as all from "./all"; export function run(): string { return [fee(), all.default()].join(); }',
      "all.ts": `export * from "./other"; ${own}`, "other.ts": other, "fee.ts": fee(1),
    });
    assert.equal(program("run"), "1,1");
  }
});

test('"." is the index of its folder, and not a file of the folder\'s name', async () => {
  const program = await asProgram({
    "index.ts": 'import { fee } from "./rules/a"; export function run(): string { return fee().toString(); }',
    "rules/a.ts": 'export { fee } from ".";', "rules/index.ts": fee(1), "rules.ts": fee(2),
  });
  assert.equal(program("run"), "1");
});

test("imported files run first, wherever the import stands", async () => {
  const program = await asProgram({
    "index.ts": `import { log } from "./log"; log.push("index"); import "./a"; export * from "./b";
      export function run(): string { return log.join(); }`,
    "log.ts": "export const log: string[] = [];",
    "a.ts": 'import { log } from "./log"; log.push("a");',
    "b.ts": 'import { log } from "./log"; log.push("b");',
  });
  assert.equal(program("run"), "a,b,index");
});

// These come last: `build` adds the SDK's runtime to the compiler's library for good, and `asProgram` cannot read it.
for (const [name, files, expected] of REFUSED) test(`${name} does not build`, () => assert.rejects(buildFiles(files), expected));

for (const [name, files] of BUILT) test(`${name} builds`, () => buildFiles(files));
