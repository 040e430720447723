// What a value is equal to, and what it is an instance of.

import assert from "node:assert/strict";
import test from "node:test";
import { asProgram, inNode } from "./programs.js";

const CODE = "function code(n: i32): Object { return `G${n}`; }";

/** Each has what holds in TypeScript, its declarations, and a value that shows it. */
const DIFFERENCES = [
  ["equal strings that are held as `Object` are equal", CODE, "code(1) == code(1)"],
  ["a `Set<Object>` finds an equal string", CODE, "new Set<Object>().add(code(1)).has(code(1))"],
  ["an object literal is no instance of its class", "class Plan { days: i32 = 0; } const plan: Plan = { days: 1 };", "plan instanceof Plan"],
  ["two arrow functions that one expression made are unequal", "function make(): () => i32 { return (): i32 => 1; }", "make() == make()"],
  ["a slice of a subclass of `Array` is of that subclass", "class Dues extends Array<i32> {}", "new Dues().slice(0) instanceof Dues"],
  ["`typeof` of a class is `function`", "class Plan {}", "typeof Plan"],
];

for (const [what, declarations, value] of DIFFERENCES) {
  test(what, { todo: "journal/bug-equality-and-instances-differ.md" }, async () => {
    const source = `${declarations} export function run(): string { return \`\${${value}}\`; }`;
    assert.equal((await asProgram(source))("run"), inNode(source)("run"));
  });
}
