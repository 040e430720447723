// Builds and tests programs as their authors do, with the `hopwire` in HOPWIRE_BINARY.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import {
  cpSync,
  mkdirSync,
  mkdtempSync,
  readFileSync,
  rmSync,
  symlinkSync,
  writeFileSync,
} from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { fileURLToPath } from "node:url";

export const SDK = fileURLToPath(new URL("..", import.meta.url));
const BINARY = process.env.HOPWIRE_BINARY ?? join(SDK, "../../target/debug/hopwire");

/**
 * Runs `hopwire test` in what `hopwire new` makes, with other files, and with this SDK's packages.
 *
 * @param {string | Record<string, string>} files A folder to copy, or the text of each.
 * @returns {{ status: number | null, printed: string }}
 */
export function hopwireTest(files) {
  const parent = mkdtempSync(join(tmpdir(), "hopwire sdk é-"));
  try {
    const folder = join(parent, "tried");
    assert.equal(spawnSync(BINARY, ["new", folder]).status, 0);
    rmSync(join(folder, "tests/jar.test"));
    symlinkSync(join(SDK, "node_modules"), join(folder, "node_modules"));
    if (typeof files === "string") cpSync(files, folder, { recursive: true });
    else write(folder, files);
    const ran = spawnSync(BINARY, ["test"], { cwd: folder, encoding: "utf8", maxBuffer: 1 << 28 });
    return { status: ran.status, printed: ran.stdout + ran.stderr };
  } finally {
    rmSync(parent, { recursive: true });
  }
}

/**
 * @param {string | Record<string, string>} files
 * @returns {string} What it printed.
 */
export function passes(files) {
  const { status, printed } = hopwireTest(files);
  assert.equal(status, 0, printed.replace(/^ok .*\n/gm, ""));
  return printed;
}

/**
 * @param {string} folder
 * @param {Record<string, string>} files
 */
function write(folder, files) {
  for (const [name, text] of Object.entries(files)) {
    mkdirSync(dirname(join(folder, name)), { recursive: true });
    writeFileSync(join(folder, name), text);
  }
}

/**
 * Files for a package that `src/cases.js` can import. The program's own `node_modules` is this SDK's.
 *
 * @param {string} name
 * @param {string} code
 * @param {object} more The rest of its `package.json`.
 * @returns {Record<string, string>}
 */
export function packageOf(name, code, more = {}) {
  return {
    [`src/node_modules/${name}/package.json`]: JSON.stringify({ name, ...more }),
    [`src/node_modules/${name}/index.js`]: code,
  };
}

/**
 * A program whose message `run` calls one of the functions that `src/cases.js` exports as `cases`.
 *
 * @param {Record<string, string>} files
 * @param {string[]} steps
 * @returns {Record<string, string>}
 */
export function programOfCases(files, steps) {
  return {
    ...files,
    "index.ts": `import { kind, schema, t } from "hopwire";
      import { cases } from "./src/cases.js";
      const { jar } = schema({ jar: kind({}) }).kinds;
      jar.create("open", {}, () => ({}));
      jar.message("run", { args: { name: t.string }, returns: t.string }, (_, { name }) =>
        String(JSON.stringify(cases[name]())));`,
    "src/cases.d.ts": "export const cases: Record<string, () => unknown>;",
    "tests/cases.test": ["send jar:a open", ...steps].join("\n"),
  };
}

/**
 * Demands that each of the `cases` of `src/cases.js` gives in a handler what it gives in Node.js.
 *
 * @param {Record<string, string>} files
 * @returns {string} What `hopwire test` printed.
 */
export function agreesWithNode(files) {
  const folder = mkdtempSync(join(tmpdir(), "hopwire-node-"));
  try {
    const main = `import { cases } from "./src/cases.js";
      const results = Object.entries(cases).map(([name, run]) => [name, String(JSON.stringify(run()))]);
      (await import("node:fs")).writeFileSync("results.json", JSON.stringify(results));`;
    write(folder, { ...files, "main.js": main, "package.json": '{"type": "module"}' });
    symlinkSync(join(SDK, "node_modules"), join(folder, "node_modules"));
    const env = { TZ: "UTC" };
    const ran = spawnSync(process.execPath, ["main.js"], { cwd: folder, encoding: "utf8", env });
    assert.equal(ran.status, 0, ran.stderr);
    const results = JSON.parse(readFileSync(join(folder, "results.json"), "utf8"));
    const steps = results.map(
      ([name, result]) =>
        `test ${name}\nsend jar:a run name=${JSON.stringify(name)} => ${JSON.stringify(result)}`,
    );
    const printed = passes(programOfCases(files, steps));
    assert.ok(results.length > 0 && printed.includes(`${results.length} passed`), printed);
    return printed;
  } finally {
    rmSync(folder, { recursive: true });
  }
}
