// Runs one text both as a program and in Node.js. This file holds no tests.

import asc from "assemblyscript/asc";
import ts from "typescript";
import "../lib/build.js"; // It corrects the compiler.

export const TRAP = "a trap";

/** A function that calls an export, and gives its string or TRAP. Throws the compiler's errors. */
export async function asProgram(source) {
  const { error, stderr, binary } = await (typeof source === "string" ? asc.compileString(source, { runtime: "stub", optimizeLevel: 3 }) : compileFiles(source));
  if (error) throw new Error(stderr.toString() || error.stack);
  const module = new WebAssembly.Module(binary);
  const abort = () => {
    throw TRAP;
  };
  const { exports } = new WebAssembly.Instance(module, { env: { abort } });
  return (name, ...values) => {
    try {
      const text = exports[name](...values);
      const memory = Buffer.from(exports.memory.buffer);
      return memory.toString("utf16le", text, text + memory.readUInt32LE(text - 4));
    } catch {
      return TRAP;
    }
  };
}

/** From index.ts, as a program is built. `compileString` would run every file, imported or not. */
async function compileFiles(files) {
  let binary;
  const result = await asc.main(["index.ts", "--runtime", "stub", "--optimizeLevel", "3", "--outFile", "binary"], {
    readFile: (name) => files[name] ?? null,
    writeFile: (name, content) => void (binary = content),
    listFiles: () => [],
  });
  return { ...result, binary };
}

export function inNode(source) {
  const options = { target: ts.ScriptTarget.ES2022, module: ts.ModuleKind.CommonJS, useDefineForClassFields: false };
  const casts = { bool: Boolean, i32: (value) => value | 0, u32: (value) => value >>> 0, u8: (value) => value & 255 };
  const exports = {};
  new Function("exports", ...Object.keys(casts), ts.transpile(source.replaceAll("@inline", ""), options))(exports, ...Object.values(casts));
  return (name, ...values) => {
    try {
      return exports[name](...values);
    } catch {
      return TRAP;
    }
  };
}
