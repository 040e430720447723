// Generated programs against BigInts: each integer type, with each operator, in each place where a
// value is given a type. A case must give the exact value, or trap, or fail to build.
//
// One case in `ONE_IN` is taken, always the same ones. `ONE_IN=1 npm test` takes them all, in some minutes.

import assert from "node:assert/strict";
import test from "node:test";
import asc from "assemblyscript/asc";
import "../lib/build.js"; // It corrects the compiler.

const ONE_IN = Number(process.env.ONE_IN ?? 29);
const CASES_PER_MODULE = 300;

const NUMBERS = ["i8", "u8", "i16", "u16", "i32", "u32", "isize", "usize", "i64", "u64"];
const TYPES = ["bool", ...NUMBERS];
const sizeOf = (type) => (type === "bool" ? 1 : Number(type.slice(1)) || 32);
const fitted = (type, value) => (type[0] === "i" ? BigInt.asIntN : BigInt.asUintN)(sizeOf(type), value);
const wider = (left, right) => (sizeOf(right) > sizeOf(left) ? right : left);
const isNumberFor = (text, type) => type !== "bool" && !(text.includes(">>>") && ["i8", "i16"].includes(type));

function edgesOf(type) {
  const edges = [0, 1, 3, 5, 6, sizeOf(type) >> 1, sizeOf(type) - 1].map((power) => 1n << BigInt(power));
  return [...new Set(edges.flatMap((edge) => [edge - 1n, edge, edge + 1n, -edge]).map((value) => fitted(type, value)))];
}

const LITERALS = [0, 2, 7, 8, 16, 31, 32, 63, 64]
  .flatMap((power) => [(1n << BigInt(power)) - 1n, 1n << BigInt(power)])
  .flatMap((value) => [[`${value}`, value], [`0x${value.toString(16)}`, value]])
  .flatMap(([text, value]) => [[text, value], [`-${text}`, -value]]);

/** A shift of 32 bits counts as in TypeScript. Any other has no value beyond its type's size. */
const places = (type, count) => (sizeOf(type) === 32 ? count & 31n : count >= 0n && count < sizeOf(type) ? count : undefined);
const power = (a, b) => (b < 0n ? 1n / a ** (2n - (b & 1n)) : a ** (b < 66n ? b : 66n + (b & 1n)));

/** Each is given its operands, and their types. It throws if it has no value. */
const AMOUNTS = {
  "+": (a, b) => a + b, "-": (a, b) => a - b, "*": (a, b) => a * b, "/": (a, b) => a / b, "%": (a, b) => a % b, "**": power,
  ">>": (a, b, A) => a >> places(A, b),
  "<<": (a, b, A) => fitted(A, a << places(A, b)),
  ">>>": (a, b, A) => (places(A, b) === 0n && A !== "i32" ? a : BigInt.asUintN(sizeOf(A), a) >> places(A, b)),
};
const BITS = { "&": (a, b) => a & b, "|": (a, b) => a | b, "^": (a, b) => a ^ b };
const CHOICES = {
  "<": (a, b) => a < b, "<=": (a, b) => a <= b, ">": (a, b) => a > b, ">=": (a, b) => a >= b,
  "==": (a, b) => a === b, "!=": (a, b) => a !== b, "||": (a, b) => a || b, "&&": (a, b) => a && b,
};
const UPDATES = {
  ...AMOUNTS,
  ...Object.fromEntries(Object.entries(BITS).map(([sign, of]) => [sign, (a, b, A, B) => fitted(wider(A, B), of(a, b))])),
};

/** Only TypeScript's own wrapping, of an i32, may happen under `>>`. */
const halved = (value, type) => (type === "i32" ? fitted(type, value) : value) >> 1n;
const PAIRS = [
  ...Object.entries({ ...UPDATES, ...CHOICES }).map(([sign, of]) => [`see(a ${sign} b)`, of]),
  ...Object.entries(UPDATES).flatMap(([sign, of]) => [
    [`a ${sign}= b; see(a)`, of],
    [`const all = [a]; all[0] ${sign}= (b); see(all[0])`, of],
    [`const box = new Box<A>(a); see(box.value ${sign}= b)`, of],
  ]),
  ["see(max(a, b))", (a, b) => (a > b ? a : b)],
  ["see(min(a, b))", (a, b) => (a < b ? a : b)],
  ["see(x & 1 ? a : b)", (a, b) => (a & 1n ? a : b)],
  ["see((x & 1 ? a : b) ^ i64(0))", (a, b) => (a & 1n ? a : b)],
  ["switch (a) { case b: see(1); break; default: see(0); }", (a, b) => a === b],
  ["see((a - b) >> 1)", (a, b, A, B) => halved(a - b, wider(A, B))],
  ["see((a * b) >> 1)", (a, b, A, B) => halved(a * b, wider(A, B))],
  ["see((a + b) | 0)", (a, b, A, B) => fitted(wider(A, B), a + b)],
  ["see(((a ^ b) & b) / 2)", (a, b, A, B) => fitted(wider(A, B), (a ^ b) & b) / 2n],
  ["see(new Box<A>(a) ^ b)", (a, b) => b],
  ["see(new Box<A>(a) ^ (b + b))", (a, b) => b + b],
];

/** What is made of `a` alone. */
const SINGLES = [
  ["a", (a) => a], ["+a", (a) => a], ["-a", (a) => -a], ["abs(a)", (a) => (a < 0n ? -a : a)], ["(x, a)", (a) => a],
  ["a - 1", (a) => a - 1n], ["1 - a", (a) => 1n - a], ["a * -1", (a) => -a], ["-1 + a", (a) => a - 1n], ["a % 2", (a) => a % 2n],
  ["a >> 1", (a) => a >> 1n], ["a << 1", (a, A) => fitted(A, a << 1n)], ["~a", (a, A) => fitted(A === "bool" ? "i32" : A, ~a)],
  ["a | 0", (a) => a], ["a ^ 1", (a) => a ^ 1n], ["a & -2", (a) => a & -2n], ["a >>> 1", (a, A) => AMOUNTS[">>>"](a, 1n, A)],
  ["a++", (a) => a], ["++a", (a) => a + 1n], ["(a--, a)", (a) => a - 1n], ["x & 1 ? a : -1", (a) => (a & 1n ? a : -1n)],
  ["-new Box<A>(a)", (a) => a],
];

/** Where `VALUE` is given the type `T`. What comes before a `#` is outside the function, and `$` makes a name the case's own. */
const PLACES = [
  "const t: T = VALUE; see(t)", "let t = <T>0; t = VALUE; see(t)", "let t = <T>0; see(t = (VALUE))", "let t = <T>0; t += VALUE; see(t)",
  "function f$(t: T): void { see(t); } # f$(VALUE)", "see<T>(VALUE)", "see(inlined<T>(VALUE))",
  "function f$(a: A, x: i64): T { return VALUE; } # see(f$(a, x))", "const f = (a: A, x: i64): T => VALUE; see(f(a, x))",
  "function f$<U>(a: A, x: i64): U { return VALUE; } # see(f$<T>(a, x))", "function f$(a: A, x: i64, t: T = VALUE): void { see(t); } # f$(a, x)",
  "const box = new Box<T>(<T>0); box.value = VALUE; see(box.value)", "see(new Box<T>(VALUE).value)",
  "class C$ { t: T = <T>0; } # const made: C$ = { t: VALUE }; see(made.t)", "const all: T[] = [VALUE]; see(all[0])",
  "const all: StaticArray<T> = [VALUE]; see(all[0])", "const all = [<T>0]; all[0] = VALUE; see(all[0])",
  "const all = new Array<T>(); all.push(VALUE); see(all[0])", "const t: T = y == 0 ? (VALUE) : <T>0; see(t)", "see(<T>0 || (VALUE))",
  "see(<T>0 + (VALUE))", "see(select<T>(VALUE, <T>0, y == 0))", "const kept = VALUE; const t: T = kept; see(t)",
];
const PLACES_OF_CONSTANTS = [
  "const G$: T = VALUE; # see(G$)", "let G$: T = VALUE; # see(G$)", "const G$ = VALUE; # see<T>(G$)", "class C$ { t: T = VALUE; } # see(new C$().t)",
  "class C$ { static t: T = VALUE; } # see(C$.t)", "function f$(t: T = VALUE): void { see(t); } # f$()",
  "const G$ = VALUE; function f$(t: T = G$): void { see(t); } # f$()", "@inline const G$ = VALUE; function f$(t: T = G$): void { see(t); } # f$()",
  "enum E$ { It = VALUE } # see<T>(E$.It)", "see<T>((VALUE) >> 0)", "see<T>(0 + VALUE)",
];
/** Where the compiler passes on a value without converting it. */
const SHORTCUTS = [
  "function f$(a: A): A { return a; } # const f: (a: A) => T = f$; see(f(a))",
  "class B$ { f(a: A): T { return <T>0; } } class C$ extends B$ { f(a: A): A { return a; } } # const made: B$ = new C$(); see(made.f(a))",
  "interface B$ { f(a: A): T; } class C$ implements B$ { f(a: A): A { return a; } } # const made: B$ = new C$(); see(made.f(a))",
  "interface B$ { t: T; } class C$ implements B$ { constructor(public t: A) {} } # const made: B$ = new C$(a); see(made.t)",
  `class C$ { @operator("[]") get(i: i32): A { return <A>0; } @operator("[]=") set(i: i32, t: T): void { see(t); } } # const made = new C$(); made[0] += a`,
  "class C$ { get t(): A { return <A>0; } set t(t: T) { see(t); } } # const made = new C$(); made.t += a",
  "see([a].map<T>((a) => a)[0])",
];

const PRELUDE = `
  @external("test", "seen") declare function seen(bits: i64, isSigned: bool): void;
  function see<T>(value: T): void { seen(<i64>value, isSigned<T>() || isFloat<T>()); }
  @inline function inlined<T>(value: T): T { return value; }
  class Box<T> {
    constructor(public value: T) {}
    @operator.prefix("-") content(): T { return this.value; }
    @operator("^") other(value: T): T { return value; }
  }
  export function reset(): void { heap.reset(); }`.replaceAll("\n", "");

/** Every choice of one from each list. */
const choices = (...lists) => lists.reduce((made, list) => made.flatMap((start) => list.map((next) => [...start, next])), [[]]);

function lineOf({ text, A = "i32", B, T }, index) {
  const named = text.replace(/\b[AT]\b(?!\$)/g, (name) => ({ A, T })[name]).replaceAll("$", index);
  const [body, outside = ""] = named.split("#").reverse();
  return `${outside} export function run${index}(x: i64, y: i64): void { let a = <${A}>x; ${B ? `let b = <${B}>y;` : ""} ${body}; }`;
}

/** Calls `judge` with each case that builds, and a function that gives its value, or `undefined` if it traps. */
async function buildEach(cases, judge) {
  if (cases.length === 0) return;
  const source = [PRELUDE, ...cases.map(lineOf)].join("\n");
  const refused = new Set();
  const reportDiagnostic = ({ category, range }) => {
    if (category === 3 && range?.source.normalizedPath === "input.ts") refused.add(source.slice(0, range.start).split("\n").length - 2);
  };
  let [binary, value, exports] = [];
  const options = ["input.ts", "--outFile", "out", "--runtime", "stub", "--optimizeLevel", "3", "--disableWarning"];
  const readFile = (name) => (name === "input.ts" ? source : null);
  await asc.main(options, { readFile, writeFile: (_, bytes) => (binary = bytes), listFiles: () => [], reportDiagnostic });
  refused.delete(-1);
  if (refused.size > 0) return buildEach(cases.filter((_, index) => !refused.has(index)), judge);
  const seen = (bits, isSigned) => (value = isSigned ? bits : BigInt.asUintN(64, bits));
  const abort = () => {
    throw "trapped";
  };
  try {
    ({ exports } = new WebAssembly.Instance(new WebAssembly.Module(binary), { env: { abort }, test: { seen } }));
  } catch {
    // Some case failed without naming its line, or trapped at the start.
    const half = cases.length >> 1;
    for (const part of half ? [cases.slice(0, half), cases.slice(half)] : []) await buildEach(part, judge);
    return;
  }
  cases.forEach((each, index) => judge(each, (a, b) => attempt(() => (exports.reset(), exports[`run${index}`](a, b), value))));
}

function attempt(run) {
  try {
    return run();
  } catch {
    return undefined;
  }
}

/** `isSound` cases must also build, and give a value for `a` = 3 and `b` = 2, or refusing everything would pass. */
async function check(all, oneIn = ONE_IN) {
  const cases = all.filter((_, index) => (Math.imul(index, 0x9e37_79b1) >>> 8) % oneIn === 0);
  const [faults, answered] = [[], new Set()];
  const judge = (each, run) => {
    if (run(3n, each.B ? 2n : 0n) !== undefined) answered.add(each);
    for (const [a, b] of choices(each.A ? edgesOf(each.A) : [0n], each.B ? edgesOf(each.B) : [0n])) {
      const [got, exact] = [run(a, b), attempt(() => BigInt(each.exact(a, b)))];
      if (got === undefined || got === exact) continue;
      return faults.push(`${lineOf(each, "")} with ${a}, ${b} gives ${got}, not ${exact}`);
    }
  };
  for (let at = 0; at < cases.length; at += CASES_PER_MODULE) await buildEach(cases.slice(at, at + CASES_PER_MODULE), judge);
  for (const each of cases) if (each.isSound && !answered.has(each)) faults.push(`${lineOf(each, "")} gives nothing`);
  assert.ok(answered.size > 0);
  assert.equal(faults.length, 0, `${faults.length} of ${cases.length}:\n${faults.slice(0, Number(process.env.SHOW ?? 30)).join("\n")}`);
}

test("an operator on any two types is exact, or traps, or fails to build", () =>
  check(choices(PAIRS, TYPES, TYPES).map(([[text, of], A, B]) => (
    { text, A, B, exact: (a, b) => of(a, b, A, B), isSound: A === B && isNumberFor(text, A) }
  ))));

test("so is one with a literal", () =>
  check(choices(Object.entries({ ...AMOUNTS, ...CHOICES }), TYPES, LITERALS).flatMap(([[sign, of], A, [literal, value]]) => [
    { text: `see(a ${sign} ${literal})`, A, exact: (a) => of(a, value, A) },
    ...(sign in AMOUNTS ? [{ text: `a ${sign}= ${literal}; see(a)`, A, exact: (a) => of(a, value, A) }] : []),
    ...(/<<|>>/.test(sign) ? [] : [{ text: `see((${literal}) ${sign} a)`, A, exact: (a) => of(value, a) }]),
  ])));

test("a mask keeps its bits", () => {
  const masks = [0x7fn, 0xffn, 0xffffn, 0x8000_0000n, 0xffff_ffffn];
  return check(choices(["i8", "u8", "i16", "u32", "i64", "u64"], masks).flatMap(([A, mask]) => [
    { text: `see(a & 0x${mask.toString(16)})`, A, exact: (a) => a & mask, isSound: true },
    { text: `see(i32((0x${mask.toString(16)} & a) >> 4))`, A, exact: (a) => (a & mask) >> 4n, isSound: true },
  ]), 1);
});

test("an operator on constants is exact too", () =>
  check(choices(Object.entries(UPDATES), NUMBERS).flatMap(([[sign, of], A]) => {
    const edges = [0n, 1n, 3n, -1n, -2n, 1n << BigInt(sizeOf(A) - 1), (1n << BigInt(sizeOf(A) - 1)) - 1n].map((value) => fitted(A, value));
    return choices(edges, edges).map(([a, b]) => (
      { text: `const p: ${A} = ${a}, q: ${A} = ${b}; see(p ${sign} q)`, exact: () => of(a, b, A, A), isSound: a === 3n && b === 1n && isNumberFor(sign, A) }
    ));
  })));

test("a value keeps its value wherever it is given another type", () =>
  check(choices(PLACES, SINGLES, TYPES, [...NUMBERS, "f64"]).map(([place, [value, of], A, T]) => (
    { text: place.replace("VALUE", value), A, T, exact: (a) => of(a, A), isSound: A === T && /^a( [%>|^-]|$)/.test(value) && isNumberFor(value, A) }
  ))));

test("so does a literal", () =>
  check(choices([...PLACES, ...PLACES_OF_CONSTANTS], LITERALS, NUMBERS).map(([place, [literal, value], T]) => (
    { text: place.replace("VALUE", literal), T, exact: () => value, isSound: literal === "3" && T === "i64" }
  ))));

test("so does what a function or a setter of another type passes on", () =>
  check(choices(SHORTCUTS, ["i8", "i32", "u32", "i64", "u64"], ["u8", "i32", "u32", "i64", "u64"]).map(([text, A, T]) => (
    { text, A, T, exact: (a) => a, isSound: A === T }
  )), 1));

test("an unsigned balance never becomes huge", () =>
  check([
    ...["a += -5", "a = -5", "a -= 5", "a = -5 >> 0"].map((text) => ({ text: `${text}; see(a)`, A: "u64", exact: (a) => (text[2] === "=" ? -5n : a - 5n) })),
    { text: "a = b >> 1; see(a)", A: "u64", B: "i64", exact: (a, b) => b >> 1n, isSound: true },
    { text: "a = (a - b) >> 1; see(a)", A: "u64", B: "u64", exact: (a, b) => (a - b) >> 1n, isSound: true },
    { text: "see(-new Box<A>(a))", A: "u64", exact: (a) => a, isSound: true },
    { text: "for (let i = 0; i < 1; i++) { if (i < 0) return see(i); i = a == -1 ? 0 : a; } see(1)", A: "i32", exact: (a) => (a < -1n ? a + 1n : 1n), isSound: true },
  ], 1));
