// Line ends in a program's text, indexes beyond a string's end, and `typeof`.

import assert from "node:assert/strict";
import test from "node:test";
import { TRAP, asProgram, inNode } from "./programs.js";

/** `case0`, `case1` and so on give each value as text. */
const sourceOf = (declarations, values) =>
  declarations + values.map((value, at) => `export function case${at}(n: i32): string { return \`\${${value}}\`; }`).join("\n");

async function agree(declarations, values, numbers = [0]) {
  const source = sourceOf(declarations, values);
  const [program, node] = [await asProgram(source), inNode(source)];
  for (const n of numbers) values.forEach((value, at) => assert.equal(program(`case${at}`, n), node(`case${at}`, n), `${value} of ${n}`));
}

test("CRLF and CR are LF in a template, and end a comment", () =>
  agree("const TEXT = `a\r\nb\rc\\r\\\r\nd`; let due = 0; // usual\r due += 50;\n", ["TEXT", "due"]));

test("a comment that U+2028 or U+2029 ends does not build", async () => {
  for (const end of "\u2028\u2029") await assert.rejects(asProgram(`let due = 0; // usual${end} due += 50;\n`), /holds U\+2028/);
});

test("`typeof` of a null is `object`", () => {
  const declarations = `let calls = 0; class Box {} function idle(): void {} function kind<T>(value: T): string { return typeof value; }
    function text(n: i32): string | null { calls++; return n ? "" : null; }
    function action(n: i32): (() => void) | null { return n ? idle : null; }`;
  const operands = ["text(n)", "action(n)", '(n ? "a" : null)', "null", "(null)", "idle", "idle()", "n", "1.5", "(n > 0)", '"a"', "new Box()", "[n]"];
  return agree(declarations, [...operands.map((operand) => `typeof ${operand}`), "kind(text(n))", "calls"], [0, 1]);
});

test("`typeof` and `Array.isArray` of an `Object` do not build", async () => {
  for (const value of ["typeof held", "Array.isArray(held)"]) await assert.rejects(asProgram(sourceOf("const held: Object = [1];", [value])), /what an Object holds/);
  await agree("class Box {} const idle = (): void => {};", ["[n]", "n", '"a"', "new Box()", "idle"].map((value) => `Array.isArray(${value})`));
});

const CODE = 'const code = "G5"; let steps = 0; function next(n: i32): i32 { steps++; return n; } function none(): string | null { return null; }';

test("beyond a string's end, comparisons and conditions are as in TypeScript", () => {
  const pairs = [["code[n]", '"5"'], ["(code[n])", '""'], ["code.charCodeAt(next(n))", "53"], ["code.charCodeAt(n)", "-1"], ["code.codePointAt(n)", "<f64>next(65)"]];
  const comparisons = ["==", "!=", "===", "!==", "<", "<=", ">", ">="].flatMap((operator) => pairs.flatMap(([a, b]) => [`${a} ${operator} ${b}`, `${b} ${operator} ${a}`]));
  const others = ["code[n] == code[1]", "code[n] ? 1 : 2", "!code[n] ? 1 : 2", "code.charAt(n)", 'code.charCodeAt(n) == "G".charCodeAt(0)', "steps"];
  return agree(CODE, [...comparisons, ...others], [-1, 0, 1, 2]);
});

test("any other use of what is beyond a string's end traps", async () => {
  const values = ['"0123456789".includes(code[n])', "code.charCodeAt(n) - 48", "code.codePointAt(n)", "code[n] == code[n]", "code[n] == none()", "code[n] == null", "code[n].length > 0"];
  await agree(CODE, values, [0, 1]);
  const program = await asProgram(sourceOf(CODE, values));
  for (const n of [-1, 2]) values.forEach((value, at) => assert.equal(program(`case${at}`, n), TRAP, value));
});

test("a string may be indexed in any initializer, and compared with any integer", () => {
  const declarations = `${CODE} const FIRST = code.charCodeAt(0), IS_LONG = code[2] != "x";
    class Plan { static kind: string = code[0]; static readonly IS_GOLD: bool = code[0] == "G"; unit: i32 = code.charCodeAt(1); }
    function unit(given: i32 = code.charCodeAt(1)): i32 { return given; }
    @inline function isDigit(at: i32): bool { return code.charCodeAt(at) >= 48 && code.charCodeAt(at) <= 57; }
    function scan(at: i32): i32 { code[0]; code.charCodeAt(0); while (isDigit(at) || isDigit(at + 1)) at++; return at; }`;
  const mixed = ["<u8>53", "<i64>53", "48 + 5"].flatMap((other) => [`code.charCodeAt(n) == ${other}`, `${other} != code.charCodeAt(n)`]);
  return agree(declarations, ["FIRST", "IS_LONG", "Plan.kind", "Plan.IS_GOLD", "new Plan().unit", "unit()", "scan(n)", ...mixed], [0, 1, 2]);
});

test("an `assert` that holds may quote what is beyond a string's end", async () => {
  const program = await asProgram(`${CODE} export function run(n: i32): string { assert(n == code.length, "left: " + code[n]); return "ok"; }`);
  assert.equal(program("run", 2), "ok");
});

test("either of two letters that are compared may be beyond its string's end", async () => {
  const declarations = `${CODE} const long = "G5x";`;
  const pairs = [["long[next(n)]", "code[n]"], ["long.charCodeAt(n)", "code.charCodeAt(next(n))"], ["long.codePointAt(n)", "code.charCodeAt(n)"]];
  const values = ["==", "!=", "<", ">="].flatMap((operator) => pairs.flatMap(([a, b]) => [`${a} ${operator} ${b}`, `${b} ${operator} ${a}`]));
  await agree(declarations, [...values, "steps"], [0, 1, 2]);
});

test("what is beyond a string's end may follow `!`, precede `||`, or be switched among literals", async () => {
  const choice = (name, value, label) => `function ${name}(n: i32): i32 { switch (${value}) { case ${label}: return 1; default: return 2; } }`;
  const declarations = CODE + choice("letter", "code[n]", '"G"') + choice("unit", "code.charCodeAt(n)", "0x47") +
    choice("empty", "code[n]", '""') + choice("negative", "code.charCodeAt(n)", "-1");
  await agree(declarations, ["!code[n]", "!!(code[n])", 'code[n] || "x"', "letter(n)", "unit(n)"], [-1, 0, 1, 2]);
  const values = ["empty(n)", "negative(n)", "!code.charCodeAt(n)", "code.charCodeAt(n) || 7", '"" || code[n]', 'code[n] && "x"'];
  const program = await asProgram(sourceOf(declarations, values));
  values.forEach((value, at) => assert.equal(program(`case${at}`, 2), TRAP, value));
});
