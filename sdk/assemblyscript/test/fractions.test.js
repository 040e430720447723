// A constant that is a fraction in TypeScript is one in a program too, or the program does not build.

import assert from "node:assert/strict";
import test from "node:test";
import { asProgram } from "./programs.js";

const giving = (declarations, value) => `${declarations} export function run(): string { return (${value}).toString(); }`;

for (const source of [
  "const RATE = 25 / 10000;",
  "let rate = 25 / 10000;",
  "const RATE: i64 = 25 / 10000;",
  "const RATE = 1 + 5 / 2;",
  "const RATE = -(7 / 2);",
  "const RATE = 25 * 10 ** -4;",
  "const FEE = (25 / 10000 * 1000000) | 0;",
  "const FEE = i32(25 / 10000 * 1000000);",
  "const RATES = [1 / 4, 1 / 2];",
  "const PARTS = 4, WHOLE = 5 * 2; const RATE = WHOLE / PARTS;",
  "namespace Fee { export const POINTS = 250; } const RATE = Fee.POINTS / 100;",
  "const POINTS: i32 = 25; const RATE = POINTS / 10000;",
  "export function fee(): i32 { const points = 250; const rate = points / 100; return rate; }",
  "export function fee(amount: i64): i64 { return amount * (25 / 10000); }",
]) {
  test(`\`${source}\` does not build`, () => assert.rejects(asProgram(source), /would lose its fraction; write/));
}

for (const [declarations, value, right] of [
  ["const RATE = f64(25) / 10000;", "RATE", "0.0025"],
  ["const RATE = 25.0 / 10000;", "RATE", "0.0025"],
  ["const RATE: f64 = 25 / 10000;", "RATE", "0.0025"],
  ["const RATE = f64(10) ** -2;", "RATE", "0.01"],
  ["const HALF = 10 / 2;", "HALF", "5"],
  ["const HALF = i32(7 / 2) + <i32>(7 / 2) + ((7 / 2) | 0);", "HALF", "9"],
  ["const MOST: i64 = 7;", "MOST / 2", "3"],
  ["", "i32.MAX_VALUE / 10", "214748364"],
  ["function half(whole: i32): i32 { return whole / 2; }", "half(1)", "0"],
]) {
  test(`\`${declarations} ${value}\` is ${right}`, async () => assert.equal((await asProgram(giving(declarations, value)))("run"), right));
}
