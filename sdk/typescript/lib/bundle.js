// Makes one script of a program, its packages and the SDK.

import { isBuiltin } from "node:module";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";

export const SDK = fileURLToPath(new URL("../src/", import.meta.url));
export const ENTRY = "<entry>";

const NO_NODE =
  "is part of Node.js. A program has no files, network or processes, so use a package in plain JavaScript";

/**
 * Rejects once esbuild has printed what is wrong.
 *
 * @param {string} folder An absolute path.
 * @param {string} name
 * @returns {Promise<{ code: string, map: { sources: string[], mappings: string } }>}
 */
export async function bundle(folder, name) {
  const contents = `
    import "hopwire";
    import "./index.ts";
    import { declareProgram } from ${JSON.stringify(join(SDK, "kinds.ts"))};
    declareProgram(${JSON.stringify(name)});`;
  const { outputFiles } = await build({
    stdin: { contents, resolveDir: folder, sourcefile: ENTRY },
    absWorkingDir: folder,
    alias: { hopwire: join(SDK, "index.ts") },
    bundle: true,
    // A package's build for browsers is the one that does without Node.js.
    platform: "browser",
    define: { "process.env.NODE_ENV": '"production"', global: "globalThis" },
    format: "esm",
    target: "es2024",
    // Names stay, since programs can see them.
    minifyWhitespace: true,
    // The engine miscounts columns after a line break in a template.
    supported: { "template-literal": false },
    legalComments: "eof",
    sourcemap: "external",
    sourcesContent: false,
    outfile: "program.js",
    write: false,
    logLevel: "warning",
  }).catch(explainBuiltIns);
  const [map, code] = outputFiles.map((file) => file.text);
  return { code, map: JSON.parse(map) };
}

/**
 * esbuild's own advice is to build for Node.js.
 *
 * @param {import("esbuild").BuildFailure} failure
 * @returns {never}
 */
function explainBuiltIns(failure) {
  for (const { text } of failure.errors ?? []) {
    const missing = /^Could not resolve "(.*)"/.exec(text)?.[1];
    if (missing && isBuiltin(missing)) console.error(`"${missing}" ${NO_NODE}`);
    else if (missing && !missing.startsWith("."))
      console.error(`Is "${missing}" installed? Run: npm install`);
  }
  throw failure;
}
