// Programs that have tests of their own.

import { join } from "node:path";
import { test } from "node:test";
import { SDK, passes } from "./programs.js";

test("values, objects and letters follow the SDK's rules", () => {
  passes(join(SDK, "test/rules"));
});

test("the example, which uses zod and decimal.js, passes its tests", () => {
  passes(join(SDK, "example"));
});
