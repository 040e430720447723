#!/usr/bin/env node
// Finishes a module that was compiled with the Rust SDK: gives it its schema, and makes it movable.

import { readFileSync, writeFileSync } from "node:fs";
import path from "node:path";
import { Stamp } from "../lib/stamp.js";

const [compiled, file, ...extra] = process.argv.slice(2);
if (!file || extra.length > 0) {
  console.error("usage: adopt.js COMPILED.wasm NAME.wasm");
  process.exit(2);
}

const stamp = new Stamp(path.dirname(file));
stamp.note(compiled);
if (stamp.isCurrent()) process.exit(0);

try {
  const { adopt } = await import("../lib/adopt.js");
  writeFileSync(file, adopt(readFileSync(compiled), path.basename(file, ".wasm")));
  stamp.note(file);
  stamp.save();
} catch (error) {
  console.error(error.message);
  process.exitCode = 1;
}
