// An editor checks a program as TypeScript. It should find no fault in one that compiles.

import assert from "node:assert/strict";
import path from "node:path";
import test from "node:test";
import { fileURLToPath } from "node:url";
import ts from "typescript";

const SDK = fileURLToPath(new URL("..", import.meta.url));
const ROOT = path.join(SDK, "../..");
const TEMPLATE = "crates/cli/src/template/assemblyscript";
const TYPES = ["types/hopwire.d.ts", "node_modules/assemblyscript/std/assembly/index.d.ts"];

for (const folder of [TEMPLATE, "programs/tallyhall"]) {
  test(`an editor finds nothing wrong in ${folder}`, () => {
    const { config } = ts.readConfigFile(path.join(ROOT, TEMPLATE, "tsconfig.json"), ts.sys.readFile);
    const { options } = ts.convertCompilerOptionsFromJson(config.compilerOptions, ROOT);
    const files = [path.join(ROOT, folder, "index.ts"), ...TYPES.map((file) => path.join(SDK, file))];
    const faults = ts.getPreEmitDiagnostics(ts.createProgram(files, options));
    assert.equal(ts.formatDiagnostics(faults, ts.createCompilerHost(options)), "");
  });
}
