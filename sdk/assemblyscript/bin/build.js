#!/usr/bin/env node
// Builds the program in a folder, and writes NAME.wasm beside its source.

import { writeFile } from "node:fs/promises";
import { Stamp } from "../lib/stamp.js";

const [folder = ".", ...extra] = process.argv.slice(2);
if (extra.length > 0 || folder.startsWith("-")) {
  console.error("usage: build.js [PROGRAM_FOLDER]");
  process.exit(2);
}

const stamp = new Stamp(folder);
if (stamp.isCurrent()) process.exit(0);

try {
  const { build } = await import("../lib/build.js");
  const { module, file, warnings } = await build(folder, (input) => stamp.note(input));
  await writeFile(file, module);
  stamp.note(file);
  stamp.save();
  process.stderr.write(warnings);
  console.log(`${file}: ${module.length} bytes`);
} catch (error) {
  console.error(error.message);
  process.exitCode = 1;
}
