// Makes one script of a program, its packages and the SDK.

import { createHash } from "node:crypto";
import { readFile } from "node:fs/promises";
import { isBuiltin } from "node:module";
import { join, resolve } from "node:path";
import { build } from "esbuild";
import { LACKING } from "./mend/lacking.js";
import { ENTRY, SDK, isPackages } from "./sources.js";

/**
 * @typedef {{ sources: string[], sourcesContent: (string | null)[], mappings: string }} SourceMap
 * @typedef {{ code: string, map: SourceMap }} Bundled
 */

const OUTPUT = "program.js";
const CODE = /\.[cm]?[jt]sx?$/;
/** A byte order mark, and a line that begins with `#!`. */
const BEFORE_CODE = /^\uFEFF?(?:#!.*\r?\n)?/;
/** Stands for the hash of the code, and is as long, so that the source map stays right. */
const UNHASHED = "the hash of this program's code ";
const LINK_TO_MAP = /\/\/[#@] sourceMappingURL=[^\s"'`]*\s*$/;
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
    define: {
      "process.env.NODE_ENV": '"production"',
      global: "globalThis",
      CODE_HASH: JSON.stringify(UNHASHED),
      LACKING_GLOBALS: JSON.stringify([...LACKING].join(" ")),
    },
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
    outfile: OUTPUT,
    write: false,
    logLevel: "warning",
  };
  const built = await build(options).catch(explainBuiltIns);
  const changes = changesFor(built.metafile, bundledIn(built).map);
  const emptied = emptiedImports(folder, built.metafile);
  const plugins = [changing(folder, changes), emptying(emptied)];
  return bundledIn(await build({ ...options, logLevel: "error", plugins }));
}

/**
 * @param {{ outputFiles: { text: string }[] }} built
 * @returns {Bundled}
 */
function bundledIn({ outputFiles: [map, code] }) {
  const hash = createHash("sha256").update(code.text).digest("hex").slice(0, UNHASHED.length);
  return { code: code.text.replaceAll(UNHASHED, hash), map: JSON.parse(map.text) };
}

/**
 * What must change in each file, now that esbuild has said which are modules.
 *
 * @param {import("esbuild").Metafile} metafile
 * @param {SourceMap} map
 * @returns {Map<string, (text: string) => string>}
 */
function changesFor({ inputs, outputs }, map) {
  const mapped = new Set(map.sources.map(decodeURIComponent));
  const changes = new Map();
  for (const [file, { format, bytes }] of Object.entries(inputs)) {
    if (bytes === 0 || !CODE.test(file)) continue;
    const isTypeScript = /\.[cm]?tsx?$/.test(file);
    // A package's own source map would lead to other files than those that are run.
    const isKept = outputs[OUTPUT].inputs[file]?.bytesInOutput > 0;
    const hasMap = isPackages(file) && isKept && !mapped.has(file);
    // esbuild takes a file with no imports or exports for an ES module, and Node.js for CommonJS. A
    // `this` at the top level settles it, unless the file's package says that it holds modules.
    const ending = format || isTypeScript ? "" : "\n;this";
    // Unless a file says that it is strict, esbuild may let a function that is declared in a block
    // hide names outside that block, as sloppy mode does.
    const directive = format === "esm" || isTypeScript ? '"use strict";' : "";
    changes.set(file, (/** @type {string} */ text) => {
      const unlinked = hasMap ? text.replace(LINK_TO_MAP, "") : text;
      return unlinked.replace(BEFORE_CODE, `$&${directive}`) + ending;
    });
  }
  return changes;
}

/**
 * @param {string} folder
 * @param {Map<string, (text: string) => string>} changes
 * @returns {import("esbuild").Plugin}
 */
function changing(folder, changes) {
  const byPath = new Map(Array.from(changes, ([file, change]) => [resolve(folder, file), change]));
  return {
    name: "hopwire",
    setup: (builder) =>
      builder.onLoad({ filter: CODE }, async ({ path }) => {
        const change = byPath.get(path);
        return change && { contents: change(await readFile(path, "utf8")), loader: "default" };
      }),
  };
}

/**
 * A package's `browser` field can turn a module off.
 *
 * @param {string} folder
 * @param {import("esbuild").Metafile} metafile
 * @returns {Set<string>} For each import of such a module, its file and the name that it gives.
 */
function emptiedImports(folder, { inputs }) {
  const each = Object.entries(inputs).flatMap(([file, { imports }]) =>
    imports
      .filter(({ path }) => path.startsWith("(disabled):"))
      .map(({ original }) => `${resolve(folder, file)} ${original}`),
  );
  return new Set(each);
}

/**
 * esbuild would give a plain `undefined` for each member of such a module, and a package could catch
 * the error for using it. With this one the engine knows that the member is lacking.
 *
 * @param {Set<string>} emptied
 * @returns {import("esbuild").Plugin}
 */
function emptying(emptied) {
  const namespace = "emptied";
  return {
    name: namespace,
    setup(builder) {
      builder.onResolve({ filter: /./ }, ({ importer, path }) =>
        emptied.has(`${importer} ${path}`)
          ? { namespace, path: `/node_modules/${path}/empty`, pluginData: path }
          : undefined,
      );
      builder.onLoad({ filter: /./, namespace }, ({ pluginData }) => ({
        contents: `module.exports = __hopwireBundle.emptied(${JSON.stringify(pluginData)})`,
      }));
    },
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
