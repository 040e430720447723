// Tells apart the sources of a bundle: the author's files, packages and the SDK.

import { resolve } from "node:path";
import { fileURLToPath } from "node:url";

export const SDK = fileURLToPath(new URL("../src/", import.meta.url));
export const ENTRY = "<entry>";

const PACKAGE = /(?:^|.*\/)node_modules\/((?:@[^/]+\/)?[^/]+)/;

/**
 * @param {string} source
 * @returns {boolean}
 */
export function isPackages(source) {
  return PACKAGE.test(source);
}

/**
 * @param {string} folder
 * @param {string} source
 * @returns {boolean}
 */
export function isSdks(folder, source) {
  return source === ENTRY || resolve(folder, source).startsWith(SDK);
}

/**
 * @param {string} source
 * @returns {string} How a message names it. It has no path of the machine that builds.
 */
export function userOf(source) {
  const name = PACKAGE.exec(source)?.[1];
  return name ? `the package ${name}` : source;
}
