// A call to another system ends in one letter, and one that could not is refused when it is made.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { SDK, passes } from "./programs.js";

test("calls follow their rules", () => void passes(join(SDK, "test/calls")));

test("the manual's program passes its test", () => {
  const page = readFileSync(join(SDK, "../../docs/calls.md"), "utf8");
  const block = (language) => page.split(`\`\`\`${language}\n`)[1].split("```")[0];
  passes({ "index.ts": block("ts"), "tests/jar.test": block("text") });
});
