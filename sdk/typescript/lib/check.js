// Checks a program's types, which esbuild only erases.

import { execFile } from "node:child_process";
import { fileURLToPath } from "node:url";

const TSC = fileURLToPath(new URL("../node_modules/typescript/bin/tsc", import.meta.url));

/**
 * @param {string} folder
 * @returns {Promise<string>} The compiler's complaints, which are empty if all is well.
 */
export function typeErrors(folder) {
  const command = [TSC, "--project", "tsconfig.json", "--noEmit", "--pretty", "false"];
  return new Promise((resolve) => {
    execFile(process.execPath, command, { cwd: folder }, (error, printed) => {
      resolve(error ? printed.replace(/^(.+?)\((\d+),(\d+)\)/gm, "$1:$2:$3") || error.message : "");
    });
  });
}
