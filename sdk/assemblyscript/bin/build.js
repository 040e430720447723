#!/usr/bin/env node
// Builds the program in a folder, and writes NAME.wasm beside its source.

import { writeFile } from "node:fs/promises";
import { build } from "../lib/build.js";

const [folder = ".", ...extra] = process.argv.slice(2);
if (extra.length > 0 || folder.startsWith("-")) {
  console.error("usage: build.js [PROGRAM_FOLDER]");
  process.exit(2);
}

try {
  const { module, file, warnings } = await build(folder);
  await writeFile(file, module);
  process.stderr.write(warnings);
  console.log(`${file}: ${module.length} bytes`);
} catch (error) {
  console.error(error.message);
  process.exitCode = 1;
}
