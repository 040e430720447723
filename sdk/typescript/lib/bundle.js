// Makes one script of a program, its packages and the SDK.

import { readFile } from "node:fs/promises";
import { isBuiltin } from "node:module";
import { join, resolve } from "node:path";
import { build } from "esbuild";
import { ENTRY, SDK } from "./sources.js";

/**
 * @typedef {{ sources: string[], sourcesContent: string[], mappings: string }} SourceMap
 * @typedef {{ code: string, map: SourceMap }} Bundled
 */

const NO_NODE =
  "is part of Node.js. A program has no files, network or processes, so use a package in plain JavaScript";

/**
 * Rejects once esbuild has printed what is wrong.
 *
 * @param {string} folder An absolute path.
 * @param {string} name
 * @returns {Promise<Bundled>}
 */
export async function bundle(folder, name) {
  const contents = `
    import "hopwire";
    import "./index.ts";
    import { declareProgram } from ${JSON.stringify(join(SDK, "kinds.ts"))};
    declareProgram(${JSON.stringify(name)});`;
  /** @type {import("esbuild").BuildOptions & { metafile: true, write: false }} */
  const options = {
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
    keepNames: true,
    minifyWhitespace: true,
    // The engine miscounts columns after a line break in a template.
    supported: { "template-literal": false },
    legalComments: "eof",
    sourcemap: "external",
    metafile: true,
    outfile: "program.js",
    write: false,
    logLevel: "warning",
  };
  let built = await build(options).catch(explainBuiltIns);
  const scripts = Object.entries(built.metafile.inputs)
    .filter(([file, { format, bytes }]) => !format && bytes > 0 && /\.c?js$/.test(file))
    .map(([file]) => resolve(folder, file));
  if (scripts.length > 0)
    built = await build({ ...options, logLevel: "error", plugins: [asCommonJs(scripts)] });
  const [map, code] = built.outputFiles.map((file) => file.text);
  return { code, map: JSON.parse(map) };
}

/**
 * esbuild takes a file with no imports or exports for an ES module, and Node.js for CommonJS. A
 * `this` at the top level settles it, unless the file's package says that it holds modules.
 *
 * @param {string[]} files
 * @returns {import("esbuild").Plugin}
 */
function asCommonJs(files) {
  return {
    name: "as-common-js",
    setup: (builder) =>
      builder.onLoad({ filter: /\.c?js$/ }, async ({ path }) =>
        files.includes(path) ? { contents: `${await readFile(path, "utf8")}\n;this` } : undefined,
      ),
  };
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
