// A hole in an array of objects lies at address zero, where a write does not trap. A program must never be given one.

import assert from "node:assert/strict";
import test from "node:test";
import { TRAP, asProgram, inNode } from "./programs.js";

const BOX = `let seen = 0; class Box { value: i32 = 1; toString(): string { return "box"; } }
  function see(box: Box): i32 { seen++; return ++box.value; }`;

/** Ways to get the elements of `all`, of which an array has every one and a static array the first few. */
const OF_BOTH = [
  "all.forEach((box) => { see(box); })", "all.map<i32>((box) => see(box))", "all.filter((box) => see(box) > 0)",
  "all.every((box) => see(box) > 0)", "all.some((box) => see(box) < 0)", "all.findIndex((box) => see(box) < 0)",
  "all.findLastIndex((box) => see(box) < 0)", "all.reduce((sum, box) => sum + see(box), 0)", "all.reduceRight((sum, box) => sum + see(box), 0)",
  "all.sort((a, b) => a.value - b.value); seen = all.length", "for (let at = 0; at < 3; at++) see(all.at(at))",
  "for (let at = 0; at < 3; at++) see(unchecked(all[at]))",
];
const OF_ARRAYS = ["while (all.length) see(all.pop())", "while (all.length) see(all.shift())", "seen = [all].flat().length"];

/** With a hole at `n`, unless that is 3. */
function sourceOf(type, use) {
  return `${BOX} export function run(n: i32): string { seen = 0; const all = new ${type}<Box>(3);
    for (let at = 0; at < 3; at++) if (at != n) all[at] = new Box();
    ${use}; return seen.toString(); }`;
}

for (const [type, uses] of [["Array", [...OF_BOTH, ...OF_ARRAYS]], ["StaticArray", OF_BOTH]]) {
  for (const use of uses) {
    test(`\`${use}\` traps at a hole in its ${type}, and only there`, async () => {
      const [program, node] = [await asProgram(sourceOf(type, use)), inNode(sourceOf("Array", use.replace("unchecked", "")))];
      assert.deepEqual([0, 1, 2, 3].map((n) => program("run", n)), [TRAP, TRAP, TRAP, node("run", 3)]);
    });
  }
}

for (const use of ["all.reduceRight((sum, box, at, same) => sum + (at == 2 ? see(same.pop()) + see(same.pop()) : see(box)), 0)",
  ...["findIndex", "findLastIndex"].map((find) => `all.${find}((box, at, same) => { same.length = 0; return see(box) < 0; })`)]) {
  test(`\`${use}\` traps at an element that has been removed`, async () => {
    assert.equal((await asProgram(sourceOf("Array", use)))("run", 3), TRAP);
  });
}

test("`map` leaves holes, and not old memory, if the array shrinks", async () => {
  const use = `const mapped = all.map<Box>((box, at, same) => { same.length = 0; return box; }); seen = i32(mapped[n] == mapped[0])`;
  const program = await asProgram(`${sourceOf("Array", `dirty(); ${use}`)}
    function dirty(): void { const at = heap.alloc(4000); memory.fill(at, 1, 4000); heap.free(at); }`);
  assert.equal(program("run", 2), TRAP);
});

test("what only moves or compares elements treats holes as Node.js does", async () => {
  const source = `${BOX} export function run(n: i32): string { const all = new Array<Box>(3), names = new Array<string>(3), box = new Box();
    all[n] = box; names[n] = "a";
    return [all.concat(all).slice(1).reverse().indexOf(box), all.lastIndexOf(box), names.indexOf(""), names.indexOf("a")].join() + all.join() + names.join(); }`;
  const [program, node] = [await asProgram(source), inNode(source)];
  for (const n of [0, 1, 2, 4]) assert.equal(program("run", n), node("run", n));
});

for (const literal of ["[new Box(), , new Box()]", "[1, , 2]", "[, 1]", "[[1, 2, , ]]"]) {
  test(`\`${literal}\` does not build`, () => assert.rejects(asProgram(`${BOX} export function run(): i32 { return ${literal}.length; }`), /leaves out an element/));
}

for (const [type, blank] of [["i32", "0"], ["i64", "0"], ["f64", "0"], ["bool", "false"], ["Box | null", "null"]]) {
  const counting = (making) => `${BOX} export function run(n: i32): string { ${making}; return all.reduce((count, each) => count + 1, 0).toString(); }`;

  test(`an array of \`${type}\` is not made with holes`, async () => {
    for (const making of [`const all = new Array<${type}>(n)`, `const all: Array<${type}> = new Array(3)`, `const all = new Array<${type}>(3).fill(${blank}, 1)`]) {
      await assert.rejects(asProgram(counting(making)), (error) => error.message.includes(`.fill(${blank})\``));
    }
    for (const making of [`const all = new Array<${type}>(n).fill(${blank})`, `const all = new Array<${type}>(0)`]) {
      assert.equal((await asProgram(counting(making)))("run", 3), inNode(counting(making))("run", 3));
    }
  });

  test(`an array of \`${type}\` traps where it would get a hole, and only there`, async () => {
    for (const growing of ["all.length = n", `all[n] = ${blank}`,
      `seen = n; all = all.map<${type}>((each, at, same) => { same.length = 4 - seen; return each; })`]) {
      const source = counting(`let all = new Array<${type}>(2).fill(${blank}); ${growing}`);
      const program = await asProgram(source);
      assert.deepEqual([program("run", 2), program("run", 3)], [inNode(source)("run", 2), TRAP], growing);
    }
  });
}
