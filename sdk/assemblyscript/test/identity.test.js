// What a value is equal to, and what it is an instance of.

import assert from "node:assert/strict";
import test from "node:test";
import { asProgram, inNode } from "./programs.js";

const giving = (declarations, value) => `${declarations} export function run(): string { return \`\${${value}}\`; }`;
const PLAN = "class Plan { days: i32 = 0; } class Gold extends Plan {} class Box<T> { value: T | null = null; }";
const MAKE = "function make(): () => i32 { return (): i32 => 1; }";

/** Each would have another value than in TypeScript. */
for (const [declarations, value, complaint] of [
  [`${PLAN} const plan: Plan = { days: 1 };`, "plan instanceof Plan", /make this object with `new`/],
  [`${PLAN} const gold: Gold = { days: 1 };`, "gold instanceof Plan", /make this object with `new`/],
  [`${PLAN} const box: Box<Plan> = { value: null };`, "box instanceof Box", /make this object with `new`/],
  [`${PLAN} function is(plan: Plan): bool { return plan instanceof Plan; }`, "is(new Plan()) && is({ days: 1 })", /make this object with `new`/],
  ...["make() == make()", "make() !== make()", "[make()].includes(make())", "[make()].lastIndexOf(make())", "new Set<() => i32>().add(make()).has(make())",
    "new Map<() => i32, i32>().set(make(), 1).has(make())"].map((value) => [MAKE, value, /functions cannot be compared/]),
  [`${MAKE} function same(): bool { switch (make()) { case make(): return true; } return false; }`, "same()", /functions cannot be compared/],
  [`${MAKE} const one: Object = make(), other: Object = make();`, "one == other", /cannot be held as an Object|not assignable/],
  ["class Dues extends Array<i32> {}", "new Dues().slice(0) instanceof Dues", /cannot extend Array/],
]) {
  test(`\`${value}\` does not build after \`${declarations}\``, () => assert.rejects(asProgram(giving(declarations, value)), complaint));
}

for (const [declarations, value] of [
  [`${PLAN} const plan: Plan = { days: 1 }, gold: Plan = new Gold();`, "plan instanceof Gold || !(gold instanceof Gold)"],
  [`${PLAN} const plan: Plan = { days: 1 };`, "plan instanceof Object"],
  [`${MAKE} let maybe: (() => i32) | null = make();`, "maybe != null && !(maybe == null)"],
]) {
  test(`\`${value}\` is what it is in Node.js`, async () => {
    const source = giving(declarations, value);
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
