// Each recipe of the manual passes the test that stands below it.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { SDK, passes } from "./programs.js";

const recipes = readFileSync(join(SDK, "../../docs/recipes.md"), "utf8").split("\n## ").slice(1);
assert.ok(recipes.length > 0);

/** @type {(recipe: string, language: string) => string} */
const block = (recipe, language) => recipe.split(`\`\`\`${language}\n`)[1].split("```")[0];

/** @type {(steps: string) => boolean} */
const hasMembersSend = (steps) => /^ *as (?!operator$|auditor )\S+\n *send /m.test(steps);

test("neither an operator's send nor a member's read passes for a member's send", () => {
  assert.ok(hasMembersSend("as acme\nsend jar:a open"));
  assert.ok(!hasMembersSend("as acme\nget jar:a\nas operator\nsend jar:a open"));
});

for (const recipe of recipes) {
  test(`the recipe "${recipe.split("\n")[0]}" passes its test`, () => {
    const [program, steps] = [block(recipe, "ts"), block(recipe, "text")];
    passes({ "index.ts": program, "tests/jar.test": steps });
    // An operator may do what no member can, and so would hide a mistake.
    assert.ok(!program.includes(" from: ") || hasMembersSend(steps), "no member sends anything");
  });
}

test("two late runs of the recipe for interest pay what two prompt ones do", () => {
  const recipe = recipes.find((it) => it.startsWith("A day's interest")) ?? "";
  const start = 'send account_job:accrue accrue-start args={"rate":300} mark=a\nwait 1s';
  const step = (
    run,
  ) => `send account_job:accrue accrue-step run=accrue.${run} cursor=0 mark=a next=b ids=["account:a"] args={"rate":300}
    send account_job:accrue cancel run=accrue.${run}`;
  const check = "get account:a => balance=365060002465";
  const steps = [
    "send house:main open\nsend account:a open firm=acme balance=365000000000\nsend account_job:accrue open",
    ["test prompt", start, step(1), start, step(2), check],
    ["test late", start, start, step(1), step(2), check],
  ];
  passes({ "index.ts": block(recipe, "ts"), "tests/jar.test": steps.flat().join("\n") });
});
