// Functions of random control flow must do as programs just what they do in Node.js, and trap just where it throws.
// For more of them: SEEDS=100..200 node --test test/statements.test.js

import assert from "node:assert/strict";
import test from "node:test";
import { asProgram, inNode } from "./programs.js";

const [FIRST_SEED, LAST_SEED] = (process.env.SEEDS ?? "1..4").split("..").map(Number);
const [FUNCTIONS, RUNS] = [60, 40];

const SHARED = `
  let state = 0, steps = 0, log = "";
  class Box { value: i32 = 1; next: Box | null = null; }
  function draw(): i32 { state = (state * 75 + 74) % 65537; return (state >> 5) & 3; }
  function toss(): bool { return draw() < 2; }
  function note(value: i32): void { log += value.toString() + " "; }
  function step(): void { if (++steps > 40) throw new Error("too long"); }
  @inline function inlined(x: i32, y: i32): i32 { for (;;) { if (x > y) return x - 1; break; } x++; return x ^ y; }
  function optional(x: i32, y: i32 = draw()): i32 { return x + y; }`;

function generator(seed) {
  const below = (bound) => {
    seed = (seed + 0x6d2b79f5) | 0;
    let mixed = Math.imul(seed ^ (seed >>> 15), 1 | seed);
    mixed = (mixed + Math.imul(mixed ^ (mixed >>> 7), 61 | mixed)) ^ mixed;
    return ((mixed ^ (mixed >>> 14)) >>> 0) % bound;
  };
  const pick = (...choices) => {
    const choice = choices[below(choices.length)];
    return typeof choice === "function" ? choice() : choice;
  };
  let marks = 0;
  const move = () => `p = ${pick("null", "box", "box", "box.next", "(toss() ? box : null)")}`;
  const condition = (depth = 0) => pick(
    "toss()", "toss()", "!toss()", "a > b", "flag", "(p != null)", "!p",
    () => pick("true", "false", "toss()"),
    () => (depth > 1 ? "toss()" : `(${condition(depth + 1)} ${pick("&&", "||")} ${condition(depth + 1)})`),
    () => pick(`((${move()}) != null)`, `(${move()}, toss())`, `((b = ${below(3)}) > 0)`),
    () => `((${number(2)}) & 1) == 1`,
  );
  const number = (depth = 0) => {
    const inner = () => number(depth + 1);
    return depth > 2 ? pick("a", "b", "1", "0", "draw()") : pick(
      "a", "b", "draw()", `${below(4)}`, "(box.value++)", `(${pick("a", "b")}++)`,
      () => `(${inner()} ${pick("+", "-", "^", "&&", "||")} ${inner()})`,
      () => `(${condition(2)} ? ${inner()} : ${inner()})`,
      () => `(${pick("a", "b", "box.value")} = ${inner()})`,
      () => `(${pick("a", "box.value", "list[draw()]")} += ${inner()})`,
      () => `list[(${inner()}) & 3]`,
      () => pick(`inlined(${inner()}, ${inner()})`, `optional(${inner()})`),
      () => `(note(${++marks}), ${inner()})`,
    );
  };
  const block = (depth, jumps) => Array.from({ length: 1 + below(3) }, () => statement(depth, jumps)).join(" ");
  const statement = (depth, jumps) => {
    const simple = [
      `note(${++marks});`, () => `note(${number()});`, () => `${move()};`,
      () => pick(`flag = ${condition()};`, `${pick("a", "b")} = ${number()};`, "if (p) note(p.value);", "if (p) note(p.value);", "p!.value += 5;"),
      () => pick(...jumps), () => `if (${condition()}) ${pick(...jumps)}`, () => `if (${condition()}) { ${move()}; ${pick(...jumps)} }`,
    ];
    if (depth === 0) return pick(...simple);
    const arm = () => `{ ${block(depth - 1, jumps)} }`;
    const body = () => `{ step(); ${block(depth - 1, [...jumps, "break;", "continue;"])} }`;
    const counter = `i${++marks}`;
    const loop = () => pick(
      () => `while (${pick("true", condition)}) ${body()}`,
      () => `do ${body()} while (${condition()});`,
      () => `for (;;) ${body()}`,
      () => `for (let ${counter} = 0; ${pick(`${counter} < 2`, `${counter} < 2`, "", condition)}; ${counter}++${pick("", `, ${move()}`)}) ${body()}`,
    );
    const choice = () => {
      const cases = ["case 0:", "case 1:", pick("case 2:", `case (${move()}, 2):`)].slice(0, 1 + below(3));
      if (below(3)) cases.splice(below(3) ? cases.length : below(cases.length), 0, "default:");
      return `switch (draw()) { ${cases.map((each) => `${each} ${below(6) ? block(depth - 1, [...jumps, "break;", "break;"]) : ""}`).join(" ")} }`;
    };
    return pick(...simple, () => `if (${condition()}) ${arm()}`, () => `if (${condition()}) ${arm()} else ${arm()}`, loop, loop, choice, choice);
  };
  return (name, depth) => `
    export function ${name}(seed: i32): string {
      state = seed; steps = 0; log = "";
      let a = draw(), b = 2, flag = toss();
      const box = new Box(), list = [1, 2, 3, 4];
      let p: Box | null = box;
      if (toss()) { ${block(depth, ["return log;"])} note(99); ${pick("", "note(p!.value);")} }
      note(a); note(b); note(box.value);
      return log;
    }`;
}

for (let seed = FIRST_SEED; seed <= LAST_SEED; seed++) {
  test(`random statements of seed ${seed} do what they do in Node.js`, async () => {
    const generate = generator(seed);
    const functions = Array.from({ length: FUNCTIONS }, (_, index) => generate(`run${index}`, 1 + (index % 4)));
    const source = SHARED + functions.join("");
    const [program, node] = [await asProgram(source), inNode(source)];
    functions.forEach((text, index) => {
      for (let run = 1; run <= RUNS; run++) {
        const [got, expected] = [program, node].map((call) => call(`run${index}`, run * 977));
        assert.equal(got, expected, `given ${run * 977}, "${got}" and not "${expected}" from ${text}`);
      }
    });
  });
}
