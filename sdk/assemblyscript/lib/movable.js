// Turns a compiled program into a module that the host can suspend: see docs/guest-abi.md.

import binaryen from "binaryen";
import { PLACE } from "./places.js";

const { MutableGlobals, SignExt, NontrappingFPToInt, BulkMemory, BulkMemoryOpt } = binaryen.Features;
export const FEATURES = MutableGlobals | SignExt | NontrappingFPToInt | BulkMemory | BulkMemoryOpt;
/** Imports from here do nothing. They are left in a module to tell the build what it uses. */
export const MARKS = "hopwire.marks";
export const START = "__start";
/** The version of the rules that has conserved tallies. A module that needs none of it names no version. */
const CONSERVING_ABI = Uint8Array.of(3, 0, 0, 0);

/** `entries` maps each compiled function's export name to the name that the host looks for. */
export function makeMovable(binary, entries, schema) {
  const module = binaryen.readBinary(binary);
  try {
    module.setFeatures(FEATURES);
    binaryen.setOptimizeLevel(3);
    binaryen.setShrinkLevel(0);
    binaryen.setDebugInfo(false);
    exportOnly(module, entries);
    dropMarks(module);
    module.optimize();
    checkImports(module);
    asyncify(module);
    exportMutableGlobals(module);
    module.addCustomSection("hopwire.schema", new TextEncoder().encode(JSON.stringify(schema)));
    const hasRules = ({ conserved, messages }) => conserved || messages.some(({ issues }) => issues);
    if (schema.kinds.some(hasRules)) module.addCustomSection("hopwire.abi", CONSERVING_ABI);
    if (!module.validate()) throw new Error("Binaryen made an invalid module");
    return module.emitBinary();
  } finally {
    module.dispose();
  }
}

function list(count, at) {
  return Array.from({ length: count }, (_, index) => at(index));
}

function exportsOf(module) {
  return list(module.getNumExports(), (i) => binaryen.getExportInfo(module.getExportByIndex(i)));
}

/** Every transaction begins on a new instance, so every entry first sets up any globals. */
function exportOnly(module, entries) {
  const old = new Map(exportsOf(module).map(({ name, value }) => [name, value]));
  for (const name of old.keys()) if (name !== "memory" && name !== PLACE) module.removeExport(name);
  for (const [compiled, name] of entries) {
    const steps = [START, compiled].filter((each) => old.has(each));
    const calls = steps.map((each) => module.call(old.get(each), [], binaryen.none));
    module.addFunction(name, binaryen.none, binaryen.none, [], module.block(null, calls));
    module.addFunctionExport(name, name);
  }
}

function functionsOf(module) {
  return list(module.getNumFunctions(), (i) => binaryen.getFunctionInfo(module.getFunctionByIndex(i)));
}

function dropMarks(module) {
  for (const { name } of functionsOf(module).filter((each) => each.module === MARKS)) {
    module.removeFunction(name);
    module.addFunction(name, binaryen.none, binaryen.none, [], module.nop());
  }
}

function checkImports(module) {
  const foreign = functionsOf(module).find((f) => f.base && f.module !== "hopwire");
  if (foreign) {
    throw new Error(
      `the program uses ${foreign.module}.${foreign.base}, but a program has no clock, ` +
        "randomness or output of its own: an auditor must be able to run it again",
    );
  }
}

/** The host drives asyncify through its globals, so its functions are dropped. */
function asyncify(module) {
  binaryen.setPassArgument("asyncify-imports", "hopwire.open");
  module.runPasses(["asyncify"]);
  for (const { name } of exportsOf(module)) {
    if (name.startsWith("asyncify_")) module.removeExport(name);
  }
  module.addGlobalExport("__asyncify_state", "__asyncify_state");
  module.optimize();
}

function exportMutableGlobals(module) {
  const at = (index) => binaryen.getGlobalInfo(module.getGlobalByIndex(index));
  const exported = exportsOf(module).filter(({ kind }) => kind === binaryen.ExternalGlobal);
  list(module.getNumGlobals(), at)
    .filter(({ name, mutable }) => mutable && !exported.some(({ value }) => value === name))
    .forEach(({ name }, index) => module.addGlobalExport(name, `g${index}`));
}
