// Built modules are committed so that Rust alone can run everything. This keeps them honest.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import path from "node:path";
import test from "node:test";
import { fileURLToPath } from "node:url";
import { build } from "../lib/build.js";

const ROOT = fileURLToPath(new URL("../../..", import.meta.url));
const programs = readdirSync(path.join(ROOT, "programs"), { withFileTypes: true })
  .filter((entry) => entry.isDirectory() && !entry.name.endsWith("-typescript"))
  .map((entry) => `programs/${entry.name}`);

for (const folder of ["crates/vm/tests/fixture", ...programs]) {
  test(`the module in ${folder} is what its source builds`, async () => {
    const { module, file } = await build(path.join(ROOT, folder));
    assert.ok(
      readFileSync(file).equals(module),
      `it is out of date; run: node sdk/assemblyscript/bin/build.js ${folder}`,
    );
  });
}
