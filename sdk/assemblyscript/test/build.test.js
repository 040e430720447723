// What programs do when they run is tested in crates/vm. This is about building them.

import assert from "node:assert/strict";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";
import test from "node:test";
import { build } from "../lib/build.js";

async function buildSource(source, mark = "") {
  const folder = await mkdtemp(path.join(tmpdir(), "hopwire-sdk-"));
  try {
    await writeFile(path.join(folder, "package.json"), `${mark}{"name": "example"}`);
    await writeFile(path.join(folder, "index.ts"), mark + source);
    return (await build(folder)).module;
  } finally {
    await rm(folder, { recursive: true });
  }
}

test("the schema declares kinds, fields, messages and defaults", async () => {
  const module = await buildSource(`
    const LIMIT: i64 = 9_007_199_254_740_993;
    @object class CreditLine {
      private limit: i64 = -LIMIT;
      others: Ref<CreditLine>[][];
      drawn: Tally;
      @create open(name: string, rounds: i32[] = [1, 2]): bool { return this.limit < 0; }
    }`);
  const [section] = WebAssembly.Module.customSections(
    new WebAssembly.Module(module),
    "hopwire.schema",
  );
  assert.deepEqual(JSON.parse(new TextDecoder().decode(section)).kinds, [
    {
      name: "credit_line",
      fields: [
        { name: "limit", type: "i64", default: "-9007199254740993" },
        { name: "others", type: { array: { array: { ref: "credit_line" } } }, default: "[]" },
        { name: "drawn", type: "tally" },
      ],
      messages: [
        {
          name: "open",
          creates: true,
          parameters: [
            { name: "name", type: "string" },
            { name: "rounds", type: { array: "i32" }, default: "[1,2]" },
          ],
          result: "bool",
        },
      ],
    },
  ]);
});

test("a mistake in who owns or may send is an error, never an open or shut door", async () => {
  for (const [members, complaint] of [
    ['@message("owner") m(): void {}', /mark the field/],
    ['@message("member") m(): void {}', /"owner" or "members"/],
    ['@owner a: string; @message("members") @message("owner") m(): void {}', /only one @message/],
    ["@onwer firm: string;", /@onwer means nothing/],
    ["@owner firm: i64;", /a string field/],
    ["@owner firm: string; @shared cap: i64;", /@shared marks a tally/],
    ["@owner m(): void {}", /a string field/],
    ["@owner a: string; @owner b: string;", /only one @owner/],
  ]) {
    await assert.rejects(buildSource(`@object class A { ${members} }`), complaint);
  }
});

test("a module with conserved tallies declares them, and names the rules that have them", async () => {
  const sections = async (members, name) => {
    const module = new WebAssembly.Module(await buildSource(`@object class A { unit: string; ${members} }`));
    return WebAssembly.Module.customSections(module, name).map((bytes) => new TextDecoder().decode(bytes));
  };
  const members = `@conserved("money", { by: "unit" }) cash: Tally; @conserved("shares") held: Tally;
    @create @issues("money", "shares") open(): void {}`;
  const [kind] = JSON.parse(await sections(members, "hopwire.schema")).kinds;
  assert.deepEqual(kind.conserved, [{ tally: "cash", total: "money", by: "unit" }, { tally: "held", total: "shares" }]);
  assert.deepEqual(kind.messages[0].issues, ["money", "shares"]);
  assert.deepEqual(await sections(members, "hopwire.abi"), ["\x03\0\0\0"]);
  assert.deepEqual(await sections("cash: Tally; @create open(): void {}", "hopwire.abi"), []);
});

test("a mistake in what is conserved is an error, and never leaves a tally unchecked", async () => {
  for (const [members, complaint] of [
    ['@conserved("money") cash: i64;', /mark a tally/],
    ["@conserved cash: Tally;", /mark a tally/],
    ['@conserved("money", "unit") cash: Tally;', /mark a tally/],
    ['@conserved("money", { per: "unit" }) cash: Tally;', /mark a tally/],
    ['@conserved("money") @conserved("shares") cash: Tally;', /only once/],
    ['@issues("money") m(): void {}', /marks a @message/],
    ["@message @issues m(): void {}", /name the conserved totals/],
  ]) {
    await assert.rejects(buildSource(`@object class A { ${members} }`), complaint, members);
  }
});

test("an argument that may be left out needs a default, and the error gives one that builds", async () => {
  for (const [type, zero] of [["string", '""'], ["i64", "0"], ["i32[]", "[]"], ["Ref<A>", "new Ref<A>()"]]) {
    const mended = `note: ${type} = ${zero}`;
    await assert.rejects(buildSource(`@object class A { @create m(note?: ${type}): void {} }`), (error) => error.message.includes(mended));
    await buildSource(`@object class A { @create m(${mended}): void {} }`);
  }
});

test("nothing else that is marked as optional is taken for 0", async () => {
  for (const [source, complaint] of [
    ["@object class A { note?: string; }", /Optional properties are not supported/],
    ["@object class A { @create m(...notes: string[]): void {} }", /drop the `...`/],
    ["function f(n?: i32): i32 { return n; } @object class A { @create m(): i32 { return f(); } }", /must have an initializer/],
    ["class B { constructor(public n?: i32) {} } @object class A { @create m(): i32 { return new B().n; } }", /must have an initializer/],
  ]) {
    await assert.rejects(buildSource(source), complaint, source);
  }
});

test("a byte order mark changes nothing", async () => {
  const source = "@object class A { @message check(ok: bool): void { assert(ok); } }";
  assert.deepEqual(await buildSource(source, "\ufeff"), await buildSource(source));
});

test("a program builds to the same bytes in any folder", async () => {
  const source = "@object class A { @message check(ok: bool): void { assert(ok); } }";
  assert.deepEqual(await buildSource(source), await buildSource(source));
});

test("a mistake is reported in words that say what to do", async () => {
  for (const [members, expected] of [
    ["rate: f64 = 0;", /index\.ts:2: `f64` cannot be stored/],
    ["other: Ref<string>;", /cannot be stored/],
    ["name: string | null = null;", /cannot be stored/],
    ["opened: i64 = now();", /a default must be a literal/],
    ["limit: i32 = 3_000_000_000;", /does not fit in an i32/],
    ["limit: i64 = 9_223_372_036_854_775_808;", /does not fit in an i64/],
    ["limit: i64 = true;", /a literal of its type/],
    ["@message m(LIMIT: i64, n: i64 = LIMIT): void {}", /a default must be a literal/],
    ["t: Tally; @message m(a: Ref<A>): bool { return this.t == a.get().t; }", /compare the `value`/],
    ["t: Tally; @message m(a: Ref<A>): bool { return this.t != a.get().t; }", /compare the `value`/],
    ["t: Tally; @message m(): bool { return !this.t; }", /test its `value`/],
    ["@message m(a: Ref<A>): void { if (a.exists) a.destroy(); }", /always true; call it/],
    ["@message m(): i64 { const month = 30 * 86_400_000; return month; }", /is 2592000000, which does not fit/],
    ["@message m(n: i64): bool { return 2 * (LIMIT + 2_000_000_000) > n; }", /does not fit in an i32/],
    ["constructor() {}", /use a @create message/],
    ["@message history(): void {}", /the HTTP API uses/],
    ["@message roll(): i32 { return <i32>(Math.random() * 6); }", /no clock, randomness/],
    ["t: Tally; @message set(): void { this.t = new Tally(); }", /read-only/],
    ["@message wrong(): i32 { return missing; }", /Cannot find name 'missing'/],
  ]) {
    await assert.rejects(buildSource(`@object class A {\n${members}\n} const LIMIT = 1;`), expected, members);
  }
});

test("arithmetic on constants that would wrap does not build, however they are named", async () => {
  for (const constants of [
    "namespace Time { export const DAY = 86_400_000; } const SPAN = 30 * Time.DAY;",
    "class Time { static readonly DAY: i32 = 86_400_000; } const SPAN = 30 * Time.DAY;",
    "enum Time { Day = 86_400_000 } const SPAN = 30 * Time.Day;",
    "const TICK = 1 << 20; const SPAN = 2472 * TICK;",
    "const DAY = 0x5265c00; const SPAN = 30 * DAY;",
    "const DAY: u32 = 86_400_000; const SPAN = DAY * 60;",
    "const TEN = 10; const BILLION = TEN ** 9; const SPAN = BILLION * 3;",
    "const SPAN = i32.MAX_VALUE + 1;",
    "const SPAN = -i32.MIN_VALUE;",
    "const BITS = 0xffff_ffff; const SPAN = -BITS;",
    "const SPAN = 10_000_000_000_000_000_000;",
    "function lower(): i32 { const floor = -2_000_000_000; return floor - 2_000_000_000; } const SPAN = lower();",
  ]) {
    await assert.rejects(buildSource(`${constants} @object class A { @message m(): i64 { return SPAN; } }`), /does not fit/, constants);
  }
});

test("masks, hashes and arithmetic that is widened first still build", async () => {
  await buildSource(`
    const SIGN = 1 << 31, ALL = 0xffff_ffff, MONTH: i64 = 30 * 86_400_000, WEEK = 7 * 86_400_000;
    const BASIS: u64 = 14_695_981_039_346_656_037, MIXED = (WEEK * WEEK) | 0;
    @object class A {
      @message m(n: i32): i64[] {
        return [n & SIGN, ALL, MONTH, 3 * WEEK, WEEK * 3, WEEK << 1, <i64>BASIS, MIXED, i64(n) * WEEK, (n * 31) | 0, n / 2, -n];
      }
    }`);
});

test("what would go wrong without a word does not build", async () => {
  for (const [body, expected] of [
    ["return now() + n * DAY;", /write `i64\(n\)` for `n`/],
    ["return n * n;", /only then made an i64/],
    ["this.t.add(-(n + n)); return 0;", /only then made an i64/],
    ["return n > 0 ? (n * n) / 100 : n;", /only then made an i64/],
    ["return <i64>Math.ceil(n / DAY);", /only then made an f64/],
    ["return (n >>> 0) % 7;", /cast it with u32/],
    ['return "a".localeCompare("B");', /no locales/],
    ["assert(this.t); return 0;", /test its `value`/],
    ["assert(Ref.to(this).exists); return 0;", /always true; call it/],
  ]) {
    const source = `const DAY = 86_400_000; @object class A { t: Tally; @message m(n: i32): i64 { ${body} } }`;
    await assert.rejects(buildSource(source), expected, body);
  }
});

test("an @object has no subclass, and its decorators mean nothing elsewhere", async () => {
  for (const [other, expected] of [
    ["class B extends A {}", /cannot be extended/],
    ["namespace N { export class B<T> extends A {} }", /cannot be extended/],
    ["namespace N { @object export class B { @create open(): void {} } }", /outside any namespace/],
    ["class B { @message m(): void {} }", /@message means nothing outside/],
    ["class B { @owner firm: string = ''; }", /@owner means nothing outside/],
  ]) {
    await assert.rejects(buildSource(`@object class A { @create open(): void {} } ${other}`), expected, other);
  }
});

test("a send is checked like a call", async () => {
  const kind = (body) => `@object class A {
    @message hear(n: i64): void {}
    helper(): void {}
    @message tell(to: Ref<A>): void { ${body} }
  }`;
  for (const [body, expected] of [
    ['send(to).hear("one");', /not assignable to type 'i64'/],
    ["send(to).hear();", /Expected 1 arguments/],
    ["send(to).helper();", /only a @message/],
    ["const other = send(to);", /name the message/],
  ]) {
    await assert.rejects(buildSource(kind(body)), expected, body);
  }
  await assert.rejects(buildSource("@object class A { @message m(t: Timer[]): void {} }"), /another's/);
});

test("`refuse` ends a way through a constructor, unless it is the program's own", async () => {
  const source = `class Plan { rate: i32; fee: i32; constructor(n: i32) { if (n) this.rate = n; else refuse("no"); this.fee = this.rate * 2; } }
    @object class Shop { @message fee(n: i32): i32 { return new Plan(n).fee; } }`;
  await buildSource(source);
  await assert.rejects(buildSource(`function refuse(code: string): void {} ${source}`), /before a new Plan has/);
});

test("a field that is changed back after `Ref.saveAll()` is put again, though an earlier version stored its object", async () => {
  const module = new WebAssembly.Module(await buildSource(`@object class Purse {
    isOpen: bool = false;
    isAdded: bool = false;
    @message look(): void { this.isOpen = true; Ref.saveAll(); this.isOpen = false; }
  }`));
  const [FALSE, TRUE] = [1, 2];
  const puts = [];
  const bytes = (at, length) => new Uint8Array(exports.memory.buffer, at, length);
  const host = { fields: (_, at) => bytes(at, 1).fill(FALSE).length, put: (_, at, length) => puts.push([...bytes(at, length)]) };
  const { exports } = new WebAssembly.Instance(module, { hopwire: new Proxy(host, { get: (_, name) => host[name] ?? (() => 0) }) });
  exports["purse.look"]();
  assert.deepEqual(puts, [[TRUE, FALSE], [FALSE, FALSE]]);
});

test("a `send` of the program's own posts no letter, and hides the built-in one only in its scope", async () => {
  const own = "(to: Ref<A>): A { return to.get(); }";
  for (const [outside, body, posts] of [
    ["", "const send = (to: Ref<A>): A => to.get(); send(to).hear();", false],
    [`function get${own} function via(sendAt: (to: Ref<A>) => A, to: Ref<A>): void { sendAt(to).hear(); }`, "via(get, to);", false],
    [`namespace N { function send${own} export function via(to: Ref<A>): void { send(to).hear(); } }`, "N.via(to);", false],
    [`export default function send${own}`, "send(to).hear();", false],
    ["class B { send(send: bool): void {} }", "{ const send = 1; } send(to).hear();", true],
  ]) {
    const module = await buildSource(`${outside} @object class A { @message hear(): void {} @message tell(to: Ref<A>): void { ${body} } }`);
    assert.equal(WebAssembly.Module.imports(new WebAssembly.Module(module)).some(({ name }) => name === "send"), posts, outside + body);
  }
});
