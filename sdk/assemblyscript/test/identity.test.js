// What a value is equal to, and what it is an instance of.

import assert from "node:assert/strict";
import test from "node:test";
import { asProgram, inNode } from "./programs.js";

/** Each has what holds in TypeScript, its declarations, and a value that shows it. */
const DIFFERENCES = [
  ["an object literal is no instance of its class", "class Plan { days: i32 = 0; } const plan: Plan = { days: 1 };", "plan instanceof Plan"],
  ["two arrow functions that one expression made are unequal", "function make(): () => i32 { return (): i32 => 1; }", "make() == make()"],
  ["a slice of a subclass of `Array` is of that subclass", "class Dues extends Array<i32> {}", "new Dues().slice(0) instanceof Dues"],
];

for (const [what, declarations, value] of DIFFERENCES) {
  test(what, { todo: "journal/bug-equality-and-instances-differ.md" }, async () => {
    const source = `${declarations} export function run(): string { return \`\${${value}}\`; }`;
    assert.equal((await asProgram(source))("run"), inNode(source)("run"));
  });
}

test("`typeof` of a class is `function`", async () => {
  const source = "class Plan {} namespace Rates { export const A = 1; } export function run(): string { return typeof Plan + typeof Rates + typeof 1; }";
  assert.equal((await asProgram(source))("run"), inNode(source)("run"));
});

for (const [declarations, complaint = /cannot be held as an Object/] of [
  ["const held: Object = code();"],
  ["const held = <Object>code();"],
  ["const seen = new Set<Object>().add(code());"],
  ["const all: Object[] = [code()];"],
  ["const held: Object | null = code() ? code() : null;"],
  ["const CODE = code(); function hold(held: Object = CODE): void {} hold();"],
  ['const CODE = "G"; function hold(held: Object = CODE): void {} hold();'],
  ["const make: () => Object = code;", /not assignable/],
  ["class A { of(): Object { return this; } } class B extends A { of(): string { return code(); } } const a: A = new B(); a.of();", /not compatible/],
]) {
  test(`a string is not held as an \`Object\`: ${declarations}`, () =>
    assert.rejects(asProgram(`function code(): string { return "G" + "1"; } ${declarations}`), complaint));
}
