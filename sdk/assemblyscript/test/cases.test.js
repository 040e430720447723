// Every letter's cases are those of Node.js, and so is its bearing on a sigma beside it.

import assert from "node:assert/strict";
import test from "node:test";
import { UNICODE } from "../lib/case-tables.js";
import { asProgram, inNode } from "./programs.js";

const BLOCK = 0x100;
const SOURCE = `export function run(first: i32): string {
  const all: string[] = [];
  for (let code = first; code < first + ${BLOCK}; code++) {
    const letter = String.fromCodePoint(code);
    all.push(letter.toUpperCase() + (letter + "Σ Α" + letter + "Σ").toLowerCase());
  }
  return all.join(" ");
}`;

const skip = process.versions.unicode !== UNICODE && `the tables are of Unicode ${UNICODE}, and this Node.js has another`;

test("every letter changes its case as in Node.js", { skip }, async () => {
  const [program, expected] = [await asProgram(SOURCE), inNode(SOURCE)];
  // Only these planes have letters with cases, or marks that are passed over.
  for (const [start, end] of [[0, 0x20000], [0xe0000, 0xe0200]]) {
    for (let first = start; first < end; first += BLOCK) assert.equal(program("run", first), expected("run", first), first.toString(16));
  }
});
