// Each recipe of the manual passes the test that stands below it.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { SDK, passes } from "./programs.js";

const recipes = readFileSync(join(SDK, "../../docs/recipes.md"), "utf8").split("\n## ").slice(1);
assert.ok(recipes.length > 0);

for (const recipe of recipes) {
  test(`the recipe "${recipe.split("\n")[0]}" passes its test`, () => {
    const block = (language) => recipe.split(`\`\`\`${language}\n`)[1].split("```")[0];
    passes({ "index.ts": block("ts"), "tests/jar.test": block("text") });
  });
}
