// Whose code a source file is. The compiler puts a program's packages under `~lib/`, beside its own
// library and this SDK's runtime, but they are the program's.

import { readdirSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { NodeKind } from "assemblyscript";
import asc from "assemblyscript/asc";

export const RUNTIME = fileURLToPath(new URL("../assembly", import.meta.url));

const LIBRARY = new Set([
  "~lib/native.ts",
  ...Object.keys(asc.libraryFiles).map((name) => `~lib/${name}.ts`),
  ...readdirSync(RUNTIME, { recursive: true }).map((name) => `~lib/${name}`),
]);

export function isProgramFile(normalizedPath) {
  return !LIBRARY.has(normalizedPath);
}

export function isProgram(node) {
  return isProgramFile(node.range.source.normalizedPath);
}

/** A file's text as the compiler is given it. */
export function withLineFeeds(text) {
  return text.replace(/\r\n?/g, "\n");
}

/** The nodes that lie directly inside one. */
export function childrenOf(node) {
  return Object.values(node).flat().filter((child) => child?.range && child.kind !== NodeKind.Source);
}

/** The statements of a file that name another: its imports, and its exports `from`. */
export function importsIn(source) {
  return source.statements.filter((node) => [NodeKind.Import, NodeKind.Export].includes(node.kind) && node.path);
}

export function isInCycle(file) {
  const { filesByName } = file.program;
  const importedBy = ({ source }) => importsIn(source).flatMap(({ internalPath }) => filesByName.get(internalPath) ?? filesByName.get(`${internalPath}/index`) ?? []);
  const reached = new Set(importedBy(file));
  for (const each of reached) for (const next of importedBy(each)) reached.add(next);
  return reached.has(file);
}
