// No transaction makes or destroys what a program conserves.

import { join } from "node:path";
import { test } from "node:test";
import { SDK, passes } from "./programs.js";

test("conserved tallies follow their rules", () => void passes(join(SDK, "test/conserved")));
