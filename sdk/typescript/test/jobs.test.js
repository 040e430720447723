// The messages of jobs refuse whatever would visit an object twice, whoever sends them.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { SDK, hopwireTest, passes } from "./programs.js";

test("jobs follow their rules", () => void passes(join(SDK, "test/jobs")));

for (const [options, reason] of [
  ['{ cron: "0 25 * * *" }', "is no cron pattern"],
  ['{ cron: "0 22 * * *", zone: "London" }', "is no zone"],
  ['{ zone: "Europe/London" }', "has a zone, but no cron"],
]) {
  test(`a job with ${options} does not build`, () => {
    const { status, printed } = hopwireTest({
      "index.ts": `import { kind, schema } from "hopwire";
        schema({ jar: kind({}) }).kinds.jar.job("shake", ${options}, () => {});`,
    });
    assert.ok(status !== 0 && printed.includes(reason), printed);
  });
}
