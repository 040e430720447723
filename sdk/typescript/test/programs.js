// Builds and tests programs as their authors do, with the `hopwire` in HOPWIRE_BINARY.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { cpSync, mkdirSync, mkdtempSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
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
    for (const [name, text] of typeof files === "string" ? [] : Object.entries(files)) {
      mkdirSync(dirname(join(folder, name)), { recursive: true });
      writeFileSync(join(folder, name), text);
    }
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
